//! Multilevel partitioning that minimises messages: the algorithm that decides where vertices go.
//!
//! A superstep sends one message for each mirror and each phantom, and a mirror stands for all the edges between one
//! vertex and one node. So an edge of a busy vertex costs little when it is cut, and `sample` weighs each edge by
//! about the share of a message that it would cost. The rest minimises the weight that is cut, as dKaMinPar does
//! (Sanders and Seemaier, 2023):
//!
//! 1. `probe` tests, for a small part of the cost of going on, whether the graph has any locality.
//! 2. `sample` keeps a few edges of each vertex, as the `arcs` of the finest `level`.
//! 3. `cluster` and `contract` make ever coarser levels, until one is small.
//! 4. `coarsest` puts that level in order on one node, by recursive `bisection`.
//! 5. Going back down, each vertex takes its place within its cluster, and `refine` moves it towards its neighbours.
//!
//! What comes out is a position on a `line` for each vertex, and shards are stretches of that line. So any run of
//! shards is a good part, and neighbours also lie near each other in memory.
//!
//! Only the coarsest level is ever whole on one node, and its size does not depend on the graph's. Every choice
//! depends only on keys and on sums of integers, so the outcome is the same whatever order anything arrives in.

mod arcs;
mod bisection;
mod cluster;
mod coarsest;
mod contract;
mod halo;
mod level;
mod line;
mod probe;
mod refine;
mod sample;
mod votes;

use phantom_bsp::Result;

use self::cluster::Limits;
use self::level::Level;
use self::line::Line;
use self::refine::Locality;
use self::sample::Survey;
use crate::loader::{Loader, Rounds};
use crate::placement::{HashedGraph, Placement};

/// With fewer vertices than this for each shard, a superstep costs the same wherever they are.
const FEWEST_VERTICES_A_SHARD: u64 = 16;

/// With up to this many edges for each node, the whole search takes a few hundredths of a second, and the probe would
/// see too little to judge by.
const UNPROBED_EDGES_A_NODE: u64 = 1 << 16;

/// Each level is a few times smaller than the one before. A graph that needs more does not shrink.
const MOST_LEVELS: usize = 24;

/// The share of the edges' weight that must come together, within a part or within a cell, to repay moving them all.
const WORTH_MOVING: f64 = 0.15;

/// Places the vertices of a graph, unless they are as well off in their hash shards.
pub async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
) -> Result<Option<Placement>> {
    let Some(survey) = Survey::take(loader, rounds, graph).await? else { return Ok(None) };
    let shards = loader.shards.count();
    if survey.vertices < FEWEST_VERTICES_A_SHARD * shards as u64 || shards > Line::MOST_SHARDS {
        return Ok(None);
    }
    let Some(arcs_a_vertex) = survey.affordable_arcs(loader, rounds).await? else { return Ok(None) };
    let ends = sample::describe_ends(loader, rounds, graph).await?;
    let is_small = survey.edges <= UNPROBED_EDGES_A_NODE * loader.nodes as u64;
    if !is_small && !probe::finds_locality(loader, rounds, graph, &survey, &ends).await? {
        return Ok(None);
    }

    let (finest, ranks) = sample::finest_level(loader, rounds, graph, &survey, ends, arcs_a_vertex).await?;
    let weights = finest.weights.clone();
    let [total_weight] =
        rounds.sum([weights.iter().flatten().map(|&weight| u64::from(weight)).sum()]).await?;
    let line = Line::new(shards, loader.nodes, survey.vertices, total_weight);
    let Some((positions, locality)) = arrange(loader, rounds, finest, &line).await? else { return Ok(None) };
    if locality.within_parts.max(locality.within_cells) < WORTH_MOVING {
        return Ok(None);
    }

    let cuts = line.cut_into_shards(rounds, &positions, &weights).await?;
    let positions: Vec<Vec<u32>> =
        loader.map_local(|local| ranks[local].iter().map(|&rank| positions[local][rank as usize]).collect());
    let shards = loader.map_local(|local| positions[local].iter().map(|&at| cuts.shard_at(at)).collect());
    // Where few neighbours are close, the caches gain more from having the busiest vertices together.
    let hub_degree = if locality.within_cells < WORTH_MOVING { 0 } else { survey.hub_degree() };
    Ok(Some(Placement { shards, positions, hub_degree }))
}

/// Gives each vertex of the finest level a position on the line. Returns nothing if the levels do not become small.
async fn arrange(
    loader: &Loader,
    rounds: &mut Rounds,
    finest: Level,
    line: &Line,
) -> Result<Option<(Vec<Vec<u32>>, Locality)>> {
    let limits = Limits::new(line.parts(), line.total_weight());
    let mut level = finest;
    let mut finer_levels = Vec::new();
    while level.vertices > limits.coarsest_vertices {
        if finer_levels.len() == MOST_LEVELS {
            return Ok(None);
        }
        let labels = cluster::label(loader, rounds, &level, limits, finer_levels.len()).await?;
        let (contraction, coarser) =
            contract::contract(loader, rounds, &level, labels, line, finer_levels.len()).await?;
        finer_levels.push((std::mem::replace(&mut level, coarser), contraction));
    }

    let mut positions = coarsest::arrange(loader, rounds, &level, line).await?;
    loop {
        let locality =
            refine::refine(loader, rounds, &level, line, &mut positions, finer_levels.len()).await?;
        let Some((finer, contraction)) = finer_levels.pop() else { return Ok(Some((positions, locality))) };
        level = finer;
        positions = contraction.project(loader, rounds, &positions, line).await?;
    }
}
