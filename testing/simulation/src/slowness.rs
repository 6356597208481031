//! A scenario in which some machines are slow for a while, and then recover.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use phantom_generate::{Model, Spec};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;

use crate::client::Client;
use crate::faults::Adversary;
use crate::network::HostId;
use crate::workload::Workload;
use crate::world::{Shape, World};

const NODES: usize = 5;
const RECOVERY_AT: Duration = Duration::from_secs(40);
const END_AT: Duration = Duration::from_secs(70);
const HEALTHY_LINK: f64 = 32e6;
const SLOW_LINK: f64 = 2e6;
/// A process runs for one step of the world, and is then stopped for this long.
const STOPPED_FOR: Duration = Duration::from_millis(360);

/// What is wrong with a slow machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    /// Its node is stopped for most of the time.
    Stopped,
    /// Its link is capped.
    Link,
}

/// Loads a graph and runs jobs while these nodes ail and after they have recovered, and checks every promise. Returns
/// each change in the list of nodes that count as slow.
pub fn slow_nodes_during(ailment: Ailment, nodes: Range<HostId>, seed: u64) -> Result<Vec<Vec<String>>> {
    let shape = Shape::plain(NODES, 2);
    let world = World::new(shape, SmallRng::seed_from_u64(seed));
    let adversary = Slowness { ailment, nodes, stopped_at: Duration::ZERO, is_over: false };
    let job = [serde_json::from_value(json!({"name": "job", "algorithm": "pagerank", "iterations": 6}))?];
    // A link is suspected only once it has carried a good deal.
    let pad_bytes = if ailment == Ailment::Link { 100_000 } else { 0 };
    let spec = Spec { pad_bytes, vertices: Some(1000), ..Spec::new(Model::ChungLu, 4000) };
    let mut workload = Workload::begin(Client::new(world, adversary), spec, "partial", &job)?;
    let mut changes = Vec::new();
    while workload.client.world.now() < END_AT {
        let slow = workload.slow_nodes()?;
        if slow != changes.last().cloned().unwrap_or_default() {
            changes.push(slow);
        }
        workload.run(&job, Some(2), true, false, None)?;
        workload.client.wait(Duration::from_secs(2))?;
    }
    workload.end(NODES - 1)?;
    Ok(changes)
}

struct Slowness {
    ailment: Ailment,
    nodes: Range<HostId>,
    stopped_at: Duration,
    is_over: bool,
}

impl Adversary for Slowness {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        self.is_over = now >= RECOVERY_AT;
        if self.ailment == Ailment::Link {
            let is_slow = |node| !self.is_over && self.nodes.contains(&node);
            let bandwidths =
                (0..NODES).map(|node| (node, if is_slow(node) { SLOW_LINK } else { HEALTHY_LINK }));
            world.network.lock().bandwidths.extend(bandwidths);
            return;
        }
        let should_run = self.is_over || now >= self.stopped_at + STOPPED_FOR;
        for process in world.processes[self.nodes.clone()].iter_mut().flatten() {
            if process.host.is_paused() && should_run {
                process.host.resume();
            } else if !process.host.is_paused() && !self.is_over {
                process.host.pause();
                self.stopped_at = now;
            }
        }
    }

    fn is_finished(&self) -> bool {
        self.is_over
    }
}
