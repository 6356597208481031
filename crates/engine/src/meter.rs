//! Counting what a program holds, in bits for each vertex, mirror and edge rather than in bytes.
//!
//! Counted this way, a program's state does not depend on the graph, so a rehearsal on the empty graph can measure it.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::footprint::{Cost, Needs};

/// What a program holds now, and the most that it has needed.
#[derive(Default)]
struct Reading {
    live: Cost,
    peak: Needs,
}

/// A program's meter.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<Mutex<Reading>>);

impl Meter {
    pub fn peak(&self) -> Needs {
        self.0.lock().peak
    }

    /// Notes a need that is not a container's.
    pub fn note(&self, needs: Needs) {
        let mut reading = self.0.lock();
        reading.peak = reading.peak.max(needs);
    }

    /// Counts a container for as long as the result lives.
    pub fn charge(&self, cost: Cost) -> Charge {
        let mut reading = self.0.lock();
        reading.live = reading.live + cost;
        reading.peak.state = reading.peak.state.max(reading.live);
        Charge { meter: self.clone(), cost }
    }
}

/// A container's place on its program's meter.
pub(crate) struct Charge {
    meter: Meter,
    cost: Cost,
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut reading = self.meter.0.lock();
        reading.live = reading.live.combine(self.cost, |live, less| live - less);
    }
}
