//! Snapshots that have been loaded. One that is removed stays here until no result needs its ids.

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::Arc;

use phantom_api::{ErrorKind, Result};
use phantom_protocol::RunId;

use super::records::{BatchRecord, JobRecord, Record, SnapshotRecord};
use crate::context::Context;
use crate::ids::Name;

pub struct Snapshots {
    records: BTreeMap<RunId, SnapshotRecord>,
    /// Those whose loads have stored only their topology. They are found by id, but neither listed nor written.
    previews: BTreeMap<RunId, SnapshotRecord>,
}

impl Snapshots {
    pub(super) fn new(records: BTreeMap<RunId, SnapshotRecord>) -> Self {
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

    /// Those of any loader that are called so.
    pub fn namesakes(&self, text: &str) -> impl DoubleEndedIterator<Item = &SnapshotRecord> {
        let namesakes = self.listed().filter(|snapshot| snapshot.graph.name == text);
        Vec::from_iter(namesakes).into_iter()
    }

    /// The snapshot that has this name now. Two can have it if one was set aside for a while; the newer counts.
    pub fn named<'n>(&self, name: impl Into<Name<'n>>) -> Result<&SnapshotRecord> {
        let name = name.into();
        self.listed().rfind(|snapshot| snapshot.full_name() == name).ok_or_else(|| {
            ErrorKind::NotFound
                .because(format!("there is no snapshot {}; `phantom graphs` lists them", name.text))
        })
    }

    /// One that has had to give up this name, and has not been removed.
    pub fn once_named(&self, name: Name) -> Option<&SnapshotRecord> {
        let mut of_loader = self.listed().filter(|snapshot| snapshot.full_name().loader == name.loader);
        of_loader.find(|snapshot| snapshot.former_names.iter().any(|former| former == name.text))
    }

    /// The snapshot that now has the name of the one that a `job` of this `batch` was submitted to.
    pub fn meant_by(&self, job: &JobRecord, batch: &BatchRecord) -> Option<&SnapshotRecord> {
        match self.records.get(&job.snapshot) {
            Some(own) => self.named(own.full_name()).ok(),
            // The earliest batches do not say whose their snapshot was, but their input does.
            None => {
                let equal = self.namesakes(&batch.graph).rfind(|it| it.is_fit_for(job, batch));
                self.named(batch.snapshot_name()).ok().or(equal)
            }
        }
    }

    /// Notes, of each user's snapshot of this name, that the operator has one too.
    pub fn note_namesake_of_operator(&mut self, text: &str, cx: &mut Context) {
        for record in
            self.records.values_mut().filter(|it| it.graph.name == text && it.may_be_taken_for_operators())
        {
            record.has_had_namesake = true;
            cx.write(record.put());
        }
    }

    /// The snapshot that a `job` of this `batch` ran on, or the equal that has taken its place without anyone removing it.
    pub fn standing_for(&self, job: &JobRecord, batch: &BatchRecord) -> Option<&SnapshotRecord> {
        let was_removed =
            self.records.get(&job.snapshot).is_some_and(|own| own.removed && !own.is_superseded);
        self.meant_by(job, batch).filter(|it| !was_removed && it.is_fit_for(job, batch))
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

    /// Notes that the segment of this `run` no longer says which file each of its rows came from.
    pub fn forget_origins(&mut self, id: RunId, run: RunId, cx: &mut Context) {
        let record = self.records.get_mut(&id).expect("the snapshot exists");
        match record.inherited.iter_mut().find(|segment| segment.id.run == run) {
            Some(segment) => segment.origin_pieces.clear(),
            None => record.origin_pieces.clear(),
        }
        cx.write(record.put());
    }

    /// Frees a snapshot's name, and notes that only its ids are left.
    pub fn mark_removed(&mut self, id: RunId, cx: &mut Context) {
        let record = self.records.get_mut(&id).expect("the snapshot exists");
        record.removed = true;
        record.splits = Default::default();
        record.inherited.clear();
        Arc::make_mut(&mut record.shape).inherited.clear();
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
