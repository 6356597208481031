//! The boundary between a load and the algorithm that places its vertices, and the rounds that carry a placement out.
//!
//! A placement algorithm is a bulk-synchronous program. It reads a [`HashedGraph`], runs any rounds that it likes, and
//! returns a [`Placement`], or nothing if vertices are as well off in their hash shards. It must return the same
//! choice on every node. `partition::place` is the one in use.
//!
//! `migrate` then moves vertices and edges to their shards, and leaves a `directory` of where the vertices went.

pub mod directory;
pub mod migrate;

use crate::edges::EdgeStore;
use crate::ghosts::Ghosts;
use crate::vertices::Vertices;

/// One node's part of a graph that is spread by hash.
pub struct HashedGraph<'a> {
    /// The vertices that any edge names, in their hash shards. Each one's count is its degree, with repeated edges.
    pub vertices: Vertices<'a>,
    /// Each edge is on one node only. Its near end is an ordinal, and its far end is a ghost.
    pub edges: EdgeStore,
    /// Brings values of vertices to the nodes that have them as ghosts.
    pub ghosts: Ghosts,
    /// An upper bound on the number of `edges`.
    pub local_edges: u64,
}

/// Where the vertices of a [`HashedGraph`] are to go. Its lists are by local shard and ordinal.
pub struct Placement {
    /// Each vertex's new shard.
    pub shards: Vec<Vec<u32>>,
    /// Vertices of one shard lie near each other if their positions are near.
    pub positions: Vec<Vec<u32>>,
    /// Vertices of a greater degree come first in their shard whatever their position, since edges from everywhere
    /// read them.
    pub hub_degree: u32,
}
