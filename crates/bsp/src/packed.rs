//! Lists of integers in frame-of-reference encoding: each is its distance from the least, at one width in bits.
//!
//! A load is bound by the network, and whole bytes would waste an eighth of it. A number is written and read with one
//! unaligned access of eight bytes, so a width that such an access might not cover is rounded up to 64.

const WORD: usize = size_of::<u64>();

/// The widest number that fits in a word wherever in a byte it starts.
const WIDEST_UNALIGNED: u8 = 56;

/// The least of some numbers, and the bits that their distances from it need.
pub fn frame_of_reference(numbers: impl Iterator<Item = i64>) -> (i64, u8) {
    let extremes = |(least, most): (i64, i64), number| (least.min(number), most.max(number));
    let (least, most) = numbers.fold((i64::MAX, i64::MIN), extremes);
    if least > most {
        return (0, 1);
    }
    let width = most.abs_diff(least).max(1).ilog2() as u8 + 1;
    (least, if width > WIDEST_UNALIGNED { 64 } else { width })
}

/// The bytes of a list, unless no list has that width.
pub fn length(count: usize, width: u8) -> Option<usize> {
    let is_valid = (1..=WIDEST_UNALIGNED).contains(&width) || width == 64;
    count.checked_mul(width.into()).filter(|_| is_valid).map(|bits| bits.div_ceil(8))
}

#[inline]
pub fn append(bytes: &mut Vec<u8>, numbers: impl ExactSizeIterator<Item = i64>, least: i64, width: u8) {
    let start = bytes.len();
    let end = start + length(numbers.len(), width).expect("the width is one that was chosen here");
    bytes.resize(end + WORD, 0);
    let packed = &mut bytes[start..];
    let distances = numbers.map(|number| number.wrapping_sub(least) as u64);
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
        let tail_start = self.bytes.len().saturating_sub(WORD);
        let (most, last) = numbers.split_at_mut((8 * tail_start).div_ceil(width).min(self.count));
        unpack_from(self.bytes, 0, most);
        let mut tail = [0; 2 * WORD];
        tail[..self.bytes.len() - tail_start].copy_from_slice(&self.bytes[tail_start..]);
        unpack_from(&tail, most.len() * width - 8 * tail_start, last);
    }
}

#[cfg(test)]
mod tests {
    use crate::{Frame, FrameReader};

    #[test]
    fn lists_of_every_width_and_length_come_back_and_take_only_their_bits() {
        for width in 1..=64 {
            for count in (0..20).chain([1000]) {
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
