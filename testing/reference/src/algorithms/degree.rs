//! Degrees, by counting.

use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {}

pub fn solve<'g>(graph: &Subgraph<'g>, _: Parameters) -> Answer<'g> {
    let mut incoming = graph.array(0);
    let mut outgoing = graph.array(0);
    for v in graph.vertices() {
        for w in graph.successors(v) {
            outgoing[v] += 1;
            incoming[w] += 1;
        }
    }
    // Repeated rows have been collapsed.
    let columns = [
        ("in_degree", Values::Counts(incoming.clone())),
        ("out_degree", Values::Counts(outgoing.clone())),
        ("in_rows", Values::Counts(incoming)),
        ("out_rows", Values::Counts(outgoing)),
    ];
    super::answer(graph, graph.vertices(), columns)
}
