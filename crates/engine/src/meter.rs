//! Counting what a task holds, in bits for each vertex, mirror and edge rather than in bytes.
//!
//! Counted this way, a task's state does not depend on the graph. So the same meter that derives the footprint in
//! a rehearsal on the empty graph can hold the task to it on a real one.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::numbers::Format;

/// The numbers of lanes for which a shared cost is known.
pub(crate) const WIDTHS: [usize; 5] = [1, 4, 8, 16, 64];

/// The memory of some containers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub vertex_bits: u64,
    /// For each mirror that holds values.
    pub mirror_bits: u64,
    /// For each end of each edge.
    pub edge_end_bytes: u64,
    /// How many tables have a counter for each neighbour.
    pub counter_tables: u64,
    /// For each node, whatever it holds.
    pub node_bytes: u64,
}

impl Cost {
    pub fn bits(vertex_bits: usize) -> Self {
        Self { vertex_bits: vertex_bits as u64, ..Self::default() }
    }

    pub fn bytes(vertex_bytes: usize) -> Self {
        Self::bits(vertex_bytes * 8)
    }

    pub fn combine(self, other: Self, both: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            vertex_bits: both(self.vertex_bits, other.vertex_bits),
            mirror_bits: both(self.mirror_bits, other.mirror_bits),
            edge_end_bytes: both(self.edge_end_bytes, other.edge_end_bytes),
            counter_tables: both(self.counter_tables, other.counter_tables),
            node_bytes: both(self.node_bytes, other.node_bytes),
        }
    }
}

/// The memory of one task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Usage {
    /// What it holds for itself.
    pub own: Cost,
    /// What all the tasks that run beside it hold once between them, for each of the [`WIDTHS`].
    pub shared: [Cost; WIDTHS.len()],
}

impl Usage {
    pub fn combine(self, other: Self, both: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            own: self.own.combine(other.own, &both),
            shared: std::array::from_fn(|i| self.shared[i].combine(other.shared[i], &both)),
        }
    }
}

/// What a task has been seen to do.
#[derive(Clone, Debug, Default)]
pub(crate) struct Reading {
    live: Usage,
    pub peak: Usage,
    /// The most bytes a vertex that one operation held until it ended.
    pub scratch_bytes: usize,
    /// The most bytes that a row of output took.
    pub row_bytes: Option<usize>,
    /// How many tasks like it are worth running together, if anything limits that.
    pub lanes: Option<usize>,
    /// How many sources it sampled.
    pub samples: Option<u64>,
    /// Whether it ran a task for each source.
    pub has_forked: bool,
    /// The narrowest format that it accepts, if it has said.
    pub narrowest_format: Option<Format>,
    /// The widest format that the numbers which it stored may come to need.
    pub widest_format: Option<Format>,
    /// Whether it had message slots remember which lanes they lead to.
    pub confines_lanes: bool,
}

impl Reading {
    pub fn limit_lanes(&mut self, most: usize) {
        self.lanes = Some(self.lanes.map_or(most, |lanes| lanes.min(most)));
    }
}

/// One task's meter.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<Mutex<Reading>>);

impl Meter {
    pub fn reading(&self) -> Reading {
        self.0.lock().clone()
    }

    pub fn note(&self, change: impl FnOnce(&mut Reading)) {
        change(&mut self.0.lock());
    }

    /// Whether the task has ever held more than `allowed`.
    pub fn has_passed(&self, allowed: &Usage) -> bool {
        self.0.lock().peak.combine(*allowed, u64::max) != *allowed
    }

    /// Counts a container for as long as the result lives.
    pub fn charge(&self, usage: Usage) -> Charge {
        self.note(|reading| {
            reading.live = reading.live.combine(usage, |live, more| live + more);
            reading.peak = reading.peak.combine(reading.live, u64::max);
        });
        Charge { meter: self.clone(), usage }
    }
}

/// A container's place on its task's meter.
pub(crate) struct Charge {
    meter: Meter,
    usage: Usage,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.meter.note(|reading| reading.live = reading.live.combine(self.usage, |live, less| live - less));
    }
}
