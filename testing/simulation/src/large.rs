//! Scenarios whose faults cost more, the more machines there are.

use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use phantom_format::jobs::Job;
use phantom_generate::{Model, Spec};
use phantom_transport::Routing;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;

use crate::Tally;
use crate::client::Client;
use crate::faults::{Calm, cut, stop};
use crate::links::leader_of;
use crate::network::NetworkModel;
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::{FAILURE_TIMEOUT, Role, Shape, Site, World};

const NODES: usize = 32;
/// One node is a spare.
const SEATS: u64 = 31;

/// Two racks with a loaded snapshot, and the jobs of a short batch, which have run once in so many groups.
fn after_one_batch(seed: u64, coordinators: usize, groups: u32) -> Result<(Workload, Vec<Job>)> {
    let shape = Shape {
        machines: NODES,
        nodes: NODES,
        coordinators,
        routing: Routing::Auto,
        network_model: NetworkModel { latency: 2, delay_probability: 0.0, replay_probability: 0.0 },
        is_restless: false,
    };
    let sites = Vec::from_iter((0..NODES).map(|machine| Site::Rack(machine * 2 / NODES)));
    let world = World::with_sites(shape, vec![None; NODES], sites, SmallRng::seed_from_u64(seed));
    let jobs: Vec<Job> = serde_json::from_value(json!([
        {"name": "ranks", "algorithm": "pagerank", "iterations": 3},
        {"name": "labels", "algorithm": "communities", "iterations": 2},
    ]))?;
    let mut client = Client::new(world, Calm);
    client.wait(FAILURE_TIMEOUT)?;
    let mut workload = Workload::begin(client, Spec::new(Model::Payments, 4000), "partial", &jobs)?;
    workload.run(&jobs, None, true, false, NonZeroU32::new(groups))?;
    Ok((workload, jobs))
}

fn layouts_built(world: &World) -> u64 {
    let of_node = |role: &Role| if let Role::Node(node) = role { node.layouts_built() } else { 0 };
    world.processes.iter().flatten().map(|process| of_node(&process.role)).sum()
}

/// The leader is restarted between two batches that run in so many groups. No node may build a layout for the second.
pub fn layouts_outlive_a_leader(seed: u64, groups: u32) -> Result<Tally> {
    let (mut workload, jobs) = after_one_batch(seed, 1 + seed as usize % 2, groups)?;
    let world = &mut workload.client.world;
    let before = layouts_built(world);
    ensure!(before >= SEATS, "only {before} parts of layouts were counted");
    stop(world, vec![leader_of(world)], World::kill).apply(world);
    workload.run(&jobs, None, true, false, NonZeroU32::new(groups))?;
    let built = layouts_built(&workload.client.world) - before;
    ensure!(built == 0, "{built} nodes have built a layout for the new leader");
    Ok(final_tally(workload.end(0)?))
}

/// The racks are cut from each other, and both reach the leader. A batch must end within a failure timeout for the silence,
/// one for the first probe, one for the survey and one to spare.
pub fn batch_across_a_wide_cut(seed: u64) -> Result<Tally> {
    let (mut workload, jobs) = after_one_batch(seed, 1, 1)?;
    let world = &mut workload.client.world;
    let racks = [0..NODES / 2, NODES / 2..NODES].map(Vec::from_iter);
    let undo = cut(world, &racks[0], &racks[1], seed.is_multiple_of(2));
    let began = world.now();
    world.must_span_racks = false;
    workload.new_results_span_racks = false;
    workload.run(&jobs, None, true, false, NonZeroU32::new(1))?;
    let taken = workload.client.world.now() - began;
    ensure!(taken < FAILURE_TIMEOUT * 4, "the batch took {taken:?}");
    undo.apply(&mut workload.client.world);
    Ok(final_tally(workload.end(0)?))
}
