//! PageRank by power iteration, personalised if a job names sources (Page et al., 1999). With damping d and the set of
//! sources S, which is all vertices if there are none:
//!
//! ```text
//! rank(v) = d × Σ rank(u) / out_degree(u), over the edges u → v
//!         + (1 − d + d × dangling) / |S|,  if v is in S
//! ```
//!
//! where `dangling` is the total rank of the vertices with no out-edge. A `direction` reverses the edges, or makes
//! them undirected. With a `weight`, a vertex shares its rank in proportion to its edges' weights, and is dangling if those
//! sum to 0. With a `tolerance` it stops once an iteration
//! changes the ranks by less, in L1. It has then *converged*, which a job that first runs out of iterations has not.
//! That fails it, unless it has named their number itself.
//!
//! One lane answers all jobs that differ only in damping and iterations. With damping d, iteration k changes the ranks
//! x by d^k times a vector that does not depend on d. So a job with damping r·d, where r ≤ 1, has after n iterations the
//! ranks r^(n+1)·x(n) + (1 − r)·Σ r^k·x(k), summed over k ≤ n. No weight is negative, so its relative error is no larger
//! than that of x.

use std::cmp::Reverse;

use phantom_engine::{
    Arrival, Cost, Direction, Error, Field, Graph, Narrowing, Needs, Result, Sum, Term, Walk, ones,
};
use phantom_format::jobs::Wanted;
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm, Sources, Thinning};
use crate::undirected_rank::{self, Ranks};

/// Narrowing a walk costs about as much as this many of its steps save afterwards.
const WORTH_NARROWING: u64 = 4;

/// The most that a walk makes.
const PROGRESS_REPORTS: u64 = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PageRank {
    damping: f64,
    iterations: Option<u64>,
    tolerance: Option<f64>,
    direction: Direction,
    weight: Option<String>,
}

impl Default for PageRank {
    fn default() -> Self {
        Self { damping: 0.85, iterations: None, tolerance: None, direction: Direction::Out, weight: None }
    }
}

/// The equation, for each lane of a walk.
fn equation(walk: &Walk, jobs: &[PageRank]) -> impl Fn(Arrival) -> f64 + Copy + use<> {
    let mut damping = [0.0; Walk::MOST_LANES];
    let mut share_of_a_source = [0.0; Walk::MOST_LANES];
    for (lane, &job) in walk.jobs().iter().enumerate() {
        damping[lane] = jobs[job].damping;
        share_of_a_source[lane] = 1.0 / walk.sources(lane).max(1) as f64;
    }
    move |Arrival { lane, received, dangling, is_source }| {
        let d = damping[lane];
        d * received + is_source * (1.0 - d + d * dangling) * share_of_a_source[lane]
    }
}

impl SharedAlgorithm for PageRank {
    const SOURCES: Sources = Sources::Optional;
    const LANES: usize = Walk::MOST_LANES;
    const IS_DENSE: bool = true;
    const LANES_HAVE_OWN_SUMS: bool = true;
    const THINNING: Thinning = Thinning::Lists;

    fn columns(&self) -> &'static [&'static str] {
        &["rank"]
    }

    fn edge_values(&self, has_edge_filter: bool) -> Option<Wanted> {
        let is_masked = has_edge_filter && self.direction != Direction::Both;
        self.weight.clone().map(Wanted::Sum).or(is_masked.then_some(Wanted::Presence))
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        if jobs[0].direction == Direction::Both {
            return jobs[0].run_undirected(graph).await;
        }
        let mut leaders = leaders(jobs.iter(), |job, other| graph.has_same_graph(job, other));
        let members: Vec<(usize, usize)> = ones(graph.open_jobs()).map(|job| (job, leaders[job])).collect();
        leaders = members.iter().map(|&(_, leader)| leader).collect();
        leaders.sort_unstable();
        leaders.dedup();

        let steps = jobs.iter().map(Self::steps).max().unwrap_or(0);
        let width = width(leaders.len(), steps, graph.width());
        let mut sizes = vec![1; jobs.len()];
        if leaders.len() > width {
            // Lanes of like size go together, since a walk reads each edge that any of its lanes has.
            let subgraphs = Vec::from_iter((0..jobs.len()).map(|job| graph.vertices_of(job)));
            sizes = graph.count_each(&subgraphs).await?;
            leaders.sort_by_key(|&leader| Reverse(sizes[leader]));
        }
        loop {
            leaders.retain(|&leader| members.iter().any(|&(job, its)| its == leader && graph.is_open(job)));
            let next = &leaders[..leaders.len().min(Walk::MOST_LANES)];
            let members = members.iter().filter(|(_, leader)| next.contains(leader));
            let Some(steps) = members.clone().map(|&(job, _)| jobs[job].steps()).max() else { return Ok(()) };
            let kept = members.clone().filter(|&&(job, _)| graph.narrowing().keeps(job));
            let wanted = kept.fold(0, |wanted, (_, leader)| wanted | 1 << leader);
            let mut walk = Walk::new(graph, next, wanted, width, steps, jobs[0].direction).await?;
            if walk.places().len() == leaders.len() {
                walk.be_last();
            }
            let members = members.filter(|(_, leader)| walk.places().contains(leader));
            let members = Vec::from_iter(members.map(|&(job, leader)| Member::new(graph, jobs, job, leader)));
            iterate(graph, jobs, &sizes, &members, walk).await?;
        }
    }

    fn needs(jobs: &[Planned<Self>], width: usize) -> Needs {
        Self::narrowed_needs(jobs, width, Narrowing::NONE)
            .unwrap_or_else(|| undirected_rank::needs(jobs[0].job.weight.is_some()))
    }

    fn narrowed_needs(jobs: &[Planned<Self>], width: usize, narrowing: Narrowing) -> Option<Needs> {
        (jobs[0].job.direction != Direction::Both).then(|| needs(jobs, width, narrowing))
    }

    /// Short jobs may take turns in the lanes. A long one would keep the others waiting, so each has a lane from the start.
    fn can_share(jobs: &[Planned<Self>]) -> bool {
        let most_lanes = Walk::most_lanes(jobs[0].job.steps());
        let direction = jobs[0].job.direction;
        direction != Direction::Both
            && jobs
                .iter()
                .all(|it| it.job.direction == direction && Walk::most_lanes(it.job.steps()) == most_lanes)
            && (most_lanes == Walk::MOST_LANES || count_lanes(jobs, Narrowing::NONE).0 <= most_lanes)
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
        let flows = if self.direction == Direction::Both { 2.0 } else { 1.0 };
        flows * enough.min(self.iterations() as f64).max(0.0)
    }
}

impl PageRank {
    /// Answers the only job of a pass.
    async fn run_undirected(&self, graph: &mut Graph) -> Result<()> {
        let tolerance = self.tolerance.unwrap_or(0.0);
        let Ranks { rank, iterations, change, has_converged } = undirected_rank::iterate(
            graph,
            self.weight.is_some(),
            self.damping,
            self.iterations(),
            tolerance,
        )
        .await?;
        if !has_converged && self.must_converge() {
            return Err(Error::Failed(unconverged(iterations, change)));
        }
        let mut output = graph.output(&graph.vertices(), |v| rank.get(v));
        output.iterations = self.tolerance.map(|_| iterations);
        output.converged = self.tolerance.map(|_| has_converged);
        graph.answer(0, output).await;
        Ok(())
    }

    /// Whether it fails if it runs out of iterations.
    fn must_converge(&self) -> bool {
        self.tolerance.is_some() && self.iterations.is_none()
    }

    /// The most iterations that it runs.
    fn iterations(&self) -> u64 {
        self.iterations.unwrap_or(if self.tolerance.is_some() { 1000 } else { 20 })
    }

    /// The steps to make its walk for. A change is a difference of nearly equal ranks, and needs their full precision.
    /// Weights need its full range.
    fn steps(&self) -> u64 {
        if self.tolerance.is_some() || self.weight.is_some() { Walk::ENDLESS } else { self.iterations() }
    }
}

fn needs(jobs: &[Planned<PageRank>], width: usize, narrowing: Narrowing) -> Needs {
    let (places, _) = count_lanes(jobs, Narrowing::NONE);
    let (lanes, followers) = count_lanes(jobs, narrowing);
    let steps = jobs.iter().map(|it| it.job.steps()).max().unwrap_or(0);
    let lanes = self::width(lanes, steps, width);
    let mut needs = Walk::needs_of_some(self::width(places, steps, width), lanes, steps);
    if jobs.iter().any(|it| it.has_edge_filter || it.job.weight.is_some()) {
        needs = Walk::with_edge_values(needs, lanes, jobs[0].job.weight.is_some());
    }
    Needs {
        state: needs.state + Cost::bytes(size_of::<f64>()) * followers,
        row_bytes: size_of::<f32>(),
        ..needs
    }
}

/// How many lanes run at once, if so many are needed and memory allows so many short ones.
fn width(lanes: usize, steps: u64, allowed: usize) -> usize {
    if Walk::most_lanes(steps) == Walk::MOST_LANES { lanes.clamp(1, allowed) } else { lanes.max(1) }
}

/// For each job, the job whose lane answers it: the first with the highest damping, among those with the same graph.
fn leaders<'a>(
    jobs: impl Iterator<Item = &'a PageRank>,
    has_same_graph: impl Fn(usize, usize) -> bool,
) -> Vec<usize> {
    let jobs: Vec<&PageRank> = jobs.collect();
    let is_fixed = |job: usize| jobs[job].tolerance.is_none();
    let leader_of = |job: usize| {
        let family =
            (0..jobs.len()).filter(|&other| is_fixed(job) && is_fixed(other) && has_same_graph(job, other));
        family.min_by(|&a, &b| jobs[b].damping.total_cmp(&jobs[a].damping)).unwrap_or(job)
    };
    (0..jobs.len()).map(leader_of).collect()
}

/// How many lanes the jobs that a narrowing keeps need, and how many of those jobs have less damping than their lane.
fn count_lanes(jobs: &[Planned<PageRank>], narrowing: Narrowing) -> (usize, usize) {
    let leaders = leaders(jobs.iter().map(|it| &*it.job), |job, other| {
        jobs[job].first_alike == jobs[other].first_alike
    });
    let kept = (0..jobs.len()).filter(|&job| narrowing.keeps(job));
    let lanes = kept.clone().fold(0u64, |lanes, job| lanes | 1 << leaders[job]);
    let followers = kept.filter(|&job| jobs[job].job.damping < jobs[leaders[job]].job.damping);
    (lanes.count_ones() as usize, followers.count())
}

/// A bit for each job whose lane answers any of these.
fn leaders_of<'a>(members: impl Iterator<Item = &'a Member>) -> u64 {
    members.fold(0, |leaders, member| leaders | 1 << member.leader)
}

/// A job that a walk answers.
struct Member {
    job: usize,
    /// The job that its lane was made for.
    leader: usize,
    /// 1 − r.
    gap: f64,
    /// The sum over the iterations so far, unless the gap is zero or the job is left out.
    series: Option<Field<f64>>,
}

impl Member {
    fn new(graph: &mut Graph, jobs: &[PageRank], job: usize, leader: usize) -> Self {
        let [own, highest] = [job, leader].map(|job| jobs[job].damping);
        let gap = if own < highest { (highest - own) / highest } else { 0.0 };
        Self { job, leader, gap, series: (gap > 0.0).then(|| graph.field_of(job)).flatten() }
    }

    /// Only a job that is left out may have none.
    fn lane(&self, walk: &Walk) -> Option<usize> {
        walk.jobs().iter().position(|&job| job == self.leader)
    }

    /// Unlike its lane, this is the same in every attempt.
    fn place(&self, walk: &Walk) -> usize {
        walk.places().iter().position(|&job| job == self.leader).expect("the place of an open job is kept")
    }

    /// r^k.
    fn weight(&self, iteration: u64) -> f64 {
        (1.0 - self.gap).powf(iteration as f64)
    }

    async fn answer(&self, graph: &mut Graph, walk: &Walk, job: &PageRank, iteration: u64, converged: bool) {
        let Some(lane) = self.lane(walk) else {
            assert!(!graph.narrowing().keeps(self.job), "the lane of an open job is kept");
            // This closes it, as its answer did, and nobody is told.
            return graph.fail(self.job, String::new()).await;
        };
        let weight = self.weight(iteration + 1);
        let mut output = graph.output(&graph.vertices_of(self.job), |v| {
            weight * walk.amount(v, lane) + self.series.as_ref().map_or(0.0, |series| series.get(v))
        });
        output.iterations = job.tolerance.map(|_| iteration);
        output.converged = job.tolerance.map(|_| converged);
        graph.answer(self.job, output).await;
    }
}

/// Iterates until every member is answered or withdrawn, in ever fewer lanes. A step of each job counts for its `sizes`.
async fn iterate(
    graph: &mut Graph,
    jobs: &[PageRank],
    sizes: &[u64],
    members: &[Member],
    mut walk: Walk,
) -> Result<()> {
    let open = |graph: &Graph| Vec::from_iter(members.iter().filter(|member| graph.is_open(member.job)));
    for member in members {
        if let Some(reason) = walk.failure_of(member.leader) {
            graph.fail(member.job, reason.to_owned()).await;
        }
    }
    let mut rank = equation(&walk, jobs);
    walk.start(graph, rank, &terms(&walk, &open(graph), 0));
    let mut iteration = graph.start_loop(0)?;
    loop {
        for member in open(graph).into_iter().filter(|member| jobs[member.job].iterations() == *iteration) {
            member.answer(graph, &walk, &jobs[member.job], *iteration, false).await;
        }
        let running = open(graph);
        let Some(last) = running.iter().map(|member| jobs[member.job].iterations()).max() else {
            return Ok(());
        };
        let leaders = leaders_of(running.iter().copied());
        if walk.can_narrow(leaders) && last - *iteration >= WORTH_NARROWING {
            walk = walk.narrow(graph, leaders).await?;
            rank = equation(&walk, jobs);
            iteration = graph.start_loop(*iteration)?;
            continue;
        }

        let readings = Vec::from_iter(running.iter().filter_map(|member| {
            let job = &jobs[member.job];
            let steps = if job.tolerance.is_some() { Walk::ENDLESS } else { job.iterations() };
            Some(Walk::reading(member.lane(&walk)?, steps))
        }));
        let step = *iteration + 1;
        let goes_on = |job: &PageRank| job.tolerance.is_none() && job.iterations() > step;
        if running.iter().all(|member| goes_on(&jobs[member.job])) {
            walk.will_step_again();
        }
        walk.step(graph, &readings, rank, &terms(&walk, &running, step)).await?;
        *iteration += 1;
        if step.is_multiple_of(last.div_ceil(PROGRESS_REPORTS)) {
            report_progress(graph, jobs, sizes, &running, step);
        }
        for (member, change) in changes(graph, jobs, &walk, running).await? {
            let job = &jobs[member.job];
            if Some(change) < job.tolerance {
                member.answer(graph, &walk, job, *iteration, true).await;
            } else if job.must_converge() && job.iterations() == *iteration {
                graph.fail(member.job, unconverged(*iteration, change)).await;
            }
        }
        graph.next_round(&iteration)?;
    }
}

/// Tells the share of all jobs' steps that have been taken, unless a tolerance leaves their number open.
fn report_progress(graph: &Graph, jobs: &[PageRank], sizes: &[u64], running: &[&Member], iteration: u64) {
    let work = |job: usize, steps: u64| sizes[job] as f64 * steps as f64;
    let of = |job: usize| work(job, jobs[job].iterations());
    let all: f64 = (0..jobs.len()).map(of).sum();
    let left = ones(graph.open_jobs()).map(of).sum::<f64>()
        - running.iter().filter(|it| graph.is_open(it.job)).map(|it| work(it.job, iteration)).sum::<f64>();
    if all > 0.0 && jobs.iter().all(|job| job.tolerance.is_none()) {
        graph.report_progress(1.0 - left / all);
    }
}

/// What an iteration adds to the series of the jobs that have less damping than their lane.
fn terms<'a>(walk: &Walk, members: &[&'a Member], iteration: u64) -> Vec<Term<'a>> {
    let term = |member: &&'a Member| {
        let weight = member.gap * member.weight(iteration);
        Some(Term { sum: member.series.as_ref()?, lane: member.lane(walk)?, weight })
    };
    members.iter().filter_map(term).collect()
}

fn unconverged(iterations: u64, change: f64) -> String {
    format!(
        "it did not converge: iteration {iterations} still changed the ranks by {change:.2e} in all; \
         raise `tolerance`, lower `damping`, or allow more with `iterations`"
    )
}

/// Those of some jobs that have a tolerance, each with how much the last step changed its ranks. That is negative for a job
/// that has no ranks, so that it is below even a tolerance of 0.
async fn changes<'a>(
    graph: &mut Graph,
    jobs: &[PageRank],
    walk: &Walk,
    mut members: Vec<&'a Member>,
) -> Result<Vec<(&'a Member, f64)>> {
    members.retain(|member| jobs[member.job].tolerance.is_some());
    if members.is_empty() {
        return Ok(Vec::new());
    }
    let lanes = Vec::from_iter(members.iter().filter_map(|it| Some((it.place(walk), it.lane(walk)?))));
    let vertices = graph.all_vertices();
    let changes = graph.reduce(&vertices, |v| {
        let mut changes = [Sum(0.0); Walk::MOST_LANES];
        for &(place, lane) in &lanes {
            let change = (walk.amount(v, lane) - walk.last_amount(v, lane)).abs();
            changes[place] = Sum(if walk.sources(lane) == 0 { -1.0 } else { change });
        }
        changes
    });
    let changes = changes.await?;
    Ok(members.into_iter().map(|member| (member, changes[member.place(walk)].0)).collect())
}
