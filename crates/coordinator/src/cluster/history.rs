//! Proof that the catalogue has not gone back.
//!
//! A leader deletes whatever the catalogue does not list, which is right only if the catalogue has forgotten
//! nothing. So each write that saves a client's work draws a *stamp*, and the nodes keep the latest on their
//! disks. A stamp that the catalogue never drew proves it older than the nodes, and the coordinator stops.
//!
//! A catalogue that was restored from a backup is known to be old. The coordinator leads on it, but keeps the
//! snapshots and outputs that it does not list until the operator gives them up.

use phantom_api::{ErrorKind, Result};
use phantom_catalogue::{Contents, restored_in_term};
use phantom_protocol::{NodeHello, Order, RunId, Term};
use phantom_storage::{Kind, Object};
use tracing::warn;

use super::Cluster;
use super::records::{Record, Root};
use crate::placement::NodeId;

/// The term of a restore counts seconds, and ids of jobs and batches go on from this many for each second. No
/// cluster gives out ids that fast, so an id that the backup has forgotten never names another job.
const IDS_PER_TERM: u64 = 10_000;

/// Adjusts the root of a catalogue that was restored from a backup. Returns the term of the restore, unless
/// there was none or the operator has abandoned it.
pub(super) fn resume_after_restore(root: &mut Root, contents: &Contents, abandoned: Term) -> Option<Term> {
    let restored = Term(restored_in_term(contents)?);
    root.history.close(restored);
    root.jobs = root.jobs.max(restored.0 * IDS_PER_TERM);
    root.batches = root.batches.max(restored.0 * IDS_PER_TERM);
    (abandoned < restored).then_some(restored)
}

impl Cluster {
    /// Whether an object that the catalogue does not list may have been acknowledged after the backup from
    /// which the catalogue was restored. Such an object is not garbage: a newer backup may yet turn up.
    pub(super) fn may_be_forgotten(&self, object: Object) -> bool {
        let is_from_before = self.restored_in.is_some_and(|term| RunId(object.run).term() <= term);
        is_from_before && object.kind != Kind::Checkpoint
    }

    /// Tells the operator what a node keeps only because the restored catalogue may have forgotten it.
    pub(super) fn report_forgotten(&self, node: NodeId, objects: impl Iterator<Item = Object>) {
        let Some(Term(term)) = self.restored_in else { return };
        let is_forgotten =
            |object: &Object| self.may_be_forgotten(*object) && self.inventory.get(*object).is_none();
        let count = objects.filter(is_forgotten).count();
        if count > 0 {
            warn!(
                node = self.nodes[&node].name(),
                "keeping {count} outputs or parts of snapshots that the restored catalogue does not list; \
                 restore a newer backup to get them back, or delete them with --abandon-term {term}"
            );
        }
    }

    /// Fails for good once a node has shown that the catalogue has gone back.
    pub fn check_history(&self) -> Result<()> {
        self.gone_back.clone().map_or(Ok(()), |reason| Err(ErrorKind::Unavailable.because(reason)))
    }

    /// Makes the nodes witnesses of the write that is being put together.
    pub(super) fn stamp(&mut self) {
        let stamp = self.fresh_run();
        self.root.history.extend_to(stamp);
        self.effects.changes.push(self.root.put());
        self.effects.after_commit.extend(self.sessions.keys().map(|&session| (session, Order::Stamp(stamp))));
    }

    /// Makes a node that has just joined a witness of all that came before.
    pub(super) fn restamp(&mut self, node: NodeId) {
        if let Some(stamp) = self.root.history.latest() {
            self.order_after_commit(node, Order::Stamp(stamp));
        }
    }

    pub(super) fn hear_witness(&mut self, hello: &NodeHello) {
        if hello.cluster == Some(self.root.cluster)
            && let Some(stamp) = hello.stamp.filter(|&stamp| !self.root.history.knows(stamp))
        {
            let (node, Term(term)) = (&hello.process.id, stamp.term().max(Term::of(hello.epoch)));
            self.gone_back.get_or_insert(format!(
                "the catalogue has gone back: {node} saw a write that it lacks, and nothing has been deleted; \
                 restore a backup (docs/backup.md), or give up all that it has forgotten with --abandon-term {term}"
            ));
        }
    }
}
