//! PageRank, by power iteration in `f64`.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use rayon::prelude::*;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::graph::Vertex;
use crate::rows::weighted_rows;
use crate::subgraph::{Direction, Subgraph};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    damping: Option<f64>,
    iterations: Option<u64>,
    tolerance: Option<f64>,
    weight: Option<String>,
    sources: Option<Vec<Id>>,
    #[serde(default)]
    direction: Direction,
}

pub fn solve<'g>(graph: &Subgraph<'g>, parameters: Parameters) -> Result<Answer<'g>> {
    let damping = parameters.damping.unwrap_or(0.85);
    ensure!((0.0..1.0).contains(&damping), "`damping` is out of range");
    ensure!(parameters.tolerance.is_none_or(|tolerance| tolerance >= 0.0), "`tolerance` is negative");
    let sources = match parameters.sources {
        Some(ids) => graph.sources(&ids)?,
        None => graph.vertices().collect(),
    };
    let is_empty = sources.is_empty();
    let mut teleport = graph.array(0.0);
    let each = 1.0 / sources.len() as f64;
    sources.into_iter().for_each(|source| teleport[source] = each);
    let payers = parameters.weight.map(|weight| payers(graph, &weight, parameters.direction)).transpose()?;
    let mut degree = graph.map(0, |v| graph.next(v, parameters.direction).count() as u32);
    if let Some(payers) = &payers {
        // A payer's fractions add up to 1.
        degree.fill(0);
        payers.iter().flatten().for_each(|&(u, _)| degree[u] = 1);
    }

    let mut rank = teleport.clone();
    let mut iterations = 0;
    let mut converged = false;
    let default_iterations = if parameters.tolerance.is_some() { 1000 } else { 20 };
    while iterations < parameters.iterations.unwrap_or(default_iterations) {
        let previous = parameters.tolerance.map(|tolerance| (tolerance, rank.clone()));
        let dangling: f64 = graph.vertices().filter(|&v| degree[v] == 0).map(|v| rank[v]).sum();
        let share = graph.map(0.0, |v| rank[v] / f64::from(degree[v].max(1)));
        rank.par_iter_mut().enumerate().filter(|&(v, _)| graph.contains(v)).for_each(|(v, rank)| {
            let received: f64 = match parameters.direction {
                _ if let Some(payers) = &payers => {
                    payers[v].iter().map(|&(u, fraction)| share[u] * fraction).sum()
                }
                // A vertex that is filtered out never has rank, so its share adds nothing.
                Direction::Out => graph.adjacency()[1].of(v).map(|u| share[u]).sum(),
                direction => graph.next(v, direction.reversed()).map(|u| share[u]).sum(),
            };
            *rank = damping * (received + dangling * teleport[v]) + (1.0 - damping) * teleport[v];
        });
        iterations += 1;
        if let Some((tolerance, previous)) = previous
            && (is_empty
                || rank.iter().zip(previous).map(|(new, old)| (new - old).abs()).sum::<f64>() < tolerance)
        {
            converged = true;
            break;
        }
    }
    let may_end = converged || parameters.tolerance.is_none() || parameters.iterations.is_some();
    ensure!(may_end, "the ranks have not converged after {iterations} iterations");
    let floor = 1.0 / graph.vertices().count() as f64;
    let mut answer =
        super::answer(graph, graph.vertices(), [("rank", Values::Reals { values: rank, floor })]);
    answer.table.iterations = parameters.tolerance.map(|_| iterations);
    answer.table.converged = parameters.tolerance.map(|_| converged);
    Ok(answer)
}

/// For each vertex, the start of each row that leads to it and weighs anything, and the fraction of that start's weight that it is.
fn payers(graph: &Subgraph, weight: &str, direction: Direction) -> Result<Vec<Vec<(Vertex, f64)>>> {
    let mut leaving = graph.array(Vec::new());
    for (src, dst, weight) in weighted_rows(graph, weight)?.into_iter().filter(|row| row.2 > 0.0) {
        leaving[src].extend((direction != Direction::In).then_some((dst, weight)));
        leaving[dst].extend((direction != Direction::Out).then_some((src, weight)));
    }
    let mut payers = graph.array(Vec::new());
    for (u, rows) in leaving.iter().enumerate() {
        // The weights' own sum may be too large for a float.
        let most = rows.iter().map(|&(_, weight)| weight).fold(0.0, f64::max);
        let total: f64 = rows.iter().map(|(_, weight)| weight / most).sum();
        rows.iter().for_each(|&(v, weight)| payers[v].push((u, weight / most / total)));
    }
    Ok(payers)
}
