//! A scenario in which an operator changes the machines, and whatever is confirmed must at that moment be able to lose any
//! machine or rack.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use phantom_api::{ProcessState, Service, Status};
use phantom_storage::MemoryDisk;
use phantom_storage::disk::Fault;
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::Calm;
use crate::network::{HostId, NetworkModel};
use crate::oracle::{check_snapshots, stock_of};
use crate::racks::{run_batch, spec};
use crate::scenario::{final_tally, job_pools};
use crate::workload::Workload;
use crate::world::{Shape, Site, World};

const CHANGES: usize = 4;
/// The first so many machines are never drained. They are in every rack.
const STAYING: usize = 3;
const SECOND: Duration = Duration::from_secs(1);

/// The second rack boots during the load. Then, between batches, machines lose power, fill up, and are drained or given up.
pub fn operator_storm(seed: u64) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let machines = random.random_range(6..=8);
    let racks = pick(random, [0, 2, 2, 3]);
    let sites =
        Vec::from_iter((0..machines).filter_map(|machine: usize| machine.checked_rem(racks).map(Site::Rack)));
    let shape = Shape {
        machines,
        nodes: machines,
        coordinators: 1,
        routing: Routing::Auto,
        network_model: NetworkModel {
            latency: pick(random, [1, 3]),
            delay_probability: 0.0,
            replay_probability: 0.02,
        },
        is_restless: random.random_ratio(1, 3),
    };
    let mut world = World::with_sites(shape, vec![None; machines], sites, SmallRng::from_rng(random));
    world.notices_every_loss = true;
    let mut workload =
        Workload::new(Client::new(world, Calm), spec(), "partial", &job_pools(&spec())?.concat())?;
    load_while_racks_boot(&mut workload)?;
    workload.client.age(seed)?;
    for _ in 0..CHANGES {
        settle(&mut workload)?;
        workload.client.world.must_span_racks = racks > 0;
        let change = pick(random, [lose_a_machine, lose_a_machine, fill_a_rack, drain_machines]);
        change(&mut workload, random)?;
        workload.read_all()?;
    }
    settle(&mut workload)?;
    Ok(final_tally(workload.end(random.random_range(0..machines))?))
}

fn load_while_racks_boot(workload: &mut Workload) -> Result<()> {
    let world = &mut workload.client.world;
    let late = Vec::from_iter((0..world.shape.nodes).filter(|&node| world.site_of(node) != world.site_of(0)));
    let punctual = world.shape.nodes - late.len();
    late.iter().for_each(|&node| world.kill(node));
    until(workload, |status| status.nodes.len() == punctual)?;
    workload.is_loaded(Duration::ZERO)?;
    late.iter().for_each(|&node| workload.client.world.start(node));
    loop {
        let has_joined = workload.status()?.nodes.len() > punctual;
        if workload.is_loaded(Duration::ZERO)? {
            let world = &mut workload.client.world;
            world.tally.add("loads that a rack joined", world.must_span_racks.into());
            return check_snapshots(world);
        }
        workload.client.world.must_span_racks = has_joined;
    }
}

/// A batch is submitted as a machine loses power. The operator then waits for it, gives it up or replaces it.
fn lose_a_machine(workload: &mut Workload, random: &mut SmallRng) -> Result<()> {
    let node = random.random_range(0..workload.client.world.shape.nodes);
    let name = node.to_string();
    workload.client.world.cut_power(node);
    run_batch(workload, random)?;
    until(workload, |status| status.under_replicated == 0 && !are_all_up(status))?;
    if random.random() {
        let give_up = |leader: phantom_coordinator::Coordinator| async move { leader.give_up(&[]).await };
        workload.client.call(give_up)??;
        ensure!(workload.status()?.given_up.contains(&name), "{name} is not known to have been given up");
        workload.client.world.tally.add("nodes given up", 1);
    }
    if random.random() {
        workload.drain(node)?;
        until(workload, |status| status.drained.contains(&name))?;
        workload.client.world.disks[node] = MemoryDisk::default();
    }
    Ok(())
}

/// The disks of one rack, or of one machine, are full for a batch. They must keep what they have.
fn fill_a_rack(workload: &mut Workload, random: &mut SmallRng) -> Result<()> {
    let world = &mut workload.client.world;
    let nodes = world.hosts_that_fail_with(random.random_range(0..world.shape.nodes));
    let held = |world: &World, node: HostId| -> Result<BTreeSet<_>> {
        let stock = stock_of(&world.disks[node])?;
        Ok(stock
            .holdings()
            .map(|it| it.object.blob(it.shard, 0))
            .filter(|&blob| world.offers(node, blob))
            .collect())
    };
    let before = nodes.iter().map(|&node| held(world, node)).collect::<Result<Vec<_>>>()?;
    nodes.iter().for_each(|&node| _ = world.disks[node].set_fault(Some(Fault::Full)));
    world.must_span_racks = false;
    world.tally.add("faults: racks filled", 1);
    run_batch(workload, random)?;
    workload.client.wait(5 * SECOND)?;
    for (node, before) in nodes.into_iter().zip(before) {
        let world = &workload.client.world;
        world.disks[node].set_fault(None);
        ensure!(
            before.is_subset(&held(world, node)?),
            "node {node} has dropped sound copies for a full disk"
        );
    }
    Ok(())
}

/// Up to most machines are drained at once. A supervisor starts them again, and after a batch their disks are scrapped.
fn drain_machines(workload: &mut Workload, random: &mut SmallRng) -> Result<()> {
    let count = workload.client.world.shape.nodes;
    let nodes = random.random_range(STAYING..count)..count;
    nodes.clone().try_for_each(|node| workload.drain(node))?;
    until(workload, |status| status.drained.len() == nodes.len())?;
    workload.client.wait(SECOND)?;
    nodes.clone().for_each(|node| workload.client.world.start(node));
    workload.client.wait(5 * SECOND)?;
    run_batch(workload, random)?;
    for node in nodes {
        workload.client.world.kill(node);
        workload.client.world.disks[node] = MemoryDisk::default();
    }
    workload.check_disks()
}

/// Starts every node, and waits until the copies have stopped moving.
fn settle(workload: &mut Workload) -> Result<()> {
    let count = workload.client.world.shape.nodes;
    (0..count).for_each(|node| workload.client.world.start(node));
    until(workload, |status| {
        status.nodes.len() == count && are_all_up(status) && status.under_replicated == 0
    })?;
    // What a stopped attempt has stored is swept at the next listing.
    workload.client.wait(25 * SECOND)
}

fn are_all_up(status: &Status) -> bool {
    status.nodes.iter().all(|node| node.state == ProcessState::Up && node.left_out.is_none())
}

pub fn until(workload: &mut Workload, holds: impl Fn(&Status) -> bool) -> Result<()> {
    loop {
        let status = workload.status()?;
        if holds(&status) {
            return Ok(());
        }
        workload.client.wait(SECOND / 4).with_context(|| format!("{status:?}"))?;
    }
}
