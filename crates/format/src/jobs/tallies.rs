//! The running [`Totals`] of many vertices, in as little room as their fold allows, since each number that is added costs a cache line.

use std::collections::BTreeMap;

use phantom_runtime::varint;

use super::numbers::Numbers;
use super::purpose::Purpose;
use super::totals::{Fold, State, Totals, padded};

/// A position is emptied at so many rows, long before its counts could leave their halves of a word.
const MOST_RECENT: u64 = 1 << 16;

/// How many numbers ahead a position is fetched.
const AHEAD: usize = 24;

/// Totals by position. No number may be an overflow.
pub struct Tallies {
    fold: Fold,
    /// For each position, its rows and its NULLs in the halves of a word, and then the [words](Fold::state_words) of its state.
    recent: Vec<u64>,
    /// What has been moved out of `recent`, at the few positions that have had too many numbers.
    earlier: BTreeMap<usize, Totals>,
}

impl Tallies {
    /// The most bytes that a position takes in a measure with this purpose.
    pub fn bytes_for(purpose: Purpose) -> usize {
        let words = |numbers| Fold::of(purpose, numbers).state_words();
        size_of::<u64>() * (1 + words(Numbers::Floats).max(words(Numbers::Integers)))
    }

    /// So many positions, of which none has had a number.
    pub fn new(len: usize, fold: Fold) -> Self {
        Self { fold, recent: vec![0; len * (1 + fold.state_words())], earlier: BTreeMap::new() }
    }

    /// Adds each of the numbers in some words at its position.
    pub fn add(&mut self, positions: &[u32], terms: &[u64]) {
        match self.fold {
            Fold::Count => self.add_by(Fold::Count, positions, terms),
            Fold::Sum => self.add_by(Fold::Sum, positions, terms),
            Fold::ExactSum => self.add_by(Fold::ExactSum, positions, terms),
            Fold::Extremes => self.add_by(Fold::Extremes, positions, terms),
            Fold::ExactExtremes => self.add_by(Fold::ExactExtremes, positions, terms),
            Fold::Spread => self.add_by(Fold::Spread, positions, terms),
        }
    }

    /// It is inlined so that each fold has a loop of its own.
    #[inline(always)]
    fn add_by(&mut self, fold: Fold, positions: &[u32], terms: &[u64]) {
        let width = 1 + fold.state_words();
        for (at, (&position, term)) in positions.iter().zip(terms.chunks_exact(fold.term_words())).enumerate()
        {
            phantom_runtime::prefetch(
                &self.recent,
                *positions.get(at + AHEAD).unwrap_or(&0) as usize * width,
            );
            let recent = &mut self.recent[position as usize * width..][..width];
            let of_term = fold.state_of(term);
            let state = fold.merge(padded(&recent[1..]), of_term.unwrap_or_default());
            recent[1..].copy_from_slice(&state[..width - 1]);
            recent[0] += 1 | u64::from(of_term.is_none()) << 32;
            if u64::from(recent[0] as u32) == MOST_RECENT {
                self.merge(position as usize, Totals::NOTHING);
            }
        }
    }

    /// The totals at each position.
    pub fn iter(&self) -> impl Iterator<Item = Totals> {
        self.recent.chunks_exact(1 + self.fold.state_words()).enumerate().map(|(position, recent)| {
            let totals = totals_of(self.fold, recent);
            self.earlier.get(&position).map_or(totals, |earlier| earlier.plus(totals))
        })
    }

    /// Appends a message for other tallies of the same fold. `places` ascend, and say what each position is there.
    pub fn put(&self, places: impl Iterator<Item = usize>, out: &mut Vec<u8>) {
        let kept = self.fold.state_words();
        let mut last = 0;
        for (place, totals) in places.zip(self.iter()).filter(|(_, totals)| totals.rows() > 0) {
            let state = totals.state;
            // A bit for each word says whether it is sent. Zeros are not.
            let sent = state[..kept].iter().rfold(0, |bits, &word| bits << 1 | u64::from(word != 0));
            let gap = (place - std::mem::replace(&mut last, place)) as u64;
            for number in [gap, totals.rows(), totals.nulls << kept | sent] {
                varint::put(out, number);
            }
            state[..kept].iter().filter(|&&word| word != 0).for_each(|word| out.extend(word.to_le_bytes()));
        }
    }

    /// Adds what [`put`](Self::put) has written, unless it is malformed.
    pub fn take_in(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let kept = self.fold.state_words();
        let positions = self.recent.len() / (1 + kept);
        let mut position = 0usize;
        while !bytes.is_empty() {
            let [gap, rows, nulls] = [varint::read(bytes)?, varint::read(bytes)?, varint::read(bytes)?];
            position = position.checked_add(gap as usize).filter(|&it| it < positions)?;
            let mut state = State::default();
            for at in (0..kept).filter(|at| nulls >> at & 1 == 1) {
                state[at] = u64::from_le_bytes(bytes.split_off(..size_of::<u64>())?.try_into().ok()?);
            }
            self.merge(position, Totals::new(self.fold, rows, nulls >> kept, state));
        }
        Some(())
    }

    fn merge(&mut self, position: usize, totals: Totals) {
        let kept = self.fold.state_words();
        let recent = &mut self.recent[position * (1 + kept)..][..1 + kept];
        let all = totals_of(self.fold, recent).plus(totals);
        if all.rows() < MOST_RECENT {
            recent[0] = all.rows() | all.nulls << 32;
            recent[1..].iter_mut().zip(all.state).for_each(|(recent, word)| *recent = word);
        } else {
            recent.fill(0);
            let earlier = self.earlier.entry(position).or_insert(Totals::NOTHING);
            *earlier = earlier.plus(all);
        }
    }
}

#[inline]
fn totals_of(fold: Fold, recent: &[u64]) -> Totals {
    Totals::new(fold, (recent[0] as u32).into(), recent[0] >> 32, padded(&recent[1..]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::jobs::Function::{Count, CountRows, Deviation, Greatest, Least, Sum};
    use crate::jobs::{Number, Units};

    /// The totals of a hub that has three `terms` five million times on one node, and one `more` on another.
    fn of_a_hub(fold: Fold, terms: &[u64], more: &[u64]) -> Totals {
        let mut sent = Tallies::new(2, fold);
        (0..5_000_000).for_each(|_| sent.add(&[1, 1, 1], terms));
        let mut message = Vec::new();
        sent.put([2, 6].into_iter(), &mut message);
        let mut received = Tallies::new(7, fold);
        received.add(&[6], more);
        received.take_in(&mut &message[..]).unwrap();
        assert_eq!(received.iter().filter(|totals| totals.rows() > 0).count(), 1);
        let totals = received.iter().last().unwrap();
        assert_eq!([CountRows, Count].map(|it| it.of(totals, Numbers::Floats)[0]), [15_000_001, 10_000_001]);
        totals
    }

    #[test]
    fn a_hubs_totals_stay_precise_and_survive_a_message() {
        let terms = [Number::of(0.1).0, Number::NULL.0, Number::of(0.3).0];
        let value = |function: crate::jobs::Function| {
            let totals =
                of_a_hub(Fold::of(function.purpose(), Numbers::Floats), &terms, &[Number::of(-4.0).0]);
            f64::from_bits(function.of(totals, Numbers::Floats)[0])
        };
        assert_eq!([Least, Greatest].map(value), [-4.0, 0.3]);
        assert!((value(Sum) - 1_999_996.0).abs() < 1e-5, "{}", value(Sum));
        assert!(
            (value(Deviation) - (0.01f64 + 4.2 * 4.2 / 10_000_001.0).sqrt()).abs() < 1e-9,
            "{}",
            value(Deviation)
        );
    }

    #[test]
    fn a_hubs_exact_totals_round_nothing() {
        let (numbers, vast) = (Numbers::Decimals([38, 2]), 10i128.pow(37));
        let terms = [Units::of(vast + 1).0, Units::NULL.0, Units::of(-vast).0];
        let value = |function: crate::jobs::Function| {
            let totals =
                of_a_hub(Fold::of(function.purpose(), numbers), terms.as_flattened(), &Units::of(-4).0);
            Units(function.of(totals, numbers)).get().unwrap()
        };
        assert_eq!([Sum, Least, Greatest].map(value), [4_999_996, -vast, vast + 1]);
    }
}
