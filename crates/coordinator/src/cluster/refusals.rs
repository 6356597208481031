//! Notices when a node that [only stores](crate::membership::Standing::StoresOnly) fails to, so that it rests.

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
        let loses = |attempt: &Attempt| match attempt.pass() {
            // A pass that is still reading may have to start again when its routes change.
            Some((_, pass)) => pass.reached == 0 || pass.storing.since().is_some() || attempt.awaits_commit(),
            None => !matches!(attempt.work, Work::Layout(_)),
        };
        if self.runs.count_refusal(node, loses) {
            self.members.note_refused_copy(node);
        }
    }
}
