//! Which committed objects exist, and which nodes that are up have their shards.
//!
//! The disks are the truth and this is a cache of what their nodes last said. A node that returns with an
//! old, damaged or empty disk therefore needs no special case: it is credited with what it can show.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_protocol::RunId;
use phantom_storage::{Object, Stock};

use crate::placement::{ByShard, NodeId};

/// A moment in the order of commits. A stock-take says nothing of objects committed after it was ordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Mark(u64);

#[derive(Default)]
pub struct Inventory {
    entries: BTreeMap<Object, Entry>,
    /// Objects whose copies may not be exactly at their homes.
    unsettled: BTreeSet<Object>,
    /// What nodes had when their sessions ended, for as long as they may only be reconnecting. It is shown
    /// to clients, and decides nothing.
    last_seen: BTreeMap<NodeId, BTreeSet<Object>>,
    mark: Mark,
}

pub struct Entry {
    /// Whose homes the object shares.
    pub snapshot: RunId,
    /// By shard, how many pieces make a whole copy.
    pub pieces: Arc<[u32]>,
    committed: Mark,
    /// For each node, its shards and how many pieces it has of each.
    held: BTreeMap<NodeId, Vec<(u32, u32)>>,
    /// Whether repair has failed to join its damaged copies, as they now are, into whole ones.
    unjoinable: bool,
}

impl Entry {
    /// The nodes with a whole copy of each shard.
    pub fn whole(&self) -> ByShard {
        self.by_shard(|pieces, needed| pieces == needed)
    }

    /// The nodes with any piece of each shard.
    pub fn touched(&self) -> ByShard {
        self.by_shard(|_, _| true)
    }

    fn is_whole(&self) -> bool {
        let mut found = vec![false; self.pieces.len()];
        for &(shard, pieces) in self.held.values().flatten() {
            found[shard as usize] |= pieces == self.pieces[shard as usize];
        }
        !found.contains(&false)
    }

    /// Whether each shard's copies have, between them, as many pieces as a whole one.
    fn has_enough_pieces(&self) -> bool {
        let mut lacking = self.pieces.to_vec();
        for &(shard, pieces) in self.held.values().flatten() {
            lacking[shard as usize] = lacking[shard as usize].saturating_sub(pieces);
        }
        lacking.iter().all(|&pieces| pieces == 0)
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.held.keys().copied()
    }

    fn by_shard(&self, counts: impl Fn(u32, u32) -> bool) -> ByShard {
        let mut nodes = vec![Vec::new(); self.pieces.len()];
        for (&node, held) in &self.held {
            let held = held.iter().filter(|&&(shard, pieces)| counts(pieces, self.pieces[shard as usize]));
            held.for_each(|&(shard, _)| nodes[shard as usize].push(node));
        }
        nodes
    }
}

impl Inventory {
    /// Adds an object that is known to be whole at `holders`.
    pub fn insert(&mut self, object: Object, snapshot: RunId, pieces: Arc<[u32]>, holders: &[Vec<NodeId>]) {
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for ((shard, nodes), &pieces) in (0..).zip(holders).zip(&*pieces) {
            nodes.iter().for_each(|&node| held.entry(node).or_default().push((shard, pieces)));
        }
        self.mark.0 += 1;
        self.entries
            .insert(object, Entry { snapshot, pieces, committed: self.mark, held, unjoinable: false });
        self.unsettled.insert(object);
    }

    pub fn remove(&mut self, object: Object) -> Option<Entry> {
        self.unsettled.remove(&object);
        self.entries.remove(&object)
    }

    pub fn get(&self, object: Object) -> Option<&Entry> {
        self.entries.get(&object)
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// Takes a node's word for what it has of the objects committed by `asked`. Says whether that was news.
    pub fn restock(&mut self, node: NodeId, stock: &Stock, asked: Mark) -> bool {
        let mut news = false;
        self.last_seen.remove(&node);
        for (object, entry) in self.entries.iter_mut().filter(|(_, entry)| entry.committed <= asked) {
            let shown = stock.shards_of(*object).iter();
            let held: Vec<_> = shown
                .filter(|holding| holding.pieces > 0 && (holding.shard as usize) < entry.pieces.len())
                .map(|holding| (holding.shard, holding.pieces))
                .collect();
            if entry.held.get(&node).map_or(&[][..], |held| held) != held {
                entry.held.remove(&node);
                entry.held.extend((!held.is_empty()).then_some((node, held)));
                entry.unjoinable = false;
                self.unsettled.insert(*object);
                news = true;
            }
        }
        news
    }

    /// Stops counting on a node whose session has ended.
    pub fn depart(&mut self, node: NodeId) {
        let held = self.entries.iter().filter(|(_, entry)| entry.held.contains_key(&node));
        let held = held.map(|(&object, _)| object).collect();
        self.restock(node, &Stock::default(), self.mark);
        self.last_seen.insert(node, held);
    }

    /// The nodes that had some of an object when they departed.
    pub fn departed_holders(&self, object: Object) -> impl Iterator<Item = NodeId> {
        self.last_seen.iter().filter(move |(_, held)| held.contains(&object)).map(|(&node, _)| node)
    }

    pub fn forget_departures(&mut self) {
        self.last_seen.clear();
    }

    /// Stops counting on one copy.
    pub fn write_off(&mut self, node: NodeId, object: Object, shard: u32) {
        let Some(entry) = self.entries.get_mut(&object) else { return };
        entry.held.entry(node).or_default().retain(|&(held, _)| held != shard);
        entry.held.retain(|_, held| !held.is_empty());
    }

    pub fn holds_anything(&self, node: NodeId) -> bool {
        self.entries.values().any(|entry| entry.held.contains_key(&node))
    }

    /// Whether some shard of the object has no whole copy on a node that is up.
    pub fn is_missing(&self, object: Object) -> bool {
        self.unsettled.contains(&object) && !self.entries[&object].is_whole()
    }

    /// Whether it is missing, but repair may yet make it whole from copies that rotted in different pieces.
    pub fn may_be_joined(&self, object: Object) -> bool {
        self.is_missing(object)
            && !self.entries[&object].unjoinable
            && self.entries[&object].has_enough_pieces()
    }

    /// Notes that the copies lack the same pieces.
    pub fn give_up_joining(&mut self, object: Object) {
        self.entries.entry(object).and_modify(|entry| entry.unjoinable = true);
    }

    pub fn unsettled(&self) -> impl Iterator<Item = (Object, &Entry)> {
        self.unsettled.iter().map(|object| (*object, &self.entries[object]))
    }

    pub fn settle(&mut self, object: Object) {
        self.unsettled.remove(&object);
    }

    pub fn unsettle_all(&mut self) {
        self.unsettled = self.entries.keys().copied().collect();
    }
}
