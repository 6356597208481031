//! Betweenness: Brandes' dependencies (2001), summed over the sources.

use std::num::NonZeroUsize;

use anyhow::{Result, bail};
use itertools::Itertools;
use phantom_format::jobs::Id;
use serde::Deserialize;

use super::bfs;
use super::wide::Wide;
use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    sources: Option<Vec<Id>>,
    samples: Option<NonZeroUsize>,
    /// Wide enough for a seed written as signed or as unsigned.
    seed: Option<i128>,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    let sources = match parameters {
        Parameters { sources: Some(ids), samples: None, seed: None } => graph.sources(&ids)?,
        Parameters { sources: None, samples: Some(n), seed } => {
            sample(graph, n.get(), seed.unwrap_or(0) as u64)
        }
        _ => bail!("betweenness takes `sources`, or `samples` and `seed`"),
    };
    let mut score = graph.array(0.0);
    for source in sources {
        add_dependencies(graph, source, &mut score);
    }
    Ok(super::answer(graph, graph.vertices(), [("score", Values::Reals { values: score, floor: 1.0 })]))
}

/// Adds each vertex's dependency on `source` to its score: shortest paths are counted in the order of a
/// breadth-first search, and dependencies are accumulated in the reverse order.
fn add_dependencies(graph: &Subgraph, source: Vertex, score: &mut [f64]) {
    let (order, distance) = bfs::search(graph, vec![source], u64::MAX, |v| graph.successors(v));
    let distance = &distance;
    let children = |v: Vertex| graph.successors(v).filter(move |&w| distance[w] == distance[v] + 1);

    let mut paths = graph.array(Wide::ZERO);
    paths[source] = Wide::ONE;
    for &v in &order {
        for w in children(v) {
            paths[w] = paths[w] + paths[v];
        }
    }

    let mut dependency = graph.array(0.0);
    for &v in order[1..].iter().rev() {
        dependency[v] = children(v).map(|w| paths[v].fraction_of(paths[w]) * (1.0 + dependency[w])).sum();
        score[v] += dependency[v];
    }
}

/// The vertices with the smallest hash of the seed and the id. A string id is hashed as its rank in
/// byte order.
fn sample(graph: &Subgraph, count: usize, seed: u64) -> Vec<Vertex> {
    let hash = |v: Vertex| match graph.graph.ids()[v] {
        Id::Int(id) => splitmix64(splitmix64(seed) ^ id as u64),
        Id::Text(_) => splitmix64(splitmix64(seed) ^ v as u64),
    };
    let count = count.min(graph.vertices().count());
    graph.vertices().map(|v| (hash(v), v)).k_smallest(count).map(|(_, v)| v).collect()
}

fn splitmix64(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
