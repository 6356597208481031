//! What the coordinator and the engine both know of a pass: how it holds its mirrors, and where its time, memory and
//! bytes went.

use serde::{Deserialize, Serialize};

/// Whether a node's mirrors hold values during a pass. Each node may choose for itself: the bytes sent and the
/// answers are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copies {
    /// They do, so that dense supersteps can pull.
    #[default]
    Stored,
    /// They do not: updates are merged straight into the batch, and pushed to members as they arrive.
    Streamed,
}

/// What a pass cost one node or, once merged, the cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PassReport {
    /// Supersteps since the jobs began, those before a resumed checkpoint included.
    pub supersteps: u64,
    /// Checkpoints begun.
    pub checkpoints: u64,
    /// From joining the pass to the end of its last superstep.
    pub compute_micros: u64,
    /// From joining the pass until its output was encoded.
    pub run_micros: u64,
    /// Bytes of batches and barriers.
    pub bytes_sent: u64,
    /// The peak memory of the jobs' state, mirrors' values included.
    pub state_bytes: u64,
    /// The peak memory of batches in flight.
    pub buffer_bytes: u64,
    /// The rows and entries that its kernel looked at, for tests of what a superstep costs. It stays on its node.
    #[serde(skip)]
    pub work: u64,
    /// The supersteps in order. A long pass has several in each entry.
    pub timeline: Vec<Step>,
}

/// One or more consecutive supersteps. When nodes' reports are merged, times are means and bytes are sums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// How many supersteps this is.
    pub supersteps: u64,
    /// How many nodes it speaks for.
    pub nodes: u64,
    /// Time at work.
    pub compute_micros: u64,
    /// Time spent waiting for room to send.
    pub transfer_micros: u64,
    /// Time spent waiting at the barrier.
    pub barrier_micros: u64,
    /// Bytes of batches received.
    pub received_bytes: u64,
    /// Those of them that came only after the receiver had reached the barrier.
    pub spilled_bytes: u64,
    /// The rank that reached the last of its barriers last.
    pub last_node: u32,
}

const LONGEST_TIMELINE: usize = 64;

impl PassReport {
    /// Adds another node's report of the same pass.
    pub fn merge(&mut self, other: &Self) {
        self.supersteps = self.supersteps.max(other.supersteps);
        self.checkpoints = self.checkpoints.max(other.checkpoints);
        self.compute_micros = self.compute_micros.max(other.compute_micros);
        self.run_micros = self.run_micros.max(other.run_micros);
        self.bytes_sent += other.bytes_sent;
        self.state_bytes += other.state_bytes;
        self.buffer_bytes += other.buffer_bytes;
        self.work += other.work;
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), Step::default());
        for (mine, theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            let nodes = mine.nodes + theirs.nodes;
            let mean = |time: fn(&Step) -> u64| {
                (time(mine) * mine.nodes + time(theirs) * theirs.nodes + nodes / 2) / nodes
            };
            *mine = Step {
                nodes,
                supersteps: theirs.supersteps,
                compute_micros: mean(|step| step.compute_micros),
                transfer_micros: mean(|step| step.transfer_micros),
                barrier_micros: mean(|step| step.barrier_micros),
                ..mine.then(*theirs)
            };
        }
    }

    /// Appends one superstep of one node.
    pub fn add(&mut self, step: Step) {
        let step = Step { supersteps: 1, nodes: 1, ..step };
        self.supersteps += 1;
        let width = self.timeline.first().map_or(1, |first| first.supersteps);
        match self.timeline.last_mut() {
            Some(last) if last.supersteps < width => *last = last.then(step),
            _ => self.timeline.push(step),
        }
        if self.timeline.len() > LONGEST_TIMELINE {
            let pairs = self.timeline.chunks(2);
            self.timeline =
                pairs.map(|pair| pair.iter().copied().fold(Step::default(), Step::then)).collect();
        }
    }
}

impl Step {
    fn then(self, next: Self) -> Self {
        Self {
            supersteps: self.supersteps + next.supersteps,
            compute_micros: self.compute_micros + next.compute_micros,
            transfer_micros: self.transfer_micros + next.transfer_micros,
            barrier_micros: self.barrier_micros + next.barrier_micros,
            received_bytes: self.received_bytes + next.received_bytes,
            spilled_bytes: self.spilled_bytes + next.spilled_bytes,
            ..next
        }
    }
}
