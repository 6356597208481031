//! Faults that mislead a leader about the past: clocks that step, and a store that forgets its last write.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use phantom_api::{Service, Submission};
use phantom_catalogue::Store;
use phantom_io::generate::{Model, Spec};
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::client::Client;
use crate::faults::Adversary;
use crate::network::NetworkModel;
use crate::workload::Workload;
use crate::world::{Shape, World};

const KEEP: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

/// Leaves the faults to the scenario.
struct Calm;

impl Adversary for Calm {
    fn act(&mut self, _: &mut World) {}

    fn is_finished(&self) -> bool {
        true
    }
}

/// A cluster of two coordinators, with one job done.
fn with_a_result(seed: u64, prepare: impl FnOnce(&mut World)) -> Result<Client> {
    let network_model = NetworkModel { latency: 20, delay_probability: 0.0, replay_probability: 0.0 };
    let shape = Shape {
        machines: 3,
        nodes: 3,
        coordinators: 2,
        routing: Routing::Auto,
        network_model,
        is_restless: false,
    };
    let mut world = World::new(shape, SmallRng::seed_from_u64(seed));
    prepare(&mut world);
    let jobs = [serde_json::from_value(json!({"name": "job", "algorithm": "cc"}))?];
    let mut workload =
        Workload::begin(Client::new(world, Calm), Spec::new(Model::Rmat, 500), "partial", &jobs)?;
    workload.run(&jobs, None, true, false, None)?;
    Ok(workload.client)
}

/// Restarts each coordinator with a clock that has stepped by up to two days, in either direction.
fn step_clocks(world: &mut World) {
    for host in world.coordinators() {
        world.clock_error = world.random.random_range(Duration::ZERO..2 * DAY);
        world.kill(host);
        world.start(host);
    }
}

/// Checks that a result lives for as long as it should, and does go in the end, under leaders whose clocks all differ.
pub fn wrong_clocks(seed: u64) -> Result<()> {
    let mut client = with_a_result(seed, |world| {
        world.keep_results = Some(KEEP);
        step_clocks(world);
    })?;
    let ended_by = client.world.now();
    loop {
        step_clocks(&mut client.world);
        client.wait(KEEP / 3)?;
        let page =
            client.call(|service| async move { service.job_page(None, Default::default()).await })??;
        let age = client.world.now() - ended_by;
        if page.jobs.is_empty() {
            ensure!(age >= KEEP, "the result was removed after {age:?}");
            return Ok(());
        }
        ensure!(age < 4 * KEEP, "the result is still there after {age:?}");
    }
}

/// Has the store forget a batch at the instant at which its client is answered. If the coordinators survive, this returns
/// how many jobs there are afterwards. Otherwise their successors must refuse to lead, which is an error.
pub fn store_forgets_a_batch(seed: u64, cuts_power: bool) -> Result<usize> {
    let mut client = with_a_result(seed, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let old = client.world.backend.lock().memory.copy();
    let submission: Submission = serde_json::from_value(
        json!({"key": "last", "graph": "graph", "jobs": [{"name": "last", "algorithm": "cc"}]}),
    )?;
    client.call(|service| {
        let submission = submission.clone();
        async move { service.submit(submission).await }
    })??;
    client.world.backend.lock().memory = old;
    if cuts_power {
        client.world.hosts().for_each(|host| client.world.cut_power(host));
        client.world.hosts().for_each(|host| client.world.start(host));
    }
    let page = client.call(|service| async move { service.job_page(None, Default::default()).await });
    let head = client.world.backend.lock().memory.head().now_or_never().transpose()?.flatten();
    let is_disowned = String::from_utf8_lossy(&head.unwrap_or_default()).contains("is_disowned");
    ensure!(
        page.is_ok() || is_disowned,
        "a leader that was only cut off could not have written the batch back"
    );
    Ok(page??.jobs.len())
}
