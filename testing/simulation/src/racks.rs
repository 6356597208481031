//! Scenarios in which whole racks fail, and all spot machines at once.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_api::ProcessState;
use phantom_format::jobs::Job;
use phantom_generate::{Model, Spec};
use phantom_storage::MemoryDisk;
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, Undo, cut, stop};
use crate::network::{HostId, NetworkModel};
use crate::scenario::{final_tally, job_pools};
use crate::workload::Workload;
use crate::world::{FAILURE_TIMEOUT, Shape, Site, World};

/// Racks are killed, lose power or are cut off, for up to three minutes and often two at once. Spot machines are taken
/// away and replaced. No job may fail.
pub fn rack_storm(seed: u64, one_boots_late: bool) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut workload = begin(seed, random, false, one_boots_late)?;
    while !workload.client.adversary.is_finished() {
        run_batch(&mut workload, random)?;
        workload.client.wait(Duration::from_millis(pick(random, [0, 0, 20_000])))?;
    }
    Ok(final_tally(workload.end(0)?))
}

/// One rack of three or four is lost for good in the middle of a batch. At no time may anything that has been acknowledged
/// be in one rack only, and the others must make up for it unaided.
pub fn rack_lost_for_good(seed: u64, one_boots_late: bool) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut workload = begin(seed, random, true, one_boots_late)?;
    workload.client.world.must_span_racks = true;
    workload.client.world.notices_every_loss = true;
    while !workload.client.adversary.is_finished() {
        run_batch(&mut workload, random)?;
    }
    run_batch(&mut workload, random)?;
    workload.read_all()?;

    let world = &workload.client.world;
    let lost = Vec::from_iter((0..world.shape.nodes).filter(|&node| world.processes[node].is_none()));
    ensure!(!lost.is_empty(), "no rack was lost");
    loop {
        let status = workload.status()?;
        let down = status.nodes.iter().filter(|node| node.state == ProcessState::Down).count();
        if down >= lost.len() && status.under_replicated == 0 {
            break;
        }
        workload.client.wait(Duration::from_secs(1))?;
    }
    // The next look at the disks then shows whether the others alone have everything in two racks.
    lost.iter().for_each(|&node| workload.client.world.disks[node] = MemoryDisk::default());
    run_batch(&mut workload, random)?;
    lost.iter().for_each(|&node| workload.client.world.start(node));
    Ok(final_tally(workload.end(0)?))
}

pub fn spec() -> Spec {
    Spec::new(Model::Payments, 2000)
}

fn begin(seed: u64, random: &mut SmallRng, is_for_good: bool, one_boots_late: bool) -> Result<Workload> {
    let racks = random.random_range(if is_for_good { 3..=4 } else { 2..=4 });
    let mut sites = Vec::new();
    for rack in 0..racks {
        sites.extend(vec![Site::Rack(rack); random.random_range(1..=3)]);
    }
    sites.extend(vec![Site::Spot; pick(random, [0, 0, 2, 3])]);
    let shape = Shape {
        machines: sites.len(),
        nodes: sites.len() + random.random_range(0..=1),
        coordinators: random.random_range(1..=2),
        routing: Routing::Auto,
        network_model: NetworkModel {
            latency: pick(random, [1, 3]),
            delay_probability: 0.0,
            replay_probability: 0.02,
        },
        is_restless: random.random_ratio(1, 3),
    };
    let mut world =
        World::with_sites(shape, vec![None; shape.nodes], sites, SmallRng::from_rng(random)).aged(seed)?;
    let faults_left = if is_for_good { 1 } else { random.random_range(1..=5) };
    let mut undos = Vec::new();
    // One rack boots during the load or after it, if two others are sure to be up or need not be.
    if one_boots_late && (!is_for_good || racks > 3) {
        let late = world.hosts_that_fail_with(0);
        let boots_at = Duration::from_millis(random.random_range(0..10_000));
        undos.push((boots_at, stop(&mut world, late, World::kill)));
    }
    let storm = RackStorm { is_for_good, faults_left, next_work: None, next_time: Duration::MAX, undos };
    let client = Client::new(world, storm);
    Workload::begin(client, spec(), "partial", &job_pools(&spec())?.concat())
}

pub fn run_batch(workload: &mut Workload, random: &mut SmallRng) -> Result<()> {
    let pools = job_pools(&spec())?;
    let job = |i| {
        let job = pools.choose(random).and_then(|pool| pool.choose(random)).expect("no pool is empty");
        Job { name: format!("job-{i}"), ..job.clone() }
    };
    let jobs = Vec::from_iter((0..4).map(job));
    let groups = NonZeroU32::new(pick(random, [0, 1, 2, 3]));
    workload.run(&jobs, pick(random, [None, Some(2)]), true, false, groups)
}

/// Each fault comes after some frames of work or, if an earlier one has stopped all work, after some time.
struct RackStorm {
    is_for_good: bool,
    faults_left: usize,
    next_work: Option<u64>,
    next_time: Duration,
    undos: Vec<(Duration, Undo)>,
}

impl RackStorm {
    fn strike(&self, world: &mut World) -> Undo {
        let victim = loop {
            let node = world.random.random_range(0..world.shape.nodes);
            let is_in_a_booted_rack =
                world.site_of(node) != Some(Site::Spot) && world.processes[node].is_some();
            if !self.is_for_good || is_in_a_booted_rack {
                break node;
            }
        };
        let nodes = world.hosts_that_fail_with(victim);
        if world.site_of(victim) == Some(Site::Spot) {
            world.tally.add("faults: spot machines taken away", 1);
            let undo = stop(world, nodes.clone(), World::cut_power);
            nodes.into_iter().for_each(|node| world.disks[node] = MemoryDisk::default());
            return undo;
        }
        world.tally.add("faults: racks struck", 1);
        let rest: Vec<HostId> = world.hosts().filter(|host| !nodes.contains(host)).collect();
        match world.random.random_range(0..if self.is_for_good { 2 } else { 3 }) {
            0 => stop(world, nodes, World::kill),
            1 => stop(world, nodes, World::cut_power),
            _ => cut(world, &nodes, &rest, true),
        }
    }
}

impl Adversary for RackStorm {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        let work = world.network.lock().work;
        self.undos.extract_if(.., |(due, _)| *due <= now).for_each(|(_, undo)| undo.apply(world));
        let most_work = 100 * world.shape.nodes.pow(2) as u64;
        let next_work = *self.next_work.get_or_insert_with(|| work + world.random.random_range(1..most_work));
        if self.faults_left == 0 || (work < next_work && now < self.next_time) {
            return;
        }
        self.faults_left -= 1;
        self.next_work = None;
        self.next_time = now + Duration::from_millis(world.random.random_range(0..20_000));
        let undo = self.strike(world);
        if !self.is_for_good {
            let longest = pick(&mut world.random, [3_000, 30_000, 180_000]);
            self.undos.push((now + Duration::from_millis(world.random.random_range(0..longest)), undo));
        }
    }

    fn is_finished(&self) -> bool {
        self.faults_left == 0 && self.undos.is_empty()
    }
}

/// Two machines of four go on without the `lost` ones only if those are a rack, so they are labelled as one.
pub(crate) fn label_two_of_four(client: &mut Client, lost: &[usize]) -> Result<()> {
    if (lost.len(), client.world.shape.machines) != (2, 4) {
        return Ok(());
    }
    client.world.sites = (0..4).map(|machine| Site::Rack(lost.contains(&machine).into())).collect();
    for host in 0..4 {
        client.world.kill(host);
        client.world.start(host);
    }
    client.wait(FAILURE_TIMEOUT)
}
