//! From an index in one shard to a number on a node.
//!
//! A shard's indices are cut into *runs*: the first 64, the next 64, then 128, 256 and so on. Whatever a node numbers
//! by vertex, it numbers by run first, then by shard, then by index. The numbers of one run of one shard are therefore
//! consecutive, and a small table turns any index into its number.

use std::ops::Range;

/// Every run is a whole number of these, so that a run of a shard is whole words of a bit set over the masters.
pub(crate) const SHORTEST_RUN: u32 = 64;

/// A number for each run that an index could be in.
pub(crate) type Shifts = [u32; 32];

/// The logarithm of an index to base two, rounded down. That of 0 is taken to be 0.
#[inline]
pub(crate) fn magnitude(index: u32) -> u32 {
    // It is the exponent of a float, because vector instructions can convert but cannot count zeros. Clearing the bit
    // below the highest keeps the conversion from rounding up.
    let float = (index & !(index >> 1) | 1) as i32 as f32;
    (float.to_bits() >> 23) - 127
}

/// The run that holds an index.
#[inline]
pub(crate) fn run_of(index: u32) -> usize {
    magnitude(index / (SHORTEST_RUN / 2)) as usize
}

/// The first index of a run.
#[inline]
pub(crate) fn first_index(run: usize) -> u32 {
    if run == 0 { 0 } else { SHORTEST_RUN << (run - 1) }
}

/// The numbers that a shard's indices stand for. The indices at the end of a run may be unused.
#[derive(Clone, Default)]
pub(crate) struct RunMap {
    /// By run.
    numbers: Vec<Range<u32>>,
}

impl RunMap {
    /// The map of the indices below `len`, given the number of each run's first index.
    pub fn new(len: u32, number: impl Fn(u32) -> u32) -> Self {
        let runs = len.checked_sub(1).map_or(0, |last| run_of(last) + 1);
        let numbers_of = |run| {
            let first = first_index(run);
            number(first)..number(first) + (first_index(run + 1).min(len) - first)
        };
        Self { numbers: (0..runs).map(numbers_of).collect() }
    }

    /// Gives the first indices of a run their numbers.
    pub fn set(&mut self, run: usize, numbers: Range<u32>) {
        self.numbers.resize(self.numbers.len().max(run + 1), 0..0);
        self.numbers[run] = numbers;
    }

    /// Adds `offset` to every number.
    pub fn shifted(&self, offset: usize) -> Self {
        let shift = |numbers: &Range<u32>| numbers.start + offset as u32..numbers.end + offset as u32;
        Self { numbers: self.numbers.iter().map(shift).collect() }
    }

    /// How many runs it has.
    pub fn runs(&self) -> usize {
        self.numbers.len()
    }

    /// The numbers of those of some indices that are used. The indices must lie in one run.
    pub fn numbers(&self, indices: Range<u32>) -> Range<u32> {
        let run = run_of(indices.start);
        let Some(numbers) = self.numbers.get(run) else { return 0..0 };
        let number = |index: u32| numbers.start + (index - first_index(run)).min(numbers.end - numbers.start);
        number(indices.start)..number(indices.end)
    }

    /// For each run, what to add, wrapping, to an index to get its number.
    pub fn shifts(&self) -> Shifts {
        let mut shifts = [0; _];
        for (run, numbers) in self.numbers.iter().enumerate() {
            shifts[run] = numbers.start.wrapping_sub(first_index(run));
        }
        shifts
    }
}
