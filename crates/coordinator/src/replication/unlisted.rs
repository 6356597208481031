//! Repair of what the catalogue does not list but may yet need: the objects that only a set-aside record or a newer
//! backup refers to.
//!
//! Nothing says how many shards or pieces those have, so the fullest copy of a shard counts as whole. A shard that is on too
//! few machines is copied, and no copy is ever dropped. What a node had when it went down is remembered until the others have it
//! twice, since nothing else would show that a shard is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use phantom_storage::{Object, ShardCopy, Want};

use crate::ids::NodeId;
use crate::membership::{Copies, Membership};

/// How many copies a round may look at.
const COPIES_PER_ROUND: usize = 10_000;

#[derive(Default)]
pub struct Unlisted {
    holdings: BTreeMap<Object, BTreeMap<NodeId, Arc<[ShardCopy]>>>,
    /// The shards that were in folders for which stand-ins have joined, by the node that had them.
    left_behind: BTreeMap<Object, BTreeSet<(NodeId, u32)>>,
    /// The objects that may have too few copies.
    unsettled: BTreeSet<Object>,
    /// Those for which a round has found nothing more to fetch, since a node last listed its disk.
    beyond_repair: BTreeSet<Object>,
    /// The nodes that have not listed their disks since an object left the catalogue. They may have copies of it.
    unheard: BTreeSet<NodeId>,
    /// The last object that a round looked at, if it had no time for the rest.
    planned_up_to: Option<Object>,
}

impl Unlisted {
    /// How many objects may have too few copies.
    pub fn count_unsettled(&self) -> usize {
        self.unsettled.len()
    }

    /// Whether repair may yet add a copy.
    pub fn is_rebuilding(&self) -> bool {
        !self.unsettled.is_subset(&self.beyond_repair)
    }

    /// Whether some shard has no copy on a node that is up.
    pub fn is_anything_missing(&self) -> bool {
        !self.unsettled.is_disjoint(&self.beyond_repair)
    }

    /// Whether a node may have a copy that is still needed.
    pub fn depends_on(&self, node: NodeId) -> bool {
        self.unheard.contains(&node)
            || self.unsettled.iter().any(|object| self.holdings[object].contains_key(&node))
    }

    /// Takes a node's word for all that it has of such objects.
    pub fn update(&mut self, node: NodeId, held: BTreeMap<Object, &[ShardCopy]>) {
        self.unheard.remove(&node);
        self.beyond_repair.clear();
        self.holdings.retain(|object, holders| {
            if !held.contains_key(object) && holders.remove(&node).is_some() {
                self.unsettled.insert(*object);
            }
            let is_known = !holders.is_empty() || self.left_behind.contains_key(object);
            if !is_known {
                self.unsettled.remove(object);
            }
            is_known
        });
        // Most objects leave the same shards on a node.
        let mut shared = BTreeMap::new();
        for (object, copies) in held {
            let holders = self.holdings.entry(object).or_default();
            if holders.get(&node).is_none_or(|known| **known != *copies) {
                holders.insert(node, Arc::clone(shared.entry(copies).or_insert_with(|| copies.into())));
                self.unsettled.insert(object);
            }
        }
    }

    /// Stops counting on a node whose session has ended.
    pub fn note_absence(&mut self, node: NodeId) {
        self.unheard.remove(&node);
        let held = self.holdings.iter().filter(|(_, holders)| holders.contains_key(&node));
        self.unsettled.extend(held.map(|(&object, _)| object));
    }

    /// Remembers what a node had, before it lists a stand-in.
    pub fn note_stand_in(&mut self, node: NodeId) {
        for (&object, holders) in &self.holdings {
            for copy in holders.get(&node).into_iter().flat_map(|it| it.iter()).filter(|it| it.pieces > 0) {
                self.left_behind.entry(object).or_default().insert((node, copy.shard));
                self.unsettled.insert(object);
            }
        }
    }

    /// Stops expecting anything of a node that is leaving the cluster.
    pub fn forget(&mut self, node: NodeId) {
        self.left_behind.retain(|_, shards| {
            shards.retain(|&(holder, _)| holder != node);
            !shards.is_empty()
        });
        self.update(node, BTreeMap::new());
    }

    /// Plans nothing until these nodes have listed their disks again.
    pub fn await_listings(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.unheard.extend(nodes);
    }

    pub fn unsettle_all(&mut self) {
        self.unsettled = self.holdings.keys().copied().collect();
    }

    /// The shards that should be fetched next, each with the node that should fetch it.
    pub fn plan(&mut self, members: &Membership) -> Vec<(NodeId, Want)> {
        let mut wants = Vec::new();
        // A copy that is made for a node which is only restarting would stay for good.
        if !self.unheard.is_empty() || members.is_in_flux() {
            return wants;
        }
        let after = self.planned_up_to.take().map_or(Bound::Unbounded, Bound::Excluded);
        let is_up = |node| members.roster().session_of(node).is_some();
        let mut settled = Vec::new();
        let mut seen = 0;
        for &object in self.unsettled.range((after, Bound::Unbounded)) {
            let left_behind = self.left_behind.get(&object).into_iter().flatten();
            let mut by_shard = BTreeMap::from_iter(left_behind.map(|&(_, shard)| (shard, Vec::new())));
            for (&node, copies) in &self.holdings[&object] {
                for copy in copies.iter().filter(|copy| copy.pieces > 0) {
                    by_shard
                        .entry(copy.shard)
                        .or_default()
                        .extend(is_up(node).then_some((node, copy.pieces)));
                }
                seen += copies.len();
            }
            by_shard.retain(|_, copies| !members.are_spread(&sound_holders(copies, members)));
            wants.extend(by_shard.iter().filter_map(|(&shard, copies)| mend(object, shard, copies, members)));
            if by_shard.is_empty() {
                settled.push(object);
            } else if by_shard.values().all(Vec::is_empty) {
                self.beyond_repair.insert(object);
            } else {
                self.beyond_repair.remove(&object);
            }
            if seen >= COPIES_PER_ROUND {
                self.planned_up_to = Some(object);
                break;
            }
        }
        for object in settled {
            self.unsettled.remove(&object);
            self.left_behind.remove(&object);
            self.holdings.entry(object).and_modify(|holders| holders.retain(|&node, _| is_up(node)));
        }
        wants
    }
}

/// Of the nodes that have so many pieces of a shard, those that have it whole and can be relied on to keep it.
fn sound_holders(copies: &[(NodeId, u32)], members: &Membership) -> Vec<NodeId> {
    let most = copies.iter().map(|&(_, pieces)| pieces).max();
    let is_sound = |&&(node, pieces): &&(NodeId, u32)| {
        Some(pieces) == most
            && !members.roster().is_draining(node)
            && members.standing(node).rights().copies == Copies::Sound
    };
    copies.iter().filter(is_sound).map(|&(node, _)| node).collect()
}

/// Who should fetch a shard whose copies are too few or too close, if the ring can help now.
fn mend(
    object: Object,
    shard: u32,
    copies: &[(NodeId, u32)],
    members: &Membership,
) -> Option<(NodeId, Want)> {
    let roster = members.roster();
    let pieces = copies.iter().map(|&(_, pieces)| pieces).max()?;
    let kept = sound_holders(copies, members);
    // A damaged copy is made whole where it is. New copies are spread over the ring by their shards' numbers.
    let holders: Vec<_> = copies.iter().map(|&(node, _)| node).collect();
    let ring = members.storing_ring().ordinary_nodes();
    let in_turn = ring.iter().cycle().skip(shard as usize % ring.len().max(1)).take(ring.len());
    let mut candidates = holders.iter().filter(|&node| ring.contains(node)).chain(in_turn);
    let helps = |node: NodeId| {
        roster.count_machines(&kept) == 0 || members.are_spread(&[&kept[..], &[node]].concat())
    };
    let &node = candidates.find(|&&node| !roster.is_draining(node) && helps(node))?;
    let sources: Vec<_> = holders.iter().copied().filter(|&other| other != node).collect();
    let holders = roster.addresses(&sources);
    (!holders.is_empty()).then_some((node, Want { object, shard, pieces, holders }))
}
