//! Brings the disks into line with the homes: rebuilds missing copies, then drops spare ones and garbage.
//!
//! Each node has at most one chore at a time and answers it with its whole stock. That one loop serves
//! failure, bit rot, an old or empty disk, a new node and a drain alike.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::{Chore, Fault, Order, RunId, Term};
use phantom_storage::{Kind, Object, Stock, Want};
use phantom_transport::Address;
use tracing::warn;

use super::Cluster;
use super::inventory::{Entry, Mark};
use crate::placement::NodeId;

/// How often a node is asked for its stock when nothing prompts it. That is what finds garbage.
const STOCK_TAKE: Duration = Duration::from_secs(20);
/// How long a node is left alone after a chore that failed.
const RESPITE: Duration = Duration::from_secs(1);
/// How long a disk is avoided after its first fault. Each further fault doubles it, up to a point.
const QUARANTINE: Duration = Duration::from_secs(15);
/// After this many setbacks in a row a node is avoided like a bad disk, or one that crashes as often as it is
/// restarted would end every run for ever.
const SETBACKS: u32 = 3;
/// Bounds how stale a chore can grow while it is carried out.
const FETCHES_PER_CHORE: usize = 1024;
const BODIES_PER_CHORE: usize = 4;
/// A spare copy is dropped only after its homes have read theirs back, which a missing one must not wait for.
/// A few are dropped all the same, in case room is what the disk lacks.
const DROPS_PER_CHORE: usize = 256;
const DROPS_BESIDE_FETCHES: usize = 16;
/// An audit of a million shards is followed by a pause of seconds, so that it cannot take over the leader.
const REST_PER_SHARD: Duration = Duration::from_micros(2);

fn is_body(object: Object) -> bool {
    object == RunId(object.run).body()
}

fn quarantine(earlier_ones: u32) -> Duration {
    QUARANTINE * (1 << earlier_ones.min(6))
}

/// The state of one node's disk, as far as upkeep goes.
pub struct Upkeep {
    /// When the chore that it is doing was ordered.
    busy_since: Option<Mark>,
    /// The objects of which that chore seeks a shard that is whole nowhere.
    joining: BTreeSet<Object>,
    rests_until: Duration,
    count_at: Duration,
    disk_faults: u32,
    distrusted_until: Duration,
}

impl Upkeep {
    pub fn new(now: Duration, setbacks: u32) -> Self {
        let count_at = now + STOCK_TAKE;
        let distrusted_until = now + setbacks.checked_sub(SETBACKS).map_or(Duration::ZERO, quarantine);
        let joining = BTreeSet::new();
        Self { busy_since: None, joining, rests_until: now, count_at, disk_faults: 0, distrusted_until }
    }

    pub fn is_sound(&self, now: Duration) -> bool {
        now >= self.distrusted_until
    }

    fn is_free(&self, now: Duration) -> bool {
        self.busy_since.is_none() && now >= self.rests_until
    }
}

impl Cluster {
    /// Gives each node that is free whatever there is for it to do.
    pub(super) fn repair(&mut self) {
        let up = self.nodes.iter().filter_map(|(&id, node)| Some((id, &node.presence.as_ref()?.upkeep)));
        let free = up.filter(|(_, upkeep)| upkeep.is_free(self.now));
        let mut chores: BTreeMap<_, _> = free.map(|(id, _)| (id, Chore::default())).collect();
        if self.too_few_machines().is_none() {
            let shards: usize = self.inventory.unsettled().map(|(_, entry)| entry.pieces.len()).sum();
            self.clocks.repair_at = self.now + REST_PER_SHARD * shards as u32;
            // Outputs and their ids have been acknowledged and are small, so they go before the bodies.
            let mut unsettled: Vec<_> = self.inventory.unsettled().map(|(object, _)| object).collect();
            unsettled.sort_by_key(|&object| is_body(object));
            unsettled.into_iter().for_each(|object| self.audit(object, &mut chores));
        }
        let (now, mark) = (self.now, self.inventory.mark());
        for (node, mut chore) in chores {
            chore.drop.truncate(if chore.fetch.is_empty() { DROPS_PER_CHORE } else { DROPS_BESIDE_FETCHES });
            if self.is_drained(node) {
                self.forget(node);
                continue;
            }
            let upkeep = &mut self.presence(node).upkeep;
            if chore.drop.is_empty() && chore.fetch.is_empty() && now < upkeep.count_at {
                continue;
            }
            (upkeep.busy_since, upkeep.count_at) = (Some(mark), now + STOCK_TAKE);
            chore.drop.iter().for_each(|spare| self.inventory.write_off(node, spare.object, spare.shard));
            if chore.drop.is_empty() {
                self.order(node, Order::Chore(chore));
            } else {
                self.order_after_commit(node, Order::Chore(chore));
            }
        }
    }

    pub(super) fn on_stock(&mut self, node: NodeId, stock: &Stock, fault: Option<Fault>) {
        let Some(asked) = self.presence(node).upkeep.busy_since.take() else { return };
        let progressed = self.take_stock(node, stock, asked);
        let joining = std::mem::take(&mut self.presence(node).upkeep.joining);
        if !progressed && matches!(fault, Some(Fault::Unreadable(_))) {
            joining.into_iter().for_each(|object| self.inventory.give_up_joining(object));
        }
        // A chore also fails because one of its objects was deleted meanwhile, which is no reason to pause.
        if let Some(fault) = fault.filter(|fault| !progressed || matches!(fault, Fault::Disk(..))) {
            warn!(node = self.nodes[&node].name(), %fault, "a copy could not be rebuilt");
            self.presence(node).upkeep.rests_until = self.now + RESPITE;
            if let Fault::Disk(address, _) = fault {
                self.distrust_disk(&address);
            }
        }
    }

    /// Believes what a node says that it has, and has it delete what belongs to nothing. Says whether
    /// that was news.
    pub(super) fn take_stock(&mut self, node: NodeId, stock: &Stock, asked: Mark) -> bool {
        let news = self.inventory.restock(node, stock, asked);
        self.stirred |= news;
        let objects = stock.objects().map(|(object, _)| object);
        let garbage: Vec<_> = objects.filter(|&object| self.is_garbage(object)).collect();
        match (garbage.is_empty(), self.clocks.assembled) {
            (true, _) => {}
            (false, true) => self.order_after_commit(node, Order::Delete(garbage)),
            // A node that has yet to arrive may prove that the catalogue has forgotten these.
            (false, false) => self.recount(node),
        }
        news
    }

    /// Asks for a node's stock as soon as it is free.
    pub(super) fn recount(&mut self, node: NodeId) {
        self.presence(node).upkeep.count_at = self.now;
    }

    /// Takes a node out of the ring for a while, so that what it would have stored goes elsewhere.
    pub(super) fn distrust_disk(&mut self, address: &Address) {
        let (Some(node), now) = (self.at(address), self.now) else { return };
        let upkeep = &mut self.presence(node).upkeep;
        if upkeep.is_sound(now) {
            upkeep.distrusted_until = now + quarantine(upkeep.disk_faults);
            upkeep.disk_faults += 1;
        }
        self.recount(node);
        self.reseat();
    }

    /// How many shards of snapshots and outputs are on too few machines.
    pub(super) fn under_replicated(&self) -> u64 {
        let durable = self.inventory.unsettled().filter(|(object, _)| object.kind != Kind::Checkpoint);
        durable.map(|(_, entry)| self.short_shards(entry) as u64).sum()
    }

    /// How many of an object's shards are on too few machines.
    pub(super) fn short_shards(&self, entry: &Entry) -> usize {
        let machines = |nodes: &Vec<NodeId>| {
            nodes.iter().map(|node| self.nodes[node].machine()).collect::<BTreeSet<_>>().len()
        };
        entry.whole().iter().filter(|nodes| machines(nodes) < self.config.copies).count()
    }

    fn is_garbage(&self, object: Object) -> bool {
        if self.may_be_forgotten(object) {
            return false;
        }
        let run = RunId(object.run);
        // What a later leader wrote is unknown here, and this one has been deposed without knowing it yet.
        run.term() <= Term::of(self.epoch)
            && self.inventory.get(object).is_none()
            && !self.is_running(run)
            && !self.set_aside.may_refer_to(run)
    }

    fn is_drained(&self, node: NodeId) -> bool {
        self.nodes[&node].record.draining && !self.inventory.holds_anything(node)
    }

    /// Adds to the chores what would put one object's copies exactly at their homes.
    fn audit(&mut self, object: Object, chores: &mut BTreeMap<NodeId, Chore>) {
        let homes = self.homes(self.inventory.get(object).expect("it is unsettled").snapshot);
        let entry = self.inventory.get(object).expect("it is unsettled");
        let has_room = |chore: &&mut Chore| match is_body(object) {
            true => {
                chore.fetch.iter().rev().take_while(|want| is_body(want.object)).count() < BODIES_PER_CHORE
            }
            false => chore.fetch.len() < FETCHES_PER_CHORE,
        };
        let (mut settled, mut joiners) = (true, Vec::new());
        for (shard, ((homes, whole), touched)) in
            (0..).zip(homes.iter().zip(entry.whole()).zip(entry.touched()))
        {
            let lacking: Vec<_> = homes.iter().filter(|home| !whole.contains(home)).collect();
            let spare = touched.iter().filter(|node| !homes.contains(node));
            settled &= lacking.is_empty() && touched.len() == homes.len();
            if lacking.is_empty() {
                for node in spare {
                    let (holders, pieces) = (self.addresses(homes), entry.pieces[shard as usize]);
                    chores
                        .entry(*node)
                        .and_modify(|it| it.drop.push(Want { object, shard, pieces, holders }));
                }
            }
            for &home in lacking {
                let Some(chore) = chores.get_mut(&home).filter(has_room) else {
                    continue;
                };
                // Damaged copies are sources too: between them they may have every piece.
                let others: Vec<_> = touched.iter().copied().filter(|&node| node != home).collect();
                let (holders, pieces) = (self.addresses(&others), entry.pieces[shard as usize]);
                if !holders.is_empty() {
                    chore.fetch.push(Want { object, shard, pieces, holders });
                    joiners.extend(whole.is_empty().then_some(home));
                }
            }
        }
        joiners.into_iter().for_each(|node| _ = self.presence(node).upkeep.joining.insert(object));
        if settled {
            self.inventory.settle(object);
        }
    }
}
