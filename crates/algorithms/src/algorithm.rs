//! What an algorithm provides: an [`Algorithm`] is written for one job, and a [`SharedAlgorithm`] for many at once.

use phantom_engine::{Graph, Narrowing, Needs, Output, Result, rehearse};
use phantom_format::jobs::{Measure, Numbers, Share, Wanted};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::spread::Spread;

/// An algorithm for one job. The type holds that job's parameters, read from its line of the batch.
///
/// Only [`columns`](Self::columns) and [`run`](Self::run) are required.
pub trait Algorithm: DeserializeOwned + Send + Sync + 'static {
    /// Whether a job names `sources`.
    const SOURCES: Sources = Sources::Never;

    /// Whether a job may have a `stop_where`, which the program then finds in [`Graph::stops`].
    const HAS_STOPS: bool = false;

    /// Whether it can do without the edges that have no [value](Self::edge_values).
    const THINNING: Thinning = Thinning::Never;

    /// The names of the output's columns beside `id`.
    fn columns(&self) -> &'static [&'static str];

    /// Computes one job's output. It runs on every node, and must keep the [engine's rules](phantom_engine).
    fn run(&self, graph: &mut Graph) -> impl Future<Output = Result<Output>> + Send;

    /// What it reads from the vertices' columns. The program finds each by its position, in [`Graph::readings`].
    fn measures(&self) -> Vec<Measure> {
        Vec::new()
    }

    /// What it wants to know of each edge's passing rows, given whether the job has an `edge_where`. A program that wants anything
    /// has that filter applied only to those [values](Graph::edge_map_with), and not to its other supersteps.
    fn edge_values(&self, _has_edge_filter: bool) -> Option<Wanted> {
        None
    }

    /// All that a job with sources can get to, if its output depends on nothing else.
    fn spreads(&self) -> Vec<Spread> {
        Vec::new()
    }

    /// What it has aggregated over the stored rows of the edges, if it [needs those](Self::needs_stored_rows).
    fn row_measures(&self) -> Vec<Measure> {
        Vec::new()
    }

    /// Whether its answer depends on more than which vertices are joined, which is all that a layout knows. The program
    /// is then given its [`row_measures`](Self::row_measures), as [`Graph::reads_stored_rows`] says.
    fn needs_stored_rows(&self, _snapshot_has_edge_columns: bool) -> bool {
        false
    }

    /// Refuses parameters that are out of range, with a message for the job's user.
    fn check(&self, _has_sources: bool) -> Result<(), String> {
        Ok(())
    }

    /// About how many times a job with so many `sources` visits every edge. Long jobs are started first by it.
    fn sweeps(&self, _sources: usize) -> f64 {
        4.0
    }
}

/// An algorithm that answers several jobs in one pass over the edges, although their filters and sources differ. The
/// type holds one job's parameters.
///
/// No job may depend on the others: each is [answered](Graph::answer) as soon as it ends, and one that is no longer
/// [open](Graph::open_jobs) must soon cost nothing.
pub trait SharedAlgorithm: DeserializeOwned + Send + Sync + 'static {
    /// As in [`Algorithm`].
    const SOURCES: Sources = Sources::Never;

    /// Whether a job may have a `stop_where`, which the program then finds in [`Graph::stops_of`].
    const HAS_STOPS: bool = false;

    /// Whether its jobs have [`chosen_columns`](Self::chosen_columns), so that no column's name says what it holds.
    const HAS_CHOSEN_COLUMNS: bool = false;

    /// As in [`Algorithm`].
    const THINNING: Thinning = Thinning::Never;

    /// The most lanes that are worth running at once. It is a power of two.
    const LANES: usize;

    /// About how many [summed sources](Self::summed_sources) run at once in the memory of one lane.
    const SOURCES_A_LANE: usize = 1;

    /// Whether jobs that want the [sums](Wanted::Sum) of one weight may share a pass although their `edge_where`s differ.
    const LANES_HAVE_OWN_SUMS: bool = false;

    /// Whether every superstep reads all the edges, so that its passes keep a node's cores busy without any other.
    const IS_DENSE: bool = false;

    /// As in [`Algorithm`].
    fn columns(&self) -> &'static [&'static str];

    /// The names of further columns, which a job chooses for itself.
    fn chosen_columns(&self) -> Vec<String> {
        Vec::new()
    }

    /// What it reads from the vertices' columns. The program finds each by its position, in [`Graph::readings`].
    fn measures(&self) -> Vec<Measure> {
        Vec::new()
    }

    /// Refuses a job for the types of its measures, before it is queued. That of one which reads a result is not known yet.
    fn check_types(&self, _types: &[Option<Numbers>]) -> Result<(), String> {
        Ok(())
    }

    /// As in [`Algorithm`]. The program finds each job's in [`Graph::edges_of`].
    fn edge_values(&self, _has_edge_filter: bool) -> Option<Wanted> {
        None
    }

    /// As in [`Algorithm`].
    fn spreads(&self) -> Vec<Spread> {
        Vec::new()
    }

    /// As in [`Algorithm`].
    fn row_measures(&self) -> Vec<Measure> {
        Vec::new()
    }

    /// As in [`Algorithm`].
    fn needs_stored_rows(&self, _snapshot_has_edge_columns: bool) -> bool {
        false
    }

    /// Answers the graph's open jobs, whose parameters these are.
    fn run(jobs: &[Self], graph: &mut Graph) -> impl Future<Output = Result<()>> + Send;

    /// The memory that [`run`](Self::run) takes, if the graph's [width](Graph::width) is this.
    fn needs(jobs: &[Planned<Self>], width: usize) -> Needs;

    /// The memory that it takes if it resumes from a checkpoint of these jobs with a [narrowing](Graph::narrowing). An
    /// algorithm that gives none is never narrowed: its checkpoints resume with all their jobs, or not at all.
    ///
    /// One that does must take the same course whatever is left out, and no job may need what only another owns: a
    /// [field](Graph::field_of), a search, or a lane of a walk or a peeling.
    fn narrowed_needs(_jobs: &[Planned<Self>], _width: usize, _narrowing: Narrowing) -> Option<Needs> {
        None
    }

    /// Whether these jobs make a good pass. They are at least two, and all but the last are known to.
    fn can_share(jobs: &[Planned<Self>]) -> bool {
        jobs.len() <= Self::LANES
    }

    /// As in [`Algorithm`].
    fn check(&self, _has_sources: bool) -> Result<(), String> {
        Ok(())
    }

    /// As in [`Algorithm`], for a job that runs alone.
    fn sweeps(&self, sources: usize) -> f64;

    /// Over how many sources a job's answer is a sum, if it is one, given how many it names. Such a job may be split
    /// into pieces that run apart and are added up. The program must then run only the job's share of its sources, and
    /// give every share the same rows, with only real numbers that are neither negative nor NULL. Adding them up costs
    /// one more rounding to 32 bits.
    fn summed_sources(&self, _sources: usize) -> Option<u64> {
        None
    }
}

/// What is known of a job before its pass runs.
pub struct Planned<A> {
    /// Its parameters.
    pub job: std::sync::Arc<A>,
    /// Whether it has a filter.
    pub is_filtered: bool,
    /// Whether it has an `edge_where`.
    pub has_edge_filter: bool,
    /// Whether it has a `stop_where`.
    pub has_stops: bool,
    /// How many sources it names. If a filter picks them, they are taken to be enough to fill any pass's lanes.
    pub sources: usize,
    /// Which of its sources it runs, be they named, picked or sampled.
    pub share: Share,
    /// The position of the pass's first job with the same filter and sources, which may be its own.
    pub first_alike: usize,
}

/// The jobs that a narrowing does not leave out.
pub(crate) fn kept<A>(jobs: &[Planned<A>], narrowing: Narrowing) -> impl Iterator<Item = &Planned<A>> {
    jobs.iter().enumerate().filter(move |&(job, _)| narrowing.keeps(job)).map(|(_, planned)| planned)
}

/// What a pass may leave out if few of the edges have a value for any of its jobs. That depends on the memory that is spare, so neither
/// the output nor what a checkpoint means may depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thinning {
    /// Nothing.
    Never,
    /// The other edges, from the blocks. The program reads values only by those, and never by the layout's lists, which stay whole.
    Blocks,
    /// The other edges, from the blocks and from the lists.
    Lists,
}

/// Whether an algorithm's jobs name `sources`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    /// They may not.
    Never,
    /// They may.
    Optional,
    /// They must.
    Required,
}

/// An algorithm for one job, as one that shares with no other.
#[derive(Deserialize)]
#[serde(transparent)]
pub(crate) struct Alone<A>(A);

impl<A: Algorithm> SharedAlgorithm for Alone<A> {
    const SOURCES: Sources = A::SOURCES;
    const HAS_STOPS: bool = A::HAS_STOPS;
    const THINNING: Thinning = A::THINNING;
    const LANES: usize = 1;

    fn columns(&self) -> &'static [&'static str] {
        self.0.columns()
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        for (position, job) in jobs.iter().enumerate() {
            if graph.is_open(position) {
                graph.enter(position);
                let output = job.0.run(graph).await?;
                graph.answer(position, output).await;
            }
        }
        Ok(())
    }

    fn needs(jobs: &[Planned<Self>], _: usize) -> Needs {
        let needs = |it: &Planned<Self>| {
            rehearse(async |graph| it.job.0.run(graph).await, it.is_filtered, it.sources > 0)
        };
        jobs.iter().map(needs).fold(Needs::default(), Needs::max)
    }

    fn edge_values(&self, has_edge_filter: bool) -> Option<Wanted> {
        self.0.edge_values(has_edge_filter)
    }

    fn measures(&self) -> Vec<Measure> {
        self.0.measures()
    }

    fn spreads(&self) -> Vec<Spread> {
        self.0.spreads()
    }

    fn row_measures(&self) -> Vec<Measure> {
        self.0.row_measures()
    }

    fn needs_stored_rows(&self, snapshot_has_edge_columns: bool) -> bool {
        self.0.needs_stored_rows(snapshot_has_edge_columns)
    }

    fn check(&self, has_sources: bool) -> Result<(), String> {
        self.0.check(has_sources)
    }

    fn sweeps(&self, sources: usize) -> f64 {
        self.0.sweeps(sources)
    }
}
