//! Plans one round of repair: what each idle node should fetch, and which spare copies it should drop.
//!
//! A round holds the leader's lock, so it takes in objects only until it has done a fixed amount of work. The next round
//! goes on from there.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use phantom_protocol::{RepairTask, RunId};
use phantom_storage::{Kind, Object, Want};
use phantom_transport::Address;

use super::arrangement::{Arrangement, ArrangementId};
use super::entry::Entry;
use crate::ids::NodeId;
use crate::membership::{Membership, Standing};
use crate::placement::ByShard;

/// A task fetches about so many bytes of bodies, and as many of other objects. That bounds how stale it can grow while it is
/// carried out. It ends with a listing of the whole disk, so it must not be much smaller.
const BYTES_PER_TASK: u64 = 256 << 20;
/// What a shard is taken to weigh at most, so that a task has as many as a node copies at once, and at least for each of its pieces.
const MOST_WEIGHT: u64 = BYTES_PER_TASK / 4;
const LEAST_WEIGHT_OF_A_PIECE: u64 = 32 << 10;
/// And if its size is not known, unless it is a body's.
const USUAL_WEIGHT: u64 = 256 << 10;
/// A spare copy is dropped only after the replicas have read theirs back, which a missing copy must not wait for.
/// A few are dropped all the same, in case room is what the disk lacks.
const DROPS_BESIDE_FETCHES: usize = 16;
/// Otherwise a task may drop so many, whatever they weigh.
const LEAST_DROPS_PER_TASK: usize = 256;

/// How many objects and shards a round may look at.
const STEPS_PER_ROUND: usize = 30_000;
/// So many steps for each shard are charged for finding where a snapshot belongs.
const STEPS_TO_PLACE: usize = 4;

/// Whether an object is a snapshot's topology and properties or its edge columns, which are far larger than anything else.
pub fn is_body(object: Object) -> bool {
    object.kind == Kind::Snapshot && object != RunId(object.run).ids()
}

/// What a shard of so many `pieces` and `bytes` adds to a task.
fn weight(object: Object, pieces: u32, bytes: Option<u64>) -> u64 {
    let guess = if is_body(object) { MOST_WEIGHT } else { USUAL_WEIGHT };
    bytes.unwrap_or(guess).max(u64::from(pieces) * LEAST_WEIGHT_OF_A_PIECE).min(MOST_WEIGHT)
}

/// A shard's replicas, with a node that sits out and has a `whole` copy in place of one that would have to fetch it. That
/// copy is as safe as any. Moving all of a machine's would load the others when they are already short of one, and might
/// fill their disks in turn.
fn keeping_sound_copies(replicas: &[NodeId], whole: &[NodeId], members: &Membership) -> Vec<NodeId> {
    let mut replicas = replicas.to_vec();
    for &holder in whole.iter().filter(|&&node| members.holds_while_sitting_out(node)) {
        let with_it_at = |position: usize| {
            let mut changed = replicas.clone();
            changed[position] = holder;
            changed
        };
        let lacking = (0..replicas.len()).filter(|&position| !whole.contains(&replicas[position]));
        if let Some(changed) = lacking.map(with_it_at).find(|nodes| members.are_spread(nodes)) {
            replicas = changed;
        }
    }
    replicas
}

/// One node's share of a round.
#[derive(Default)]
pub struct PlannedTask {
    pub task: RepairTask,
    /// The objects of which it seeks a shard that is whole nowhere.
    pub joining: BTreeSet<Object>,
    /// It seeks nothing that has been sought in vain so often.
    pub too_fruitless: Option<u32>,
    /// Whether it fetches what a commit waits for. It then takes on nothing else, since a copy counts only when the task ends.
    is_urgent: bool,
    /// The weight of what it fetches, of other objects and then of bodies, and of what it drops.
    fetched: [u64; 2],
    dropped: u64,
}

impl PlannedTask {
    fn can_fetch(&self, object: Object) -> bool {
        self.fetched[usize::from(is_body(object))] < BYTES_PER_TASK
    }

    fn fetch(&mut self, want: Want, bytes: Option<u64>) {
        self.fetched[usize::from(is_body(want.object))] += weight(want.object, want.pieces, bytes);
        self.task.fetch.push(want);
    }
}

/// What one idle node should do about one shard, of any object that has a certain arrangement.
struct Remedy {
    node: NodeId,
    action: Action,
    shard: u32,
    pieces: u32,
    /// Where to fetch it, or who must read it back before it is dropped.
    holders: Vec<Address>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Drop,
    Copy,
    /// Fetch a shard that is whole nowhere, which may well fail.
    Join,
    /// Fetch a shard that is only on disks that hang. A task ends at the first holder that does not answer, so these go last.
    Salvage,
}

/// What idle nodes can do for an arrangement. It is `None` if the copies are where they belong.
type Remedies = Option<Rc<[Remedy]>>;

/// An object whose copies are not where they belong.
struct Misplaced {
    object: Object,
    /// How often it has been sought in vain.
    fruitless_tasks: u32,
    /// About how many bytes a shard of it has.
    shard_bytes: Option<u64>,
    remedies: Rc<[Remedy]>,
}

pub struct RepairPlan {
    tasks: BTreeMap<NodeId, PlannedTask>,
    /// What commits wait for.
    awaited: BTreeSet<Object>,
    /// Splits that lie together need not belong together, so the key has the replicas of the first shard too.
    remedies: BTreeMap<(RunId, ArrangementId, Vec<NodeId>), Remedies>,
    objects: Vec<Misplaced>,
    unlisted: Vec<(NodeId, Want)>,
    steps: usize,
}

impl RepairPlan {
    pub fn new(idle_nodes: impl Iterator<Item = NodeId>, awaited: BTreeSet<Object>) -> Self {
        let tasks = idle_nodes.map(|node| (node, PlannedTask::default())).collect();
        Self {
            tasks,
            awaited,
            remedies: BTreeMap::new(),
            objects: Vec::new(),
            unlisted: Vec::new(),
            steps: 0,
        }
    }

    /// How much work it has taken so far.
    pub fn steps(&self) -> usize {
        self.steps
    }

    /// A node's share, if it is idle.
    pub fn task_of(&mut self, node: NodeId) -> Option<&mut PlannedTask> {
        self.tasks.get_mut(&node)
    }

    /// Whether a commit waits for the object.
    pub fn awaits(&self, object: Object) -> bool {
        self.awaited.contains(&object)
    }

    pub fn is_full(&self) -> bool {
        self.steps >= STEPS_PER_ROUND
    }

    /// Counts the work of finding where so many shards belong.
    pub fn note_placement(&mut self, shards: usize) {
        self.steps += shards * STEPS_TO_PLACE;
    }

    /// Adds what would put one object's copies exactly at `replicas`, each of about so many `bytes`. Says whether they are there already.
    pub fn add(
        &mut self,
        object: Object,
        entry: &Entry,
        bytes: Option<u64>,
        replicas: &ByShard,
        members: &Membership,
    ) -> bool {
        let key = (entry.snapshot, entry.arrangement.id(), replicas.first().cloned().unwrap_or_default());
        let remedies = self.remedies.entry(key).or_insert_with(|| {
            self.steps += replicas.len();
            find_remedies(&entry.arrangement, replicas, |node| self.tasks.contains_key(&node), members)
        });
        self.steps += 1;
        let Some(remedies) = remedies else { return true };
        self.steps += remedies.len();
        let shard_bytes = bytes.map(|bytes| bytes / replicas.len().max(1) as u64);
        self.objects.push(Misplaced {
            object,
            fruitless_tasks: entry.fruitless_tasks,
            shard_bytes,
            remedies: remedies.clone(),
        });
        false
    }

    /// Adds shards of objects that the catalogue does not list. They take what room the others leave.
    pub fn add_unlisted(&mut self, wants: Vec<(NodeId, Want)>) {
        self.steps += wants.len();
        self.unlisted = wants;
    }

    /// A task for every idle node, which may be empty.
    pub fn into_tasks(mut self) -> BTreeMap<NodeId, PlannedTask> {
        // Outputs and their ids have been acknowledged and are small, so they go before the bodies. What has been sought
        // in vain goes behind the rest, or what is beyond repair would fill every task for ever.
        let is_urgent = |object, fruitless_tasks| fruitless_tasks == 0 && self.awaited.contains(&object);
        self.objects.sort_by_key(|&Misplaced { object, fruitless_tasks: tasks, .. }| {
            (!is_urgent(object, tasks), is_body(object), tasks)
        });
        let mut salvage = Vec::new();
        for &Misplaced { object, fruitless_tasks, shard_bytes, ref remedies } in &self.objects {
            for &Remedy { node, action, shard, pieces, ref holders } in remedies.iter() {
                let planned = self.tasks.get_mut(&node).expect("the node is idle");
                let want = || Want { object, shard, pieces, holders: holders.clone() };
                let is_urgent = is_urgent(object, fruitless_tasks);
                let is_put_off = (planned.is_urgent && !is_urgent)
                    || planned.too_fruitless.is_some_and(|limit| fruitless_tasks >= limit);
                match action {
                    Action::Drop
                        if planned.task.drop.len() < LEAST_DROPS_PER_TASK
                            || planned.dropped < BYTES_PER_TASK =>
                    {
                        planned.dropped += weight(object, pieces, shard_bytes);
                        planned.task.drop.push(want());
                    }
                    Action::Copy | Action::Join if !is_put_off && planned.can_fetch(object) => {
                        planned.fetch(want(), shard_bytes);
                        planned.is_urgent |= is_urgent;
                        planned.joining.extend((action == Action::Join).then_some(object));
                    }
                    Action::Salvage => salvage.push((node, want())),
                    _ => {}
                }
            }
        }
        self.unlisted.sort_by_key(|(_, want)| is_body(want.object));
        for (node, want) in self.unlisted.into_iter().chain(salvage) {
            if let Some(planned) =
                self.tasks.get_mut(&node).filter(|it| !it.is_urgent && it.can_fetch(want.object))
            {
                planned.fetch(want, None);
            }
        }
        for PlannedTask { task, .. } in self.tasks.values_mut().filter(|it| !it.task.fetch.is_empty()) {
            task.drop.truncate(DROPS_BESIDE_FETCHES);
        }
        self.tasks
    }
}

fn find_remedies(
    arrangement: &Arrangement,
    replicas: &ByShard,
    is_idle: impl Fn(NodeId) -> bool,
    members: &Membership,
) -> Remedies {
    let roster = members.roster();
    let whole = arrangement.whole();
    let present = arrangement.whole_or_damaged();
    let mut remedies = Vec::new();
    let has_enough_machines = members.too_few_machines().is_none();
    let mut is_settled = has_enough_machines;
    for (shard, replicas) in replicas.iter().enumerate() {
        let pieces = arrangement.pieces[shard];
        let remedy = |node, action, holders| Remedy { node, action, shard: shard as u32, pieces, holders };
        let replicas = &keeping_sound_copies(replicas, &whole[shard], members);
        let lacking: Vec<_> = replicas.iter().copied().filter(|node| !whole[shard].contains(node)).collect();
        is_settled &=
            lacking.is_empty() && present[shard].len() == replicas.len() && !members.are_short(replicas);
        if lacking.is_empty() && has_enough_machines {
            let widens_spread = |node: &NodeId| {
                whole[shard].contains(node)
                    && members.spread(replicas.iter().chain([node])) > members.spread(replicas)
            };
            let others = present[shard].iter().filter(|&node| !replicas.contains(node) && is_idle(*node));
            // A quarantined node may fail again at any moment, and what was dropped for it would be copied each time.
            let is_lasting = !replicas.iter().any(|&node| members.standing(node) == Standing::StoresOnly);
            let spares =
                others.filter(|&node| roster.is_draining(*node) || (is_lasting && !widens_spread(node)));
            remedies.extend(spares.map(|&node| remedy(node, Action::Drop, roster.addresses(replicas))));
        }
        for node in lacking.into_iter().filter(|&node| is_idle(node)) {
            // Damaged copies are sources too: between them they may have every piece.
            let others = present[shard]
                .iter()
                .copied()
                .filter(|other| *other != node && !members.bypassed().contains(other));
            let (hung, sources): (Vec<_>, Vec<_>) = others.partition(|&other| roster.is_hung(other));
            let needs_hung_disks =
                !hung.is_empty() && whole[shard].iter().all(|&other| roster.is_hung(other));
            let sources = if needs_hung_disks {
                members.addresses_from(node, &[sources, hung].concat())
            } else if roster.addresses(&whole[shard]).is_empty() {
                // A node that sits out for a cut may have the last copy, and most nodes can still reach it.
                members.addresses_from(node, &sources)
            } else {
                roster.addresses(&sources)
            };
            if !sources.is_empty() {
                let action = match whole[shard][..] {
                    _ if needs_hung_disks => Action::Salvage,
                    [] => Action::Join,
                    _ => Action::Copy,
                };
                remedies.push(remedy(node, action, sources));
            }
        }
    }
    remedies.sort_by_key(|remedy| remedy.action);
    (!is_settled).then(|| remedies.into())
}
