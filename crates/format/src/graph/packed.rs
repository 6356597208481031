//! Lists of 32-bit words, bit-packed in frames of 128 (frame-of-reference encoding).
//!
//! A frame stores its smallest word, a width and a shift. Each word is then its distance from the smallest, without the
//! low bits that are zero throughout the frame. Vertices are ordered by community and degree, so neighbouring rows have
//! similar distances, core numbers and exponents, and frames are narrow.

use bitpacking::{BitPacker, BitPacker4x};

use phantom_runtime::varint;

use crate::graph::codec::{Malformed, Reader, ensure};
use crate::graph::stretch::Stretch;

const FRAME: usize = BitPacker4x::BLOCK_LEN;

/// Appends `words`, but not how many there are: the reader must know that.
pub(crate) fn put(out: &mut Vec<u8>, words: &[u32]) {
    let packer = BitPacker4x::new();
    let mut packed = [0; FRAME * 4];
    for words in words.chunks(FRAME) {
        let least = words.iter().copied().min().unwrap_or(0);
        let union = words.iter().fold(0, |union, word| union | (word - least));
        let shift = union.trailing_zeros() % u32::BITS;
        let bits = (u32::BITS - (union >> shift).leading_zeros()) as u8;
        let mut frame = [0; FRAME];
        frame.iter_mut().zip(words).for_each(|(slot, word)| *slot = (word - least) >> shift);
        varint::put(out, least.into());
        out.extend([bits, shift as u8]);
        let length = packer.compress(&frame, &mut packed, bits);
        out.extend_from_slice(&packed[..length]);
    }
}

/// Reads `count` words.
pub(crate) fn read(reader: &mut Reader, count: usize) -> Result<Vec<u32>, Malformed> {
    read_some(reader, Stretch::whole(count))
}

/// Reads the `wanted` words of a list. Only the frames that have any are unpacked.
pub(crate) fn read_some(reader: &mut Reader, wanted: Stretch) -> Result<Vec<u32>, Malformed> {
    ensure(wanted.all / FRAME <= reader.rest.len(), "it ends early")?;
    let packer = BitPacker4x::new();
    let frames = wanted.start / FRAME..wanted.end.div_ceil(FRAME);
    let mut words = vec![0; frames.len() * FRAME];
    for number in 0..wanted.all.div_ceil(FRAME) {
        let least = reader.count(u32::MAX as usize)? as u32;
        let bits = reader.byte()?;
        let shift = reader.byte()?;
        ensure(bits <= 32 && shift < 32, "a frame is too wide")?;
        let packed = reader.take(BitPacker4x::compressed_block_size(bits))?;
        if frames.contains(&number) {
            let frame = &mut words[(number - frames.start) * FRAME..][..FRAME];
            packer.decompress(packed, frame, bits);
            frame.iter_mut().for_each(|word| *word = least.wrapping_add(*word << shift));
        }
    }
    words.truncate(wanted.end - frames.start * FRAME);
    words.drain(..wanted.start % FRAME);
    Ok(words)
}
