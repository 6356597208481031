//! The whole graph in one machine's memory.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use phantom_format::jobs::Id;
use rayon::prelude::*;

use crate::value::Value;

/// A vertex's place in the order of ids, so the smallest vertex has the smallest id.
pub(crate) type Vertex = usize;

/// A simple directed graph and its vertices' properties, at eight bytes an edge.
pub struct Graph {
    pub(crate) numbering: Numbering,
    pub(crate) successors: Adjacency,
    pub(crate) predecessors: Adjacency,
    pub(crate) columns: BTreeMap<String, Vec<Value>>,
}

impl Graph {
    /// The graph on `vertices` and every endpoint of `edges`, without repeated edges or self-loops.
    pub fn from_edges(vertices: &[i64], edges: &[(i64, i64)]) -> Self {
        let vertices: Vec<_> = vertices.iter().map(|&id| Id::Int(id)).collect();
        let edges: Vec<_> = edges.iter().map(|&(src, dst)| (Id::Int(src), Id::Int(dst))).collect();
        Self::from_ids(&vertices, &edges)
    }

    /// As [`Graph::from_edges`], for ids of either kind.
    pub fn from_ids(vertices: &[Id], edges: &[(Id, Id)]) -> Self {
        let endpoints = edges.iter().flat_map(|(src, dst)| [src, dst]);
        let ids = vertices.iter().chain(endpoints).cloned().collect();
        let numbering = Numbering::new(ids).expect("a graph listed in memory has under 2^32 vertices");
        let edges = edges.iter().map(|(src, dst)| numbering.edge(src, dst)).collect();
        Self::new(numbering, edges)
    }

    pub(crate) fn new(numbering: Numbering, mut edges: Vec<Edge>) -> Self {
        edges.retain(|edge| edge.src() != edge.dst());
        edges.par_sort_unstable();
        edges.dedup();
        let successors = Adjacency::from_sorted(numbering.len(), &edges);

        edges.par_iter_mut().for_each(|edge| *edge = Edge::new(edge.dst(), edge.src()));
        edges.par_sort_unstable();
        let predecessors = Adjacency::from_sorted(numbering.len(), &edges);

        Self { numbering, successors, predecessors, columns: BTreeMap::new() }
    }

    /// Adds a property that filters can name.
    pub fn with_column(mut self, name: &str, value: impl Fn(&Id) -> Value) -> Self {
        self.columns.insert(name.to_owned(), self.ids().iter().map(value).collect());
        self
    }

    /// Every vertex's id, ascending.
    pub fn ids(&self) -> &[Id] {
        &self.numbering.ids
    }

    /// How many distinct edges there are, self-loops apart.
    pub fn edge_count(&self) -> usize {
        self.successors.targets.len()
    }
}

/// The two-way map between ids and vertices.
pub(crate) struct Numbering {
    ids: Vec<Id>,
    vertices: HashMap<Id, u32>,
}

impl Numbering {
    /// Numbers `ids`, which may repeat.
    pub fn new(mut ids: Vec<Id>) -> Result<Self> {
        ids.par_sort_unstable();
        ids.dedup();
        ensure!(ids.len() < u32::MAX as usize, "{} vertices are too many for the reference", ids.len());
        let vertices = ids.iter().cloned().zip(0..).collect();
        Ok(Self { ids, vertices })
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// The vertex of an id that is known to be in the graph.
    pub fn vertex(&self, id: &Id) -> Vertex {
        self.vertices[id] as Vertex
    }

    pub fn find(&self, id: &Id) -> Option<Vertex> {
        self.vertices.get(id).map(|&vertex| vertex as Vertex)
    }

    /// The edge between two ids that are known to be in the graph.
    pub fn edge(&self, src: &Id, dst: &Id) -> Edge {
        Edge::new(self.vertices[src], self.vertices[dst])
    }
}

/// Source and destination in one word, which sorts by source first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Edge(u64);

impl Edge {
    fn new(src: u32, dst: u32) -> Self {
        Self(u64::from(src) << 32 | u64::from(dst))
    }

    fn src(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn dst(self) -> u32 {
        self.0 as u32
    }
}

/// Compressed sparse rows.
#[derive(Hash)]
pub(crate) struct Adjacency {
    starts: Vec<usize>,
    targets: Vec<u32>,
}

impl Adjacency {
    fn from_sorted(vertices: usize, edges: &[Edge]) -> Self {
        let start = |vertex| edges.partition_point(|edge| (edge.src() as Vertex) < vertex);
        Self {
            starts: (0..=vertices).into_par_iter().map(start).collect(),
            targets: edges.par_iter().map(|edge| edge.dst()).collect(),
        }
    }

    /// The vertices next to `vertex`, ascending.
    pub fn of(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.targets[self.starts[vertex]..self.starts[vertex + 1]].iter().map(|&target| target as Vertex)
    }
}
