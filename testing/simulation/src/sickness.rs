//! Scenarios in which disks half work, while their nodes go on sending heartbeats.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use phantom_api::ProcessState;
use phantom_format::jobs::Job;
use phantom_generate::{Model, Spec};
use phantom_runtime::Workers;
use phantom_storage::disk::Fault;
use phantom_storage::{Disk, MemoryDisk, Store};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tracing::info;

use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, Storm};
use crate::network::HostId;
use crate::workload::Workload;
use crate::world::{Shape, World};

/// Long enough for a scrub, or for a call to miss its deadline, and then for repair.
const NOTICE: Duration = Duration::from_secs(70);

/// What is wrong with a disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    /// It takes no writes.
    ReadOnly,
    /// It takes no writes, and the table of each pack has rotted.
    RottenTables,
    /// No call returns.
    Hung,
    /// No file is found.
    Absent,
    /// Every read fails.
    Unreadable,
    /// Its node restarts on an empty folder, and the disk is mounted over that a little later.
    Late,
}

/// One disk falls sick in the middle of a load or a batch, and stays so. The work must end all the same. Once no copy is
/// said to be missing another machine fails, and every result must still be read. The node must return with its disk.
pub fn one_disk_sickens(sickness: Sickness, seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes: usize = random.random_range(4..=6);
    let sick = random.random_range(0..nodes);
    let groups = NonZeroU32::new(pick(random, [1, 2]));
    let onset = random.random_range(0..60 * nodes.pow(2) as u64);
    let (mut workload, course) = begin(sickness, nodes, sick..sick + 1, Course::DueAfter(onset), random)?;
    while course.get() != Course::Sick {
        workload.run(&jobs()?, Some(2), true, false, groups)?;
    }
    workload.run(&jobs()?, Some(2), true, false, groups)?;
    workload.client.wait(NOTICE)?;
    let status = workload.status()?;
    ensure!(status.under_replicated == 0, "{status:?}");
    let node = &status.nodes[sick];
    let is_named =
        node.state == ProcessState::Down && node.slow.as_ref().is_some_and(|why| why.contains("disk"));
    ensure!(is_named == (sickness == Sickness::Hung), "{node:?}");

    ensure!(
        status.nodes.iter().all(|other| other.slow.is_none() || other.process.id == node.process.id),
        "{status:?}"
    );

    let other = (sick + pick(random, [1, nodes - 1])) % nodes;
    workload.client.world.cut_power(other);
    workload.read_all()?;
    workload.run(&jobs()?, None, true, false, None).context("with another machine down")?;
    workload.client.world.start(other);
    course.set(Course::Over);
    workload.client.wait(NOTICE)?;
    workload.end(other).map(drop)
}

/// One disk hangs for good, and groups of one node then ask its node and the others about a column. That may have been
/// reshaped before, but is in no cache. The jobs must end all the same.
pub fn filters_beside_a_hung_disk(seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes: usize = random.random_range(4..=5);
    let sick = random.random_range(0..nodes);
    let groups = NonZeroU32::new(nodes as u32);
    let spec = Spec::new(Model::Payments, 2000);
    let (mut workload, course) =
        begin_with(spec, Sickness::Hung, nodes, sick..sick + 1, Course::DueAfter(u64::MAX), random)?;
    let jobs = |filter: &str| -> Result<Vec<Job>> {
        let job = |name| json!({"name": name, "algorithm": name, "where": filter});
        Ok(serde_json::from_value(["cc", "kcore", "pagerank", "communities", "scc"].map(job).into())?)
    };
    let first_filter = if seed.is_multiple_of(2) { "risk < 0.5" } else { "id <> 1" };
    workload.run(&jobs(first_filter)?, None, true, false, groups)?;
    course.set(Course::DueAfter(0));
    let began = workload.client.world.now();
    workload.run(&jobs("risk < 0.9")?, None, false, false, groups)?;
    let took = workload.client.world.now() - began;
    ensure!(course.get() == Course::Sick && took < NOTICE, "the jobs took {took:?}");
    course.set(Course::Over);
    workload.client.wait(NOTICE)?;
    workload.end(sick).map(drop)
}

/// All disks fall sick at once, for longer than a lost shard is waited for. No node may be evicted, and afterwards all
/// data must be there again. Only late disks need their nodes restarted.
pub fn every_disk_sickens(sickness: Sickness, seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(2..=5);
    let (mut workload, course) = begin(sickness, nodes, 0..nodes, Course::DueAfter(u64::MAX), random)?;
    workload.run(&jobs()?, Some(2), true, false, None)?;
    course.set(Course::DueAfter(0));
    workload.client.wait(2 * NOTICE)?;
    course.set(Course::Over);
    workload.client.wait(NOTICE)?;
    let status = workload.status()?;
    ensure!(sickness == Sickness::Late || status.nodes.iter().all(|node| node.failures == 0), "{status:?}");
    workload.read_all()?;
    workload.run(&jobs()?, None, true, false, None)?;
    workload.end(0).map(drop)
}

/// No disk can be read for a while, and jobs are submitted meanwhile. They must wait, and not fail. A node that starts
/// in that time must stay away until it knows whose disk it has.
pub fn jobs_while_no_disk_can_be_read(seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(2..=5);
    let (mut workload, course) =
        begin(Sickness::Unreadable, nodes, 0..nodes, Course::DueAfter(u64::MAX), random)?;
    workload.run(&jobs()?, None, true, false, None)?;
    course.set(Course::DueAfter(0));
    workload.client.wait(Duration::from_secs(25))?;
    if seed.is_multiple_of(2) {
        workload.client.world.kill(0);
        workload.client.world.start(0);
        workload.client.wait(Duration::from_secs(3))?;
        ensure!(
            workload.status()?.nodes[0].state == ProcessState::Down,
            "it joined without its cluster's id"
        );
    }
    course.set(Course::RecoversAt(
        workload.client.world.now() + Duration::from_secs(random.random_range(1..30)),
    ));
    workload.run(&jobs()?, None, true, false, None)?;
    course.set(Course::Over);
    workload.client.wait(NOTICE)?;
    workload.end(0).map(drop)
}

/// Too few disks can store for longer than anything lost is waited for, and jobs are submitted meanwhile. They must neither
/// fail nor be done before the disks recover. One disk of two is late, or else most disks have the sickness.
pub fn jobs_while_too_few_disks_can_store(sickness: Sickness, seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes = if sickness == Sickness::Late { 2 } else { random.random_range(3..=5) };
    let (mut workload, course) = begin(sickness, nodes, 0..nodes - 1, Course::DueAfter(u64::MAX), random)?;
    workload.run(&jobs()?, None, true, false, None)?;
    course.set(Course::DueAfter(0));
    workload.client.wait(NOTICE)?;
    let status = workload.status()?;
    ensure!((status.under_replicated > 0) == (sickness == Sickness::Hung), "{status:?}");
    let recovery = workload.client.world.now() + 2 * NOTICE;
    course.set(Course::RecoversAt(recovery));
    workload.run(&jobs()?, None, true, false, None)?;
    ensure!(workload.client.world.now() >= recovery, "jobs ended while only one machine could store");
    course.set(Course::Over);
    workload.client.wait(NOTICE)?;
    workload.end(0).map(drop)
}

/// The disks of three machines of five hang. Every shard that is on one of the other two must get a copy on both.
pub fn repair_while_most_disks_hang(seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (mut workload, course) = begin(Sickness::Hung, 5, 0..3, Course::DueAfter(u64::MAX), random)?;
    workload.run(&jobs()?, None, true, false, None)?;
    course.set(Course::DueAfter(0));
    workload.client.wait(2 * NOTICE)?;
    let status = workload.status()?;
    ensure!(status.under_replicated > 0 && status.nodes.iter().all(|node| node.failures == 0), "{status:?}");
    let holdings = |node: HostId| {
        let store =
            Store::open(Arc::new(workload.client.world.disks[node].after_power_loss(0)), Workers::inline());
        let stock = store.now_or_never().expect("the disk is in memory")?.stock();
        anyhow::Ok(Vec::from_iter(stock.holdings().map(|held| (held.object, held.shard, held.pieces))))
    };
    ensure!(holdings(3)? == holdings(4)?, "a shard is on only one of the sound disks");
    course.set(Course::Over);
    workload.client.wait(NOTICE)?;
    workload.end(0).map(drop)
}

/// The tables on one disk rot while they are in its node's cache, and cannot be written again. Nothing else is stored meanwhile.
/// Once no copy is said to be missing, every result must be read without that machine and another.
pub fn tables_rot_on_a_read_only_disk(seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(4..=5);
    let (mut workload, course) =
        begin(Sickness::RottenTables, nodes, 0..1, Course::DueAfter(u64::MAX), random)?;
    workload.run(&jobs()?, None, true, false, None)?;
    workload.client.wait(NOTICE)?;
    course.set(Course::DueAfter(0));
    workload.client.wait(2 * NOTICE)?;
    let status = workload.status()?;
    ensure!(status.under_replicated == 0, "{status:?}");
    let world = &mut workload.client.world;
    let other = pick(random, [1, nodes - 1]);
    [0, other].into_iter().for_each(|node| world.cut_power(node));
    world.start(0);
    workload.read_all().context("after a restart, with another machine down")?;
    workload.client.world.start(other);
    course.set(Course::Over);
    workload.client.wait(NOTICE)?;
    workload.end(other).map(drop)
}

fn rot_tables(disk: &MemoryDisk) -> Result<()> {
    const TABLE_CHECKSUM_FROM_END: u64 = 8;
    for name in disk.list()?.iter().filter(|name| name.ends_with(".pack")) {
        let file = disk.open(name)?;
        file.write_at(file.size()? - TABLE_CHECKSUM_FROM_END, b"rot!")?;
        file.sync()?;
    }
    Ok(())
}

fn jobs() -> Result<Vec<Job>> {
    let jobs = json!([
        {"name": "ranks", "algorithm": "pagerank", "iterations": 8},
        {"name": "components", "algorithm": "cc"},
    ]);
    Ok(serde_json::from_value(jobs)?)
}

/// Loads a graph on a cluster with one node on each machine. The course that is returned steers the adversary.
fn begin(
    sickness: Sickness,
    nodes: usize,
    sick: Range<HostId>,
    course: Course,
    random: &mut SmallRng,
) -> Result<(Workload, Rc<Cell<Course>>)> {
    begin_with(Spec::new(Model::Rmat, 1000), sickness, nodes, sick, course, random)
}

fn begin_with(
    graph: Spec,
    sickness: Sickness,
    nodes: usize,
    sick: Range<HostId>,
    course: Course,
    random: &mut SmallRng,
) -> Result<(Workload, Rc<Cell<Course>>)> {
    let shape = Shape::plain(nodes, 2);
    let course = Rc::new(Cell::new(course));
    let adversary =
        SickDisks { sickness, nodes: sick, course: course.clone(), since: None, late_disks: Vec::new() };
    let client = Client::new(World::new(shape, SmallRng::from_rng(random)), adversary);
    Ok((Workload::begin(client, graph, "partial", &jobs()?)?, course))
}

#[derive(Clone, Copy, PartialEq)]
enum Course {
    /// The disks fall sick once the network has delivered so many frames of work.
    DueAfter(u64),
    Sick,
    /// The disks recover at this time, and their nodes take a while to notice.
    RecoversAt(Duration),
    Over,
}

struct SickDisks {
    sickness: Sickness,
    nodes: Range<HostId>,
    course: Rc<Cell<Course>>,
    /// Since when the disks have been sick, if they are.
    since: Option<Duration>,
    late_disks: Vec<MemoryDisk>,
}

impl SickDisks {
    const MOUNTED_AFTER: Duration = Duration::from_secs(3);

    fn sicken(&mut self, world: &mut World, node: HostId) {
        match self.sickness {
            Sickness::ReadOnly => _ = world.disks[node].set_fault(Some(Fault::ReadOnly)),
            Sickness::RottenTables => {
                rot_tables(&world.disks[node]).expect("the disk is sound so far");
                world.disks[node].set_fault(Some(Fault::ReadOnly));
            }
            Sickness::Absent => _ = world.disks[node].set_fault(Some(Fault::Absent)),
            Sickness::Unreadable => _ = world.disks[node].set_fault(Some(Fault::FailedRead)),
            Sickness::Hung => _ = world.disk_gates[node].forget_permits(1),
            Sickness::Late => {
                world.cut_power(node);
                self.late_disks.push(std::mem::take(&mut world.disks[node]));
                world.start(node);
            }
        }
    }

    fn heal(&mut self, world: &mut World, node: HostId) {
        match self.sickness {
            Sickness::Hung => world.disk_gates[node].add_permits(1),
            Sickness::Late => {
                world.kill(node);
                world.disks[node] = self.late_disks.remove(0);
                world.start(node);
            }
            _ => _ = world.disks[node].set_fault(None),
        }
    }
}

impl Adversary for SickDisks {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        let work = world.network.lock().work;
        match (self.course.get(), self.since) {
            (Course::DueAfter(frames), _) if work >= frames => {
                info!(at = ?now, sickness = ?self.sickness, nodes = ?self.nodes, "FAULT");
                self.nodes.clone().for_each(|node| self.sicken(world, node));
                self.since = Some(now);
                self.course.set(Course::Sick);
            }
            (Course::Sick, Some(since))
                if self.sickness == Sickness::Late && now > since + Self::MOUNTED_AFTER =>
            {
                world.disks[self.nodes.clone()]
                    .iter()
                    .for_each(|disk| _ = disk.set_fault(Some(Fault::Covered)));
            }
            (Course::RecoversAt(end), _) if now < end => {}
            (Course::RecoversAt(_) | Course::Over, Some(_)) => {
                info!(at = ?now, "REPAIR DISKS");
                self.nodes.clone().for_each(|node| self.heal(world, node));
                self.since = None;
            }
            _ => {}
        }
    }

    fn is_finished(&self) -> bool {
        self.course.get() == Course::Over && self.since.is_none()
    }

    fn hides_every_copy(&self) -> bool {
        matches!(self.course.get(), Course::RecoversAt(_))
    }

    /// Copies on these disks are durable, but their node rightly offers none.
    fn damaged_machine(&self) -> Option<usize> {
        let hides_copies = !matches!(self.sickness, Sickness::ReadOnly | Sickness::Hung);
        self.since.filter(|_| hides_copies).map(|_| self.nodes.start)
    }
}

/// A [`Storm`] in which the disks of the machine that may lose data also fall sick for a while, again and again.
pub(crate) struct SickStorm {
    storm: Storm,
    machine: usize,
    /// When each bout begins, for how long it lasts, and its disk.
    planned: Vec<(Duration, Duration, HostId)>,
    /// When each bout that has begun ends, and its disk.
    sick: Vec<(Duration, HostId)>,
    /// The faults so far, other than hangs. The oracle makes allowance for no other.
    faults: Vec<Fault>,
}

impl SickStorm {
    pub fn new(storm: Storm, world: &mut World) -> Self {
        let nodes = world.hosts_beside(storm.lossy_host());
        let time = |random: &mut SmallRng| {
            let longest = pick(random, [500, 5_000, 50_000]);
            Duration::from_millis(random.random_range(0..longest))
        };
        let random = &mut world.random;
        let bout = |_| (time(random), time(random), nodes[random.random_range(0..nodes.len())]);
        let planned = (0..4).map(bout).collect();
        Self { machine: world.machine_of(nodes[0]), storm, planned, sick: Vec::new(), faults: Vec::new() }
    }
}

impl Adversary for SickStorm {
    fn act(&mut self, world: &mut World) {
        self.storm.act(world);
        let now = world.now();
        for (_, node) in self.sick.extract_if(.., |(end, _)| *end <= now) {
            info!(at = ?now, node, "REPAIR DISK");
            if world.disk_gates[node].available_permits() == 0 {
                world.disk_gates[node].add_permits(1);
            }
            world.disks[node].set_fault(None);
            world.start(node);
        }
        for (_, length, node) in self.planned.extract_if(.., |(start, ..)| *start <= now) {
            let faults = [None, Some(Fault::ReadOnly), Some(Fault::Absent), Some(Fault::FailedRead)];
            let fault = pick(&mut world.random, faults);
            info!(at = ?now, node, ?fault, ?length, "SICK DISK");
            match fault {
                Some(_) => _ = world.disks[node].set_fault(fault),
                None => _ = world.disk_gates[node].forget_permits(usize::MAX),
            }
            self.faults.extend(fault);
            self.sick.push((now + length, node));
        }
    }

    fn is_finished(&self) -> bool {
        self.storm.is_finished() && self.planned.is_empty() && self.sick.is_empty()
    }

    fn damaged_machine(&self) -> Option<usize> {
        let has_hidden_copies = self.faults.iter().any(|&fault| fault != Fault::ReadOnly);
        self.storm.damaged_machine().or(has_hidden_copies.then_some(self.machine))
    }

    fn has_failed_disks(&self) -> bool {
        self.storm.has_failed_disks() || !self.faults.is_empty()
    }
}
