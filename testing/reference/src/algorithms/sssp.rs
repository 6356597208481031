//! Shortest paths, by Dijkstra's method over the rows. With `paths`, a breadth-first search along those paths finds the parents.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use anyhow::Result;
use phantom_format::jobs::Id;
use serde::Deserialize;

use crate::answer::{Answer, RELATIVE_ERROR, Values};
use crate::graph::Vertex;
use crate::rows::weighted_rows;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    sources: Vec<Id>,
    weight: String,
    #[serde(default)]
    paths: bool,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    let Parameters { sources, weight, paths } = parameters;
    let sources = graph.sources(&sources)?;
    let mut leaving = graph.array(Vec::new());
    weighted_rows(graph, &weight)?
        .into_iter()
        .for_each(|(src, dst, weight)| leaving[src].push((dst, weight)));
    let mut distance = graph.array(None);
    // The bits of floats that are not negative sort as the floats do.
    let mut queue = BinaryHeap::from_iter(sources.iter().map(|&v| Reverse((0, v))));
    while let Some(Reverse((bits, v))) = queue.pop() {
        if distance[v].is_none() {
            let here = f64::from_bits(bits);
            anyhow::ensure!(here.is_finite(), "a distance is more than a float holds");
            distance[v] = Some((here, RELATIVE_ERROR * here.max(1.0)));
            queue.extend(leaving[v].iter().map(|&(w, weight)| Reverse((f64::to_bits(here + weight), w))));
        }
    }
    let reached = Vec::from_iter(graph.vertices().filter(|&v| distance[v].is_some()));
    let parents = paths.then(|| {
        let at = |v: Vertex| distance[v].map(|(distance, _)| distance);
        let onwards = |v: Vertex| {
            let is_shortest = move |&&(w, weight): &&(Vertex, f64)| at(v).map(|it| it + weight) == at(w);
            leaving[v].iter().filter(is_shortest).map(|&(w, _)| w)
        };
        let (_, hops) = super::bfs::search(graph, sources, u64::MAX, onwards);
        let mut parent = graph.array(None);
        for &v in &reached {
            for w in onwards(v).filter(|&w| hops[w] == hops[v] + 1) {
                parent[w].get_or_insert(v);
            }
        }
        ("parent", Values::LabelsOrNulls(parent))
    });
    let columns = [("distance", Values::Bounded(distance))].into_iter().chain(parents);
    Ok(super::answer(graph, reached.into_iter(), columns))
}
