//! Finds groups of vertices that are linked mostly to each other, and places each group together.
//!
//! Label propagation (Raghavan, Albert and Kumara, 2007) finds small communities in a sample of the edges. Each
//! then becomes one vertex of a smaller graph, in which the same is done again, with a bound on size as in
//! Meyerhenke, Sanders and Schulz (2014). The communities of the last level are laid end to end, each with its
//! members in a row, and that sequence is cut into shards of equal weight.
//!
//! Every choice depends only on keys, so the outcome does not depend on the order in which anything arrives.

mod contract;
mod level;
mod probe;
mod propagate;

use phantom_bsp::{Result, Sums};

use self::level::{Degrees, Level, Members};
use crate::ghosts::{self, Ghosts};
use crate::loader::{Loader, Rounds};
use crate::placement::{HashedGraph, Placement};
use crate::vertices::Vertices;

/// A graph of this mean degree or less can be cut well even if it has no short cycles for the probe to find.
const SPARSE: u64 = 4;

/// The share of the sampled edges that communities must enclose to repay moving everything.
const WORTH_MOVING: f64 = 0.2;

/// The share of the edges between communities that another level must enclose.
const WORTH_A_LEVEL: f64 = 0.15;
const MOST_LEVELS: usize = 8;

/// How many vertices the fullest shard may have, against the mean.
const MOST_IMBALANCE: f64 = 1.5;

/// Places the vertices of a graph, unless they are as well off in their hash shards. A vertex's position is the
/// weight of all that come before it.
pub async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
) -> Result<Option<Placement>> {
    let &HashedGraph { vertices: ref hashed, edges: ref kept, ref ghosts, local_edges: edges } = graph;
    let held: usize = (0..loader.local_shards()).map(|local| hashed.table(local).len()).sum();
    let is_cramped =
        memory(loader, held, edges as usize, ghosts) > loader.budget.for_placement(loader.workers.threads());
    let [vertices, edges, cramped] = rounds.sum([held as u64, edges, is_cramped.into()]).await?;
    if cramped > 0 || vertices == 0 {
        return Ok(None);
    }
    let degrees @ Degrees { mean, hub } = Degrees::new(vertices, edges);
    if mean > SPARSE && !probe::is_promising(loader, rounds, hashed, kept, ghosts, degrees).await? {
        return Ok(None);
    }

    // The edges have just shrunk, and the arrays below are too large to use the holes that they left.
    loader.workers.release_memory();
    let mut level = Level::of_vertices(loader, rounds, hashed, kept, ghosts, degrees).await?;
    let [weight] = rounds.sum([level.members.iter().map(Members::weight).sum()]).await?;
    let mut outside = 1.0 - propagate::settle(loader, rounds, &mut level, ghosts, weight, true).await?;
    if 1.0 - outside < WORTH_A_LEVEL {
        return Ok(None);
    }
    let mut contractions = Vec::new();
    let top = loop {
        let communities = Vertices::new(loader);
        let (contraction, members, kept) = contract::up(loader, rounds, level, &communities, mean).await?;
        contractions.push(contraction);
        if contractions.len() == MOST_LEVELS {
            break members;
        }
        let (kept, ghosts) = ghosts::register(loader, rounds, &communities, kept).await?;
        level = Level::of_communities(loader, rounds, members, &kept, &ghosts).await?;
        let enclosed = propagate::settle(loader, rounds, &mut level, &ghosts, weight, false).await?;
        if enclosed < WORTH_A_LEVEL {
            break level.members;
        }
        outside *= 1.0 - enclosed;
    };
    if 1.0 - outside < WORTH_MOVING {
        return Ok(None);
    }

    let mut positions = contract::position_last_level(loader, rounds, top).await?;
    for contraction in contractions.into_iter().rev() {
        positions = contraction.down(loader, rounds, positions).await?;
    }
    let placement =
        Placement { shards: cut_into_shards(loader, &positions, weight), positions, hub_degree: hub };
    Ok(is_balanced(loader, rounds, &placement, vertices).await?.then_some(placement))
}

/// Gives each shard an equal stretch of the positions below `weight`. One node's shards get neighbouring stretches.
fn cut_into_shards(loader: &Loader, positions: &[Vec<u64>], weight: u64) -> Vec<Vec<u32>> {
    let stretch = weight.div_ceil(loader.shards.count() as u64);
    let mut in_order = Vec::from_iter(0..loader.shards.count() as u32);
    in_order.sort_by_key(|&shard| loader.shards.rank_of(shard as usize));
    loader.map_local(|local| {
        positions[local].iter().map(|&position| in_order[(position / stretch) as usize]).collect()
    })
}

/// About the most that the search and the move hold, beyond the edges that wait.
fn memory(loader: &Loader, vertices: usize, edges: usize, ghosts: &Ghosts) -> usize {
    let far: usize = ghosts.counts.iter().sum();
    // Ghosts, and the sampled edges of one shard, are numbered in 32 bits.
    if far.max(edges) > u32::MAX as usize {
        return usize::MAX;
    }
    // Each thread sorts one shard's sample at a time, and later one block, which may be most of a shard.
    let sorted = edges / loader.local_shards().max(1) * loader.workers.threads().min(loader.local_shards());
    160 * vertices + 4 * (far + edges) + 8 * sorted
}

/// Equal weights do not give equal numbers of vertices, if some communities are much denser than others.
async fn is_balanced(
    loader: &Loader,
    rounds: &mut Rounds,
    placement: &Placement,
    vertices: u64,
) -> Result<bool> {
    let mut sizes = vec![0; loader.shards.count()];
    placement.shards.iter().flatten().for_each(|&shard| sizes[shard as usize] += 1);
    let fullest = rounds.reduce(Sums(sizes)).await?.0.into_iter().max().unwrap_or(0);
    let most = MOST_IMBALANCE * vertices as f64 / loader.shards.count() as f64;
    Ok(fullest as f64 <= most.min(loader.max_shard_vertices as f64))
}

/// A number that looks random, and depends only on its arguments.
#[inline]
fn scramble(first: u64, second: u64) -> u32 {
    let hash = (first ^ first >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ second;
    ((hash ^ hash >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}
