//! A scenario in which the nodes' sessions keep being reset, though every process runs and can be reached.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use phantom_generate::{Model, Spec};
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::client::Client;
use crate::faults::Adversary;
use crate::links::leader_of;
use crate::network::{HostId, NetworkModel};
use crate::workload::Workload;
use crate::world::{Shape, World};

const BETWEEN_RESETS: Duration = Duration::from_secs(2);

/// Whose sessions are reset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Resets {
    /// Those of the coordinator that leads at first.
    OfOneCoordinator,
    /// Those of whichever leads, so that no change of leader helps.
    OfEveryCoordinator,
}

/// Returns how long after the resets began the lead changed, each time. Then they end, and every promise is checked.
pub fn changes_of_leader(resets: Resets, lasting: Duration, seed: u64) -> Result<Vec<Duration>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(3..=5);
    let shape = Shape {
        machines: nodes,
        nodes,
        coordinators: random.random_range(2..=3),
        routing: Routing::Auto,
        network_model: NetworkModel { latency: 2, delay_probability: 0.0, replay_probability: 0.0 },
        is_restless: false,
    };
    let lasts = Rc::new(Cell::new(false));
    let leaders = Rc::new(RefCell::new(Vec::new()));
    let adversary = Resetter { resets, lasts: lasts.clone(), leaders: leaders.clone(), next: Duration::ZERO };
    let job = [serde_json::from_value(json!({"name": "job", "algorithm": "pagerank", "iterations": 6}))?];
    let client = Client::new(World::new(shape, random), adversary);
    let mut workload = Workload::begin(client, Spec::new(Model::Rmat, 1000), "partial", &job)?;
    workload.run(&job, None, true, false, None)?;

    let began = workload.client.world.now();
    lasts.set(true);
    workload.client.wait(lasting)?;
    lasts.set(false);
    workload.run(&job, None, true, false, None)?;
    workload.end(0)?;
    Ok(leaders.take().iter().skip(1).map(|&(_, seen_at)| seen_at - began).collect())
}

struct Resetter {
    resets: Resets,
    lasts: Rc<Cell<bool>>,
    /// Each coordinator that has led meanwhile, and when that was first seen.
    leaders: Rc<RefCell<Vec<(HostId, Duration)>>>,
    next: Duration,
}

impl Adversary for Resetter {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        if !self.lasts.get() || now < self.next {
            return;
        }
        self.next = now + BETWEEN_RESETS;
        let leader = leader_of(world);
        let mut leaders = self.leaders.borrow_mut();
        if leaders.last().is_none_or(|&(last, _)| last != leader) {
            leaders.push((leader, now));
        }
        if self.resets == Resets::OfEveryCoordinator || leader == leaders[0].0 {
            let mut network = world.network.lock();
            (0..world.shape.nodes).for_each(|node| network.break_connections_between(node, leader));
        }
    }

    fn is_finished(&self) -> bool {
        !self.lasts.get()
    }
}
