//! What all of a node's rounds share: who owns which shard, its own shards' drafts, and its memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::graph::{ShardId, shard_of};
use phantom_runtime::Workers;
use phantom_storage::Scratch;

use crate::draft::Draft;
use crate::error::{Error, Result};
use crate::groups::Groups;
use crate::stash::Stash;
use crate::{Load, Source};

/// What a thread needs to decode a chunk of the input and deal it out.
const THREAD_MEMORY: usize = 8 << 20;

/// Shares of a load's memory, in 32nds.
#[derive(Clone, Copy)]
pub enum Share {
    /// Tables of this node's vertices, which cannot go to disk.
    Vertices = 12,
    /// Edges that wait for their ends' indices.
    Edges = 7,
    /// Packed blocks that wait for the rest of their shard.
    Blocks = 3,
    /// Each of the smaller stashes.
    Small = 1,
    /// The threads' working buffers.
    Threads = 6,
    /// Topologies while they are put together. Vertices and edges are gone by then.
    Topology = 10,
}

pub struct Loader {
    pub source: Source,
    pub workers: Workers,
    pub rank: usize,
    pub nodes: usize,
    /// The shards that this node builds, ascending. A shard's position here is its *slot*.
    pub owned: Vec<ShardId>,
    owners: Vec<u32>,
    drafts: Vec<Mutex<Draft>>,
    scratch: Scratch,
    memory: usize,
    vertex_memory: AtomicUsize,
}

impl Loader {
    pub fn new(Load { source, owners, exchange, workers, memory, scratch }: Load) -> Self {
        let (rank, nodes) = (exchange.rank(), exchange.size());
        assert!(!owners.is_empty() && owners.iter().all(|&owner| (owner as usize) < nodes));
        let shards = (0..owners.len() as u32).map(ShardId);
        let owned: Vec<_> = shards.filter(|shard| owners[shard.index()] as usize == rank).collect();
        let drafts =
            owned.iter().map(|&shard| Mutex::new(Draft::new(shard, owners.len(), source.fields()))).collect();
        let memory = memory.map_or(usize::MAX, |bytes| bytes as usize);
        let threads = (memory / 32 * Share::Threads as usize / THREAD_MEMORY).max(1);
        // Threads of its own, not fewer of the node's: every thread that ever takes a turn keeps some heap.
        let workers = if threads < workers.threads() { Workers::new(threads) } else { workers };
        let vertex_memory = AtomicUsize::new(0);
        Self { source, workers, rank, nodes, owned, owners, drafts, scratch, memory, vertex_memory }
    }

    pub fn shards(&self) -> usize {
        self.owners.len()
    }

    /// The shard that counts a key's edges, and knows where its vertex went.
    #[inline]
    pub fn home_of(&self, key: i64) -> usize {
        shard_of(key, self.owners.len() as u32).index()
    }

    pub fn owner(&self, shard: usize) -> usize {
        self.owners[shard] as usize
    }

    /// The `turn`-th shard for this node to send to. Nodes start at different shards, so that they do not
    /// all wait for the same receiver.
    pub fn in_turn(&self, turn: usize) -> usize {
        (turn + self.owned.first().map_or(self.rank, |first| first.index())) % self.shards()
    }

    /// Each shard, in turn, that has any of `items`, and those items.
    pub fn shards_with<'a, T: Copy + Default>(
        &self,
        items: &'a Groups<T>,
    ) -> impl Iterator<Item = (usize, &'a [T])> {
        let shards = (0..self.shards()).map(|turn| self.in_turn(turn));
        shards.map(|shard| (shard, items.get(shard))).filter(|(_, items)| !items.is_empty())
    }

    /// The slot of a shard that another node says is ours.
    pub fn slot(&self, shard: usize) -> Result<usize> {
        self.owned.binary_search_by_key(&shard, |owned| owned.index()).map_err(|_| Error::garbled())
    }

    /// Does `task` for every slot, in parallel.
    pub fn map_slots<T: Send>(&self, task: impl Fn(usize) -> T + Sync) -> Vec<T> {
        self.workers.map(0..self.owned.len(), task)
    }

    /// By slot.
    pub fn drafts(&self) -> &[Mutex<Draft>] {
        &self.drafts
    }

    pub fn allowance(&self, share: Share) -> usize {
        self.memory / 32 * share as usize
    }

    /// The vertices' share, and what the threads' buffers leave of theirs.
    pub fn room_for_communities(&self) -> usize {
        let spare = self.allowance(Share::Threads).saturating_sub(self.workers.threads() * THREAD_MEMORY);
        self.allowance(Share::Vertices) + spare
    }

    pub fn stash(&self, share: Share) -> Stash {
        Stash::new(self.allowance(share), self.scratch.clone())
    }

    /// Records that a table of vertices went from `before` bytes to `after`.
    pub fn charge(&self, before: usize, after: usize) -> Result<()> {
        let change = after.wrapping_sub(before);
        if change != 0
            && self.vertex_memory.fetch_add(change, Relaxed).wrapping_add(change)
                > self.allowance(Share::Vertices)
        {
            return Err(self.out_of(Share::Vertices, "a node's vertices"));
        }
        Ok(())
    }

    /// Records that a table of vertices has given `bytes` back.
    pub fn refund(&self, bytes: usize) {
        self.vertex_memory.fetch_sub(bytes, Relaxed);
    }

    pub fn out_of(&self, share: Share, things: &str) -> Error {
        Error::Memory(format!(
            "{things} need more than the {} MiB that the memory limit leaves them during a load; \
             raise --memory or add nodes",
            self.allowance(share) >> 20
        ))
    }
}
