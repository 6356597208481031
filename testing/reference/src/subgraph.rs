//! The subgraph that a job's `where` induces.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use phantom_format::jobs::Id;

use crate::filter;
use crate::graph::{Graph, Vertex};

/// A view of a graph that hides the vertices filtered out, and their edges.
pub(crate) struct Subgraph<'g> {
    pub graph: &'g Graph,
    pub selected: Vec<bool>,
}

impl<'g> Subgraph<'g> {
    pub fn new(graph: &'g Graph, filter: Option<&str>) -> Result<Self> {
        let selected = match filter {
            Some(filter) => filter::select(graph, filter)?,
            None => vec![true; graph.ids().len()],
        };
        Ok(Self { graph, selected })
    }

    /// One `value` for each vertex of the whole graph.
    pub fn array<T: Clone>(&self, value: T) -> Vec<T> {
        vec![value; self.selected.len()]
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
        ensure!(!ids.is_empty(), "`sources` is empty");
        let find = |id| {
            let vertex = self.graph.numbering.find(id).with_context(|| format!("source {id} is unknown"))?;
            ensure!(self.contains(vertex), "source {id} is filtered out");
            Ok(vertex)
        };
        ids.iter().unique().map(find).collect()
    }
}
