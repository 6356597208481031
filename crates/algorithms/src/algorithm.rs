//! What an algorithm provides.

use phantom_engine::{Graph, Output, Result};
use serde::de::DeserializeOwned;

/// An algorithm. The type holds one job's parameters, read from its line of the batch.
///
/// Only [`columns`](Self::columns) and [`run`](Self::run) are required.
pub trait Algorithm: DeserializeOwned + Send + Sync + 'static {
    /// Whether a job names `sources`.
    const SOURCES: Sources = Sources::Never;

    /// The names of the output's columns beside `id`.
    fn columns(&self) -> &'static [&'static str];

    /// Computes one job's output. It runs on every node, and must keep the [engine's rules](phantom_engine).
    fn run(&self, graph: &mut Graph) -> impl Future<Output = Result<Output>> + Send;

    /// Refuses parameters that are out of range, with a message for the job's user.
    fn check(&self, _has_sources: bool) -> Result<(), String> {
        Ok(())
    }

    /// About how many times a job with so many `sources` visits every edge. Schedules are planned by it.
    fn sweeps(&self, _sources: usize) -> f64 {
        4.0
    }

    /// Whether two jobs do enough of the same supersteps for one pass to serve both.
    fn is_alike(&self, _other: &Self) -> bool {
        true
    }

    /// Whether one computation can answer all these jobs, which have the same filter and sources.
    fn is_family(_jobs: &[Self]) -> bool {
        false
    }

    /// Computes the outputs of jobs that make a [family](Self::is_family), in their order.
    fn run_family(jobs: &[Self], graph: &mut Graph) -> impl Future<Output = Result<Vec<Output>>> + Send {
        async move {
            let mut outputs = Vec::new();
            for job in jobs {
                outputs.push(job.run(graph).await?);
            }
            Ok(outputs)
        }
    }
}

/// Whether an algorithm's jobs name `sources`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    /// They may not.
    Never,
    /// They may.
    Optional,
    /// They must.
    Required,
}
