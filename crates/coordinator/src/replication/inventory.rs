//! Which committed objects exist, and which nodes that are up have their shards.
//!
//! The disks are the truth and this is a cache of what their nodes last said. A node that returns with an
//! old, damaged or empty disk therefore needs no special case: it is credited with what it can show.
//!
//! There may be a million objects of a thousand shards. So a node's listing or failure takes a few steps for each object that the
//! node may have, and looks at shards only once for each [`Arrangement`]. Questions about all objects go by the [`Lookups`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use phantom_protocol::{RunId, StoredSplit};
use phantom_storage::{Kind, Object, ShardCopy, Stock, Want};

use super::arrangement::{Arrangement, ArrangementId};
use super::departure::{Departure, Evidence};
use super::entry::{CommitCount, Entry};
use super::lookups::{Lookups, Tally};
use crate::ids::NodeId;
use crate::steps;

#[derive(Default)]
pub struct Inventory {
    entries: Entries,
    lookups: Lookups,
    shared: SharedArrangements,
    /// What nodes had when their sessions ended, in order, for as long as they may only be reconnecting. It is shown
    /// to clients, and decides nothing.
    departed: BTreeMap<NodeId, Vec<Object>>,
    /// For each node that is down, if this leader has heard it.
    departures: BTreeMap<NodeId, Departure>,
    commits: CommitCount,
}

#[derive(Default)]
struct Entries {
    /// Those with a part for each of a snapshot's shards, of which nearly every node has some.
    wide: BTreeMap<Object, Entry>,
    /// Those of splits, which have one shard.
    splits: BTreeMap<Object, Entry>,
}

impl Entries {
    fn get(&self, object: Object) -> Option<&Entry> {
        steps::take(1);
        if StoredSplit::names(object) { &self.splits } else { &self.wide }.get(&object)
    }

    fn get_mut(&mut self, object: Object) -> Option<&mut Entry> {
        self.map_for(object).get_mut(&object)
    }

    fn map_for(&mut self, object: Object) -> &mut BTreeMap<Object, Entry> {
        steps::take(1);
        if StoredSplit::names(object) { &mut self.splits } else { &mut self.wide }
    }

    fn len(&self) -> usize {
        self.wide.len() + self.splits.len()
    }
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

    /// Forgets an arrangement that some entries have left, if they were its last.
    fn release(&mut self, arrangement: &Arc<Arrangement>) {
        self.latest.take_if(|latest| Arc::ptr_eq(latest, arrangement));
        if Arc::strong_count(arrangement) == 2 {
            self.distinct.remove(arrangement);
        }
    }
}

impl Inventory {
    /// Adds an object that is known to be whole at `holders`.
    pub fn insert(
        &mut self,
        object: Object,
        snapshot: RunId,
        pieces: Arc<[u32]>,
        bytes: Option<u64>,
        holders: &[Vec<NodeId>],
    ) {
        self.remove(object);
        self.commits.0 += 1;
        let mut entry = Entry {
            snapshot,
            arrangement: self.shared.share(Arrangement::whole_at(holders, pieces)),
            bytes,
            is_settled: true,
            fruitless_tasks: 0,
            committed: self.commits,
            is_unjoinable: false,
        };
        self.lookups.add(object, &mut entry);
        self.entries.map_for(object).insert(object, entry);
    }

    pub fn remove(&mut self, object: Object) -> Option<Entry> {
        let mut entry = self.entries.map_for(object).remove(&object)?;
        self.lookups.remove(object, &mut entry);
        self.shared.release(&entry.arrangement);
        Some(entry)
    }

    pub fn get(&self, object: Object) -> Option<&Entry> {
        self.entries.get(object)
    }

    /// How many objects a node's listing is compared with.
    pub fn count_near(&self, node: NodeId) -> usize {
        self.entries.wide.len() + self.lookups.splits_at.get(&node).map_or(0, BTreeSet::len)
    }

    /// Those objects.
    fn near(&self, node: NodeId) -> impl Iterator<Item = (Object, &Entry)> {
        let splits = self.lookups.splits_at.get(&node).into_iter().flatten();
        let entries = splits.map(|object| (object, &self.entries.splits[object])).chain(&self.entries.wide);
        steps::counted(entries).map(|(&object, entry)| (object, entry))
    }

    pub fn commits(&self) -> CommitCount {
        self.commits
    }

    /// The objects of a listing that are not here.
    pub fn unlisted<'a>(&'a self, stock: &'a Stock) -> impl Iterator<Item = Object> {
        let mut listed = steps::counted(self.entries.wide.keys()).peekable();
        stock.objects().map(|(object, _)| object).filter(move |object| {
            while listed.next_if(|&next| next < object).is_some() {}
            // The search makes this safe even for a listing that is out of order.
            listed.peek() != Some(&object) && self.get(*object).is_none()
        })
    }

    /// Takes a node's word for what it has of the objects committed by `asked`. Says whether that was news.
    pub fn update(&mut self, node: NodeId, stock: &Stock, asked: CommitCount) -> bool {
        self.forget_departure_of(node);
        let Self { entries, lookups, shared, .. } = self;
        let mut splits = lookups.splits_at.get(&node).cloned().unwrap_or_default();
        splits.extend(stock.objects().map(|(object, _)| object).filter(|&it| StoredSplit::names(it)));
        // A stock has each of its lists of shards in one place, so two addresses are enough to find the outcome again.
        // No arrangement is dropped meanwhile.
        let mut outcomes = BTreeMap::<(ArrangementId, *const [ShardCopy]), Option<Arc<Arrangement>>>::new();
        let mut left = BTreeMap::new();
        let mut compare = |object, entry: &mut Entry, listed: &[ShardCopy]| {
            if entry.committed > asked {
                return;
            }
            let known = &entry.arrangement;
            let outcome = outcomes.entry((known.id(), listed)).or_insert_with(|| {
                let is_of_use =
                    |copy: &&ShardCopy| copy.pieces > 0 && (copy.shard as usize) < known.pieces.len();
                let copies = listed.iter().filter(is_of_use);
                copies.clone().ne(known.copies_at(node)).then(|| {
                    left.insert(known.id(), known.clone());
                    shared.share(known.with_copies(node, copies.copied().collect()))
                })
            });
            if let Some(arrangement) = outcome {
                lookups.rearrange(object, entry, arrangement.clone());
                entry.fruitless_tasks = 0;
                entry.is_unjoinable = false;
            }
        };
        let mut listing = stock.objects().peekable();
        for (&object, entry) in steps::counted(&mut entries.wide) {
            while listing.next_if(|&(next, _)| next < object).is_some() {}
            let listed = listing.next_if(|&(next, _)| next == object).map_or(&[][..], |(_, shards)| shards);
            compare(object, entry, listed);
        }
        for object in splits {
            if let Some(entry) = entries.get_mut(object) {
                compare(object, entry, stock.shards_of(object));
            }
        }
        drop(outcomes);
        left.values().for_each(|arrangement| shared.release(arrangement));
        !left.is_empty()
    }

    /// Stops counting on a node whose session has ended. If it `was_withholding`, it may have more than it has listed.
    pub fn remove_node(&mut self, node: NodeId, was_withholding: bool) {
        let near = Vec::from_iter(self.near(node));
        let departure = Departure::new(node, &near, self.commits, was_withholding);
        let held = near.iter().filter(|(_, entry)| !entry.arrangement.copies_at(node).is_empty());
        let mut held = Vec::from_iter(held.map(|&(object, _)| object));
        held.sort();
        self.update(node, &Stock::default(), self.commits);
        self.departed.insert(node, held);
        self.departures.insert(node, departure);
    }

    /// Whether a node that is down may have some of an object, which it cannot if that was committed after it left.
    pub fn may_have(&self, node: NodeId, entry: &Entry) -> bool {
        self.departures.get(&node).is_none_or(|departure| entry.committed <= departure.at)
    }

    /// Whether a node that [may have](Self::may_have) some of an object of this `family` has one shard of it.
    pub fn has_shard(&self, node: NodeId, family: Object, shard: u32, evidence: Evidence) -> bool {
        match self.departures.get(&node) {
            Some(departure) => departure.took(family, shard, evidence),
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
        let mut left = BTreeMap::new();
        for spares in spares.chunk_by(|a, b| a.object == b.object) {
            let Some(entry) = self.entries.get_mut(spares[0].object) else { continue };
            let known = &entry.arrangement;
            let shards: BTreeSet<_> = spares.iter().map(|spare| spare.shard).collect();
            let outcome = outcomes.entry((known.id(), shards)).or_insert_with_key(|(_, shards)| {
                left.insert(known.id(), known.clone());
                let rest = known.copies_at(node).iter().copied().filter(|copy| !shards.contains(&copy.shard));
                self.shared.share(known.with_copies(node, rest.collect()))
            });
            self.lookups.rearrange(spares[0].object, entry, outcome.clone());
        }
        drop(outcomes);
        left.values().for_each(|arrangement| self.shared.release(arrangement));
    }

    pub fn holds_anything(&self, node: NodeId) -> bool {
        self.near(node).any(|(_, entry)| !entry.arrangement.copies_at(node).is_empty())
    }

    /// Whether some shard of the object has no whole copy on a node that is up.
    pub fn is_missing(&self, object: Object) -> bool {
        self.get(object).is_some_and(|entry| !entry.arrangement.has_every_shard)
    }

    /// The objects of snapshots that are missing, of all or of a `range`.
    pub fn missing(&self, range: impl RangeBounds<Object>) -> impl Iterator<Item = Object> {
        steps::counted(self.lookups.missing.range(range)).copied()
    }

    /// Whether it is missing, but repair may yet make it whole from copies that rotted in different pieces.
    pub fn may_be_joined(&self, object: Object) -> bool {
        self.get(object).is_some_and(|Entry { arrangement, is_unjoinable, .. }| {
            !arrangement.has_every_shard && !is_unjoinable && arrangement.has_enough_pieces
        })
    }

    /// Notes that the copies lack the same pieces.
    pub fn give_up_joining(&mut self, object: Object) {
        if let Some(entry) = self.entries.get_mut(object) {
            entry.is_unjoinable = true;
        }
    }

    /// Notes that a task has sought a shard of the object. That is forgotten if it brings any piece. Returns how many have.
    pub fn note_sought(&mut self, object: Object) -> Option<u32> {
        let entry = self.entries.get_mut(object)?;
        entry.fruitless_tasks = entry.fruitless_tasks.saturating_add(1);
        Some(entry.fruitless_tasks)
    }

    /// The objects whose copies may not be where they belong, by arrangement and in no order.
    pub fn unsettled(&self) -> impl Iterator<Item = &Tally> {
        steps::counted(self.lookups.tallies.values())
    }

    /// One of a snapshot's own objects that is settled.
    pub fn first_settled(&self) -> Option<&Entry> {
        let of_snapshots = self.entries.wide.iter().take_while(|(object, _)| object.kind == Kind::Snapshot);
        steps::counted(of_snapshots).map(|(_, entry)| entry).find(|entry| entry.is_settled)
    }

    /// The first unsettled object, or the first `after` another.
    pub fn next_unsettled(&self, after: Option<Object>) -> Option<Object> {
        let later = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.lookups.unsettled.range(later).next().copied()
    }

    /// Notes that the copies of an object are exactly where they belong.
    pub fn settle(&mut self, object: Object) {
        if let Some(entry) = self.entries.get_mut(object) {
            self.lookups.settle(object, entry);
        }
    }

    /// Notes that an object may belong elsewhere now.
    pub fn unsettle(&mut self, object: Object) {
        if let Some(entry) = self.entries.get_mut(object) {
            self.lookups.unsettle(object, entry);
        }
    }

    pub fn unsettle_all(&mut self) {
        if self.lookups.unsettled.len() < self.entries.len() {
            let all = self.entries.wide.iter_mut().chain(&mut self.entries.splits);
            steps::counted(all).for_each(|(&object, entry)| self.lookups.unsettle(object, entry));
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
            inventory.insert(output, RunId(0), Arc::new([1]), None, &[vec![NodeId(0), NodeId(1)]]);
        }
        inventory.remove_node(NodeId(0), false);
        let stock = outputs[..50].iter().map(|&object| Holding { object, shard: 0, pieces: 1 }).collect();
        assert!(inventory.update(NodeId(2), &stock, inventory.commits()));
        assert!(!inventory.update(NodeId(2), &stock, inventory.commits()));

        assert_eq!((inventory.shared.distinct.len(), inventory.unsettled().count()), (2, 2));
        assert_eq!(inventory.get(outputs[0]).unwrap().arrangement.whole(), [[NodeId(1), NodeId(2)]]);
        assert_eq!(inventory.get(outputs[99]).unwrap().arrangement.whole(), [[NodeId(1)]]);
    }
}
