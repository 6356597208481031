//! Moves work that does not fit to [another part of the ring](crate::runs::misfits).

use phantom_protocol::RunId;
use tracing::warn;

use super::Cluster;
use crate::runs::misfits::{Misfit, Refit};
use crate::runs::{Layout, Work};
use crate::tables::records::End;

impl Cluster {
    /// Drops a snapshot's layouts over the ring, so that the next is built on other nodes.
    pub(super) fn refit(&mut self, refit: Refit) {
        warn!(?refit, "a job does not fit, so its snapshot is laid out on other nodes");
        let is_replaced = |layout: &Layout| layout.snapshot == refit.snapshot && layout.group.spans_ring();
        self.runs.drop_layouts_where(is_replaced, self.members.roster(), &mut self.cx);
        self.runs.floors.note(refit, |job| self.tables.jobs.is_open(job));
    }

    /// Stops an attempt that has run out of memory if its work may fit on other nodes, and says whether so. A job that alone
    /// keeps a layout from those fails, for this `reason`.
    pub(super) fn retry_on_other_nodes(&mut self, run: RunId, reason: &str) -> bool {
        let attempt = self.runs.get(run).expect("it has just reported");
        let misfit = Misfit::overrun(attempt.group.nodes(), self.members.roster());
        let refit = match &attempt.work {
            Work::Load(key) if self.loads.get_mut(key).change_floor(&self.members) => {
                warn!(%run, "a load does not fit, and is tried again on other nodes");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
                return true;
            }
            Work::Load(_) | Work::Sum(_) | Work::Export(_) => return false,
            Work::Layout(snapshot) => Refit::after_layout(self.view(), *snapshot, misfit),
            Work::Pass(id) => self.passes[*id]
                .jobs()
                .next()
                .and_then(|job| Refit::after(self.view(), job, misfit))
                .ok_or(None),
        };
        if let Err(None) = refit {
            return false;
        }
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        match refit {
            Ok(refit) => self.refit(refit),
            Err(job) => job.into_iter().for_each(|job| self.withdraw(job, End::Failed(reason.to_owned()))),
        }
        true
    }
}
