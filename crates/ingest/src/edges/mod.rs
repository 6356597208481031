//! The edges that a node has read. They stay on that node until their ends have their final numbers.
//!
//! A node encodes its edges with a `dictionary` of their distinct ends, which are its *ghosts*. The ghosts' keys
//! travel in place of the edges, and are far fewer. A *section* is as many edges as one dictionary names before it has
//! filled its memory. Given room, a node's edges are one section.
//!
//! None of this depends on which nodes take part, so it outlasts an attempt at the load: see [`saved`](crate::saved).

mod dictionary;
mod read;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use phantom_bsp::{Error, FrameReader, Result, SpillBuffer};

use self::dictionary::Dictionary;
pub use self::dictionary::GhostNames;
use crate::budget::Portion;
use crate::loader::Loader;
use crate::reader::SplitReader;
use crate::source::Table;

/// A batch has about this many edges for each shard, or more if there are few shards.
const EDGES_A_SHARD: usize = 32;
const SMALLEST_BATCH: usize = 32 << 10;

/// How many edges are worth sorting by shard at once.
pub fn batch_size(loader: &Loader) -> usize {
    (EDGES_A_SHARD * loader.shards.count()).max(SMALLEST_BATCH)
}

pub struct Edges {
    /// A list for each batch of edges, and one for each section's ghosts in each hash shard.
    lists: SpillBuffer,
    shards: usize,
    pub sections: Vec<Section>,
    /// The dictionary of the section that is being read.
    open: Option<Dictionary>,
    batches: AtomicUsize,
    /// The splits that `reader` has been given.
    splits: BTreeSet<usize>,
    reader: SplitReader,
    rows: AtomicU64,
    self_loops: AtomicU64,
    /// How many steps have begun and not succeeded. One that failed may have lost some edges.
    unfinished_steps: AtomicUsize,
}

pub struct Section {
    /// How many ghosts it has in each hash shard.
    pub ghosts: Vec<usize>,
    pub batches: Range<usize>,
}

impl Edges {
    pub fn new(loader: &Loader) -> Self {
        Self {
            lists: loader.budget.spill_buffer(Portion::Input),
            shards: loader.shards.count(),
            sections: Vec::new(),
            open: None,
            batches: AtomicUsize::new(0),
            splits: BTreeSet::new(),
            reader: SplitReader::new([]),
            rows: AtomicU64::new(0),
            self_loops: AtomicU64::new(0),
            unfinished_steps: AtomicUsize::new(0),
        }
    }

    /// Whether they were read for as many shards as `loader` has.
    pub fn has_shards_of(&self, loader: &Loader) -> bool {
        self.shards == loader.shards.count()
    }

    /// Whether a later attempt can go on from these edges. With string ids it cannot, because it gives the ids their
    /// keys afresh.
    pub fn can_be_resumed_by(&self, loader: &Loader) -> bool {
        self.unfinished_steps.load(Relaxed) == 0
            && self.has_shards_of(loader)
            && !loader.source.has_text_ids()
            && self.splits.is_subset(&loader.splits(Table::Edges).collect())
    }

    /// How many rows have been read, with repeats and self-loops.
    pub fn rows(&self) -> u64 {
        self.rows.load(Relaxed)
    }

    /// How many of those were dropped as self-loops.
    pub fn self_loops(&self) -> u64 {
        self.self_loops.load(Relaxed)
    }

    /// The ends of one batch of edges as ghosts: all the sources, and then all the targets.
    pub fn ends(&self, batch: usize) -> Result<Vec<i64>> {
        let mut ends = Vec::new();
        self.step(|| {
            self.lists.read(Self::batch_list(batch), |frame| frame.numbers_in(&mut ends).map(drop))
        })?;
        if ends.is_empty() { Err(Error::malformed()) } else { Ok(ends) }
    }

    /// Visits a section's ghosts in one hash shard, some at a time. `visit` gets the number of the first, and then
    /// two lists of numbers as a frame: their keys, and how many edges each has here.
    pub fn for_ghosts(
        &self,
        section: usize,
        shard: usize,
        mut visit: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let visit = |frame: &mut FrameReader| visit(frame.value()?, frame.bytes()?);
        self.step(|| self.lists.read(self.ghost_list(section, shard), visit))
    }

    /// Moves everything to disk.
    pub fn spill(&self) -> Result<()> {
        self.step(|| self.lists.spill())
    }

    fn step<T>(&self, step: impl FnOnce() -> Result<T>) -> Result<T> {
        self.unfinished_steps.fetch_add(1, Relaxed);
        let outcome = step()?;
        self.unfinished_steps.fetch_sub(1, Relaxed);
        Ok(outcome)
    }

    fn batch_list(batch: usize) -> u64 {
        2 * batch as u64
    }

    fn ghost_list(&self, section: usize, shard: usize) -> u64 {
        2 * (section * self.shards + shard) as u64 + 1
    }
}
