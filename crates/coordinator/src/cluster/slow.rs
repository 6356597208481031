//! Working without slow nodes, and with them when the work does not fit otherwise.

use phantom_api::JobId;
use phantom_protocol::RunId;
use tracing::warn;

use super::Cluster;
use crate::ids::LoadKey;
use crate::runs::{Group, Work};

/// A batch whose jobs times its snapshot's edges come to this many is worth measuring every machine for.
const HEAVY_BATCH: u64 = 1_000_000_000;

/// Work that does not fit without the slow nodes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Job(JobId),
    Load(LoadKey),
}

impl Cluster {
    /// An idle link or disk raises no suspicion, and it is cheapest to find a slow one before work depends on it.
    pub(super) fn prepare_for_batch(&mut self, snapshot: RunId, jobs: usize) {
        if self.tables.snapshots[snapshot].graph.edges.saturating_mul(jobs as u64) >= HEAVY_BATCH {
            self.members.request_check_up();
        }
    }

    /// Takes the shunned nodes back into the ring, until this work has ended.
    pub(super) fn recall_slow_nodes(&mut self, work: impl IntoIterator<Item = Need>) {
        warn!("some work does not fit without the slow nodes, so they are used for it");
        self.needing_slow_nodes.extend(work);
        self.members.set_needs_slow_nodes(true);
        self.update_ring();
    }

    /// Whether a group that was given the whole ring would be larger with the slow nodes, recalled or not.
    pub(super) fn lacks_slow_nodes(&self, group: &Group) -> bool {
        let is_left_out = |&node| self.members.roster().is_slow(node) && !group.overlaps(&[node]);
        let has_grown = group.ring_size() < self.members.ring().nodes().len();
        let was_recalled_since = has_grown && self.members.ring().nodes().iter().any(is_left_out);
        group.spans_ring() && (self.members.shuns_nodes() || was_recalled_since)
    }

    /// Stops an attempt that has run out of memory without the slow nodes.
    pub(super) fn retry_with_slow_nodes(&mut self, run: RunId) {
        let work: Vec<_> = match &self.runs.get(run).expect("it has just reported").work {
            Work::Sum(_) | Work::Export(_) => Vec::new(),
            Work::Load(key) => vec![Need::Load(key.clone())],
            Work::Layout(snapshot) => {
                self.view().open_jobs_on(*snapshot).into_iter().map(Need::Job).collect()
            }
            Work::Pass(id) => self.passes[*id].jobs().map(Need::Job).collect(),
        };
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        self.recall_slow_nodes(work);
    }

    /// Lets slow nodes be shunned again once the work that needed them has ended, and the sooner the less unsaved work
    /// there is. The caller updates the ring.
    pub(super) fn release_slow_nodes(&mut self) {
        self.needing_slow_nodes.retain(|need| match need {
            Need::Job(id) => self.tables.jobs.is_open(*id),
            Need::Load(key) => self.loads.get(key).is_some(),
        });
        self.members.set_needs_slow_nodes(!self.needing_slow_nodes.is_empty());
        let unsaved_since = self.runs.attempts().filter_map(|attempt| match attempt.work {
            Work::Load(_) | Work::Layout(_) => Some(attempt.started_at),
            Work::Pass(id) => Some(attempt.started_at.max(self.passes.get(id)?.saved_at)),
            Work::Sum(_) | Work::Export(_) => None,
        });
        let now = self.cx.now();
        self.members.note_unsaved_work(now - unsaved_since.min().unwrap_or(now));
    }
}
