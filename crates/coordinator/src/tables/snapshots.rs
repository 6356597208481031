//! Snapshots that have been loaded. One that is removed stays here until no result needs its ids.

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::Arc;

use phantom_api::{ErrorKind, Result};
use phantom_format::columns::Kind;
use phantom_protocol::RunId;

use super::records::{BatchRecord, JobRecord, Record, SnapshotRecord};
use crate::context::Context;

pub struct Snapshots {
    records: BTreeMap<RunId, SnapshotRecord>,
    /// Those whose loads have stored only their topology. They are found by id, but neither listed nor written.
    previews: BTreeMap<RunId, SnapshotRecord>,
}

impl Snapshots {
    pub(super) fn new(mut records: BTreeMap<RunId, SnapshotRecord>) -> Self {
        // The releases that counted no links are those that loaded decimals as plain floats.
        for record in records.values_mut().filter(|record| record.links.is_empty()) {
            for field in &mut Arc::make_mut(&mut record.shape).fields {
                field.may_be_decimal = field.kind == Kind::Float;
            }
        }
        Self { records, previews: BTreeMap::new() }
    }

    pub fn get(&self, id: RunId) -> Option<&SnapshotRecord> {
        self.records.get(&id).or_else(|| self.previews.get(&id))
    }

    pub fn is_preview(&self, id: RunId) -> bool {
        self.previews.contains_key(&id)
    }

    pub fn insert_preview(&mut self, record: SnapshotRecord) {
        self.previews.insert(record.id(), record);
    }

    pub fn remove_preview(&mut self, id: RunId) {
        self.previews.remove(&id);
    }

    /// All of them, including those of which only the ids are left.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &SnapshotRecord> {
        self.records.values()
    }

    /// Those that have been neither removed nor superseded, oldest first.
    pub fn listed(&self) -> impl DoubleEndedIterator<Item = &SnapshotRecord> {
        self.iter().filter(|snapshot| !snapshot.removed && !snapshot.is_superseded)
    }

    /// The snapshot that has this name now. Two can have it if one was set aside for a while; the newer counts.
    pub fn named(&self, name: &str) -> Result<&SnapshotRecord> {
        self.listed().rfind(|snapshot| snapshot.graph.name == name).ok_or_else(|| {
            ErrorKind::NotFound.because(format!("there is no snapshot {name}; `phantom graphs` lists them"))
        })
    }

    /// Those that have had to give up this name, and have not been removed.
    pub fn once_named(&self, name: &str) -> impl Iterator<Item = &SnapshotRecord> {
        self.listed().filter(move |snapshot| snapshot.former_names.iter().any(|former| former == name))
    }

    /// The snapshot that a job on the snapshot `id` means by `name`.
    pub fn meant_by(&self, id: RunId, name: &str) -> Result<&SnapshotRecord> {
        self.named(self.records.get(&id).map_or(name, |own| &own.graph.name))
    }

    /// The snapshot that a `job` of this `batch` ran on, or the equal that has taken its place without anyone removing it.
    pub fn standing_for(&self, job: &JobRecord, batch: &BatchRecord) -> Option<&SnapshotRecord> {
        let was_removed =
            self.records.get(&job.snapshot).is_some_and(|own| own.removed && !own.is_superseded);
        self.meant_by(job.snapshot, &batch.graph).ok().filter(|it| !was_removed && it.is_fit_for(job, batch))
    }

    /// Whether a listed snapshot was loaded from the same input as an `old` one, and under the same name.
    pub fn has_equal_of(&self, old: &SnapshotRecord) -> bool {
        self.listed().any(|new| new.input == old.input && new.first_name() == old.first_name())
    }

    /// Puts a `new` snapshot in the place of an `old` one of the same input, with the grants of its former names.
    pub fn supersede(&mut self, old: RunId, new: RunId, cx: &mut Context) {
        let record = self.records.get_mut(&old).expect("the snapshot exists");
        record.is_superseded = true;
        cx.write(record.put());
        let former_names = record.former_names.clone();
        if let Some(record) = self.records.get_mut(&new).filter(|_| !former_names.is_empty()) {
            record.former_names = former_names;
            cx.write(record.put());
        }
    }

    pub fn rename(&mut self, id: RunId, name: String, cx: &mut Context) {
        let record = self.records.get_mut(&id).expect("the snapshot exists");
        record.former_names.push(std::mem::replace(&mut record.graph.name, name));
        cx.write(record.put());
    }

    pub fn insert(&mut self, record: SnapshotRecord, cx: &mut Context) {
        cx.write(record.put());
        self.remove_preview(record.id());
        self.records.insert(record.id(), record);
    }

    /// Notes that a load by this `user` has found the snapshot to be the one that it would make.
    pub fn note_repeat(&mut self, id: RunId, user: Option<&str>, cx: &mut Context) {
        let record = self.records.get_mut(&id).expect("the snapshot exists");
        record.origin.note_success(user, cx);
        cx.write(record.put());
    }

    /// Notes that a snapshot no longer says which file each of its rows came from.
    pub fn forget_origins(&mut self, id: RunId, cx: &mut Context) {
        let record = self.records.get_mut(&id).expect("the snapshot exists");
        record.origins.clear();
        record.origin_pieces.clear();
        cx.write(record.put());
    }

    /// Frees a snapshot's name, and notes that only its ids are left.
    pub fn mark_removed(&mut self, id: RunId, cx: &mut Context) {
        let record = self.records.get_mut(&id).expect("the snapshot exists");
        record.removed = true;
        record.splits.clear();
        record.origins.clear();
        record.origin_pieces.clear();
        record.split_identities.clear();
        cx.write(record.put());
    }

    pub fn delete(&mut self, id: RunId, cx: &mut Context) {
        cx.write(self.records.remove(&id).expect("the snapshot exists").delete());
    }
}

/// A snapshot outlives every queued job, pass and output that refers to it, so those may index by its id.
impl Index<RunId> for Snapshots {
    type Output = SnapshotRecord;

    fn index(&self, id: RunId) -> &SnapshotRecord {
        self.get(id).expect("the snapshot exists")
    }
}
