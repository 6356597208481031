//! Finds groups of vertices that are linked mostly to each other, and seats each group together.
//!
//! Label propagation (Raghavan, Albert and Kumara, 2007) finds small communities in a sample of the edges. Each
//! then becomes one vertex of a smaller graph, in which the same is done again, with a bound on size as in
//! Meyerhenke, Sanders and Schulz (2014). The communities of the last level are laid end to end, each with its
//! members in a row, and that line is cut into shards of equal weight.
//!
//! Every choice depends only on keys, so the outcome does not depend on the order in which anything arrives.

mod contract;
mod level;
mod probe;
mod propagate;

use phantom_format::graph::MAX_SHARD_VERTICES;

use self::level::{Degrees, Level, Members};
use crate::Sink;
use crate::error::Result;
use crate::kept::Kept;
use crate::loader::Loader;
use crate::questions::{self, Questions};
use crate::rounds::{Rounds, Tally};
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

/// Every vertex's place in one line.
pub struct Seats {
    /// By slot and ordinal, the weight of all that is seated before a vertex.
    pub numbers: Vec<Vec<u64>>,
    /// The degree above which a vertex is a hub.
    pub hub: u32,
    /// The weight of one shard's stretch of the line.
    stretch: u64,
    /// The shards along the line, node by node.
    shards: Vec<u32>,
}

impl Seats {
    /// By ordinal, the shards that one slot's vertices are to go to.
    pub fn shards(&self, slot: usize) -> Vec<u32> {
        self.numbers[slot].iter().map(|&seat| self.shards[(seat / self.stretch) as usize]).collect()
    }
}

/// Seats the vertices of a graph, unless they are as well off at home. This node keeps `edges` edges.
pub async fn seat(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    homes: &Vertices<'_>,
    kept: &Kept,
    questions: &Questions,
    edges: u64,
) -> Result<Option<Seats>> {
    let held: usize = (0..loader.owned.len()).map(|slot| homes.table(slot).len()).sum();
    let is_cramped = memory(loader, held, edges as usize, questions) > loader.room_for_communities();
    let [vertices, edges, cramped] = rounds.sum([held as u64, edges, is_cramped.into()]).await?;
    if cramped > 0 || vertices == 0 {
        return Ok(None);
    }
    let degrees @ Degrees { mean, hub } = Degrees::new(vertices, edges);
    if mean > SPARSE && !probe::is_promising(loader, rounds, homes, kept, questions, degrees).await? {
        return Ok(None);
    }

    // The edges have just shrunk, and the arrays below are too large to use the holes that they left.
    loader.workers.release_memory();
    let mut level = Level::of_vertices(loader, rounds, homes, kept, questions, degrees).await?;
    let [weight] = rounds.sum([level.members.iter().map(Members::weight).sum()]).await?;
    let mut outside = 1.0 - propagate::settle(loader, rounds, &mut level, questions, weight, true).await?;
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
        let (kept, questions) = questions::ask(loader, rounds, &communities, kept).await?;
        level = Level::of_communities(loader, rounds, members, &kept, &questions).await?;
        let enclosed = propagate::settle(loader, rounds, &mut level, &questions, weight, false).await?;
        if enclosed < WORTH_A_LEVEL {
            break level.members;
        }
        outside *= 1.0 - enclosed;
    };
    if 1.0 - outside < WORTH_MOVING {
        return Ok(None);
    }

    let mut numbers = contract::line_up(loader, rounds, top).await?;
    for contraction in contractions.into_iter().rev() {
        numbers = contraction.down(loader, rounds, numbers).await?;
    }
    let mut shards = Vec::from_iter(0..loader.shards() as u32);
    shards.sort_by_key(|&shard| loader.owner(shard as usize));
    let seats = Seats { numbers, hub, stretch: weight.div_ceil(loader.shards() as u64), shards };
    Ok(is_balanced(loader, rounds, &seats, vertices).await?.then_some(seats))
}

/// About the most that the search and the move hold, beyond the edges that wait.
fn memory(loader: &Loader, vertices: usize, edges: usize, questions: &Questions) -> usize {
    let far: usize = questions.lengths.iter().sum();
    if far > u32::MAX as usize {
        return usize::MAX;
    }
    // Each thread sorts one shard's sample at a time, and later one block, which may be most of a shard.
    let sorted = edges / loader.owned.len().max(1) * loader.workers.threads().min(loader.owned.len());
    160 * vertices + 4 * (far + edges) + 8 * sorted
}

/// Equal weights do not give equal numbers of vertices, if some communities are much denser than others.
async fn is_balanced(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    seats: &Seats,
    vertices: u64,
) -> Result<bool> {
    let mut sizes = vec![0; loader.shards()];
    loader
        .map_slots(|slot| seats.shards(slot))
        .iter()
        .flatten()
        .for_each(|&shard| sizes[shard as usize] += 1);
    let fullest = rounds.barrier(Tally::of(sizes)).await?.sums.into_iter().max().unwrap_or(0);
    let most = MOST_IMBALANCE * vertices as f64 / loader.shards() as f64;
    Ok(fullest as f64 <= most.min(MAX_SHARD_VERTICES.into()))
}

/// A number that looks random, and depends only on its arguments.
#[inline]
fn scramble(first: u64, second: u64) -> u32 {
    let hash = (first ^ first >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ second;
    ((hash ^ hash >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}
