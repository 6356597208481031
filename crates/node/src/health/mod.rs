//! Measures the node's own machine, so that the leader can compare it with its peers.
//!
//! A [`Monitor`] collects the vitals for each heartbeat from counters that are kept anyway. [`measure`] carries out
//! the leader's order to look closer at the [`processor`], the [`link`] or the [`disk`]. Each of those measures what
//! the resource can do, and not how long Phantom's work takes, so a node that is merely busy does not look slow.

mod disk;
mod link;
pub mod processor;

use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::{Measurement, Report, Resource, Vitals};
use phantom_runtime::CoreTimes;
use tokio::time::Instant;

pub use self::link::serve;
use self::processor::StallDetector;
use crate::context::Context;
use crate::reports::ReportQueue;

/// Measures a resource and reports its speed.
pub async fn measure(node: Arc<Context>, reports: ReportQueue, order: Measurement) {
    let Measurement { resource, round, enough, partners } = order;
    let enough = enough.unwrap_or(f64::INFINITY);
    let speed = match resource {
        Resource::Processor => Some(processor::measure(&node.workers, &node.longest_stall).await),
        Resource::Link => link::measure(&node, &partners, enough).await,
        Resource::Disk => disk::measure(&node.disk, &node.workers, enough).await,
    };
    reports.send(Report::Measured(resource, round, speed));
}

/// Turns the node's counters into the vitals of one period after another.
pub struct Monitor<'a> {
    node: &'a Context,
    stalls: StallDetector,
    last: Counters,
}

struct Counters {
    at: Instant,
    received: u64,
    sent: u64,
    synced: u64,
    disk_wait: Duration,
    cores: Option<CoreTimes>,
}

impl Counters {
    fn read(node: &Context) -> Self {
        let traffic = node.network.traffic();
        let disk = node.disk.totals();
        Self {
            at: Instant::now(),
            received: traffic.received(),
            sent: traffic.sent(),
            synced: disk.synced,
            disk_wait: disk.wait,
            cores: node.workers.core_times(),
        }
    }
}

impl<'a> Monitor<'a> {
    pub fn new(node: &'a Context) -> Self {
        Self { node, stalls: StallDetector::default(), last: Counters::read(node) }
    }

    /// Sleeps, and watches meanwhile whether the process is stopped.
    pub async fn sleep(&mut self, time: Duration) {
        self.stalls.sleep(time, &self.node.longest_stall).await;
    }

    /// The vitals since the last call.
    pub fn take_vitals(&mut self) -> Vitals {
        let earlier = std::mem::replace(&mut self.last, Counters::read(self.node));
        let lag = self.stalls.take_lag();
        Vitals {
            memory: self.node.workers.memory_usage(),
            free_space: *self.node.free_space.lock(),
            shelved_bytes: self.node.reshaping.shelf.room.measured(),
            tail_room: self.node.keeping.room(),
            cores: self.node.workers.usable_cores(),
            stolen: self.last.cores.zip(earlier.cores).and_then(|(now, earlier)| now.stolen_since(earlier)),
            host_cores: self.last.cores.map_or(0, |times| times.host_cores),
            clock: self.node.witness.clock(),
            was_stalled: lag >= processor::STALL,
            lag,
            seconds: (self.last.at - earlier.at).as_secs_f64(),
            received: self.last.received - earlier.received,
            sent: self.last.sent - earlier.sent,
            synced: self.last.synced - earlier.synced,
            disk_wait: (self.last.disk_wait - earlier.disk_wait).as_secs_f64(),
            disk: self.node.disk.watchdog().verdict(),
        }
    }
}
