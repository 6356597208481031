//! What goes wrong, and when.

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

    /// Whether it has done its worst, and every fault has ended.
    fn is_spent(&self) -> bool;

    /// The machine that has lost data, if one has. That is all that two copies promise to survive.
    fn damaged_machine(&self) -> Option<usize> {
        None
    }

    /// Whether a disk has refused to store something, for which work may rightly fail.
    fn has_failed_disks(&self) -> bool {
        false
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

/// With how often each is drawn.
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

enum Cure {
    Start(Vec<HostId>),
    Resume(Vec<HostId>),
    Mend(Vec<(HostId, HostId)>),
    MendDisk(HostId),
}

/// Random faults that overlap. Each strikes after some work or some time, whichever comes first, so they
/// fall in the middle of passes as well as in the middle of recoveries.
pub struct Storm {
    faults_left: usize,
    next_work: u64,
    next_time: Duration,
    cures: Vec<(Duration, Cure)>,
    /// A host on the one machine that may lose data, and that machine's disks at earlier faults.
    victim: HostId,
    backups: Vec<Vec<MemoryDisk>>,
    damaged_machine: Option<usize>,
    failed_disks: bool,
}

impl Storm {
    pub fn new(world: &mut World) -> Self {
        let (faults_left, victim) =
            (world.random.random_range(1..=12), world.random.random_range(0..world.shape.nodes));
        let (next_work, next_time, cures, backups, damaged_machine, failed_disks) = Default::default();
        let mut storm =
            Self { faults_left, next_work, next_time, cures, victim, backups, damaged_machine, failed_disks };
        storm.plan_next(world);
        storm
    }

    fn plan_next(&mut self, world: &mut World) {
        let work = 50 * world.shape.nodes.pow(2) as u64;
        self.next_work = world.network.lock().work + world.random.random_range(0..work);
        self.next_time = world.now() + span(world);
        let disks =
            world.neighbours(self.victim).into_iter().map(|node| world.disks[node].after_power_loss(0));
        self.backups.push(disks.collect());
    }

    fn strike(&mut self, world: &mut World, fault: Fault) -> Option<Cure> {
        let pick = |world: &mut World| match world.random.random_ratio(1, 4) {
            true => world.random.random_range(world.coordinators()),
            false => world.random.random_range(0..world.shape.nodes),
        };
        let (host, other) = (pick(world), pick(world));
        let node = host % world.shape.nodes;
        let machine = world.neighbours(host);
        let some = if world.random.random() { machine.clone() } else { vec![host] };
        let rest: Vec<_> = world.hosts().filter(|host| !machine.contains(host)).chain([STORE]).collect();
        info!(at = ?world.now(), ?fault, host, other, ?some, victim = self.victim, "FAULT");
        match fault {
            Fault::Kill => Some(stop(world, some, World::kill)),
            Fault::PowerLoss => Some(stop(world, machine, World::cut_power)),
            Fault::Blackout => Some(stop(world, world.hosts().collect(), World::cut_power)),
            Fault::Pause => {
                some.iter().for_each(|&host| world.processes[host].iter_mut().for_each(|it| it.host.pause()));
                Some(Cure::Resume(some))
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
                Some(Cure::MendDisk(node))
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::BitRot => self.damage(world, fault),
        }
    }

    fn damage(&mut self, world: &mut World, fault: Fault) -> Option<Cure> {
        self.damaged_machine = Some(world.machine_of(self.victim));
        if fault == Fault::BitRot {
            (0..5).for_each(|_| world.disks[self.victim].rot(world.random.random()));
            return None;
        }
        let nodes = world.neighbours(self.victim);
        let backup = self.backups.choose(&mut world.random).expect("one is taken at the start");
        for (&node, old) in nodes.iter().zip(backup) {
            world.cut_power(node);
            world.disks[node] =
                if fault == Fault::OldDisk { old.after_power_loss(0) } else { MemoryDisk::default() };
        }
        Some(Cure::Start(nodes))
    }
}

impl Adversary for Storm {
    fn act(&mut self, world: &mut World) {
        let (now, work) = (world.now(), world.network.lock().work);
        self.cures.extract_if(.., |(due, _)| *due <= now).for_each(|(_, cure)| cure.apply(world));
        if self.faults_left > 0 && (work >= self.next_work || now >= self.next_time) {
            self.faults_left -= 1;
            let faults: Vec<_> = FAULTS.iter().flat_map(|&(fault, weight)| vec![fault; weight]).collect();
            let fault = *faults.choose(&mut world.random).expect("there are faults");
            world.tally.add(&format!("faults: {fault:?}"), 1);
            let cure = self.strike(world, fault);
            self.cures.extend(cure.map(|cure| (now + span(world), cure)));
            self.plan_next(world);
        }
    }

    fn is_spent(&self) -> bool {
        self.faults_left == 0 && self.cures.is_empty()
    }

    fn damaged_machine(&self) -> Option<usize> {
        self.damaged_machine
    }

    fn has_failed_disks(&self) -> bool {
        self.failed_disks
    }
}

impl Cure {
    fn apply(self, world: &mut World) {
        match self {
            Self::Start(hosts) => {
                info!(at = ?world.now(), ?hosts, "START");
                hosts.into_iter().for_each(|host| world.start(host));
            }
            Self::Resume(hosts) => {
                info!(at = ?world.now(), ?hosts, "RESUME");
                hosts
                    .into_iter()
                    .for_each(|host| world.processes[host].iter_mut().for_each(|it| it.host.resume()));
            }
            Self::Mend(links) => {
                info!(at = ?world.now(), ?links, "MEND");
                let cuts = &mut world.network.lock().cuts;
                for link in links {
                    cuts.swap_remove(cuts.iter().position(|&cut| cut == link).expect("it was cut"));
                }
                world.backend.lock().deliver_stranded();
            }
            Self::MendDisk(node) => {
                info!(at = ?world.now(), node, "MEND DISK");
                world.disks[node].set_fault(None);
                world.start(node);
            }
        }
    }
}

/// A time that is well under the failure timeout, about as long, or well over.
fn span(world: &mut World) -> Duration {
    let longest = [100, 3_000, 12_000, 30_000].choose(&mut world.random).expect("there are spans");
    Duration::from_millis(world.random.random_range(0..*longest))
}

fn stop(world: &mut World, hosts: Vec<HostId>, how: fn(&mut World, HostId)) -> Cure {
    hosts.iter().for_each(|&host| how(world, host));
    Cure::Start(hosts)
}

fn cut(world: &mut World, these: &[HostId], those: &[HostId], both_ways: bool) -> Cure {
    let outward = world.random.random();
    let ways = |a, b| [(both_ways || outward).then_some((a, b)), (both_ways || !outward).then_some((b, a))];
    let links: Vec<_> =
        these.iter().flat_map(|&a| those.iter().flat_map(move |&b| ways(a, b))).flatten().collect();
    world.network.lock().cuts.extend(&links);
    Cure::Mend(links)
}
