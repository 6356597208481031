//! The state machine against nodes that only pretend: they keep a list for a disk, and a pass does what the
//! test tells it to.

mod absences;
mod activity;
mod admission;
mod answers;
mod away;
mod backfill;
mod bad_disks;
mod bounds;
mod busy;
mod bypass;
mod calls;
mod certainty;
mod chains;
mod commands;
mod commits;
mod contest;
mod copies;
mod costs;
mod crashes;
mod crowd;
mod custody;
mod cut_off;
mod dealing;
mod departures;
mod dividing;
mod doubt;
mod durability;
mod early_jobs;
mod errands;
mod estimates;
mod exports;
mod finishes;
mod folders;
mod grants;
mod groups;
mod helping;
mod history;
mod holdups;
mod identity;
mod late_tries;
mod leeway;
mod load_records;
mod load_roots;
mod long_queues;
mod losses;
mod lost_catalogue;
mod mail;
mod misfits;
mod modelled;
mod moves;
mod names;
mod narrowing;
mod nights;
mod outages;
mod patience;
mod pieces;
mod precautions;
mod pretended;
mod proofs;
mod quarantine;
mod quotas;
mod racks;
mod real_nights;
mod reloads;
mod repair;
mod repeated_loads;
mod restarts;
mod restores;
mod runs;
mod seats;
mod set_aside;
mod setbacks;
mod shares;
mod silence;
mod sitting_out;
mod sizes;
mod slow;
mod sources;
mod splits;
mod stakes;
mod stalls;
mod stolen;
mod stolen_nights;
mod synced;
mod tally;
mod turns;
mod upgrades;
mod uses;
mod voters;
mod waits;
mod wide_cuts;
mod widths;
mod working;
mod yielding;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use phantom_api::{self as api, JobId, JobState, JobStatus, LoadRequest, Process, Submission};
use phantom_catalogue::{Change, Contents};
use phantom_format::pass::PassReport;
use phantom_ingest::{ShardSummary, Summary};
use phantom_layout::{Census, Mirroring};
use phantom_protocol::{
    Answer, Answers, Event, Fault, Hello, LaneSet, Load, NodeHello, Order, Pass, RepairTask, Report,
    Resource, Route, RouteVersion, RunId, Speed, Sum, Term, Vitals,
};
use phantom_storage::{Holding, Kind, Object, Stock};
use phantom_transport::{Address, Epoch};
use serde_json::{Value, json};

use super::{Access, Cluster};
use crate::Config;
use crate::ids::Name;
use crate::ids::SessionId;
use crate::scheduler::Decision;
use crate::source::Request;

/// For each shard of each object, a bit for each piece.
type Disk = BTreeMap<(Object, u32), u32>;

/// Of four machines, the first two here share half of the shards, and the others the rest.
const PARTNERS_FIRST: [usize; 4] = [0, 2, 1, 3];

/// What every pretended node says that it fetched to build a layout.
const FETCHED_BYTES: u64 = 1000;

/// What every pretended node says of its layout.
fn census() -> Census {
    Census { vertices: 1 << 20, bytes: 64 << 20, ..Census::default() }
}

fn address(node: usize) -> Address {
    format!("host{node}:1").into()
}

fn stores_on(route: &Route, node: usize) -> bool {
    route.replicas().is_ok_and(|replicas| replicas.contains(&address(node)))
}

fn config() -> Config {
    let process = Process::default();
    let failure_timeout = Duration::from_secs(8);
    Config {
        process,
        address: "leader:0".into(),
        lock: Some("lock".into()),
        algorithms: phantom_algorithms::Registry::standard()
            .with_shared::<tally::Tally<8, 64>>("tally")
            .with_shared::<tally::Tally<64, 8>>("turns"),
        copies: 2,
        failure_timeout,
        longest_absence: crate::LONGEST_ABSENCE,
        founding_wait: Duration::ZERO,
        is_beyond_loopback: false,
        abandoned_term: 0,
        load_roots: Vec::new(),
        is_restless: false,
        checks_invariants: true,
        seed: 1,
        started_at: 0,
    }
}

fn load_request(key: &str, name: &str, edges: u64, user: Option<&str>) -> Request {
    let source = serde_json::from_value(json!({"generated": {"model": "rmat", "edges": edges}})).unwrap();
    let user = user.map(String::from);
    Request::new(LoadRequest {
        key: key.into(),
        name: name.into(),
        source,
        mirroring: None,
        like: None,
        user,
    })
}

/// A job that shares a pass with no other.
fn lone(number: usize, user: &str) -> Value {
    json!({"name": format!("{user}{number}"), "user": user, "algorithm": "communities", "iterations": number + 1})
}

struct Rig {
    cluster: Cluster,
    catalogue: Contents,
    term: u64,
    now: Duration,
    memory: Option<u64>,
    sessions: Vec<SessionId>,
    /// What each node last gave as its own.
    addresses: BTreeMap<usize, Address>,
    disks: Vec<Disk>,
    stamps: Vec<Option<RunId>>,
    milestones: BTreeMap<usize, phantom_protocol::Milestones>,
    leases: BTreeMap<usize, Duration>,
    /// Changes what a node says of itself.
    describe: fn(usize, &mut Process),
    /// Every task that was ordered.
    tasks: Vec<RepairTask>,
    /// What nodes say of the layouts that they build from now on.
    census: Census,
    /// How many edges they say that the snapshots have which they load from now on.
    edges: u64,
    /// Their layouts of those have this share of the message slots that the counts suggest.
    share_of_slots: f64,
    /// Whether those are lifted graphs, whose vertices are well placed.
    is_lifted: bool,
    /// What they say of the passes that they finish from now on.
    report: PassReport,
    loads_hang: bool,
    /// Whether the leader acts after each report of a modelled pass, as a real one may.
    is_eager: bool,
    /// While this is set, the tasks that fetch something are kept in it, each with its node.
    held_repairs: Option<Vec<(usize, RepairTask)>>,
    /// While this is set, the reports of layouts that are built are kept in it.
    held_builds: Option<Vec<(usize, Report)>>,
    /// While this is set, the probes that are ordered are kept in it, each with its prober.
    unanswered_probes: Option<Vec<(usize, usize)>>,
    /// The seat that each node was last given, and whether it has been told to keep its part.
    seats: BTreeMap<usize, (phantom_protocol::Peers, bool)>,
    /// The nodes that have been told to prepare a seat, each with its rank.
    prepared: Vec<(usize, usize)>,
    /// What they say that their links carry, in bytes a second.
    link_speed: Option<f64>,
    /// The attempts at loads that hang, with each member's order.
    loads: BTreeMap<RunId, BTreeMap<usize, Load>>,
    /// How many cores each node has.
    cores: Vec<usize>,
    /// How many they say that their hosts have, if any.
    host_cores: usize,
    /// The share of its time that each says it has just lost to its host.
    stolen: Vec<f64>,
    /// The rack that each node names when it next starts.
    racks: Vec<usize>,
    /// The nodes that say then that they are on spot machines.
    spots: Range<usize>,
    /// The nodes that neither hear nor speak.
    silent: Range<usize>,
    /// The nodes whose disks hang.
    hung: Vec<usize>,
    /// The nodes that say that their disks have no room.
    full: Vec<usize>,
    /// The objects of which members of loads have made sure of their own copies, each with the node.
    read_back: Vec<(usize, Object)>,
    /// The nodes that have been called ready.
    ready: Vec<usize>,
    /// The passes that nodes are running, with each member's order.
    passes: BTreeMap<RunId, BTreeMap<usize, Pass>>,
    /// The sums that nodes are working on, with each member's order.
    sums: BTreeMap<RunId, BTreeMap<usize, Sum>>,
    /// The passes that have been asked for a checkpoint.
    asked_to_save: Vec<RunId>,
    /// The packs with rotten tables that nodes list.
    rotten_packs: BTreeMap<usize, Vec<u64>>,
    /// The nodes that say that they have more than they can read.
    withholding: Range<usize>,
    /// The nodes that say that a restart would cost them copies.
    endangered: Range<usize>,
    /// The nodes that fail to drop their spare copies.
    keeps_spares: Range<usize>,
    /// The latest routes of those that have been rerouted.
    versions: BTreeMap<RunId, RouteVersion>,
}

impl Rig {
    /// A cluster of one node a machine, with the snapshot `g` loaded.
    fn new(nodes: usize, memory: Option<u64>) -> Self {
        let catalogue = Contents::new();
        let now = Duration::ZERO;
        let config = Config { copies: nodes.min(config().copies), ..config() };
        let cluster = Cluster::restore(config, Term(1), &catalogue, now).unwrap();
        let sessions = vec![SessionId(0); nodes];
        let disks = vec![Disk::new(); nodes];
        let stamps = vec![None; nodes];
        let passes = BTreeMap::new();
        let mut rig = Self {
            cluster,
            catalogue,
            term: 1,
            now,
            memory,
            sessions,
            addresses: BTreeMap::new(),
            disks,
            stamps,
            milestones: BTreeMap::new(),
            leases: BTreeMap::new(),
            describe: |_, _| {},
            tasks: Vec::new(),
            census: census(),
            edges: 0,
            share_of_slots: 1.0,
            is_lifted: false,
            report: PassReport::default(),
            loads_hang: false,
            is_eager: false,
            held_repairs: None,
            held_builds: None,
            unanswered_probes: None,
            seats: BTreeMap::new(),
            prepared: Vec::new(),
            link_speed: None,
            loads: BTreeMap::new(),
            cores: vec![8; nodes],
            host_cores: 0,
            stolen: Vec::new(),
            racks: Vec::new(),
            spots: 0..0,
            silent: 0..0,
            hung: Vec::new(),
            full: Vec::new(),
            read_back: Vec::new(),
            ready: Vec::new(),
            sums: BTreeMap::new(),
            asked_to_save: Vec::new(),
            rotten_packs: BTreeMap::new(),
            withholding: 0..0,
            endangered: 0..0,
            keeps_spares: 0..0,
            versions: BTreeMap::new(),
            passes,
        };
        (0..nodes).for_each(|node| rig.start(node));
        rig.load("first");
        rig
    }

    fn load(&mut self, key: &str) -> Request {
        let request = load_request(key, "g", 1000, None);
        self.begin(&request).unwrap();
        request
    }

    fn begin(&mut self, request: &Request) -> api::Result<()> {
        let planned = crate::source::plan(request.load.source.clone()).unwrap();
        self.act(|cluster| cluster.begin_load(request, planned, Mirroring::Partial))?;
        self.wait(1);
        Ok(())
    }

    /// Applies an event, and lets the nodes answer until nothing more happens.
    fn act<T>(&mut self, event: impl FnOnce(&mut Cluster) -> T) -> T {
        self.cluster.advance(self.now);
        let outcome = event(&mut self.cluster);
        for _ in 0..1000 {
            let effects = self.cluster.reconcile();
            self.assert_open_jobs_would_be_admitted(&effects.changes);
            for change in effects.changes {
                match change {
                    Change::Put(name, value) => self.catalogue.insert(name, value),
                    Change::Delete(name) => self.catalogue.remove(&name),
                };
            }
            if effects.orders.is_empty() && effects.after_commit.is_empty() {
                return outcome;
            }
            for (session, order) in effects.orders.into_iter().chain(effects.after_commit) {
                let node = self
                    .sessions
                    .iter()
                    .position(|&open| open == session)
                    .filter(|node| !self.silent.contains(node));
                if let Some(report) = node.and_then(|node| self.obey(node, order)) {
                    self.cluster.hear(session, report);
                }
            }
        }
        panic!("the leader gives orders without end");
    }

    fn start(&mut self, node: usize) {
        self.seats.remove(&node);
        self.greet(node, self.hello(node));
    }

    fn greet(&mut self, node: usize, hello: NodeHello) {
        let session = SessionId(self.sessions.iter().max().unwrap().0 + 1);
        self.sessions[node] = session;
        self.addresses.insert(node, hello.address.clone());
        self.act(|cluster| cluster.hello(session, Hello::Node(hello)));
    }

    fn kill(&mut self, node: usize) {
        let session = self.sessions[node];
        self.act(|cluster| cluster.goodbye(session));
    }

    /// A new leader takes over, with nothing but the catalogue.
    fn change_leader(&mut self) {
        self.term += 1;
        self.cluster = Cluster::restore(config(), Term(self.term), &self.catalogue, self.now).unwrap();
        self.passes.clear();
        self.sums.clear();
    }

    /// As [`Self::change_leader`], and every node joins the new one.
    fn hand_over(&mut self) {
        self.change_leader();
        (0..self.sessions.len()).for_each(|node| self.start(node));
    }

    fn decide(&mut self, decision: Decision) {
        self.act(|cluster| cluster.carry_out(decision));
    }

    fn wait(&mut self, seconds: u32) {
        (0..seconds * 10).for_each(|_| self.tick_after(Duration::from_millis(100)));
    }

    fn tick_after(&mut self, pause: Duration) {
        self.now += pause;
        for node in (0..self.sessions.len()).filter(|node| !self.silent.contains(node)) {
            self.cluster.hear(self.sessions[node], Report::Heartbeat(self.vitals(node)));
        }
        self.act(Cluster::tick);
    }

    fn tell(&mut self, node: usize, report: Report) {
        let session = self.sessions[node];
        self.act(|cluster| cluster.hear(session, report));
    }

    /// Moves a node's outputs into a pack whose table is rotten.
    fn rot_outputs(&mut self, node: usize) {
        self.disks[node].retain(|(object, _), _| object.kind != Kind::Output);
        self.rotten_packs.insert(node, vec![7]);
    }

    fn root(&self) -> Value {
        let (_, root) = self.catalogue.iter().find(|(name, _)| name.starts_with("cluster/")).unwrap();
        serde_json::from_slice(root).unwrap()
    }

    fn submission(&self, jobs: Vec<Value>) -> Submission {
        let key = self.root()["batches"].to_string();
        Submission {
            key,
            graph: "g".into(),
            loaded_by: None,
            loaded_within: None,
            jobs,
            checkpoint_every: None,
            no_sharing: false,
            repeat_only: false,
            groups: None,
            user: None,
        }
    }

    fn submit(&mut self, jobs: Vec<Value>) {
        let submission = self.submission(jobs);
        self.act(|cluster| cluster.submit(submission)).unwrap();
    }

    /// Submits a batch for so many groups. With 0 the scheduler chooses.
    fn submit_to(&mut self, graph: &str, jobs: Vec<Value>, groups: u32) -> api::BatchId {
        let loaded_by =
            self.cluster.loads.iter().find(|load| load.name == graph).and_then(|load| load.user.clone());
        let submission = Submission {
            graph: graph.into(),
            loaded_by,
            groups: NonZeroU32::new(groups),
            ..self.submission(jobs)
        };
        self.act(|cluster| cluster.submit(submission)).unwrap()
    }

    fn job(&self, id: u64) -> JobStatus {
        self.cluster.job_status(JobId(id)).unwrap()
    }

    fn running(&self) -> Vec<u64> {
        let jobs = self.cluster.job_statuses().into_iter();
        jobs.filter(|job| job.state == JobState::Running).map(|job| job.id.0).collect()
    }

    /// The oldest pass that is running.
    fn pass(&self) -> (RunId, BTreeMap<usize, Pass>) {
        self.passes.first_key_value().map(|(&run, orders)| (run, orders.clone())).expect("a pass is running")
    }

    fn checkpoint(&mut self, superstep: u64, nodes: impl IntoIterator<Item = usize>) {
        self.checkpoint_after(LaneSet::default(), superstep, nodes);
    }

    /// These nodes store a checkpoint that was made after some lanes had been `answered`.
    fn checkpoint_after(
        &mut self,
        answered: LaneSet,
        superstep: u64,
        nodes: impl IntoIterator<Item = usize>,
    ) {
        let (run, orders) = self.pass();
        for node in nodes {
            self.store(run.checkpoint(superstep), 1, &orders[&node].routes);
            self.tell(node, Report::Run(run, Event::Checkpointed(superstep, answered, self.version(run))));
        }
    }

    fn finish_on(&mut self, node: usize, run: RunId, order: &Pass) {
        let lanes = (0..order.jobs.len()).filter(|&lane| !order.withdrawn.contains(lane));
        let answers = self.store_answers(run, order, lanes);
        self.tell(node, Report::Run(run, Event::Finished(answers, self.report.clone(), self.version(run))));
    }

    /// These nodes store the answer of one lane of the oldest pass, which goes on.
    fn answer(&mut self, lane: usize, nodes: impl IntoIterator<Item = usize>) {
        let (run, orders) = self.pass();
        for node in nodes {
            let answers = self.store_answers(run, &orders[&node], [lane]);
            self.tell(
                node,
                Report::Run(run, Event::Answered(answers, self.report.clone(), self.version(run))),
            );
        }
    }

    fn store_answers(&mut self, run: RunId, order: &Pass, lanes: impl IntoIterator<Item = usize>) -> Answers {
        let store = |lane| {
            self.store(run.output(lane), 1, &order.routes);
            (lane, Ok(Answer { rows: 1, ..Answer::default() }))
        };
        lanes.into_iter().map(store).collect()
    }

    fn version(&self, run: RunId) -> RouteVersion {
        self.versions.get(&run).copied().unwrap_or_default()
    }

    fn finish(&mut self) {
        let (run, orders) = self.passes.pop_first().expect("a pass is running");
        orders.iter().for_each(|(&node, order)| self.finish_on(node, run, order));
    }

    fn finish_sums(&mut self) {
        while let Some((run, orders)) = self.sums.pop_first() {
            for (node, order) in orders {
                self.store(run.output(0), 1, &order.routes);
                self.tell(node, Report::Run(run, Event::Summed));
            }
        }
    }

    fn fail(&mut self, node: usize, fault: Fault) {
        self.tell(node, Report::Run(self.pass().0, Event::Failed(fault)));
    }
}
