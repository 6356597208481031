//! What makes communities right where no one answer is: each is connected and is named by its smallest id, and their
//! modularity is near that of the reference's, or above it.

use anyhow::{Result, ensure};
use itertools::Itertools;

use crate::graph::{Graph, Vertex};

/// How far below the reference's modularity a result's may be.
const TOLERANCE: f64 = 0.01;

/// Checks the labels that a result has `found` for the vertices that are `present`.
pub(crate) fn check(
    graph: &Graph,
    present: &[bool],
    found: &[Vertex],
    reference: &[Vertex],
    resolution: f64,
) -> Result<()> {
    let ids = graph.ids();
    let parts = connected_parts(graph, present, found);
    for v in (0..present.len()).filter(|&v| present[v]) {
        ensure!(
            found[v] == parts[v],
            "vertex {} is in community {}, but the smallest id that it is connected to within that is {}",
            ids[v],
            ids[found[v]],
            ids[parts[v]]
        );
    }
    let [found, reference] = [found, reference].map(|labels| modularity(graph, present, labels, resolution));
    ensure!(
        found >= reference - TOLERANCE,
        "its modularity is {found:.4}, and the reference's {reference:.4}"
    );
    Ok(())
}

/// For each vertex, the smallest that a path joins it to among those with its label.
pub(crate) fn connected_parts(graph: &Graph, present: &[bool], labels: &[Vertex]) -> Vec<Vertex> {
    let mut parts = vec![None; present.len()];
    for first in 0..present.len() {
        if parts[first].is_some() {
            continue;
        }
        parts[first] = Some(first);
        let mut unvisited = Vec::from_iter(present[first].then_some(first));
        while let Some(v) = unvisited.pop() {
            for w in neighbours(graph, present, v) {
                if labels[w] == labels[v] && parts[w].is_none() {
                    parts[w] = Some(first);
                    unvisited.push(w);
                }
            }
        }
    }
    parts.into_iter().flatten().collect()
}

/// On the simple undirected graph. It is 0 if that has no edge.
fn modularity(graph: &Graph, present: &[bool], labels: &[Vertex], resolution: f64) -> f64 {
    let mut volumes = vec![0.0; present.len()];
    let mut inside = 0.0;
    for v in (0..present.len()).filter(|&v| present[v]) {
        for w in neighbours(graph, present, v) {
            volumes[labels[v]] += 1.0;
            inside += f64::from(labels[v] == labels[w]);
        }
    }
    let total = volumes.iter().sum::<f64>().max(1.0);
    inside / total - resolution * volumes.iter().map(|volume| (volume / total).powi(2)).sum::<f64>()
}

fn neighbours(graph: &Graph, present: &[bool], v: Vertex) -> impl Iterator<Item = Vertex> {
    graph.successors.of(v).merge(graph.predecessors.of(v)).dedup().filter(|&w| present[w])
}
