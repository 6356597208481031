//! What a node had when its session ended.
//!
//! The objects beside one snapshot nearly always lie together, so they are remembered as one *family*. A shared object is a
//! family of its own.

use std::collections::{BTreeMap, BTreeSet};

use phantom_storage::{Kind, Object};

use super::entry::{CommitCount, Entry};
use super::shared::NO_SNAPSHOT;
use crate::ids::NodeId;

/// How sure it must be that a node which is down has a copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    /// Nothing rules it out. That is enough to wait for the node, and to delete nothing.
    Possible,
    /// This leader has seen it whole there. Only that is enough to tell the operator that something is safe.
    Seen,
}

pub struct Departure {
    pub at: CommitCount,
    families: BTreeMap<Object, Shards>,
    /// Whether its disk may have had copies that it could not list.
    was_withholding: bool,
}

struct Shards {
    /// Those of which it had a piece of any object.
    possible: BTreeSet<u32>,
    /// Those of which it had all of every object but checkpoints.
    seen: BTreeSet<u32>,
}

/// The object that stands for this one's family.
pub fn family_of(object: Object, entry: &Entry) -> Object {
    if entry.snapshot == NO_SNAPSHOT { object } else { entry.snapshot.ids() }
}

impl Departure {
    pub fn new(node: NodeId, entries: &[(Object, &Entry)], at: CommitCount, was_withholding: bool) -> Self {
        let mut arrangements = BTreeMap::<_, BTreeMap<_, _>>::new();
        for &(object, entry) in entries {
            let of_family = arrangements.entry(family_of(object, entry)).or_default();
            of_family.insert((entry.arrangement.id(), object.kind == Kind::Checkpoint), &entry.arrangement);
        }
        let mut families = BTreeMap::new();
        for (family, arrangements) in arrangements {
            let copies = arrangements.values().flat_map(|arrangement| arrangement.copies_at(node));
            let possible = BTreeSet::from_iter(copies.map(|copy| copy.shard));
            let mut seen = possible.clone();
            for (_, arrangement) in arrangements.iter().filter(|((_, is_checkpoint), _)| !is_checkpoint) {
                let copies = arrangement.copies_at(node).iter();
                let whole = copies.filter(|copy| copy.pieces == arrangement.pieces[copy.shard as usize]);
                seen = whole.map(|copy| copy.shard).filter(|shard| seen.contains(shard)).collect();
            }
            if !possible.is_empty() {
                families.insert(family, Shards { possible, seen });
            }
        }
        Self { at, families, was_withholding }
    }

    pub fn took(&self, family: Object, shard: u32, evidence: Evidence) -> bool {
        if self.was_withholding && evidence == Evidence::Possible {
            return true;
        }
        self.families.get(&family).is_some_and(|shards| match evidence {
            Evidence::Possible => shards.possible.contains(&shard),
            Evidence::Seen => shards.seen.contains(&shard),
        })
    }
}
