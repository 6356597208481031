//! Scenarios in which a node falls silent in the middle of work that has gone on unsaved for minutes.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_api::{ProcessState, Service};
use phantom_coordinator::Coordinator;
use phantom_generate::{Model, Spec};
use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::copies::until;
use crate::faults::Adversary;
use crate::loading::batch;
use crate::network::HostId;
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::{Shape, World};

/// For how long the work has run when the node falls silent.
pub const UNSAVED: Duration = Duration::from_secs(90);
/// By then a silent node must show as down.
const DOWN_WITHIN: Duration = Duration::from_secs(30);

/// In bytes a second.
const SLOW_CONNECTION: f64 = 1e4;

/// How a node is silent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Silence {
    /// Its process is stopped.
    Paused,
    /// It reaches only the coordinator.
    CutFromPeers,
    /// It reaches all but one other node.
    CutFromOne,
    /// It reaches nobody.
    CutFromAll,
}

/// What a silence has cost.
#[derive(Debug)]
pub struct Cost {
    /// How many epochs began, and how often the job started again.
    pub restarts: u64,
    /// From the beginning of the work to its end.
    pub taken: Duration,
}

/// Runs a load, or else a job, during which a node is silent for `lasting` or until that has ended. Checks every promise.
pub fn cost_of_silence(silence: Silence, lasting: Duration, is_in_load: bool, seed: u64) -> Result<Cost> {
    let mut random = SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(4..=6);
    let node = random.random_range(0..nodes);
    // With such round trips a small graph takes minutes.
    let shape = Shape::plain(nodes, if is_in_load { 800 } else { 240 });
    let begins_at = Rc::new(Cell::new(None));
    let adversary =
        Silencer { silence, nodes: vec![node], begins_at: begins_at.clone(), lasting, is_silent: false };
    let iterations = if is_in_load { 3 } else { 450 };
    let job =
        [serde_json::from_value(json!({"name": "job", "algorithm": "pagerank", "iterations": iterations}))?];
    let spec = if is_in_load { long_load() } else { Spec::new(Model::ChungLu, 4000) };
    let mut workload =
        Workload::new(Client::new(World::new(shape, random), adversary), spec, "partial", &job)?;
    if is_in_load {
        workload.client.wait(Duration::from_secs(10))?;
    } else {
        while !workload.is_loaded(Duration::from_secs(1))? {}
    }

    let first_epoch = workload.epoch()?;
    let began = workload.client.world.now();
    begins_at.set(Some(began + UNSAVED));
    while !workload.is_loaded(Duration::from_secs(1))? {
        let now = workload.client.world.now();
        if (began + UNSAVED + DOWN_WITHIN..(began + UNSAVED).saturating_add(lasting)).contains(&now) {
            let status = workload.status()?;
            ensure!(status.nodes.iter().any(|node| node.state == ProcessState::Down), "{status:?}");
        }
    }
    if !is_in_load {
        workload.run(&job, Some(1 << 20), true, false, None)?;
    }
    let taken = workload.client.world.now() - began;
    ensure!(taken > UNSAVED + lasting.min(DOWN_WITHIN), "the work took only {taken:?}");
    let jobs = workload.client.call(|service: Coordinator| async move { service.jobs().await })??;
    let resumed = jobs.iter().map(|job| job.resumed_from.len() as u64).sum::<u64>();
    let restarts = workload.epoch()? - first_epoch + resumed;

    begins_at.set(None);
    if is_in_load {
        workload.run(&job, None, true, false, None)?;
    }
    workload.end((node + 1) % nodes)?;
    Ok(Cost { restarts, taken })
}

/// The operator drains a node that is silent for good, while a load waits for it. Both the drain and the load must end.
pub fn silent_node_is_drained(silence: Silence, seed: u64) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(4..=6);
    let node = random.random_range(0..nodes);
    let begins_at = Rc::new(Cell::new(Some(UNSAVED)));
    let adversary =
        Silencer { silence, nodes: vec![node], begins_at, lasting: Duration::MAX, is_silent: false };
    let client = Client::new(World::new(Shape::plain(nodes, 800), random), adversary);
    let mut workload = Workload::new(client, long_load(), "partial", &[])?;
    workload.client.wait(Duration::from_secs(10))?;
    while workload.status()?.nodes.get(node).is_none_or(|it| it.state != ProcessState::Down) {
        ensure!(!workload.is_loaded(Duration::from_secs(1))?, "the load has ended too soon");
    }
    workload.drain(node)?;
    while !workload.is_loaded(Duration::from_secs(1))? {}
    until(&mut workload, |status| status.drained == [node.to_string()])
}

fn long_load() -> Spec {
    Spec { vertices: Some(20_000), ..Spec::new(Model::Payments, 40_000) }
}

/// Submits a batch to a long load while that waits for one or two silent nodes. Each commit is compared with the disks.
pub fn silence_beside_early_jobs(seed: u64) -> Result<Tally> {
    const LOADING_BEFORE: Duration = Duration::from_secs(45);
    let random = &mut SmallRng::seed_from_u64(seed);
    let count = random.random_range(4..=6);
    let mut nodes = sample(random, count, 2).into_vec();
    nodes.truncate(pick(random, [1, 1, 2]));
    let silence =
        pick(random, [Silence::Paused, Silence::Paused, Silence::CutFromPeers, Silence::CutFromAll]);
    let lasting = Duration::from_secs(if silence == Silence::CutFromPeers { 25 } else { 14 });
    let begins_at = Rc::new(Cell::new(None));
    let adversary = Silencer { silence, nodes, begins_at: begins_at.clone(), lasting, is_silent: false };
    let shape = Shape { is_restless: random.random_ratio(1, 3), ..Shape::plain(count, 1) };
    let mut client = Client::new(World::new(shape, SmallRng::from_rng(random)), adversary).watching_commits();
    client.wait(Duration::from_secs(15))?;
    // The topology overtakes the wide vertex table, which takes over a minute.
    client.world.network.lock().connection_bandwidth = Some(SLOW_CONNECTION);

    let jobs = batch()?;
    let spec = Spec {
        seed,
        vertices: Some(500 * count as u64),
        pad_bytes: 4000,
        ..Spec::new(Model::Payments, 3000)
    };
    let mut workload = Workload::new(client, spec, "partial", &jobs)?;
    workload.is_loaded(Duration::ZERO)?;
    let first_epoch = workload.epoch()?;
    let silent_from = workload.client.world.now() + LOADING_BEFORE;
    begins_at.set(Some(silent_from));
    workload.client.wait(LOADING_BEFORE + lasting - Duration::from_secs(4))?;
    workload.run(&jobs, pick(random, [None, Some(1)]), true, false, NonZeroU32::new(pick(random, [0, 2])))?;

    let began_in_silence = workload.started_early_at.is_some_and(|at| at < silent_from + lasting);
    let has_waited = workload.epoch()? == first_epoch;
    let tally = &mut workload.client.world.tally;
    tally.add(
        "batches that began while their load waited for a node",
        (began_in_silence && has_waited).into(),
    );
    begins_at.set(None);
    Ok(final_tally(workload.end(0)?))
}

struct Silencer {
    silence: Silence,
    nodes: Vec<HostId>,
    begins_at: Rc<Cell<Option<Duration>>>,
    lasting: Duration,
    is_silent: bool,
}

impl Adversary for Silencer {
    fn act(&mut self, world: &mut World) {
        let since = self.begins_at.get().and_then(|at| world.now().checked_sub(at));
        let is_silent = since.is_some_and(|since| since < self.lasting);
        if std::mem::replace(&mut self.is_silent, is_silent) == is_silent {
            return;
        }
        let mut cuts = Vec::new();
        for &node in &self.nodes {
            let others = match self.silence {
                Silence::Paused => {
                    let host = &mut world.processes[node].as_mut().expect("it runs").host;
                    if is_silent {
                        host.pause()
                    } else {
                        host.resume()
                    }
                    continue;
                }
                Silence::CutFromPeers => Vec::from_iter(0..world.shape.nodes),
                Silence::CutFromOne => vec![(node + 1) % world.shape.nodes],
                Silence::CutFromAll => world.hosts().collect(),
            };
            let others = others.into_iter().filter(|&other| is_silent && other != node);
            cuts.extend(others.flat_map(|other| [(node, other), (other, node)]));
        }
        world.network.lock().cuts = cuts.into_iter().collect();
    }

    fn is_finished(&self) -> bool {
        self.begins_at.get().is_none()
    }
}
