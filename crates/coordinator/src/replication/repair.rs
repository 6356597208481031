//! Plans one round of repair: what each idle node should fetch, and which spare copies it should drop.

use std::collections::{BTreeMap, BTreeSet};

use phantom_protocol::{RepairTask, RunId};
use phantom_storage::{Object, Want};

use super::inventory::Entry;
use crate::ids::NodeId;
use crate::membership::Roster;
use crate::placement::ByShard;

/// These bound how stale a task can grow while it is carried out.
const FETCHES_PER_TASK: usize = 1024;
const BODIES_PER_TASK: usize = 4;
/// A spare copy is dropped only after the replicas have read theirs back, which a missing copy must not wait for.
/// A few are dropped all the same, in case room is what the disk lacks.
const DROPS_PER_TASK: usize = 256;
const DROPS_BESIDE_FETCHES: usize = 16;

/// Whether an object is a snapshot's topology and properties, which are far larger than anything else.
pub fn is_body(object: Object) -> bool {
    object == RunId(object.run).body()
}

/// A shard's replicas, with a shunned node that has a `whole` copy in place of one that would have to fetch it. That
/// copy is as safe as any, and moving all of a slow machine's would load the others when they are already short of one.
fn keeping_slow_copies(replicas: &[NodeId], whole: &[NodeId], roster: &Roster) -> Vec<NodeId> {
    let mut replicas = replicas.to_vec();
    for &slow in whole.iter().filter(|&&node| roster.is_shunned(node)) {
        let with_it_at = |position: usize| {
            let mut changed = replicas.clone();
            changed[position] = slow;
            changed
        };
        let lacking = (0..replicas.len()).filter(|&position| !whole.contains(&replicas[position]));
        if let Some(changed) =
            lacking.map(with_it_at).find(|nodes| roster.count_machines(nodes) == nodes.len())
        {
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
}

impl PlannedTask {
    /// Bodies are planned last, so they are at the end of the list.
    fn can_fetch(&self, object: Object) -> bool {
        let fetches = &self.task.fetch;
        if is_body(object) {
            fetches.iter().rev().take_while(|want| is_body(want.object)).count() < BODIES_PER_TASK
        } else {
            fetches.len() < FETCHES_PER_TASK
        }
    }
}

pub struct RepairPlan {
    tasks: BTreeMap<NodeId, PlannedTask>,
}

impl RepairPlan {
    pub fn new(idle_nodes: impl Iterator<Item = NodeId>) -> Self {
        Self { tasks: idle_nodes.map(|node| (node, PlannedTask::default())).collect() }
    }

    /// Adds what would put one object's copies exactly at `replicas`. Says whether they are there already.
    pub fn add(&mut self, object: Object, entry: &Entry, replicas: &ByShard, roster: &Roster) -> bool {
        let whole = entry.whole();
        let present = entry.whole_or_damaged();
        let mut is_settled = true;
        for (shard, replicas) in replicas.iter().enumerate() {
            let want = |holders: &[NodeId]| Want {
                object,
                shard: shard as u32,
                pieces: entry.pieces[shard],
                holders: roster.addresses(holders),
            };
            let replicas = &keeping_slow_copies(replicas, &whole[shard], roster);
            let lacking: Vec<_> = replicas.iter().filter(|node| !whole[shard].contains(node)).collect();
            is_settled &= lacking.is_empty() && present[shard].len() == replicas.len();
            if lacking.is_empty() {
                for spare in present[shard].iter().filter(|node| !replicas.contains(node)) {
                    self.tasks.entry(*spare).and_modify(|planned| planned.task.drop.push(want(replicas)));
                }
            }
            for node in lacking {
                let Some(planned) = self.tasks.get_mut(node).filter(|planned| planned.can_fetch(object))
                else {
                    continue;
                };
                // Damaged copies are sources too: between them they may have every piece.
                let sources: Vec<_> = present[shard].iter().copied().filter(|other| other != node).collect();
                let want = want(&sources);
                if !want.holders.is_empty() {
                    planned.task.fetch.push(want);
                    planned.joining.extend(whole[shard].is_empty().then_some(object));
                }
            }
        }
        is_settled
    }

    /// A task for every idle node, which may be empty.
    pub fn into_tasks(mut self) -> BTreeMap<NodeId, PlannedTask> {
        for PlannedTask { task, .. } in self.tasks.values_mut() {
            task.drop.truncate(if task.fetch.is_empty() { DROPS_PER_TASK } else { DROPS_BESIDE_FETCHES });
        }
        self.tasks
    }
}
