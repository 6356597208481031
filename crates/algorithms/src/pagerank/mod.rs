//! PageRank by power iteration, personalised if a job names sources (Page et al., 1999).
//!
//! The start vector, the teleport and the rank of vertices with no out-edge all go evenly to the sources, or to every
//! vertex if there are none. With a `tolerance` it stops once an iteration changes the ranks by less, in L1.

mod power;

use phantom_engine::{Graph, Output, Result, Sum};
use serde::Deserialize;

use self::power::PowerIteration;
use crate::algorithm::{Algorithm, Sources};
use crate::edge_column::EdgeColumn;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PageRank {
    damping: f64,
    iterations: u64,
    tolerance: Option<f64>,
    #[serde(rename = "weight")]
    _weight: Option<EdgeColumn>,
}

impl Default for PageRank {
    fn default() -> Self {
        Self { damping: 0.85, iterations: 20, tolerance: None, _weight: None }
    }
}

impl Algorithm for PageRank {
    const SOURCES: Sources = Sources::Optional;

    fn columns(&self) -> &'static [&'static str] {
        &["rank"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        if let Some(tolerance) = self.tolerance {
            return self.converge(graph, tolerance).await;
        }
        let power = PowerIteration::start(graph, self.damping).await?;
        for _ in 0..self.iterations {
            power.iterate(graph, |_, _| ()).await?;
        }
        Ok(graph.output(&graph.vertices(), |v| power.rank(v)))
    }

    fn check(&self, _: bool) -> Result<(), String> {
        if let Some(tolerance @ ..0.0) = self.tolerance {
            return Err(format!("`tolerance` is {tolerance}: it must be at least 0"));
        }
        match self.damping {
            0.0..1.0 => Ok(()),
            damping => Err(format!("`damping` is {damping}: it must be at least 0 and below 1")),
        }
    }

    fn sweeps(&self, _: usize) -> f64 {
        // Each iteration changes the ranks by at most `damping` times as much as the last, and the first by at most 2.
        let enough =
            self.tolerance.map_or(f64::INFINITY, |tolerance| 1.0 + (tolerance / 2.0).log(self.damping));
        enough.min(self.iterations as f64).max(0.0)
    }
}

impl PageRank {
    async fn converge(&self, graph: &mut Graph, tolerance: f64) -> Result<Output> {
        let vertices = graph.vertices();
        let power = PowerIteration::start(graph, self.damping).await?;
        let previous = graph.field();
        let mut iterations = 0;
        while iterations < self.iterations {
            power.iterate(graph, |v, rank| previous.set(v, rank)).await?;
            iterations += 1;
            let Sum(change) =
                graph.reduce(&vertices, |v| Sum((power.rank(v) - previous.get(v)).abs())).await?;
            if change < tolerance {
                break;
            }
        }
        let mut output = graph.output(&vertices, |v| power.rank(v));
        output.iterations = Some(iterations);
        Ok(output)
    }
}
