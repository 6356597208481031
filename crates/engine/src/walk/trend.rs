//! Guessing a slot's next value from its last, and from how that had changed.
//!
//! After a few steps most of a lane's values change by a steady fraction of their last change, and grow at one rate.
//! In each step a sender fits those two numbers to a sample, and puts them in its batches. A bad guess costs only bits.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use super::MOST_LANES;
use super::code::Narrow;
use crate::cells::Cells;
use crate::lanes::ones;
use crate::vertex::Context;

/// How one lane's values change in one step.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Trend {
    /// The part of its last change by which a value changes again, in 64ths.
    momentum: i8,
    /// The part of itself by which it also grows, as the upper half of an `f32`.
    growth: u16,
}

/// How a narrow number last changed, in a float of one byte: a sign, four bits of exponent and three of fraction.
pub(super) type Change = u8;

/// The bits of an `f32` from its third bit of fraction up, less those of a change of the same size.
const CHANGE_BIAS: u32 = (127 + 9) << 3;

/// It is next to nothing if the number has more than doubled or halved, since that says little about the next step.
#[inline(always)]
pub(super) fn change(before: u32, after: u32) -> Change {
    let bits = (after.wrapping_sub(before) as i32 as f32).to_bits();
    let size = (((bits << 1) + (1 << 20)) >> 21).wrapping_sub(CHANGE_BIAS);
    (bits >> 31 << 7 | if size < 128 { size } else { 0 }) as u8
}

/// What momentum and growth are multiplied by, in units of a number's last bit.
#[inline(always)]
fn terms(number: u32, change: Change) -> [f32; 2] {
    const ONE: u32 = 1 << Narrow::FRACTION_BITS;
    let change = u32::from(change);
    [
        f32::from_bits(change >> 7 << 31 | (change % 128 + CHANGE_BIAS) << 20),
        (number % ONE + ONE) as i32 as f32,
    ]
}

/// One value's terms, and the change that they should foretell.
#[derive(Clone, Copy)]
pub(super) struct Sample([f32; 2], f32);

impl Sample {
    pub fn new(change: Change, before: u32, after: u32) -> Option<Self> {
        (before != 0).then(|| Self(terms(before, change), after.wrapping_sub(before) as i32 as f32))
    }
}

impl Trend {
    /// About the one that leaves the fewest bits. It is least squares, reweighted so that misses count by their logarithm.
    pub fn fit(samples: &[Sample]) -> Self {
        const ROUNDS: usize = 7;
        let mut trend = Self::default();
        let unaided = trend.usual_miss(samples);
        let mut usual = unaided;
        for _ in 0..ROUNDS {
            let mut sums = [0.0; 5];
            for &Sample(terms @ [last, size], next) in samples {
                let scale = 1.0 / ((next - trend.shift(terms)).abs() + 0.3 * usual);
                let [last, size, next] = [last, size, next].map(|number| f64::from(number * scale));
                let products = [last * last, last * size, size * size, last * next, size * next];
                sums = std::array::from_fn(|i| sums[i] + products[i]);
            }
            let [last_last, last_size, size_size, last_next, size_next] = sums;
            let determinant = 1.0001 * last_last * size_size - last_size * last_size;
            let momentum =
                (64.0 * (last_next * size_size - size_next * last_size) / determinant).round() as i8;
            let growth = (size_next - f64::from(momentum) / 64.0 * last_size) / size_size;
            let growth = if growth.abs() < 2.0 { growth as f32 } else { 0.0 };
            trend = Self { momentum, growth: (growth.to_bits() >> 16) as u16 };
            usual = trend.usual_miss(samples);
        }
        if samples.len() >= 16 && usual < 0.85 * unaided { trend } else { Self::default() }
    }

    /// About the geometric mean, since the bits of a float are about its logarithm.
    fn usual_miss(self, samples: &[Sample]) -> f32 {
        let bits =
            |&Sample(terms, next): &Sample| u64::from(((next - self.shift(terms)).abs() + 1.0).to_bits());
        f32::from_bits((samples.iter().map(bits).sum::<u64>() / samples.len().max(1) as u64) as u32)
    }

    #[inline(always)]
    fn shift(self, [last, size]: [f32; 2]) -> f32 {
        // Without the highest bit of its exponent, a float is below 2.
        let growth = f32::from_bits(u32::from(self.growth & !(1 << 14)) << 16);
        f32::from(self.momentum) / 64.0 * last + growth * size
    }

    /// The narrow number that is likely to follow one. Every processor gives the same.
    #[inline(always)]
    pub fn guess(self, number: u32, change: Change) -> u32 {
        // SAFETY: both terms are at most 2^26 and both factors at most 2. A checked conversion is not vectorised.
        let shift: i32 = unsafe { self.shift(terms(number, change)).to_int_unchecked() };
        if number == 0 { 0 } else { number.wrapping_add_signed(shift) }
    }
}

/// By lane.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Trends(pub [Trend; MOST_LANES]);

impl Trends {
    pub fn write(&self, out: &mut Vec<u8>) {
        let lanes = self.0.iter().rfold(0, |lanes, &trend| lanes << 1 | u16::from(trend != Trend::default()));
        out.extend(lanes.to_le_bytes());
        for Trend { momentum, growth } in ones(lanes).map(|lane| self.0[lane]) {
            out.push(momentum as u8);
            out.extend(growth.to_le_bytes());
        }
    }

    pub fn read(bytes: &mut &[u8]) -> Option<Self> {
        let mut trends = Self::default();
        for lane in ones(u16::from_le_bytes(*bytes.split_off(..2)?.first_chunk()?)) {
            let [momentum, growth @ ..] = *bytes.split_off(..3)?.first_chunk::<3>()?;
            trends.0[lane] = Trend { momentum: momentum as i8, growth: u16::from_le_bytes(growth) };
        }
        Some(trends)
    }
}

/// The last change of each value that a message slot carries. Both ends of a slot have the same.
pub(super) struct Changes {
    cells: Cells<Change>,
    /// For every [`SLOTS_AN_OFFSET`] slots, how many values the slots before them carry.
    offsets: Vec<usize>,
    first_mark: usize,
    /// The lanes that the walk uses.
    used: u16,
}

const SLOTS_AN_OFFSET: usize = 128;

impl Changes {
    /// It is given the `lanes` by mark.
    pub fn new(context: &Context, lanes: &[AtomicU16], used: u16) -> Self {
        let first_mark = context.masters();
        let counts = context.workers.map(lanes[first_mark..].chunks(SLOTS_AN_OFFSET << 10), |slots| {
            Vec::from_iter(slots.chunks(SLOTS_AN_OFFSET).map(|slots| count_values(slots, used)))
        });
        let mut offsets = vec![0];
        let mut len = 0;
        for count in counts.into_iter().flatten() {
            len += count;
            offsets.push(len);
        }
        Self { cells: Cells::pooled(len, len, &context.workers, &context.pool), offsets, first_mark, used }
    }

    /// The bits that it takes for each message slot of one side, and its like on the other.
    pub fn bits(width: u64) -> u64 {
        2 * 8 * width + 1
    }

    pub fn size(&self) -> usize {
        self.cells.len() + size_of_val(&self.offsets[1..])
    }

    /// Room for those of the slots with some marks.
    ///
    /// # Safety
    /// No other thread may be at work on any of those slots.
    pub unsafe fn of(&self, lanes: &[AtomicU16], marks: Range<usize>) -> &[Cell<Change>] {
        let offset = |mark: usize| {
            let slot = mark - self.first_mark;
            self.offsets[slot / SLOTS_AN_OFFSET]
                + count_values(&lanes[mark - slot % SLOTS_AN_OFFSET..mark], self.used)
        };
        // SAFETY: by the caller's promise.
        unsafe { &self.cells.share()[offset(marks.start)..offset(marks.end)] }
    }
}

fn count_values(slots: &[AtomicU16], used: u16) -> usize {
    slots.iter().map(|lanes| (lanes.load(Relaxed) & used).count_ones() as usize).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trend_is_found_although_a_tenth_of_the_values_jump() {
        let sample = |i: u32| {
            let before = (90 << 25) + i * 100_003;
            let last = (i * 7919 % 200_000) as i32 - 100_000;
            let next = if i.is_multiple_of(10) { 30_000_000 } else { last * 3 / 4 };
            Sample::new(
                change(before.wrapping_add_signed(-last), before),
                before,
                before.wrapping_add_signed(next),
            )
        };
        let trend = Trend::fit(&Vec::from_iter((0..200).filter_map(sample)));
        assert!((47..=49).contains(&trend.momentum), "{trend:?}");

        let mut trends = Trends::default();
        trends.0[9] = trend;
        let mut bytes = Vec::new();
        trends.write(&mut bytes);
        assert_eq!((bytes.len(), Trends::read(&mut &bytes[..])), (5, Some(trends)));
    }
}
