//! The subgraph that a job's `where` induces.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use phantom_format::jobs::{Id, Job};
use rayon::prelude::*;

use crate::filter;
use crate::graph::{Graph, Vertex};
use crate::uses::Used;

/// A view of a graph that hides the vertices filtered out, and their edges.
pub(crate) struct Subgraph<'g> {
    pub graph: &'g Graph,
    pub selected: Vec<bool>,
}

impl<'g> Subgraph<'g> {
    /// A job's graph, and the job with any `sources_where` spelled out as `sources`. If that picks none, the result must
    /// have no rows, so the graph is the empty one.
    pub fn of(graph: &'g Graph, job: &Job, used: &Used) -> Result<(Self, Job)> {
        ensure!(job.sources.as_ref().is_none_or(|ids| !ids.is_empty()), "`sources` is empty");
        let selected = match &job.filter {
            Some(filter) => filter::select_using(graph, used, filter)?,
            None => vec![true; graph.ids().len()],
        };
        let mut subgraph = Self { graph, selected };
        let mut job = job.clone();
        if let Some(filter) = job.sources_where.take() {
            ensure!(job.sources.is_none(), "the job has both `sources` and `sources_where`");
            let is_picked = filter::select_using(graph, used, &filter)?;
            let sources: Vec<_> =
                subgraph.vertices().filter(|&v| is_picked[v]).map(|v| graph.ids()[v].clone()).collect();
            if sources.is_empty() {
                subgraph.selected.fill(false);
            }
            job.sources = Some(sources.into());
        }
        Ok((subgraph, job))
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
        self.graph.successors.of(vertex).filter(|&other| self.contains(other))
    }

    pub fn predecessors(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.graph.predecessors.of(vertex).filter(|&other| self.contains(other))
    }

    /// The neighbours in the simple undirected graph: a pair linked both ways counts once.
    pub fn neighbours(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.successors(vertex).merge(self.predecessors(vertex)).dedup()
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
