//! Multilevel partitioning that minimises messages: the algorithm that decides where vertices go.
//!
//! A superstep sends one message for each mirror and each phantom, and a mirror stands for all the edges between one
//! vertex and one node. So an edge of a busy vertex costs little when it is cut, and `sample` weighs each edge by
//! about the share of a message that it would cost. The rest minimises the weight that is cut, as dKaMinPar does
//! (Sanders and Seemaier, 2023):
//!
//! 1. `probe` tests, for a small part of the cost of going on, whether the graph has any locality.
//! 2. `sample` keeps a few edges of each vertex, as the `arcs` of the finest `level`, which holds them in `runs`.
//!    Only the `busy` vertices go on from here, if the others have enough of those among their neighbours.
//! 3. `cluster` and `contract` make ever coarser levels, until one is small. `gather` hands the last few to one node.
//! 4. `coarsest` puts that level in order, by recursive `bisection`.
//! 5. Going back down, each vertex takes its place within its cluster, and `refine` moves it towards its neighbours,
//!    as far as `balance` allows.
//! 6. The other vertices `follow` their neighbours, at `prices` that keep the parts' weights and links even.
//!
//! What comes out is a position on a `line` for each vertex, and shards are stretches of that line. So any run of
//! shards is a good part, and neighbours also lie near each other in memory.
//!
//! What is whole on one node has a bounded size, whatever the graph's. Every choice
//! depends only on keys and on sums of integers, so the outcome is the same whatever order anything arrives in. Only the
//! nodes' `pace` at a large graph also counts.

mod arcs;
mod balance;
mod bisection;
mod busy;
mod classes;
mod cluster;
mod coarsest;
mod contract;
mod follow;
mod gather;
mod halo;
mod level;
mod line;
mod pace;
mod prices;
mod probe;
mod refine;
mod runs;
mod sample;
#[cfg(test)]
mod tests;
mod votes;

use std::ops::Range;

use phantom_bsp::Result;
use tracing::debug;

use self::busy::Searched;
use self::classes::Classes;
use self::cluster::Limits;
use self::contract::Contraction;
use self::gather::Gathering;
use self::level::Level;
use self::line::Line;
use self::refine::Locality;
use self::sample::Survey;
use crate::loader::{Loader, Rounds};
use crate::placement::{HashedGraph, Placement};
use crate::records::placement::NotPlaced;

/// With fewer vertices than this for each shard, a superstep costs the same wherever they are.
const FEWEST_VERTICES_A_SHARD: u64 = 16;

/// With up to this many edges for each node, the whole search takes a few hundredths of a second, and the probe would
/// see too little to judge by.
const UNPROBED_EDGES_A_NODE: u64 = 1 << 16;

/// Each level is a few times smaller than the one before. A graph that needs more does not shrink.
const MOST_LEVELS: usize = 24;

/// A level goes to one node once it has no more vertices than this, nor than this share of one node's vertices.
const MOST_GATHERED: u64 = 1 << 18;
const GATHERED_ONE_IN: u64 = 4;

/// A load's progress through the levels above the finest, on the way to the coarsest and back. A level takes dozens of barriers
/// however small it is, and on machines that stall those are most of a load.
const COARSENING: Range<f64> = 0.53..0.55;
const REFINING: Range<f64> = 0.55..0.56;

/// The share of the edges' weight that must come together, within a part or within a cell, to repay moving them all.
const WORTH_MOVING: f64 = 0.15;

/// With fewer vertices than this for each shard, the busy ones are too few to search alone.
const FEWEST_FOLLOWING_A_SHARD: u64 = 256;

/// Places the vertices of a graph, or says why they stay in their hash shards.
pub async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
) -> Result<Result<Placement, NotPlaced>> {
    let Some(survey) = Survey::take(rounds, graph).await? else { return Ok(Err(NotPlaced::TooManyVertices)) };
    search(loader, rounds, graph, survey).await
}

async fn search(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    mut survey: Survey,
) -> Result<Result<Placement, NotPlaced>> {
    let shards = loader.shards.count();
    if survey.vertices < FEWEST_VERTICES_A_SHARD * shards as u64 {
        return Ok(Err(NotPlaced::NoGain));
    }
    if shards > Line::MOST_SHARDS {
        return Ok(Err(NotPlaced::TooManyShards));
    }
    let mut ends = sample::describe_ends(loader, graph);
    let classes = Classes::of(loader, rounds, graph, &survey).await?;
    let probed = probe::probe(loader, rounds, graph, &survey, &classes, &mut ends).await?;
    debug!(probed.has_locality, probed.stranded, ?probed.busy_neighbours, classes.busy_vertices, "the graph is probed");
    survey.repeats = probed.repeats;
    let is_small = survey.edges <= UNPROBED_EDGES_A_NODE * loader.nodes as u64;
    if !is_small && !probed.has_locality {
        return Ok(Err(NotPlaced::NoGain));
    }
    let [hurried] = rounds.sum([loader.output.has_little_work().into()]).await?;
    if !is_small && !probed.is_sparse && hurried == loader.nodes as u64 {
        return Ok(Err(NotPlaced::NoGain));
    }
    let has_enough = survey.vertices >= FEWEST_FOLLOWING_A_SHARD * shards as u64;
    let classes = classes.with(&probed);
    let are_followed = has_enough && classes.are_worth_following(&probed) || survey.space.is_wide(shards);
    survey.classes = are_followed.then_some(classes);
    let Some(arcs_a_vertex) = survey.affordable_arcs(loader, rounds).await? else {
        return Ok(Err(NotPlaced::NoRoom));
    };

    let mut finest = sample::finest_level(loader, rounds, graph, &survey, ends, arcs_a_vertex).await?;
    debug!(arcs_a_vertex, "the edges are sampled");
    let weights = finest.weights.clone();
    let [total_weight] =
        rounds.sum([weights.iter().flatten().map(|&weight| u64::from(weight)).sum()]).await?;
    let mut line = Line::new(shards, loader.nodes, survey.vertices, total_weight);
    let (searched, following) = match &survey.classes {
        Some(classes) => {
            finest.halo.ids = Vec::new();
            let Some(Searched { level, ranks }) =
                Searched::select(loader, rounds, graph, &survey, classes, &finest).await?
            else {
                return Ok(Err(NotPlaced::TooManySearched));
            };
            debug!(level.vertices, "the vertices to search are chosen");
            line.searched_one_in = survey.vertices as f32 / level.vertices as f32;
            (level, Some((finest, ranks)))
        }
        None => (finest, None),
    };
    let Some((mut positions, locality)) = arrange(loader, rounds, searched, &line).await? else {
        return Ok(Err(NotPlaced::DoesNotShrink));
    };
    if locality.within_parts.max(locality.within_cells) < WORTH_MOVING {
        return Ok(Err(NotPlaced::NoGain));
    }
    if let Some((finest, ranks)) = following {
        positions =
            follow::place(loader, rounds, (graph, &survey), &finest, &line, &ranks, positions).await?;
    }

    let cuts = line.cut_into_shards(rounds, &positions, &weights).await?;
    let shards = loader.map_local(|local| positions[local].iter().map(|&at| cuts.shard_at(at)).collect());
    // Where few neighbours are close, the caches gain more from having the busiest vertices together.
    let hub_degree = if locality.within_cells < WORTH_MOVING { 0 } else { survey.hub_degree() };
    Ok(Ok(Placement { shards, positions, hub_degree: Some(hub_degree) }))
}

/// A position for each vertex of a level, by local shard and rank, and how good they are.
type Arrangement = (Vec<Vec<u32>>, Locality);

/// Gives each vertex of the finest level a position on the line. Returns nothing if the levels do not become small.
async fn arrange(
    loader: &Loader,
    rounds: &mut Rounds,
    finest: Level,
    line: &Line,
) -> Result<Option<Arrangement>> {
    if loader.nodes == 1 {
        return arrange_alone(loader, rounds, finest, line, 0).await;
    }
    let vertices = (finest.vertices as f32 * line.searched_one_in) as u64;
    let few = (vertices / loader.nodes as u64 / GATHERED_ONE_IN).min(MOST_GATHERED);
    let mut hierarchy = Hierarchy::new(loader, line, 0);
    let Some(small) = hierarchy.coarsen(rounds, finest, few).await? else { return Ok(None) };

    let gathering = Gathering::new(loader, rounds, &small).await?;
    let mut arranged = Ok(None);
    if let Some(whole) = gathering.gather(loader, rounds, small).await? {
        rounds.set_alone(true);
        arranged = arrange_alone(&gathering.alone, rounds, whole, line, hierarchy.depth()).await;
        rounds.set_alone(false);
    }
    let Some(arranged) = gathering.scatter(loader, rounds, arranged?).await? else { return Ok(None) };
    hierarchy.uncoarsen(rounds, arranged).await.map(Some)
}

/// As [`arrange`], for a level of any `depth` of which this node has all the shards.
async fn arrange_alone(
    loader: &Loader,
    rounds: &mut Rounds,
    level: Level,
    line: &Line,
    depth: usize,
) -> Result<Option<Arrangement>> {
    let mut hierarchy = Hierarchy::new(loader, line, depth);
    let Some(coarsest) = hierarchy.coarsen(rounds, level, 0).await? else { return Ok(None) };
    let mut positions = coarsest::arrange(loader, &coarsest, line)?;
    let locality = refine::refine(loader, rounds, &coarsest, line, &mut positions, hierarchy.depth()).await?;
    hierarchy.uncoarsen(rounds, (positions, locality)).await.map(Some)
}

/// Levels that have been contracted, and wait for their vertices' positions.
struct Hierarchy<'a> {
    loader: &'a Loader,
    line: &'a Line,
    /// The depth of the first level. That of the graph's finest is 0.
    first_depth: usize,
    levels: Vec<(Level, Contraction)>,
}

impl<'a> Hierarchy<'a> {
    fn new(loader: &'a Loader, line: &'a Line, first_depth: usize) -> Self {
        Self { loader, line, first_depth, levels: Vec::new() }
    }

    /// The depth of the level below the last.
    fn depth(&self) -> usize {
        self.first_depth + self.levels.len()
    }

    /// Returns the first level that has `few` vertices or can be the coarsest, or nothing if levels stop shrinking.
    async fn coarsen(&mut self, rounds: &mut Rounds, mut level: Level, few: u64) -> Result<Option<Level>> {
        let Self { loader, line, .. } = *self;
        let limits = Limits::new(line);
        while level.vertices > few.max(limits.coarsest_vertices) {
            let depth = self.depth();
            if depth == MOST_LEVELS {
                return Ok(None);
            }
            let before = loader.workers.processor_time();
            let labels = cluster::label(loader, rounds, &mut level, limits, depth).await?;
            if depth == 0 && loader.nodes > 1 {
                let sizes =
                    pace::shard_sizes(loader, rounds, loader.workers.processor_time() - before).await?;
                debug!(?sizes, "the shards' sizes are chosen");
                line.set_shard_sizes(sizes);
            }
            debug!(depth, level.vertices, "a level is clustered");
            let (contraction, coarser) =
                contract::contract(loader, rounds, &level, labels, line, depth).await?;
            debug!(depth, "a level is contracted");
            loader.output.report_progress(COARSENING, 1.0 - 1.0 / (depth + 2) as f64);
            self.levels.push((std::mem::replace(&mut level, coarser), contraction));
        }
        Ok(Some(level))
    }

    /// Takes the arrangement of the level below the last, and returns that of the first.
    async fn uncoarsen(
        mut self,
        rounds: &mut Rounds,
        (mut positions, mut locality): Arrangement,
    ) -> Result<Arrangement> {
        let Self { loader, line, .. } = self;
        while let Some((level, contraction)) = self.levels.pop() {
            loader.output.report_progress(REFINING, 1.0 / (self.depth() + 1) as f64);
            positions = contraction.project(loader, rounds, &positions, line).await?;
            locality = refine::refine(loader, rounds, &level, line, &mut positions, self.depth()).await?;
        }
        Ok((positions, locality))
    }
}
