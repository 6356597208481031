//! How a load divides its memory.
//!
//! What grows with the edges is kept in spill buffers, each limited to one [`Portion`]. Tables of vertices cannot go
//! to disk, so their growth is charged to their portion, and the load is refused when they outgrow it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_bsp::{Error, Result, SpillBuffer};
use phantom_storage::Scratch;

/// What a thread needs to decode a chunk of the input and shuffle it.
const THREAD_BYTES: usize = 8 << 20;
/// The part of that which the chunk and its messages take.
const SHUFFLE_BYTES: usize = 2 << 20;

/// Parts of a load's memory, in 32nds. They add up to more than the whole, because not all are in use at once.
#[derive(Clone, Copy)]
pub enum Portion {
    /// Tables of this node's vertices. Before there are any, the dictionary of the edges that are being read.
    Vertices = 12,
    /// The edges that this node has read, with their ends' keys.
    Input = 8,
    /// Edges that have reached their blocks. The tables of vertices have become lists half their size by then.
    Edges = 7,
    /// Packed blocks that wait for the rest of their shard. Earlier phases borrow it.
    Blocks = 3,
    /// Each of the smaller spill buffers.
    Small = 1,
    /// The threads' working buffers.
    Threads = 6,
    /// The tables of vertices and the levels of a partitioning. It includes the input's portion, if it needs that.
    Partition = 22,
    /// Topologies while they are put together. The vertices and the blocks' edges are gone by then.
    Topology = 10,
}

pub struct Budget {
    total: usize,
    vertex_bytes: AtomicUsize,
    scratch: Scratch,
}

impl Budget {
    pub fn new(memory: Option<u64>, scratch: Scratch) -> Self {
        let total = memory.map_or(usize::MAX, |bytes| bytes as usize);
        Self { total, vertex_bytes: AtomicUsize::new(0), scratch }
    }

    /// The size of a portion, in bytes.
    pub fn of(&self, portion: Portion) -> usize {
        self.total / 32 * portion as usize
    }

    /// The most that a load holds while it stores properties: its saved edges, the chunks of columns, the rows' keys
    /// and locations, and the threads' buffers.
    pub fn for_properties(&self) -> usize {
        let portions = [Portion::Input, Portion::Blocks, Portion::Small, Portion::Small, Portion::Threads];
        portions.into_iter().map(|portion| self.of(portion)).sum()
    }

    pub fn affordable_threads(&self) -> usize {
        (self.of(Portion::Threads) / THREAD_BYTES).max(1)
    }

    /// What each of `threads` threads may hold of a file's pages and decoded rows.
    pub fn for_decoding(&self, threads: usize) -> usize {
        (self.of(Portion::Threads) / threads).max(THREAD_BYTES) - SHUFFLE_BYTES
    }

    pub fn spill_buffer(&self, portion: Portion) -> SpillBuffer {
        SpillBuffer::new(self.of(portion), self.scratch.clone())
    }

    /// Records that a table of vertices went from `before` bytes to `after`, and fails if they no longer all fit.
    pub fn resize_vertex_table(&self, before: usize, after: usize) -> Result<()> {
        if before == after {
            return Ok(());
        }
        // A table that shrinks adds a number that wraps around.
        let change = after.wrapping_sub(before);
        let in_use = self.vertex_bytes.fetch_add(change, Relaxed).wrapping_add(change);
        if in_use > self.of(Portion::Vertices) {
            return Err(self.exceeded(Portion::Vertices, "a node's vertices"));
        }
        Ok(())
    }

    /// Records that new tables of vertices take `bytes`. Whether they fit is checked when one grows.
    pub fn charge_vertex_bytes(&self, bytes: usize) {
        self.vertex_bytes.fetch_add(bytes, Relaxed);
    }

    /// Records that tables of vertices have given `bytes` back.
    pub fn free_vertex_bytes(&self, bytes: usize) {
        self.vertex_bytes.fetch_sub(bytes, Relaxed);
    }

    /// The error for some `things` that do not fit in their portion.
    pub fn exceeded(&self, portion: Portion, things: &str) -> Error {
        Error::Memory(format!(
            "{things} need more than the {} MiB that the memory limit leaves them during a load; \
             raise --memory or add nodes",
            self.of(portion) >> 20
        ))
    }
}
