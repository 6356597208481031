//! Communities of high modularity, by the Leiden method (Traag, Waltman and van Eck, 2019).
//!
//! An iteration starts from the communities that the last one found. On each level it [moves](moves::improve) blocks between
//! communities, [refines](moves::refine) each community into connected parts, and contracts those to the blocks of the next
//! level. When no two blocks merge, they are the communities, so every community is connected.
//!
//! A job with a `start` begins every search from the connected pieces of its groups, and its communities inherit their [`labels`].
//!
//! Weights are whole numbers, and every order and tie is drawn from keys and the seed. The answer is therefore the same on
//! any layout, and after any resume.

mod labels;
mod moves;

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Address, Coarsening, Field, Graph, Key, Level, Merge, Min, Multilevel, Name, Output, Result, Sum,
};
use phantom_format::jobs::{Measure, Purpose, Wanted};
use serde::Deserialize;

use self::labels::{Communities, Start};
use self::moves::{Draw, Objective};
use crate::algorithm::{Algorithm, Thinning};

/// A search ends after this many iterations, or at one that raises modularity by less than its [`least_gain`].
const MOST_ITERATIONS: u64 = 64;

/// A search whose gains have fallen quickly has little left to find. One that goes on gaining does so in many small steps.
fn least_gain(iterations: u64) -> f64 {
    (2e-3 / iterations.pow(2) as f64).max(1e-4)
}

/// Luck matters more in a small graph, so that is searched again from the start: as often as this many ends of edges allow, up
/// to [`MOST_SEARCHES`].
const SEARCHED_ENDS: u64 = 1 << 17;
const MOST_SEARCHES: u64 = 8;

/// Weights can make luck matter as much in a graph of any size, if a few vertices have most of them. Such a graph is searched once
/// for each time that their number goes into this, up to [`MOST_WEIGHTED_SEARCHES`].
const SEARCHED_HEAVY_VERTICES: f64 = 512.0;
const MOST_WEIGHTED_SEARCHES: u64 = 64;
/// Beyond [`MOST_SEARCHES`], that goes on only as far as this many ends of edges allow.
const SEARCHED_WEIGHTED_ENDS: u64 = 1 << 22;

/// So it does if there are only a few communities, since one wrong merger then costs hundredths. Such a graph is searched once for
/// each time that their number goes into this, up to [`MOST_SEARCHES`].
const SEARCHED_COMMUNITIES: f64 = 48.0;

/// How often a graph with so many `ends` is searched. `squares` is as in the [`Score`] of its vertices, or 0 without weights.
fn searches(ends: u64, squares: u64, [_, Sum(of_communities)]: Score) -> u64 {
    let by_communities = (SEARCHED_COMMUNITIES * of_communities as f64 * SQUARE_UNIT) as u64;
    let by_size = (SEARCHED_ENDS / ends.max(1)).max(by_communities).clamp(1, MOST_SEARCHES);
    let affordable = (SEARCHED_WEIGHTED_ENDS / ends.max(1)).clamp(MOST_SEARCHES, MOST_WEIGHTED_SEARCHES);
    // The squares of n equal shares add up to 1/n.
    let by_weights = (SEARCHED_HEAVY_VERTICES * squares as f64 * SQUARE_UNIT) as u64;
    by_size.max(by_weights.min(affordable))
}

/// A merger of two large communities may gain only once their vertices have moved. So a graph that is searched more than once ends
/// with further searches from its best communities, whose first iterations have these shares of the resolution.
const MERGING_SHARES: [f64; 2] = [0.8, 0.6];

/// By how much an iteration raises the job's `resolution`.
///
/// The first moves can spread one community over several groups, and nothing parts those again. So most searches after the first
/// begin with smaller communities, and let them merge over a few iterations.
fn excess(resolution: f64, Progress { searches, mergers, iterations, .. }: Progress) -> f64 {
    if let Some(merger) = mergers.checked_sub(1) {
        return if iterations == 0 { (MERGING_SHARES[merger as usize] - 1.0) * resolution } else { 0.0 };
    }
    const STEPS: [f64; 3] = [2.0, 1.0, 0.25];
    let steps = &STEPS[STEPS.len() - searches as usize % (STEPS.len() + 1)..];
    steps.get(iterations as usize).map_or(0.0, |step| step * resolution.max(1.0))
}

/// A further search would give many vertices other labels. So there is none if the pieces of a `start` already had this share of the
/// modularity that the first search has found.
const GOOD_START: f64 = 0.75;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leiden {
    resolution: Option<f64>,
    seed: Option<u64>,
    weight: Option<String>,
    start: Option<String>,
}

/// How far the job has come.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Progress {
    searches: u64,
    /// How many of the [merging](MERGING_SHARES) searches have begun.
    mergers: u64,
    /// Of the present search.
    iterations: u64,
    /// The modularity after its last iteration, and the highest of any.
    latest: f64,
    highest: f64,
}

impl Algorithm for Leiden {
    const THINNING: Thinning = Thinning::Blocks;

    fn columns(&self) -> &'static [&'static str] {
        &["community", "label"]
    }

    fn measures(&self) -> Vec<Measure> {
        let measure = |text: &String| Measure {
            text: text.clone(),
            is_of_edges: false,
            purpose: Purpose::Label,
            rows: None,
        };
        self.start.iter().map(measure).collect()
    }

    fn edge_values(&self, has_edge_filter: bool) -> Option<Wanted> {
        self.weight.clone().map(Wanted::Sum).or(has_edge_filter.then_some(Wanted::Presence))
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let vertices = graph.vertices();
        let start = self.start.as_ref().map(|_| Start(graph.readings(0)));
        let leader = self.search(graph, start.as_ref()).await?;
        let [of_leader, smallest] = [graph.field(), graph.field()];
        graph.vertex_map(&vertices, |v| of_leader.set(v, Min::NOTHING));
        graph.send_to(&vertices, |v| (leader.get(v), Min(v.key())), &of_leader).await?;
        graph.read(&vertices, |v| leader.get(v), &of_leader, &smallest).await?;
        drop(of_leader);
        let label =
            labels::label(graph, Communities { leader: &leader, smallest: &smallest }, start.as_ref())
                .await?;
        Ok(graph.output(&vertices, |v| (Key(smallest.get(v).0), label.get(v))))
    }

    fn check(&self, _: bool) -> Result<(), String> {
        match self.resolution {
            Some(resolution) if resolution < 0.0 => Err("resolution must be 0 or more".into()),
            _ => Ok(()),
        }
    }

    fn sweeps(&self, _: usize) -> f64 {
        300.0
    }
}

impl Leiden {
    /// Gives each vertex the leader of its community.
    async fn search(&self, graph: &mut Graph, start: Option<&Start>) -> Result<Field<Address>> {
        let vertices = graph.vertices();
        let resolution = self.resolution.unwrap_or(1.0);
        let seed = Draw::new(self.seed.unwrap_or(0));
        let pieces = start.map(|_| graph.field());
        if let Some((start, pieces)) = start.zip(pieces.as_ref()) {
            start.find_groups(graph, pieces).await?;
        }
        let mut hierarchy = graph.hierarchy(self.weight.is_some() || graph.has_edge_values());
        let mut at_start = f64::MIN;
        if let Some(pieces) = &pieces {
            // If no block leaves its group and any link is worth joining, the last level's blocks are the pieces.
            let splitting = Iteration { resolution: 0.0, draw: seed, is_weighted: false, moves: false };
            let [score, [Sum(volume), _], _] = graph.multilevel(&mut hierarchy, &splitting, pieces).await?;
            at_start = Objective { resolution, ..splitting.objective(volume) }.modularity(score);
        }

        let [leader, best] = [graph.field(), graph.field()];
        let first = Progress { searches: 0, mergers: 0, iterations: 0, latest: f64::MIN, highest: f64::MIN };
        let mut progress = graph.start_loop(first)?;
        loop {
            if progress.iterations == 0 {
                let from = if progress.mergers > 0 { Some(&best) } else { pieces.as_ref() };
                graph.vertex_map(&vertices, |v| leader.set(v, from.map_or(v.address(), |it| it.get(v))));
            }
            let draw = seed.then(progress.searches).then(progress.iterations);
            let excess = excess(resolution, *progress);
            let is_weighted = self.weight.is_some();
            let iteration = Iteration { resolution: resolution + excess, draw, is_weighted, moves: true };
            let [score, [Sum(volume), Sum(ends)], [_, Sum(squares)]] =
                graph.multilevel(&mut hierarchy, &iteration, &leader).await?;
            let modularity = Objective { resolution, ..iteration.objective(volume) }.modularity(score);
            if modularity > progress.highest {
                graph.vertex_map(&vertices, |v| best.set(v, leader.get(v)));
                progress.highest = modularity;
            }
            progress.iterations += 1;
            if modularity - progress.latest < least_gain(progress.iterations)
                || progress.iterations == MOST_ITERATIONS
            {
                let searched = progress.searches + 1;
                let is_merging = progress.mergers > 0 || searched >= searches(ends, squares, score);
                let mergers = progress.mergers + u64::from(is_merging);
                let is_enough = is_merging || at_start >= modularity - (1.0 - GOOD_START) * modularity.abs();
                if is_enough && searched == 1 || mergers > MERGING_SHARES.len() as u64 {
                    return Ok(best);
                }
                *progress = Progress { searches: searched, mergers, highest: progress.highest, ..first };
            } else if excess == 0.0 {
                progress.latest = modularity;
            }
            graph.next_round(&progress)?;
        }
    }
}

/// The two terms of modularity, summed over some communities: the weight inside, and the square of the share of the volume.
/// The latter is in units of [`SQUARE_UNIT`], so that both add up exactly.
type Score = [Sum<u64>; 2];
const SQUARE_UNIT: f64 = 1.0 / (1u64 << 62) as f64;

impl Objective {
    fn modularity(self, [Sum(inside), Sum(squares)]: Score) -> f64 {
        inside as f64 / self.volume - self.resolution * (squares as f64 * SQUARE_UNIT)
    }

    /// The score of some of a level's blocks, as communities.
    async fn score(
        self,
        coarsening: &mut Coarsening<'_>,
        level: &Level,
        counts: impl Fn(usize) -> bool + Sync,
    ) -> Result<Score> {
        let of_block = |index| {
            let leaving = level.links(index).weight_to(|_| true);
            let share = level.volume(index) as f64 / self.volume;
            [Sum(level.volume(index) - leaving), Sum((share * share / SQUARE_UNIT) as u64)]
        };
        let of_task = |task: std::ops::Range<usize>| {
            task.filter(|&index| counts(index)).map(of_block).fold(Score::NOTHING, Score::merge)
        };
        let here = coarsening.in_tasks(level.blocks(), of_task);
        coarsening.merge(level, here.into_iter().fold(Score::NOTHING, Score::merge)).await
    }
}

/// One descent through the levels.
struct Iteration {
    resolution: f64,
    draw: Draw,
    is_weighted: bool,
    /// Whether blocks may change their communities.
    moves: bool,
}

impl Iteration {
    fn objective(&self, volume: u64) -> Objective {
        Objective { resolution: self.resolution, volume: volume.max(1) as f64 }
    }
}

impl Multilevel for Iteration {
    /// The communities' score, the graph's volume and the ends of its links, and with weights the score of its vertices each alone.
    type Outcome = [Score; 3];

    async fn run(
        &self,
        coarsening: &mut Coarsening<'_>,
        first: &Level,
        mut communities: Vec<Name>,
    ) -> Result<[Score; 3]> {
        let size = [first.all_volume(), first.all_links()].map(Sum);
        let objective = self.objective(first.all_volume());
        let alone = match self.is_weighted {
            true => objective.score(coarsening, first, |_| true).await?,
            false => Score::NOTHING,
        };
        let mut score = Score::NOTHING;
        let mut draw = self.draw;
        let mut latest = None;
        loop {
            let level = latest.as_ref().unwrap_or(first);
            draw = draw.then(1);
            // A small level is only gathered, and then its blocks take more turns.
            let parts = if level.is_small() && !level.is_always_whole() {
                Some(coarsening.map(level.blocks(), |index| level.name(index)))
            } else {
                communities = match self.moves {
                    true => moves::improve(coarsening, level, communities, objective, draw.then(2)).await?,
                    false => coarsening.share(level, move |index| communities[index]).await?,
                };
                moves::refine(coarsening, level, &communities, objective, draw).await?
            };
            let Some(parts) = parts else {
                coarsening.finish(level).await?;
                return Ok([score.merge(objective.score(coarsening, level, |_| true).await?), size, alone]);
            };
            // A block without links is a whole community, and is left out of the next level.
            score = score.merge(objective.score(coarsening, level, |index| level.degree(index) == 0).await?);
            let Some((next, groups)) = coarsening.contract(level, parts, communities).await? else {
                return Ok(Merge::NOTHING);
            };
            latest = Some(next);
            communities = groups;
        }
    }
}
