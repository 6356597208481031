//! Replication: where the copies of committed objects are, where they belong, and closing the gap.
//!
//! The [inventory] caches what the nodes say is on their disks. [`placement`] says which nodes are each shard's
//! *replicas*, which also store that shard's part of every checkpoint and output. [Repair](repair) compares the two.
//! Each node has at most one repair task at a time, and answers it with a listing of its whole disk. That one loop
//! serves failure, bit rot, an old or empty disk, a new node and a drain alike.

mod arrangement;
mod departure;
mod entry;
mod inventory;
mod lookups;
mod repair;
mod segments;
mod shared;
mod survey;
mod unlisted;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use phantom_format::graph::Series;
use phantom_protocol::{Answer, Fault, Haste, Order, RunId};
use phantom_storage::{Object, Stock};

pub use self::departure::Evidence;
use self::entry::{CommitCount, Entry};
use self::inventory::Inventory;
use self::lookups::Tally;
use self::repair::{PlannedTask, RepairPlan, is_body};
use self::shared::{NO_SNAPSHOT, Shared};
pub use self::survey::Survey;
use self::unlisted::Unlisted;
use crate::context::Context;
use crate::ids::NodeId;
use crate::membership::{Membership, Roster};
use crate::placement::{self, ByShard, DiskRoom};
use crate::tables::records::SnapshotRecord;

/// How often a node lists its disk when nothing prompts it. That is what finds garbage.
const LISTING_INTERVAL: Duration = Duration::from_secs(20);
/// It is rarer if the listings of all nodes have so many objects that comparing them would keep the leader busy.
const IDLE_PER_LISTED_OBJECT: Duration = Duration::from_micros(2);
/// How long a node is left alone after a task that failed.
const BACKOFF: Duration = Duration::from_secs(1);
/// A round is followed by a pause for each of its steps, and for each object of each listing that it has asked for, so
/// that repair cannot take over the leader.
const PAUSE_PER_STEP: Duration = Duration::from_micros(2);
const PAUSE_PER_LISTED_OBJECT: Duration = Duration::from_nanos(100);
/// A round gives out no further task once the listings that will answer its tasks come to so many objects.
const LISTED_OBJECTS_PER_ROUND: usize = 4_000_000;

#[derive(Default)]
pub struct Replication {
    inventory: Inventory,
    unlisted: Unlisted,
    snapshots: BTreeMap<RunId, Sharding>,
    shared: BTreeMap<Object, Shared>,
    /// By object of a segment, the snapshots that list it.
    segment_listers: BTreeMap<Object, BTreeSet<RunId>>,
    /// Whether the ring has changed under those, and they have yet to be placed on it.
    must_place_splits: bool,
    /// What the copies that have been placed on the present ring leave free, once there are any.
    room: Option<DiskRoom>,
    /// Where the loads that have previews are storing them. Repair leaves those alone.
    previews: BTreeMap<RunId, Preview>,
    /// For each node that is up.
    workers: BTreeMap<NodeId, RepairWorker>,
    next_round_at: Duration,
    /// The last object that a round looked at, if it had no time for the rest.
    planned_up_to: Option<Object>,
}

/// What the objects that are stored beside one snapshot have in common.
struct Sharding {
    /// One piece for each shard, which is what an output or a checkpoint has.
    single_pieces: Arc<[u32]>,
    /// What one copy takes, without the splits and the segments.
    own_bytes: u64,
    /// An object of each of its segments, and what a copy of that segment takes.
    segment_bytes: Vec<(Object, u64)>,
    /// Where the shards belong on the present ring, once someone has asked.
    replicas: Option<Arc<ByShard>>,
    /// The objects that its jobs read, ascending. Once it has been removed, that is only its ids.
    needed: Vec<Object>,
}

impl Sharding {
    /// What one copy takes, without the splits.
    fn bytes(&self) -> u64 {
        self.own_bytes + self.segment_bytes.iter().map(|(_, bytes)| bytes).sum::<u64>()
    }
}

struct Preview {
    holders: Arc<ByShard>,
    /// Where its jobs store on the present ring, once someone has asked. Its load may be waiting for a holder that has left that.
    replicas: Option<Arc<ByShard>>,
}

/// One node's part in repair.
struct RepairWorker {
    /// When the task that it is doing was ordered.
    busy_since: Option<CommitCount>,
    /// The objects of which that task seeks a shard.
    sought: BTreeSet<Object>,
    /// Those of which it seeks one that is whole nowhere.
    joining: BTreeSet<Object>,
    /// The objects that it has found damaged, until it has listed its disk again.
    spoilt: BTreeSet<Object>,
    /// Its last task, if that brought nothing and the node has not seen every other object since.
    failure: Option<Failure>,
    backoff_until: Duration,
    next_listing_at: Duration,
    /// Its rotten packs, if nothing seemed to lack a copy when it listed them.
    proposed_discard: Option<ProposedDiscard>,
    /// Two nodes that fail to discard their packs must not keep each other listing.
    next_proposal_at: Duration,
}

struct ProposedDiscard {
    packs: Vec<u64>,
    /// The nodes that have not listed their disks since, or have met damage after that. They may have lost a copy.
    unheard: BTreeSet<NodeId>,
}

/// If a sweep over the objects takes several rounds, a node that seeks the same things in vain could be busy with them
/// whenever the turn of the others comes. So it first sits through a whole sweep for those.
struct Failure {
    /// How often the task's objects had been sought in vain, at least.
    fruitless_tasks: u32,
    /// How many sweeps have yet to end while it is idle. It may have missed most of the first.
    sweeps_left: u8,
}

/// Questions.
impl Replication {
    /// Whether an object has been committed, and not discarded since.
    pub fn lists(&self, object: Object) -> bool {
        self.inventory.get(object).is_some()
    }

    /// The objects on a disk of which that is not so.
    pub fn unlisted<'a>(&'a self, stock: &'a Stock) -> impl Iterator<Item = Object> {
        self.inventory.unlisted(stock)
    }

    /// The nodes with a whole copy of each shard of an object, if it is listed or is part of a preview.
    pub fn holders(&self, object: Object) -> Option<ByShard> {
        let of_preview = || self.previews.get(&RunId(object.run)).map(|preview| preview.holders.to_vec());
        self.inventory.get(object).map(|entry| entry.arrangement.whole()).or_else(of_preview)
    }

    /// The same for one shard of each of some stored objects.
    pub fn holders_of_shard(&self, objects: &[Object], shard: u32) -> Vec<Vec<NodeId>> {
        let mut known = BTreeMap::new();
        let holders = |&object: &Object| {
            let Some(Entry { arrangement, .. }) = self.inventory.get(object) else { return Vec::new() };
            known
                .entry(arrangement.id())
                .or_insert_with(|| arrangement.whole().swap_remove(shard as usize))
                .clone()
        };
        objects.iter().map(holders).collect()
    }

    /// The nodes with a whole copy of each shard of a snapshot: of its body or, once that is removed, of its ids.
    pub fn snapshot_holders(&self, snapshot: RunId) -> ByShard {
        self.holders(snapshot.body()).or_else(|| self.holders(snapshot.ids())).expect("a snapshot has ids")
    }

    /// Whether other nodes can get at every shard of an object. A [`Survey`] answers that for many.
    pub fn is_reachable(&self, object: Object, roster: &Roster) -> bool {
        self.holders(object)
            .is_some_and(|holders| holders.iter().all(|nodes| !roster.addresses(nodes).is_empty()))
    }

    /// Whether some shard of an object has no whole copy on a node that is up.
    pub fn is_missing(&self, object: Object) -> bool {
        self.inventory.is_missing(object)
    }

    /// Whether an object is missing, and neither repair nor a node that is reconnecting is about to change that.
    pub fn is_lost(&self, object: Object, members: &Membership) -> bool {
        self.is_missing(object) && !self.inventory.may_be_joined(object) && !members.is_in_flux()
    }

    /// Whether an object is missing, but repair may yet make it whole from damaged copies.
    pub fn may_be_joined(&self, object: Object) -> bool {
        self.inventory.may_be_joined(object)
    }

    pub fn lacks_shards(&self, snapshot: RunId) -> bool {
        self.missing_of(snapshot).next().is_some()
    }

    /// Whether a snapshot lacks shards, all of which repair may yet join from damaged copies.
    pub fn is_mending(&self, snapshot: RunId) -> bool {
        self.lacks_shards(snapshot)
            && self.missing_of(snapshot).all(|object| self.inventory.may_be_joined(object))
    }

    /// How many shards of snapshots and outputs are on too few machines, or in one rack while two are up.
    pub fn under_replicated(&self, members: &Membership) -> u64 {
        let mut survey = Survey::default();
        let listed = self.unsettled_data().map(|it| it.data * survey.short_shards(&it.arrangement, members));
        (listed.sum::<usize>() + self.unlisted.count_unsettled()) as u64
    }

    /// Whether every shard of an object is whole on two machines now, and in two racks if two can store. After a
    /// report of damage to it, that is not known until the next listing.
    pub fn is_durable(&self, object: Object, members: &Membership) -> bool {
        self.inventory
            .get(object)
            .is_some_and(|entry| entry.is_settled || entry.arrangement.is_spread(members))
            && self.workers.values().all(|worker| !worker.spoilt.contains(&object))
    }

    /// Whether that holds of all snapshots and outputs, so that nothing is needed of a node that is down.
    pub fn is_all_durable(&self, members: &Membership) -> bool {
        self.workers.values().all(|worker| worker.spoilt.is_empty())
            && self.unlisted.count_unsettled() == 0
            && self.unsettled_data().all(|tally| tally.arrangement.is_spread(members))
    }

    /// Whether some shard of a snapshot or an output has a whole copy, and lacks the other.
    pub fn is_rebuilding(&self, members: &Membership) -> bool {
        self.unsettled_data()
            .flat_map(|tally| tally.arrangement.whole())
            .any(|nodes| !nodes.is_empty() && !members.are_spread(&nodes))
            || self.unlisted.is_rebuilding()
    }

    /// Whether some shard of a snapshot or an output has no whole copy.
    pub fn is_anything_missing(&self) -> bool {
        self.unsettled_data().any(|tally| !tally.arrangement.has_every_shard)
    }

    /// Whether a node has a copy of anything that is kept, or is at a task that may bring it one.
    pub fn depends_on(&self, node: NodeId) -> bool {
        self.workers.get(&node).is_some_and(|worker| {
            worker.busy_since.is_some()
                || self.inventory.holds_anything(node)
                || self.unlisted.depends_on(node)
        })
    }

    /// Whether some shard has no copy, of what the catalogue does not list.
    pub fn is_anything_unlisted_missing(&self) -> bool {
        self.unlisted.is_anything_missing()
    }

    /// Whether a node's task is to fetch something.
    pub fn is_fetching(&self, node: NodeId) -> bool {
        self.workers.get(&node).is_some_and(|worker| !worker.sought.is_empty())
    }

    /// Whether a node has, or went down with, something that the catalogue does not list and that has too few copies.
    pub fn needs_unlisted_of(&self, node: NodeId) -> bool {
        self.unlisted.depends_on(node)
    }

    /// The snapshots and outputs whose copies may not be where they belong.
    fn unsettled_data(&self) -> impl Iterator<Item = &Tally> {
        self.inventory.unsettled().filter(|tally| tally.data > 0)
    }

    /// Whether some node is fetching copies, which takes memory there and at their holders.
    pub fn is_copying(&self) -> bool {
        self.workers.values().any(|worker| !worker.sought.is_empty())
    }

    pub fn is_repair_due(&self, now: Duration) -> bool {
        now >= self.next_round_at
    }
}

/// Changes.
impl Replication {
    /// Lists a snapshot, each of whose objects is known to be whole at its `holders`.
    pub fn add_snapshot<'a>(
        &mut self,
        record: &SnapshotRecord,
        holders: impl Fn(Object) -> &'a [Vec<NodeId>],
    ) {
        let id = record.id();
        self.remove_preview(id);
        let shards = &record.shape.shards;
        self.hold_segments(record, &holders);
        for (object, pieces) in record.series() {
            if (object == id.ids() || !record.removed) && !self.segment_listers.contains_key(&object) {
                self.inventory.insert(object, id, pieces.into(), None, holders(object));
            }
        }
        record.splits.objects().for_each(|split| self.hold(&split));
        let mut needed = if record.removed { vec![id.ids()] } else { record.shape.read_objects() };
        needed.extend(record.splits.objects().map(|split| split.object()));
        needed.sort();
        let single_pieces = vec![1; shards.len()].into();
        let segment_bytes = Vec::from_iter(record.segments().map(|it| (it.id.objects()[0], it.bytes)));
        let shared = record.splits.bytes() + segment_bytes.iter().map(|it| it.1).sum::<u64>();
        let own_bytes = record.bytes_kept().saturating_sub(shared);
        self.snapshots
            .insert(id, Sharding { single_pieces, own_bytes, segment_bytes, replicas: None, needed });
    }

    /// Notes that only the ids of a snapshot are needed from now on.
    pub fn note_removal(&mut self, id: RunId, roster: &Roster, cx: &mut Context) {
        self.snapshots.entry(id).and_modify(|sharding| sharding.needed = vec![id.ids()]);
        // A node drops what it has made of a snapshot when it is told to delete any series of that. If the body lives on as a
        // segment, it is told of the series that such a snapshot never has.
        let holders = self.inventory.get(id.body()).into_iter().flat_map(|entry| entry.arrangement.holders());
        for session in holders.filter_map(|node| roster.session_of(node)) {
            cx.delete_after_commit(session, id.series(Series::Blocks));
        }
    }

    /// Notes where a load that is under way has stored its topology.
    pub fn add_preview(&mut self, snapshot: RunId, holders: Arc<ByShard>) {
        self.previews.insert(snapshot, Preview { holders, replicas: None });
    }

    pub fn remove_preview(&mut self, snapshot: RunId) {
        self.previews.remove(&snapshot);
    }

    /// Lists an output or a checkpoint on a snapshot, which is known to be whole at `holders`.
    pub fn add(&mut self, object: Object, snapshot: RunId, holders: &[Vec<NodeId>]) {
        self.inventory.insert(
            object,
            snapshot,
            self.snapshots[&snapshot].single_pieces.clone(),
            None,
            holders,
        );
    }

    /// The same for the output of which this is the `answer`.
    pub fn add_output(&mut self, object: Object, snapshot: RunId, answer: &Answer, holders: &[Vec<NodeId>]) {
        let pieces = match &answer.pieces[..] {
            [] => self.snapshots[&snapshot].single_pieces.clone(),
            pieces => pieces.into(),
        };
        self.inventory.insert(
            object,
            snapshot,
            pieces,
            Some(answer.bytes).filter(|&bytes| bytes > 0),
            holders,
        );
    }

    /// Stops listing an object, and has its holders delete it once the catalogue no longer refers to it.
    pub fn discard(&mut self, object: Object, roster: &Roster, cx: &mut Context) {
        let Some(entry) = self.inventory.remove(object) else { return };
        for session in entry.arrangement.holders().filter_map(|node| roster.session_of(node)) {
            cx.delete_after_commit(session, object);
        }
        if object == entry.snapshot.ids() {
            self.snapshots.remove(&entry.snapshot);
        }
    }

    /// Stops listing an object, but leaves it on the disks.
    pub fn unlist(&mut self, object: Object) {
        self.inventory.remove(object);
        self.unlisted.await_listings(self.workers.keys().copied());
        self.request_all_listings();
    }

    /// Notes that a node's next listing is not of the folder that it had.
    pub fn note_stand_in(&mut self, node: NodeId) {
        self.unlisted.note_stand_in(node);
    }

    /// Takes in which objects of a node's `stock` are not listed, but must be kept and so repaired.
    pub fn note_unlisted(&mut self, node: NodeId, stock: &Stock, objects: &[Object]) {
        self.unlisted.update(node, objects.iter().map(|&object| (object, stock.shards_of(object))).collect());
    }

    /// Where a snapshot's shards belong. A ring with too few machines, which must have one, has one copy of each.
    pub fn replicas(&mut self, snapshot: RunId, members: &Membership) -> Arc<ByShard> {
        let copies = members.copies().min(members.ring().machines());
        if let Some(Preview { holders, replicas }) = self.previews.get_mut(&snapshot) {
            let place = || Arc::new(placement::replicas(holders, members.storing_ring(), copies));
            return replicas.get_or_insert_with(place).clone();
        }
        if let Some(known) = &self.snapshots[&snapshot].replicas {
            return known.clone();
        }
        let holders = self.snapshot_holders(snapshot);
        let Sharding { own_bytes, segment_bytes, .. } = &self.snapshots[&snapshot];
        let beside =
            segment_bytes.iter().filter(|&&(object, _)| self.listers(object).next_back() == Some(snapshot));
        let shard_bytes =
            (own_bytes + beside.map(|(_, bytes)| bytes).sum::<u64>()) / holders.len().max(1) as u64;
        let room = self.room.get_or_insert_with(|| members.roster().disk_room());
        let sharding = self.snapshots.get_mut(&snapshot).expect("the snapshot is listed");
        let replicas =
            placement::replicas_within(&holders, members.storing_ring(), copies, shard_bytes, room);
        sharding.replicas.insert(Arc::new(replicas)).clone()
    }

    pub fn note_ring_change(&mut self) {
        self.snapshots.values_mut().for_each(|sharding| sharding.replicas = None);
        self.previews.values_mut().for_each(|preview| preview.replicas = None);
        self.shared.values_mut().for_each(|shared| shared.replicas = None);
        self.must_place_splits = !self.shared.is_empty();
        self.room = None;
        self.inventory.unsettle_all();
        self.unlisted.unsettle_all();
    }

    /// Credits a node that has just joined with what is on its disk.
    pub fn add_node(&mut self, node: NodeId, stock: &Stock, now: Duration) {
        let worker = RepairWorker {
            busy_since: None,
            sought: BTreeSet::new(),
            joining: BTreeSet::new(),
            spoilt: BTreeSet::new(),
            failure: None,
            backoff_until: now,
            next_listing_at: now + LISTING_INTERVAL,
            proposed_discard: None,
            next_proposal_at: now,
        };
        self.workers.insert(node, worker);
        self.inventory.update(node, stock, self.inventory.commits());
    }

    pub fn remove_node(&mut self, node: NodeId, was_withholding: bool) {
        self.workers.remove(&node);
        self.inventory.remove_node(node, was_withholding);
        self.unlisted.note_absence(node);
    }

    /// Stops expecting anything of a node that is leaving the cluster.
    pub fn forget_node(&mut self, node: NodeId) {
        if self.workers.remove(&node).is_some() {
            self.inventory.update(node, &Stock::default(), self.inventory.commits());
        }
        self.inventory.forget_departure_of(node);
        self.unlisted.forget(node);
    }

    /// Stops showing clients the copies of nodes that are down.
    pub fn forget_departures(&mut self) {
        self.inventory.forget_departures();
    }

    /// Has a node list its disk as soon as it is idle.
    pub fn request_listing(&mut self, node: NodeId) {
        self.workers.entry(node).and_modify(|worker| worker.next_listing_at = Duration::ZERO);
    }

    pub fn request_all_listings(&mut self) {
        self.workers.values_mut().for_each(|worker| worker.next_listing_at = Duration::ZERO);
    }

    /// Takes in that a node's last listing is out of date.
    pub fn note_damage(&mut self, node: NodeId) {
        self.proposed_discards().for_each(|proposal| _ = proposal.unheard.insert(node));
        self.request_listing(node);
    }

    /// Stops relying on a node's copies of these objects until it has listed them again.
    pub fn note_spoilt(&mut self, node: NodeId, objects: &BTreeSet<Object>) {
        self.workers.entry(node).and_modify(|worker| worker.spoilt.extend(objects));
        self.note_damage(node);
    }

    /// Has all other nodes list their disks before a node's rotten packs are discarded, unless that is under way for some.
    pub fn propose_discard(&mut self, node: NodeId, packs: &[u64], now: Duration) {
        let unheard = BTreeSet::from_iter(self.workers.keys().copied().filter(|&other| other != node));
        let is_due =
            |worker: &&mut RepairWorker| worker.proposed_discard.is_none() && now >= worker.next_proposal_at;
        let Some(worker) = self.workers.get_mut(&node).filter(is_due) else { return };
        worker.next_proposal_at = now + LISTING_INTERVAL / 2;
        worker.proposed_discard = Some(ProposedDiscard { packs: packs.to_vec(), unheard: unheard.clone() });
        unheard.into_iter().for_each(|other| self.request_listing(other));
    }

    /// Takes the proposals for which every node whose copies count has listed its disk.
    pub fn take_due_discards(&mut self, roster: &Roster) -> Vec<(NodeId, Vec<u64>)> {
        let counts = |&node: &NodeId| roster.session_of(node).is_some() && !roster.is_hung(node);
        let due = self.workers.iter_mut().filter_map(|(&node, worker)| {
            let proposal =
                worker.proposed_discard.take_if(|proposal| !proposal.unheard.iter().any(counts))?;
            Some((node, proposal.packs))
        });
        due.collect()
    }

    fn proposed_discards(&mut self) -> impl Iterator<Item = &mut ProposedDiscard> {
        self.workers.values_mut().filter_map(|worker| worker.proposed_discard.as_mut())
    }

    /// Gives each idle node whatever there is for it to do. Commits wait for the `awaited` objects, which come first.
    /// Loads have been told where the objects are that are `in_use`, so only a draining node drops a spare copy of those.
    pub fn repair(
        &mut self,
        members: &Membership,
        in_use: &BTreeMap<Object, Haste>,
        awaited: &BTreeSet<Object>,
        cx: &mut Context,
    ) {
        let now = cx.now();
        let roster = members.roster();
        let idle = self
            .workers
            .iter()
            .filter(|(_, worker)| worker.busy_since.is_none() && now >= worker.backoff_until);
        let answers = |node: &NodeId| !roster.is_mute(*node) && !members.bypassed().contains(node);
        let mut plan = RepairPlan::new(idle.map(|(&node, _)| node).filter(answers), awaited.clone());
        let has_enough_machines = members.too_few_machines().is_none();
        // Nothing else is moved for a silent machine, which may yet speak.
        let repairs_all = members.bypassed().is_empty();
        // Even one machine can save what is only on disks that hang or rot.
        if has_enough_machines || (members.has_unreliable_disks() && members.ring().machines() > 0) {
            awaited.iter().for_each(|&object| self.plan_repair(object, &mut plan, members));
            if repairs_all {
                let begins_sweep = self.planned_up_to.is_none();
                self.plan_repairs(&mut plan, members, in_use);
                self.put_off_failures(&mut plan, begins_sweep);
            }
        }
        if has_enough_machines && repairs_all {
            plan.add_unlisted(self.unlisted.plan(members));
        }
        let planning = PAUSE_PER_STEP * plan.steps() as u32;
        // Not all may get their task, so those whose last one is the oldest go first.
        let mut tasks = Vec::from_iter(plan.into_tasks());
        for (_, planned) in tasks.iter_mut().filter(|(node, _)| !roster.is_draining(*node)) {
            planned.task.drop.retain(|spare| !in_use.contains_key(&spare.object));
        }
        tasks.sort_by_key(|(node, _)| self.workers[node].next_listing_at);
        let mut listed_objects = 0;
        for (node, planned) in tasks {
            if listed_objects < LISTED_OBJECTS_PER_ROUND && self.assign(node, planned, roster, cx) {
                listed_objects += self.inventory.count_near(node);
            }
        }
        self.next_round_at = now + planning + PAUSE_PER_LISTED_OBJECT * listed_objects as u32;
    }

    /// Takes in the listing with which a node ends its task. Returns the task's fault, if it is one that counts.
    pub fn finish_task(
        &mut self,
        node: NodeId,
        stock: &Stock,
        fault: Option<Fault>,
        cx: &mut Context,
    ) -> Option<Fault> {
        // If another listing has been requested meanwhile, this one may be too old.
        if self.workers.get(&node)?.next_listing_at > Duration::ZERO {
            self.proposed_discards().for_each(|proposal| _ = proposal.unheard.remove(&node));
            self.workers.get_mut(&node)?.spoilt.clear();
        }
        let worker = self.workers.get_mut(&node)?;
        let asked = worker.busy_since.take()?;
        let joining = std::mem::take(&mut worker.joining);
        let sought = std::mem::take(&mut worker.sought);
        let least = sought.into_iter().filter_map(|object| self.inventory.note_sought(object)).min();
        let made_progress = self.inventory.update(node, stock, asked);
        worker.failure = least
            .filter(|_| !made_progress)
            .map(|fruitless_tasks| Failure { fruitless_tasks, sweeps_left: 2 });
        if made_progress {
            cx.wake_scheduler();
        } else if matches!(fault, Some(Fault::Unreadable(_))) {
            joining.into_iter().for_each(|object| self.inventory.give_up_joining(object));
        }
        // A task also fails because one of its objects was deleted meanwhile, which is no reason to pause.
        let fault = fault.filter(|fault| !made_progress || matches!(fault, Fault::Disk(..)))?;
        worker.backoff_until = cx.now() + BACKOFF;
        Some(fault)
    }

    fn plan_repairs(
        &mut self,
        plan: &mut RepairPlan,
        members: &Membership,
        in_use: &BTreeMap<Object, Haste>,
    ) {
        let mut latest = self.planned_up_to.take();
        while let Some(object) = self.inventory.next_unsettled(latest) {
            if plan.is_full() {
                self.planned_up_to = latest;
                return;
            }
            latest = Some(object);
            if plan.awaits(object) {
                continue;
            }
            if in_use.get(&object) >= Some(&Haste::CopiesLast) && self.shared[&object].listers == 1 {
                // Only that load needs it, and could read it again.
                continue;
            }
            self.plan_repair(object, plan, members);
        }
    }

    fn plan_repair(&mut self, object: Object, plan: &mut RepairPlan, members: &Membership) {
        let Some(&Entry { snapshot, .. }) = self.inventory.get(object) else { return };
        let snapshot = self.listers(object).next_back().unwrap_or(snapshot);
        if let Some(Sharding { replicas: None, single_pieces, .. }) = self.snapshots.get(&snapshot) {
            plan.note_placement(single_pieces.len());
        }
        let replicas = if snapshot == NO_SNAPSHOT {
            plan.note_placement(if self.must_place_splits { self.shared.len() } else { 1 });
            Arc::new(vec![self.split_replicas(object, members)])
        } else {
            self.replicas(snapshot, members)
        };
        let entry = self.inventory.get(object).expect("it is listed");
        // No body is larger than its snapshot.
        let of_snapshot = || self.snapshots.get(&snapshot).filter(|_| is_body(object)).map(Sharding::bytes);
        if plan.add(object, entry, entry.bytes.or_else(of_snapshot), &replicas, members) {
            self.inventory.settle(object);
        }
    }

    /// Keeps each idle node from what it has just failed at, unless this round has looked at everything.
    fn put_off_failures(&mut self, plan: &mut RepairPlan, begins_sweep: bool) {
        let ends_sweep = self.planned_up_to.is_none();
        for (node, worker) in &mut self.workers {
            let (Some(failure), Some(planned)) = (&mut worker.failure, plan.task_of(*node)) else { continue };
            if !(begins_sweep && ends_sweep) {
                planned.too_fruitless = Some(failure.fruitless_tasks);
            }
            failure.sweeps_left -= u8::from(ends_sweep);
            worker.failure.take_if(|failure| failure.sweeps_left == 0);
        }
    }

    /// Says whether there was anything to order.
    fn assign(&mut self, node: NodeId, planned: PlannedTask, roster: &Roster, cx: &mut Context) -> bool {
        let PlannedTask { task, joining, .. } = planned;
        let interval = LISTING_INTERVAL
            .max(IDLE_PER_LISTED_OBJECT * self.inventory.count_near(node) as u32 * self.workers.len() as u32);
        let worker = self.workers.get_mut(&node).expect("the node is up");
        if task.drop.is_empty() && task.fetch.is_empty() && cx.now() < worker.next_listing_at {
            return false;
        }
        worker.busy_since = Some(self.inventory.commits());
        worker.sought = task.fetch.iter().map(|want| want.object).collect();
        worker.joining = joining;
        worker.next_listing_at = cx.now() + interval;
        self.inventory.remove_copies(node, &task.drop);
        let session = roster.session_of(node).expect("the node is up");
        if task.drop.is_empty() {
            cx.send(session, Order::Repair(task));
        } else {
            cx.send_after_commit(session, Order::Repair(task));
        }
        true
    }
}
