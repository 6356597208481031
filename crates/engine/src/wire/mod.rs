//! The bytes of one batch of work messages.
//!
//! A batch says which lines carry a value, then gives the values. It picks the shortest way to say which: not
//! at all when they are consecutive, a bitmap when they are many, and gaps when they are few. Values that are
//! mostly zero, as small counts and idle lanes are, are [squeezed](squeeze).
//!
//! The transport has checked who sent a batch and its checksum, so one that cannot be read is a bug.

mod squeeze;

use bytemuck::{Pod, Zeroable};
use phantom_transport::{Exchange, MAX_BATCH};

use self::squeeze::Squeeze;
use crate::bits::ones;
use crate::update::Update;

/// Work messages for one peer.
pub(crate) struct Batch<U: Update> {
    /// Tells the receiver what the lines are.
    pub tag: usize,
    /// Ascending, perhaps with repeats.
    pub lines: Vec<u32>,
    /// One for each line.
    pub values: Vec<U::Wire>,
    /// The values between their two squeezes.
    squeezed: Vec<u8>,
}

impl<U: Update> Default for Batch<U> {
    fn default() -> Self {
        Self { tag: 0, lines: Vec::new(), values: Vec::new(), squeezed: Vec::new() }
    }
}

const CONSECUTIVE: u8 = 0;
const BITMAP: u8 = 1;
const GAPS: u8 = 2;
const LINES: u8 = 3;
const NO_ZERO_WORDS: u8 = 4;
const NO_ZERO_BYTES: u8 = 8;

impl<U: Update> Batch<U> {
    /// The most lines in a batch. Their values fit in a core's own cache while they are written and read.
    pub const MOST: usize = (48 << 10) / (size_of::<U::Wire>() + 2);

    pub fn clear(&mut self, tag: usize) {
        self.tag = tag;
        self.lines.clear();
        self.values.clear();
    }

    #[inline]
    pub fn push(&mut self, line: usize, value: U::Wire) {
        self.lines.push(line as u32);
        self.values.push(value);
    }

    /// As [`push`](Self::push), but sends the batch if that fills it.
    #[inline]
    pub fn add(&mut self, line: usize, value: U::Wire, to: usize, exchange: &Exchange) {
        self.push(line, value);
        if self.lines.len() == Self::MOST {
            self.send(to, exchange);
        }
    }

    /// Sends the batch unless it is empty, and empties it.
    pub fn send(&mut self, to: usize, exchange: &Exchange) {
        if !self.lines.is_empty() {
            let mut out = exchange.buffer(self.lines.len() * (size_of::<U::Wire>() * 9 / 8 + 2) + 128);
            self.encode(&mut out);
            exchange.send(to, out);
            self.clear(self.tag);
        }
    }

    fn encode(&mut self, out: &mut Vec<u8>) {
        let (count, first) = (self.lines.len(), self.lines[0]);
        let extent = (self.lines[count - 1] - first) as usize + 1;
        let repeats = self.lines.windows(2).fold(false, |repeats, pair| repeats | (pair[0] == pair[1]));
        let lines = match repeats {
            false if extent == count => CONSECUTIVE,
            false if extent / 8 < count => BITMAP,
            _ => GAPS,
        };
        let mut values = as_bytes(&self.values);
        let words = size_of::<U::Wire>() >= 4 && Squeeze::<4>::pays(values);
        if words {
            self.squeezed.clear();
            Squeeze::<4>::put(values, &mut self.squeezed);
            values = &self.squeezed;
        }
        let bytes = Squeeze::<1>::pays(values);
        out.push(lines | (u8::from(words) * NO_ZERO_WORDS) | (u8::from(bytes) * NO_ZERO_BYTES));
        [self.tag, count, first as usize].into_iter().for_each(|number| put_varint(out, number));
        if lines == BITMAP {
            put_varint(out, extent);
            put_bitmap(out, &self.lines, extent);
        } else if lines == GAPS {
            self.lines.windows(2).for_each(|pair| put_varint(out, (pair[1] - pair[0]) as usize));
        }
        if words && bytes {
            put_varint(out, values.len());
        }
        if bytes { Squeeze::<1>::put(values, out) } else { out.extend_from_slice(values) }
    }

    pub fn decode(&mut self, bytes: &[u8]) {
        self.read(bytes).expect("a batch is as it was written");
    }

    fn read(&mut self, bytes: &[u8]) -> Option<()> {
        let (&form, mut rest) = bytes.split_first()?;
        self.tag = read_varint(&mut rest)? as usize;
        let count = read_varint(&mut rest).filter(|&count| count as usize <= MAX_BATCH)?;
        self.read_lines(form & LINES, count, &mut rest)?;
        self.values.resize(count as usize, Zeroable::zeroed());
        let values =
            if size_of::<U::Wire>() == 0 { &mut [] } else { bytemuck::cast_slice_mut(&mut self.values) };
        match form & !LINES {
            0 => (rest.len() == values.len()).then(|| values.copy_from_slice(rest)),
            NO_ZERO_WORDS => Squeeze::<4>::read(rest, values),
            NO_ZERO_BYTES => Squeeze::<1>::read(rest, values),
            _ => {
                let size = read_varint(&mut rest).filter(|&size| size as usize <= 2 * values.len())?;
                self.squeezed.resize(size as usize, 0);
                Squeeze::<1>::read(rest, &mut self.squeezed)?;
                Squeeze::<4>::read(&self.squeezed, values)
            }
        }
    }

    fn read_lines(&mut self, form: u8, count: u32, rest: &mut &[u8]) -> Option<()> {
        let first = read_varint(rest)?;
        self.lines.clear();
        match form {
            CONSECUTIVE => self.lines.extend(first..first.checked_add(count)?),
            BITMAP => {
                let size = read_varint(rest)?.div_ceil(8);
                first.checked_add(size.checked_mul(8)?)?;
                for (i, word) in rest.split_off(..size as usize)?.chunks(8).enumerate() {
                    let word = word.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
                    self.lines.extend(ones(first as usize + i * 64, word).map(|line| line as u32));
                }
            }
            _ => {
                self.lines.resize(count as usize, first);
                let mut last = first;
                for line in self.lines.iter_mut().skip(1) {
                    last = last.checked_add(read_varint(rest)?)?;
                    *line = last;
                }
            }
        }
        (self.lines.len() == count as usize).then_some(())
    }
}

fn as_bytes<T: Pod>(values: &[T]) -> &[u8] {
    if size_of::<T>() == 0 { &[] } else { bytemuck::cast_slice(values) }
}

fn put_bitmap(out: &mut Vec<u8>, lines: &[u32], extent: usize) {
    let mut words = vec![0u64; extent.div_ceil(64)];
    let (mut current, mut bits) = (0, 0);
    for bit in lines.iter().map(|&line| (line - lines[0]) as usize) {
        bits = if bit / 64 == current { bits } else { 0 } | 1 << (bit % 64);
        current = bit / 64;
        words[current] = bits;
    }
    out.extend(words.iter().flat_map(|word| word.to_le_bytes()).take(extent.div_ceil(8)));
}

#[inline(always)]
fn put_varint(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
fn read_varint(bytes: &mut &[u8]) -> Option<u32> {
    let mut number = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *bytes.split_off_first()?;
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Signal, Sums};

    fn round_trip<U: Update>(lines: &[u32], value: impl Fn(u32) -> U) -> usize {
        let (mut sent, mut got, mut bytes) = (Batch::<U>::default(), Batch::<U>::default(), Vec::new());
        sent.clear(300);
        lines.iter().for_each(|&line| sent.push(line as usize, value(line).pack()));
        sent.encode(&mut bytes);
        got.decode(&bytes);
        assert_eq!((got.tag, &got.lines, as_bytes(&got.values)), (300, &sent.lines, as_bytes(&sent.values)));
        bytes.len()
    }

    #[test]
    fn no_id_travels_in_a_dense_batch_and_a_bit_or_a_gap_in_others() {
        let every = |step: u32| (0..1000).map(|i| 5_000_000 + i * step).collect::<Vec<u32>>();
        assert!(round_trip(&every(1), |_| Sums([0.1])) < 8000 + 16);
        assert!(round_trip(&every(2), |_| Signal) < 250 + 16);
        assert!(round_trip(&every(100), |_| Signal) < 1000 + 16);
        assert!(round_trip(&every(1), |_| Sums([0, 3u32])) < 2000 + 16);
    }

    fn fuzz_batches_of<U: Update>(value: impl Fn(u32) -> U) {
        let examples =
            [1, 3, 500].into_iter().flat_map(|step| [0, 1, 0x0101_0101].map(|scale| (step, scale)));
        let examples = examples.map(|(step, scale)| {
            let (mut batch, mut bytes) = (Batch::<U>::default(), Vec::new());
            (1..40).for_each(|i| batch.push(i as usize * step, value(i * scale).pack()));
            batch.encode(&mut bytes);
            bytes
        });
        let mut batch = Batch::<U>::default();
        phantom_harness::fuzz::fuzz(examples, |bytes| {
            let is_read = batch.read(bytes).is_some();
            assert!(!is_read || (batch.lines.is_sorted() && batch.lines.len() == batch.values.len()));
            is_read
        });
    }

    #[test]
    fn fuzzed_batches_are_refused_or_give_a_value_for_each_of_their_ascending_lines() {
        fuzz_batches_of(|_| Signal);
        fuzz_batches_of(|number| Sums([number]));
        fuzz_batches_of(|number| Sums([number, 0, 0]));
    }

    proptest! {
        #[test]
        fn a_batch_reads_back_as_it_was_written(
            gaps in prop::collection::vec(0..4u32, 1..500), least in 0..2u32, scale in 0..20u32, zeros in 1..5u32,
        ) {
            let lines: Vec<u32> = gaps.iter().scan(0, |at, gap| { *at += (gap << scale) / 2 + least; Some(*at) }).collect();
            round_trip(&lines, |_| Signal);
            round_trip(&lines, |line| Sums([line, line % zeros, 0]));
            round_trip(&lines, |line| Sums([f64::from(line % zeros), 0.5, f64::from(line % 2)]));
        }
    }
}
