//! From jobs as users write them to one run of one algorithm.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use phantom_engine::{Address, Broken, Copies, Graph, Output, Pass, PassReport, VertexSet};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{Id, Job};
use phantom_layout::Census;

use crate::algorithm::Footprint;
use crate::entry::{Located, distinct, same};
use crate::registry::Registry;

/// A job, with what this node has looked up for it.
pub struct Input {
    /// The job, which has passed [`Registry::check`].
    pub job: Job,
    /// The vertices that pass its filter, for each owned shard.
    pub selection: Option<Arc<Vec<Bitmap>>>,
    /// For each of its sources that lives on this node, its shard's position and its index there.
    pub sources: Vec<Option<(usize, u32)>>,
}

/// What a pass made on one node.
pub struct Outcome {
    /// Each job's output, or why it has none. Every node gives the same reasons.
    pub answers: Vec<Result<Answer, String>>,
    /// What it cost.
    pub report: PassReport,
}

/// One job's output on one node.
#[derive(Clone, Debug)]
pub struct Answer {
    /// An encoded part for each owned shard.
    pub parts: Vec<Bytes>,
    /// The rows in those parts.
    pub rows: u64,
    /// The keys of the sources that the job chose for itself.
    pub sampled: Vec<i64>,
}

impl From<Output> for Answer {
    fn from(output: Output) -> Self {
        let (rows, parts): (Vec<u64>, _) = output.parts().into_iter().unzip();
        Self { parts, rows: rows.iter().sum(), sampled: output.sampled }
    }
}

/// The most that the wording of a shared pass's jobs may take, which also travels to each node as one message.
const MOST_WORDING: u64 = 64 << 20;

/// About what a job's own filter and sources take on every node, in all the forms that a pass keeps of them.
fn wording(job: &Job) -> u64 {
    let source = |id: &Id| 160 + if let Id::Text(text) = id { 3 * text.len() } else { 0 };
    (job.sources.iter().flatten().map(source).sum::<usize>() + job.filter.as_ref().map_or(0, String::len))
        as u64
}

impl Registry {
    /// Refuses a job whose algorithm, fields or parameters are wrong, with a message for its user.
    pub fn check(self, job: &Job) -> Result<(), String> {
        (self.find(job)?.check)(job).map(|_| ())
    }

    /// The name of a job's output column beside `id`, if it has one.
    pub fn column(self, job: &Job) -> Option<&'static str> {
        (self.find(job).ok()?.check)(job).ok()?
    }

    /// Whether `job` can join a pass. A repeat of one of its jobs always can, and costs nothing.
    pub fn can_share(self, pass: &[&Job], job: &Job) -> bool {
        let is_brief = || pass.iter().chain([&job]).map(|job| wording(job)).sum::<u64>() <= MOST_WORDING;
        pass.first().is_none_or(|first| {
            first.algorithm == job.algorithm
                && (pass.iter().any(|other| same(other, job))
                    || self.find(job).is_ok_and(|entry| (entry.can_share)(pass, job) && is_brief()))
        })
    }

    /// The most memory that a pass takes on a node, with a checkpoint or its outputs on their way to disk.
    pub fn memory(self, pass: &[&Job], census: &Census, copies: Copies) -> u64 {
        let Some(Ok(entry)) = pass.first().map(|job| self.find(job)) else { return 0 };
        let (Footprint { vertex, mirror, line, relayed, edge, tables, output }, jobs) =
            ((entry.footprint)(pass), distinct(pass).len());
        let leaving = vertex.max(output * jobs);
        let mirrors = if copies == Copies::Stored { census.mirrors * mirror as u64 } else { 0 };
        let marks = (census.mirrors * 3 + census.phantoms * 2 + census.vertices * jobs as u64) / 8;
        let lines = 2 * (census.mirrors + census.phantoms) * line as u64;
        let wording: u64 = distinct(pass).into_iter().map(wording).sum();
        let state = census.vertices * (vertex + leaving) as u64 + census.edges * edge as u64;
        let relaying = if relayed > 0 { phantom_engine::relay_bytes(census.relayed, relayed) } else { 0 };
        state + 2 * census.counter_bytes * tables as u64 + mirrors + relaying + lines + marks + wording
    }

    /// Runs a pass of jobs that [can share](Self::can_share) one, on this node.
    pub async fn run(self, pass: Pass, inputs: Vec<Input>) -> Result<Outcome, Broken> {
        let mut graph = Graph::new(pass);
        let first_like =
            |input: &Input| inputs.iter().position(|other| same(&other.job, &input.job)).unwrap_or_default();
        let firsts: Vec<usize> = inputs.iter().map(first_like).collect();
        let distinct: Vec<&Input> =
            (0..inputs.len()).filter(|&i| firsts[i] == i).map(|i| &inputs[i]).collect();

        let located = locate(&mut graph, &distinct).await?;
        let sound: Vec<Located> = located.iter().flatten().cloned().collect();
        let outputs = match sound.first() {
            Some((job, ..)) => {
                (self.find(job).expect("a job is checked before it runs").run)(&mut graph, sound).await?
            }
            None => Vec::new(),
        };

        let mut outputs = outputs.into_iter().map(Answer::from);
        let mut fresh =
            located.into_iter().map(|job| job.map(|_| outputs.next().expect("each job has an output")));
        let mut answers: Vec<Result<Answer, String>> = Vec::new();
        for first in firsts {
            let answer = answers.get(first).cloned().or_else(|| fresh.next());
            answers.push(answer.expect("each job is new or a repeat"));
        }
        Ok(Outcome { answers, report: graph.finish() })
    }
}

/// Finds each job's subgraph and sources, or the source that fails it.
async fn locate<'a>(
    graph: &mut Graph,
    inputs: &[&'a Input],
) -> Result<Vec<Result<Located<'a>, String>>, Broken> {
    let subgraph =
        |input: &&Input| input.selection.as_ref().map_or_else(|| graph.vertices(), |s| graph.selection(s));
    let subgraphs: Vec<VertexSet> = inputs.iter().map(subgraph).collect();
    let mut places = Vec::new();
    for (input, subgraph) in inputs.iter().zip(&subgraphs) {
        places.extend(input.sources.iter().map(|&place| (place, subgraph)));
    }
    let mut found = graph.locate(&places).await?.into_iter();

    let located = inputs.iter().zip(subgraphs).map(|(input, subgraph)| {
        let mine: Vec<_> = found.by_ref().take(input.sources.len()).collect();
        let sources = input.job.sources.iter().flatten().zip(mine).map(|(id, found)| match found {
            Some((address, true)) => Ok(address),
            Some((_, false)) => Err(format!("source {id} is filtered out by the job's `where`")),
            None => Err(format!("source {id} is not a vertex of the snapshot")),
        });
        let sources: BTreeSet<Address> = sources.collect::<Result<_, _>>()?;
        Ok((&input.job, subgraph, sources.into_iter().collect()))
    });
    Ok(located.collect())
}
