//! The failure detector: when a silent node counts as failed.
//!
//! One node that falls silent among punctual ones has most likely failed. But on a starved host or a choked
//! network many are late and some very late, and evicting those only adds to the load. So the cluster is
//! *strained* for a while after signs of that, and then the timeout is longer.
//!
//! A node that is heard late, or says that its sockets wait for their thread, is *busy*. Its peers may find it silent, and that
//! says nothing about their links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::{STRETCH, heartbeat};

use crate::ids::NodeId;

/// After this many heartbeats' time a node is late.
const LATE: u32 = 3;
/// For how many failure timeouts a sign of strain is remembered.
const MEMORY: u32 = 8;
/// The cluster is strained when one machine in so many has been late, and two at least. Among many, a few always are.
const LATE_ONE_IN: usize = 32;

pub struct FailureDetector {
    timeout: Duration,
    /// For each node that is up, how long the leader has listened without hearing it.
    silence: BTreeMap<NodeId, Duration>,
    checked_at: Option<Duration>,
    /// Of the nodes that are up.
    machines: BTreeMap<NodeId, String>,
    /// When each machine was last heard late. One alone may only have been paused.
    late_machines: BTreeMap<String, Duration>,
    busy_until: BTreeMap<NodeId, Duration>,
    strained_until: Duration,
    /// Until then an overdue heartbeat is nothing unusual.
    unpunctual_until: Duration,
    is_strained: bool,
}

impl FailureDetector {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            silence: BTreeMap::new(),
            checked_at: None,
            machines: BTreeMap::new(),
            late_machines: BTreeMap::new(),
            busy_until: BTreeMap::new(),
            strained_until: Duration::ZERO,
            unpunctual_until: Duration::ZERO,
            is_strained: false,
        }
    }

    pub fn watch(&mut self, node: NodeId, machine: &str) {
        self.silence.insert(node, Duration::ZERO);
        self.machines.insert(node, machine.to_owned());
    }

    pub fn unwatch(&mut self, node: NodeId) {
        self.silence.remove(&node);
        self.machines.remove(&node);
        self.busy_until.remove(&node);
    }

    /// Notes a sign of life.
    pub fn hear(&mut self, node: NodeId, now: Duration) {
        let silence = self.silence.insert(node, Duration::ZERO).unwrap_or_default();
        let memory = self.timeout * MEMORY;
        if silence >= self.overdue() {
            self.unpunctual_until = now + memory;
        }
        self.note_lag(node, silence.saturating_sub(heartbeat(self.timeout)), now);
        if silence >= heartbeat(self.timeout) * LATE {
            self.late_machines.retain(|_, then| now < *then + memory);
            self.late_machines.insert(self.machines[&node].clone(), now);
            let machines = BTreeSet::from_iter(self.machines.values()).len();
            if self.late_machines.len() >= (machines / LATE_ONE_IN).max(2) {
                self.strained_until = now + memory;
            }
        }
    }

    /// Notes for how long a node has kept something waiting. It is busy for as long as a wait that began then may last.
    pub fn note_lag(&mut self, node: NodeId, lag: Duration, now: Duration) {
        if lag >= heartbeat(self.timeout) * (LATE - 1) {
            self.busy_until.insert(node, now + self.limit());
        }
    }

    pub fn is_busy(&self, node: NodeId, now: Duration) -> bool {
        self.busy_until.get(&node).is_some_and(|&until| now < until)
    }

    /// Whether a node is up, and its heartbeat should have come.
    pub fn is_overdue(&self, node: NodeId) -> bool {
        self.silence.get(&node).is_some_and(|&silence| silence >= self.overdue())
    }

    /// Lets the time up to `now` pass, and returns the nodes that have been silent for too long.
    pub fn check(&mut self, now: Duration) -> Vec<NodeId> {
        let beat = heartbeat(self.timeout);
        let elapsed = now - self.checked_at.replace(now).unwrap_or(now);
        let mut late = 0;
        for silence in self.silence.values_mut() {
            // A leader that was itself paused or starved blames nobody for the time in which it did not listen.
            *silence += elapsed.min(beat);
            late += usize::from(*silence >= beat * LATE);
        }
        // When most are silent the fault is likely to be here, and evicting them would leave nobody to work.
        self.is_strained = now < self.strained_until || late * 2 > self.silence.len();
        self.silent_for(self.limit()).collect()
    }

    /// The failure timeout at present.
    fn limit(&self) -> Duration {
        if self.is_strained { self.timeout * STRETCH } else { self.timeout }
    }

    /// For how long the leader has listened in vain for a node that is up.
    pub fn silence_of(&self, node: NodeId) -> Duration {
        self.silence[&node]
    }

    /// As of the last check.
    pub fn is_strained(&self) -> bool {
        self.is_strained
    }

    /// The nodes whose heartbeat is overdue. There are none while overdue heartbeats are common, because then they say little.
    pub fn overdue_nodes(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        let is_telling = now >= self.unpunctual_until;
        self.silent_for(self.overdue()).filter(move |_| is_telling)
    }

    /// The nodes that have not been heard since `node` can last have been running, itself included.
    pub fn unheard_with(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.silent_for(self.silence[&node].saturating_sub(heartbeat(self.timeout)))
    }

    fn silent_for(&self, least: Duration) -> impl Iterator<Item = NodeId> {
        self.silence.iter().filter(move |(_, silence)| **silence >= least).map(|(&node, _)| node)
    }

    /// The silence after which a heartbeat is overdue.
    fn overdue(&self) -> Duration {
        heartbeat(self.timeout) * 3 / 2
    }
}
