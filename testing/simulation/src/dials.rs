//! Counts of the connections that are dialled. Each costs a handshake, so they must not grow with the work or with any wait.

use std::time::Duration;

use anyhow::Result;
use phantom_api::Files;
use phantom_format::jobs::Job;
use phantom_transport::Routing;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;

use crate::client::Client;
use crate::faults::{Calm, cut};
use crate::network::{HostId, NetworkModel};
use crate::nights::{night, write_accounts, write_day};
use crate::store::STORE;
use crate::workload::Workload;
use crate::world::{FAILURE_TIMEOUT, Shape, World};

fn world(nodes: usize, coordinators: usize, seed: u64) -> World {
    let network_model = NetworkModel { latency: 2, delay_probability: 0.0, replay_probability: 0.0 };
    let shape = Shape {
        machines: nodes,
        nodes,
        coordinators,
        routing: Routing::Auto,
        network_model,
        is_restless: false,
    };
    World::new(shape, SmallRng::seed_from_u64(seed))
}

/// The dials from any node to the hosts that are counted.
fn dials(world: &World, is_counted: impl Fn(HostId) -> bool) -> usize {
    let network = world.network.lock();
    let counted = network.dials.iter().filter(|&(&(from, to), _)| from < world.shape.nodes && is_counted(to));
    counted.map(|(_, dials)| dials).sum()
}

/// Runs a load and two batches with filters, with no fault. Every node reads a part of the vertex table. Returns the dials for each
/// ordered pair of nodes.
pub fn dials_for_each_pair(nodes: usize, seed: u64) -> Result<f64> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let folder = tempfile::tempdir()?;
    let table = |name: &str| vec![folder.path().join(name).display().to_string()];
    let files = Files { edges: table("payments"), vertices: table("accounts"), ..Files::default() };
    (0..4).try_for_each(|day| write_day(folder.path(), day, random))?;
    (0..nodes as u64).try_for_each(|file| write_accounts(folder.path(), file, 0, random))?;
    let jobs: Vec<Job> = serde_json::from_value(json!([
        {"name": "risky", "algorithm": "cc", "where": "risk > 0.3"},
        {"name": "ranks", "algorithm": "pagerank", "iterations": 3, "where": "risk < 0.8"},
        {"name": "cores", "algorithm": "kcore", "where": "risk > 0.1"},
    ]))?;
    let (request, graph) = night(&files, 0, &jobs)?;
    let mut client = Client::new(world(nodes, 1, seed), Calm);
    client.wait(FAILURE_TIMEOUT)?;
    let mut workload = Workload::loading(client, request, graph, &jobs);
    while !workload.is_loaded(Duration::from_secs(1))? {}
    for _ in 0..2 {
        workload.run(&jobs, None, true, false, None)?;
        workload.client.wait(10 * FAILURE_TIMEOUT)?;
    }
    Ok(dials(&workload.client.world, |to| to < nodes) as f64 / (nodes * (nodes - 1)) as f64)
}

/// No coordinator reaches the store for the `outage`, from their start on. Returns the dials of each node to each of them, until
/// one leads.
pub fn dials_of_nodes_without_a_leader(outage: Duration) -> Result<usize> {
    const NODES: usize = 4;
    let mut client = Client::new(world(NODES, 2, 0), Calm);
    let coordinators = Vec::from_iter(client.world.coordinators());
    let undo = cut(&mut client.world, &coordinators, &[STORE], true);
    client.wait(outage)?;
    undo.apply(&mut client.world);
    client.wait(2 * FAILURE_TIMEOUT)?;
    let status = client.call(|service| async move { phantom_api::Service::status(&service).await })??;
    anyhow::ensure!(status.nodes.len() == NODES, "only {} nodes have joined", status.nodes.len());
    Ok(dials(&client.world, |to| coordinators.contains(&to)) / NODES / coordinators.len())
}
