//! Folds the frames of some rows, the *probes*, over some others, the *facts*. Both are in order of their [`Place`]s.
//!
//! A frame is then a range of the facts, and both of its ends only move forward. So it slides on two stacks (Tangwongsan, Hirzel and
//! Schneider, 2017): the totals of each suffix of its older part, and one total of the rest. A fact is added twice at most and never
//! subtracted, so a sum of floats has the error of its own terms, however large the earlier ones were.

use std::cmp::Ordering;
use std::ops::Range;

use phantom_format::jobs::{Cell, Fold, Function, Totals};

use super::plan::{Frame, Term, words_of};

/// The vertex or the link that a row is listed under, and its time.
pub type Place = (i64, i64);

/// Some rows that may be in frames.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    /// In order.
    pub places: &'a [Place],
    /// Each of the plan's [words](super::RowsPlan::words), which may be empty unless the frame folds it.
    pub words: &'a [Vec<i64>],
}

/// The totals of the latest of some terms. Unless only the latest are wanted, all have the same time.
#[derive(Clone, Copy)]
struct Partial {
    time: i64,
    totals: Totals,
}

impl Partial {
    const NOTHING: Self = Self { time: i64::MIN, totals: Totals::NOTHING };

    #[inline(always)]
    fn of(facts: Facts, fact: usize, term: Term, fold: Fold, is_of_latest: bool) -> Self {
        let high = if fold.term_words() == 2 { facts.words[term.word + 1][fact] } else { 0 };
        let cell = cell_of(facts.words[term.word][fact], high);
        let has_time = is_of_latest && cell != term.numbers.null_and_overflow()[0];
        let time = if has_time { facts.places[fact].1 } else { i64::MIN };
        Self { time, totals: Totals::of_one(fold, cell) }
    }

    #[inline(always)]
    fn plus(self, other: Self, fold: Fold) -> Self {
        match self.time.cmp(&other.time) {
            Ordering::Equal => Self { time: self.time, totals: self.totals.plus_by(fold, other.totals) },
            Ordering::Less => other,
            Ordering::Greater => self,
        }
    }
}

#[inline]
fn cell_of(low: i64, turned_high: i64) -> Cell {
    [low as u64, (turned_high as u64).rotate_right(1)]
}

/// What has been found so far of one frame, for each of some probes.
pub struct FrameTotals<'a> {
    frame: &'a Frame,
    /// By probe.
    rows: Vec<u64>,
    /// By tally and probe.
    partials: Vec<Vec<Partial>>,
}

impl Frame {
    /// The first place in the frame of a probe. The first beyond it is the probe's own.
    #[inline]
    pub fn start(&self, (key, time): Place) -> Place {
        (key, self.span.map_or(i64::MIN, |span| time.saturating_sub_unsigned(span)))
    }

    /// The cells of each of its calls, for so many rows whose frames are empty.
    pub fn empty_cells(&self, rows: usize) -> Vec<Vec<Cell>> {
        let nothing = FrameTotals::of_nothing(self);
        (0..self.calls.len()).map(|call| vec![nothing.cell(call, 0); rows]).collect()
    }

    /// Overwrites the `cells` of some `rows`. `words` gives in turn what [`FrameTotals::words`] gave.
    pub fn set_cells<E>(
        &self,
        cells: &mut [Vec<Cell>],
        rows: &[i64],
        mut words: impl FnMut() -> Result<Vec<i64>, E>,
    ) -> Result<(), E> {
        for (cells, numbers) in cells.iter_mut().zip(self.types()) {
            let lows = words()?;
            let highs = if numbers.words() == 2 { words()? } else { vec![0; lows.len()] };
            for ((&row, low), high) in rows.iter().zip(lows).zip(highs) {
                cells[row as usize] = cell_of(low, high);
            }
        }
        Ok(())
    }
}

impl<'a> FrameTotals<'a> {
    /// For each of some probes, those of the facts that are in its frame.
    pub fn of(frame: &'a Frame, probes: &[Place], facts: Facts) -> Self {
        let [mut start, mut end] = [0, 0];
        let pass = |at: &mut usize, bound: Place| {
            while facts.places.get(*at).is_some_and(|&place| place < bound) {
                *at += 1;
            }
            *at
        };
        let range = |&probe: &Place| pass(&mut start, frame.start(probe))..pass(&mut end, probe);
        Self::of_ranges(frame, &Vec::from_iter(probes.iter().map(range)), facts)
    }

    /// Those of one probe that has all of some facts in its frame.
    pub fn of_all(frame: &'a Frame, facts: Facts) -> Self {
        Self::of_ranges(frame, std::slice::from_ref(&(0..facts.places.len())), facts)
    }

    /// Those of one probe that has none.
    pub fn of_nothing(frame: &'a Frame) -> Self {
        Self { frame, rows: vec![0], partials: vec![vec![Partial::NOTHING]; frame.tallies.len()] }
    }

    fn of_ranges(frame: &'a Frame, ranges: &[Range<usize>], facts: Facts) -> Self {
        // Each fold has a loop of its own.
        let of_tally = |&(term, is_of_latest): &(Term, bool)| match (term.fold, is_of_latest) {
            (fold, true) => slide(ranges, facts, term, fold, true),
            (Fold::Count, _) => slide(ranges, facts, term, Fold::Count, false),
            (Fold::Sum, _) => slide(ranges, facts, term, Fold::Sum, false),
            (Fold::ExactSum, _) => slide(ranges, facts, term, Fold::ExactSum, false),
            (Fold::Extremes, _) => slide(ranges, facts, term, Fold::Extremes, false),
            (Fold::ExactExtremes, _) => slide(ranges, facts, term, Fold::ExactExtremes, false),
            (Fold::Spread, _) => slide(ranges, facts, term, Fold::Spread, false),
        };
        let rows = ranges.iter().map(|range| range.len() as u64).collect();
        Self { frame, rows, partials: frame.tallies.iter().map(of_tally).collect() }
    }

    /// Adds those of other facts, which are for the same probes, or else for one that stands for them all.
    pub fn add(&mut self, more: &Self) {
        self.rows.iter_mut().zip(more.rows.iter().cycle()).for_each(|(rows, more)| *rows += more);
        for ((partials, more), (term, _)) in
            self.partials.iter_mut().zip(&more.partials).zip(&self.frame.tallies)
        {
            partials
                .iter_mut()
                .zip(more.iter().cycle())
                .for_each(|(it, &more)| *it = it.plus(more, term.fold));
        }
    }

    /// Whether the frame of a probe has no row.
    #[inline]
    pub fn is_empty(&self, probe: usize) -> bool {
        self.rows[probe] == 0
    }

    /// Each word of each call, for some of the probes.
    pub fn words(&self, probes: &[u32]) -> Vec<Vec<i64>> {
        let of_call = |(call, numbers)| {
            let cells = Vec::from_iter(probes.iter().map(|&probe| self.cell(call, probe as usize)));
            Vec::from_iter(words_of(cells.iter().copied(), numbers))
        };
        self.frame.types().enumerate().flat_map(of_call).collect()
    }

    /// A term that has overflowed makes an overflow of the call, which fails the job only if a value needs it.
    #[inline]
    fn cell(&self, call: usize, probe: usize) -> Cell {
        let (function, Some(tally)): (Function, _) = self.frame.calls[call] else {
            return [self.rows[probe], 0];
        };
        let numbers = self.frame.tallies[tally].0.numbers;
        let totals = self.partials[tally][probe].totals;
        if totals.has_overflowed() {
            function.gives(numbers).null_and_overflow()[1]
        } else {
            function.of(totals, numbers)
        }
    }
}

/// The totals of the terms in each range of the facts.
#[inline(always)]
fn slide(ranges: &[Range<usize>], facts: Facts, term: Term, fold: Fold, is_of_latest: bool) -> Vec<Partial> {
    // The older part of the frame ends at `middle`, and its shortest suffix is first.
    let mut suffixes = Vec::new();
    let mut newer = Partial::NOTHING;
    let [mut middle, mut end] = [0, 0];
    let mut partials = Vec::with_capacity(ranges.len());
    for range in ranges {
        if range.is_empty() {
            partials.push(Partial::NOTHING);
            continue;
        }
        if range.start >= middle {
            suffixes.clear();
            let mut suffix = Partial::NOTHING;
            for fact in range.clone().rev() {
                suffix = suffix.plus(Partial::of(facts, fact, term, fold, is_of_latest), fold);
                suffixes.push(suffix);
            }
            newer = Partial::NOTHING;
            [middle, end] = [range.end; 2];
        }
        for fact in end..range.end {
            newer = newer.plus(Partial::of(facts, fact, term, fold, is_of_latest), fold);
        }
        end = range.end;
        partials.push(suffixes[middle - 1 - range.start].plus(newer, fold));
    }
    partials
}
