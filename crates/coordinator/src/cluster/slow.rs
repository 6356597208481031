//! Working without slow nodes, and with them or quarantined ones when the work does not fit otherwise.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::RunId;
use tracing::warn;

use super::{Cluster, REVIEW};
use crate::membership::{Need, Stake};
use crate::runs::{Attempt, Work};
use crate::scheduler::seats;

/// A batch whose jobs times its snapshot's edges come to this many is worth measuring every machine for.
const HEAVY_BATCH: u64 = 1_000_000_000;
/// Work that a change of the ring has stopped runs again within this time.
const RESTART: Duration = Duration::from_secs(10);

impl Cluster {
    /// An idle link or disk raises no suspicion, and it is cheapest to find a slow one before work depends on it.
    pub(super) fn prepare_for_batch(&mut self, snapshot: RunId, jobs: usize) {
        if self.tables.snapshots[snapshot].graph.edges.saturating_mul(jobs as u64) >= HEAVY_BATCH {
            self.members.request_check_up();
        }
    }

    /// Takes the shunned nodes back into the ring, until this work has ended. If there are none, it recalls the quarantined.
    pub(super) fn recall_nodes(&mut self, work: impl IntoIterator<Item = Need>) {
        warn!("some work does not fit without the nodes that sit out, so they are used for it");
        for need in work {
            if !self.members.shuns_nodes() {
                for node in self.members.recallable_for(&need) {
                    self.members.recall(node, self.open_work());
                }
            }
            self.needing_slow_nodes.insert(need);
        }
        self.members.set_needs_slow_nodes(true);
    }

    fn open_work(&self) -> BTreeSet<Need> {
        let jobs = self.tables.jobs.open().map(|job| Need::Job(job.id));
        jobs.chain(self.loads.iter().map(|load| Need::Load(load.key.clone()))).collect()
    }

    /// Whether an attempt that was given the whole ring would have more nodes with those that sit out, recalled or not.
    pub(super) fn lacks_recallable_nodes(&self, Attempt { work, group, .. }: &Attempt) -> bool {
        let members = &self.members;
        let is_left_out = |&node| members.may_have_been_recalled(node) && !group.overlaps(&[node]);
        let has_grown = group.is_outgrown(members.ring());
        let was_recalled_since = has_grown && members.ring().nodes().iter().any(is_left_out);
        let waits_first = matches!(work, Work::Load(_)) && members.expects_nodes();
        let may_recall =
            !waits_first && self.needs(work).iter().any(|it| !members.recallable_for(it).is_empty());
        group.spans_ring() && (members.shuns_nodes() || was_recalled_since || may_recall)
    }

    /// Stops an attempt that has run out of memory without the nodes that sit out.
    pub(super) fn retry_with_recalled_nodes(&mut self, run: RunId) {
        let work = self.needs(&self.runs.get(run).expect("it has just reported").work);
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        self.recall_nodes(work);
    }

    fn needs(&self, work: &Work) -> Vec<Need> {
        match work {
            Work::Sum(_) | Work::Export(_) => Vec::new(),
            Work::Load(key) => vec![Need::Load(key.clone())],
            Work::Layout(snapshot) => {
                self.view().open_jobs_on(*snapshot).into_iter().map(Need::Job).collect()
            }
            Work::Pass(id) => self.passes[*id].jobs().map(Need::Job).collect(),
        }
    }

    /// Lets slow nodes be shunned again once the work that needed them has ended, and decides which are worth it.
    pub(super) fn release_slow_nodes(&mut self) {
        self.needing_slow_nodes.retain(|need| match need {
            Need::Job(id) => self.tables.jobs.is_open(*id),
            Need::Load(key) => self.loads.get(key).is_some(),
        });
        self.members.set_needs_slow_nodes(!self.needing_slow_nodes.is_empty());
        // Just after a fault there is work, and no attempt at it.
        let has_work = self.tables.jobs.open().next().is_some() || self.loads.iter().next().is_some();
        let is_idle = !has_work && self.runs.attempts().next().is_none() && self.members.ring_age() > RESTART;
        self.members.forget_forfeits(if is_idle { Duration::MAX } else { REVIEW });
        let slow = self.members.ring().nodes().iter().filter(|&&node| self.members.roster().is_slow(node));
        let stake =
            |node| Stake { spares: seats::spares_left(self.view(), node), ..self.stake_in(node, |_| true) };
        let stakes = slow.map(|&node| (node, stake(node))).collect();
        self.members.weigh_shunning(&stakes);
        let to_save = stakes.iter().filter(|(node, stake)| self.members.take_call_to_save(**node, stake));
        let laggards = Vec::from_iter(to_save.map(|(&node, _)| node));
        let passes = self.view().computing_passes().filter(|(pass, attempt)| {
            attempt.group.overlaps(&laggards) && pass.record.options.checkpoint_every.is_none()
        });
        Vec::from_iter(passes.map(|(pass, _)| pass.record.id))
            .into_iter()
            .for_each(|id| self.ask_for_checkpoint(id));
    }
}
