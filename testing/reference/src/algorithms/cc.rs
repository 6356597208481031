//! Weakly connected components, by union-find.

use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {}

pub fn solve<'g>(graph: &Subgraph<'g>, _: Parameters) -> Answer<'g> {
    let mut parent: Vec<Vertex> = (0..graph.graph.ids().len()).collect();
    for v in graph.vertices() {
        for w in graph.successors(v) {
            let a = root(&mut parent, v);
            let b = root(&mut parent, w);
            // The smaller root wins, so a tree's root is its smallest vertex.
            parent[a.max(b)] = a.min(b);
        }
    }
    let components = (0..parent.len()).map(|v| root(&mut parent, v)).collect();
    super::answer(graph, graph.vertices(), [("component", Values::Labels(components))])
}

/// Finds the root of `v`, and halves the path to it on the way.
fn root(parent: &mut [Vertex], mut v: Vertex) -> Vertex {
    while parent[v] != v {
        parent[v] = parent[parent[v]];
        v = parent[v];
    }
    v
}
