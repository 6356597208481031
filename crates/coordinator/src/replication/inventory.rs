//! Which committed objects exist, and which nodes that are up have their shards.
//!
//! The disks are the truth and this is a cache of what their nodes last said. A node that returns with an
//! old, damaged or empty disk therefore needs no special case: it is credited with what it can show.
//!
//! There may be a million objects of a thousand shards. So a change takes a few steps for each object, and looks at
//! shards only once for each [`Arrangement`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use phantom_protocol::RunId;
use phantom_storage::{Object, ShardCopy, Stock, Want};

use super::arrangement::{Arrangement, ArrangementId};
use super::departure::{Departure, Evidence, family_of};
use super::entry::{CommitCount, Entry};
use crate::ids::NodeId;

#[derive(Default)]
pub struct Inventory {
    entries: BTreeMap<Object, Entry>,
    /// Objects whose copies may not be exactly where they belong.
    unsettled: BTreeSet<Object>,
    shared: SharedArrangements,
    /// What nodes had when their sessions ended, in order, for as long as they may only be reconnecting. It is shown
    /// to clients, and decides nothing.
    departed: BTreeMap<NodeId, Vec<Object>>,
    /// For each node that is down, if this leader has heard it.
    departures: BTreeMap<NodeId, Departure>,
    commits: CommitCount,
}

/// One of each arrangement that is in use.
#[derive(Default)]
struct SharedArrangements {
    distinct: BTreeSet<Arc<Arrangement>>,
    /// The last to be asked for, which is most often the next too.
    latest: Option<Arc<Arrangement>>,
}

impl SharedArrangements {
    fn share(&mut self, arrangement: Arrangement) -> Arc<Arrangement> {
        let latest = self.latest.as_ref().filter(|latest| ***latest == arrangement);
        let shared = latest.or_else(|| self.distinct.get(&arrangement)).cloned().unwrap_or_else(|| {
            let shared = Arc::new(arrangement);
            self.distinct.insert(shared.clone());
            shared
        });
        self.latest.insert(shared).clone()
    }

    fn forget_unused(&mut self) {
        self.latest = None;
        self.distinct.retain(|arrangement| Arc::strong_count(arrangement) > 1);
    }
}

impl Inventory {
    /// Adds an object that is known to be whole at `holders`.
    pub fn insert(&mut self, object: Object, snapshot: RunId, pieces: Arc<[u32]>, holders: &[Vec<NodeId>]) {
        let arrangement = self.shared.share(Arrangement::whole_at(holders, pieces));
        self.commits.0 += 1;
        let entry = Entry {
            snapshot,
            arrangement,
            fruitless_tasks: 0,
            committed: self.commits,
            is_unjoinable: false,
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

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn commits(&self) -> CommitCount {
        self.commits
    }

    /// The objects of a listing that are not here.
    pub fn unlisted<'a>(&'a self, stock: &'a Stock) -> impl Iterator<Item = Object> {
        let mut listed = self.entries.keys().peekable();
        stock.objects().map(|(object, _)| object).filter(move |object| {
            while listed.next_if(|&next| next < object).is_some() {}
            // The search makes this safe even for a listing that is out of order.
            listed.peek() != Some(&object) && !self.entries.contains_key(object)
        })
    }

    /// Takes a node's word for what it has of the objects committed by `asked`. Says whether that was news.
    pub fn update(&mut self, node: NodeId, stock: &Stock, asked: CommitCount) -> bool {
        self.forget_departure_of(node);
        let mut listing = stock.objects().peekable();
        // A stock has each of its lists of shards in one place, so two addresses are enough to find the outcome again.
        // No arrangement is dropped meanwhile.
        let mut outcomes = BTreeMap::<(ArrangementId, *const [ShardCopy]), Option<Arc<Arrangement>>>::new();
        let mut changed = Vec::new();
        for (&object, entry) in self.entries.iter_mut().filter(|(_, entry)| entry.committed <= asked) {
            while listing.next_if(|&(next, _)| next < object).is_some() {}
            let listed = listing.next_if(|&(next, _)| next == object).map_or(&[][..], |(_, shards)| shards);
            let known = &entry.arrangement;
            let outcome = outcomes.entry((known.id(), listed)).or_insert_with(|| {
                let is_of_use =
                    |copy: &&ShardCopy| copy.pieces > 0 && (copy.shard as usize) < known.pieces.len();
                let copies = listed.iter().filter(is_of_use);
                let is_news = copies.clone().ne(known.copies_at(node));
                is_news.then(|| self.shared.share(known.with_copies(node, copies.copied().collect())))
            });
            if let Some(arrangement) = outcome {
                entry.rearrange(arrangement.clone());
                changed.push(object);
            }
        }
        self.shared.forget_unused();
        if self.unsettled.len() < self.entries.len() {
            self.unsettled.extend(&changed);
        }
        !changed.is_empty()
    }

    /// Stops counting on a node whose session has ended. If it `was_withholding`, it may have more than it has listed.
    pub fn remove_node(&mut self, node: NodeId, was_withholding: bool) {
        let held = self.entries.iter().filter(|(_, entry)| !entry.arrangement.copies_at(node).is_empty());
        let departure = Departure::new(node, &self.entries, self.commits, was_withholding);
        let held = held.map(|(&object, _)| object).collect();
        self.update(node, &Stock::default(), self.commits);
        self.departed.insert(node, held);
        self.departures.insert(node, departure);
    }

    /// Whether a node that is down may have some of an object, which it cannot if that was committed after it left.
    pub fn may_have(&self, node: NodeId, entry: &Entry) -> bool {
        self.departures.get(&node).is_none_or(|departure| entry.committed <= departure.at)
    }

    /// Whether a node that [may have](Self::may_have) some of an object has one shard of it.
    pub fn has_shard(&self, node: NodeId, object: Object, shard: u32, evidence: Evidence) -> bool {
        match self.departures.get(&node) {
            Some(departure) => departure.took(family_of(object, &self.entries[&object]), shard, evidence),
            None => evidence == Evidence::Possible,
        }
    }

    /// The nodes that had some of an object when they departed.
    pub fn departed_holders(&self, object: Object) -> impl Iterator<Item = NodeId> {
        self.departed
            .iter()
            .filter(move |(_, held)| held.binary_search(&object).is_ok())
            .map(|(&node, _)| node)
    }

    pub fn forget_departure_of(&mut self, node: NodeId) {
        self.departed.remove(&node);
        self.departures.remove(&node);
    }

    pub fn forget_departures(&mut self) {
        self.departed.clear();
    }

    /// Stops counting on these copies at one node.
    pub fn remove_copies(&mut self, node: NodeId, spares: &[Want]) {
        let mut outcomes = BTreeMap::new();
        for spares in spares.chunk_by(|a, b| a.object == b.object) {
            let Some(entry) = self.entries.get_mut(&spares[0].object) else { continue };
            let known = &entry.arrangement;
            let shards: BTreeSet<_> = spares.iter().map(|spare| spare.shard).collect();
            let outcome = outcomes.entry((known.id(), shards)).or_insert_with_key(|(_, shards)| {
                let rest = known.copies_at(node).iter().copied().filter(|copy| !shards.contains(&copy.shard));
                self.shared.share(known.with_copies(node, rest.collect()))
            });
            entry.arrangement = outcome.clone();
        }
    }

    pub fn holds_anything(&self, node: NodeId) -> bool {
        self.entries.values().any(|entry| !entry.arrangement.copies_at(node).is_empty())
    }

    /// Whether some shard of the object has no whole copy on a node that is up.
    pub fn is_missing(&self, object: Object) -> bool {
        self.entries.get(&object).is_some_and(|entry| !entry.arrangement.has_every_shard)
    }

    /// Whether it is missing, but repair may yet make it whole from copies that rotted in different pieces.
    pub fn may_be_joined(&self, object: Object) -> bool {
        self.is_missing(object)
            && !self.entries[&object].is_unjoinable
            && self.entries[&object].arrangement.has_enough_pieces
    }

    /// Notes that the copies lack the same pieces.
    pub fn give_up_joining(&mut self, object: Object) {
        self.entries.entry(object).and_modify(|entry| entry.is_unjoinable = true);
    }

    /// Notes that a task has sought a shard of the object. That is forgotten if it brings any piece. Returns how many have.
    pub fn note_sought(&mut self, object: Object) -> Option<u32> {
        let entry = self.entries.get_mut(&object)?;
        entry.fruitless_tasks = entry.fruitless_tasks.saturating_add(1);
        Some(entry.fruitless_tasks)
    }

    pub fn unsettled(&self) -> impl Iterator<Item = (Object, &Entry)> {
        self.unsettled.iter().map(|object| (*object, &self.entries[object]))
    }

    /// Whether the copies of an object that is listed are known to be where they belong.
    pub fn is_settled(&self, object: Object) -> bool {
        !self.unsettled.contains(&object)
    }

    pub fn first_settled(&self) -> Option<&Entry> {
        self.entries.iter().find(|(object, _)| !self.unsettled.contains(object)).map(|(_, entry)| entry)
    }

    /// The first unsettled object, or the first `after` another.
    pub fn next_unsettled(&self, after: Option<Object>) -> Option<Object> {
        self.unsettled
            .range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .next()
            .copied()
    }

    /// Notes that the copies of an object are exactly where they belong.
    pub fn settle(&mut self, object: Object) {
        self.unsettled.remove(&object);
    }

    /// Notes that an object may belong elsewhere now.
    pub fn unsettle(&mut self, object: Object) {
        self.unsettled.extend(self.entries.contains_key(&object).then_some(object));
    }

    pub fn unsettle_all(&mut self) {
        if self.unsettled.len() < self.entries.len() {
            self.unsettled = self.entries.keys().copied().collect();
        }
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
        inventory.remove_node(NodeId(0), false);
        let stock = outputs[..50].iter().map(|&object| Holding { object, shard: 0, pieces: 1 }).collect();
        assert!(inventory.update(NodeId(2), &stock, inventory.commits()));
        assert!(!inventory.update(NodeId(2), &stock, inventory.commits()));

        let distinct: BTreeSet<_> = inventory.entries.values().map(|entry| entry.arrangement.id()).collect();
        assert_eq!(distinct.len(), 2);
        assert_eq!(inventory.entries[&outputs[0]].arrangement.whole(), [[NodeId(1), NodeId(2)]]);
        assert_eq!(inventory.entries[&outputs[99]].arrangement.whole(), [[NodeId(1)]]);
    }
}
