//! A cluster inside one process: real layouts, threads and sockets, with no coordinator and no disk.

#[path = "payments.rs"]
mod payments;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use phantom_algorithms::{
    Answer, Budget, Cadence, Copies, Footprint, Input, Keeper, Narrowing, Pass, PassReport, Readings,
    Registry, Stop, Stops,
};
use phantom_filter::Quantity;
use phantom_format::columns::{Bitmap, Column, Field, Kind};
use phantom_format::graph::{Part, Topology, build_shards, link_shards};
use phantom_format::jobs::{Id, Job, Measure, Measured};
use phantom_layout::{Assignment, Census, Layout, Mirroring};
use phantom_reference::{Cell, Graph, Value, solve};
use phantom_runtime::Workers;
use phantom_transport::{MeshConfig, Routing, loopback_with};
use tokio::sync::mpsc;

use self::payments::Payments;

const SHARDS: u32 = 12;

/// Filters are `bucket < N`, which keeps about N tenths of the vertices and always vertex 0.
pub fn bucket(id: i64) -> i64 {
    ((id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as i64 % 10
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: usize,
    pub threads: usize,
    pub mirroring: Mirroring,
    pub copies: Copies,
    pub routing: Routing,
    /// The most lanes at once.
    pub width: usize,
    /// The most that a pass is granted beyond its footprint.
    pub spare_bytes: u64,
}

/// More spare memory than any pass here can use.
pub const PLENTY: u64 = 1 << 40;
/// As much, and granted in full. No coordinator does that, and it leaves what a pass holds unchecked.
pub const MORE_THAN_ASKED: u64 = PLENTY + 1;

/// Jobs that the first node is told to drop once so many supersteps have ended.
#[derive(Clone, Copy, Default)]
pub struct Withdrawal {
    pub from_superstep: u64,
    pub jobs: u64,
}

#[derive(Default)]
pub struct Checkpoint {
    /// By shard.
    parts: BTreeMap<usize, Bytes>,
    /// A bit for each job that had been answered.
    pub answered: u64,
}

impl Checkpoint {
    #[allow(dead_code, reason = "only the tests of footprints use it")]
    pub fn bytes(&self) -> u64 {
        self.parts.values().map(|part| part.len() as u64).sum()
    }

    pub fn largest_part(&self) -> usize {
        self.parts.values().map(Bytes::len).max().unwrap_or(0)
    }
}

/// By superstep.
pub type Saved = BTreeMap<u64, Checkpoint>;

/// By job: the supersteps that had ended when it did, and its answer.
type Answers = BTreeMap<usize, (u64, Result<Answer, String>)>;

/// What a pass made on one node.
pub struct Outcome {
    pub answers: Answers,
    pub report: PassReport,
    /// What it has said that it needs, in order.
    #[allow(dead_code, reason = "the tests of footprints do not use it")]
    pub needs: Vec<u64>,
}

struct Recorder {
    shards: Vec<usize>,
    saved: Arc<Mutex<Saved>>,
    resume: Vec<Bytes>,
    withdrawal: Withdrawal,
    superstep: AtomicU64,
    /// In this attempt or an earlier one.
    answered: AtomicU64,
    answers: Mutex<Answers>,
    needs: Mutex<Vec<u64>>,
}

impl Keeper for Recorder {
    fn progress(&self, superstep: u64) {
        self.superstep.store(superstep, Relaxed);
    }

    fn needs(&self, bytes: u64) {
        self.needs.lock().push(bytes);
    }

    fn withdrawn(&self) -> u64 {
        if self.superstep.load(Relaxed) >= self.withdrawal.from_superstep { self.withdrawal.jobs } else { 0 }
    }

    fn answer(&self, job: usize, answer: Result<Answer, String>) -> BoxFuture<'static, ()> {
        assert_eq!(self.answered.fetch_or(1 << job, Relaxed) >> job & 1, 0, "job {job} is answered once");
        self.answers.lock().insert(job, (self.superstep.load(Relaxed), answer));
        Box::pin(async {})
    }

    fn checkpoint(&self, superstep: u64, mut parts: mpsc::Receiver<Bytes>) -> BoxFuture<'static, ()> {
        let saved = self.saved.clone();
        let shards = self.shards.clone();
        saved.lock().entry(superstep).or_default().answered = self.answered.load(Relaxed);
        let keep = async move {
            for shard in shards {
                let Some(part) = parts.recv().await else { return };
                saved.lock().entry(superstep).or_default().parts.insert(shard, part);
            }
        };
        let kept = tokio::spawn(keep);
        Box::pin(async { kept.await.expect("keeping a part does not panic") })
    }

    fn saved_part(&self, position: usize) -> BoxFuture<'_, Bytes> {
        Box::pin(async move { self.resume[position].clone() })
    }
}

struct Node {
    shards: Vec<usize>,
    layout: Arc<Layout>,
    workers: Workers,
    payments: Option<Payments>,
}

pub struct Rig {
    pub shape: Shape,
    pub withdrawal: Withdrawal,
    pub narrowing: Narrowing,
    pub snapshot: u64,
    reference: Graph,
    keys: Vec<Vec<i64>>,
    nodes: Vec<Node>,
}

impl Rig {
    pub fn new(edges: &[(i64, i64)], shape: Shape) -> Self {
        Self::of_shards(build_shards(&[], edges, SHARDS), edges, shape)
    }

    /// Gives each edge some [rows](payments::rows_of), for jobs that name edge columns.
    pub fn with_payments(edges: &[(i64, i64)], shape: Shape) -> Self {
        let shards = build_shards(&[], edges, SHARDS);
        let mut rig = Self::of_shards(shards.clone(), edges, shape);
        for node in &mut rig.nodes {
            let topologies = node.shards.iter().map(|&shard| shards[shard].1.clone()).collect();
            node.payments = Some(Payments::new(&node.layout, topologies, &rig.keys, &node.workers));
        }
        let rows = |&(src, dst): &(i64, i64)| payments::rows_of(src, dst).map(move |row| ([src, dst], row));
        let rows = Vec::from_iter(BTreeSet::from_iter(edges).into_iter().flat_map(rows));
        Self { reference: rig.reference.with_rows(payments::COLUMNS, &rows), ..rig }
    }

    /// Gives each shard a range of ids, which cuts few edges if those join near ids. Ids start at 0 and have no gaps.
    pub fn placed(edges: &[(i64, i64)], shape: Shape) -> Self {
        let ids: Vec<i64> = (0..=edges.iter().map(|&(a, b)| a.max(b)).max().unwrap_or(0)).collect();
        let keys = ids.chunks(ids.len().div_ceil(SHARDS as usize)).map(Vec::from).collect();
        Self::of_shards(link_shards(keys, edges), edges, shape)
    }

    fn of_shards(shards: Vec<(Vec<i64>, Topology)>, edges: &[(i64, i64)], shape: Shape) -> Self {
        let mut shards: Vec<_> = shards.into_iter().map(Some).collect();
        let keys: Vec<_> = shards.iter().flatten().map(|(keys, _)| keys.clone()).collect();
        let ranks = (0..SHARDS).map(|shard| shard % shape.nodes as u32).collect();
        let sizes = keys.iter().map(|keys| keys.len() as u32).collect();
        let assignment = Assignment { ranks, sizes, nodes: shape.nodes };
        let node = |rank| {
            let mine: Vec<usize> = (rank..SHARDS as usize).step_by(shape.nodes).collect();
            let held = mine.iter().flat_map(|&s| shards[s].take()).collect();
            let workers = Workers::new(shape.threads);
            let layout = Arc::new(Layout::build(&assignment, rank, held, shape.mirroring, &workers).unwrap());
            Node { shards: mine, layout, workers, payments: None }
        };
        // A layout knows of no repeats, so the reference is given none, or it would say that rows are missing.
        let ends = Vec::from_iter(edges.iter().flat_map(|&(src, dst)| [src, dst]).collect::<BTreeSet<_>>());
        let distinct = BTreeSet::from_iter(edges.iter().copied().filter(|(src, dst)| src != dst));
        let reference = Graph::from_edges(&ends, &Vec::from_iter(distinct))
            .with_column("bucket", |id| Value::Int(bucket(int(id))));
        Self {
            shape,
            withdrawal: Withdrawal::default(),
            narrowing: Narrowing::NONE,
            snapshot: 1,
            reference,
            nodes: (0..shape.nodes).map(node).collect(),
            keys,
        }
    }

    pub fn census(&self) -> Vec<Census> {
        self.nodes.iter().map(|node| node.layout.census()).collect()
    }

    /// Runs the jobs as one pass, and gives each node's outcome.
    pub async fn run(
        &self,
        jobs: &[Job],
        cadence: Cadence,
        resume: Option<&Checkpoint>,
        saved: &Arc<Mutex<Saved>>,
    ) -> Vec<Outcome> {
        self.try_run(jobs, cadence, resume, saved).await.expect("the pass is not stopped")
    }

    /// As [`run`](Self::run), for a pass that every node may stop.
    pub async fn try_run(
        &self,
        jobs: &[Job],
        cadence: Cadence,
        resume: Option<&Checkpoint>,
        saved: &Arc<Mutex<Saved>>,
    ) -> Result<Vec<Outcome>, Stop> {
        let config = MeshConfig { routing: self.shape.routing, ..MeshConfig::default() };
        let (exchanges, _servers) = loopback_with(self.nodes.len(), config).await;
        let budget = self.budget(jobs);
        let runs = self.nodes.iter().zip(exchanges).map(|(node, exchange)| {
            let recorder = Arc::new(Recorder {
                shards: node.shards.clone(),
                saved: saved.clone(),
                resume: resume
                    .iter()
                    .flat_map(|it| node.shards.iter().map(|shard| it.parts[shard].clone()))
                    .collect(),
                withdrawal: if exchange.rank() == 0 { self.withdrawal } else { Withdrawal::default() },
                superstep: AtomicU64::new(0),
                answered: AtomicU64::new(resume.map_or(0, |checkpoint| checkpoint.answered)),
                answers: Mutex::default(),
                needs: Mutex::default(),
            });
            let pass = Pass {
                snapshot: self.snapshot,
                layout: node.layout.clone(),
                exchange,
                workers: node.workers.clone(),
                copies: self.shape.copies,
                budget,
                cadence,
                resumes: resume.is_some(),
                keeper: recorder.clone(),
            };
            let inputs = jobs.iter().map(|job| self.input(node, job)).collect();
            node.workers.drive(async move {
                let report = Registry::standard().run(pass, inputs).await?;
                let needs = recorder.needs.lock().clone();
                Ok(Outcome { answers: std::mem::take(&mut recorder.answers.lock()), report, needs })
            })
        });
        try_join_all(runs).await
    }

    /// Resumes the jobs, and stops them once they have made a checkpoint. Gives the first, unless they end without one.
    pub async fn next_checkpoint(&self, jobs: &[Job], resume: &Checkpoint) -> Option<Checkpoint> {
        let saved = Arc::new(Mutex::new(Saved::new()));
        let is_saved = || saved.lock().values().next().is_some_and(|it| it.parts.len() == SHARDS as usize);
        let until_saved = || async {
            while !is_saved() {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            _ = self.run(jobs, Cadence::Every(1), Some(resume), &saved) => {}
            () = until_saved() => {}
        }
        if !saved.lock().is_empty() {
            until_saved().await;
        }
        saved.lock().pop_first().map(|(_, checkpoint)| checkpoint)
    }

    /// Runs the jobs as one pass. Checks each answer or failure against the reference, and each node's state against
    /// what would be reserved for it.
    pub async fn check(
        &self,
        jobs: &[Job],
        cadence: Cadence,
        resume: Option<&Checkpoint>,
    ) -> (PassReport, Saved) {
        let saved = Arc::new(Mutex::new(Saved::new()));
        let outcomes = self.run(jobs, cadence, resume, &saved).await;
        // A pass does not wait for its last checkpoint to be written.
        while Arc::strong_count(&saved) > 1 {
            tokio::task::yield_now().await;
        }
        for (i, job) in jobs.iter().enumerate() {
            let excused = resume.map_or(0, |checkpoint| checkpoint.answered) | self.withdrawal.jobs;
            let is_answered = outcomes.iter().any(|outcome| outcome.answers.contains_key(&i));
            if !self.narrowing.keeps(i) {
                assert!(!is_answered, "{job:?} is left out, and gets no answer");
                continue;
            }
            if excused >> i & 1 == 1 && !is_answered {
                continue;
            }
            let answers: Result<Vec<_>, _> =
                outcomes.iter().map(|outcome| outcome.answers[&i].1.as_ref()).collect();
            match (solve(&self.reference, job), answers) {
                (Ok(expected), Ok(answers)) => {
                    answers.iter().for_each(|it| assert_eq!(it.iterations, expected.iterations(), "{job:?}"));
                    answers.iter().for_each(|it| assert_eq!(it.converged, expected.converged(), "{job:?}"));
                    let parts =
                        self.nodes.iter().zip(answers).flat_map(|(node, a)| node.shards.iter().zip(&a.parts));
                    let checked =
                        expected.check(parts.flat_map(|(&shard, part)| rows(&self.keys[shard], part)));
                    checked.unwrap_or_else(|error| panic!("{job:?} on {:?}: {error:#}", self.shape));
                }
                (expected, got) => assert_eq!(expected.is_err(), got.is_err(), "{job:?} on {:?}", self.shape),
            }
        }
        for (Node { layout, .. }, outcome) in self.nodes.iter().zip(&outcomes) {
            let footprint = self.footprint(layout, jobs);
            // Outputs that are made before the last superstep are counted as state, but reserved apart.
            let outputs =
                outcome.answers.values().flat_map(|(_, answer)| answer).flat_map(|answer| &answer.parts);
            let output_bytes = outputs.map(|part| part.len() as u64).sum::<u64>();
            // The levels of a deep search may also use the room that is kept for checkpoints.
            let is_deep = outcome.report.supersteps > 100;
            let reserved = footprint.state + output_bytes + if is_deep { footprint.leaving } else { 0 };
            let reserved = reserved + self.granted_spare(&self.budget(jobs).census, jobs);
            let used = outcome.report.state_bytes;
            // Containers take a few bytes even on a node with no vertex.
            assert!(
                used <= reserved.max(1024),
                "{used} bytes of {reserved} for {jobs:?} on {:?}",
                self.shape
            );
        }
        let mut report = PassReport::default();
        outcomes.iter().for_each(|outcome| report.merge(&outcome.report));
        (report, std::mem::take(&mut saved.lock()))
    }

    /// What would be reserved for the jobs' state on all nodes together.
    pub fn reserved_state(&self, jobs: &[Job]) -> u64 {
        self.nodes.iter().map(|node| self.footprint(&node.layout, jobs).state).sum()
    }

    fn footprint(&self, layout: &Layout, jobs: &[Job]) -> Footprint {
        self.footprint_for(&census_of(layout), jobs)
    }

    fn footprint_for(&self, census: &Census, jobs: &[Job]) -> Footprint {
        let Shape { copies, width, .. } = self.shape;
        let jobs = Vec::from_iter(jobs);
        let narrowed = Registry::standard().narrowed_footprint(&jobs, census, copies, width, self.narrowing);
        narrowed.unwrap_or_else(|| Registry::standard().footprint(&jobs, census, copies, width))
    }

    pub fn budget(&self, jobs: &[Job]) -> Budget {
        let censuses = self.nodes.iter().map(|node| census_of(&node.layout));
        let census = censuses.fold(Census::default(), |most, census| most.combine(census, u64::max));
        let bytes = self.footprint_for(&census, jobs).total() + self.granted_spare(&census, jobs);
        Budget { width: self.shape.width, narrowing: self.narrowing, bytes, census }
    }

    /// As from a coordinator, a pass gets no more spare memory than it has said that it can use.
    fn granted_spare(&self, census: &Census, jobs: &[Job]) -> u64 {
        match self.shape.spare_bytes {
            MORE_THAN_ASKED => MORE_THAN_ASKED,
            bytes => bytes.min(self.footprint_for(census, jobs).optional),
        }
    }

    fn input(&self, node: &Node, job: &Job) -> Input {
        let keys = || node.shards.iter().map(|&shard| &self.keys[shard]);
        let select = |filter: &String| {
            let numbers = Vec::from_iter(filter.split(' ').filter_map(|word| word.parse::<i64>().ok()));
            let keeps = |key: i64| match numbers[..] {
                [limit] if filter.starts_with("bucket < ") => bucket(key) < limit,
                [parts, part, limit] if filter.starts_with("id % ") => key % parts == part || key < limit,
                _ => panic!("a filter is `bucket < N` or `id % N = N OR id < N`"),
            };
            Arc::new(keys().map(|keys| Bitmap::matching(keys, keeps)).collect())
        };
        let read = |measure| Readings(keys().map(|keys| Arc::new(measured(&measure, keys))).collect());
        let find = |id| {
            keys()
                .enumerate()
                .find_map(|(at, keys)| Some((at, keys.iter().position(|&k| k == int(id))? as u32)))
        };
        Input {
            job: job.clone(),
            selection: job.filter.as_ref().map(select),
            stops: job
                .stop_where
                .as_ref()
                .map(|it| Stops { certain: select(it), doubtful: select(&"bucket < 0".into()) }),
            readings: Registry::standard().measures(job).into_iter().map(read).collect(),
            sources: job.sources.iter().flatten().map(find).collect(),
            source_set: None,
            edges: Registry::standard().edge_query(job).map(|query| {
                let payments = node.payments.as_ref().expect("the rig was made with payments");
                payments.input(&query, node.layout.clone(), node.workers.clone())
            }),
            failure: None,
        }
    }
}

/// A measure of `id` and `bucket`, for the vertices with these keys.
fn measured(measure: &Measure, keys: &[i64]) -> Measured {
    let [ids, buckets] = [keys.to_vec(), keys.iter().copied().map(bucket).collect()].map(Column::ints);
    let fields = ["id", "bucket"].map(|name| Field::new(name, Kind::Int));
    let recorder = Quantity::parse(measure).unwrap().bind(&fields, &[]).unwrap();
    let mut measured = recorder.blank(keys.len());
    let indices = Vec::from_iter(0..keys.len() as u32);
    recorder.record(&indices, |name| if name == "id" { &ids } else { &buckets }, &mut measured).unwrap();
    measured
}

fn census_of(layout: &Layout) -> Census {
    Census { vertices: layout.numbering.masters() as u64, ..layout.census() }
}

fn int(id: &Id) -> i64 {
    let Id::Int(id) = id else { panic!("these graphs have integer ids") };
    *id
}

fn rows(keys: &[i64], part: &[u8]) -> Vec<(Id, Vec<Cell>)> {
    let (rows, columns) = Part::decode(part).expect("a part decodes").into_columns();
    let cells = |row| {
        columns
            .iter()
            .map(|it| Cell::of_stored(it.column.get(row), it.column.kind(), it.holds_keys))
            .collect()
    };
    rows.iter().enumerate().map(|(row, index)| (Id::Int(keys[index]), cells(row))).collect()
}
