//! Edges while they wait on their holder's node, in a spill buffer with one list for each block.

use std::sync::Arc;

use phantom_bsp::{Buckets, Frame, FrameReader, Result, SpillBuffer};

use crate::budget::Portion;
use crate::loader::Loader;

/// The end of an edge that lies in its holder: a vertex's number there, and whether it is the source or the target.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct NearEnd(i64);

impl NearEnd {
    #[inline]
    pub fn new(vertex: u32, is_target: bool) -> Self {
        Self(2 * i64::from(vertex) + i64::from(is_target))
    }

    /// The vertex's ordinal or, once edges have migrated, its index.
    #[inline]
    pub fn vertex(self) -> usize {
        self.0 as usize / 2
    }

    #[inline]
    pub fn is_source(self) -> bool {
        self.0 & 1 == 0
    }
}

/// The edges that this node's shards hold. Each is a [`NearEnd`] and a number for its far end: at first a key, then a
/// ghost's number, and an index once edges have migrated.
///
/// A block is named by its holder, as a local shard, and by the other shard.
pub struct EdgeStore {
    buffer: Arc<SpillBuffer>,
    /// The name in `buffer` of this store's first list.
    first_list: usize,
    local_shards: usize,
    shards: usize,
}

impl EdgeStore {
    pub fn new(loader: &Loader, portion: Portion) -> Self {
        Self {
            buffer: loader.budget.spill_buffer(portion).into(),
            first_list: 0,
            local_shards: loader.local_shards(),
            shards: loader.shards.count(),
        }
    }

    /// An empty store for the same edges in their next form. Both forms together stay within one portion of memory.
    pub fn successor(&self) -> Self {
        let first_list = self.first_list + self.local_shards * self.shards;
        Self { buffer: self.buffer.clone(), first_list, ..*self }
    }

    /// Adds edges to one block.
    pub fn put(&self, local: usize, other: usize, edges: &[(NearEnd, i64)]) -> Result<()> {
        if edges.is_empty() {
            return Ok(());
        }
        let frame = Frame::with_capacity(edges.len() * 12 + 32)
            .numbers(edges.iter().map(|&(near, _)| near.0))
            .numbers(edges.iter().map(|&(_, far)| far));
        self.buffer.put(self.list(local, other), &frame)
    }

    /// Adds edges to any of one holder's blocks. `locate` gives a far end's shard, and the number to keep for it.
    pub fn distribute(
        &self,
        local: usize,
        edges: &[(NearEnd, i64)],
        locate: impl Fn(i64) -> (usize, i64),
    ) -> Result<()> {
        let others = Vec::from_iter(edges.iter().map(|&(_, far)| locate(far).0 as u32));
        let blocks =
            Buckets::new(self.shards, &others, edges.iter().map(|&(near, far)| (near, locate(far).1)));
        (0..self.shards).try_for_each(|other| self.put(local, other, blocks.get(other)))
    }

    /// Calls `visit` with the near and the far ends of one block's edges, some at a time.
    pub fn read(
        &self,
        local: usize,
        other: usize,
        visit: impl FnMut(&[NearEnd], &[i64]) -> Result<()>,
    ) -> Result<()> {
        self.buffer.read(self.list(local, other), unpacking(visit))
    }

    /// As [`read`](Self::read), and removes the edges.
    pub fn take(
        &self,
        local: usize,
        other: usize,
        visit: impl FnMut(&[NearEnd], &[i64]) -> Result<()>,
    ) -> Result<()> {
        self.buffer.take(self.list(local, other), unpacking(visit))
    }

    /// Moves the edges to disk.
    pub fn spill(&self) -> Result<()> {
        self.buffer.spill()
    }

    fn list(&self, local: usize, other: usize) -> u64 {
        (self.first_list + other * self.local_shards + local) as u64
    }
}

/// Turns a visitor of edges into a visitor of the frames that [`EdgeStore::put`] writes.
fn unpacking(
    mut visit: impl FnMut(&[NearEnd], &[i64]) -> Result<()>,
) -> impl FnMut(&mut FrameReader) -> Result<()> {
    let mut near = Vec::new();
    let mut far = Vec::new();
    move |frame| visit(bytemuck::cast_slice(frame.numbers_in(&mut near)?), frame.numbers_in(&mut far)?)
}
