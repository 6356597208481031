//! Each vertex's triangles, and its local clustering coefficient as LDBC Graphalytics defines it.
//!
//! A vertex's triangles are the joined pairs among its neighbours. The coefficient counts a pair twice if it is joined both ways.

use phantom_engine::{Direction, Graph, Output, Result, Sum};
use serde::Deserialize;

use crate::algorithm::Algorithm;

/// The triangles are counted in so many supersteps, between which the job can be saved.
const SHARES: u64 = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Triangles {}

impl Algorithm for Triangles {
    fn columns(&self) -> &'static [&'static str] {
        &["triangles", "lcc"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let neighbours = graph.degrees(Direction::Both).await?;
        let counts = graph.field();
        let mut wedges = graph.wedges(&neighbours);
        for share in 0..SHARES {
            graph.report_progress(share as f64 / SHARES as f64);
            graph.count_triangles(&mut wedges, share, SHARES, &counts).await?;
        }
        drop(wedges);
        Ok(graph.output(&graph.vertices(), |v| {
            let [Sum(triangles), Sum(mutual)] = counts.get(v);
            let pairs = f64::from(neighbours.get(v)) * (f64::from(neighbours.get(v)) - 1.0);
            (triangles as i64, (triangles + mutual) as f64 / pairs.max(1.0))
        }))
    }

    fn sweeps(&self, _: usize) -> f64 {
        80.0
    }
}
