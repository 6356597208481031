//! A batch that is submitted while its snapshot loads, and a host that fails before the load has ended.
//!
//! A load is too short for a storm to be sure of interrupting one. So each seed is first run without a fault, which
//! shows when its load begins and ends, and then again with one at a random moment in between.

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
use tracing::info;

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, Calm};
use crate::network::{HostId, NetworkModel};
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::{Shape, World};

const BYTES_A_SECOND: f64 = 2e6;

/// Loads a random graph beside a batch, and cuts one host's power on the way.
pub fn crash_during_load(seed: u64) -> Result<Tally> {
    let run = |limited| {
        let (_, load_time) = night(seed, limited, None)?;
        night(seed, limited, Some(load_time)).map(|(tally, _)| tally)
    };
    Ok(run(Limited::Links)?.merge(run(Limited::Connections)?))
}

/// What carries only [`BYTES_A_SECOND`].
#[derive(Clone, Copy)]
enum Limited {
    /// The topology then waits behind the vertex table.
    Links,
    /// The topology then overtakes a wide table, and jobs begin before the load ends.
    Connections,
}

/// With the time that the healthy load took, a host fails within it. Returns the time that this load took.
fn night(seed: u64, limited: Limited, healthy_load_time: Option<Duration>) -> Result<(Tally, Duration)> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(3..=6);
    let network_model =
        NetworkModel { latency: pick(random, [1, 3]), delay_probability: 0.0, replay_probability: 0.02 };
    let is_restless = random.random_ratio(1, 3);
    let shape =
        Shape { machines: nodes, nodes, coordinators: 2, routing: Routing::Auto, network_model, is_restless };
    let edges = random.random_range(500..4000);
    let vertices = pick(random, [None, Some(edges)]);
    let pad_bytes = pick(random, [0, 1000, 1000]);
    let spec = Spec { seed, vertices, pad_bytes, ..Spec::new(Model::Payments, edges) };
    let mirroring = pick(random, ["partial", "partial", "partial", "full-records"]);
    let groups = NonZeroU32::new(pick(random, [0, 1, 2, 100]));
    let checkpoint_every = pick(random, [None, Some(1)]);
    info!(?shape, ?spec, mirroring, ?groups);

    let host = random.random_range(0..nodes + 2);
    let outage = Duration::from_millis(pick(random, [10, 3000, 20_000]));
    // The interesting moments are near the end, when jobs have begun.
    let moment = random.random_range(0.0..1.0f64).powf(pick(random, [1.0, 0.2]));
    let crash_at = Rc::new(Cell::new(None));
    let adversary = CrashOnce { host, crash_at: crash_at.clone(), outage, back_at: None };
    let mut client =
        Client::new(World::new(shape, SmallRng::from_rng(random)).aged(seed)?, adversary).watching_commits();
    client.wait(Duration::from_secs(15))?;
    match limited {
        Limited::Links => {
            client.world.network.lock().bandwidths.extend((0..nodes).map(|node| (node, BYTES_A_SECOND)))
        }
        Limited::Connections => client.world.network.lock().connection_bandwidth = Some(BYTES_A_SECOND),
    }

    let jobs = batch()?;
    let mut workload = Workload::new(client, spec, mirroring, &jobs)?;
    workload.is_loaded(Duration::ZERO)?;
    let start = workload.client.world.now();
    let crash_time = healthy_load_time.map(|time| start + time.mul_f64(moment));
    crash_at.set(crash_time);
    workload.run(&jobs, checkpoint_every, true, false, groups)?;
    let load_time = workload.loaded_at - start;
    let Some(crash_time) = crash_time else { return Ok((Tally::default(), load_time)) };
    let hit_early_jobs =
        workload.started_early_at.is_some_and(|at| (at..workload.loaded_at).contains(&crash_time));
    workload
        .client
        .world
        .tally
        .add("crashes between the start of a job and the end of its load", hit_early_jobs.into());
    workload.client.wait(outage)?;
    Ok((final_tally(workload.end(0)?), load_time))
}

/// How many bytes a load on eight nodes sends, if one is lost once it has sent `lost_after` of them. A batch then checks the snapshot.
pub fn bytes_of_a_load(seed: u64, lost_after: u64) -> Result<u64> {
    const NODES: usize = 8;
    let shape = Shape::plain(NODES, 1);
    let mut client = Client::new(World::new(shape, SmallRng::seed_from_u64(seed)), Calm);
    client.wait(Duration::from_secs(15))?;
    client.world.network.lock().bandwidths.extend((0..NODES).map(|node| (node, BYTES_A_SECOND)));
    let sent = |workload: &Workload| workload.client.world.network.lock().sent_bytes;

    let jobs = &batch()?[..2];
    let mut workload =
        Workload::new(client, Spec { seed, ..Spec::new(Model::Payments, 400_000) }, "partial", jobs)?;
    let before = sent(&workload);
    let mut victim = Some(seed as usize % NODES);
    while !workload.is_loaded(Duration::ZERO)? {
        if let Some(victim) = victim.take_if(|_| sent(&workload) - before > lost_after) {
            workload.client.world.kill(victim);
        }
    }
    let bytes = sent(&workload) - before;
    let world = &mut workload.client.world;
    world.hosts().for_each(|host| world.start(host));
    workload.run(jobs, None, true, false, None)?;
    workload.end(0).map(|_| bytes)
}

pub fn batch() -> Result<Vec<Job>> {
    let jobs = [
        json!({"name": "risky", "algorithm": "cc", "where": "risk > 0.3"}),
        json!({"name": "cores", "algorithm": "kcore"}),
        json!({"name": "ranks", "algorithm": "pagerank", "iterations": 3}),
        json!({"name": "paths", "algorithm": "betweenness", "samples": 3}),
        json!({"name": "inner", "algorithm": "degree", "uses": {"c": "cores"}, "where": "c.core >= 2"}),
    ];
    Ok(jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?)
}

struct CrashOnce {
    host: HostId,
    crash_at: Rc<Cell<Option<Duration>>>,
    outage: Duration,
    back_at: Option<Duration>,
}

impl Adversary for CrashOnce {
    fn act(&mut self, world: &mut World) {
        if self.crash_at.get().is_some_and(|at| at <= world.now()) {
            info!(at = ?world.now(), self.host, "POWER LOSS");
            self.crash_at.set(None);
            world.cut_power(self.host);
            self.back_at = Some(world.now() + self.outage);
        }
        if self.back_at.is_some_and(|at| at <= world.now()) {
            world.hosts().for_each(|host| world.start(host));
        }
    }

    fn is_finished(&self) -> bool {
        self.crash_at.get().is_none()
    }
}
