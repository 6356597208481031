//! What the inventory keeps beside its entries, so that no question needs to walk them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_protocol::StoredSplit;
use phantom_storage::{Kind, Object};

use super::arrangement::{Arrangement, ArrangementId};
use super::entry::Entry;
use crate::ids::NodeId;

#[derive(Default)]
pub struct Lookups {
    /// Objects whose copies may not be exactly where they belong.
    pub unsettled: BTreeSet<Object>,
    /// Those, counted by arrangement. The order means nothing.
    pub tallies: BTreeMap<ArrangementId, Tally>,
    /// The objects of snapshots of which some shard has no whole copy.
    pub missing: BTreeSet<Object>,
    /// The objects of splits that each node has any of.
    pub splits_at: BTreeMap<NodeId, BTreeSet<Object>>,
}

/// The unsettled objects that have one arrangement.
pub struct Tally {
    pub arrangement: Arc<Arrangement>,
    all: usize,
    /// Those of snapshots and outputs. No job needs origins, so those that are missing hold up nothing, and are left out.
    pub data: usize,
}

impl Lookups {
    /// Takes in a new entry, which is unsettled.
    pub fn add(&mut self, object: Object, entry: &mut Entry) {
        self.note_copies(object, &entry.arrangement);
        self.unsettle(object, entry);
    }

    pub fn remove(&mut self, object: Object, entry: &mut Entry) {
        self.forget_copies(object, &entry.arrangement);
        self.settle(object, entry);
    }

    /// Gives an entry another arrangement, which unsettles it.
    pub fn rearrange(&mut self, object: Object, entry: &mut Entry, arrangement: Arc<Arrangement>) {
        self.forget_copies(object, &entry.arrangement);
        if entry.is_settled {
            self.unsettled.insert(object);
        } else {
            self.uncount(object, entry);
        }
        entry.arrangement = arrangement;
        entry.is_settled = false;
        self.note_copies(object, &entry.arrangement);
        self.count(object, entry);
    }

    pub fn settle(&mut self, object: Object, entry: &mut Entry) {
        if !std::mem::replace(&mut entry.is_settled, true) {
            self.unsettled.remove(&object);
            self.uncount(object, entry);
        }
    }

    pub fn unsettle(&mut self, object: Object, entry: &mut Entry) {
        if std::mem::take(&mut entry.is_settled) {
            self.unsettled.insert(object);
            self.count(object, entry);
        }
    }

    fn count(&mut self, object: Object, entry: &Entry) {
        let empty = || Tally { arrangement: entry.arrangement.clone(), all: 0, data: 0 };
        let tally = self.tallies.entry(entry.arrangement.id()).or_insert_with(empty);
        tally.all += 1;
        tally.data += usize::from(is_data(object, entry));
    }

    fn uncount(&mut self, object: Object, entry: &Entry) {
        let tally = self.tallies.get_mut(&entry.arrangement.id()).expect("it was counted");
        tally.all -= 1;
        tally.data -= usize::from(is_data(object, entry));
        if tally.all == 0 {
            self.tallies.remove(&entry.arrangement.id());
        }
    }

    fn note_copies(&mut self, object: Object, arrangement: &Arrangement) {
        if object.kind == Kind::Snapshot && !arrangement.has_every_shard {
            self.missing.insert(object);
        }
        if StoredSplit::names(object) {
            arrangement.holders().for_each(|node| _ = self.splits_at.entry(node).or_default().insert(object));
        }
    }

    fn forget_copies(&mut self, object: Object, arrangement: &Arrangement) {
        if object.kind == Kind::Snapshot && !arrangement.has_every_shard {
            self.missing.remove(&object);
        }
        if StoredSplit::names(object) {
            arrangement
                .holders()
                .for_each(|node| _ = self.splits_at.entry(node).or_default().remove(&object));
        }
    }
}

fn is_data(object: Object, entry: &Entry) -> bool {
    object.kind != Kind::Checkpoint
        && (entry.arrangement.has_every_shard || object != entry.snapshot.origins())
}
