//! Edges as they arrive at the shard that holds their blocks.

use std::cmp::Ordering;
use std::hint::select_unpredictable;

use phantom_format::graph::{Link, Way};

use crate::loader::Loader;
use crate::values::Batch;

/// The near ends of some edges, the shards and indices of their far ends, and their columns. A near end is its
/// index times two, plus one if it is the target.
pub(super) struct Unsorted {
    pub near: Vec<u32>,
    pub far_shards: Vec<u32>,
    pub far: Vec<u32>,
    pub origins: Vec<u32>,
    pub values: Batch,
}

impl Unsorted {
    pub(super) fn with_capacity(loader: &Loader, edges: usize) -> Self {
        let room = || Vec::with_capacity(edges);
        Self {
            near: room(),
            far_shards: room(),
            far: room(),
            origins: room(),
            values: Batch::new(loader.source.edge_fields()),
        }
    }
}

/// The link of an edge in a block whose holder and other shard are in this `shard_order`.
#[inline]
pub(super) fn link(shard_order: Ordering, near_end: u32, far: u32) -> Link {
    let near = near_end / 2;
    // A link's row is its end in the lesser shard or, within one shard, its lesser index.
    let near_is_row = shard_order.then(near.cmp(&far)) == Ordering::Less;
    let near_is_source = near_end.is_multiple_of(2);
    let way = select_unpredictable(near_is_row == near_is_source, Way::Out, Way::In);
    select_unpredictable(near_is_row, Link::new(near, far, way), Link::new(far, near, way))
}
