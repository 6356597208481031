//! Several jobs' weights, which mostly agree.
//!
//! An edge with one row weighs the same in every window that has it. So the jobs have one *common* word for each edge, which is that of the
//! first job to have it, and a job keeps only the words of its own that differ.

use std::sync::Arc;

use phantom_runtime::{Pages, Workers};

use super::differences::{Differences, Shared};
use super::values::EdgeValues;

/// Takes jobs' weights one after another, so that only one job's are ever held whole.
pub struct CommonWeights {
    words: Pages<u64>,
    jobs: Vec<(EdgeValues, Differences)>,
}

impl CommonWeights {
    /// The bits for each edge that a job takes beside its own words.
    pub const BITS_A_JOB: u64 = Differences::BITS_AN_EDGE;

    /// For so many edges, and no job yet.
    pub fn new(edges: usize, workers: &Workers) -> Self {
        Self { words: Pages::resident(edges, edges, workers), jobs: Vec::new() }
    }

    /// Takes a job's weights, and frees those that it has in common with earlier ones.
    pub fn add(&mut self, mut values: EdgeValues, workers: &Workers) {
        let differences = Differences::of(&values.take_words(), &mut self.words, workers);
        self.jobs.push((values, differences));
    }

    /// The values that were added, in their order.
    pub fn finish(self) -> impl Iterator<Item = EdgeValues> {
        let common = Arc::new(self.words);
        let share = move |(values, differences): (EdgeValues, _)| {
            values.with_words_in(Shared { common: common.clone(), differences })
        };
        self.jobs.into_iter().map(share)
    }
}
