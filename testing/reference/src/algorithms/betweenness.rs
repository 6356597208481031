//! Betweenness: Brandes' dependencies (2001), summed over the sources.

use std::num::NonZeroUsize;

use anyhow::{Result, bail};
use itertools::Itertools;
use phantom_format::jobs::Id;
use rayon::prelude::*;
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
            // Ranks in byte order are among all the snapshot's ids, which is more than a subgraph knows.
            let takes_all = graph.vertices().count() <= n.get();
            if graph.graph.is_partial && !takes_all && matches!(graph.graph.ids().first(), Some(Id::Text(_)))
            {
                bail!(
                    "--subgraph cannot tell which string ids were sampled; check without it, or give the \
                     sources that `phantom report` lists as the job's `sources`"
                );
            }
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

/// Adds each vertex's dependency on `source` to its score: shortest paths are counted level by level of a
/// breadth-first search, and dependencies are accumulated in the reverse order.
fn add_dependencies(graph: &Subgraph, source: Vertex, score: &mut [f64]) {
    let (levels, distance) = bfs::search(graph, vec![source], u64::MAX, |v| graph.successors(v));
    let distance = &distance;
    // A vertex that is filtered out has no distance, so it is nobody's parent or child.
    let parents = |w: Vertex| graph.adjacency()[1].of(w).filter(move |&v| distance[v] == distance[w] - 1);
    let children = |v: Vertex| graph.adjacency()[0].of(v).filter(move |&w| distance[w] == distance[v] + 1);

    let mut paths = graph.array(Wide::ZERO);
    paths[source] = Wide::ONE;
    for level in &levels[1..] {
        set_each(level, &mut paths, |w, paths| parents(w).fold(Wide::ZERO, |sum, v| sum + paths[v]));
    }

    let mut dependency = graph.array(0.0);
    for level in levels[1..].iter().rev() {
        set_each(level, &mut dependency, |v, dependency| {
            children(v).map(|w| paths[v].fraction_of(paths[w]) * (1.0 + dependency[w])).sum()
        });
        level.iter().for_each(|&v| score[v] += dependency[v]);
    }
}

/// Sets `array[v]` for each vertex of a level, to a `value` that depends only on other levels.
fn set_each<T: Send + Sync>(level: &[Vertex], array: &mut [T], value: impl Fn(Vertex, &[T]) -> T + Sync) {
    for vertices in level.chunks(1 << 20) {
        let values: Vec<T> = bfs::in_parallel(vertices).map(|&v| value(v, array)).collect();
        vertices.iter().zip(values).for_each(|(&v, value)| array[v] = value);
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

pub fn splitmix64(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
