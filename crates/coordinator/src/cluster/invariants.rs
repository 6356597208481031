//! What holds after every event. Tests and the simulation check it.

use std::collections::BTreeSet;

use super::Cluster;
use crate::ids::NodeId;
use crate::membership::Duty;
use crate::runs::Work;

impl Cluster {
    /// Panics if an attempt or a layout relies on a node for more than its standing allows, or if segments are miscounted.
    pub(super) fn check_invariants(&self) {
        self.members.check_invariants();
        self.replication.check_segments(self.tables.snapshots.iter());
        let assert_kept = |nodes: &[NodeId], duty: Duty, work: &Work| {
            for &node in nodes {
                let standing = self.members.standing(node);
                assert!(
                    standing.rights().keeps >= duty,
                    "{node:?} is {standing:?}, but must {duty:?} for {work:?}"
                );
            }
        };
        let rerouting = BTreeSet::from_iter(self.runs.awaiting_routes().map(|attempt| attempt.run));
        let mut attempted = BTreeSet::new();
        for attempt in self.runs.attempts() {
            let work = &attempt.work;
            // A sum runs where it is stored, and so does the end of a load.
            let duty = if matches!(work, Work::Load(_) | Work::Sum(_)) { Duty::Store } else { Duty::Compute };
            assert_kept(attempt.group.nodes(), duty, work);
            if !matches!(work, Work::Layout(_) | Work::Export(_)) && !rerouting.contains(&attempt.run) {
                attempt.replicas.iter().for_each(|replicas| assert_kept(replicas, Duty::Store, work));
            }
            assert!(matches!(work, Work::Layout(_)) || attempted.insert(work), "{work:?} has two attempts");
            let has_layout = |id| self.runs.layouts().any(|layout| layout.id == id);
            assert!(attempt.layout().is_none_or(has_layout), "{work:?} has lost its layout");
        }
        for layout in self.runs.layouts() {
            assert_kept(layout.group.nodes(), Duty::Compute, &Work::Layout(layout.snapshot));
        }
    }
}
