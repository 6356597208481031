//! The faults that a simulation injects, and when.
//!
//! An [`Adversary`] acts between the steps of the world. [`Storm`] is the general one: it draws faults at random, lets
//! them overlap, and undoes each after a random time. Only one machine ever loses data, because two replicas promise
//! no more than that.

use std::time::Duration;

use phantom_storage::MemoryDisk;
use phantom_storage::disk::Fault as DiskFault;
use rand::Rng;
use rand::seq::IndexedRandom;
use tracing::info;

use crate::network::HostId;
use crate::store::STORE;
use crate::world::World;

/// Decides what happens to a world between its steps.
pub trait Adversary {
    fn act(&mut self, world: &mut World);

    /// Whether it has injected all its faults, and every one has ended.
    fn is_finished(&self) -> bool;

    /// The machine that has lost data, if one has.
    fn damaged_machine(&self) -> Option<usize> {
        None
    }

    /// Whether no disk can be read, so that the copies cannot be counted at present.
    fn hides_every_copy(&self) -> bool {
        false
    }

    /// Whether a disk has refused to store something, for which work may rightly fail.
    fn has_failed_disks(&self) -> bool {
        false
    }
}

/// Leaves the faults to the scenario.
pub struct Calm;

impl Adversary for Calm {
    fn act(&mut self, _: &mut World) {}

    fn is_finished(&self) -> bool {
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    PowerLoss,
    Blackout,
    Pause,
    Isolation,
    OneWayIsolation,
    CutLink,
    OneWayCutLink,
    StoreCutOff,
    BrokenConnections,
    FullDisk,
    FailedFsync,
    EmptyDisk,
    OldDisk,
    BitRot,
}

/// Each fault, and its weight in the random draw.
const FAULTS: [(Fault, usize); 15] = [
    (Fault::Kill, 3),
    (Fault::PowerLoss, 3),
    (Fault::Blackout, 1),
    (Fault::Pause, 3),
    (Fault::Isolation, 2),
    (Fault::OneWayIsolation, 2),
    (Fault::CutLink, 2),
    (Fault::OneWayCutLink, 2),
    (Fault::StoreCutOff, 1),
    (Fault::BrokenConnections, 3),
    (Fault::FullDisk, 1),
    (Fault::FailedFsync, 1),
    (Fault::EmptyDisk, 2),
    (Fault::OldDisk, 2),
    (Fault::BitRot, 2),
];

/// What ends a fault.
pub enum Undo {
    Start(Vec<HostId>),
    Resume(Vec<HostId>),
    Reconnect(Vec<(HostId, HostId)>),
    RepairDisk(HostId),
}

/// Random faults that overlap. Each is injected after some frames of work or some time, whichever comes
/// first, so that faults fall in the middle of passes as well as in the middle of recoveries.
pub struct Storm {
    faults_left: usize,
    /// The next fault is due once the network has delivered this many frames of work, or at `next_time`.
    next_work: u64,
    next_time: Duration,
    /// When each fault that is in effect ends.
    undos: Vec<(Duration, Undo)>,
    /// A host on the one machine that may lose data.
    lossy_host: HostId,
    /// That machine's disks as they were at each earlier fault.
    backups: Vec<Vec<MemoryDisk>>,
    damaged_machine: Option<usize>,
    failed_disks: bool,
}

impl Storm {
    pub fn new(world: &mut World) -> Self {
        let faults_left = world.random.random_range(1..=12);
        let lossy_host = world.random.random_range(0..world.shape.nodes);
        let mut storm = Self {
            faults_left,
            next_work: 0,
            next_time: Duration::ZERO,
            undos: Vec::new(),
            lossy_host,
            backups: Vec::new(),
            damaged_machine: None,
            failed_disks: false,
        };
        storm.plan_next(world);
        storm
    }

    /// The same with so many faults.
    pub fn with_faults(self, faults_left: usize) -> Self {
        Self { faults_left, ..self }
    }

    pub fn lossy_host(&self) -> HostId {
        self.lossy_host
    }

    /// Draws when the next fault is due, and keeps a copy of the disks that an old-disk fault may bring back.
    fn plan_next(&mut self, world: &mut World) {
        let work = 50 * world.shape.nodes.pow(2) as u64;
        self.next_work = world.network.lock().work + world.random.random_range(0..work);
        self.next_time = world.now() + random_duration(world);
        let disks =
            world.hosts_beside(self.lossy_host).into_iter().map(|node| world.disks[node].after_power_loss(0));
        self.backups.push(disks.collect());
    }

    /// Applies a fault to random hosts, and returns what ends it, unless it ends by itself.
    fn inject(&mut self, world: &mut World, fault: Fault) -> Option<Undo> {
        let pick = |world: &mut World| match world.random.random_ratio(1, 4) {
            true => world.random.random_range(world.coordinators()),
            false => world.random.random_range(0..world.shape.nodes),
        };
        let host = pick(world);
        let other = pick(world);
        let node = host % world.shape.nodes;
        let machine = world.hosts_beside(host);
        let targets = if world.random.random() { machine.clone() } else { vec![host] };
        let rest: Vec<_> = world.hosts().filter(|host| !machine.contains(host)).chain([STORE]).collect();
        info!(at = ?world.now(), ?fault, host, other, ?targets, lossy_host = self.lossy_host, "FAULT");
        match fault {
            Fault::Kill => Some(stop(world, targets, World::kill)),
            Fault::PowerLoss => Some(stop(world, machine, World::cut_power)),
            Fault::Blackout => Some(stop(world, world.hosts().collect(), World::cut_power)),
            Fault::Pause => {
                for &host in &targets {
                    if let Some(process) = &mut world.processes[host] {
                        process.host.pause();
                    }
                }
                Some(Undo::Resume(targets))
            }
            Fault::Isolation => Some(cut(world, &machine, &rest, true)),
            Fault::OneWayIsolation => Some(cut(world, &machine, &rest, false)),
            Fault::CutLink => Some(cut(world, &[host], &[other], true)),
            Fault::OneWayCutLink => Some(cut(world, &[host], &[other], false)),
            Fault::StoreCutOff => Some(cut(world, &Vec::from_iter(world.coordinators()), &[STORE], false)),
            Fault::BrokenConnections => {
                (0..3).for_each(|_| world.network.lock().break_connection(host));
                None
            }
            Fault::FullDisk | Fault::FailedFsync => {
                let fault = if fault == Fault::FullDisk { DiskFault::Full } else { DiskFault::FailedSync };
                world.disks[node].set_fault(Some(fault));
                self.failed_disks = true;
                Some(Undo::RepairDisk(node))
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::BitRot => self.damage(world, fault),
        }
    }

    /// Makes the one machine that may lose data lose some.
    fn damage(&mut self, world: &mut World, fault: Fault) -> Option<Undo> {
        self.damaged_machine = Some(world.machine_of(self.lossy_host));
        if fault == Fault::BitRot {
            (0..5).for_each(|_| world.disks[self.lossy_host].rot(world.random.random()));
            return None;
        }
        world.operator.set_knows_of_a_lost_disk(true);
        let nodes = world.hosts_beside(self.lossy_host);
        let backup = self.backups.choose(&mut world.random).expect("one is taken at the start");
        for (&node, old) in nodes.iter().zip(backup) {
            world.cut_power(node);
            world.disks[node] =
                if fault == Fault::OldDisk { old.after_power_loss(0) } else { MemoryDisk::default() };
            if fault == Fault::OldDisk {
                world.old_disk_at.insert(node, world.now());
            }
        }
        Some(Undo::Start(nodes))
    }
}

impl Adversary for Storm {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        let work = world.network.lock().work;
        self.undos.extract_if(.., |(due, _)| *due <= now).for_each(|(_, undo)| undo.apply(world));
        if self.faults_left > 0 && (work >= self.next_work || now >= self.next_time) {
            self.faults_left -= 1;
            let faults: Vec<_> = FAULTS.iter().flat_map(|&(fault, weight)| vec![fault; weight]).collect();
            let fault = *faults.choose(&mut world.random).expect("there are faults");
            world.tally.add(&format!("faults: {fault:?}"), 1);
            let undo = self.inject(world, fault);
            self.undos.extend(undo.map(|undo| (now + random_duration(world), undo)));
            self.plan_next(world);
        }
    }

    fn is_finished(&self) -> bool {
        self.faults_left == 0 && self.undos.is_empty()
    }

    fn damaged_machine(&self) -> Option<usize> {
        self.damaged_machine
    }

    fn has_failed_disks(&self) -> bool {
        self.failed_disks
    }
}

impl Undo {
    pub fn apply(self, world: &mut World) {
        match self {
            Self::Start(hosts) => {
                info!(at = ?world.now(), ?hosts, "START");
                hosts.into_iter().for_each(|host| world.start(host));
            }
            Self::Resume(hosts) => {
                info!(at = ?world.now(), ?hosts, "RESUME");
                for host in hosts {
                    if let Some(process) = &mut world.processes[host] {
                        process.host.resume();
                    }
                }
            }
            Self::Reconnect(links) => {
                info!(at = ?world.now(), ?links, "RECONNECT");
                let cuts = &mut world.network.lock().cuts;
                for link in links {
                    cuts.swap_remove(cuts.iter().position(|&cut| cut == link).expect("it was cut"));
                }
                world.backend.lock().deliver_delayed_swaps();
            }
            Self::RepairDisk(node) => {
                info!(at = ?world.now(), node, "REPAIR DISK");
                world.disks[node].set_fault(None);
                world.start(node);
            }
        }
    }
}

/// A time that is well under the failure timeout, about as long, or well over.
fn random_duration(world: &mut World) -> Duration {
    let longest = [100, 3_000, 12_000, 30_000].choose(&mut world.random).expect("there are spans");
    Duration::from_millis(world.random.random_range(0..*longest))
}

pub fn stop(world: &mut World, hosts: Vec<HostId>, how: fn(&mut World, HostId)) -> Undo {
    hosts.iter().for_each(|&host| how(world, host));
    Undo::Start(hosts)
}

/// Cuts every link between two sets of hosts, in both directions or in a random one.
pub fn cut(world: &mut World, these: &[HostId], those: &[HostId], both_ways: bool) -> Undo {
    let outward = world.random.random();
    let ways = |a, b| [(both_ways || outward).then_some((a, b)), (both_ways || !outward).then_some((b, a))];
    let links: Vec<_> =
        these.iter().flat_map(|&a| those.iter().flat_map(move |&b| ways(a, b))).flatten().collect();
    world.network.lock().cuts.extend(&links);
    Undo::Reconnect(links)
}
