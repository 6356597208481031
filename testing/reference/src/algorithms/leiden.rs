//! Communities of high modularity, by the Louvain method (Blondel et al., 2008), which the Leiden method improves on.
//!
//! No one answer is right, so a result is judged by the conditions in [`partition`](crate::partition), and these communities
//! only say what modularity it has to come near.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use phantom_format::jobs::Id;
use serde::Deserialize;

use super::splitmix64;
use crate::answer::{Answer, Values};
use crate::filter::Used;
use crate::partition::{Links, connected_parts, lasting_labels};
use crate::rows::weighted_rows;
use crate::subgraph::Subgraph;
use crate::value::Value;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    resolution: Option<f64>,
    #[serde(rename = "seed")]
    _seed: Option<u64>,
    weight: Option<String>,
    start: Option<String>,
}

pub fn solve<'g>(graph: &Subgraph<'g>, used: &Used, parameters: Parameters) -> Result<Answer<'g>> {
    let resolution = parameters.resolution.unwrap_or(1.0);
    ensure!(resolution >= 0.0, "resolution must be 0 or more");
    let mut links: Links = graph.array(Vec::new());
    match &parameters.weight {
        None => graph.vertices().for_each(|v| links[v] = graph.neighbours(v).map(|w| (w, 1.0)).collect()),
        Some(weight) => {
            // Modularity is the same at any scale, and at this one no product overflows.
            let rows = weighted_rows(graph, weight)?;
            let greatest = rows.iter().map(|&(.., weight)| weight).fold(f64::MIN_POSITIVE, f64::max);
            for (src, dst, weight) in rows {
                links[src].push((dst, weight / greatest));
                links[dst].push((src, weight / greatest));
            }
        }
    }
    let values = parameters.start.map_or(Ok(graph.array(None)), |column| read_start(graph, used, &column))?;
    let start = Vec::from_iter(
        values.iter().map(|value| if let Some(Id::Int(it)) = value { Some(*it) } else { None }),
    );
    let groups = Vec::from_iter(values.iter().enumerate().map(|(v, value)| value.as_ref().ok_or(v)));
    let of_vertices = links.clone();
    let mut labels = Vec::from_iter(0..links.len());
    let mut first = connected_parts(&links, &groups);
    while let Some(community) = move_nodes(&links, resolution, first) {
        labels.iter_mut().for_each(|label| *label = community[*label]);
        links = contract(&links, &community);
        first = Vec::from_iter(0..links.len());
    }
    let labels = connected_parts(&of_vertices, &labels);
    let lasting = Values::Lasting { labels: lasting_labels(graph.vertices(), &labels, &start)?, start };
    let communities = Values::Communities { labels, resolution, links: of_vertices };
    Ok(super::answer(graph, graph.vertices(), [("community", communities), ("label", lasting)]))
}

fn read_start(graph: &Subgraph, used: &Used, column: &str) -> Result<Vec<Option<Id>>> {
    let column = super::aggregates::column_named(graph, used, column)?;
    let mut start = graph.array(None);
    for v in graph.vertices() {
        start[v] = match column.value([v; 3])? {
            Value::Int(value) => Some(Id::Int(value)),
            Value::Text(text) => Some(Id::Text(text.escape_ascii().to_string())),
            Value::Null => None,
            _ => bail!("`start` is neither an integer nor text"),
        };
    }
    Ok(start)
}

/// Moves each node in turn to the community next to it where it gains most, until that gains next to nothing. Gives each
/// node's community, unless all are still alone.
fn move_nodes(links: &Links, resolution: f64, mut community: Vec<usize>) -> Option<Vec<usize>> {
    let degree: Vec<f64> = links.iter().map(|row| row.iter().map(|(_, weight)| weight).sum()).collect();
    let total = degree.iter().sum::<f64>().max(f64::MIN_POSITIVE);
    let mut volume = vec![0.0; links.len()];
    community.iter().zip(&degree).for_each(|(&own, degree)| volume[own] += degree);
    let mut order = Vec::from_iter((0..links.len()).filter(|&v| !links[v].is_empty()));
    order.sort_by_cached_key(|&v| splitmix64(v as u64));
    let mut has_moved = community.iter().enumerate().any(|(v, &own)| v != own);
    loop {
        let mut gained = 0.0;
        for &v in &order {
            let mut weight_to = BTreeMap::from([(community[v], 0.0)]);
            for &(w, weight) in links[v].iter().filter(|&&(w, _)| w != v) {
                *weight_to.entry(community[w]).or_default() += weight;
            }
            volume[community[v]] -= degree[v];
            let gain = |c: usize| weight_to[&c] - resolution * degree[v] * volume[c] / total;
            let better = |best, &c: &usize| if gain(c) > gain(best) { c } else { best };
            let best = weight_to.keys().fold(community[v], better);
            gained += gain(best) - gain(community[v]);
            community[v] = best;
            volume[best] += degree[v];
        }
        if gained <= 1e-6 * total {
            return (has_moved || gained > 1e-9).then_some(community);
        }
        has_moved = true;
    }
}

/// The graph with a node for each community.
fn contract(links: &Links, community: &[usize]) -> Links {
    let mut merged = vec![BTreeMap::<usize, f64>::new(); links.len()];
    for (v, row) in links.iter().enumerate() {
        for &(w, weight) in row {
            *merged[community[v]].entry(community[w]).or_default() += weight;
        }
    }
    merged.into_iter().map(Vec::from_iter).collect()
}
