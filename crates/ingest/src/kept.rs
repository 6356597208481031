//! Edges while they wait on a node, in one list for each block.

use std::sync::Arc;

use crate::error::Result;
use crate::groups::Groups;
use crate::loader::{Loader, Share};
use crate::stash::Stash;
use crate::wire::Frame;

/// The keeper's end of an edge: twice its vertex's number, plus one if the edge enters it.
pub type End = i64;

/// The edges that this node's shards keep. Each is an [`End`] on this side, and a number for its far end:
/// at first a key, and later something shorter.
pub struct Kept {
    stash: Arc<Stash>,
    /// The name of the first list.
    first: usize,
    slots: usize,
    shards: usize,
}

impl Kept {
    pub fn new(loader: &Loader, share: Share) -> Self {
        Self {
            stash: loader.stash(share).into(),
            first: 0,
            slots: loader.owned.len(),
            shards: loader.shards(),
        }
    }

    /// Empty lists for the same edges in their next form. Both forms together stay within one share.
    pub fn successor(&self) -> Self {
        Self { stash: self.stash.clone(), first: self.first + self.slots * self.shards, ..*self }
    }

    /// Adds edges between the shard in `slot` and `other`.
    pub fn put(&self, slot: usize, other: usize, edges: &[(End, i64)]) -> Result<()> {
        if edges.is_empty() {
            return Ok(());
        }
        let frame = Frame(Vec::with_capacity(edges.len() * 12 + 32));
        let frame = frame.numbers(edges.iter().map(|edge| edge.0)).numbers(edges.iter().map(|edge| edge.1));
        self.stash.put(self.list(slot, other), &frame.0)
    }

    /// Adds edges of any blocks. `locate` gives a far end's shard, and what to keep of it.
    pub fn file(
        &self,
        slot: usize,
        edges: &[(End, i64)],
        locate: impl Fn(i64) -> (usize, i64),
    ) -> Result<()> {
        let others: Vec<_> = edges.iter().map(|&(_, far)| locate(far).0 as u32).collect();
        let blocks = Groups::new(self.shards, &others, edges.iter().map(|&(end, far)| (end, locate(far).1)));
        (0..self.shards).try_for_each(|other| self.put(slot, other, blocks.get(other)))
    }

    /// Calls `visit` with both ends of the edges between the shard in `slot` and `other`, some at a time.
    pub fn read(&self, slot: usize, other: usize, mut visit: impl FnMut(&[End], &[i64])) -> Result<()> {
        let (mut ends, mut far) = (Vec::new(), Vec::new());
        self.stash.read(self.list(slot, other), |frame| {
            visit(frame.numbers_in(&mut ends)?, frame.numbers_in(&mut far)?);
            Ok(())
        })
    }

    /// As [`read`](Self::read), and forgets the edges.
    pub fn take(
        &self,
        slot: usize,
        other: usize,
        mut visit: impl FnMut(&[End], &[i64]) -> Result<()>,
    ) -> Result<()> {
        let (mut ends, mut far) = (Vec::new(), Vec::new());
        self.stash.take(self.list(slot, other), |frame| {
            visit(frame.numbers_in(&mut ends)?, frame.numbers_in(&mut far)?)
        })
    }

    fn list(&self, slot: usize, other: usize) -> u64 {
        (self.first + other * self.slots + slot) as u64
    }
}
