//! Rows of numbers with one for each lane, which are read and written a cache line at a time.
//!
//! A vertex may be a sender in one lane and a target in the next, so one thread may read a line while another writes
//! it. The writer then leaves the reader's lanes as they were, and each number is read and written whole.

use std::array::from_fn;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::{Workers, prefetch};

use super::arrays::{Lanes, Member};
use crate::cells::Words;
use crate::lanes::ones;

/// The most lanes in a cache line. The widest rows have two lines, and all others one.
pub(super) const LINE: usize = 8;

/// Faulting in a small page, first to read it and then to write it, takes as long as clearing this much in huge ones.
const BYTES_CLEARED_IN_A_FAULT: usize = 32 << 10;

/// Evaluates an expression in which `$rows` is the [`Rows`] of some [`Numbers`].
macro_rules! with_rows {
    ($numbers:expr, |$rows:ident| $body:expr) => {
        with_rows!($numbers, $rows, $body, 1 2 4 8 16)
    };
    ($numbers:expr, $rows:ident, $body:expr, $($width:literal)*) => {
        match $numbers.width() {
            $($width => {
                let $rows = $numbers.rows::<$width>();
                $body
            })*
            _ => unreachable!("a width is a power of two"),
        }
    };
}

pub(super) use with_rows;

/// The numbers start out *sparse*: they take memory a small page at a time, so a search that reaches little costs little.
pub(super) struct Numbers {
    words: Words,
    width: usize,
    is_sparse: bool,
}

impl Numbers {
    /// The width is a power of two.
    pub fn new(rows: usize, width: usize) -> Self {
        Self { words: Words::sparse(rows * width), width, is_sparse: true }
    }

    /// Moves them to huge pages, which are quicker to clear and to read, before so many rows are touched that it pays.
    /// Only the numbers of some members are kept. If those are many, it is too late for this round.
    pub fn prepare_for<'a>(
        &mut self,
        touches: usize,
        kept: impl Iterator<Item = &'a [Member]> + Clone,
        workers: &Workers,
    ) {
        let Self { width, is_sparse, .. } = *self;
        let len = self.words.len();
        let is_too_late = kept.clone().map(|members| members.len()).sum::<usize>() * 4 > len / width;
        if !is_sparse || touches * BYTES_CLEARED_IN_A_FAULT < self.size() || is_too_late {
            return;
        }
        let places = || kept.clone().flatten().flat_map(|it| ones(it.lanes).map(|lane| (it.number(), lane)));
        let numbers = Vec::from_iter(places().map(|(row, lane)| self.get(row, lane)));
        // The old pages are given back before the new ones are taken.
        self.words = Words::sparse(0);
        *self = Self { words: Words::zeroed(len, workers), width, is_sparse: false };
        places().zip(numbers).for_each(|((row, lane), number)| self.set(row, lane, number));
    }

    pub fn size(&self) -> usize {
        size_of_val(&*self.words)
    }

    pub fn width(&self) -> usize {
        self.width
    }

    #[inline(always)]
    pub fn get(&self, row: usize, lane: usize) -> f64 {
        f64::from_bits(self.words[row * self.width + lane].load(Relaxed))
    }

    #[inline(always)]
    pub fn set(&self, row: usize, lane: usize, value: f64) {
        self.words[row * self.width + lane].store(value.to_bits(), Relaxed);
    }

    /// `W` must be the width.
    #[inline(always)]
    pub fn rows<const W: usize>(&self) -> Rows<'_, W> {
        Rows(self.words.as_chunks().0)
    }
}

/// Numbers whose width the compiler knows.
#[derive(Clone, Copy)]
pub(super) struct Rows<'a, const W: usize>(&'a [[AtomicU64; W]]);

impl<'a, const W: usize> Rows<'a, W> {
    /// A row's numbers in some lanes, and zero in the rest.
    #[inline(always)]
    pub fn read(self, row: usize, lanes: Lanes) -> [f64; W] {
        let first = only(lanes as u8, load(self.line(row, 0)));
        let second = if W > LINE { only((lanes >> LINE) as u8, load(self.line(row, 1))) } else { first };
        from_fn(|lane| if lane < LINE { first[lane] } else { second[lane - LINE] })
    }

    /// Gives one line's numbers in some lanes of a row that no other thread is using, and leaves zeros for them. What it
    /// gives for the other lanes means nothing.
    #[inline(always)]
    pub fn take_line(self, row: usize, line: usize, lanes: Lanes) -> Line {
        let cells = self.line(row, Self::stand_in(line, lanes));
        let numbers = load(cells);
        store(cells, only(!(lanes >> (line * LINE)) as u8, numbers));
        numbers
    }

    /// Adds terms, which are zero but in `lanes`, to a row that no other thread is writing. Those of the lanes that
    /// are `fresh` hold nothing of use, and just take their terms.
    #[inline(always)]
    pub fn add(self, row: usize, lanes: Lanes, fresh: Lanes, terms: [f64; W]) {
        self.add_to_line::<0>(row, lanes, fresh, terms);
        if W > LINE {
            self.add_to_line::<1>(row, lanes, fresh, terms);
        }
    }

    #[inline(always)]
    fn add_to_line<const L: usize>(self, row: usize, lanes: Lanes, fresh: Lanes, terms: [f64; W]) {
        let cells = self.line(row, Self::stand_in(L, lanes));
        let old = only(!(fresh >> (L * LINE)) as u8, load(cells));
        store(cells, from_fn(|lane| old[lane] + terms[(L * LINE + lane) % W]));
    }

    /// Replaces the whole of a row that no other thread is using.
    #[inline(always)]
    pub fn write(self, row: usize, numbers: [f64; W]) {
        store(self.line(row, 0), from_fn(|lane| numbers[lane % W]));
        if W > LINE {
            store(self.line(row, 1), from_fn(|lane| numbers[(LINE + lane) % W]));
        }
    }

    #[inline(always)]
    pub fn cells(self, row: usize) -> &'a [AtomicU64; W] {
        &self.0[row]
    }

    /// Starts loading all of a row. Its second line costs little beside its first.
    #[inline(always)]
    pub fn prefetch(self, row: usize) {
        (0..W.div_ceil(LINE)).for_each(|line| prefetch(self.0.as_flattened(), row * W + line * LINE));
    }

    /// Starts loading the lines of a row that have any of some lanes.
    #[inline(always)]
    pub fn prefetch_lanes(self, row: usize, lanes: Lanes) {
        for line in 0..W.div_ceil(LINE) {
            prefetch(self.0.as_flattened(), row * W + LINE * Self::stand_in(line, lanes));
        }
    }

    #[inline(always)]
    fn line(self, row: usize, line: usize) -> &'a [AtomicU64] {
        &self.0[row][line * LINE..][..W.min(LINE)]
    }

    /// The line itself if it has any of the lanes, and else the other. Which it is is too random for a branch.
    #[inline(always)]
    fn stand_in(line: usize, lanes: Lanes) -> usize {
        line ^ usize::from(W > LINE && (lanes >> (line * LINE)) as u8 == 0)
    }
}

type Line = [f64; LINE];

/// For each set of a line's lanes, all the bits of those that are in it.
#[repr(align(64))]
struct Selectors([[u64; LINE]; 1 << LINE]);

static SELECTORS: Selectors = {
    let mut selectors = [[0; LINE]; 1 << LINE];
    let mut place = 0;
    while place < LINE << LINE {
        let (lanes, lane) = (place / LINE, place % LINE);
        selectors[lanes][lane] = if lanes >> lane & 1 == 1 { u64::MAX } else { 0 };
        place += 1;
    }
    Selectors(selectors)
};

/// The numbers of some lanes, and zero in the rest.
#[inline(always)]
fn only(lanes: u8, line: Line) -> Line {
    let selector = &SELECTORS.0[usize::from(lanes)];
    from_fn(|lane| f64::from_bits(line[lane].to_bits() & selector[lane]))
}

/// Reads up to a line of cells.
#[inline(always)]
fn load(cells: &[AtomicU64]) -> Line {
    #[cfg(all(target_feature = "avx2", not(miri)))]
    if cells.len() == LINE {
        let (low, high): (std::arch::x86_64::__m256d, std::arch::x86_64::__m256d);
        // SAFETY: this does what eight relaxed loads do, which the compiler would not join.
        unsafe {
            std::arch::asm!(
                "vmovupd {low}, [{cells}]",
                "vmovupd {high}, [{cells} + 32]",
                low = out(ymm_reg) low,
                high = out(ymm_reg) high,
                cells = in(reg) cells.as_ptr(),
                options(readonly, nostack, preserves_flags),
            );
        }
        return bytemuck::cast([low, high]);
    }
    from_fn(|lane| cells.get(lane).map_or(0.0, |cell| f64::from_bits(cell.load(Relaxed))))
}

#[inline(always)]
fn store(cells: &[AtomicU64], line: Line) {
    #[cfg(all(target_feature = "avx2", not(miri)))]
    if cells.len() == LINE {
        let [low, high]: [std::arch::x86_64::__m256d; 2] = bytemuck::cast(line);
        // SAFETY: this does what eight relaxed stores do.
        return unsafe {
            std::arch::asm!(
                "vmovupd [{cells}], {low}",
                "vmovupd [{cells} + 32], {high}",
                low = in(ymm_reg) low,
                high = in(ymm_reg) high,
                cells = in(reg) cells.as_ptr(),
                options(nostack, preserves_flags),
            );
        };
    }
    cells.iter().zip(line).for_each(|(cell, number)| cell.store(number.to_bits(), Relaxed));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_stay_sparse_until_many_rows_will_be_touched_and_then_keep_those_of_the_members() {
        let mut numbers = Numbers::new(10_000, 16);
        let kept = [&[Member::new(7, 0b1001)][..], &[Member::new(9_999, 1 << 15)]];
        let places = [(7, 0), (7, 3), (9_999, 15)];
        places.iter().for_each(|&(row, lane)| numbers.set(row, lane, 1.0 + lane as f64));
        for (touches, is_sparse) in [(10, true), (1000, false)] {
            numbers.prepare_for(touches, kept.into_iter(), &Workers::inline());
            assert_eq!(numbers.is_sparse, is_sparse);
            assert_eq!(places.map(|(row, lane)| numbers.get(row, lane)), [1.0, 4.0, 16.0]);
        }
    }
}
