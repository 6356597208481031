//! Scenarios in which nodes start on blank or old folders, while their own disks are kept aside.

use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_api::Blobs;
use phantom_storage::MemoryDisk;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::client::Client;
use crate::copies::until;
use crate::faults::Calm;
use crate::network::HostId;
use crate::oracle::stock_of;
use crate::racks::{run_batch, spec};
use crate::scenario::job_pools;
use crate::workload::Workload;
use crate::world::{Role, Shape, World};

const NODES: usize = 5;
const SECOND: Duration = Duration::from_secs(1);

/// A cluster that has run a batch, and a folder for each node that is blank, or else from before that batch.
fn with_other_folders(is_blank: bool, random: &mut SmallRng) -> Result<(Workload, Vec<MemoryDisk>)> {
    let world = World::new(Shape::plain(NODES, 3), SmallRng::from_rng(random));
    let mut workload =
        Workload::new(Client::new(world, Calm), spec(), "partial", &job_pools(&spec())?.concat())?;
    while !workload.is_loaded(SECOND)? {}
    let other = |disk: &MemoryDisk| if is_blank { MemoryDisk::default() } else { disk.after_power_loss(0) };
    let others = Vec::from_iter(workload.client.world.disks.iter().map(other));
    run_batch(&mut workload, random)?;
    Ok((workload, others))
}

/// Cuts the power of these nodes, and starts each on its folder among the `others`, which get the one that it had.
fn exchange_folders(world: &mut World, nodes: &[HostId], others: &mut [MemoryDisk]) {
    for &node in nodes {
        world.cut_power(node);
        std::mem::swap(&mut world.disks[node], &mut others[node]);
        world.start(node);
    }
}

/// The two nodes that have some shard.
fn partners(world: &World) -> Result<Vec<HostId>> {
    let stocks = world.disks.iter().map(stock_of).collect::<Result<Vec<_>>>()?;
    let holders = (0..NODES).filter(|&node| stocks[node].holdings().any(|copy| copy.shard == 0));
    Ok(holders.collect())
}

/// Two partners lose power as their drains begin, and run on other folders for a while. Whenever one is called drained, all must
/// have two copies without its own disk.
pub fn partners_are_drained_on_other_folders(is_blank: bool, seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (mut workload, mut others) = with_other_folders(is_blank, random)?;
    let partners = partners(&workload.client.world)?;
    ensure!(partners.len() == 2, "{partners:?}");
    // Their power is cut before the leader knows, so that the drains are accepted and move nothing.
    partners.iter().for_each(|&node| workload.client.world.cut_power(node));
    partners.iter().try_for_each(|&node| workload.drain(node))?;
    exchange_folders(&mut workload.client.world, &partners, &mut others);
    for _ in 0..random.random_range(10..150) {
        workload.client.wait(SECOND)?;
        if !workload.status()?.drained.is_empty() {
            workload.check_disks()?;
        }
    }
    exchange_folders(&mut workload.client.world, &partners, &mut others);
    until(&mut workload, |status| status.drained.len() == partners.len())?;
    for node in partners {
        workload.client.world.kill(node);
        workload.client.world.disks[node] = MemoryDisk::default();
    }
    workload.check_disks()?;
    workload.read_all()
}

/// A node starts on another folder as its leader restarts. Once it is ready, all must have two copies.
pub fn node_is_ready_on_another_folder(is_blank: bool, seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (mut workload, mut others) = with_other_folders(is_blank, random)?;
    let node = random.random_range(0..NODES);
    let world = &mut workload.client.world;
    let restarted = Vec::from_iter(world.hosts().filter(|&host| host != node));
    restarted.iter().for_each(|&host| world.kill(host));
    exchange_folders(world, &[node], &mut others);
    world.coordinators().for_each(|host| world.start(host));
    let others_boot_at = world.now() + random.random_range(0..40) * SECOND;
    let is_ready = |world: &World| matches!(world.processes[node].as_ref().map(|it| &it.role), Some(Role::Node(it)) if it.is_ready());
    while !is_ready(&workload.client.world) {
        workload.client.wait(SECOND / 100)?;
        if workload.client.world.now() >= others_boot_at {
            restarted.iter().for_each(|&host| workload.client.world.start(host));
        }
    }
    workload.check_disks()
}
