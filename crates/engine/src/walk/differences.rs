//! The wire form of a run of message slots: each value's difference from what the receiver expects.
//!
//! Both ends know which lanes each slot carries, so only those travel, and nothing says which. As a walk converges its
//! differences shrink, at a rate of each lane's own. So they are sent in [columns](super::columns), in [`tiers`].
//!
//! A number may lose its [lowest bits](super::precision). A narrow one is then sent as its distance from the guess of a
//! [trend](super::trend), and any other as the difference between its bits and the slot's last ones.

use std::cell::Cell;

use super::MOST_LANES;
use super::columns::Columns;
use super::precision::{DroppedBits, shorten};
use super::tiers::{self, Cuts};
use super::trend::{self, Change, Sample, Trend, Trends};
use super::vectors::{WIDEST, with_widest_vectors};

/// Cuts serve for this many times as many differences as they were chosen from. Choosing takes longer than writing.
const USES_OF_CUTS: usize = 16;

/// A run of slots on its way to or from a batch. A thread reuses it from run to run.
#[derive(Default)]
pub(super) struct Codec {
    pub columns: Columns,
    /// The columns of what the slots carry now.
    pub values: Vec<u32>,
    /// Those of a step ago, if the slots have bases. The sender has them as they were before they were rounded.
    pub bases: Vec<u32>,
    /// Those of one column.
    changes: Vec<u32>,
    /// For each word of a row, how its differences are cut, and for how many more.
    cuts: [(Cuts, usize); MOST_LANES],
}

/// How a run's values are sent.
#[derive(Clone, Copy)]
pub(super) enum Form<'a> {
    Bits(&'a DroppedBits),
    DifferencesOfBits(&'a DroppedBits),
    Rounded(&'a DroppedBits),
    Misses(&'a DroppedBits, Past<'a>),
}

/// What a guess is made from, apart from the bases.
#[derive(Clone, Copy)]
pub(super) struct Past<'a> {
    pub trends: &'a Trends,
    /// Column after column. They are brought up to date.
    pub changes: &'a [Cell<Change>],
}

/// One column, filled up to whole vectors. Changes are as wide as the rest, so that a loop takes a vector at a time.
struct Column<'a> {
    values: &'a mut [u32],
    bases: &'a mut [u32],
    changes: &'a mut [u32],
}

impl Codec {
    /// Begins a run of slots that all carry one lane, and gives the places for their values and their bases.
    pub fn begin_column(&mut self, lane: usize, slots: usize) -> [&mut [u32]; 2] {
        self.columns.reset_to_one(lane, slots);
        [&mut self.values, &mut self.bases].map(|numbers| {
            self.columns.make_room(numbers);
            &mut numbers[..slots]
        })
    }

    /// Appends the values, and overwrites them.
    pub fn write(&mut self, form: Form, out: &mut Vec<u8>) {
        self.for_columns(form, |word, Column { values, bases, changes }| match form {
            Form::Bits(dropped) => values.iter_mut().for_each(|value| *value >>= dropped[word]),
            Form::DifferencesOfBits(dropped) => combine(values, bases, |value, base| {
                let kept = u32::MAX << dropped[word];
                zigzag(((value & kept).wrapping_sub(base & kept) as i32 >> dropped[word]) as u32)
            }),
            Form::Rounded(dropped) => {
                values.iter_mut().for_each(|value| *value = shorten(*value, dropped[word]))
            }
            Form::Misses(dropped, past) => {
                to_misses(values, bases, changes, dropped[word], past.trends.0[word])
            }
        });
        for (word, place) in self.columns.places() {
            let (cuts, uses) = &mut self.cuts[word];
            if *uses < place.len() {
                *cuts = Cuts::suiting(&self.values[place.clone()]);
                *uses = USES_OF_CUTS * place.len();
            }
            *uses -= place.len();
            tiers::write(&mut self.values[place.start..], place.len(), *cuts, out);
        }
    }

    /// The inverse of [`write`](Self::write), but for the rounding. It fails if the bytes end too soon.
    pub fn read(&mut self, form: Form, bytes: &mut &[u8]) -> Option<()> {
        self.columns.make_room(&mut self.values);
        for (_, place) in self.columns.places() {
            tiers::read(bytes, place.len(), &mut self.values, place.start)?;
        }
        self.for_columns(form, |word, Column { values, bases, changes }| match form {
            Form::Bits(dropped) | Form::Rounded(dropped) => {
                values.iter_mut().for_each(|value| *value <<= dropped[word])
            }
            Form::DifferencesOfBits(dropped) => {
                combine(values, bases, |value, base| (unzigzag(value) << dropped[word]).wrapping_add(base))
            }
            Form::Misses(dropped, past) => {
                from_misses(values, bases, changes, dropped[word], past.trends.0[word])
            }
        });
        Some(())
    }

    /// Adds about `count` values of each lane to its samples.
    pub fn sample(&mut self, form: Form, count: usize, samples: &mut [Vec<Sample>; MOST_LANES]) {
        let mut lens = [0; MOST_LANES];
        self.columns.places().for_each(|(lane, place)| lens[lane] = place.len());
        self.for_columns(form, |lane, Column { values, bases, changes, .. }| {
            let chosen = (0..lens[lane]).step_by(lens[lane].div_ceil(count));
            samples[lane]
                .extend(chosen.filter_map(|i| Sample::new(changes[i] as Change, bases[i], values[i])));
        });
    }

    fn for_columns(&mut self, form: Form, mut visit: impl FnMut(usize, Column)) {
        let mut all_changes = if let Form::Misses(_, past) = form { past.changes } else { &[] };
        let longest = self.columns.places().map(|(_, place)| place.len()).max().unwrap_or(0) + WIDEST;
        self.columns.make_room(&mut self.bases);
        self.changes.resize(longest, 0);
        for (word, place) in self.columns.places() {
            let len = place.len().next_multiple_of(WIDEST);
            let changes = all_changes.split_off(..place.len()).unwrap_or_default();
            self.changes.iter_mut().zip(changes).for_each(|(wide, change)| *wide = change.get().into());
            let column = Column {
                values: &mut self.values[place.start..][..len],
                bases: &mut self.bases[place.start..][..len],
                changes: &mut self.changes[..len],
            };
            visit(word, column);
            self.changes.iter().zip(changes).for_each(|(&wide, change)| change.set(wide as Change));
        }
    }
}

#[inline(always)]
fn combine(values: &mut [u32], others: &[u32], both: impl Fn(u32, u32) -> u32) {
    values.iter_mut().zip(others).for_each(|(value, &other)| *value = both(*value, other));
}

#[inline(never)]
fn to_misses(values: &mut [u32], bases: &[u32], changes: &mut [u32], dropped: u32, trend: Trend) {
    with_widest_vectors(
        #[inline(always)]
        move || {
            for ((value, &base), change) in values.iter_mut().zip(bases).zip(changes) {
                let base = shorten(base, dropped) << dropped;
                let short = shorten(*value, dropped);
                let guess = trend.guess(base, *change as Change) >> dropped;
                *change = trend::change(base, short << dropped).into();
                *value = zigzag(short.wrapping_sub(guess));
            }
        },
    )
}

#[inline(never)]
fn from_misses(values: &mut [u32], bases: &[u32], changes: &mut [u32], dropped: u32, trend: Trend) {
    with_widest_vectors(
        #[inline(always)]
        move || {
            for ((value, &base), change) in values.iter_mut().zip(bases).zip(changes) {
                let guess = trend.guess(base, *change as Change) >> dropped;
                *value = unzigzag(*value).wrapping_add(guess) << dropped;
                *change = trend::change(base, *value).into();
            }
        },
    )
}

/// Makes a small difference of either sign a small number.
#[inline(always)]
fn zigzag(difference: u32) -> u32 {
    difference << 1 ^ (difference as i32 >> 31) as u32
}

#[inline(always)]
fn unzigzag(number: u32) -> u32 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn split<const WORDS: usize>(
        run: &Columns,
        slots: usize,
        row: impl Fn(usize) -> [u32; WORDS],
        into: &mut Vec<u32>,
    ) {
        run.split(
            &Vec::from_iter((0..slots).map(row).map(Cell::new)),
            &Vec::from_iter(0..slots as u32),
            into,
        );
    }

    fn joined<const WORDS: usize>(codec: &Codec, slots: usize) -> Vec<[u32; WORDS]> {
        let rows = vec![Cell::new([1; WORDS]); slots];
        codec.columns.join(&codec.values, &rows, &Vec::from_iter(0..slots as u32));
        rows.iter().map(Cell::get).collect()
    }

    /// Gives the bytes that the run takes.
    fn round_trip<const WORDS: usize>(slots: &[(u16, i32)], words_a_lane: usize) -> usize {
        let lanes: Vec<u16> = slots.iter().map(|&(lanes, _)| lanes).collect();
        let row = |slot: usize| std::array::from_fn(|word| 9u32.wrapping_add_signed(slots[slot].1 >> word));
        let mut codec = Codec::default();
        codec.columns.reset(&lanes, WORDS, words_a_lane);
        split::<WORDS>(&codec.columns, slots.len(), row, &mut codec.values);
        split(&codec.columns, slots.len(), |_| [9; WORDS], &mut codec.bases);
        let mut bytes = Vec::new();
        codec.write(Form::DifferencesOfBits(&[0; _]), &mut bytes);

        let mut unread = &bytes[..];
        codec.read(Form::DifferencesOfBits(&[0; _]), &mut unread).unwrap();
        assert!(unread.is_empty());
        let got = joined::<WORDS>(&codec, slots.len());
        let carried = |slot: usize| {
            std::array::from_fn(|word| row(slot)[word] * u32::from(lanes[slot] >> (word / words_a_lane) & 1))
        };
        assert_eq!(got, Vec::from_iter((0..slots.len()).map(carried)));
        if let Some((_, mut cut_short)) = bytes.split_last() {
            assert!(codec.read(Form::DifferencesOfBits(&[0; _]), &mut cut_short).is_none());
        }
        bytes.len()
    }

    #[test]
    fn a_small_difference_takes_few_bits_and_a_lane_that_is_not_carried_takes_none() {
        assert_eq!(round_trip::<16>(&[(1, -4); 160], 1), 160 * 3 / 8 + 1);
        assert_eq!(round_trip::<16>(&[(0, -4); 160], 1), 0);
    }

    proptest! {
        #[test]
        fn a_run_reads_back_as_it_was_written(slots: Vec<(u16, i32)>) {
            round_trip::<1>(&slots, 1);
            round_trip::<4>(&slots, 2);
            round_trip::<8>(&slots, 1);
            round_trip::<16>(&slots, 1);
            round_trip::<16>(&slots, 2);
        }

        #[test]
        fn a_receiver_has_the_rounded_values_in_every_step(
            slots in prop::collection::vec((1u32 << 26..125 << 25, -9_000_000..9_000_000), 1..70),
            dropped in 0..6u32,
        ) {
            let mut ends = [(); 2].map(|()| (Codec::default(), vec![Cell::new(0); slots.len()]));
            let of_lanes = [dropped; _];
            let value = |slot: usize, step: u64| slots[slot].0.wrapping_add_signed(slots[slot].1 >> step);
            let mut got = vec![0; slots.len()];
            for step in 1..6 {
                let sample = |slot: usize| Sample::new(ends[0].1[slot].get(), got[slot], value(slot, step));
                let trends = Trends([Trend::fit(&Vec::from_iter((0..slots.len()).filter_map(sample))); _]);
                let [(sender, sent), (receiver, received)] = ends.each_mut().map(|(codec, changes)| {
                    codec.columns.reset(&vec![1; slots.len()], 1, 1);
                    let past = Past { trends: &trends, changes };
                    (codec, if step == 1 { Form::Rounded(&of_lanes) } else { Form::Misses(&of_lanes, past) })
                });
                split(&sender.columns, slots.len(), |slot| [value(slot, step)], &mut sender.values);
                split(&sender.columns, slots.len(), |slot| [value(slot, step - 1)], &mut sender.bases);
                split(&receiver.columns, slots.len(), |slot| [got[slot]], &mut receiver.bases);
                let mut bytes = Vec::new();
                sender.write(sent, &mut bytes);
                receiver.read(received, &mut &bytes[..]).unwrap();
                got = joined::<1>(receiver, slots.len()).into_flattened();
                for (slot, &got) in got.iter().enumerate() {
                    prop_assert_eq!(got, shorten(value(slot, step), dropped) << dropped);
                }
            }
        }
    }
}
