//! What each superstep cost this node, for the log at level `trace`.
//!
//! All members' lines together show who came last to each barrier, and what the others did meanwhile. Writing a line may
//! wait, and every member would wait with it, so many supersteps go into one.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::Instant;
use tracing::{Level, enabled, trace};

use crate::Costs;

const SUPERSTEPS_A_LINE: usize = 128;

pub(crate) struct Trace {
    exchange: u64,
    members: usize,
    arrived_at: Instant,
    /// Since the last barrier opened.
    costs: Costs,
    /// For each superstep: when it ended, in microseconds since 1970; how long before that this node arrived, and how long
    /// it waited for room to send and at the barrier, in microseconds; and the bytes that it received.
    supersteps: Vec<[u64; 5]>,
}

impl Trace {
    /// Returns nothing unless the log wants it.
    pub fn of(exchange: u64, members: usize) -> Option<Self> {
        enabled!(Level::TRACE).then(|| {
            trace!(exchange, "supersteps begin");
            let arrived_at = Instant::now();
            Self { exchange, members, arrived_at, costs: Costs::default(), supersteps: Vec::new() }
        })
    }

    pub fn add(&mut self, costs: Costs) {
        self.costs += costs;
    }

    pub fn arrive(&mut self) {
        self.arrived_at = Instant::now();
    }

    pub fn depart(&mut self) {
        let micros = |time: Duration| time.as_micros() as u64;
        let costs = std::mem::take(&mut self.costs);
        self.supersteps.push([
            micros(UNIX_EPOCH.elapsed().unwrap_or_default()),
            micros(self.arrived_at.elapsed()),
            micros(costs.send_wait),
            micros(costs.barrier_wait),
            costs.received_bytes,
        ]);
        if self.supersteps.len() == SUPERSTEPS_A_LINE {
            self.write();
        }
    }

    fn write(&mut self) {
        let Self { exchange, members, .. } = *self;
        let supersteps = std::mem::take(&mut self.supersteps);
        trace!(exchange, members, ?supersteps, "supersteps have ended");
    }
}

impl Drop for Trace {
    fn drop(&mut self) {
        self.write();
    }
}
