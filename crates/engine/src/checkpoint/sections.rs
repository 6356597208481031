//! A section of a checkpoint's part: its length, and then its bytes in compressed blocks, each after its own length.
//!
//! A node has the memory to encode only a few shards at once, and often only one. Blocks let all its threads share that work.

use phantom_runtime::Workers;
use phantom_runtime::memory::with_room;

use crate::shard::take;

const BLOCK_BYTES: usize = 256 << 10;
/// So many blocks for each thread are compressed before they are appended, while they are still in the caches.
const BLOCKS_A_THREAD: usize = 4;
const LZ4_BEST_RATIO: usize = 255;

pub(super) fn write_section(part: &mut Vec<u8>, plain: &[u8], workers: &Workers) {
    part.extend((plain.len() as u64).to_ne_bytes());
    for blocks in plain.chunks(BLOCK_BYTES * BLOCKS_A_THREAD * workers.threads()) {
        for packed in workers.map(blocks.chunks(BLOCK_BYTES), lz4_flex::compress) {
            part.extend((packed.len() as u32).to_ne_bytes());
            part.extend(packed);
        }
    }
}

/// Takes a section off a part, and gives its length and its blocks without unpacking them.
pub(super) fn split_section<'a>(part: &mut &'a [u8]) -> Option<(usize, Vec<&'a [u8]>)> {
    let len = take::<u64>(part).map(|len| len as usize).filter(|len| len / LZ4_BEST_RATIO <= part.len())?;
    let blocks = (0..len.div_ceil(BLOCK_BYTES)).map(|_| {
        let packed = take::<u32>(part)?;
        part.split_off(..packed as usize)
    });
    Some((len, blocks.collect::<Option<_>>()?))
}

pub(super) fn read_section(part: &mut &[u8], workers: &Workers) -> Option<Vec<u8>> {
    let (len, blocks) = split_section(part)?;
    with_room(len, || {
        let mut section = vec![0; len];
        let unpack = |(packed, plain): (&[u8], &mut [u8])| {
            lz4_flex::decompress_into(packed, plain).is_ok_and(|len| len == plain.len())
        };
        let are_sound = workers.map(blocks.into_iter().zip(section.chunks_mut(BLOCK_BYTES)), unpack);
        (!are_sound.contains(&false)).then_some(section)
    })
}

#[cfg(test)]
mod tests {
    use phantom_harness::fuzz::fuzz;

    use super::*;

    fn written(plain: &[u8]) -> Vec<u8> {
        let mut part = Vec::new();
        write_section(&mut part, plain, &Workers::inline());
        part
    }

    #[test]
    fn a_section_of_any_number_of_blocks_reads_back() {
        for len in [0, 1, BLOCK_BYTES, (2 * BLOCKS_A_THREAD + 1) * BLOCK_BYTES + 1] {
            let plain = Vec::from_iter((0..len).map(|index| (index % 251) as u8));
            assert!(read_section(&mut &written(&plain)[..], &Workers::new(3)) == Some(plain));
        }
    }

    #[test]
    fn fuzzed_sections() {
        fuzz([written(b""), written(&[0; 300_000]), written(b"to and fro and to and fro")], |mut bytes| {
            read_section(&mut bytes, &Workers::inline()).is_some()
        });
    }
}
