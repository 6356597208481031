//! Communities by synchronous label propagation, as LDBC Graphalytics defines it (CDLP).

use std::cmp::Reverse;

use itertools::Itertools;
use rayon::prelude::*;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    iterations: Option<u64>,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Answer<'g> {
    let mut label: Vec<Vertex> = (0..graph.graph.ids().len()).collect();
    for _ in 0..parameters.iterations.unwrap_or(10) {
        let next = |v| commonest_label(graph, &label, v).unwrap_or(label[v]);
        label = (0..label.len()).into_par_iter().map(next).collect();
    }
    super::answer(graph, graph.vertices(), [("community", Values::Labels(label))])
}

/// The smallest of the labels most often seen around `v`. A neighbour linked both ways votes twice.
fn commonest_label(graph: &Subgraph, label: &[Vertex], v: Vertex) -> Option<Vertex> {
    let votes = graph.successors(v).chain(graph.predecessors(v)).map(|w| label[w]);
    let tally = votes.sorted_unstable().dedup_with_count();
    tally.max_by_key(|&(count, label)| (count, Reverse(label))).map(|(_, label)| label)
}
