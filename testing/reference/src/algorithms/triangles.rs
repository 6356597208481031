//! Triangles and the local clustering coefficient, from the neighbours that the ends of each edge have in common.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {}

pub fn solve<'g>(graph: &Subgraph<'g>, _: Parameters) -> Answer<'g> {
    let mut neighbours: Vec<Vec<Vertex>> = graph.array(Vec::new());
    graph.vertices().for_each(|v| neighbours[v] = graph.neighbours(v).collect());

    // For each vertex, the undirected and the directed edges among its neighbours.
    let zeros = || Vec::from_iter(neighbours.iter().map(|_| AtomicU64::new(0)));
    let undirected = zeros();
    let directed = zeros();
    let count = |counts: &[AtomicU64], u: Vertex, v: Vertex| {
        let mut lists = [&neighbours[u], &neighbours[v]];
        lists.sort_by_key(|list| list.len());
        for &common in lists[0].iter().filter(|w| lists[1].binary_search(w).is_ok()) {
            counts[common].fetch_add(1, Relaxed);
        }
    };
    (0..neighbours.len()).into_par_iter().filter(|&u| graph.contains(u)).for_each(|u| {
        neighbours[u].iter().filter(|&&v| u < v).for_each(|&v| count(&undirected, u, v));
        graph.successors(u).for_each(|v| count(&directed, u, v));
    });

    let coefficient = |(edges, neighbours): (AtomicU64, &Vec<Vertex>)| match neighbours.len() {
        0 | 1 => 0.0,
        degree => edges.into_inner() as f64 / (degree * (degree - 1)) as f64,
    };
    let lcc = directed.into_iter().zip(&neighbours).map(coefficient).collect();
    let columns = [
        ("triangles", Values::LargeCounts(undirected.into_iter().map(AtomicU64::into_inner).collect())),
        ("lcc", Values::Reals { values: lcc, floor: 1.0 }),
    ];
    super::answer(graph, graph.vertices(), columns)
}
