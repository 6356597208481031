//! Gives fewer other vertices to a node that has a *giant*: a hub with a good part of a whole node's edges.
//!
//! In a pass, other nodes do most of a hub's work. But its own node must receive, store and lay out all of its edges, and all
//! nodes wait for that. On a hundred nodes, the busiest account of a payments network nearly doubles it.

use phantom_bsp::Result;

use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// Shares of a part: the edges that a hub may bring without displacing any, and the most that one displaces.
const TOLERATED: f64 = 0.15;
const MOST_DISPLACED: f64 = 0.7;

/// A vertex that weighs this share of a part stays in the part where the coarsest level put it.
pub const IMMOVABLE: f64 = 0.1;

/// The share of the whole graph that giants displace at most. The other nodes have that much more work in every pass.
const MOST_DISPLACED_IN_ALL: f64 = 0.015;

/// Adds to the giants' `weights`, which are by local shard and rank. The whole graph has so many `edges`.
pub async fn weigh(
    loader: &Loader,
    rounds: &mut Rounds,
    edges: u64,
    vertices: &Vertices,
    weights: &mut [Vec<u32>],
) -> Result<()> {
    let parts = loader.nodes.min(loader.shards.count()) as f64;
    let [total] = rounds.sum([weights.iter().flatten().map(|&weight| u64::from(weight)).sum()]).await?;
    let part = total as f64 / parts;
    let ends_a_part = 2.0 * edges as f64 / parts;
    let degrees = weights
        .iter_mut()
        .zip(&vertices.local)
        .flat_map(|(weights, shard)| weights.iter_mut().zip(&shard.degrees));
    let giants = degrees.filter(|&(_, &degree)| f64::from(degree) > (TOLERATED + IMMOVABLE) * ends_a_part);
    let giants = Vec::from_iter(giants.map(|(weight, &degree)| {
        (weight, part * (f64::from(degree) / ends_a_part - TOLERATED).min(MOST_DISPLACED))
    }));
    let [wanted] = rounds.sum([giants.iter().map(|&(_, more)| more as u64).sum()]).await?;
    let granted = (MOST_DISPLACED_IN_ALL * total as f64 / wanted as f64).min(1.0);
    for (weight, more) in giants {
        // One that could move would use up the quota of whichever part it asked for.
        if granted * more > IMMOVABLE * (1.0 + MOST_DISPLACED_IN_ALL) * part {
            *weight += (granted * more) as u32;
        }
    }
    Ok(())
}
