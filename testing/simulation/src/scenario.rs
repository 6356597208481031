//! The scenarios that tests run.
//!
//! A *storm* runs batches on a random cluster while random faults overlap. [`crash_during_commits`] instead cuts the
//! power at one exact step, so that a test can try every step of a commit in turn.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use phantom_format::jobs::{Job, Target};
use phantom_generate::{Model, Spec};
use phantom_storage::disk::Fault;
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
use crate::network::NetworkModel;
use crate::sickness::SickStorm;
use crate::workload::{ENDLESS, Workload};
use crate::world::{Shape, World};

/// Runs batches on a random cluster and graph until a storm of random faults is over.
pub fn storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, job_pools, Setting::OneGroup)
}

/// As [`storm`], on a graph so sparse that it falls into communities, which makes the load move vertices.
pub fn sparse_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| Spec { vertices: Some(spec.edges), ..spec }, job_pools, Setting::OneGroup)
}

/// As [`storm`], on up to three more machines, with each batch in another number of groups. Groups are thus formed,
/// lost, mended and dissolved while the faults go on.
pub fn grouped_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, job_pools, Setting::Groups)
}

/// As [`grouped_storm`], on so many machines that one is a spare.
pub fn spare_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, job_pools, Setting::Spares)
}

/// As [`grouped_storm`], with the algorithms and parameters that the standard night does not have.
pub fn structure_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, structure_pools, Setting::Groups)
}

/// As [`grouped_storm`], with jobs that use each other's results.
pub fn dependent_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, dependent_pools, Setting::Groups)
}

/// As [`grouped_storm`], with aggregates and the other questions of an investigation.
pub fn analysis_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, analysis_pools, Setting::Groups)
}

/// As [`grouped_storm`], with jobs that read a weight or a time for each edge.
pub fn money_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, money_pools, Setting::Groups)
}

/// As [`restless_storm`] or [`grouped_storm`], on a graph with edge columns, where most jobs have an `edge_where`.
pub fn window_storm(seed: u64) -> Result<Tally> {
    let setting = if seed.is_multiple_of(3) { Setting::Restless } else { Setting::Groups };
    storm_on(seed, |spec| Spec { amounts: true, ..spec }, crate::windows::pools, setting)
}

/// As [`grouped_storm`], with questions about a few accounts.
pub fn account_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| Spec { amounts: true, ..spec }, crate::windows::account_pools, Setting::Groups)
}

/// Jobs of `rows`, in groups, under restless leaders or on sick disks.
pub fn row_storm(seed: u64) -> Result<Tally> {
    let setting = [Setting::Groups, Setting::Restless, Setting::SickDisks][seed as usize % 3];
    storm_on(seed, |spec| Spec { amounts: true, ..spec }, crate::windows::row_pools, setting)
}

/// As [`window_storm`] and [`account_storm`], with jobs that drop their isolated vertices.
pub fn isolation_storm(seed: u64) -> Result<Tally> {
    let setting = if seed.is_multiple_of(3) { Setting::Restless } else { Setting::Groups };
    storm_on(seed, |spec| Spec { amounts: true, ..spec }, crate::windows::isolating_pools, setting)
}

/// As [`grouped_storm`], on a graph that is too large for `leiden` to copy to every node.
pub fn community_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, with_many_communities, crate::windows::community_pools, Setting::Groups)
}

fn with_many_communities(spec: Spec) -> Spec {
    Spec { model: Model::Payments, edges: 40_000, vertices: Some(40_000), amounts: true, ..spec }
}

/// As [`grouped_storm`], under leaders that split jobs, take lanes back and move passes at random. Some batches have a job
/// that never ends, which the others must not wait for.
pub fn restless_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, restless_pools, Setting::Restless)
}

/// As [`grouped_storm`], while one machine's disks also hang, go read-only or cannot be read.
pub fn sick_storm(seed: u64) -> Result<Tally> {
    storm_on(seed, |spec| spec, job_pools, Setting::SickDisks)
}

#[derive(Clone, Copy, PartialEq)]
enum Setting {
    OneGroup,
    Groups,
    Spares,
    Restless,
    SickDisks,
}

/// Jobs to draw from: first a pool, and then one of its jobs.
type Pools = Vec<Vec<Job>>;

fn storm_on(
    seed: u64,
    reshape: fn(Spec) -> Spec,
    pools: fn(&Spec) -> Result<Pools>,
    setting: Setting,
) -> Result<Tally> {
    let in_groups = setting != Setting::OneGroup;
    let random = &mut SmallRng::seed_from_u64(seed);
    let machines = random.random_range(match setting {
        Setting::OneGroup => 2..=5,
        Setting::Spares => 28..=32,
        _ => 2..=8,
    });
    let shape = Shape {
        machines,
        nodes: machines + random.random_range(0..=2),
        coordinators: random.random_range(1..=3),
        routing: pick(random, [Routing::Auto, Routing::Direct, Routing::Grid]),
        network_model: NetworkModel {
            latency: pick(random, [1, 3, 20]),
            delay_probability: pick(random, [0.0, 0.0005, 0.003]),
            replay_probability: pick(random, [0.0, 0.02, 0.3]),
        },
        is_restless: setting == Setting::Restless,
    };
    let model = pick(random, [Model::Rmat, Model::ChungLu, Model::Payments]);
    let spec =
        Spec { seed, pad_bytes: pick(random, [0, 8]), ..Spec::new(model, random.random_range(500..4000)) };
    let spec = reshape(spec);
    let mirroring = pick(random, ["partial", "partial", "none", "full", "full-records"]);
    info!(?shape, ?spec, mirroring);
    let job_pools = pools(&spec)?;

    let mut world = World::new(shape, SmallRng::from_rng(random)).aged(seed)?;
    let storm = Storm::new(&mut world);
    let client = if setting == Setting::SickDisks {
        let storm = SickStorm::new(storm, &mut world);
        Client::new(world, storm)
    } else {
        Client::new(world, storm)
    };
    let mut workload = Workload::begin(client, spec, mirroring, &job_pools.concat())?;
    let mut node_to_drain =
        (machines > 2 && seed.is_multiple_of(4)).then_some(seed as usize / 4 % shape.nodes);
    loop {
        let job = |i| {
            let job =
                job_pools.choose(random).and_then(|pool| pool.choose(random)).expect("no pool is empty");
            Job { name: format!("job-{i}"), ..job.clone() }
        };
        let mut jobs = with_those_used((0..6).map(job).collect(), &job_pools);
        let checkpoint_every = pick(random, [None, Some(1), Some(2), Some(5)]);
        let sharing = random.random_ratio(4, 5);
        let cancel = random.random_ratio(1, 4);
        let groups = if setting == Setting::Spares {
            NonZeroU32::new(pick(random, [0, 1, 1, 2]))
        } else if in_groups {
            NonZeroU32::new(pick(random, [0, 1, 2, 2, 2, 3, 3, 4, 100]))
        } else {
            None
        };
        if shape.is_restless && sharing && random.random_ratio(1, 3) {
            let endless = json!({"name": ENDLESS, "algorithm": "pagerank", "iterations": 1u64 << 40});
            jobs.insert(0, serde_json::from_value(endless)?);
        }
        workload.run(&jobs, checkpoint_every, sharing, cancel, groups)?;
        node_to_drain.take().into_iter().try_for_each(|node| workload.drain(node))?;
        if workload.client.adversary.is_finished() {
            return Ok(final_tally(workload.end(random.random_range(0..shape.nodes))?));
        }
        // Without pauses, the batches that run during a long fault would fill the disks with results.
        workload.client.wait(Duration::from_millis(pick(random, [0, 0, 8000])))?;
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

/// Runs one job with checkpoints on three nodes, or on so many `groups` of two, and crashes as told. Returns nothing if the job was over
/// before that step.
pub fn crash_during_commits(crash: Crash, groups: Option<NonZeroU32>) -> Result<Option<Tally>> {
    let job = [serde_json::from_value(json!({"name": "job", "algorithm": "pagerank", "iterations": 6}))?];
    crash_during(&job, crash, groups, false)
}

/// As [`crash_during_commits`], with a search whose graph and sources come from another job's result.
pub fn crash_during_dependent_search(crash: Crash) -> Result<Option<Tally>> {
    let search = json!({
        "name": "search", "algorithm": "bfs", "uses": {"c": "cores"},
        "where": "c.core >= 2", "sources_where": "c.core = 2",
    });
    let cores = json!({"name": "cores", "algorithm": "kcore"});
    crash_during(&[serde_json::from_value(search)?, serde_json::from_value(cores)?], crash, None, false)
}

/// As [`crash_during_commits`], with an aggregate of enough expressions to have checkpoints between them.
pub fn crash_during_aggregate(crash: Crash) -> Result<Option<Tally>> {
    let value = |power: u32| (format!("v{power}"), json!(format!("sum(other.risk * {power} - self.risk)")));
    let values = serde_json::Value::from_iter((1..=8).map(value));
    let job = json!({"name": "around", "algorithm": "aggregate", "values": values});
    crash_during(&[serde_json::from_value(job)?], crash, None, false)
}

/// As [`crash_during_commits`], with a job of `rows`, whose result goes through a scratch file.
pub fn crash_during_rows(crash: Crash) -> Result<Option<Tally>> {
    let job = serde_json::from_value(crate::windows::features())?;
    crash_on(|spec| Spec { amounts: true, ..spec }, true, &[job], crash, None, false)
}

/// As [`crash_during_commits`], with jobs that a restless leader may split, so that pieces and their sums are committed.
pub fn crash_during_split_jobs(crash: Crash) -> Result<Option<Tally>> {
    let job =
        |seed: u32| json!({"name": seed.to_string(), "algorithm": "betweenness", "samples": 2, "seed": seed});
    let jobs: Vec<Job> = (0..3).map(job).map(serde_json::from_value).collect::<Result<_, _>>()?;
    crash_during(&jobs, crash, None, true)
}

/// As [`crash_during_commits`], with one question for `leiden` twice, on the graph of [`community_storm`].
/// They share nothing, so the crash strikes only one, whose answer must equal the other's.
pub fn crash_during_leiden(crash: Crash) -> Result<Option<Tally>> {
    let job = |name| serde_json::from_value(json!({"name": name, "algorithm": "leiden"}));
    crash_on(with_many_communities, false, &[job("first")?, job("again")?], crash, None, false)
}

fn crash_during(
    jobs: &[Job],
    crash: Crash,
    groups: Option<NonZeroU32>,
    is_restless: bool,
) -> Result<Option<Tally>> {
    crash_on(|spec| spec, true, jobs, crash, groups, is_restless)
}

fn crash_on(
    reshape: fn(Spec) -> Spec,
    sharing: bool,
    jobs: &[Job],
    crash: Crash,
    groups: Option<NonZeroU32>,
    is_restless: bool,
) -> Result<Option<Tally>> {
    let network_model = NetworkModel { latency: 2, delay_probability: 0.0, replay_probability: 0.0 };
    let nodes = groups.map_or(3, |groups| 2 * groups.get() as usize);
    let shape =
        Shape { machines: nodes, nodes, coordinators: 2, routing: Routing::Auto, network_model, is_restless };
    let has_crashed = Rc::new(Cell::new(false));
    let adversary = CrashAtStep { has_crashed: has_crashed.clone(), back_at: None };
    let client = Client::new(World::new(shape, SmallRng::seed_from_u64(0)), adversary);
    let mut workload = Workload::begin(client, reshape(Spec::new(Model::Rmat, 1000)), "partial", jobs)?;
    match crash {
        Crash::Node(node, step) => {
            _ = workload.client.world.disks[node].set_fault(Some(Fault::StopAfter(step)))
        }
        Crash::Leader(step) => workload.client.world.backend.lock().steps_left = Some(step),
    }
    workload.run(jobs, Some(3), sharing, false, groups)?;
    // The last checkpoint is deleted only after the job is done.
    workload.client.wait(Duration::from_millis(50))?;
    if !has_crashed.get() {
        return Ok(None);
    }
    workload.client.wait(CrashAtStep::OUTAGE)?;
    Ok(Some(final_tally(workload.end(0)?)))
}

/// Cuts the power of the node or the leader that has run out of steps, and starts it again later.
struct CrashAtStep {
    has_crashed: Rc<Cell<bool>>,
    back_at: Option<Duration>,
}

impl CrashAtStep {
    /// Long enough that the others carry on without it.
    const OUTAGE: Duration = Duration::from_secs(12);
}

impl Adversary for CrashAtStep {
    fn act(&mut self, world: &mut World) {
        let node = world.disks.iter().position(|disk| disk.has_stopped());
        let leader = world.backend.lock().stopped_host.take();
        if let Some(host) = node.or(leader) {
            world.cut_power(host);
            self.has_crashed.set(true);
            self.back_at = Some(world.now() + Self::OUTAGE);
        }
        if self.back_at.take_if(|at| *at <= world.now()).is_some() {
            world.hosts().for_each(|host| world.start(host));
        }
    }

    fn is_finished(&self) -> bool {
        self.has_crashed.get() && self.back_at.is_none()
    }
}

/// The jobs to draw from, in one pool for each algorithm: the standard night's, and label propagation.
pub(crate) fn job_pools(spec: &Spec) -> Result<Pools> {
    let mut jobs = spec.night(phantom_generate::Night::Standard)?;
    jobs.push(serde_json::from_value(json!({"name": "", "algorithm": "communities", "iterations": 4}))?);
    jobs.sort_by_key(|job| job.algorithm.clone());
    Ok(jobs.chunk_by(|a, b| a.algorithm == b.algorithm).map(Vec::from).collect())
}

/// One pool for each further kind of job, with the filters and sources of the standard night's searches.
fn structure_pools(spec: &Spec) -> Result<Pools> {
    let mut searches = spec.night(phantom_generate::Night::Standard)?;
    searches.retain(|job| job.algorithm == "bfs");
    let kinds = [
        json!({"algorithm": "scc"}),
        json!({"algorithm": "degree"}),
        json!({"algorithm": "triangles"}),
        json!({"algorithm": "cycles", "max_length": 5}),
        json!({"algorithm": "pagerank", "tolerance": 1e-3}),
        json!({"algorithm": "bfs", "paths": true}),
    ];
    let like = |mut job: serde_json::Value, search: &Job| {
        job["name"] = json!("");
        let job: Job = serde_json::from_value(job)?;
        let sources = search.sources.clone().filter(|_| job.algorithm == "bfs");
        Ok(Job { filter: search.filter.clone(), sources, ..job })
    };
    kinds.iter().map(|kind| searches.iter().map(|search| like(kind.clone(), search)).collect()).collect()
}

/// Jobs whose text is the same, and whose `uses` differ.
fn dependent_pools(_: &Spec) -> Result<Pools> {
    let mut jobs = vec![
        json!({"name": "all", "algorithm": "kcore"}),
        json!({"name": "risky", "algorithm": "kcore", "where": "risk > 0.3"}),
        json!({"name": "inner", "algorithm": "kcore", "uses": {"c": "risky"}, "where": "c.core >= 3"}),
    ];
    for used in ["all", "risky", "inner"] {
        let uses = json!({"c": used});
        let sources = "c.core >= 2 AND risk > 0.9";
        jobs.extend([
            json!({"name": "", "uses": uses, "algorithm": "pagerank", "where": "c.core >= 4"}),
            json!({"name": "", "uses": uses, "algorithm": "cc", "where": "c.id IS NULL"}),
            json!({"name": "", "uses": uses, "algorithm": "bfs", "sources_where": sources}),
            json!({"name": "", "uses": uses, "algorithm": "betweenness", "sources_where": sources}),
        ]);
    }
    Ok(vec![jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?])
}

/// Jobs that read columns at both ends of edges or by groups, and that stop, skip or go against the edges.
fn analysis_pools(_: &Spec) -> Result<Pools> {
    let uses = json!({"c": "cores"});
    let around =
        json!({"rows": "count(*)", "risk": "avg(other.risk)", "gap": "max(other.c.core - self.c.core)"});
    let within =
        json!({"size": "count(*)", "risk": "sum(risk * 2)", "last": "max(id)", "exact": "sum(id % 7 * 0.1)"});
    let flagged = "risk > 0.9";
    let jobs = [
        json!({"name": "cores", "algorithm": "kcore", "where": "risk > 0.1"}),
        json!({"name": "", "uses": uses, "algorithm": "aggregate", "values": around, "direction": "both"}),
        json!({"name": "", "uses": uses, "algorithm": "aggregate", "values": around, "where": "risk * 2 < 1"}),
        json!({"name": "", "uses": uses, "algorithm": "summary", "by": "c.core", "values": within}),
        json!({"name": "", "uses": uses, "algorithm": "summary", "by": "c.id", "values": within, "one_row": true}),
        json!({"name": "", "uses": uses, "algorithm": "bfs", "sources_where": flagged, "stop_where": "c.core > 3"}),
        json!({"name": "", "algorithm": "betweenness", "sources": [-1, 1, 2], "missing_sources": "skip"}),
        json!({"name": "", "uses": uses, "algorithm": "aggregate", "values": around, "edge_where": "src < dst"}),
        json!({"name": "", "algorithm": "pagerank", "direction": "in", "iterations": 6}),
        json!({"name": "", "algorithm": "pagerank", "direction": "both", "iterations": 6}),
        json!({"name": "", "algorithm": "cycles", "max_length": 4, "members": true, "sources_where": flagged}),
    ];
    Ok(vec![jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?])
}

/// A generated graph has no edge column, so the ids at a row's ends serve as its weight and its time.
fn money_pools(_: &Spec) -> Result<Pools> {
    let weight = "abs(src / 3e0 - dst)";
    let flagged = "risk > 0.9";
    let jobs = [
        json!({"name": "", "algorithm": "sssp", "sources_where": flagged, "weight": weight, "where": "risk > 0.1"}),
        json!({"name": "", "algorithm": "leiden", "weight": weight, "edge_where": "src < dst", "where": "risk > 0.5"}),
        json!({"name": "", "algorithm": "temporal_reach", "sources_where": flagged, "time": "src", "paths": true}),
        json!({"name": "", "algorithm": "cycles", "max_length": 4, "time": "dst", "members": true}),
    ];
    Ok(vec![jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?])
}

/// Sums over sources that are sampled, named or picked, and jobs that share a pass but end at different times.
fn restless_pools(spec: &Spec) -> Result<Pools> {
    let mut sums = vec![
        json!({"name": "cores", "algorithm": "kcore"}),
        json!({"name": "", "algorithm": "betweenness", "samples": 7, "seed": 1}),
        json!({"name": "", "algorithm": "betweenness", "samples": 3, "where": "risk > 0.2"}),
        json!({"name": "", "algorithm": "betweenness", "uses": {"c": "cores"}, "sources_where": "c.core >= 2 AND risk > 0.9"}),
    ];
    let night = spec.night(phantom_generate::Night::Standard)?;
    let sources: Vec<_> = night.iter().flat_map(|job| job.sources.iter().flatten()).take(6).collect();
    sums.push(json!({"name": "", "algorithm": "betweenness", "sources": sources}));
    let ranks =
        [2, 5, 11].map(|iterations| json!({"name": "", "algorithm": "pagerank", "iterations": iterations}));
    let parse = |jobs: &[serde_json::Value]| {
        jobs.iter().cloned().map(serde_json::from_value).collect::<Result<_, _>>()
    };
    let searches = night.iter().filter(|job| job.algorithm == "bfs").cloned().collect();
    Ok(vec![parse(&sums)?, parse(&ranks)?, searches])
}

/// Adds to a batch the jobs of the pools that it uses, and those that they use.
fn with_those_used(mut batch: Vec<Job>, pools: &Pools) -> Vec<Job> {
    loop {
        let is_missing = |job: &&Job| {
            let target = Target::Name(job.name.clone());
            batch.iter().any(|other| other.uses.values().any(|used| *used == target))
                && batch.iter().all(|other| other.name != job.name)
        };
        match pools.iter().flatten().find(is_missing) {
            Some(job) => batch.push(job.clone()),
            None => return batch,
        }
    }
}

pub(crate) fn final_tally(client: Client) -> Tally {
    let mut tally = client.world.tally.clone();
    let network = client.world.network.lock();
    tally.add("runs", 1);
    tally.add("simulated milliseconds", network.now.as_millis() as u64);
    tally.add("frames of work delivered", network.work);
    tally.add("frames of work replayed", network.replayed);
    tally
}
