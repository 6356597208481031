//! Running a pass of jobs on one node.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use phantom_engine::{Address, Broken, Found, Output, Pass, PassReport, Runner, Selection, Work};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::Job;

use crate::entry::{Entry, planned_sources};
use crate::plan::{families, input_bytes, pick, same};
use crate::registry::Registry;

/// A job, with what this node has looked up for it.
pub struct Input {
    /// The job, which has passed [`Registry::check`].
    pub job: Job,
    /// The vertices that pass its filter, for each of the node's shards.
    pub selection: Option<Arc<Vec<Bitmap>>>,
    /// For each of its sources that lives on this node, its shard's position and its index there.
    pub sources: Vec<Found>,
    /// The vertices that pass both its filter and its `sources_where`, if it has one, for each of the node's shards.
    pub source_set: Option<Vec<Bitmap>>,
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
    /// An encoded part for each of the node's shards.
    pub parts: Vec<Bytes>,
    /// The rows in those parts.
    pub rows: u64,
    /// The keys of the sources that the job chose for itself.
    pub sampled: Vec<i64>,
    /// How many iterations ran, if the job left that open.
    pub iterations: Option<u64>,
}

impl From<&Output> for Answer {
    fn from(output: &Output) -> Self {
        let (rows, parts): (Vec<u64>, _) = output.parts().into_iter().unzip();
        Self {
            parts,
            rows: rows.iter().sum(),
            sampled: output.sampled.clone(),
            iterations: output.iterations,
        }
    }
}

impl Registry {
    /// Runs a pass of jobs that [can share](Self::can_share) one, on this node.
    pub async fn run(self, mut pass: Pass, inputs: Vec<Input>) -> Result<Outcome, Broken> {
        let mut distinct: Vec<&Input> = Vec::new();
        let mut positions = Vec::new();
        for input in &inputs {
            let earlier = distinct.iter().position(|other| same(&other.job, &input.job));
            positions.push(earlier.unwrap_or(distinct.len()));
            distinct.extend(earlier.is_none().then_some(input));
        }
        let jobs: Vec<&Job> = distinct.iter().map(|input| &input.job).collect();
        pass.budget.bytes = pass.budget.bytes.saturating_sub(input_bytes(&jobs, &pass.budget.census));
        let mut runner = Runner::new(pass);
        let answers = match self.checked_all(&jobs) {
            Ok(entry) => run_distinct(&mut runner, entry, &distinct).await?,
            Err(reason) => vec![Err(reason); distinct.len()],
        };
        let answers = positions.into_iter().map(|position| answers[position].clone()).collect();
        Ok(Outcome { answers, report: runner.finish() })
    }
}

async fn run_distinct(
    runner: &mut Runner,
    entry: &Entry,
    inputs: &[&Input],
) -> Result<Vec<Result<Answer, String>>, Broken> {
    let jobs: Vec<&Job> = inputs.iter().map(|input| &input.job).collect();
    let families = families(entry, &jobs);
    // The jobs of a family have the same filter and sources, so the first speaks for all.
    let firsts: Vec<&Input> = families.iter().map(|family| inputs[family[0]]).collect();
    let selections = select(runner, &firsts);
    let sources = locate(runner, &firsts, &selections).await?;

    let mut answers = vec![Err(format!("{} gave the job no output", entry.name)); jobs.len()];
    let mut running = Vec::new();
    let mut work = Vec::new();
    for ((family, selection), sources) in families.iter().zip(selections).zip(sources) {
        match sources {
            Ok(sources) => {
                let (selection, source_set) = select_sources(runner, inputs[family[0]], selection).await?;
                let jobs = pick(&jobs, family);
                work.push(Work {
                    program: (entry.program)(&jobs),
                    selection,
                    sources,
                    source_set,
                    planned_sources: planned_sources(jobs[0]),
                    outputs: jobs.len(),
                    sweeps: jobs.iter().map(|job| (entry.sweeps)(job)).fold(0.0, f64::max),
                });
                running.push(family);
            }
            Err(reason) => family.iter().for_each(|&job| answers[job] = Err(reason.clone())),
        }
    }
    for (family, result) in running.into_iter().zip(runner.run(&work).await?) {
        match result {
            Ok(outputs) => {
                family.iter().zip(&outputs).for_each(|(&job, output)| answers[job] = Ok(output.into()))
            }
            Err(reason) => family.iter().for_each(|&job| answers[job] = Err(reason.clone())),
        }
    }
    Ok(answers)
}

/// Each job's graph. Jobs with the same filter get the same one, which the engine notices.
fn select(runner: &mut Runner, inputs: &[&Input]) -> Vec<Selection> {
    let mut selections: Vec<Selection> = Vec::new();
    for (position, input) in inputs.iter().enumerate() {
        let earlier = inputs[..position].iter().position(|other| other.job.filter == input.job.filter);
        selections.push(match earlier {
            Some(earlier) => selections[earlier].clone(),
            None => runner.select(input.selection.as_deref().map(Vec::as_slice)),
        });
    }
    selections
}

/// A job's graph, and the sources that its `sources_where` picks. If no node has one, the result must have no rows
/// whatever the algorithm, so the job's graph is then the empty one.
async fn select_sources(
    runner: &mut Runner,
    input: &Input,
    graph: Selection,
) -> Result<(Selection, Option<Selection>), Broken> {
    let Some(shards) = &input.source_set else { return Ok((graph, None)) };
    let sources = runner.select(Some(shards));
    let first_here =
        shards.iter().enumerate().find_map(|(shard, set)| Some((shard, set.iter().next()? as u32)));
    let has_any = runner.locate(&[(first_here, &sources)]).await?[0].is_some();
    Ok((if has_any { graph } else { sources.clone() }, Some(sources)))
}

/// A job's distinct sources if it names any, or the message about the source that fails it.
type Located = Result<Option<Vec<Address>>, String>;

async fn locate(
    runner: &mut Runner,
    inputs: &[&Input],
    selections: &[Selection],
) -> Result<Vec<Located>, Broken> {
    let mut places = Vec::new();
    for (input, selection) in inputs.iter().zip(selections) {
        places.extend(input.sources.iter().map(|&place| (place, selection)));
    }
    let mut found = runner.locate(&places).await?.into_iter();

    let check = |input: &&Input| {
        let Some(ids) = &input.job.sources else { return Ok(None) };
        let of_job: Vec<_> = found.by_ref().take(input.sources.len()).collect();
        let sources = ids.iter().zip(of_job).map(|(id, found)| match found {
            Some((address, true)) => Ok(address),
            Some((_, false)) => Err(format!("source {id} is filtered out by the job's `where`")),
            None => Err(format!("source {id} is not a vertex of the snapshot")),
        });
        let sources: BTreeSet<Address> = sources.collect::<Result<_, _>>()?;
        Ok(Some(sources.into_iter().collect()))
    };
    Ok(inputs.iter().map(check).collect())
}
