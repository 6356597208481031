//! The boundary between a load and the algorithm that places its vertices, and the rounds that carry a placement out.
//!
//! A placement algorithm is a bulk-synchronous program. It reads a [`HashedGraph`], runs any rounds that it likes, and
//! returns a [`Placement`], or nothing if vertices are as well off in their hash shards. It must return the same
//! choice on every node. `partition::place` searches, and `kept::place` goes on from an earlier snapshot.
//!
//! `backup` keeps a placement on two machines, so that a later attempt at the load need not search again, and `migrate`
//! moves the vertices to their shards.

pub mod backup;
pub mod kept;
pub mod migrate;
pub mod record;
mod vote;

use crate::edges::Edges;
use crate::ends::EndValues;
use crate::ghosts::Ghosts;
use crate::loader::Loader;
use crate::vertices::Vertices;

/// One node's part of a graph whose vertices are spread by hash, and whose edges are where they were read.
pub struct HashedGraph<'a> {
    pub vertices: Vertices,
    pub edges: &'a Edges,
    /// By section.
    pub ghosts: Vec<Ghosts>,
}

impl HashedGraph<'_> {
    /// By rank, the degrees of a local shard's vertices that have an edge.
    pub fn linked_degrees(&self, loader: &Loader, local: usize) -> &[u32] {
        &self.vertices.local[local].degrees[..self.vertices.linked[loader.shards.local()[local]]]
    }

    /// Values for the ends of the edges, from a `value` for each vertex by its local shard and rank.
    pub fn end_values(&self, loader: &Loader, value: impl Fn(usize, usize) -> u32 + Sync) -> EndValues<'_> {
        let shards = self.vertices.local.iter().enumerate();
        let own = loader.workers.map(shards, |(local, shard)| shard.by_ordinal(|rank| value(local, rank)));
        EndValues::new(loader, self.edges, self.ghosts.clone(), own)
    }
}

/// Where the vertices of a [`HashedGraph`] are to go. Its lists are by local shard and rank, and leave out the vertices
/// that have no edge. Those stay in their hash shards.
pub struct Placement {
    /// Each vertex's new shard.
    pub shards: Vec<Vec<u32>>,
    /// Vertices of one shard lie near each other if their positions are near.
    pub positions: Vec<Vec<u32>>,
    /// Vertices of a greater degree come first in their shard whatever their position, since edges from everywhere
    /// read them. Without one, the positions alone give the order.
    pub hub_degree: Option<u32>,
}
