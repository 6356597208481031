//! The rows of the edges, of which there may be many between two vertices.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use crate::filter::{Expression, Row, Scope, Used, double};
use crate::graph::Vertex;
use crate::subgraph::{Direction, Subgraph, passing_rows};

/// The rows that pass a job's `where` and `edge_where`.
pub(crate) struct Passing {
    /// For each vertex, the rows that leave it, each as the vertex sees it.
    leaving: BTreeMap<Vertex, Vec<Row>>,
    arriving: BTreeMap<Vertex, Vec<Row>>,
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
    passing_rows(graph, |_, _| true)?.into_par_iter().map(weigh).collect()
}

impl Passing {
    /// Those of the `chosen` vertices, in a direction.
    pub fn of(graph: &Subgraph, chosen: &[bool], direction: Direction) -> Result<Self> {
        let mut passing = Self { leaving: BTreeMap::new(), arriving: BTreeMap::new() };
        let leaves = |src: Vertex| chosen[src] && direction != Direction::In;
        let arrives = |dst: Vertex| chosen[dst] && direction != Direction::Out;
        for [src, dst, number] in passing_rows(graph, |src, dst| leaves(src) || arrives(dst))? {
            if leaves(src) {
                passing.leaving.entry(src).or_default().push([src, dst, number]);
            }
            if arrives(dst) {
                passing.arriving.entry(dst).or_default().push([dst, src, number]);
            }
        }
        Ok(passing)
    }

    /// Those that leave a vertex, or else those that arrive at it.
    pub fn at(&self, vertex: Vertex, is_source: bool) -> &[Row] {
        (if is_source { &self.leaving } else { &self.arriving }).get(&vertex).map_or(&[], Vec::as_slice)
    }
}
