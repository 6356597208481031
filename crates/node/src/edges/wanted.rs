//! The vertices that a question names, and the edges and rows that it wants.

use std::collections::BTreeMap;

/// By shard, the indices of the vertices that were named, ascending.
pub type Places = BTreeMap<u32, Vec<u32>>;

/// A wanted edge of one block.
#[derive(Clone, Copy)]
pub struct Edge {
    /// Its number in the block.
    pub number: u64,
    pub here: u32,
    pub there: u32,
    pub leaves_here: bool,
}

/// A wanted row: its edge, and its place in its chunk.
pub type Row = (Edge, u32);
