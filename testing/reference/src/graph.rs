//! The whole graph in one machine's memory.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use phantom_format::jobs::Id;
use rayon::prelude::*;

use crate::numbering::Numbering;
pub(crate) use crate::numbering::Vertex;
use crate::property::Property;
use crate::value::Value;

/// A simple directed graph and its vertices' properties, at eight bytes an edge.
pub struct Graph {
    pub(crate) numbering: Numbering,
    pub(crate) successors: Adjacency,
    pub(crate) predecessors: Adjacency,
    pub(crate) columns: BTreeMap<String, Property>,
    /// By row, if any are kept.
    pub(crate) edge_columns: BTreeMap<String, Property>,
    /// The source and the target of each row. Without edge columns, it is filled in when it is first asked for.
    pub(crate) rows: OnceLock<Vec<[u32; 2]>>,
    /// Whether some rows of its input are repeats or self-loops.
    pub(crate) has_more_rows_than_edges: bool,
    /// Whether it has only the vertices that one filter keeps.
    pub(crate) is_partial: bool,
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
        let edges = edges
            .iter()
            .map(|(src, dst)| Edge::new(numbering.vertex(src) as u32, numbering.vertex(dst) as u32))
            .collect();
        Self::new(numbering, edges)
    }

    pub(crate) fn new(numbering: Numbering, edges: Vec<Edge>) -> Self {
        let rows = edges.len();
        let [successors, predecessors] = Adjacency::both_ways(numbering.len(), edges);
        Self {
            has_more_rows_than_edges: rows > successors.targets.len(),
            numbering,
            successors,
            predecessors,
            columns: BTreeMap::new(),
            edge_columns: BTreeMap::new(),
            rows: OnceLock::new(),
            is_partial: false,
        }
    }

    /// Whether some rows of its input are not kept.
    pub(crate) fn lacks_rows(&self) -> bool {
        self.edge_columns.is_empty() && self.has_more_rows_than_edges
    }

    /// The source and the target of each row.
    pub(crate) fn row_ends(&self) -> &[[u32; 2]] {
        let edges_of = |v| self.successors.of(v).map(move |w| [v as u32, w as u32]);
        self.rows.get_or_init(|| (0..self.ids().len()).flat_map(edges_of).collect())
    }

    /// Adds a property that filters can name.
    pub fn with_column(mut self, name: &str, value: impl Fn(&Id) -> Value) -> Self {
        self.columns.insert(name.to_owned(), Property::of_each(self.ids().iter().map(value).collect()));
        self
    }

    /// Gives a graph with integer ids its rows: each one's ends, and its values in the edge columns with these `names`.
    pub fn with_rows<const N: usize>(mut self, names: [&str; N], rows: &[([i64; 2], [i64; N])]) -> Self {
        let number = |id: i64| self.numbering.vertex(&Id::Int(id)) as u32;
        self.rows = Vec::from_iter(rows.iter().map(|(ends, _)| ends.map(number))).into();
        let column =
            |at: usize| Property::of_each(rows.iter().map(|(_, values)| Value::Int(values[at])).collect());
        self.edge_columns = (0..N).map(|at| (names[at].to_owned(), column(at))).collect();
        self
    }

    /// Every vertex's id, ascending.
    pub fn ids(&self) -> &[Id] {
        self.numbering.ids()
    }

    /// How many distinct edges there are, self-loops apart.
    pub fn edge_count(&self) -> usize {
        self.successors.targets.len()
    }
}

/// Source and destination in one word, which sorts by source first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Edge(u64);

impl Edge {
    pub fn new(src: u32, dst: u32) -> Self {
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
    /// The successors and the predecessors, without repeated edges or self-loops.
    pub fn both_ways(vertices: usize, mut edges: Vec<Edge>) -> [Self; 2] {
        edges.retain(|edge| edge.src() != edge.dst());
        edges.par_sort_unstable();
        edges.dedup();
        let successors = Self::from_sorted(vertices, &edges);
        drop(edges);
        let predecessors = successors.reversed();
        [successors, predecessors]
    }

    fn from_sorted(vertices: usize, edges: &[Edge]) -> Self {
        let start = |vertex| edges.partition_point(|edge| (edge.src() as Vertex) < vertex);
        Self {
            starts: (0..=vertices).into_par_iter().map(start).collect(),
            targets: edges.par_iter().map(|edge| edge.dst()).collect(),
        }
    }

    /// The same edges, from their other ends. They are sorted in slices by those ends, so that only one slice at a
    /// time takes eight bytes an edge.
    fn reversed(&self) -> Self {
        const SLICES: usize = 8;
        let vertices = self.starts.len() - 1;
        let mut reversed = Self { starts: vec![0], targets: Vec::with_capacity(self.targets.len()) };
        for slice in 0..SLICES {
            let ends = &(vertices * slice / SLICES..vertices * (slice + 1) / SLICES);
            let reverse_row = |src: Vertex| {
                self.of(src)
                    .filter(|dst| ends.contains(dst))
                    .map(move |dst| Edge::new(dst as u32, src as u32))
            };
            let mut edges: Vec<_> = (0..vertices).into_par_iter().flat_map_iter(reverse_row).collect();
            edges.par_sort_unstable();
            let before = reversed.targets.len();
            let row_end = |vertex| before + edges.partition_point(|edge| edge.src() as Vertex <= vertex);
            reversed.starts.par_extend(ends.clone().into_par_iter().map(row_end));
            reversed.targets.par_extend(edges.par_iter().map(|edge| edge.dst()));
        }
        reversed
    }

    /// The vertices next to `vertex`, ascending.
    pub fn of(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.targets[self.starts[vertex]..self.starts[vertex + 1]].iter().map(|&target| target as Vertex)
    }
}
