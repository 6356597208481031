//! The subgraph that a job's `where` and `edge_where` leave.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use phantom_format::jobs::{Id, Job};
use rayon::prelude::*;
use serde::Deserialize;

use crate::filter;
use crate::graph::{Adjacency, Edge, Graph, Vertex};
use crate::rows::passing_rows;
use crate::uses::Used;

/// Which way a job follows the edges.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Direction {
    #[default]
    Out,
    In,
    Both,
}

impl Direction {
    pub fn reversed(self) -> Self {
        match self {
            Self::Out => Self::In,
            Self::In => Self::Out,
            Self::Both => Self::Both,
        }
    }
}

/// A view of a graph that hides the vertices filtered out, and their edges.
pub(crate) struct Subgraph<'g> {
    pub graph: &'g Graph,
    pub selected: Vec<bool>,
    /// What its `stop_where` says of each vertex, if it has one. There is no verdict where that overflows.
    pub stops: Option<Vec<Option<bool>>>,
    pub edge_where: Option<String>,
    /// The successors and the predecessors by the rows that pass that.
    passing: Option<[Adjacency; 2]>,
}

impl<'g> Subgraph<'g> {
    /// A job's graph, and the job with any `sources_where` spelled out as `sources`, less any that it skips. If none is left, the result must
    /// have no rows, so the graph is the empty one.
    pub fn of(graph: &'g Graph, job: &Job, used: &Used) -> Result<(Self, Job)> {
        ensure!(job.sources.as_ref().is_none_or(|ids| !ids.is_empty()), "`sources` is empty");
        let selected = match &job.filter {
            Some(filter) => filter::select_using(graph, used, filter, |_| true)?,
            None => vec![true; graph.ids().len()],
        };
        let stops =
            job.stop_where.as_ref().map(|filter| filter::verdicts(graph, used, filter)).transpose()?;
        ensure!(
            stops.is_none() || ["bfs", "temporal_reach"].contains(&job.algorithm.as_str()),
            "only a search takes `stop_where`"
        );
        let mut subgraph = Self { graph, selected, stops, edge_where: job.edge_where.clone(), passing: None };
        let mut job = job.clone();
        if let Some(filter) = job.sources_where.take() {
            ensure!(job.sources.is_none(), "the job has both `sources` and `sources_where`");
            let is_picked = filter::select_using(graph, used, &filter, |v| subgraph.contains(v))?;
            let sources: Vec<_> =
                subgraph.vertices().filter(|&v| is_picked[v]).map(|v| graph.ids()[v].clone()).collect();
            job.sources = Some(sources.into());
        }
        if job.skips_missing_sources() {
            let is_present = |id: &&Id| graph.numbering.find(id).is_some_and(|v| subgraph.contains(v));
            job.sources = job.sources.map(|ids| ids.iter().filter(is_present).cloned().collect());
        }
        if job.sources.as_ref().is_some_and(|ids| ids.is_empty()) {
            subgraph.selected.fill(false);
        }
        if job.edge_where.is_some() {
            let edge = |[src, dst, _]: [usize; 3]| Edge::new(src as u32, dst as u32);
            let edges = passing_rows(&subgraph)?.into_iter().map(edge).collect();
            subgraph.passing = Some(Adjacency::both_ways(graph.ids().len(), edges));
        }
        Ok((subgraph, job))
    }

    /// The successors and the predecessors, among which may be vertices that are filtered out.
    pub fn adjacency(&self) -> [&Adjacency; 2] {
        self.passing.as_ref().map_or([&self.graph.successors, &self.graph.predecessors], <[_; 2]>::each_ref)
    }

    /// One `value` for each vertex of the whole graph.
    pub fn array<T: Clone>(&self, value: T) -> Vec<T> {
        vec![value; self.selected.len()]
    }

    /// The `value` of each vertex that is selected, and `otherwise` for each other vertex of the whole graph.
    pub fn map<T: Copy + Send + Sync>(&self, otherwise: T, value: impl Fn(Vertex) -> T + Sync) -> Vec<T> {
        let each = |v| if self.contains(v) { value(v) } else { otherwise };
        (0..self.selected.len()).into_par_iter().with_min_len(256).map(each).collect()
    }

    pub fn contains(&self, vertex: Vertex) -> bool {
        self.selected[vertex]
    }

    pub fn vertices(&self) -> impl Iterator<Item = Vertex> {
        (0..self.selected.len()).filter(|&vertex| self.contains(vertex))
    }

    pub fn successors(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.adjacency()[0].of(vertex).filter(|&other| self.contains(other))
    }

    pub fn predecessors(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.adjacency()[1].of(vertex).filter(|&other| self.contains(other))
    }

    /// The neighbours in the simple undirected graph: a pair linked both ways counts once.
    pub fn neighbours(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.successors(vertex).merge(self.predecessors(vertex)).dedup()
    }

    /// The vertices that edges lead to in a direction, each once.
    pub fn next(&self, vertex: Vertex, direction: Direction) -> impl Iterator<Item = Vertex> {
        let successors = (direction != Direction::In).then(|| self.successors(vertex));
        let predecessors = (direction != Direction::Out).then(|| self.predecessors(vertex));
        successors.into_iter().flatten().merge(predecessors.into_iter().flatten()).dedup()
    }

    /// The distinct vertices that `ids` name.
    pub fn sources(&self, ids: &[Id]) -> Result<Vec<Vertex>> {
        let find = |id| {
            let vertex = self.graph.numbering.find(id).with_context(|| format!("source {id} is unknown"))?;
            ensure!(self.contains(vertex), "source {id} is filtered out");
            Ok(vertex)
        };
        ids.iter().unique().map(find).collect()
    }
}
