//! A scenario in which faults do not stop until the batch has ended.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use phantom_format::jobs::Job;
use phantom_generate::{Model, Spec};
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, stop};
use crate::network::NetworkModel;
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::{Shape, Site, World};

/// Every few seconds a machine, a rack, all spot machines or a coordinator restarts. The links are so long that each job takes
/// several times as long as that, so the batch ends only if its passes get further between two faults.
pub fn restart_storm(seed: u64) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut sites = Vec::from_iter((0..random.random_range(3..=5)).map(|machine| Site::Rack(machine % 3)));
    sites.extend(vec![Site::Spot; pick(random, [0, 2])]);
    let shape = Shape {
        machines: sites.len(),
        nodes: sites.len(),
        coordinators: random.random_range(1..=2),
        routing: Routing::Auto,
        network_model: NetworkModel { latency: 60, delay_probability: 0.0, replay_probability: 0.02 },
        is_restless: false,
    };
    let world =
        World::with_sites(shape, vec![None; shape.nodes], sites, SmallRng::from_rng(random)).aged(seed)?;
    let is_raging = Rc::new(Cell::new(false));
    let gap = Duration::from_secs(random.random_range(8..=14));
    let storm = Restarts { is_raging: is_raging.clone(), gap, last: Duration::ZERO };
    let jobs: Vec<Job> = serde_json::from_value(json!([
        {"name": "ranks", "algorithm": "pagerank", "iterations": 800, "damping": 0.99},
        {"name": "brokers", "algorithm": "betweenness", "samples": 300, "seed": seed},
    ]))?;
    let mut workload =
        Workload::begin(Client::new(world, storm), Spec::new(Model::Payments, 2000), "partial", &jobs)?;
    is_raging.set(true);
    workload.run(&jobs, None, true, false, NonZeroU32::new(pick(random, [0, 1, 2])))?;
    is_raging.set(false);
    Ok(final_tally(workload.end(0)?))
}

struct Restarts {
    is_raging: Rc<Cell<bool>>,
    gap: Duration,
    last: Duration,
}

impl Adversary for Restarts {
    fn act(&mut self, world: &mut World) {
        if !self.is_raging.get() || world.now() < self.last + self.gap {
            return;
        }
        self.last = world.now();
        let victim = world.random.random_range(world.hosts());
        let is_alone = victim >= world.shape.nodes || world.random.random();
        let hosts = if is_alone { vec![victim] } else { world.hosts_that_fail_with(victim) };
        world.tally.add("faults: restarts", 1);
        stop(world, hosts, World::kill).apply(world);
    }

    fn is_finished(&self) -> bool {
        !self.is_raging.get()
    }
}
