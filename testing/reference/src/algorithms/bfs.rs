//! Breadth-first search: each vertex's distance from the nearest source, and with `paths` its parent.

use anyhow::Result;
use phantom_format::jobs::Id;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

const UNREACHED: u32 = u32::MAX;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    sources: Vec<Id>,
    max_depth: Option<u64>,
    #[serde(default)]
    direction: Direction,
    #[serde(default)]
    paths: bool,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    #[default]
    Out,
    In,
    Both,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    let sources = graph.sources(&parameters.sources)?;
    let max_depth = parameters.max_depth.unwrap_or(u64::MAX);
    let (order, distance) = match parameters.direction {
        Direction::Out => search(graph, sources, max_depth, |v| graph.successors(v)),
        Direction::In => search(graph, sources, max_depth, |v| graph.predecessors(v)),
        Direction::Both => search(graph, sources, max_depth, |v| graph.neighbours(v)),
    };
    let parents = parameters.paths.then(|| {
        let mut parent = graph.array(None);
        for &v in order.iter().filter(|&&v| distance[v] > 0) {
            let is_nearer = |&u: &Vertex| distance[u] == distance[v] - 1;
            parent[v] = match parameters.direction {
                Direction::Out => graph.predecessors(v).filter(is_nearer).min(),
                Direction::In => graph.successors(v).filter(is_nearer).min(),
                Direction::Both => graph.neighbours(v).filter(is_nearer).min(),
            };
        }
        ("parent", Values::LabelsOrNulls(parent))
    });
    let columns = [("distance", Values::Counts(distance))].into_iter().chain(parents);
    Ok(super::answer(graph, order.into_iter(), columns))
}

/// The vertices reached, nearest first, and every vertex's distance.
pub fn search<Next: Iterator<Item = Vertex>>(
    graph: &Subgraph,
    sources: Vec<Vertex>,
    max_depth: u64,
    next: impl Fn(Vertex) -> Next,
) -> (Vec<Vertex>, Vec<u32>) {
    let mut distance = graph.array(UNREACHED);
    sources.iter().for_each(|&source| distance[source] = 0);
    let mut queue = sources;
    let mut head = 0;
    while let Some(&v) = queue.get(head).filter(|&&v| u64::from(distance[v]) < max_depth) {
        head += 1;
        next(v).for_each(|w| {
            if distance[w] == UNREACHED {
                distance[w] = distance[v] + 1;
                queue.push(w);
            }
        });
    }
    (queue, distance)
}
