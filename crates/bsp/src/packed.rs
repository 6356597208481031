//! Lists of integers in frame-of-reference encoding: each is its distance from the least, at one width in bits.
//!
//! A load is bound by the network, and whole bytes would waste an eighth of it. Numbers of up to 32 bits are packed in
//! groups, by code that is unrolled for each width. Any other is written and read with one unaligned access of eight
//! bytes, so a width that such an access might not cover is rounded up to 64.

use bitpacking::{BitPacker, BitPacker1x};

const GROUP: usize = BitPacker1x::BLOCK_LEN;

const WORD: usize = size_of::<u64>();

/// The widest number that fits in a word wherever in a byte it starts.
const WIDEST_UNALIGNED: u8 = 56;

/// The least of some numbers, and the bits that their distances from it need.
#[inline]
pub fn frame_of_reference<T: Copy + Ord + Into<i64>>(mut numbers: impl Iterator<Item = T>) -> (i64, u8) {
    let Some(first) = numbers.next() else { return (0, 1) };
    let (least, most) =
        numbers.fold((first, first), |(least, most), number| (least.min(number), most.max(number)));
    let [least, most]: [i64; 2] = [least, most].map(Into::into);
    (least, width_for(u64::BITS - most.abs_diff(least).leading_zeros()))
}

/// The width at which distances of so many `bits` are packed.
pub fn width_for(bits: u32) -> u8 {
    if bits > WIDEST_UNALIGNED.into() { 64 } else { bits.max(1) as u8 }
}

/// The bytes of a list, unless no list has that width.
pub fn length(count: usize, width: u8) -> Option<usize> {
    let is_valid = (1..=WIDEST_UNALIGNED).contains(&width) || width == 64;
    count.checked_mul(width.into()).filter(|_| is_valid).map(|bits| bits.div_ceil(8))
}

/// How many whole groups a list begins with.
fn groups(count: usize, width: u8) -> usize {
    if u32::from(width) <= u32::BITS { count / GROUP } else { 0 }
}

#[inline]
pub fn append(bytes: &mut Vec<u8>, numbers: impl ExactSizeIterator<Item = i64>, least: i64, width: u8) {
    let start = bytes.len();
    let end = start + length(numbers.len(), width).expect("the width is one that was chosen here");
    bytes.resize(end + WORD, 0);
    let mut packed = &mut bytes[start..];
    let mut distances = numbers.map(|number| number.wrapping_sub(least) as u64);
    for _ in 0..groups(distances.len(), width) {
        let group: [u32; GROUP] = std::array::from_fn(|_| distances.next().unwrap_or(0) as u32);
        let length = BitPacker1x::new().compress(&group, packed, width);
        packed = &mut packed[length..];
    }
    if width == 64 {
        for (word, distance) in packed.as_chunks_mut().0.iter_mut().zip(distances) {
            *word = distance.to_le_bytes();
        }
    } else {
        let width = usize::from(width);
        let mut bit = 0;
        // The bits of the current byte that earlier numbers have filled.
        let mut pending = 0;
        for distance in distances {
            pending |= distance << (bit % 8);
            packed[bit / 8..bit / 8 + WORD].copy_from_slice(&pending.to_le_bytes());
            pending >>= (bit % 8 + width) & !7;
            bit += width;
        }
    }
    bytes.truncate(end);
}

/// A list as it lies in a frame.
pub struct Packed<'a> {
    pub bytes: &'a [u8],
    pub count: usize,
    pub least: i64,
    pub width: u8,
}

impl Packed<'_> {
    /// Fills `numbers`, which is as long as the list.
    #[inline]
    pub fn unpack<T>(&self, numbers: &mut [T], convert: impl Fn(i64) -> T) {
        let mut bytes = self.bytes;
        let (grouped, numbers) = numbers.split_at_mut(GROUP * groups(self.count, self.width));
        let mut distances = [0; GROUP];
        for group in grouped.as_chunks_mut::<GROUP>().0 {
            bytes = &bytes[BitPacker1x::new().decompress(bytes, &mut distances, self.width)..];
            for (number, &distance) in group.iter_mut().zip(&distances) {
                *number = convert(self.least.wrapping_add(distance.into()));
            }
        }

        let width = usize::from(self.width);
        let mask = u64::MAX >> (64 - width);
        let unpack_from = |bytes: &[u8], mut bit: usize, numbers: &mut [T]| {
            for number in numbers {
                let word = bytes[bit / 8..bit / 8 + WORD].try_into().expect("it is a word long");
                let distance = u64::from_le_bytes(word) >> (bit % 8) & mask;
                *number = convert(self.least.wrapping_add(distance as i64));
                bit += width;
            }
        };
        // The words of the last few numbers would reach past the end, so those are read from a longer copy.
        let tail_start = bytes.len().saturating_sub(WORD);
        let (most, last) = numbers.split_at_mut((8 * tail_start).div_ceil(width).min(numbers.len()));
        unpack_from(bytes, 0, most);
        let mut tail = [0; 2 * WORD];
        tail[..bytes.len() - tail_start].copy_from_slice(&bytes[tail_start..]);
        unpack_from(&tail, most.len() * width - 8 * tail_start, last);
    }
}

#[cfg(test)]
mod tests {
    use crate::{Frame, FrameReader};

    #[test]
    fn lists_of_every_width_and_length_come_back_and_take_only_their_bits() {
        for width in 1..=64 {
            for count in (0..20).chain([32, 33, 1000]) {
                let widest = u64::MAX >> (64 - width);
                let distance =
                    |i: u64| if i == 1 { widest } else { i.wrapping_mul(0x9e37_79b9_7f4a_7c15) & widest };
                let numbers = Vec::from_iter((0..count).map(|i| i64::MIN.wrapping_add(distance(i) as i64)));
                let frame = Frame::default().numbers(numbers.iter().copied()).value(7u8);
                assert!(width > 56 || frame.len() <= (width * count as usize).div_ceil(8) + 14);
                let mut reader = FrameReader::new(&frame);
                assert_eq!(reader.numbers().unwrap(), numbers);
                assert_eq!(reader.value::<u8>().unwrap(), 7);
            }
        }
    }
}
