//! Cores of the simple undirected graph, by peeling (Matula and Beck, 1983).

use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    k: Option<u64>,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Answer<'g> {
    let core = core_numbers(graph);
    match parameters.k {
        None => super::answer(graph, graph.vertices(), [("core", Values::Counts(core))]),
        Some(k) => {
            let members = graph.vertices().filter(|&v| u64::from(core[v]) >= k);
            super::answer(graph, members, None::<(&str, Values)>)
        }
    }
}

fn core_numbers(graph: &Subgraph) -> Vec<u32> {
    // A degree stops falling when its vertex is peeled, and is then its core number.
    let mut degree = graph.map(0, |v| graph.neighbours(v).count() as u32);

    let mut remaining: Vec<Vertex> = graph.vertices().collect();
    while let Some(k) = remaining.iter().map(|&v| degree[v]).min() {
        let mut peel: Vec<Vertex> = remaining.iter().copied().filter(|&v| degree[v] == k).collect();
        while let Some(v) = peel.pop() {
            for w in graph.neighbours(v) {
                if degree[w] > k {
                    degree[w] -= 1;
                    if degree[w] == k {
                        peel.push(w);
                    }
                }
            }
        }
        remaining.retain(|&v| degree[v] > k);
    }
    degree
}
