//! Breadth-first search: each vertex's distance from the nearest source, and with `paths` its parent.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use rayon::prelude::*;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::{Direction, Subgraph};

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

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    let Parameters { direction, .. } = parameters;
    let sources = graph.sources(&parameters.sources)?;
    let max_depth = parameters.max_depth.unwrap_or(u64::MAX);
    let mut goes_on = graph.stops.clone().unwrap_or_else(|| graph.array(Some(false)));
    goes_on.iter_mut().for_each(|verdict| *verdict = verdict.map(|stops| !stops));
    sources.iter().for_each(|&source| goes_on[source] = Some(true));
    let next = |v: Vertex| (goes_on[v] == Some(true)).then(|| graph.next(v, direction)).into_iter().flatten();
    let (levels, distance) = search(graph, sources, max_depth, next);
    let is_in_doubt = |&v: &Vertex| goes_on[v].is_none() && u64::from(distance[v]) < max_depth;
    ensure!(!levels.iter().flatten().any(is_in_doubt), "`stop_where` overflows at a vertex that is reached");
    let parents = parameters.paths.then(|| {
        let mut parent = graph.array(None);
        for &v in levels[1..].iter().flatten() {
            let is_nearer = |&u: &Vertex| distance[u] == distance[v] - 1 && goes_on[u] == Some(true);
            parent[v] = graph.next(v, direction.reversed()).filter(is_nearer).min();
        }
        ("parent", Values::LabelsOrNulls(parent))
    });
    let columns = [("distance", Values::Counts(distance))].into_iter().chain(parents);
    Ok(super::answer(graph, levels.into_iter().flatten(), columns))
}

/// The vertices at each distance, nearest first, and every vertex's distance.
pub fn search<Next: Iterator<Item = Vertex>>(
    graph: &Subgraph,
    sources: Vec<Vertex>,
    max_depth: u64,
    next: impl Fn(Vertex) -> Next + Sync,
) -> (Vec<Vec<Vertex>>, Vec<u32>) {
    let distance: Vec<_> = graph.selected.iter().map(|_| AtomicU32::new(UNREACHED)).collect();
    sources.iter().for_each(|&source| distance[source].store(0, Relaxed));
    let mut levels = vec![sources];
    while let Some(last) = levels.last().filter(|last| !last.is_empty() && levels.len() as u64 <= max_depth) {
        let depth = levels.len() as u32;
        // Of all the threads that reach a vertex, the swap tells exactly one that it was the first.
        let is_first_visit = |&w: &Vertex| {
            distance[w].load(Relaxed) == UNREACHED && distance[w].swap(depth, Relaxed) == UNREACHED
        };
        levels.push(in_parallel(last).flat_map_iter(|&v| next(v).filter(is_first_visit)).collect());
    }
    (levels, distance.into_iter().map(AtomicU32::into_inner).collect())
}

/// The vertices of a level. A short level stays on its thread, since a deep search has very many of them.
pub fn in_parallel(level: &[Vertex]) -> impl IndexedParallelIterator<Item = &Vertex> {
    level.par_iter().with_min_len(256)
}
