//! Snapshots that have been loaded, until the last result that needs their ids is gone.

use std::sync::Arc;

use phantom_api::{ErrorKind, Graph, Result};
use phantom_protocol::{Order, RunId, ShardSize, Snapshot};
use phantom_storage::{Kind, Object};

use super::Cluster;
use super::layouts::Layout;
use super::records::{End, Record, SnapshotRecord};
use super::runs::Strikes;
use crate::placement::{self, ByShard, NodeId};

pub struct Stored {
    pub record: SnapshotRecord,
    /// Where its shards belong on the present ring, once someone has asked.
    pub homes: Option<Arc<ByShard>>,
    pub layout: Option<Layout>,
    /// Against building its layout.
    pub strikes: Strikes,
    /// Why none of its jobs can start.
    pub obstacle: Option<String>,
    /// One piece for each shard: the manifest of each of its outputs and checkpoints.
    single_pieces: Arc<[u32]>,
}

impl Cluster {
    pub fn graphs(&self) -> Vec<Graph> {
        let listed = self.snapshots.iter().filter(|(_, snapshot)| !snapshot.record.removed);
        listed
            .map(|(&id, snapshot)| Graph { lost: self.is_lost(id), ..snapshot.record.graph.clone() })
            .collect()
    }

    pub fn remove_graph(&mut self, name: &str, user: Option<&str>) -> Result<()> {
        if self.snapshot_named(name).is_err() && self.load_named(name).is_some() {
            return self.cancel_load(name, user);
        }
        let id = self.snapshot_named(name)?;
        if user.is_some() && self.snapshots[&id].record.graph.user.as_deref() != user {
            let reason = format!("only the operator, or the user who loaded it, may remove snapshot {name}");
            return Err(ErrorKind::Forbidden.because(reason));
        }
        if !self.is_lost(id) && self.jobs.values().any(|job| job.snapshot == id && job.end.is_none()) {
            let reason =
                format!("snapshot {name} has jobs that have not ended; wait for them or cancel them");
            return Err(ErrorKind::Conflict.because(reason));
        }
        self.remove_snapshot(id);
        Ok(())
    }

    pub(super) fn snapshot_named(&self, name: &str) -> Result<RunId> {
        let mut listed = self.snapshots.iter().filter(|(_, snapshot)| !snapshot.record.removed);
        listed.rfind(|(_, snapshot)| snapshot.record.graph.name == name).map(|(&id, _)| id).ok_or_else(|| {
            ErrorKind::NotFound.because(format!("there is no snapshot {name}; `phantom graphs` lists them"))
        })
    }

    pub(super) fn snapshot(&mut self, id: RunId) -> &mut Stored {
        self.snapshots.get_mut(&id).expect("a snapshot outlives whatever refers to it")
    }

    pub(super) fn adopt_snapshot(&mut self, record: SnapshotRecord, holders: &[Vec<NodeId>]) {
        let (id, shards) = (record.shape.id, &record.shape.shards);
        self.inventory.insert(id.ids(), id, vec![Snapshot::ID_PIECES; shards.len()].into(), holders);
        if !record.removed {
            let pieces = shards.iter().map(|ShardSize(_, pieces)| pieces - Snapshot::ID_PIECES).collect();
            self.inventory.insert(id.body(), id, pieces, holders);
        }
        let single_pieces = vec![1; shards.len()].into();
        let strikes = Strikes::default();
        self.snapshots
            .insert(id, Stored { record, homes: None, layout: None, strikes, obstacle: None, single_pieces });
    }

    /// Adds an output or a checkpoint of a snapshot to the inventory.
    pub(super) fn adopt_object(&mut self, object: Object, snapshot: RunId, holders: &[Vec<NodeId>]) {
        self.inventory.insert(object, snapshot, self.snapshots[&snapshot].single_pieces.clone(), holders);
    }

    /// Deletes an object from its holders, once the catalogue no longer refers to it.
    pub(super) fn discard(&mut self, object: Object) {
        // Identical jobs share an output, and one of them may be set aside.
        let is_kept = object.kind == Kind::Output && self.set_aside.may_refer_to(RunId(object.run));
        for node in
            self.inventory.remove(object).iter().filter(|_| !is_kept).flat_map(|entry| entry.holders())
        {
            self.order_after_commit(node, Order::Delete(vec![object]));
        }
    }

    pub(super) fn remove_snapshot(&mut self, id: RunId) {
        self.fail_jobs_of(id, &self.loss_of(id));
        self.drop_layout(id);
        self.discard(id.body());
        let record = &mut self.snapshot(id).record;
        record.removed = true;
        let change = record.put();
        self.effects.changes.push(change);
        self.release_ids(id);
    }

    /// Lets go of what is left of a removed snapshot, if no result needs it.
    pub(super) fn release_ids(&mut self, id: RunId) {
        let is_removed = self.snapshots.get(&id).is_some_and(|snapshot| snapshot.record.removed);
        if is_removed
            && !self.set_aside.may_refer_to(id)
            && !self.jobs.values().any(|job| job.snapshot == id && job.output().is_some())
        {
            self.effects.changes.extend(self.snapshots.remove(&id).map(|snapshot| snapshot.record.delete()));
            self.discard(id.ids());
        }
    }

    pub(super) fn fail_jobs_of(&mut self, snapshot: RunId, reason: &str) {
        let open = self.jobs.values().filter(|job| job.snapshot == snapshot && job.end.is_none());
        for job in open.map(|job| job.id).collect::<Vec<_>>() {
            self.withdraw(job, End::Failed(reason.to_owned()));
        }
    }

    pub(super) fn lacks_shards(&self, id: RunId) -> bool {
        self.inventory.is_missing(id.ids()) || self.inventory.is_missing(id.body())
    }

    /// Whether repair may yet make whole all that the snapshot lacks.
    pub(super) fn is_mending(&self, id: RunId) -> bool {
        let mut missing = [id.ids(), id.body()].into_iter().filter(|&it| self.inventory.is_missing(it));
        self.lacks_shards(id) && missing.all(|object| self.inventory.may_be_joined(object))
    }

    /// Whether something has lacked a shard for long enough to say so.
    pub(super) fn is_gone(&self, object: Object) -> bool {
        self.inventory.is_missing(object) && !self.inventory.may_be_joined(object) && !self.is_in_flux()
    }

    /// Whether a snapshot is gone, and so may be replaced.
    pub(super) fn is_lost(&self, id: RunId) -> bool {
        self.is_gone(id.ids()) || self.is_gone(id.body())
    }

    pub(super) fn loss_of(&self, id: RunId) -> String {
        let name = &self.snapshots[&id].record.graph.name;
        if self.is_mending(id) {
            return format!("both copies of a shard of snapshot {name} are damaged, and are being joined");
        }
        format!(
            "both copies of a shard of snapshot {name} are lost or down; unless one returns, load {name} again"
        )
    }

    /// The nodes with a whole copy of each shard: of its body or, once that is removed, of its ids.
    pub(super) fn holders(&self, id: RunId) -> ByShard {
        let entry = self.inventory.get(id.body()).or(self.inventory.get(id.ids()));
        entry.expect("a snapshot has ids").whole()
    }

    /// Where a snapshot's shards belong. There must be enough machines.
    pub(super) fn homes(&mut self, id: RunId) -> Arc<ByShard> {
        let known = self.snapshots[&id].homes.clone();
        let homes = known
            .unwrap_or_else(|| placement::homes(&self.holders(id), &self.ring, self.config.copies).into());
        self.snapshot(id).homes.insert(homes).clone()
    }
}
