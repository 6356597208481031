//! The shortest cycle through each source, by a breadth-first search from each.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use rayon::prelude::*;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    max_length: u32,
    sources: Option<Vec<Id>>,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    ensure!((2..=10).contains(&parameters.max_length), "`max_length` is out of range");
    let sources = match parameters.sources {
        Some(ids) => graph.sources(&ids)?,
        None => graph.vertices().collect(),
    };
    let search = |is_seen: &mut Vec<bool>, &source: &Vertex| {
        Some((source, shortest_cycle(graph, source, parameters.max_length, is_seen)?))
    };
    let found: Vec<_> = sources.par_iter().map_init(|| graph.array(false), search).flatten().collect();
    let mut lengths = graph.array(0);
    found.iter().for_each(|&(source, length)| lengths[source] = length);
    Ok(super::answer(graph, found.iter().map(|&(source, _)| source), [("length", Values::Counts(lengths))]))
}

/// Searches until it has seen one of the source's predecessors. `is_seen` is all false before and after.
fn shortest_cycle(graph: &Subgraph, source: Vertex, max_length: u32, is_seen: &mut [bool]) -> Option<u32> {
    let mut seen = vec![source];
    is_seen[source] = true;
    let mut expanded = 0;
    let length = (2..=max_length).find(|_| {
        for position in std::mem::replace(&mut expanded, seen.len())..expanded {
            let successors = graph.successors(seen[position]);
            seen.extend(successors.filter(|&w| !std::mem::replace(&mut is_seen[w], true)));
        }
        graph.predecessors(source).any(|u| is_seen[u])
    });
    seen.into_iter().for_each(|v| is_seen[v] = false);
    length
}
