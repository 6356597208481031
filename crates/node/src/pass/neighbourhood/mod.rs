//! Runs a pass on just its jobs' *neighbourhood*, if that is small: the vertices and the rows that they can get to.
//!
//! The members `search` their [timelines](crate::timelines) from the sources, as far as each job's [`Spread`]s say, and test a filter only on
//! the rows that they meet, and the `conditions` only at the vertices. A job that declares none has all the vertices that pass its `where`, and the rows among them. What is found is
//! laid out as a `subgraph` whose shards have only those vertices, and the program runs on it unchanged. The `keeper` then puts each output's
//! rows back at their own indices.
//!
//! Any member may give up, if the search grows too large, a filter fails or it has no timelines. All then run the pass on the whole graph.

mod conditions;
mod keeper;
mod search;
mod subgraph;

use std::sync::Arc;

use phantom_algorithms::{Cadence, Input, Keeper, Registry, Spread};
use phantom_bsp::Rounds;
use phantom_engine::Direction;
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{EdgeQuery, Job, Wanted};
use phantom_layout::Layout;
use phantom_protocol::{Fault, Pass, Snapshot};
use phantom_runtime::memory::has_to_spare;
use tracing::debug;

pub use self::conditions::Conditions;
use self::search::{Limits, Search};
use crate::context::Context;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;
use crate::timelines::Sieve;

/// A node may have one end of a row in the neighbourhood for so many ends of its edges. Beyond that the whole graph is about as quick.
/// It is sooner so for jobs that only mask its lists.
const ONE_END_IN: u64 = 24;
const ONE_END_IN_IF_MASKED: u64 = 128;
/// A search with no limit on its hops either dies out soon or gets nearly everywhere, so it is given up so many times sooner.
const LESS_IF_ENDLESS: u64 = 4;
/// It may have so many in any case.
const FEW_ENDS: u64 = 256;
/// What one of them takes until the subgraph is laid out.
const END_BYTES: u64 = 96;

/// A search of at most so many hops is likely to stay small.
const FEW_HOPS: u64 = 3;

/// The graph that a pass runs on in place of the whole.
pub struct Neighbourhood {
    pub layout: Arc<Layout>,
    /// By local shard, the index in the snapshot of each of its vertices, and how many vertices the shard has there.
    shards: Vec<(Vec<u32>, usize)>,
}

/// How one job's part of the neighbourhood is found.
struct Plan {
    sieve: Sieve,
    wanted: Wanted,
    spreads: Vec<Spread>,
    /// Whether they start at all of its vertices, and not at its sources.
    is_induced: bool,
    /// Those that the job's inputs have been looked up without.
    conditions: Conditions,
}

/// How the members of a pass try to find its neighbourhood.
pub struct Attempt {
    /// By job.
    plans: Vec<Plan>,
    /// Whether the plans have the jobs' conditions.
    has_conditions: bool,
    may_build_timelines: bool,
}

impl Attempt {
    /// It is the same on every member. A pass on its neighbourhood takes no checkpoint, so there is none if its user has asked for them.
    pub fn of(node: &Context, snapshot: &Snapshot, order: &Pass) -> Option<Self> {
        let algorithms = node.config.algorithms;
        let jobs = &order.jobs;
        // A search that only follows the layout's lists costs what it touches already, but for its conditions.
        let reads_all = |job: &Job| {
            algorithms.edge_query(job).is_some()
                || (algorithms.width(job) == 1 && !algorithms.spreads(job).is_empty())
        };
        let is_short = |job: &Job| algorithms.spreads(job).first().is_some_and(|it| it.hops <= FEW_HOPS);
        let has_conditions = |job: &Job| job.filter.is_some() || job.stop_where.is_some();
        let is_allowed = order.sharing && order.resume.is_none() && order.checkpoint_every.is_none();
        let reads_all = is_allowed && jobs.iter().any(reads_all);
        if !reads_all && !matches!(&jobs[..], [job] if is_allowed && is_short(job) && has_conditions(job)) {
            return None;
        }
        let mut plans =
            Option::<Vec<_>>::from_iter(jobs.iter().map(|job| plan(algorithms, snapshot, job, jobs.len())))?;
        let conditions = jobs
            .iter()
            .zip(&plans)
            .map(|(job, plan)| (!plan.is_induced).then(|| Conditions::of(job, snapshot))?);
        let conditions = Option::<Vec<_>>::from_iter(conditions).filter(|_| jobs.iter().any(has_conditions));
        // A search with no bound of any kind nearly always ends up too large.
        let is_bounded = |(job, plan): (&Job, &Plan)| {
            has_conditions(job)
                || job.edge_where.is_some()
                || plan.spreads.iter().all(|it| it.hops < u64::MAX)
        };
        let may_build_timelines = reads_all && jobs.iter().zip(&plans).all(is_bounded);
        let has_conditions = conditions.is_some();
        plans.iter_mut().zip(conditions.into_iter().flatten()).for_each(|(plan, it)| plan.conditions = it);
        (reads_all || has_conditions).then_some(Self { plans, has_conditions, may_build_timelines })
    }

    /// The jobs without their conditions, if those are not to be looked up beforehand.
    pub fn bare_jobs(&self, jobs: &[Job]) -> Option<Vec<Job>> {
        let bare = |job: &Job| Job { filter: None, stop_where: None, ..job.clone() };
        self.has_conditions.then(|| jobs.iter().map(bare).collect())
    }

    /// Those that one of the jobs has been looked up without.
    pub fn conditions_of(&self, job: usize) -> &Conditions {
        &self.plans[job].conditions
    }

    /// If it is found, the inputs become those of the `jobs` on the subgraph. Every member must call it, from a driver.
    pub async fn find(
        self,
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
        jobs: &[Job],
        inputs: &mut [Input],
    ) -> Result<Option<Neighbourhood>, Fault> {
        let plans = &self.plans;
        let limits = limits(reader, &jobs[0], plans);
        let starts: usize = plans.iter().zip(&*inputs).map(|(plan, input)| plan.count_starts(input)).sum();
        let is_few = starts as u64 <= limits.ends / 4;
        let Some(timelines) = reader.timelines(rounds, is_few, self.may_build_timelines).await? else {
            return Ok(None);
        };
        let Some(found) = Search::new(reader, timelines, plans, inputs, limits).run(rounds).await? else {
            debug!("a pass goes too far to run on its neighbourhood");
            return Ok(None);
        };
        let mut tested = Vec::new();
        if self.has_conditions {
            for plan in plans {
                for (shard, indices) in found.vertices.iter().enumerate() {
                    tested.push(plan.conditions.test(reader, shard, indices).await?);
                }
            }
            if rounds.sum([tested.iter().filter(|it| it.is_none()).count() as u64]).await.map_err(fault_of)?
                != [0]
            {
                return Ok(None);
            }
        }
        let rows = found.rows.iter().map(Vec::len).sum::<usize>();
        let Some(neighbourhood) = subgraph::lay_out(reader, rounds, plans, inputs, found).await? else {
            return Ok(None);
        };
        let mut tested = tested.into_iter().flatten();
        for (input, job) in inputs.iter_mut().zip(jobs).filter(|_| self.has_conditions) {
            conditions::apply(input, job, tested.by_ref().take(reader.routes.len()));
        }
        debug!(rows, "a pass runs on its neighbourhood");
        Ok(Some(neighbourhood))
    }
}

impl Neighbourhood {
    /// Has a pass run on it.
    pub fn confine(self, pass: &mut phantom_engine::Pass) {
        pass.layout = self.layout;
        pass.cadence = Cadence::Every(u64::MAX);
        pass.keeper = Arc::new(keeper::Widening { keeper: pass.keeper.clone(), shards: self.shards })
            as Arc<dyn Keeper>;
    }
}

/// There is none for a job that must see every row.
fn plan(algorithms: Registry, snapshot: &Snapshot, job: &Job, jobs_in_pass: usize) -> Option<Plan> {
    let query = algorithms.edge_query(job).unwrap_or(EdgeQuery { filter: None, wanted: Wanted::Presence });
    // Here each job has only the values of its own rows.
    if (jobs_in_pass > 1 && !algorithms.lanes_have_own_values(job)) || !algorithms.measures(job).is_empty() {
        return None;
    }
    let sieve = Sieve::new(&query, snapshot)?;
    // A flaw fails the job in any row of its graph, and only an induced search meets all of those.
    let spreads = Some(algorithms.spreads(job)).filter(|it| !it.is_empty() && !sieve.query.may_fail());
    let induced = || {
        job.filter
            .as_ref()
            .filter(|_| algorithms.keeps_to_its_graph(job))
            .map(|_| vec![Spread { closes: true, ..Spread::new(Direction::Out, Some(0)) }])
    };
    Some(Plan {
        is_induced: spreads.is_none(),
        spreads: spreads.or_else(induced)?,
        wanted: query.wanted,
        sieve,
        conditions: Conditions::default(),
    })
}

impl Plan {
    /// By local shard, the vertices at which it starts beside the job's named sources.
    fn start_sets<'a>(&self, input: &'a Input) -> &'a [Bitmap] {
        let sets = if self.is_induced { input.selection.as_deref() } else { input.source_set.as_ref() };
        sets.map_or(&[], Vec::as_slice)
    }

    fn count_starts(&self, input: &Input) -> usize {
        self.start_sets(input).iter().map(Bitmap::count).sum::<usize>()
            + input.sources.iter().flatten().count()
    }
}

fn limits(RowReader { node, graph, .. }: &RowReader, job: &Job, plans: &[Plan]) -> Limits {
    let algorithms = node.config.algorithms;
    let is_masked = algorithms.width(job) > 1
        && !algorithms.derives_layout(job)
        && algorithms.edge_query(job).is_none_or(|query| query.wanted == Wanted::Presence);
    let mut ends = graph.census.edge_ends / if is_masked { ONE_END_IN_IF_MASKED } else { ONE_END_IN };
    if plans.iter().flat_map(|plan| &plan.spreads).any(|spread| spread.hops == u64::MAX) {
        ends /= LESS_IF_ENDLESS;
    }
    while ends > FEW_ENDS && !has_to_spare((END_BYTES * ends) as usize) {
        ends /= 2;
    }
    let ends = ends.max(FEW_ENDS);
    Limits { ends, tested: 16 * ends }
}
