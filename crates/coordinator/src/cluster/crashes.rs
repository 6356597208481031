//! Remembers what was running when a node failed, and blames that if the node turns out to have crashed.

use super::Cluster;
use crate::ids::NodeId;
use crate::membership::{Overlap, Suspect, Workload};
use crate::runs::{Attempt, PassProgress, Work};
use crate::view::View;
use crate::work::Pass;

impl Cluster {
    pub(super) fn note_incident(&mut self, is_involved: impl Fn(&Attempt) -> bool) {
        let attempts: Vec<_> = self.runs.attempts().filter(|attempt| is_involved(attempt)).collect();
        if !attempts.is_empty() {
            let nodes = attempts.iter().flat_map(|attempt| attempt.group.nodes()).copied().collect();
            self.members.note_incident(workload(self.view(), &attempts), nodes);
            self.note_interruption();
        }
    }

    pub(super) fn attribute_crash(&mut self, node: NodeId, cause: Option<&str>) {
        let is_open = |suspect: &Suspect| match suspect {
            Suspect::Job(id) => self.tables.jobs.is_open(*id),
            Suspect::Load(key) => self.loads.get(key).is_some(),
            Suspect::Layout(id) => self.tables.snapshots.get(*id).is_some_and(|snapshot| !snapshot.removed),
        };
        for (suspect, what_it_did) in self.members.attribute_crash(node, cause, is_open) {
            self.fail_suspect(suspect, &what_it_did);
        }
    }
}

/// What these attempts are running.
fn workload(view: View, attempts: &[&Attempt]) -> Workload {
    let mut suspects = Vec::new();
    for attempt in attempts {
        match &attempt.work {
            Work::Load(key) => suspects.push(Suspect::Load(key.clone())),
            Work::Layout(snapshot) => suspects.push(Suspect::Layout(*snapshot)),
            Work::Pass(id) => suspects.extend(view.passes[*id].jobs().map(Suspect::Job)),
            Work::Sum(id) => suspects.push(Suspect::Job(*id)),
            // One that crashes its nodes stages nothing, and is given up for that.
            Work::Export(_) => {}
        }
    }
    let passes: Vec<_> =
        attempts.iter().filter_map(|attempt| Some(&view.passes[attempt.pass()?.0])).collect();
    let has_left_out_all_but_one = |pass: &Pass| {
        let began_with_one = |(_, it): (_, &PassProgress)| it.resumed_from.is_some() && it.demands.len() == 1;
        attempts[0].pass().is_some_and(began_with_one) && pass.record.lanes_at_work(view.algorithms) == 1
    };
    let overlap = match passes[..] {
        [] => Overlap::None,
        _ if attempts.len() > 1 => Overlap::Several,
        [only] if only.record.lanes.len() == 1 || has_left_out_all_but_one(only) => Overlap::None,
        _ => Overlap::OnePass,
    };
    let superstep =
        passes.iter().flat_map(|pass| pass.jobs()).map(|job| view.tables.jobs[job].superstep).max();
    Workload { suspects, overlap, superstep: superstep.unwrap_or(0) }
}
