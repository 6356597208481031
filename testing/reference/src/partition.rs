//! What makes communities right where no one answer is: each is connected and is named by its smallest id, and their
//! modularity is near that of the reference's, or above it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use crate::graph::{Graph, Vertex};

/// How far below the reference's modularity a result's may be.
const TOLERANCE: f64 = 0.01;

/// For each node, the nodes next to it and the weights of those links. One to itself has twice the weight inside it.
pub(crate) type Links = Vec<Vec<(usize, f64)>>;

/// Checks the labels that a result has `found` for the vertices that are `present`.
pub(crate) fn check(
    graph: &Graph,
    links: &Links,
    present: &[bool],
    found: &[Vertex],
    reference: &[Vertex],
    resolution: f64,
) -> Result<()> {
    let ids = graph.ids();
    let parts = connected_parts(links, found);
    for v in (0..present.len()).filter(|&v| present[v]) {
        ensure!(
            found[v] == parts[v],
            "vertex {} is in community {}, but the smallest id that it is connected to within that is {}",
            ids[v],
            ids[found[v]],
            ids[parts[v]]
        );
    }
    let [found, reference] = [found, reference].map(|labels| modularity(links, labels, resolution));
    ensure!(
        found >= reference - TOLERANCE,
        "its modularity is {found:.4}, and the reference's {reference:.4}"
    );
    Ok(())
}

/// For each vertex, the smallest that a path joins it to among those with its label.
pub(crate) fn connected_parts(links: &Links, labels: &[impl PartialEq]) -> Vec<Vertex> {
    let mut parts = vec![None; links.len()];
    for first in 0..links.len() {
        if parts[first].is_some() {
            continue;
        }
        parts[first] = Some(first);
        let mut unvisited = vec![first];
        while let Some(v) = unvisited.pop() {
            for &(w, _) in &links[v] {
                if labels[w] == labels[v] && parts[w].is_none() {
                    parts[w] = Some(first);
                    unvisited.push(w);
                }
            }
        }
    }
    parts.into_iter().flatten().collect()
}

/// By vertex, the label that lasts from night to night, given the `communities` and the `start` of the job's `vertices`.
pub(crate) fn lasting_labels(
    vertices: impl Iterator<Item = Vertex>,
    communities: &[Vertex],
    start: &[Option<i64>],
) -> Result<Vec<i64>> {
    let vertices = Vec::from_iter(vertices);
    let mut shares = BTreeMap::<i64, BTreeMap<Vertex, u64>>::new();
    for (value, v) in vertices.iter().filter_map(|&v| Some((start[v]?, v))) {
        *shares.entry(value).or_default().entry(communities[v]).or_default() += 1;
    }
    let mut offers = BTreeMap::<Vertex, Vec<_>>::new();
    for (&value, counts) in &shares {
        let (count, community) =
            counts.iter().map(|(&it, &count)| (Reverse(count), it)).min().expect("it has a vertex");
        offers.entry(community).or_default().push((count, value));
    }
    let mut fresh = shares.keys().next_back().map_or(0, |&greatest| i128::from(greatest) + 1)..;
    let mut labels = BTreeMap::new();
    for community in BTreeSet::from_iter(vertices.iter().map(|&v| communities[v])) {
        let taken = offers.get(&community).and_then(|offers| offers.iter().min()).map(|&(_, value)| value);
        labels
            .insert(community, taken.or_else(|| fresh.next()?.try_into().ok()).context("no label is left")?);
    }
    let mut by_vertex = vec![0; start.len()];
    vertices.into_iter().for_each(|v| by_vertex[v] = labels[&communities[v]]);
    Ok(by_vertex)
}

/// It is 0 if the links weigh nothing.
fn modularity(links: &Links, labels: &[Vertex], resolution: f64) -> f64 {
    let mut volumes = vec![0.0; links.len()];
    let mut inside = 0.0;
    for (v, links) in links.iter().enumerate() {
        for &(w, weight) in links {
            volumes[labels[v]] += weight;
            inside += weight * f64::from(labels[v] == labels[w]);
        }
    }
    let total = volumes.iter().sum::<f64>().max(f64::MIN_POSITIVE);
    inside / total - resolution * volumes.iter().map(|volume| (volume / total).powi(2)).sum::<f64>()
}
