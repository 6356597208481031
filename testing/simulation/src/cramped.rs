//! Scenarios in which the nodes have little memory, and perhaps unequal amounts of it.
//!
//! The same pass then runs at one width in one group and at another in the next, so that pauses, moves and resumes change
//! it. The limits bind the coordinator's plans, and what a load may hold. All nodes share one allocator here, so none is
//! ever stopped at its limit.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use phantom_format::jobs::Job;
use phantom_generate::{Model, Night, Spec};
use phantom_protocol::memory::Shares;
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tracing::info;

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, Storm};
use crate::network::{HostId, NetworkModel};
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::{Shape, World};

const VERTICES: u64 = 1000;
/// What any pass is promised, however small its graph.
const LEAST_FOR_A_PASS: u64 = 1 << 20;
/// The bytes for each of the graph's vertices that a node has beyond that. With the fewest, two nodes can run any job in
/// one lane. With the most, several passes run side by side at their full width.
const BYTES_A_VERTEX: [u64; 6] = [110, 130, 160, 1300, 4000, 4000];

/// Enough for a pass's memory to depend mostly on how many of them a node has.
const MANY_VERTICES: u64 = 30_000;
/// With so many bytes for each, a pass on three nodes has several lanes but seldom all that it could use.
const FILLED_BY_A_PASS: Range<u64> = 110..170;

/// Runs batches in groups of unequal room. One seed in four has a storm of random faults. In the others a machine pauses
/// as a batch begins, and a process is killed soon after it has woken.
pub fn cramped_storm(seed: u64) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(4..=6);
    let shape = Shape {
        machines: nodes,
        nodes,
        coordinators: random.random_range(1..=2),
        routing: Routing::Auto,
        network_model: NetworkModel { latency: 3, delay_probability: 0.0, replay_probability: 0.02 },
        is_restless: random.random_ratio(1, 4),
    };
    let limit = |_| Some(limit_for(LEAST_FOR_A_PASS + VERTICES * pick(random, BYTES_A_VERTEX)));
    let limits = Vec::from_iter((0..nodes).map(limit));
    let spec = Spec { seed, vertices: Some(VERTICES), ..Spec::new(Model::ChungLu, 3 * VERTICES) };
    info!(?shape, ?limits, ?spec);
    let batches = batches(&spec)?;

    let world = World::with_limits(shape, limits, SmallRng::from_rng(random)).aged(seed)?;
    let mut workload = Workload::begin(Client::new(world, Ambush::Over), spec, "partial", &batches.concat())?;
    let world = &mut workload.client.world;
    workload.client.adversary = match seed.is_multiple_of(4) {
        true => Box::new(Storm::new(world)),
        false => Box::new(Ambush::new(world)),
    };
    while !workload.client.adversary.is_finished() {
        // The width of a sum over sources is the first to give way, so half of the batches are those.
        let jobs =
            if random.random() { &batches[0] } else { batches.choose(random).expect("there are batches") };
        let groups = NonZeroU32::new(pick(random, [0, 2, 2, 2, 3]));
        workload.run(jobs, Some(random.random_range(2..=8)), true, false, groups)?;
        workload.client.wait(Duration::from_secs(pick(random, [0, 8])))?;
    }
    Ok(final_tally(workload.end(random.random_range(0..nodes))?))
}

/// Runs one batch in passes that fill three machines, and loses one of those for longer than anything waits. In half of the
/// seeds the leader is killed as well, once the passes have gone on. No job may lose its checkpoint.
pub fn loss_when_cramped(seed: u64) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let shape = Shape {
        machines: 3,
        nodes: 3,
        coordinators: 1,
        routing: Routing::Auto,
        network_model: NetworkModel { latency: 3, delay_probability: 0.0, replay_probability: 0.02 },
        is_restless: false,
    };
    let limit = limit_for(LEAST_FOR_A_PASS + MANY_VERTICES * random.random_range(FILLED_BY_A_PASS));
    let spec = Spec { seed, vertices: Some(MANY_VERTICES), ..Spec::new(Model::ChungLu, 2 * MANY_VERTICES) };
    info!(limit, ?spec);
    let mut batches = batches(&spec)?;
    let jobs = batches.swap_remove(seed as usize % batches.len());

    let world = World::with_limits(shape, vec![Some(limit); 3], SmallRng::from_rng(random)).aged(seed)?;
    let mut workload = Workload::begin(Client::new(world, Loss::Over), spec, "partial", &jobs)?;
    workload.watch_checkpoints();
    workload.client.adversary = Box::new(Loss::Before(work_after(&mut workload.client.world, 150)));
    while !workload.client.adversary.is_finished() {
        let is_struck = workload.client.world.processes.iter().any(Option::is_none);
        match is_struck {
            true => workload.client.wait(Duration::from_secs(1))?,
            false => {
                workload.run(&jobs, Some(random.random_range(1..=3)), true, false, NonZeroU32::new(1))?
            }
        }
    }
    Ok(final_tally(workload.end(random.random_range(0..3))?))
}

/// The least limit that leaves so many bytes for work. On graphs this small, whole mebibytes would be far too coarse.
fn limit_for(work: u64) -> u64 {
    let mut limit = Shares::limit_for(work);
    while Shares::of(Some(limit - 1024)).work >= work {
        limit -= 1024;
    }
    limit
}

/// For each algorithm that runs in lanes, a batch that needs many of them.
fn batches(spec: &Spec) -> Result<Vec<Vec<Job>>> {
    let night = spec.night(Night::Standard)?;
    let sources = Vec::from_iter(night.iter().flat_map(|job| job.sources.iter().flatten()));
    let kinds: [(usize, &dyn Fn(usize) -> serde_json::Value); 5] = [
        (1, &|_| json!({"algorithm": "betweenness", "samples": 16})),
        (24, &|i| json!({"algorithm": "bfs", "sources": [sources[i]], "paths": i % 8 == 0})),
        (12, &|i| json!({"algorithm": "pagerank", "sources": [sources[i]], "iterations": 8 + i})),
        (12, &|i| json!({"algorithm": "kcore", "where": format!("risk > {}", i as f64 / 50.0)})),
        (12, &|i| json!({"algorithm": "cc", "where": format!("risk > {}", i as f64 / 50.0)})),
    ];
    let batch = |(count, job): (usize, &dyn Fn(usize) -> serde_json::Value)| {
        let named = |i| {
            let mut job = job(i);
            job["name"] = json!(format!("job-{i}"));
            Ok(serde_json::from_value(job)?)
        };
        (0..count).map(named).collect()
    };
    kinds.into_iter().map(batch).collect()
}

/// Pauses a node for long enough that the others go on without it, and kills one when the passes have gone on for a little.
enum Ambush {
    /// Until the network has delivered this many frames of work.
    BeforePause(u64),
    /// Until all other work has ended or stalled.
    Paused(HostId, Duration),
    /// Until the others have sent a few frames without it, or it is clear that they wait.
    BeforeBypass(HostId, u64, Duration),
    BeforeKill(u64),
    Killed(HostId, Duration),
    Over,
}

impl Ambush {
    fn new(world: &mut World) -> Self {
        Self::BeforePause(work_after(world, 30))
    }
}

/// The count of frames of work after at most so many more.
fn work_after(world: &mut World, most: u64) -> u64 {
    world.network.lock().work + world.random.random_range(1..most)
}

impl Adversary for Ambush {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        let work = world.network.lock().work;
        match *self {
            Self::BeforePause(due) if work >= due => {
                let node = world.random.random_range(0..world.shape.nodes);
                info!(at = ?now, node, "PAUSE");
                world.processes[node].iter_mut().for_each(|process| process.host.pause());
                *self = Self::Paused(node, now + Duration::from_secs(1));
            }
            Self::Paused(node, until) if now >= until => {
                *self = Self::BeforeBypass(node, work_after(world, 12), now + Duration::from_secs(3));
            }
            Self::BeforeBypass(node, due, until) if work >= due || now >= until => {
                info!(at = ?now, node, "RESUME");
                world.processes[node].iter_mut().for_each(|process| process.host.resume());
                *self = Self::BeforeKill(work_after(world, 120));
            }
            Self::BeforeKill(due) if work >= due => {
                let host = world.random.random_range(world.hosts());
                info!(at = ?now, host, "KILL");
                world.kill(host);
                *self = Self::Killed(host, now + Duration::from_millis(300));
            }
            Self::Killed(host, until) if now >= until => {
                world.start(host);
                *self = Self::Over;
            }
            _ => {}
        }
    }

    fn is_finished(&self) -> bool {
        matches!(self, Self::Over)
    }
}

/// Kills a node for a long time, and perhaps the leader while it is away.
enum Loss {
    /// Until the network has delivered this many frames of work.
    Before(u64),
    /// Until that time. The leader is killed at this many frames.
    Away(HostId, Duration, Option<u64>),
    Over,
}

impl Adversary for Loss {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        let work = world.network.lock().work;
        match *self {
            Self::Before(due) if work >= due => {
                let node = world.random.random_range(0..world.shape.nodes);
                info!(at = ?now, node, "KILL");
                world.kill(node);
                let leader_dies = world.random.random::<bool>().then(|| work_after(world, 60));
                *self = Self::Away(node, now + Duration::from_secs(150), leader_dies);
            }
            Self::Away(node, until, Some(due)) if work >= due => {
                info!(at = ?now, "KILL THE LEADER");
                world.kill(world.coordinators().start);
                world.start(world.coordinators().start);
                *self = Self::Away(node, until, None);
            }
            Self::Away(node, until, _) if now >= until => {
                world.start(node);
                *self = Self::Over;
            }
            _ => {}
        }
    }

    fn is_finished(&self) -> bool {
        matches!(self, Self::Over)
    }
}
