//! Jobs that use other jobs' results: when they join the queue, and what their passes read.
//!
//! Such a job waits among the [`Dependants`](crate::work::Dependants) until all that it uses is done. It is then bound
//! to those outputs and queued like any other. If one of them can no longer be read when its pass is about to start
//! without a checkpoint, the pass is split, so that the job goes back to waiting and holds up no other.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_format::jobs::{Purpose, UsedResult};
use phantom_protocol::{Directory, ForeignResult, RunId, Snapshot, used_output};
use phantom_storage::Object;

use super::Cluster;
use crate::queries::results;
use crate::queries::uses::{Lack, outputs_used_by};
use crate::replication::Survey;
use crate::tables::records::{End, PassRecord};

impl Cluster {
    /// Queues or fails each waiting job whose fate is now known. A failure wakes further jobs, down any chain.
    pub(super) fn release_dependants(&mut self) {
        // Queueing a job or failing it changes no copy and no node, so one survey serves for all.
        let mut survey = Survey::default();
        while let Some(id) = self.dependants.next_due() {
            match outputs_used_by(self.view(), &mut survey, &self.tables.jobs[id]) {
                Ok(outputs) => {
                    let mut job = self.dependants.remove(id).expect("only a waiting job is due");
                    job.bind(outputs);
                    self.hand_to_scheduler(id, job);
                }
                Err(Lack::Unfinished(_)) => {}
                Err(Lack::Unreachable(_)) => self.dependants.note_stranded(id),
                Err(Lack::Permanent(reason)) => self.withdraw(id, End::Failed(reason)),
            }
        }
    }

    /// Whether some output that a pass's filters read has been deleted, or has a part that no node can supply.
    pub(super) fn lacks_used_output(&self, pass: &PassRecord) -> bool {
        let is_readable = |&output: &Object| self.replication.is_reachable(output, self.members.roster());
        let foreign =
            foreign_outputs(pass).into_iter().flat_map(|(output, snapshot)| [output, snapshot.ids()]);
        !used_outputs(pass).into_iter().chain(foreign).all(|object| is_readable(&object))
    }

    /// Where a pass finds the results of other snapshots that it joins. None of them may be [lacking](Self::lacks_used_output).
    pub(super) fn foreign_results(&self, pass: &PassRecord) -> Arc<[ForeignResult]> {
        let locate = |(output, snapshot): (Object, RunId)| ForeignResult {
            output,
            snapshot: Snapshot::clone(&self.tables.snapshots[snapshot].shape),
            routes: results::routes(self.view(), &[output, snapshot.ids()]).into(),
        };
        foreign_outputs(pass).into_iter().map(locate).collect()
    }

    /// Where a pass finds the string ids of the vertices that those outputs name, and the ends of a row whose weight is bad.
    pub(super) fn directory_for(&self, pass: &PassRecord) -> Directory {
        let is_needed = self.tables.snapshots[pass.snapshot].shape.text_ids && !used_outputs(pass).is_empty();
        let mut measures = pass
            .open_lanes()
            .filter(|(_, job)| job.reads_stored_rows)
            .flat_map(|(_, job)| self.algorithms.measures(job));
        if is_needed || measures.any(|measure| measure.purpose == Purpose::Weight) {
            results::routes(self.view(), &[pass.snapshot.ids()]).into()
        } else {
            Directory::default()
        }
    }
}

/// The results that a pass has yet to read. A checkpoint holds what its expressions came to, and those of a closed lane
/// are never evaluated.
fn unread(pass: &PassRecord) -> impl Iterator<Item = &UsedResult> {
    pass.open_lanes().filter(|_| pass.checkpoint.is_none()).flat_map(|(_, job)| &job.used)
}

/// The outputs of those that are of its own snapshot.
pub(super) fn used_outputs(pass: &PassRecord) -> BTreeSet<Object> {
    unread(pass).filter(|used| used.snapshot.is_none()).map(used_output).collect()
}

/// The outputs of the others, each with its snapshot.
pub(super) fn foreign_outputs(pass: &PassRecord) -> BTreeSet<(Object, RunId)> {
    unread(pass).filter_map(|used| Some((used_output(used), RunId(used.snapshot?)))).collect()
}
