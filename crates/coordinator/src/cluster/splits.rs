//! What loads and snapshots share of their vertex tables: the life of a [`StoredSplit`].
//!
//! A load holds a split from the moment that a node reports it stored, and soon has it written in the catalogue. Each attempt
//! begins with those that its load holds, that the last leader's load left, and that the snapshot of `--like` has of the
//! same files. Their replicas make sure of their copies before the attempt ends. An object is deleted when nothing holds a split of it.

use std::collections::{BTreeMap, BTreeSet};

use phantom_protocol::{Haste, RunId, StoredSplit};
use phantom_storage::{Object, Want};
use phantom_transport::Address;

use super::Cluster;
use crate::ids::{LoadKey, NodeId};
use crate::like;
use crate::runs::Work;
use crate::tables::records::{Record, SplitsRecord};
use crate::work::Load;

impl Cluster {
    /// A report of an attempt that has been stopped does not count, since its objects may have been swept.
    pub(super) fn note_stored_splits(&mut self, run: RunId, stored: &[StoredSplit], holders: &[Address]) {
        let Some(Work::Load(key)) = self.runs.get(run).map(|attempt| &attempt.work) else { return };
        let [gained, replaced] = self.loads.get_mut(key).splits.note_stored(stored);
        let holders = Vec::from_iter(holders.iter().flat_map(|address| self.members.roster().at(address)));
        gained.iter().for_each(|split| self.replication.hold(split));
        stored.first().inspect(|split| self.replication.add_copies(split, &holders));
        self.release_splits(replaced);
    }

    /// Writes down the splits that loads have stored since the last call.
    pub(super) fn record_splits(&mut self) {
        let loads = self.loads.iter().filter(|load| !load.splits.unrecorded.is_empty());
        for key in Vec::from_iter(loads.map(|load| load.key.clone())) {
            let load = self.loads.get_mut(&key);
            let splits = std::mem::take(&mut load.splits.unrecorded);
            if !self.tables.room.is_exhausted {
                let record = SplitsRecord { id: self.cx.fresh_run(), input: load.input.clone(), splits };
                self.cx.write(record.put());
                load.splits.records.push(record);
            }
        }
    }

    /// Settles which splits an attempt by these `nodes` need not store. Returns the copies of them that each node must have.
    pub(super) fn inherit_splits(&mut self, key: &LoadKey, nodes: &[NodeId]) -> BTreeMap<NodeId, Vec<Want>> {
        self.adopt_splits(key);
        let Self { replication, members, loads, .. } = self;
        let nodes = BTreeSet::from_iter(nodes);
        let objects = loads[key].splits.objects().map(|split| split.object());
        let mut placed = BTreeMap::from_iter(objects.map(|it| (it, replication.split_replicas(it, members))));
        // Repair sees to the copies of the spares, and of the nodes that only store.
        placed.values_mut().for_each(|replicas| replicas.retain(|node| nodes.contains(node)));
        let replicas = |split: &StoredSplit| placed[&split.object()].clone();
        let sources = |split: &StoredSplit| {
            let mut holders = replication.split_holders(split);
            holders.retain(|holder| nodes.contains(holder) && !members.roster().is_hung(*holder));
            members.roster().addresses(&holders)
        };
        let splits = &mut loads.get_mut(key).splits;
        let useless = splits.take_useless(|split| !sources(split).is_empty());
        splits.inherited = splits.objects().map(|split| (split, replicas(&split))).collect();
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (split, replicas) in &splits.inherited {
            let want =
                Want { object: split.object(), shard: 0, pieces: split.pieces, holders: sources(split) };
            replicas.iter().for_each(|&node| copies.entry(node).or_default().push(want.clone()));
        }
        self.release_splits(useless);
        copies
    }

    /// Has a load hold what the last leader's load of the same input left, and what its earlier snapshot has of its files.
    fn adopt_splits(&mut self, key: &LoadKey) {
        let input = self.loads[key].input.clone();
        let records = Vec::from_iter(self.loads.left_splits.extract_if(.., |record| record.input == input));
        let left = Vec::from_iter(records.iter().flat_map(|record| record.splits.iter().copied()));
        let mut offered = like::splits(self.view(), &self.loads[key]);
        offered.extend(left.iter().copied());
        let splits = &mut self.loads.get_mut(key).splits;
        splits.records.extend(records);
        splits.adopt(&offered).iter().for_each(|split| self.replication.hold(split));
        self.release_splits(left.into_iter().map(|(_, split)| split));
    }

    /// The splits and the segments that running attempts have inherited. Each split has its load's haste. A load that has
    /// put off its copies goes on doing so between two attempts.
    pub(super) fn objects_in_use(&self) -> BTreeMap<Object, Haste> {
        let mut in_use = BTreeMap::new();
        let counts =
            |load: &&Load| load.haste() >= Haste::CopiesLast || self.view().attempt_at_load(load).is_some();
        for load in self.loads.iter().filter(counts) {
            in_use.extend(load.splits.inherited.iter().map(|(split, _)| (split.object(), load.haste())));
            in_use.extend(load.offered.objects().map(|object| (object, Haste::None)));
        }
        in_use
    }

    /// Credits the copies that a complete attempt has made of the splits that it inherited.
    pub(super) fn note_inherited_copies(&mut self, run: RunId, key: &LoadKey) {
        let synced = &self.runs.get(run).expect("it has just reported").synced;
        for (split, _) in &self.loads[key].splits.inherited {
            self.replication.add_copies(split, &synced.holders(split.object(), &[split.pieces]).concat());
        }
    }

    /// Has a load forget its splits, and returns one of each object. They are still held.
    pub(super) fn take_splits_of_load(&mut self, key: &LoadKey) -> Vec<StoredSplit> {
        let splits = &mut self.loads.get_mut(key).splits;
        splits.records.drain(..).for_each(|record| self.cx.write(record.delete()));
        splits.take_all()
    }

    pub(super) fn release_splits_of_load(&mut self, key: &LoadKey) {
        let splits = self.take_splits_of_load(key);
        self.release_splits(splits);
    }

    /// Notes that one snapshot or load fewer lists each of these, and deletes those that none does.
    pub(super) fn release_splits(&mut self, splits: impl IntoIterator<Item = StoredSplit>) {
        for split in splits {
            if !self.replication.release(&split) {
                continue;
            }
            if self.tables.may_be_unlisted(split.object()) {
                // A snapshot that is set aside, or that only a newer backup has, may list it too.
                self.replication.unlist(split.object());
            } else {
                self.replication.discard(split.object(), self.members.roster(), &mut self.cx);
            }
        }
    }

    /// Gives up what the last leader's loads left, once no client will ask for those again. Whatever is lost of a load that is
    /// not running goes at once, since nobody should wait for its repair.
    pub(super) fn release_idle_splits(&mut self) {
        let is_too_late = self.loads.new_term.is_none();
        let has_expired = is_too_late && !self.loads.left_splits.is_empty();
        if !self.members.is_assembled() || !(has_expired || self.replication.lacks_any_split()) {
            return;
        }
        let waiting = self.loads.iter().filter(|load| self.view().attempt_at_load(load).is_none());
        let waiting = Vec::from_iter(waiting.map(|load| load.key.clone()));
        let Self { replication, members, loads, cx, .. } = self;
        let is_lost = |split: &StoredSplit| replication.is_lost(split.object(), members);
        let mut idle = Vec::new();
        for key in waiting {
            let splits = &mut loads.get_mut(&key).splits;
            if splits.objects().any(|split| is_lost(&split)) {
                idle.extend(splits.take_useless(|split| !is_lost(split)));
            }
        }
        for record in &mut loads.left_splits {
            let given_up = record.splits.extract_if(.., |(_, split)| is_too_late || is_lost(split));
            idle.extend(given_up.map(|(_, split)| split));
        }
        let emptied = loads.left_splits.extract_if(.., |record| record.splits.is_empty());
        emptied.for_each(|record| cx.write(record.delete()));
        self.release_splits(idle);
    }
}
