//! The shortest cycle through each source, by a breadth-first search from each.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use rayon::prelude::*;
use serde::Deserialize;

use super::bfs;
use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    max_length: u32,
    sources: Option<Vec<Id>>,
    #[serde(default)]
    members: bool,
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
    for (source, length) in found {
        for v in if parameters.members { members(graph, source, length) } else { vec![source] } {
            lengths[v] = if lengths[v] == 0 { length } else { length.min(lengths[v]) };
        }
    }
    let rows = Vec::from_iter(graph.vertices().filter(|&v| lengths[v] > 0));
    Ok(super::answer(graph, rows.into_iter(), [("length", Values::Counts(lengths))]))
}

/// The vertices on a source's cycles of the least `length`.
fn members(graph: &Subgraph, source: Vertex, length: u32) -> Vec<Vertex> {
    let (_, there) = bfs::search(graph, vec![source], length.into(), |v| graph.successors(v));
    let (_, back) = bfs::search(graph, vec![source], length.into(), |v| graph.predecessors(v));
    graph.vertices().filter(|&v| v == source || there[v].checked_add(back[v]) == Some(length)).collect()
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
