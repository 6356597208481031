//! Shortest paths, by Dijkstra's method over the rows.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use anyhow::Result;
use phantom_format::jobs::Id;
use serde::Deserialize;

use crate::answer::{Answer, RELATIVE_ERROR, Values};
use crate::rows::weighted_rows;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    sources: Vec<Id>,
    weight: String,
}

pub fn solve<'g>(graph: &Subgraph<'g>, Parameters { sources, weight }: Parameters) -> Result<Answer<'g>> {
    let mut leaving = graph.array(Vec::new());
    weighted_rows(graph, &weight)?
        .into_iter()
        .for_each(|(src, dst, weight)| leaving[src].push((dst, weight)));
    let mut distance = graph.array(None);
    // The bits of floats that are not negative sort as the floats do.
    let mut queue = BinaryHeap::from_iter(graph.sources(&sources)?.into_iter().map(|v| Reverse((0, v))));
    while let Some(Reverse((bits, v))) = queue.pop() {
        if distance[v].is_none() {
            let here = f64::from_bits(bits);
            anyhow::ensure!(here.is_finite(), "a distance is more than a float holds");
            distance[v] = Some((here, RELATIVE_ERROR * here.max(1.0)));
            queue.extend(leaving[v].iter().map(|&(w, weight)| Reverse((f64::to_bits(here + weight), w))));
        }
    }
    let reached = Vec::from_iter(graph.vertices().filter(|&v| distance[v].is_some()));
    Ok(super::answer(graph, reached.into_iter(), [("distance", Values::Bounded(distance))]))
}
