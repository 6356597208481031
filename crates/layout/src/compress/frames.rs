//! An array in frame-of-reference encoding.
//!
//! Each *frame* of 64 numbers stores its least, and then each number's distance from that, in as many bits as the
//! largest distance needs. Vertices are in order of community and degree, so those of one frame are much alike.

use std::ops::{ControlFlow, Range};

use phantom_format::groups::{self, GROUP, WINDOW};
use phantom_runtime::{Pages, Workers, prefetch};

use super::numbers::{Numbers, Share};

/// A frame of `width` bits thus takes `width` words.
const FRAME: usize = 64;

/// Any number up to this width can be read with one unaligned load. Wider ones are given a whole word.
const WIDEST_UNALIGNED: usize = 57;

/// How many numbers one task packs.
const TASK: usize = 512 * FRAME;

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Header {
    least: u64,
    /// The byte at which the frame starts, and then its width in the lowest byte.
    place: u64,
}

impl Header {
    #[inline]
    fn width(self) -> usize {
        (self.place & 0xff) as usize
    }

    /// The byte in which one of its numbers starts, and the bit in that byte.
    #[inline]
    fn locate(self, index: usize) -> (usize, usize) {
        let bit = index % FRAME * self.width();
        ((self.place >> 8) as usize + bit / 8, bit % 8)
    }
}

/// An array of numbers in which neighbours are alike.
pub(crate) struct Frames {
    headers: Pages<Header>,
    /// Followed by a window of padding.
    bytes: Pages<u8>,
    len: usize,
}

/// Packs consecutive frames on one thread.
#[derive(Default)]
struct FrameWriter {
    headers: Vec<Header>,
    words: Vec<u64>,
    len: usize,
}

impl FrameWriter {
    /// Appends numbers. Unless they are the array's last, they must be a multiple of 64.
    fn extend(&mut self, numbers: impl IntoIterator<Item = u64>) {
        let mut numbers = numbers.into_iter();
        loop {
            let mut frame = [0; FRAME];
            let len = frame.iter_mut().zip(&mut numbers).map(|(slot, number)| *slot = number).count();
            if len == 0 {
                return;
            }
            self.push_frame(&frame[..len]);
        }
    }

    fn push_frame(&mut self, frame: &[u64]) {
        assert!(self.len.is_multiple_of(FRAME), "only an array's last frame is short");
        let least = frame.iter().copied().min().unwrap_or(0);
        let union = frame.iter().fold(0, |union, number| union | (number - least));
        let width = (u64::BITS - union.leading_zeros()) as usize;
        let width = if width > WIDEST_UNALIGNED { 64 } else { width };
        self.headers.push(Header { least, place: (self.words.len() * 8) as u64 * 256 + width as u64 });
        self.len += frame.len();
        if width == 0 {
            return;
        }
        let mut words = [0; FRAME + 1];
        let mut pending = 0;
        for (index, number) in frame.iter().enumerate() {
            let bit = index * width;
            let spread = u128::from(number - least) << (bit % 64) | u128::from(pending);
            words[bit / 64 % FRAME] = spread as u64;
            words[bit / 64 % FRAME + 1] = (spread >> 64) as u64;
            pending = if bit % 64 + width >= 64 { (spread >> 64) as u64 } else { spread as u64 };
        }
        self.words.extend_from_slice(&words[..width]);
    }
}

impl Frames {
    /// Lays the frames of some writers end to end.
    fn join(writers: Vec<FrameWriter>, workers: &Workers) -> Self {
        let len = writers.iter().map(|writer| writer.len).sum::<usize>();
        let mut headers = Pages::<Header>::zeroed(writers.iter().map(|writer| writer.headers.len()).sum());
        assert_eq!(headers.len(), len.div_ceil(FRAME), "only an array's last frame is short");
        let size = 8 * writers.iter().map(|writer| writer.words.len()).sum::<usize>() + WINDOW;
        let mut bytes = Pages::resident(size, size, workers);

        let mut unwritten = (&mut headers[..], &mut bytes[..]);
        let mut start = 0;
        let tasks = writers.into_iter().map(|writer| {
            let headers = unwritten.0.split_off_mut(..writer.headers.len()).expect("they were counted");
            let bytes = unwritten.1.split_off_mut(..8 * writer.words.len()).expect("they were counted");
            start += bytes.len() as u64;
            (writer, headers, start - bytes.len() as u64, bytes)
        });
        workers.map(tasks, |(writer, headers, start, bytes)| {
            for (header, Header { least, place }) in headers.iter_mut().zip(writer.headers) {
                *header = Header { least, place: place + start * 256 };
            }
            bytes
                .as_chunks_mut()
                .0
                .iter_mut()
                .zip(writer.words)
                .for_each(|(to, word)| *to = word.to_le_bytes());
        });
        Self { headers, bytes, len }
    }

    /// The array of `len` numbers, of which `numbers` gives any range.
    pub fn from_ranges<I: IntoIterator<Item = u64>>(
        len: usize,
        numbers: impl Fn(Range<usize>) -> I + Sync,
        workers: &Workers,
    ) -> Self {
        let writers = workers.map((0..len).step_by(TASK), |first| {
            let mut writer = FrameWriter::default();
            writer.extend(numbers(first..len.min(first + TASK)));
            writer
        });
        Self::join(writers, workers)
    }

    /// The numbers of some lists, end to end.
    pub fn concatenate(lists: Vec<Numbers>, workers: &Workers) -> Self {
        let writers = workers.map(Share::<FRAME>::deal(&lists), |share| {
            let mut writer = FrameWriter::default();
            share.read(&lists[share.first_list..], |frame| {
                let len = FRAME.min(share.positions.len() - writer.len);
                writer.push_frame(&frame.map(u64::from)[..len]);
            });
            writer
        });
        drop(lists);
        Self::join(writers, workers)
    }

    /// For the numbers of some lists end to end, the sum of those before each, and then the sum of all.
    pub fn prefix_sums(mut lists: Vec<Numbers>, workers: &Workers) -> Self {
        lists.push(Numbers::pack(&[0]));
        let shares = workers.map(Share::<FRAME>::deal(&lists), |share| {
            let mut writer = FrameWriter::default();
            let mut sum = 0;
            share.read(&lists[share.first_list..], |frame| {
                let sums = frame.map(|number| {
                    sum += u64::from(number);
                    sum - u64::from(number)
                });
                writer.push_frame(&sums[..FRAME.min(share.positions.len() - writer.len)]);
            });
            (writer, sum)
        });
        let mut earlier = 0;
        let writers = shares.into_iter().map(|(mut writer, sum)| {
            writer.headers.iter_mut().for_each(|header| header.least += earlier);
            earlier += sum;
            writer
        });
        Self::join(writers.collect(), workers)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(&*self.headers) + self.bytes.len()
    }

    /// The bits from one number of a frame on: at least [`WIDEST_UNALIGNED`] of them.
    #[inline(always)]
    fn bits(&self, header: Header, index: usize) -> u64 {
        let (byte, bit) = header.locate(index);
        u64::from_le_bytes(self.bytes[byte..byte + 8].try_into().expect("that is eight bytes")) >> bit
    }

    #[inline(always)]
    fn get_in(&self, header: Header, index: usize) -> u64 {
        header.least + (self.bits(header, index) & !u64::MAX.unbounded_shl(header.width() as u32))
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> u64 {
        debug_assert!(index < self.len);
        self.get_in(self.headers[index / FRAME], index)
    }

    /// The least number of the frame that holds an index.
    #[inline]
    pub fn least_in_frame(&self, index: usize) -> u64 {
        self.headers[index / FRAME].least
    }

    /// The numbers at `index` and after it. Mostly one load has both.
    #[inline(always)]
    pub fn get_two(&self, index: usize) -> [u64; 2] {
        debug_assert!(index + 1 < self.len);
        let header = self.headers[index / FRAME];
        let width = header.width();
        if index % FRAME == FRAME - 1 || 2 * width > WIDEST_UNALIGNED {
            return self.get_two_apart(index);
        }
        let bits = self.bits(header, index);
        [bits, bits >> width].map(|bits| header.least + (bits & ((1 << width) - 1)))
    }

    #[inline(never)]
    fn get_two_apart(&self, index: usize) -> [u64; 2] {
        [self.get(index), self.get(index + 1)]
    }

    /// The numbers at some indices. It reads each header once if it is consumed by `for_each`, `fold` and the like.
    #[inline]
    pub fn range(&self, indices: Range<usize>) -> impl Iterator<Item = u64> {
        debug_assert!(indices.is_empty() || indices.end <= self.len);
        let Range { start, end } = indices;
        (start / FRAME..end.div_ceil(FRAME)).flat_map(move |frame| {
            let header = self.headers[frame];
            (start.max(frame * FRAME)..end.min((frame + 1) * FRAME))
                .map(move |index| self.get_in(header, index))
        })
    }

    /// Calls `visit` with the low 32 bits of the numbers at some indices, a frame at a time, until it breaks.
    #[inline(always)]
    pub fn scan(&self, Range { start, end }: Range<usize>, mut visit: impl FnMut(&[u32]) -> ControlFlow<()>) {
        let mut numbers = [0; FRAME];
        for frame in start / FRAME..end.div_ceil(FRAME) {
            self.unpack(self.headers[frame], &mut numbers);
            let first = frame * FRAME;
            if visit(&numbers[start.saturating_sub(first)..FRAME.min(end - first)]).is_break() {
                return;
            }
        }
    }

    fn unpack(&self, header: Header, numbers: &mut [u32; FRAME]) {
        const AHEAD: usize = 512;
        let (start, _) = header.locate(0);
        if header.width() > u32::BITS as usize {
            *numbers = std::array::from_fn(|index| self.get_in(header, index) as u32);
            return;
        }
        for (number, group) in numbers.as_chunks_mut::<GROUP>().0.iter_mut().enumerate() {
            let byte = start + number * header.width();
            prefetch(&self.bytes, byte + AHEAD);
            let window = self.bytes[byte..].first_chunk().expect("the bytes are padded");
            *group = groups::unpack(window, header.width())
                .map(|distance| distance.wrapping_add(header.least as u32));
        }
    }

    /// Starts loading one number.
    #[inline]
    pub fn prefetch(&self, index: usize) {
        prefetch(&self.bytes, self.headers[index / FRAME].locate(index).0);
    }

    /// Starts loading what [`prefetch`](Self::prefetch) reads.
    #[inline(always)]
    pub fn prefetch_header(&self, index: usize) {
        prefetch(&self.headers, index / FRAME);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_any_spread_are_read_back() {
        let number = |index: usize| {
            let spread =
                (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).unbounded_shr((index / FRAME % 65) as u32);
            if (index / FRAME).is_multiple_of(2) { spread } else { u64::MAX - spread }
        };
        for len in [0, 1, 64, 2 * TASK + 3] {
            let frames = Frames::from_ranges(len, |range| range.map(number), &Workers::new(2));
            assert!((0..len).all(|index| frames.get(index) == number(index)));
            assert!((1..len).all(|index| frames.get_two(index - 1) == [number(index - 1), number(index)]));
            let mut scanned = Vec::<u32>::new();
            frames.scan(len / 3..len, |numbers| {
                scanned.extend(numbers);
                ControlFlow::Continue(())
            });
            assert!(scanned.into_iter().eq((len / 3..len).map(|index| number(index) as u32)));
            assert!(frames.range(len / 3..len).eq((len / 3..len).map(number)));
        }
    }

    #[test]
    fn prefix_sums_go_beyond_32_bits() {
        let lists = [70_001, 0, 3, 63, 70_000, 1]
            .map(|len| Vec::from_iter((0..len).map(|i: u32| u32::MAX >> (i % 32))));
        let sums =
            Frames::prefix_sums(lists.iter().map(|list| Numbers::pack(list)).collect(), &Workers::new(2));
        let mut expected = vec![0];
        lists
            .concat()
            .into_iter()
            .for_each(|number| expected.push(expected[expected.len() - 1] + u64::from(number)));
        assert!(sums.range(0..sums.len()).eq(expected));
    }
}
