//! Running a pass of jobs on one node.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_engine::{
    Address, Budget, EdgeInput, Found, JobGraph, JobsDigest, MOST_JOBS, Narrowing, Pass, PassReport,
    Readings, Runner, Selection, Stop, Stops,
};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{Id, Job};

use crate::entry::{first_alike, has_same_graph};
use crate::registry::Registry;

/// A job, with what this node has looked up for it.
pub struct Input {
    /// The job, which has passed [`Registry::check`].
    pub job: Job,
    /// The vertices that pass its filter and that it does not drop, for each of the node's shards.
    pub selection: Option<Arc<Vec<Bitmap>>>,
    /// For each of its sources that lives on this node, its shard's position and its index there.
    pub sources: Vec<Found>,
    /// The vertices that pass both its filter and its `sources_where`, if it has one, for each of the node's shards.
    pub source_set: Option<Vec<Bitmap>>,
    /// What its `stop_where` comes to, if it has one, for each of the node's shards.
    pub stops: Option<Stops<Arc<Vec<Bitmap>>>>,
    /// For each of its [measures](Registry::measures).
    pub readings: Vec<Readings>,
    /// The values that answer its [query of the edges](Registry::edge_query), if it has one.
    pub edges: Option<EdgeInput>,
    /// Why one of its expressions fails on a row of this node, if it does. The job then fails on every node before it runs,
    /// and the others give an empty reason.
    pub failure: Option<String>,
}

impl Registry {
    /// Runs a pass of jobs that [can share](Self::can_share) one, on this node. The pass's keeper gets their answers.
    pub async fn run(self, mut pass: Pass, inputs: Vec<Input>) -> Result<PassReport, Stop> {
        let jobs: Vec<&Job> = inputs.iter().map(|input| &input.job).collect();
        let entry = match self.checked_all(&jobs) {
            Ok(entry) if jobs.len() <= MOST_JOBS => entry,
            refused => {
                let reason = refused.err().unwrap_or_else(|| format!("a pass has at most {MOST_JOBS} jobs"));
                for job in 0..jobs.len() {
                    pass.keeper.answer(job, Err(reason.clone())).await;
                }
                return Ok(PassReport::default());
            }
        };
        pass.budget.width = pass.budget.width.min(entry.lanes);
        let Budget { width, narrowing, ref census, .. } = pass.budget;
        let narrowed = self.narrowed_footprint(&jobs, census, pass.copies, width, narrowing);
        let footprint = narrowed.unwrap_or_else(|| self.footprint(&jobs, census, pass.copies, width));
        if narrowed.is_none() {
            pass.budget.narrowing = Narrowing::NONE;
        }
        let mut runner = Runner::join(pass, digest(&jobs)).await?;

        let failures = self.agree_on_failures(&mut runner, &inputs).await?;
        let selections = select(&mut runner, &inputs);
        let sources = locate(&mut runner, &inputs, &selections).await?;
        let mut graphs = Vec::new();
        for (((input, selection), sources), failure) in
            inputs.iter().zip(selections).zip(sources).zip(failures)
        {
            let (mut selection, source_set) = select_sources(&mut runner, input, selection).await?;
            let failure = failure.or_else(|| sources.as_ref().err().cloned());
            let (sources, mut skipped) = sources.unwrap_or_else(|_| (Some(Arc::default()), Vec::new()));
            if sources.as_ref().is_some_and(|sources| sources.is_empty()) {
                selection = runner.select_none();
            }
            // One node of one piece is enough to list them.
            skipped.retain(|_| runner.is_first() && input.job.share.index == 0);
            let mut select = |shards: &[Bitmap]| runner.select(Some(shards));
            let stops = input.stops.as_ref();
            graphs.push(JobGraph {
                selection,
                sources,
                source_set,
                first_alike: first_alike(&jobs, &input.job),
                share: input.job.share,
                columns: (entry.columns)(&input.job),
                skipped,
                stops: stops.map(|it| Stops { certain: select(&it.certain), doubtful: select(&it.doubtful) }),
                readings: input.readings.clone(),
                reads_stored_rows: input.job.reads_stored_rows,
                lacks_rows: input.job.lacks_rows,
                edges: input.edges.clone(),
                failure,
            });
        }
        runner.run(&(entry.program)(&jobs), graphs, footprint).await
    }

    /// For each job whose expression has failed on any node, the reason as far as this node knows it.
    async fn agree_on_failures(
        self,
        runner: &mut Runner,
        inputs: &[Input],
    ) -> Result<Vec<Option<String>>, Stop> {
        let failed_here =
            inputs.iter().enumerate().map(|(job, input)| u64::from(input.failure.is_some()) << job);
        let may_fail = inputs.iter().any(|input| self.reads_columns(&input.job));
        let failed = if may_fail { runner.unite(failed_here.sum()).await? } else { 0 };
        let reason = |(job, input): (usize, &Input)| {
            (failed >> job & 1 == 1).then(|| input.failure.clone().unwrap_or_default())
        };
        Ok(inputs.iter().enumerate().map(reason).collect())
    }
}

/// What a checkpoint knows its jobs by.
fn digest(jobs: &[&Job]) -> JobsDigest {
    let mut hasher = blake3::Hasher::new();
    for job in jobs {
        // Only what cannot change the answer is left out, so a new field counts unless it is named here.
        let question = Job {
            name: String::new(),
            user: None,
            uses: Default::default(),
            reads_stored_rows: false,
            lacks_rows: false,
            rows_per_hundred_edges: None,
            ..Job::clone(job)
        };
        serde_json::to_writer(&mut hasher, &question).expect("a job is JSON");
    }
    let mut digest = JobsDigest::default();
    hasher.finalize_xof().fill(&mut digest);
    digest
}

/// Each job's graph. Jobs with the same filter get the same one, which the engine notices.
fn select(runner: &mut Runner, inputs: &[Input]) -> Vec<Selection> {
    let mut selections: Vec<Selection> = Vec::new();
    for (position, input) in inputs.iter().enumerate() {
        let has_same_vertices =
            |Input { job, .. }: &Input| match job.drops_isolated() || input.job.drops_isolated() {
                true => has_same_graph(job, &input.job),
                false => job.filter == input.job.filter,
            };
        let earlier = inputs[..position].iter().position(has_same_vertices);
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
) -> Result<(Selection, Option<Selection>), Stop> {
    let Some(shards) = &input.source_set else { return Ok((graph, None)) };
    let sources = runner.select(Some(shards));
    let first_here =
        shards.iter().enumerate().find_map(|(shard, set)| Some((shard, set.iter().next()? as u32)));
    let has_any = runner.locate(&[(first_here, &sources)]).await?[0].is_some();
    Ok((if has_any { graph } else { sources.clone() }, Some(sources)))
}

/// A job's distinct sources if it names any and those that it skips, or the message about the source that fails it.
type Located = Result<(Option<Arc<[Address]>>, Vec<Id>), String>;

async fn locate(
    runner: &mut Runner,
    inputs: &[Input],
    selections: &[Selection],
) -> Result<Vec<Located>, Stop> {
    let mut places = Vec::new();
    for (input, selection) in inputs.iter().zip(selections) {
        places.extend(input.sources.iter().map(|&place| (place, selection)));
    }
    let mut found = runner.locate(&places).await?.into_iter();

    let check = |input: &Input| {
        let Some(ids) = &input.job.sources else { return Ok((None, Vec::new())) };
        let of_job: Vec<_> = found.by_ref().take(input.sources.len()).collect();
        let mut sources = Vec::new();
        let mut seen = BTreeSet::new();
        let mut skipped = BTreeSet::new();
        for (id, found) in ids.iter().zip(of_job) {
            match found {
                Some((address, true)) => sources.extend(seen.insert(address).then_some(address)),
                _ if input.job.skips_missing_sources() => _ = skipped.insert(id),
                Some((_, false)) => return Err(filtered_out(&input.job, id)),
                None => return Err(format!("source {id} is not a vertex of the snapshot")),
            }
        }
        Ok((Some(sources.into()), skipped.into_iter().cloned().collect()))
    };
    Ok(inputs.iter().map(check).collect())
}

fn filtered_out(job: &Job, source: &Id) -> String {
    let cause = match (job.filter.is_some(), job.drops_isolated()) {
        (_, false) => "the job's `where`",
        (false, true) => "`isolated`, since it has no passing row",
        (true, true) => "the job's `where`, or by `isolated` since it has no passing row",
    };
    format!("source {source} is filtered out by {cause}")
}
