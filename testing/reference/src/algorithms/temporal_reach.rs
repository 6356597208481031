//! The earliest arrival along paths in time order, one more row in each round.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::subgraph::{Direction, Subgraph};
use crate::times::{NEVER, Time, Timetable};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    sources: Vec<Id>,
    time: String,
    max_depth: Option<u64>,
    #[serde(default)]
    direction: Direction,
    #[serde(default)]
    ties: bool,
    #[serde(default)]
    paths: bool,
    #[serde(default)]
    last_step: bool,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    let Parameters { direction, ties, paths, .. } = parameters;
    ensure!(direction != Direction::Both && !(ties && paths), "the parameters do not go together");
    let (leaving, arriving, kind) = Timetable::both_ways(graph, &parameters.time)?;
    let (rows, sign) = if direction == Direction::Out { (leaving, 1) } else { (arriving, -1) };
    let mut stops = graph.stops.clone().unwrap_or_else(|| graph.array(Some(false)));
    let mut earliest = graph.array(NEVER);
    let mut improved = BTreeMap::new();
    for source in graph.sources(&parameters.sources)? {
        stops[source] = Some(false);
        earliest[source] = -NEVER;
        improved.insert(source, -NEVER);
    }
    let mut before_last = None;
    for left in (0..parameters.max_depth.unwrap_or(u64::MAX)).rev() {
        before_last = (left == 0 && parameters.last_step).then(|| earliest.clone());
        for (v, arrival) in std::mem::take(&mut improved) {
            ensure!(stops[v].is_some(), "`stop_where` overflows at a vertex that is reached");
            for (time, w) in rows.between(v, arrival + Time::from(!ties), NEVER) {
                if stops[v] == Some(false) && time < earliest[w] {
                    earliest[w] = time;
                    improved.insert(w, time);
                }
            }
        }
        if improved.is_empty() {
            break;
        }
    }

    let reached = Vec::from_iter(graph.vertices().filter(|&v| earliest[v] < NEVER));
    let mut parent = graph.array(None);
    let sent_at = before_last.as_ref().unwrap_or(&earliest);
    for &v in reached.iter().filter(|&&v| paths && stops[v] == Some(false) && sent_at[v] < NEVER) {
        for (_, w) in rows.between(v, sent_at[v] + 1, NEVER).filter(|&(time, w)| time == earliest[w]) {
            parent[w].get_or_insert(v);
        }
    }
    let times = earliest.iter().map(|&time| i64::try_from(sign * time).ok()).collect();
    let parents = paths.then_some(("parent", Values::LabelsOrNulls(parent)));
    let columns = [("time", Values::Times(kind, times))].into_iter().chain(parents);
    Ok(super::answer(graph, reached.into_iter(), columns))
}
