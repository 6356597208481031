//! The shortest cycle through each source, by a breadth-first search from each.

use anyhow::{Result, ensure};
use itertools::Itertools;
use phantom_format::columns::Kind;
use phantom_format::jobs::Id;
use rayon::prelude::*;
use serde::Deserialize;

use super::bfs;
use super::timed_cycles::Search;
use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::subgraph::Subgraph;
use crate::times::{Time, Timetable};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    max_length: u32,
    sources: Option<Vec<Id>>,
    #[serde(default)]
    members: bool,
    time: Option<String>,
    ties: Option<bool>,
    window: Option<u64>,
    #[serde(default)]
    paths: bool,
    #[serde(default)]
    via: bool,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    ensure!((2..=10).contains(&parameters.max_length), "`max_length` is out of range");
    let mut sources = match &parameters.sources {
        Some(ids) => graph.sources(ids)?,
        None => graph.vertices().collect(),
    };
    let has_via = parameters.via && !sources.is_empty();
    ensure!(
        !parameters.via || parameters.paths && parameters.sources.is_some(),
        "`via` needs `paths` and `sources`"
    );
    ensure!(!has_via || sources.len() == 2, "`via` needs two sources");
    let via = sources.pop_if(|_| has_via);
    ensure!(!parameters.paths || sources.len() <= 1 && !parameters.members, "`paths` gives one cycle");
    let timed = timed_search(graph, &parameters)?;
    let search = |is_seen: &mut Vec<bool>, &source: &Vertex| {
        let length = match &timed {
            Some((timed, _)) => timed.length(source, parameters.max_length)?,
            None => shortest_cycle(graph, source, parameters.max_length, is_seen)?,
        };
        let vertices = match &timed {
            _ if !parameters.members => vec![source],
            Some((timed, _)) => timed.members(source, length),
            None => members(graph, source, length),
        };
        Some((length, source, vertices))
    };
    let found: Vec<_> = sources.par_iter().map_init(|| graph.array(false), search).flatten().collect();
    if let Some((timed, kind)) = timed.filter(|_| parameters.paths) {
        let cycle = found.first().and_then(|&(length, source, _)| timed.first_cycle(source, length, via));
        return Ok(row_by_row(graph, &cycle.unwrap_or_default(), parameters.time.map(|_| kind)));
    }
    let mut lengths = graph.array(0);
    let mut origins = graph.array(None);
    for (length, source, vertices) in found.into_iter().sorted_by_key(|&(length, source, _)| (length, source))
    {
        for v in vertices.into_iter().filter(|&v| origins[v].is_none()).collect_vec() {
            lengths[v] = length;
            origins[v] = Some(source);
        }
    }
    let rows = Vec::from_iter(graph.vertices().filter(|&v| lengths[v] > 0));
    let origins = parameters.members.then_some(("origin", Values::LabelsOrNulls(origins)));
    Ok(super::answer(
        graph,
        rows.into_iter(),
        [("length", Values::Counts(lengths))].into_iter().chain(origins),
    ))
}

/// The search for a job that has a `time` or wants `paths`, and the kind of its times.
fn timed_search(graph: &Subgraph, parameters: &Parameters) -> Result<Option<(Search, Kind)>> {
    let Parameters { time, ties, window, paths, .. } = parameters;
    ensure!(time.is_some() || ties.is_none() && window.is_none(), "`ties` and `window` need `time`");
    let (leaving, arriving, kind) = match time {
        Some(column) => Timetable::both_ways(graph, column)?,
        None if *paths => Timetable::without_times(graph),
        None => return Ok(None),
    };
    let unit = if kind == Kind::Timestamp { 1_000_000 } else { 1 };
    let gap = Time::from(time.is_some() && *ties != Some(true));
    Ok(Some((
        Search { leaving, arriving, gap, window: window.map(|window| Time::from(window) * unit) },
        kind,
    )))
}

/// For each vertex of one cycle, the row that leads to it.
fn row_by_row<'g>(graph: &Subgraph<'g>, cycle: &[(Time, Vertex)], kind: Option<Kind>) -> Answer<'g> {
    let mut times = graph.array(None);
    let mut payers = graph.array(None);
    for (&(_, payer), &(time, payee)) in cycle.iter().circular_tuple_windows() {
        times[payee] = Some(time as i64);
        payers[payee] = Some(payer);
    }
    let lengths = Values::Counts(graph.array(cycle.len() as u32));
    let times = kind.map(|kind| ("time", Values::Times(kind, times)));
    let columns = times.into_iter().chain([("length", lengths), ("payer", Values::LabelsOrNulls(payers))]);
    super::answer(graph, cycle.iter().map(|&(_, v)| v), columns)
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
