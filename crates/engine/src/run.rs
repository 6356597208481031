//! Running a pass's program on a node.

use std::sync::Arc;

use futures::future::BoxFuture;
use phantom_bsp::Driver;
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{Id, Share};
use phantom_format::pass::PassReport;
use phantom_layout::Address;

use crate::checkpoint::{Checkpoints, Identity, JobsDigest};
use crate::confinement::Subgraph;
use crate::edge::EdgeInput;
use crate::engine::Engine;
use crate::error::{Error, Result, Stop};
use crate::footprint::Footprint;
use crate::graph::{Graph, Readings};
use crate::merge::{Max, Or};
use crate::pass::{Budget, Keeper, Pass};
use crate::vertex::Context;

/// The most jobs in a pass: one for each bit of a word.
pub const MOST_JOBS: usize = 64;

/// A program with its parameters. It [answers](Graph::answer) each of the graph's jobs.
pub type Program = Box<dyn for<'a> Fn(&'a mut Graph) -> BoxFuture<'a, Result<()>> + Send + Sync>;

/// The vertices that pass a job's filter.
#[derive(Clone)]
pub struct Selection(pub(crate) Subgraph);

/// What one job of a pass runs on.
#[derive(Clone)]
pub struct JobGraph {
    /// Its vertices.
    pub selection: Selection,
    /// Its distinct sources in the order of its list, all in its graph, if it names any.
    pub sources: Option<Arc<[Address]>>,
    /// Its sources if a filter has picked them, all in its graph. They may be too many for any node to list.
    pub source_set: Option<Selection>,
    /// The position of the pass's first job with the same filter and sources, which may be its own.
    pub first_alike: usize,
    /// Which of its sources it runs, if its answer is a sum over them.
    pub share: Share,
    /// The names of its output's columns beside `id`.
    pub columns: Vec<String>,
    /// The sources that it has left out, if this node is to list them.
    pub skipped: Vec<Id>,
    /// The vertices from which no path goes on, if it has a filter for those.
    pub stops: Option<Stops>,
    /// For each of its measures.
    pub readings: Vec<Readings>,
    /// Whether those were aggregated over the stored rows.
    pub reads_stored_rows: bool,
    /// Whether the load has merged or dropped some rows of its input.
    pub lacks_rows: bool,
    /// Its values for the edges, if it has asked for any.
    pub edges: Option<EdgeInput>,
    /// Why it has no answer, if that is known before it runs.
    pub failure: Option<String>,
}

impl JobGraph {
    /// A job that has nothing but these vertices.
    pub fn on(selection: Selection) -> Self {
        Self {
            selection,
            sources: None,
            source_set: None,
            first_alike: 0,
            share: Share::WHOLE,
            columns: Vec::new(),
            skipped: Vec::new(),
            stops: None,
            readings: Vec::new(),
            reads_stored_rows: false,
            lacks_rows: false,
            edges: None,
            failure: None,
        }
    }
}

/// What a job's `stop_where` comes to, in the whole snapshot.
#[derive(Clone)]
pub struct Stops<Set = Selection> {
    /// The vertices for which it is true.
    pub certain: Set,
    /// Those for which it might be, had its arithmetic not overflowed.
    pub doubtful: Set,
}

/// A vertex that a job names, as at most one node has found it: a shard's position, and an index in that shard.
pub type Found = Option<(usize, u32)>;

/// One node's side of a pass. Every node must make the same calls in the same order.
pub struct Runner {
    engine: Engine,
    keeper: Arc<dyn Keeper>,
    budget: Budget,
}

impl Runner {
    /// Joins a pass of some jobs. If it resumes, its checkpoint must be of the same jobs, snapshot and width.
    pub async fn join(pass: Pass, jobs: JobsDigest) -> Result<Self, Stop> {
        let driver = Driver::new(pass.exchange, pass.workers.clone());
        let identity = Identity { snapshot: pass.snapshot, width: pass.budget.width as u64, jobs };
        let left_out = pass.budget.narrowing.left_out;
        assert!(pass.resumes || left_out == 0, "only a pass that resumes leaves jobs out");
        let checkpoints = Checkpoints::new(pass.keeper.clone(), identity, pass.cadence, left_out);
        let context = Context::new(pass.layout, pass.workers);
        let mut engine = Engine::new(context, Some(driver), checkpoints, pass.copies);
        if pass.resumes {
            engine.checkpoints.resume(&engine.context, &mut engine.channel).await?;
        }
        Ok(Self { engine, keeper: pass.keeper, budget: pass.budget })
    }

    /// The vertices that one bitmap for each of the node's shards chooses, or else all of them.
    pub fn select(&mut self, chosen: Option<&[Bitmap]>) -> Selection {
        let vertices = match chosen {
            Some(chosen) => self.engine.select(chosen),
            None => self.engine.context.vertices.clone(),
        };
        Selection(Subgraph { vertices, is_whole: chosen.is_none() })
    }

    /// No vertex at all.
    pub fn select_none(&mut self) -> Selection {
        Selection(Subgraph { vertices: Arc::new(self.engine.context.new_set()), is_whole: false })
    }

    /// Whether this is the first of the pass's nodes.
    pub fn is_first(&self) -> bool {
        self.engine.context.layout.numbering.rank() == 0
    }

    /// Tells all nodes which jobs any of them has marked, given a bit for each.
    pub async fn unite(&mut self, marked: u64) -> Result<u64, Stop> {
        Ok(self.engine.channel.reduce(&[Or(marked)]).await?[0].0)
    }

    /// Tells all nodes the address of each vertex that any of them has found, and whether it is in its selection.
    pub async fn locate(
        &mut self,
        found: &[(Found, &Selection)],
    ) -> Result<Vec<Option<(Address, bool)>>, Stop> {
        // The answers never change, so they are asked for again on resuming rather than kept in checkpoints.
        let numbering = &self.engine.context.layout.numbering;
        let encode = |&(place, Selection(subgraph)): &(Found, &Selection)| {
            let Some((position, index)) = place else { return Max(0) };
            let master = numbering.master(position, index as usize);
            Max((numbering.address(master).0 + 1) << 1 | u64::from(subgraph.vertices.contains(master)))
        };
        let decode = |Max(code): Max<u64>| (code != 0).then(|| (Address((code >> 1) - 1), code & 1 == 1));
        let codes: Vec<_> = found.iter().map(encode).collect();
        Ok(self.engine.channel.reduce(&codes).await?.into_iter().map(decode).collect())
    }

    /// Runs the program, which hands each job's answer to the keeper. `footprint` is the part of the budget that the
    /// program is known to need. Tells what the pass cost this node.
    ///
    /// # Panics
    /// If there are more than [`MOST_JOBS`].
    pub async fn run(
        self,
        program: &Program,
        jobs: Vec<JobGraph>,
        footprint: Footprint,
    ) -> Result<PassReport, Stop> {
        let mut graph = self.into_graph(jobs, footprint);
        graph.report_failures().await;
        let ending = match graph.open_jobs() {
            0 => Ok(()),
            _ => program(&mut graph).await,
        };
        let reason = match ending {
            Ok(()) => "the algorithm gave the job no output".into(),
            Err(Error::Failed(reason)) => reason,
            Err(Error::Stopped(stop)) => return Err(stop),
        };
        if graph.engine.is_replaying() {
            return Err(Stop::ForeignCheckpoint);
        }
        for job in crate::lanes::ones(graph.open_jobs()) {
            graph.fail(job, reason.clone()).await;
        }
        Ok(graph.engine.channel.cost())
    }

    pub(crate) fn into_graph(self, jobs: Vec<JobGraph>, footprint: Footprint) -> Graph {
        Graph::new(self.engine, jobs, Some(self.keeper), self.budget, footprint)
    }
}
