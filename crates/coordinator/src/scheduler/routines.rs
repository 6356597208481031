//! How long the jobs took that are run night after night.
//!
//! An algorithm cannot say beforehand how many triangles or rings a job will meet, so one job may take a hundred times as long as
//! another that looks the same. But it takes about as long as it did on the last snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::effort::Demand;

const MOST_ROUTINES: usize = 4096;

/// By [routine](Demand::routine), the sweeps that would explain the time that a job last took, over those that were assumed.
/// A clone is cheap.
#[derive(Clone, Default)]
pub struct Routines(Arc<BTreeMap<u64, f64>>);

impl Routines {
    /// How many times its stated sweeps a job is expected to take, if it has run before.
    pub fn length_of(&self, demand: Demand) -> Option<f64> {
        self.0.get(&demand.routine).copied()
    }

    /// Notes that [length](Self::length_of).
    pub fn remember(&mut self, demand: Demand, length: f64) {
        let lengths = Arc::make_mut(&mut self.0);
        if lengths.len() == MOST_ROUTINES {
            lengths.pop_first();
        }
        lengths.insert(demand.routine, length);
    }
}
