//! The subgraph that a job's `where`, `edge_where` and `isolated` leave.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use phantom_format::jobs::{Id, Job};
use rayon::prelude::*;
use serde::Deserialize;

use crate::filter::{self, Expression, Row, Scope, Used};
use crate::graph::{Adjacency, Edge, Graph, Vertex};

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
    /// Whether a self-loop may pass.
    counts_loops: bool,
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
        let counts_loops = match job.algorithm.as_str() {
            "aggregate" => job.params.get("over").is_none_or(|over| over != "neighbours"),
            algorithm => ["degree", "rows"].contains(&algorithm),
        };
        let mut subgraph =
            Self { graph, selected, stops, counts_loops, edge_where: job.edge_where.clone(), passing: None };
        let mut job = job.clone();
        // Those two read the rows themselves, and with sources only some rows may fail them.
        let reads_few_rows = job.has_sources() && ["aggregate", "degree"].contains(&job.algorithm.as_str());
        if job.drops_isolated() {
            let mut matters = subgraph.array(!reads_few_rows);
            if reads_few_rows {
                job.sources
                    .iter()
                    .flatten()
                    .flat_map(|id| graph.numbering.find(id))
                    .for_each(|v| matters[v] = true);
                if let Some(filter) = &job.sources_where {
                    matters = filter::verdicts(graph, used, filter)?
                        .into_iter()
                        .map(|it| it != Some(false))
                        .collect();
                }
            }
            let mut has_row = subgraph.array(false);
            for [src, dst, _] in passing_rows(&subgraph, |src, dst| matters[src] || matters[dst])? {
                has_row[src] = true;
                has_row[dst] = true;
            }
            subgraph.selected = subgraph.map(false, |v| has_row[v] || !matters[v]);
        }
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
        if job.edge_where.is_some() && !reads_few_rows {
            let edge = |[src, dst, _]: [usize; 3]| Edge::new(src as u32, dst as u32);
            let edges = passing_rows(&subgraph, |_, _| true)?.into_iter().map(edge).collect();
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

    /// For each vertex of the whole graph, whether it is among some sources, or without any whether it is selected.
    pub fn chosen(&self, sources: Option<&[Id]>) -> Result<Vec<bool>> {
        let Some(sources) = sources else { return Ok(self.selected.clone()) };
        let mut chosen = self.array(false);
        self.sources(sources)?.into_iter().for_each(|vertex| chosen[vertex] = true);
        Ok(chosen)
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

/// The rows that pass a job's `where` and `edge_where`, each as its source sees it. Only those are looked at whose two
/// ends `are_read`.
pub(crate) fn passing_rows(
    graph: &Subgraph,
    are_read: impl Fn(Vertex, Vertex) -> bool + Sync,
) -> Result<Vec<Row>> {
    let unused = Used::default();
    let filter = graph
        .edge_where
        .as_ref()
        .map(|text| Expression::parse(graph.graph, &unused, text, Scope::Row))
        .transpose()?;
    let passes = |(number, &[src, dst]): (usize, &[u32; 2])| {
        let row = [src as Vertex, dst as Vertex, number];
        let verdict = match &filter {
            _ if src == dst && !graph.counts_loops => Some(false),
            _ if !graph.contains(row[0]) || !graph.contains(row[1]) => Some(false),
            _ if !are_read(row[0], row[1]) => Some(false),
            Some(filter) => filter.verdict(row)?,
            None => Some(true),
        };
        ensure!(verdict.is_some(), "`edge_where` overflows");
        Ok((verdict == Some(true)).then_some(row))
    };
    graph.graph.row_ends().par_iter().enumerate().map(passes).filter_map(Result::transpose).collect()
}
