//! PageRank by power iteration, personalised if a job names sources (Page et al., 1999).
//!
//! The start vector, the teleport and the rank of vertices with no out-edge all go evenly to the sources, or to every
//! vertex if there are none.

mod family;
mod power;

use phantom_engine::{Graph, Output, Result};
use serde::Deserialize;

use self::power::PowerIteration;
use crate::algorithm::{Algorithm, Sources};

#[derive(Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PageRank {
    damping: f64,
    iterations: u64,
}

impl Default for PageRank {
    fn default() -> Self {
        Self { damping: 0.85, iterations: 20 }
    }
}

impl Algorithm for PageRank {
    const SOURCES: Sources = Sources::Optional;

    fn columns(&self) -> &'static [&'static str] {
        &["rank"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let power = PowerIteration::start(graph, self.damping).await?;
        for _ in 0..self.iterations {
            power.iterate(graph, |_, _| ()).await?;
        }
        Ok(graph.output(&graph.vertices(), |v| power.rank(v)))
    }

    fn check(&self, _: bool) -> Result<(), String> {
        match self.damping {
            0.0..1.0 => Ok(()),
            damping => Err(format!("`damping` is {damping}: it must be at least 0 and below 1")),
        }
    }

    fn sweeps(&self, _: usize) -> f64 {
        self.iterations as f64
    }

    /// No job waits for a pass that is many times as long as its own would be.
    fn is_alike(&self, other: &Self) -> bool {
        self.iterations.max(other.iterations) / 3 <= self.iterations.min(other.iterations)
    }

    fn is_family(_: &[Self]) -> bool {
        true
    }

    async fn run_family(jobs: &[Self], graph: &mut Graph) -> Result<Vec<Output>> {
        family::run(graph, jobs.iter().map(|job| (job.damping, job.iterations)).collect()).await
    }
}
