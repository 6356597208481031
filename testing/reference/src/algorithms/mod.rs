//! The algorithms, each as its textbook gives it.
//!
//! Each file has the algorithm's `Parameters`, and a `solve` that runs it on a job's subgraph. To add one, write such a
//! file and give it a line in [`solve_on`].

mod aggregates;
mod betweenness;
pub(crate) mod bfs;
mod cc;
mod communities;
mod cycles;
mod degree;
mod kcore;
mod leiden;
mod moments;
mod pagerank;
mod rows;
mod scc;
mod sssp;
mod temporal_reach;
mod timed_cycles;
mod totals;
mod tree;
mod triangles;
mod wide;

use anyhow::{Result, bail};
use phantom_format::jobs::Job;
use serde::de::DeserializeOwned;

pub(crate) use self::betweenness::splitmix64;
use crate::answer::{Answer, Table, Values};
use crate::filter::Used;
use crate::graph::{Graph, Vertex};
use crate::subgraph::Subgraph;

/// The right answer to `job`, or the reason why the job must fail.
pub fn solve<'g>(graph: &'g Graph, job: &Job) -> Result<Answer<'g>> {
    solve_using(graph, job, &Used::default())
}

/// As [`solve`], for a job that uses other jobs' results.
pub fn solve_using<'g>(graph: &'g Graph, job: &Job, used: &Used) -> Result<Answer<'g>> {
    let (subgraph, job) = Subgraph::of(graph, job, used)?;
    solve_on(&subgraph, &job, used)
}

pub(crate) fn solve_on<'g>(subgraph: &Subgraph<'g>, job: &Job, used: &Used) -> Result<Answer<'g>> {
    match job.algorithm.as_str() {
        "aggregate" => aggregates::aggregate(subgraph, used, parameters(job)?),
        "betweenness" => betweenness::solve(subgraph, parameters(job)?),
        "bfs" => bfs::solve(subgraph, parameters(job)?),
        "cc" => Ok(cc::solve(subgraph, parameters(job)?)),
        "communities" => Ok(communities::solve(subgraph, parameters(job)?)),
        "cycles" => cycles::solve(subgraph, parameters(job)?),
        "degree" => degree::solve(subgraph, parameters(job)?),
        "kcore" => Ok(kcore::solve(subgraph, parameters(job)?)),
        "leiden" => leiden::solve(subgraph, used, parameters(job)?),
        "pagerank" => pagerank::solve(subgraph, parameters(job)?),
        "rows" => rows::solve(subgraph, used, parameters(job)?),
        "scc" => Ok(scc::solve(subgraph, parameters(job)?)),
        "summary" => aggregates::summary(subgraph, used, parameters(job)?),
        "sssp" => sssp::solve(subgraph, parameters(job)?),
        "temporal_reach" => temporal_reach::solve(subgraph, parameters(job)?),
        "triangles" => Ok(triangles::solve(subgraph, parameters(job)?)),
        other => bail!("there is no algorithm {other:?}"),
    }
}

/// Reads `sources` with the other parameters, so that it too is refused where it does not belong.
pub(crate) fn parameters<P: DeserializeOwned>(job: &Job) -> Result<P> {
    let mut fields = (*job.params).clone();
    if let Some(sources) = &job.sources {
        fields.insert("sources".to_owned(), serde_json::to_value(sources)?);
    }
    Ok(serde_json::from_value(fields.into())?)
}

/// An answer with a row for each of `rows`.
fn answer<'g>(
    subgraph: &Subgraph<'g>,
    rows: impl Iterator<Item = Vertex>,
    columns: impl IntoIterator<Item = (impl Into<String>, Values)>,
) -> Answer<'g> {
    let mut present = subgraph.array(false);
    rows.for_each(|vertex| present[vertex] = true);
    let columns = columns.into_iter().map(|(name, values)| (name.into(), values)).collect();
    Answer { graph: subgraph.graph, table: Table { columns, present, ..Table::default() } }
}
