//! Messages that are addressed to shards instead of to nodes.
//!
//! A shuffle is a round in which each task sorts some items into [`Buckets`] by shard and calls
//! [`ShardMap::scatter`]. Each message opens with its shard, which the receiver reads with [`ShardMap::recipient`].

use crate::buckets::Buckets;
use crate::error::{Error, Result};
use crate::frame::{Frame, FrameReader};
use crate::round::Outbox;

/// Which rank holds each shard, as one node sees it.
///
/// A *local shard* is a shard's place among those of its own node, in ascending order.
#[derive(Clone)]
pub struct ShardMap {
    /// By shard.
    ranks: Vec<u32>,
    local: Vec<usize>,
    /// The shard that this node sends to first.
    first: usize,
    /// One shard of each rank, then another of each, and so on. Each turn begins with the rank after this one. Nodes
    /// begin with different shards of a rank, or all of its threads would wait for one shard's lock.
    spread: Vec<usize>,
}

impl ShardMap {
    /// The view of the node with the given `rank`. `ranks` has the rank of each shard, of which there is at least one.
    pub fn new(ranks: Vec<u32>, rank: usize) -> Self {
        assert!(!ranks.is_empty(), "there is a shard to send to");
        let local = Vec::from_iter((0..ranks.len()).filter(|&shard| ranks[shard] as usize == rank));
        let first = local.first().copied().unwrap_or(rank);
        let mut sizes = vec![0; ranks.iter().max().map_or(0, |&last| last as usize + 1)];
        ranks.iter().for_each(|&holder| sizes[holder as usize] += 1);
        let mut taken = vec![rank; sizes.len()];
        let mut spread = Vec::from_iter(ranks.iter().enumerate().map(|(shard, &holder)| {
            let holder = holder as usize;
            taken[holder] += 1;
            (taken[holder] % sizes[holder], holder <= rank, holder, shard)
        }));
        spread.sort_unstable();
        Self { ranks, local, first, spread: spread.into_iter().map(|(.., shard)| shard).collect() }
    }

    /// The number of shards on all nodes.
    #[inline]
    pub fn count(&self) -> usize {
        self.ranks.len()
    }

    /// This node's shards, by local shard. There may be none.
    #[inline]
    pub fn local(&self) -> &[usize] {
        &self.local
    }

    /// The rank that holds a shard.
    #[inline]
    pub fn rank_of(&self, shard: usize) -> usize {
        self.ranks[shard] as usize
    }

    /// The `turn`-th shard for this node to send to. Nodes start at different shards, so that they do not all wait
    /// for the same receiver.
    #[inline]
    pub fn in_turn(&self, turn: usize) -> usize {
        (turn + self.first) % self.count()
    }

    /// As [`in_turn`](Self::in_turn), for tasks that each send one shard a great deal. A node's shards are mostly
    /// consecutive, so taking them in turn would keep only one link busy at a time.
    pub fn spread_over_nodes(&self, turn: usize) -> usize {
        self.spread[turn]
    }

    /// Every shard, [in turn](Self::in_turn).
    pub fn all_in_turn(&self) -> impl Iterator<Item = usize> {
        (0..self.count()).map(|turn| self.in_turn(turn))
    }

    /// Sends a shard one message, whose fields `write` adds.
    pub fn send(&self, outbox: &Outbox, shard: usize, write: impl FnOnce(Frame) -> Frame) -> Result<()> {
        outbox.send(self.rank_of(shard), &write(Frame::new(shard)))
    }

    /// Sends one message to each shard whose bucket has items. `write` adds the fields for those items.
    pub fn scatter<T: Copy + Default>(
        &self,
        outbox: &Outbox,
        by_shard: &Buckets<T>,
        mut write: impl FnMut(Frame, &[T]) -> Frame,
    ) -> Result<()> {
        let mut frame = Frame::default();
        for shard in self.all_in_turn() {
            let items = by_shard.get(shard);
            if !items.is_empty() {
                frame.clear();
                frame = write(frame.value(shard), items);
                outbox.send(self.rank_of(shard), &frame)?;
            }
        }
        Ok(())
    }

    /// Reads which of this node's shards a message is for, and returns it as a local shard.
    pub fn recipient(&self, message: &mut FrameReader) -> Result<usize> {
        self.local.binary_search(&message.value()?).map_err(|_| Error::malformed())
    }

    /// A name for one of a local shard's lists in a spill buffer, which does not depend on the node's other shards.
    pub fn list(&self, local: usize, number: usize) -> u64 {
        (self.local[local] as u64) << u32::BITS | number as u64
    }

    /// The shard that has a [list](Self::list).
    pub fn shard_of_list(name: u64) -> usize {
        (name >> u32::BITS) as usize
    }

    /// Reads a field that names a shard of any node.
    pub fn read_shard(&self, message: &mut FrameReader) -> Result<usize> {
        let shard = message.value()?;
        if shard < self.count() { Ok(shard) } else { Err(Error::malformed()) }
    }
}
