//! One level of the hierarchy: a node's vertices, their weights, and a few weighted arcs from each.

use phantom_bsp::{Result, Sums};

use super::arcs::{Adjacency, ArcInbox, Repeats};
use super::halo::{Halo, IdSpace};
use crate::loader::{Loader, Rounds};

pub const VERTICES_A_TASK: usize = 1 << 14;

/// Its lists are by local shard and rank.
pub struct Level {
    pub space: IdSpace,
    /// How many vertices it has on all nodes.
    pub vertices: u64,
    pub weights: Vec<Vec<u32>>,
    pub arcs: Vec<Adjacency>,
    /// The heads of this node's arcs. Clustering uses up its ids.
    pub halo: Halo,
}

impl Level {
    /// Makes a level of the arcs that have arrived, with no more than the `most_arcs` heaviest for each vertex.
    pub async fn build(
        loader: &Loader,
        rounds: &mut Rounds,
        space: IdSpace,
        weights: Vec<Vec<u32>>,
        inbox: ArcInbox,
        repeats: Repeats,
        most_arcs: usize,
    ) -> Result<Self> {
        let arcs =
            loader.map_local(|local| Ok(inbox.take(local, weights[local].len())?.prune(repeats, most_arcs)));
        let mut arcs: Vec<Adjacency> = arcs.into_iter().collect::<Result<_>>()?;
        drop(inbox);
        loader.workers.release_memory_if_much();
        let heads = arcs.iter_mut().map(|adjacency| &mut adjacency.heads[..]).collect();
        let vertices = Sums(vec![weights.iter().map(|shard| shard.len() as u64).sum()]);
        let (halo, Sums(vertices)) = Halo::register(loader, rounds, space, heads, vertices).await?;
        Ok(Self { space, vertices: vertices.iter().sum(), weights, arcs, halo })
    }

    /// The id of the first vertex of a local shard.
    pub fn first_id(&self, loader: &Loader, local: usize) -> u32 {
        self.space.first(loader.shards.local()[local])
    }

    /// One value for each vertex, computed from its id.
    pub fn map_ids(&self, loader: &Loader, value: impl Fn(u32) -> u32 + Sync) -> Vec<Vec<u32>> {
        loader.map_local(|local| {
            (self.first_id(loader, local)..).take(self.weights[local].len()).map(&value).collect()
        })
    }
}
