//! Notices when a node that [only stores](crate::membership::Standing::StoresOnly) fails to, so that it rests, and has each
//! commit try it all the same.

use phantom_protocol::Fault;

use super::Cluster;
use crate::ids::NodeId;
use crate::membership::Standing;
use crate::runs::{Attempt, Work};

impl Cluster {
    /// Notes it if a fault shows that of some node. It is heard before it stops any attempt.
    pub(super) fn note_refusal(&mut self, reporter: NodeId, fault: &Fault) {
        let Some(culprit) = fault.culprit().and_then(|it| self.members.roster().at(it)) else { return };
        let other_end = matches!(fault, Fault::Network(..)).then_some(reporter);
        let refuser = [culprit]
            .into_iter()
            .chain(other_end)
            .find(|&node| self.members.standing(node) == Standing::StoresOnly);
        if let Some(node) = refuser {
            self.runs.count_refusal(node, |_| true);
            self.members.note_refused_copy(node);
        }
    }

    /// A node that fails may be sound when it returns. So that is a refusal only if some work loses by it.
    pub(super) fn note_failure_to_store(&mut self, node: NodeId) {
        if self.runs.count_refusal(node, Attempt::loses_by_new_replicas) {
            self.members.note_refused_copy(node);
        }
    }

    /// Says whether work that is ready to commit has yet to try a rack that rests, since only a refusal from now on shows that
    /// the rack is still bad. The rest ends at once, unless other work is using it to store elsewhere.
    pub(super) fn must_try_resting_rack(&mut self, work: &Work) -> bool {
        let ready_at = self.runs.note_ready(work, self.cx.now());
        let mut untried = self.members.resting_racks();
        untried.retain(|&(_, refused_at)| refused_at < ready_at);
        let must_try = !untried.is_empty();
        untried.retain(|&(node, refused_at)| !self.runs.rely_on_rest_of(node, refused_at));
        if !untried.is_empty() {
            untried.into_iter().for_each(|(node, _)| self.members.end_rest(node));
            self.reconcile_standings();
        }
        must_try
    }
}
