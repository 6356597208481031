//! Which committed objects exist, and which nodes that are up have their shards.
//!
//! The disks are the truth and this is a cache of what their nodes last said. A node that returns with an
//! old, damaged or empty disk therefore needs no special case: it is credited with what it can show.
//!
//! All outputs on one snapshot normally lie on the same nodes, so they share one [`Holdings`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use phantom_protocol::RunId;
use phantom_storage::{Object, ShardCopy, Stock};

use crate::ids::NodeId;
use crate::placement::ByShard;

/// A point in the order of commits. A node's listing says nothing of objects committed after it was asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct CommitCount(u64);

/// For each node that has any of an object, its shards and how many pieces it has of each.
type Holdings = BTreeMap<NodeId, Arc<[ShardCopy]>>;

#[derive(Default)]
pub struct Inventory {
    entries: BTreeMap<Object, Entry>,
    /// Objects whose copies may not be exactly where they belong.
    unsettled: BTreeSet<Object>,
    /// The distinct holdings of settled objects.
    shared: BTreeSet<Arc<Holdings>>,
    /// What nodes had when their sessions ended, for as long as they may only be reconnecting. It is shown
    /// to clients, and decides nothing.
    departed: BTreeMap<NodeId, BTreeSet<Object>>,
    commits: CommitCount,
}

/// The copies of one object.
pub struct Entry {
    /// The snapshot beside whose shards the object is stored.
    pub snapshot: RunId,
    /// By shard, how many pieces make a whole copy.
    pub pieces: Arc<[u32]>,
    committed: CommitCount,
    holdings: Arc<Holdings>,
    /// Whether repair has failed to join its damaged copies, as they now are, into whole ones.
    is_unjoinable: bool,
    /// Whether `holdings` have a whole copy of every shard, once someone has asked.
    has_every_shard: OnceLock<bool>,
}

/// Is equal for entries that share their holdings and pieces. It means nothing once the inventory has changed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrangement(*const Holdings, *const u32);

impl Entry {
    /// The nodes with a whole copy of each shard.
    pub fn whole(&self) -> ByShard {
        self.by_shard(|copy| self.is_complete(copy))
    }

    /// The nodes with any piece of each shard.
    pub fn whole_or_damaged(&self) -> ByShard {
        self.by_shard(|_| true)
    }

    /// The nodes with any piece of any shard.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holdings.keys().copied()
    }

    pub fn arrangement(&self) -> Arrangement {
        Arrangement(Arc::as_ptr(&self.holdings), self.pieces.as_ptr())
    }

    fn copies(&self) -> impl Iterator<Item = (NodeId, ShardCopy)> {
        self.holdings.iter().flat_map(|(&node, copies)| copies.iter().map(move |&copy| (node, copy)))
    }

    fn is_complete(&self, copy: ShardCopy) -> bool {
        copy.pieces == self.pieces[copy.shard as usize]
    }

    fn has_every_shard(&self) -> bool {
        *self.has_every_shard.get_or_init(|| {
            let mut found = vec![false; self.pieces.len()];
            for (_, copy) in self.copies() {
                found[copy.shard as usize] |= self.is_complete(copy);
            }
            !found.contains(&false)
        })
    }

    /// Whether each shard's copies have, between them, as many pieces as a whole one.
    fn has_enough_pieces(&self) -> bool {
        let mut lacking = self.pieces.to_vec();
        for (_, ShardCopy { shard, pieces }) in self.copies() {
            lacking[shard as usize] = lacking[shard as usize].saturating_sub(pieces);
        }
        lacking.iter().all(|&pieces| pieces == 0)
    }

    fn by_shard(&self, counts: impl Fn(ShardCopy) -> bool) -> ByShard {
        let mut nodes = vec![Vec::new(); self.pieces.len()];
        for (node, copy) in self.copies().filter(|&(_, copy)| counts(copy)) {
            nodes[copy.shard as usize].push(node);
        }
        nodes
    }
}

/// Replaces what one node holds.
fn set_copies(holdings: &mut Holdings, node: NodeId, copies: Arc<[ShardCopy]>) {
    if copies.is_empty() {
        holdings.remove(&node);
    } else {
        holdings.insert(node, copies);
    }
}

impl Inventory {
    /// Adds an object that is known to be whole at `holders`.
    pub fn insert(&mut self, object: Object, snapshot: RunId, pieces: Arc<[u32]>, holders: &[Vec<NodeId>]) {
        let mut by_node = BTreeMap::<NodeId, Vec<ShardCopy>>::new();
        for ((shard, nodes), &pieces) in (0..).zip(holders).zip(&*pieces) {
            nodes.iter().for_each(|&node| by_node.entry(node).or_default().push(ShardCopy { shard, pieces }));
        }
        let holdings =
            self.share(Arc::new(by_node.into_iter().map(|(node, copies)| (node, copies.into())).collect()));
        self.commits.0 += 1;
        let entry = Entry {
            snapshot,
            pieces,
            committed: self.commits,
            holdings,
            is_unjoinable: false,
            has_every_shard: OnceLock::new(),
        };
        self.entries.insert(object, entry);
        self.unsettled.insert(object);
    }

    pub fn remove(&mut self, object: Object) -> Option<Entry> {
        self.unsettled.remove(&object);
        self.entries.remove(&object)
    }

    pub fn get(&self, object: Object) -> Option<&Entry> {
        self.entries.get(&object)
    }

    pub fn commits(&self) -> CommitCount {
        self.commits
    }

    /// Takes a node's word for what it has of the objects committed by `asked`. Says whether that was news.
    pub fn update(&mut self, node: NodeId, stock: &Stock, asked: CommitCount) -> bool {
        self.departed.remove(&node);
        // Objects that shared their holdings and change alike go on sharing them. Each value keeps the old holdings
        // alive, so that the address in its key is not used again.
        let mut replacements = BTreeMap::new();
        for (&object, entry) in self.entries.iter_mut().filter(|(_, entry)| entry.committed <= asked) {
            let shards = entry.pieces.len();
            let listed = stock.shards_of(object);
            let copies = listed.iter().filter(|copy| copy.pieces > 0 && (copy.shard as usize) < shards);
            if copies.clone().eq(entry.holdings.get(&node).map_or(&[][..], |known| known)) {
                continue;
            }
            let key = (Arc::as_ptr(&entry.holdings), listed, shards);
            let (_, replacement) = replacements.entry(key).or_insert_with(|| {
                let mut holdings = Holdings::clone(&entry.holdings);
                set_copies(&mut holdings, node, copies.copied().collect());
                (entry.holdings.clone(), Arc::new(holdings))
            });
            entry.holdings = replacement.clone();
            entry.is_unjoinable = false;
            entry.has_every_shard.take();
            self.unsettled.insert(object);
        }
        !replacements.is_empty()
    }

    /// Stops counting on a node whose session has ended.
    pub fn remove_node(&mut self, node: NodeId) {
        let held = self.entries.iter().filter(|(_, entry)| entry.holdings.contains_key(&node));
        let held = held.map(|(&object, _)| object).collect();
        self.update(node, &Stock::default(), self.commits);
        self.departed.insert(node, held);
    }

    /// The nodes that had some of an object when they departed.
    pub fn departed_holders(&self, object: Object) -> impl Iterator<Item = NodeId> {
        self.departed.iter().filter(move |(_, held)| held.contains(&object)).map(|(&node, _)| node)
    }

    pub fn forget_departures(&mut self) {
        self.departed.clear();
    }

    /// Stops counting on one copy.
    pub fn remove_copy(&mut self, node: NodeId, object: Object, shard: u32) {
        let Some(entry) = self.entries.get_mut(&object) else { return };
        let Some(copies) = entry.holdings.get(&node) else { return };
        let rest = copies.iter().copied().filter(|copy| copy.shard != shard).collect();
        set_copies(Arc::make_mut(&mut entry.holdings), node, rest);
        entry.has_every_shard.take();
    }

    pub fn holds_anything(&self, node: NodeId) -> bool {
        self.entries.values().any(|entry| entry.holdings.contains_key(&node))
    }

    /// Whether some shard of the object has no whole copy on a node that is up.
    pub fn is_missing(&self, object: Object) -> bool {
        self.unsettled.contains(&object) && !self.entries[&object].has_every_shard()
    }

    /// Whether it is missing, but repair may yet make it whole from copies that rotted in different pieces.
    pub fn may_be_joined(&self, object: Object) -> bool {
        self.is_missing(object)
            && !self.entries[&object].is_unjoinable
            && self.entries[&object].has_enough_pieces()
    }

    /// Notes that the copies lack the same pieces.
    pub fn give_up_joining(&mut self, object: Object) {
        self.entries.entry(object).and_modify(|entry| entry.is_unjoinable = true);
    }

    pub fn unsettled(&self) -> impl Iterator<Item = (Object, &Entry)> {
        self.unsettled.iter().map(|object| (*object, &self.entries[object]))
    }

    /// Notes that the copies of these objects are exactly where they belong.
    pub fn settle(&mut self, objects: &[Object]) {
        for object in objects {
            self.unsettled.remove(object);
            let holdings = self.share(self.entries[object].holdings.clone());
            self.entries.entry(*object).and_modify(|entry| entry.holdings = holdings);
        }
        self.shared.retain(|holdings| Arc::strong_count(holdings) > 1);
    }

    pub fn unsettle_all(&mut self) {
        self.unsettled = self.entries.keys().copied().collect();
    }

    fn share(&mut self, holdings: Arc<Holdings>) -> Arc<Holdings> {
        if let Some(equal) = self.shared.get(&holdings) {
            return equal.clone();
        }
        self.shared.insert(holdings.clone());
        holdings
    }
}

#[cfg(test)]
mod tests {
    use phantom_storage::Holding;

    use super::*;

    #[test]
    fn outputs_on_the_same_nodes_share_their_holdings_as_nodes_come_and_go() {
        let mut inventory = Inventory::default();
        let outputs: Vec<_> = (0..100).map(|run| RunId(run).output(0)).collect();
        for &output in &outputs {
            inventory.insert(output, RunId(0), Arc::new([1]), &[vec![NodeId(0), NodeId(1)]]);
        }
        inventory.remove_node(NodeId(0));
        let stock = outputs[..50].iter().map(|&object| Holding { object, shard: 0, pieces: 1 }).collect();
        assert!(inventory.update(NodeId(2), &stock, inventory.commits()));
        assert!(!inventory.update(NodeId(2), &stock, inventory.commits()));

        let distinct: BTreeSet<_> =
            inventory.entries.values().map(|entry| Arc::as_ptr(&entry.holdings)).collect();
        assert_eq!(distinct.len(), 2);
        assert_eq!(inventory.entries[&outputs[0]].whole(), [[NodeId(1), NodeId(2)]]);
        assert_eq!(inventory.entries[&outputs[99]].whole(), [[NodeId(1)]]);
    }
}
