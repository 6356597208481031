//! The running [`Totals`] of many vertices, in a third of the room, since each number that is added costs a cache line.

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use phantom_runtime::varint;

use super::totals::{Function, Number, Totals, rank_of};

/// A plain sum of fewer terms than this is off by under 1e-11 of their sizes.
const MOST_RECENT: u64 = 1 << 16;

/// Totals by position. No number may be an overflow.
pub struct Tallies {
    recent: Vec<Recent>,
    /// What has been moved out of `recent`, at the few positions that have had too many numbers.
    earlier: BTreeMap<usize, Totals>,
    /// The greatest and the least, as [`Totals`] has them. It is empty unless they are wanted.
    extremes: Vec<[u64; 2]>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Recent {
    sum: f64,
    rows: u32,
    nulls: u32,
}

impl Recent {
    fn totals(self) -> Totals {
        Totals { rows: self.rows.into(), nulls: self.nulls.into(), sum: self.sum, ..Totals::NOTHING }
    }
}

impl Tallies {
    /// The bytes that a position takes, if these functions are wanted.
    pub fn bytes_for(functions: &[Function]) -> usize {
        size_of::<Recent>() + if has_extremes(functions) { size_of::<[u64; 2]>() } else { 0 }
    }

    /// So many positions, of which none has had a number.
    pub fn new(len: usize, functions: &[Function]) -> Self {
        Self {
            recent: bytemuck::zeroed_vec(len),
            earlier: BTreeMap::new(),
            extremes: bytemuck::zeroed_vec(if has_extremes(functions) { len } else { 0 }),
        }
    }

    /// Adds each of some numbers at its position.
    pub fn add(&mut self, positions: &[u32], numbers: &[Number]) {
        const AHEAD: usize = 24;
        for (at, (&position, number)) in positions.iter().zip(numbers).enumerate() {
            phantom_runtime::prefetch(&self.recent, *positions.get(at + AHEAD).unwrap_or(&0) as usize);
            let recent = &mut self.recent[position as usize];
            let is_null = *number == Number::NULL;
            recent.sum += f64::from_bits(std::hint::select_unpredictable(is_null, 0, number.0));
            recent.nulls += u32::from(is_null);
            recent.rows += 1;
            if u64::from(recent.rows) == MOST_RECENT {
                self.merge(position as usize, Totals::NOTHING);
            }
        }
        if self.extremes.is_empty() {
            return;
        }
        for (&position, number) in positions.iter().zip(numbers) {
            self.widen(position as usize, number.get().map(rank_of).map_or([0; 2], |rank| [rank, !rank]));
        }
    }

    /// The totals at each position.
    pub fn iter(&self) -> impl Iterator<Item = Totals> {
        self.recent.iter().enumerate().map(|(position, recent)| {
            let [greatest, least] = self.extremes.get(position).copied().unwrap_or_default();
            let totals = Totals { greatest, least, ..recent.totals() };
            self.earlier.get(&position).map_or(totals, |earlier| earlier.plus(totals))
        })
    }

    /// Appends a message for other tallies of the same functions. `places` ascend, and say what each position is there.
    pub fn put(&self, places: impl Iterator<Item = usize>, out: &mut Vec<u8>) {
        let mut last = 0;
        for (place, totals) in places.zip(self.iter()).filter(|(_, totals)| totals.rows > 0) {
            let sum = Function::Total.of(totals).0;
            let gap = (place - std::mem::replace(&mut last, place)) as u64;
            for number in [gap, totals.rows, totals.nulls << 1 | u64::from(sum != 0)] {
                varint::put(out, number);
            }
            let words = [sum, totals.greatest, totals.least];
            out.extend_from_slice(bytemuck::cast_slice(&words[self.words_sent(sum != 0)]));
        }
    }

    /// Adds what [`put`](Self::put) has written, unless it is malformed.
    pub fn take_in(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let mut position = 0usize;
        while !bytes.is_empty() {
            let [gap, rows, nulls] = [varint::read(bytes)?, varint::read(bytes)?, varint::read(bytes)?];
            position = position.checked_add(gap as usize).filter(|&it| it < self.recent.len())?;
            let mut words = [0u64; 3];
            let sent = bytemuck::cast_slice_mut(&mut words[self.words_sent(nulls & 1 == 1)]);
            sent.copy_from_slice(bytes.split_off(..sent.len())?);
            let [sum, extremes @ ..] = words;
            self.merge(
                position,
                Totals { rows, nulls: nulls >> 1, sum: f64::from_bits(sum), ..Totals::NOTHING },
            );
            if !self.extremes.is_empty() {
                self.widen(position, extremes);
            }
        }
        Some(())
    }

    /// Which of the sum, the greatest and the least a message has.
    fn words_sent(&self, has_sum: bool) -> std::ops::Range<usize> {
        usize::from(!has_sum)..if self.extremes.is_empty() { 1 } else { 3 }
    }

    fn merge(&mut self, position: usize, totals: Totals) {
        let all = std::mem::replace(&mut self.recent[position], Recent::zeroed()).totals().plus(totals);
        if all.rows < MOST_RECENT {
            self.recent[position] = Recent { sum: all.sum, rows: all.rows as u32, nulls: all.nulls as u32 };
        } else {
            let earlier = self.earlier.entry(position).or_insert(Totals::NOTHING);
            *earlier = earlier.plus(all);
        }
    }

    #[inline]
    fn widen(&mut self, position: usize, [greatest, least]: [u64; 2]) {
        let known = &mut self.extremes[position];
        *known = [known[0].max(greatest), known[1].max(least)];
    }
}

fn has_extremes(functions: &[Function]) -> bool {
    functions.iter().any(|function| function.needs_extremes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hubs_totals_stay_precise_and_survive_a_message() {
        use Function::{Count, CountRows, Greatest, Least, Sum};
        let mut sent = Tallies::new(2, &[Least]);
        let numbers = [0.1, 0.3].map(Number::of);
        (0..5_000_000).for_each(|_| sent.add(&[1, 1, 1], &[numbers[0], Number::NULL, numbers[1]]));
        let mut message = Vec::new();
        sent.put([2, 6].into_iter(), &mut message);
        let mut received = Tallies::new(7, &[Least]);
        received.add(&[6], &[Number::of(-4.0)]);
        received.take_in(&mut &message[..]).unwrap();

        assert_eq!(received.iter().filter(|totals| totals.rows > 0).count(), 1);
        let value = |function: Function| function.of(received.iter().last().unwrap()).get().unwrap();
        assert_eq!([CountRows, Count, Least, Greatest].map(value), [15_000_001.0, 10_000_001.0, -4.0, 0.3]);
        assert!((value(Sum) - 1_999_996.0).abs() < 1e-5, "{}", value(Sum));
    }
}
