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

/// The properties get a quarter of a load's memory, or this much if the load has it.
const LEAST_FOR_PROPERTIES: usize = 128 << 20;

/// Parts of a load's memory. They add up to more than the whole, because not all are in use at once.
#[derive(Clone, Copy)]
pub enum Portion {
    /// Tables of this node's vertices. Before there are any, the dictionary of the edges that are being read.
    Vertices,
    /// The edges that this node has read.
    Input,
    /// The keys of their ends.
    Ghosts,
    /// Edges that have reached their blocks. The tables of vertices have become lists half their size by then.
    Edges,
    /// Packed blocks that wait for the rest of their shard. Earlier phases borrow it.
    Blocks,
    /// Each of the smaller spill buffers.
    Small,
    /// The threads' working buffers.
    Threads,
    /// The tables of vertices and the levels of a partitioning. It includes those of the input, if it needs them.
    Partition,
    /// Topologies while they are put together. The vertices and the blocks' edges are gone by then.
    Topology,
    /// What is kept for a later attempt meanwhile: the input, and the edges that have reached their blocks.
    Saved,
}

impl Portion {
    fn in_32nds(self) -> usize {
        match self {
            Self::Small => 1,
            Self::Ghosts => 2,
            Self::Blocks => 3,
            Self::Input | Self::Threads => 6,
            Self::Edges => 7,
            Self::Topology => 10,
            Self::Vertices => 12,
            Self::Saved => 13,
            Self::Partition => 22,
        }
    }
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
        self.total / 32 * portion.in_32nds()
    }

    /// The budget for storing the properties. It is small, because a layout is built and jobs run meanwhile.
    pub fn for_properties(&self) -> Self {
        let total = (self.total / 4).max(self.total.min(LEAST_FOR_PROPERTIES));
        Self::new(Some(total as u64), self.scratch.clone())
    }

    /// The sum of some portions.
    pub fn of_all<const N: usize>(&self, portions: [Portion; N]) -> usize {
        portions.into_iter().map(|portion| self.of(portion)).sum()
    }

    pub fn affordable_threads(&self) -> usize {
        (self.of(Portion::Threads) / THREAD_BYTES).max(1)
    }

    /// What each of `threads` threads may hold of a file's pages and decoded rows.
    pub fn for_decoding(&self, threads: usize) -> usize {
        (self.of(Portion::Threads) / threads).max(THREAD_BYTES) - SHUFFLE_BYTES
    }

    /// How many more bytes the scratch disk can take, if that is known.
    pub fn free_disk(&self) -> Option<u64> {
        self.scratch.free_bytes()
    }

    pub fn spill_buffer(&self, portion: Portion) -> SpillBuffer {
        self.shared_spill_buffer(portion, 1)
    }

    /// One of so many `buffers` that share a portion.
    pub fn shared_spill_buffer(&self, portion: Portion, buffers: usize) -> SpillBuffer {
        SpillBuffer::new(self.of(portion) / buffers, self.scratch.clone())
    }

    /// Records that a table of vertices went from `before` bytes to `after`, and fails if they no longer all fit.
    /// Tables that have strings also get the portion of the blocks' edges, which come only when the tables are gone.
    pub fn resize_vertex_table(&self, before: usize, after: usize, has_strings: bool) -> Result<()> {
        if before == after {
            return Ok(());
        }
        // A table that shrinks adds a number that wraps around.
        let change = after.wrapping_sub(before);
        let in_use = self.vertex_bytes.fetch_add(change, Relaxed).wrapping_add(change);
        if in_use > self.of(Portion::Vertices) + if has_strings { self.of(Portion::Edges) } else { 0 } {
            return Err(self.exceeded(Portion::Vertices, "a node's vertices"));
        }
        Ok(())
    }

    /// Whether so many `bytes` fit beside the tables of vertices, until edges reach their blocks.
    pub fn has_room_beside_vertices(&self, bytes: usize) -> bool {
        self.vertex_bytes.load(Relaxed) + bytes <= self.of(Portion::Vertices)
    }

    /// Records that new tables of vertices take `bytes`. Whether they fit is checked when one grows.
    pub fn charge_vertex_bytes(&self, bytes: usize) {
        self.vertex_bytes.fetch_add(bytes, Relaxed);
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
