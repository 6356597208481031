//! Hands out the nodes' memory. Shards are dealt evenly, so one account serves for all nodes: the smallest
//! limit against the largest share of each piece of work.

use phantom_algorithms::{Copies, Registry};
use phantom_format::jobs::Job;
use phantom_layout::{Census, Mirroring};
use phantom_protocol::RunId;
use phantom_protocol::memory::{Shares, mebibytes};

use super::Cluster;
use super::snapshots::Stored;

/// How many layouts that no pass uses are kept when memory is not what limits them.
const IDLE_LAYOUTS: usize = 2;

/// What a snapshot's layout leaves for passes.
#[derive(Clone, Copy)]
pub struct Room {
    /// Of the fullest node.
    pub census: Census,
    pub bytes: u64,
    pub algorithms: Registry,
    /// The other modes are baselines, and must keep the copies that they are named for.
    may_stream: bool,
}

/// What a pass is promised on each node.
#[derive(Clone, Copy)]
pub struct Grant {
    pub copies: Copies,
    pub bytes: u64,
}

impl Room {
    /// What some work needs. If it cannot fit otherwise, its mirrors hold no values.
    pub fn grant(&self, work: &[&Job]) -> Grant {
        let stored = self.grant_with(work, Copies::Stored);
        if stored.bytes > self.bytes && self.may_stream {
            self.grant_with(work, Copies::Streamed)
        } else {
            stored
        }
    }

    /// Whether a pass's state dwarfs the graph that it runs on, and is large enough to matter.
    pub fn is_wide(&self, grant: Grant) -> bool {
        grant.bytes > (2 * self.census.bytes).max(32 << 20)
    }

    pub fn at_most(self, bytes: u64) -> Self {
        Self { bytes, ..self }
    }

    pub fn grant_with(&self, work: &[&Job], copies: Copies) -> Grant {
        Grant { copies, bytes: self.algorithms.memory(work, &self.census, copies) }
    }
}

impl Cluster {
    /// The snapshot's layout must be built.
    pub(super) fn room_beside(&self, snapshot: RunId) -> Room {
        let Stored { layout, record, .. } = &self.snapshots[&snapshot];
        let layout = layout.as_ref().expect("the snapshot is ready");
        let may_stream = record.shape.mirroring == Mirroring::Partial;
        Room {
            census: layout.censuses.most,
            bytes: self.budget().saturating_sub(layout.memory),
            algorithms: self.config.algorithms,
            may_stream,
        }
    }

    /// The smallest limit in the ring.
    pub(super) fn memory_limit(&self) -> Option<u64> {
        self.ring.nodes().iter().filter_map(|node| self.nodes[node].record.memory).min()
    }

    /// What each node has for loads, layouts and passes.
    pub(super) fn budget(&self) -> u64 {
        Shares::of(self.memory_limit()).work
    }

    pub(super) fn free_memory(&self) -> u64 {
        let layouts = self.snapshots.values().filter_map(|snapshot| Some(snapshot.layout.as_ref()?.memory));
        let passes = self.passes.values().filter_map(|pass| Some(pass.attempt.as_ref()?.grant.bytes));
        let loads = self.loads.values().map(|load| load.memory());
        self.budget().saturating_sub(
            layouts.chain(passes).chain(loads).chain(self.hedge.as_ref().map(|it| it.memory())).sum(),
        )
    }

    /// Drops idle layouts, the longest unused first and never that of `spared`, until `needed` bytes are free.
    /// Says whether they are.
    pub(super) fn make_room(&mut self, needed: u64, spared: Option<RunId>) -> bool {
        let mut idle = self.idle_layouts();
        idle.retain(|&snapshot| Some(snapshot) != spared);
        while self.free_memory() < needed || idle.len() > IDLE_LAYOUTS {
            let Some(snapshot) = idle.pop() else { return false };
            self.drop_layout(snapshot);
        }
        true
    }

    /// Says by how much `work` bytes on each node are too many.
    pub(super) fn shortfall(&self, work: u64) -> String {
        let (needed, limit) = (Shares::limit_for(work), self.memory_limit().unwrap_or_default());
        format!(
            "it needs {} of memory on each of {} nodes, and the limit is {}; raise --memory or add nodes",
            mebibytes(needed),
            self.ring.nodes().len(),
            mebibytes(limit)
        )
    }
}
