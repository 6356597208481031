//! One level of the hierarchy: a node's vertices, their weights, and a few weighted arcs from each.

use phantom_bsp::{Result, Sums};

use super::arcs::{Arcs, Repeats};
use super::halo::{Halo, IdSpace};
use super::runs::Run;
use crate::loader::{Loader, Rounds};

/// Its lists are by local shard and rank.
pub struct Level {
    pub space: IdSpace,
    /// How many vertices it has on all nodes.
    pub vertices: u64,
    pub weights: Vec<Vec<u32>>,
    /// In order of local shard and rank.
    pub runs: Vec<Run>,
    /// The heads of this node's arcs. Clustering uses up its ids.
    pub halo: Halo,
}

impl Level {
    /// Makes a level of the arcs that have arrived, with no more than the `most_arcs` heaviest for each vertex.
    pub async fn build(
        loader: &Loader,
        rounds: &mut Rounds,
        weights: Vec<Vec<u32>>,
        arcs: Arcs<'_>,
        repeats: Repeats,
        most_arcs: usize,
    ) -> Result<Self> {
        let space = arcs.space;
        let runs = arcs.into_runs(&Vec::from_iter(weights.iter().map(Vec::len)), repeats, most_arcs)?;
        loader.workers.release_memory_if_much();
        Self::of_runs(loader, rounds, space, weights, runs).await
    }

    /// Makes a level of runs whose heads are ids in `space`.
    pub async fn of_runs(
        loader: &Loader,
        rounds: &mut Rounds,
        space: IdSpace,
        weights: Vec<Vec<u32>>,
        mut runs: Vec<Run>,
    ) -> Result<Self> {
        let heads = runs.iter_mut().map(Run::heads_mut).collect();
        let vertices = Sums(vec![weights.iter().map(|shard| shard.len() as u64).sum()]);
        let (halo, Sums(vertices)) = Halo::register(loader, rounds, space, heads, vertices).await?;
        Ok(Self { space, vertices: vertices.iter().sum(), weights, runs, halo })
    }

    /// About how many arcs it has on this node.
    pub fn arcs(&self) -> u64 {
        self.runs.iter().map(|run| run.arcs() as u64).sum()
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
