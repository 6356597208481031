//! The rows of the edges, of which there may be many between two vertices.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use crate::filter::{Expression, Row, Scope, double};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;
use crate::uses::Used;

/// The rows that pass a job's `where` and `edge_where`.
pub(crate) struct Passing {
    /// For each vertex, the rows that leave it, each as the vertex sees it.
    leaving: BTreeMap<Vertex, Vec<Row>>,
    arriving: BTreeMap<Vertex, Vec<Row>>,
}

/// The rows that pass a job's `where` and `edge_where`, each as its source sees it.
pub(crate) fn passing_rows(graph: &Subgraph) -> Result<Vec<Row>> {
    let unused = Used::default();
    let filter = graph
        .edge_where
        .as_ref()
        .map(|text| Expression::parse(graph.graph, &unused, text, Scope::Row))
        .transpose()?;
    let passes = |(number, &[src, dst]): (usize, &[u32; 2])| {
        let row = [src as Vertex, dst as Vertex, number];
        let verdict = match &filter {
            _ if src == dst || !graph.contains(row[0]) || !graph.contains(row[1]) => Some(false),
            Some(filter) => filter.verdict(row)?,
            None => Some(true),
        };
        ensure!(verdict.is_some(), "`edge_where` overflows");
        Ok((verdict == Some(true)).then_some(row))
    };
    graph.graph.row_ends().par_iter().enumerate().map(passes).filter_map(Result::transpose).collect()
}

/// The source, the target and the weight of each of those.
pub(crate) fn weighted_rows(graph: &Subgraph, weight: &str) -> Result<Vec<(Vertex, Vertex, f64)>> {
    let unused = Used::default();
    let weight = Expression::parse(graph.graph, &unused, weight, Scope::Row)?;
    let weigh = |row: Row| {
        let weight = double(&weight.value(row)?)?;
        ensure!(weight >= 0.0 && weight.is_finite(), "a row weighs {weight}");
        Ok((row[0], row[1], weight))
    };
    passing_rows(graph)?.into_par_iter().map(weigh).collect()
}

impl Passing {
    pub fn of(graph: &Subgraph) -> Result<Self> {
        let mut passing = Self { leaving: BTreeMap::new(), arriving: BTreeMap::new() };
        for [src, dst, number] in passing_rows(graph)? {
            passing.leaving.entry(src).or_default().push([src, dst, number]);
            passing.arriving.entry(dst).or_default().push([dst, src, number]);
        }
        Ok(passing)
    }

    /// Those that leave a vertex, or else those that arrive at it.
    pub fn at(&self, vertex: Vertex, is_source: bool) -> &[Row] {
        (if is_source { &self.leaving } else { &self.arriving }).get(&vertex).map_or(&[], Vec::as_slice)
    }
}
