//! Lists of words in ascending order, whose high bits cost two a word (Elias, 1974; Fano, 1971).

use crate::error::{Error, Result};
use crate::frame::{Frame, FrameReader};

impl Frame {
    /// Adds such a list, which must not be empty. A word takes two bits more than the mean step between words does.
    pub fn ascending(self, words: &[u64]) -> Self {
        let least = words[0];
        let low_bits = ((words[words.len() - 1] - least) / words.len() as u64).max(2).ilog2();
        write_band(self.value(least), words, least, low_bits, 0)
    }
}

impl FrameReader<'_> {
    /// Reads what [`Frame::ascending`] added.
    pub fn ascending(&mut self) -> Result<impl ExactSizeIterator<Item = u64> + use<>> {
        let least: u64 = self.value()?;
        let mut words = Vec::new();
        read_band(self, 0, &mut words)?;
        Ok(words.into_iter().map(move |word| word.wrapping_add(least)))
    }
}

/// Adds words from `least` up, which ascend but for their `low_bits`, and end in so many `zeros`. A bitmap has a bit for
/// each, at its high bits plus its place in the list.
pub(crate) fn write_band(frame: Frame, words: &[u64], least: u64, low_bits: u32, zeros: u32) -> Frame {
    let bit_of = |place: usize| ((words[place] - least) >> low_bits) as usize + place;
    let length = bit_of(words.len() - 1) / 8 + 1;
    let write_bitmap = |bytes: &mut Vec<u8>| {
        let start = bytes.len();
        bytes.resize(start + length, 0);
        let bitmap = &mut bytes[start..];
        let mut current = 0;
        let mut byte = 0;
        for bit in (0..words.len()).map(bit_of) {
            // Reading the byte back from memory would make each word wait for the last.
            byte = std::hint::select_unpredictable(bit / 8 == current, byte, 0) | 1 << (bit % 8);
            current = bit / 8;
            bitmap[current] = byte;
        }
    };
    let lows = words.iter().map(|word| (((word - least) & ((1 << low_bits) - 1)) >> zeros) as i64);
    frame.value((low_bits, zeros)).value(length).encoded(write_bitmap).numbers_below(lows, low_bits - zeros)
}

/// Reads those onto the end of `words`. `least` must have no bit that a word's distance from it has.
pub(crate) fn read_band(frame: &mut FrameReader, least: u64, words: &mut Vec<u64>) -> Result<()> {
    let (low_bits, zeros): (u32, u32) = frame.value()?;
    let bitmap = frame.bytes()?;
    if zeros > low_bits || low_bits >= u64::BITS {
        return Err(Error::malformed());
    }
    let lows = frame.packed_numbers()?;
    let start = words.len();
    words.resize(start + lows.count, 0);
    let words = &mut words[start..];
    lows.unpack(words, |low| least | (low as u64) << zeros);

    let mut place = 0;
    for (first, bytes) in (0..).step_by(64).zip(bitmap.chunks(8)) {
        let mut bits = bytes.iter().rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
        while bits != 0 {
            let high = first + bits.trailing_zeros() as usize - place;
            *words.get_mut(place).ok_or_else(Error::malformed)? |= (high as u64) << low_bits;
            place += 1;
            bits &= bits - 1;
        }
    }
    if place == words.len() { Ok(()) } else { Err(Error::malformed()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ascending_words_come_back_and_take_two_bits_more_than_their_steps() {
        let even = Vec::from_iter((0..4000).map(|number| 12_345 + (number << 30) + number * number));
        assert!(Frame::default().ascending(&even).len() < 4000 * 32 / 8 + 32);
        let bunched = Vec::from_iter((0..1000).chain(u64::MAX - 1000..=u64::MAX));
        for words in [&[7][..], &[3, 3, 3], &[0, u64::MAX], &even, &bunched] {
            let frame = Frame::default().ascending(words);
            assert!(FrameReader::new(&frame).ascending().unwrap().eq(words.iter().copied()));
        }
    }
}
