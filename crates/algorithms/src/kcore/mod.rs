//! The k-core of the simple undirected graph, or every vertex's [core number](core_numbers).
//!
//! Peeling removes vertices with fewer than k neighbours until none is left (Matula and Beck, 1983).

mod core_numbers;

use phantom_engine::{Direction, Graph, Output, Result, Sum, Vertex, VertexSet};
use serde::Deserialize;

use self::core_numbers::core_numbers;
use crate::algorithm::Algorithm;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cores {
    k: Option<u64>,
}

impl Algorithm for Cores {
    fn columns(&self) -> &'static [&'static str] {
        if self.k.is_none() { &["core"] } else { &[] }
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        if let Some(k) = self.k {
            let core = k_core(graph, k).await?;
            return Ok(graph.output(&core, |_| ()));
        }
        let bounds = core_numbers(graph).await?;
        Ok(graph.output(&graph.vertices(), |v| bounds.get(v).level))
    }

    fn sweeps(&self, _: usize) -> f64 {
        if self.k.is_none() { 20.0 } else { 3.0 }
    }
}

async fn k_core(graph: &mut Graph, k: u64) -> Result<VertexSet> {
    // A vertex with too few neighbours even in the whole snapshot need not be counted, or told of anything.
    let core = graph.filter(&graph.vertices(), |v| u64::from(v.degree_in_snapshot().undirected) >= k);
    graph.restrict(&core);
    let degree = graph.degrees(Direction::Both).await?;

    let peeled = graph.mailbox();
    let peel_if_sparse = |v: Vertex| {
        if u64::from(degree.get(v)) < k {
            core.remove(v);
            peeled.send(v, Sum(1));
        }
    };
    graph.vertex_map(&core, peel_if_sparse);
    while graph.edge_map(Direction::Both, &peeled, &core).await? {
        graph.for_each_received(&peeled, |v, Sum(lost)| {
            degree.update(v, |degree| degree - lost);
            peel_if_sparse(v);
        });
    }
    Ok(core)
}
