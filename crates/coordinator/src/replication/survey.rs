//! Questions about the copies of many objects at once.
//!
//! One such question looks at every shard, and a listing asks it of thousands of outputs under the leader's lock. Nearly
//! all of those lie on the same nodes, so a [`Survey`] looks once at each arrangement of copies and remembers the answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_protocol::RunId;
use phantom_storage::Object;

use super::Replication;
use super::arrangement::{Arrangement, ArrangementId};
use super::departure::{Evidence, family_of};
use crate::ids::NodeId;
use crate::membership::{Membership, Roster, Standing};

/// Answers that hold only until replication or membership changes, so a survey is never kept beyond one event.
#[derive(Default)]
pub struct Survey {
    reachable: BTreeMap<ArrangementId, bool>,
    short_shards: BTreeMap<ArrangementId, usize>,
    absent_holders: BTreeMap<Absence, Option<BTreeSet<NodeId>>>,
    /// By arrangement, and by the departed nodes that count too.
    machines: BTreeMap<(ArrangementId, Vec<NodeId>), Arc<[String]>>,
    waits: BTreeMap<RunId, Option<String>>,
}

/// An arrangement and a family, the absent nodes that left after such an object was committed, and the evidence wanted.
type Absence = (ArrangementId, Object, Vec<NodeId>, Evidence);

impl Replication {
    /// One of these objects for each arrangement of copies among them.
    pub fn one_of_each_arrangement(&self, objects: Vec<Object>) -> Vec<Object> {
        let arranged = |object| Some((self.inventory.get(object)?.arrangement.id(), object));
        BTreeMap::from_iter(objects.into_iter().filter_map(arranged)).into_values().collect()
    }
}

impl Survey {
    /// Whether the `absent` nodes have, between them, every shard that is missing of these objects.
    pub fn is_on(
        &mut self,
        replication: &Replication,
        objects: impl IntoIterator<Item = Object>,
        absent: &[NodeId],
        evidence: Evidence,
    ) -> bool {
        let mut missing = objects.into_iter().filter(|&object| replication.is_missing(object));
        missing.all(|object| self.absent_holders(replication, object, absent, evidence).is_some())
    }

    /// Those of the `absent` nodes that have a missing shard of an object, unless there is one that none has.
    pub fn absent_holders(
        &mut self,
        replication: &Replication,
        object: Object,
        absent: &[NodeId],
        evidence: Evidence,
    ) -> Option<&BTreeSet<NodeId>> {
        let inventory = &replication.inventory;
        let entry = inventory.get(object)?;
        let later = absent.iter().copied().filter(|&node| inventory.may_have(node, entry)).collect();
        let find = |(_, family, later, _): &Absence| {
            let mut holders = BTreeSet::new();
            for (shard, _) in (0..).zip(entry.arrangement.whole()).filter(|(_, nodes)| nodes.is_empty()) {
                let has_it = |&&node: &&NodeId| inventory.has_shard(node, *family, shard, evidence);
                let mut own = later.iter().filter(has_it).peekable();
                own.peek()?;
                holders.extend(own);
            }
            Some(holders)
        };
        let absence = (entry.arrangement.id(), family_of(object, entry), later, evidence);
        self.absent_holders.entry(absence).or_insert_with_key(find).as_ref()
    }

    /// Whom the missing results on a snapshot are waited for from. They lie together, so the first speaks for all.
    pub fn wait_on(&mut self, snapshot: RunId, describe: impl FnOnce() -> Option<String>) -> Option<&str> {
        self.waits.entry(snapshot).or_insert_with(describe).as_deref()
    }

    /// As [`Replication::is_reachable`].
    pub fn is_reachable(&mut self, replication: &Replication, object: Object, roster: &Roster) -> bool {
        let Some(entry) = replication.inventory.get(object) else { return false };
        *self
            .reachable
            .entry(entry.arrangement.id())
            .or_insert_with(|| replication.is_reachable(object, roster))
    }

    /// The machines that have an output. One that may only be reconnecting is among them until its copies have been
    /// rebuilt elsewhere.
    pub fn machines_with(
        &mut self,
        replication: &Replication,
        output: Object,
        members: &Membership,
    ) -> Arc<[String]> {
        let Some(entry) = replication.inventory.get(output) else { return Arc::default() };
        let mut departed = replication.inventory.departed_holders(output).peekable();
        let still_count = departed.peek().is_some() && self.short_shards(&entry.arrangement, members) > 0;
        let key = (entry.arrangement.id(), Vec::from_iter(departed.filter(|_| still_count)));
        if let Some(known) = self.machines.get(&key) {
            return known.clone();
        }
        let holders = entry.arrangement.holders().chain(key.1.iter().copied());
        let roster = members.roster();
        let is_down = |node| {
            roster.contains(node)
                && matches!(roster.standing(node), Standing::Down | Standing::Unheard)
                && !roster.is_hung(node)
        };
        let counted = holders.filter(|&node| {
            (members.standing(node).copies_count() || is_down(node)) && !roster.process(node).spot
        });
        let machines: BTreeSet<_> = counted.map(|node| &roster.process(node).machine).collect();
        self.machines.entry(key).or_insert(machines.into_iter().cloned().collect()).clone()
    }

    /// How many of an object's shards are on too few machines, or in too few racks, whose disks answer.
    pub(super) fn short_shards(&mut self, arrangement: &Arrangement, members: &Membership) -> usize {
        let count = || arrangement.whole().iter().filter(|nodes| members.are_short(nodes)).count();
        *self.short_shards.entry(arrangement.id()).or_insert_with(count)
    }
}

impl Replication {
    /// The racks that have both copies of some shard of a snapshot, an output or a checkpoint.
    pub fn racks_with_both_copies(&self, members: &Membership) -> Vec<String> {
        let roster = members.roster();
        // While there is one rack, such copies are where they belong. Any settled object then stands for all.
        let settled = self.inventory.first_settled().filter(|_| !members.has_two_racks());
        let unsettled = self.inventory.unsettled().map(|tally| &tally.arrangement);
        let shards = unsettled.chain(settled.map(|entry| &entry.arrangement)).flat_map(|it| it.whole());
        let confined =
            shards.filter(|nodes| roster.count_racks(nodes) == 1 && roster.count_machines(nodes) > 1);
        let racks = confined.filter_map(|nodes| roster.process(nodes[0]).rack.as_ref());
        BTreeSet::from_iter(racks).into_iter().cloned().collect()
    }
}
