//! Strongly connected components, by two depth-first searches (Kosaraju and Sharir).

use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {}

pub fn solve<'g>(graph: &Subgraph<'g>, _: Parameters) -> Answer<'g> {
    let mut component = graph.array(0);
    let mut is_placed = graph.array(false);
    for root in finishing_order(graph).into_iter().rev() {
        if std::mem::replace(&mut is_placed[root], true) {
            continue;
        }
        let mut members = vec![root];
        let mut head = 0;
        while let Some(&v) = members.get(head) {
            head += 1;
            members.extend(graph.predecessors(v).filter(|&u| !std::mem::replace(&mut is_placed[u], true)));
        }
        let least = members.iter().copied().fold(root, Vertex::min);
        members.into_iter().for_each(|member| component[member] = least);
    }
    super::answer(graph, graph.vertices(), [("component", Values::Labels(component))])
}

/// The vertices, in the order in which a depth-first search leaves them.
fn finishing_order(graph: &Subgraph) -> Vec<Vertex> {
    let mut is_seen = graph.array(false);
    let mut order = Vec::new();
    for root in graph.vertices() {
        if std::mem::replace(&mut is_seen[root], true) {
            continue;
        }
        let mut path = vec![(root, graph.successors(root))];
        while let Some((v, successors)) = path.last_mut() {
            if let Some(w) = successors.find(|&w| !is_seen[w]) {
                is_seen[w] = true;
                path.push((w, graph.successors(w)));
            } else {
                order.push(*v);
                path.pop();
            }
        }
    }
    order
}
