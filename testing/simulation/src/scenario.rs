//! The two kinds of run: a storm of random faults, and one crash at an exact step.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use phantom_format::jobs::Job;
use phantom_io::generate::{Model, Spec};
use phantom_storage::disk::Fault;
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tracing::info;

use crate::Tally;
use crate::client::Client;
use crate::faults::{Adversary, Storm};
use crate::network::Weather;
use crate::night::Night;
use crate::world::{Shape, World};

/// Runs batches on a random cluster and graph until a storm of random faults is over.
pub fn storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec)
}

/// The same storm on a graph so sparse that it falls into communities, so that its load moves vertices.
pub fn sparse_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| Spec { vertices: Some(spec.edges), ..spec })
}

fn storm_on(seed: u64, reshape: fn(Spec) -> Spec) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let machines = random.random_range(2..=5);
    let shape = Shape {
        machines,
        nodes: machines + random.random_range(0..=2),
        coordinators: random.random_range(1..=3),
        routing: pick(random, [Routing::Auto, Routing::Direct, Routing::Grid]),
        weather: Weather {
            latency: pick(random, [1, 3, 20]),
            hiccups: pick(random, [0.0, 0.0005, 0.003]),
            replays: pick(random, [0.0, 0.02, 0.3]),
        },
    };
    let model = pick(random, [Model::Rmat, Model::ChungLu, Model::Payments]);
    let spec =
        Spec { seed, pad_bytes: pick(random, [0, 8]), ..Spec::new(model, random.random_range(500..4000)) };
    let spec = reshape(spec);
    let mirroring = pick(random, ["partial", "partial", "none", "full", "full-records"]);
    info!(?shape, ?spec, mirroring);
    let menus = menus(&spec)?;

    let mut world = World::new(shape, SmallRng::from_rng(random));
    let storm = Storm::new(&mut world);
    let mut night = Night::begin(Client::new(world, storm), spec, mirroring, &menus.concat())?;
    let mut leaver = (machines > 2 && seed.is_multiple_of(4)).then_some(seed as usize / 4 % shape.nodes);
    loop {
        let job = |i| {
            let job = menus.choose(random).and_then(|menu| menu.choose(random)).expect("no menu is empty");
            Job { name: format!("job-{i}"), ..job.clone() }
        };
        let jobs: Vec<_> = (0..6).map(job).collect();
        let checkpoint_every = pick(random, [None, Some(1), Some(2), Some(5)]);
        night.run(&jobs, checkpoint_every, random.random_ratio(4, 5), random.random_ratio(1, 4))?;
        leaver.take().into_iter().try_for_each(|node| night.drain(node))?;
        if night.client.adversary.is_spent() {
            return Ok(sum_up(night.end(random.random_range(0..shape.nodes))?));
        }
        // A long fault would otherwise fill the disks with results.
        night.client.wait(Duration::from_millis(pick(random, [0, 0, 8000])))?;
    }
}

/// Where the power fails.
#[derive(Clone, Copy, Debug)]
pub enum Crash {
    /// On this node, after so many changes to its disk.
    Node(usize, u64),
    /// On the leader, after so many requests and replies to and from the catalogue's store.
    Leader(u64),
}

/// Runs one job with checkpoints on three nodes, and crashes as told. Returns nothing if the job was over
/// before that step.
pub fn crash_during_commits(crash: Crash) -> Result<Option<Tally>> {
    let weather = Weather { latency: 2, hiccups: 0.0, replays: 0.0 };
    let shape = Shape { machines: 3, nodes: 3, coordinators: 2, routing: Routing::Auto, weather };
    let struck = Rc::new(Cell::new(false));
    let tripwire = Tripwire { struck: struck.clone(), back_at: None };
    let client = Client::new(World::new(shape, SmallRng::seed_from_u64(0)), tripwire);
    let job = [serde_json::from_value(json!({"name": "job", "algorithm": "pagerank", "iterations": 6}))?];
    let mut night = Night::begin(client, Spec::new(Model::Rmat, 1000), "partial", &job)?;
    match crash {
        Crash::Node(node, step) => _ = night.client.world.disks[node].set_fault(Some(Fault::StopAfter(step))),
        Crash::Leader(step) => night.client.world.backend.lock().steps_left = Some(step),
    }
    night.run(&job, Some(3), true, false)?;
    // The last checkpoint is deleted only after the job is done.
    night.client.wait(Duration::from_millis(50))?;
    if !struck.get() {
        return Ok(None);
    }
    night.client.wait(Tripwire::OUTAGE)?;
    Ok(Some(sum_up(night.end(0)?)))
}

/// Cuts the power of whatever has run out of steps.
struct Tripwire {
    struck: Rc<Cell<bool>>,
    back_at: Option<Duration>,
}

impl Tripwire {
    /// Long enough that the others carry on without it.
    const OUTAGE: Duration = Duration::from_secs(12);
}

impl Adversary for Tripwire {
    fn act(&mut self, world: &mut World) {
        let node = world.disks.iter().position(|disk| disk.has_stopped());
        let leader = world.backend.lock().tripped.take();
        if let Some(host) = node.or(leader) {
            world.cut_power(host);
            self.struck.set(true);
            self.back_at = Some(world.now() + Self::OUTAGE);
        }
        if self.back_at.take_if(|at| *at <= world.now()).is_some() {
            world.hosts().for_each(|host| world.start(host));
        }
    }

    fn is_spent(&self) -> bool {
        self.struck.get() && self.back_at.is_none()
    }
}

/// Jobs to draw from, by algorithm: the standard night's, and the one algorithm that it leaves out.
fn menus(spec: &Spec) -> Result<Vec<Vec<Job>>> {
    let mut jobs = spec.night(phantom_io::generate::Night::Standard)?;
    jobs.push(serde_json::from_value(json!({"name": "", "algorithm": "communities", "iterations": 4}))?);
    jobs.sort_by_key(|job| job.algorithm.clone());
    Ok(jobs.chunk_by(|a, b| a.algorithm == b.algorithm).map(Vec::from).collect())
}

fn pick<T: Copy, const N: usize>(random: &mut SmallRng, choices: [T; N]) -> T {
    choices[random.random_range(0..N)]
}

fn sum_up(client: Client) -> Tally {
    let (mut tally, network) = (client.world.tally.clone(), client.world.network.lock());
    tally.add("runs", 1);
    tally.add("simulated milliseconds", network.now.as_millis() as u64);
    tally.add("frames of work delivered", network.work);
    tally.add("frames of work replayed", network.replayed);
    tally
}
