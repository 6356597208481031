//! Cores, PageRank and betweenness on a quotient. Each value is that of any one member of its fibre, and each sum over
//! neighbours counts a fibre as often as the member has neighbours in it. Otherwise they are those in `algorithms`.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use serde::Deserialize;

use super::Quotient;
use super::expected::Wanted;
use crate::algorithms::bfs;
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Kcore {
    k: Option<u64>,
}

/// Peels a whole fibre at a time. Given a `k`, it leaves only the k-core's fibres `present`.
pub fn kcore(quotient: &Quotient, graph: &Subgraph, Kcore { k }: Kcore, present: &mut [bool]) -> Wanted {
    let mut degree = graph.map(0, |v| graph.neighbours(v).map(|w| quotient.fan(v, w)).sum::<u64>());
    let mut remaining: Vec<Vertex> = graph.vertices().collect();
    while let Some(least) = remaining.iter().map(|&v| degree[v]).min() {
        let mut peel: Vec<Vertex> = remaining.iter().copied().filter(|&v| degree[v] == least).collect();
        while let Some(v) = peel.pop() {
            for w in graph.neighbours(v) {
                if degree[w] > least {
                    degree[w] = (degree[w] - quotient.fan(w, v)).max(least);
                    if degree[w] == least {
                        peel.push(w);
                    }
                }
            }
        }
        remaining.retain(|&v| degree[v] > least);
    }
    let Some(k) = k else {
        return Wanted::Counts("core", degree.into_iter().map(|core| core as u32).collect());
    };
    graph.vertices().for_each(|v| present[v] = degree[v] >= k);
    Wanted::Nothing
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pagerank {
    damping: Option<f64>,
    iterations: Option<u64>,
    sources: Option<Vec<Id>>,
}

pub fn pagerank(quotient: &Quotient, graph: &Subgraph, parameters: Pagerank) -> Result<Wanted> {
    let damping = parameters.damping.unwrap_or(0.85);
    let members = |v| quotient.members(v) as f64;
    let fan = |v, w| quotient.fan(v, w) as f64;
    let sources = match parameters.sources {
        Some(ids) => graph.sources(&ids)?,
        None => graph.vertices().collect(),
    };
    let each = 1.0 / sources.iter().map(|&v| members(v)).sum::<f64>();
    let mut teleport = graph.array(0.0);
    sources.into_iter().for_each(|source| teleport[source] = each);
    let degree = graph.map(0.0, |v| graph.successors(v).map(|w| fan(v, w)).sum::<f64>());

    let mut rank = teleport.clone();
    for _ in 0..parameters.iterations.unwrap_or(20) {
        let dangling: f64 =
            graph.vertices().filter(|&v| degree[v] == 0.0).map(|v| members(v) * rank[v]).sum();
        let share = graph.map(0.0, |v| rank[v] / degree[v].max(1.0));
        rank = graph.map(0.0, |v| {
            // A fibre that is filtered out has no share, and adds nothing.
            let received: f64 = graph.graph.predecessors.of(v).map(|u| fan(v, u) * share[u]).sum();
            damping * (received + dangling * teleport[v]) + (1.0 - damping) * teleport[v]
        });
    }
    Ok(Wanted::Reals { name: "rank", values: rank, floor: 1.0 / graph.vertices().map(members).sum::<f64>() })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Betweenness {
    sources: Vec<Id>,
}

pub fn betweenness(quotient: &Quotient, graph: &Subgraph, parameters: Betweenness) -> Result<Wanted> {
    let fan = |v, w| quotient.fan(v, w) as f64;
    let mut score = graph.array(0.0);
    for source in graph.sources(&parameters.sources)? {
        let (levels, distance) = bfs::search(graph, vec![source], u64::MAX, |v| graph.successors(v));
        let distance = &distance;
        let children =
            |v: Vertex| graph.graph.successors.of(v).filter(move |&w| distance[w] == distance[v] + 1);

        let mut paths = graph.array(0.0);
        paths[source] = 1.0;
        for &v in levels.iter().flatten() {
            children(v).for_each(|w| paths[w] += fan(w, v) * paths[v]);
        }
        ensure!(paths.iter().all(|count: &f64| count.is_finite()), "there are too many paths to count");

        let mut dependency = graph.array(0.0);
        for &v in levels[1..].iter().flatten().rev() {
            dependency[v] =
                children(v).map(|w| fan(v, w) * paths[v] / paths[w] * (1.0 + dependency[w])).sum();
            score[v] += dependency[v];
        }
    }
    Ok(Wanted::Reals { name: "score", values: score, floor: 1.0 })
}
