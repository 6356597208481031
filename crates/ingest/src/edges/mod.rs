//! The edges that a node has read. They stay on that node until their ends have their final numbers.
//!
//! A node encodes its edges with a `dictionary` of their distinct ends, which are its *ghosts*. The ghosts' keys
//! travel in place of the edges, and are far fewer. A *section* is as many edges as one dictionary names before it has
//! filled its memory. Given room, a node's edges are one section.
//!
//! None of this depends on which nodes take part, so it outlasts an attempt at the load: see [`saved`](crate::saved).

mod dictionary;
pub mod located;
mod read;
mod sharing;
mod sorted;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Result, SpillBuffer};
use phantom_format::columns::Column;

use self::dictionary::Dictionary;
use self::located::Located;
use crate::budget::Portion;
use crate::ids::IdList;
use crate::loader::Loader;
use crate::origins::Findings;
use crate::reader::SplitReader;
use crate::source::Table;
use crate::values::{Batch, write_values};

/// A batch has about this many edges for each shard, or more if there are few shards.
const EDGES_A_SHARD: usize = 32;
const SMALLEST_BATCH: usize = 32 << 10;

const MOST_IN_HAND: usize = 4;
const BYTES_A_BATCH_IN_HAND: usize = 64 << 20;

/// Edges are kept on a disk that has this many times their size free once they are all on it. Two copies of a shard take
/// about as much as they do, and a hub's shard more.
const FREE_DISK_FACTOR: u64 = 2;

/// What is added to the number of a batch to name the list of its origins.
const ORIGINS: u64 = 1 << 48;

/// How many edges are worth sorting by shard at once.
pub fn batch_size(loader: &Loader) -> usize {
    (EDGES_A_SHARD * loader.shards.count()).max(SMALLEST_BATCH)
}

/// A batch ends sooner if its strings and edge columns take this much. A thread holds it a few times over.
pub fn batch_bytes(loader: &Loader) -> usize {
    (loader.budget.of(Portion::Threads) / loader.workers.threads() / 16).clamp(1 << 20, 16 << 20)
}

/// How many batches a thread may hold while it reads.
fn batches_in_hand(loader: &Loader) -> usize {
    (loader.budget.of(Portion::Threads) / loader.workers.threads() / BYTES_A_BATCH_IN_HAND)
        .clamp(1, MOST_IN_HAND)
}

pub struct Edges {
    /// A list for each batch of edges.
    lists: SpillBuffer,
    /// The same for their columns, if any are kept. They are not needed until the edges go to their blocks.
    columns: Option<SpillBuffer>,
    /// A list for each section and hash shard.
    ghosts: SpillBuffer,
    /// The lists of the sections before this one were given up once they had been registered.
    first_listed: usize,
    /// Where the ghosts of the first sections have gone.
    located: Mutex<Vec<Located>>,
    shards: usize,
    pub sections: Vec<Section>,
    sorted_sections: BTreeSet<usize>,
    /// How many of the open section's ghosts are listed in order of hash.
    in_order_of_hash: AtomicU64,
    /// The dictionary of the section that is being read.
    open: Option<Dictionary>,
    batches: AtomicUsize,
    /// The splits that `reader` has been given.
    splits: BTreeSet<usize>,
    reader: SplitReader,
    rows: AtomicU64,
    self_loops: AtomicU64,
    pub findings: Findings,
    /// How many steps have begun and not succeeded. One that failed may have lost some edges.
    unfinished_steps: AtomicUsize,
}

/// The ends of some edges: all the sources, and then all the targets.
#[derive(Default)]
pub struct Ends {
    pub shards: Vec<u32>,
    /// At first, each end's number among its section's ghosts in its hash shard. What is known of it takes that place.
    pub numbers: Vec<u32>,
}

impl Ends {
    /// Each edge's source and target, as a shard and a number.
    #[inline]
    pub fn edges(&self) -> impl ExactSizeIterator<Item = [(u32, u32); 2]> {
        let ends = |range: Range<usize>| {
            self.shards[range.clone()].iter().copied().zip(self.numbers[range].iter().copied())
        };
        let edges = self.shards.len() / 2;
        ends(0..edges).zip(ends(edges..2 * edges)).map(<[_; 2]>::from)
    }
}

pub struct Section {
    /// How many ghosts it has in each hash shard.
    pub ghosts: Vec<usize>,
    pub batches: Range<usize>,
    /// How many of its ghosts could be looked up by prefix.
    pub in_order_of_hash: u64,
}

impl Edges {
    pub fn new(loader: &Loader) -> Self {
        let has_columns = !loader.source.edge_fields().is_empty();
        let buffer = || loader.budget.shared_spill_buffer(Portion::Input, 1 + usize::from(has_columns));
        Self {
            lists: buffer(),
            columns: has_columns.then(buffer),
            ghosts: loader.budget.spill_buffer(Portion::Ghosts),
            first_listed: 0,
            located: Mutex::default(),
            shards: loader.shards.count(),
            sections: Vec::new(),
            sorted_sections: BTreeSet::new(),
            in_order_of_hash: AtomicU64::new(0),
            open: None,
            batches: AtomicUsize::new(0),
            splits: BTreeSet::new(),
            reader: SplitReader::new([]),
            rows: AtomicU64::new(0),
            self_loops: AtomicU64::new(0),
            findings: Findings::new(loader),
            unfinished_steps: AtomicUsize::new(0),
        }
    }

    /// Whether they were read for as many shards as `loader` has.
    pub fn has_shards_of(&self, loader: &Loader) -> bool {
        self.shards == loader.shards.count()
    }

    /// Whether a later attempt can go on from these edges.
    pub fn can_be_resumed_by(&self, loader: &Loader) -> bool {
        self.unfinished_steps.load(Relaxed) == 0
            && self.first_listed <= self.located_sections()
            && self.has_shards_of(loader)
            && self.splits.is_subset(&loader.splits(Table::Edges).collect())
    }

    /// How many rows have been read, with repeats and self-loops.
    pub fn rows(&self) -> u64 {
        self.rows.load(Relaxed)
    }

    /// How many of those were self-loops.
    pub fn self_loops(&self) -> u64 {
        self.self_loops.load(Relaxed)
    }

    /// The ends of one batch of edges, as ghosts.
    pub fn ends(&self, batch: usize) -> Result<Ends> {
        let mut ends = Ends::default();
        let read = |frame: &mut FrameReader| {
            frame.numbers_onto(&mut ends.shards)?;
            frame.numbers_onto(&mut ends.numbers).map(drop)
        };
        self.step(|| self.lists.read(batch as u64, read))?;
        if ends.shards.is_empty() { Err(Error::malformed()) } else { Ok(ends) }
    }

    /// The origins of one batch, in the order of its [`ends`](Self::ends), if track is kept of those.
    pub fn origins(&self, batch: usize) -> Result<Vec<u32>> {
        let mut origins = Vec::new();
        self.step(|| {
            self.lists.read(ORIGINS + batch as u64, |frame| frame.numbers_onto(&mut origins).map(drop))
        })?;
        Ok(origins)
    }

    /// See [`Findings::keep_loops`].
    pub fn keep_loops(&self, loops: Vec<(u32, usize)>, ids: &IdList) -> Result<()> {
        self.step(|| self.findings.keep_loops(loops, ids))
    }

    /// The edge columns of one batch, in the order of its [`ends`](Self::ends).
    pub fn columns(&self, loader: &Loader, batch: usize) -> Result<Vec<Column>> {
        let mut values = Batch::new(loader.source.edge_fields());
        if let Some(lists) = &self.columns {
            let read = |frame: &mut FrameReader| frame.value().and_then(|rows| values.read(frame, rows));
            self.step(|| lists.read(batch as u64, read))?;
        }
        Ok(values.finish())
    }

    /// Visits a section's ghosts in one hash shard, some at a time. `visit` gets the number of the first, and then
    /// two lists as a frame: their ids, and how many edges each has here.
    pub fn for_ghosts(
        &self,
        section: usize,
        shard: usize,
        mut visit: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let visit = |frame: &mut FrameReader| visit(frame.value()?, frame.bytes()?);
        self.step(|| self.ghosts.read(self.ghost_list(section, shard), visit))
    }

    /// Moves everything to disk.
    pub fn spill(&self) -> Result<()> {
        self.step(|| self.spill_locations().and_then(|()| self.buffers().try_for_each(SpillBuffer::spill)))
    }

    pub fn memory(&self) -> usize {
        self.buffers().map(SpillBuffer::memory).sum::<usize>() + self.memory_of_locations()
    }

    /// Whether another attempt could use these edges, and this one has the disk to keep them and `more` bytes beside its shards.
    pub fn are_worth_keeping(&self, loader: &Loader, more: u64) -> bool {
        self.can_be_kept(loader, self.memory() as u64 + FREE_DISK_FACTOR * self.size() + more)
    }

    /// The same until the edges have reached their blocks, while little else needs the disk.
    pub fn are_worth_keeping_until_placed(&self, loader: &Loader) -> bool {
        self.can_be_kept(loader, self.size())
    }

    /// Their ends' locations stand in for the ghosts' ids, and are not counted beside them.
    fn size(&self) -> u64 {
        self.buffers().map(|buffer| buffer.memory() as u64 + buffer.disk_bytes()).sum()
    }

    fn can_be_kept(&self, loader: &Loader, least_free_disk: u64) -> bool {
        let has_room = loader.budget.free_disk().is_none_or(|free| free >= least_free_disk);
        // No attempt can follow the loss of the only node.
        loader.nodes > 1 && self.can_be_resumed_by(loader) && has_room
    }

    /// Frees the ghosts' keys, which have been registered. Another attempt can then go on from these edges only if they are [located].
    pub fn forget_ghosts(&mut self, loader: &Loader) {
        self.ghosts = loader.budget.spill_buffer(Portion::Ghosts);
        self.first_listed = self.sections.len();
    }

    /// Frees everything but the findings, once the edges have been shuffled.
    pub fn forget(&mut self, loader: &Loader) {
        self.findings =
            std::mem::replace(self, Self { first_listed: usize::MAX, ..Self::new(loader) }).findings;
    }

    fn put_batch(&self, Ends { shards, numbers }: &Ends, origins: &[u32], columns: &[Column]) -> Result<()> {
        let batch = self.batches.fetch_add(1, Relaxed) as u64;
        self.lists
            .put(batch, &Frame::default().numbers(shards.iter().copied()).numbers(numbers.iter().copied()))?;
        if !origins.is_empty() {
            self.lists.put(ORIGINS + batch, &Frame::default().numbers(origins.iter().copied()))?;
        }
        self.columns.iter().try_for_each(|lists| {
            lists.put(batch, &write_values(Frame::new(shards.len() / 2), columns, 0..shards.len() as u32 / 2))
        })
    }

    fn buffers(&self) -> impl Iterator<Item = &SpillBuffer> {
        [&self.lists, self.findings.buffer(), &self.ghosts].into_iter().chain(&self.columns)
    }

    fn step<T>(&self, step: impl FnOnce() -> Result<T>) -> Result<T> {
        self.unfinished_steps.fetch_add(1, Relaxed);
        let outcome = step()?;
        self.unfinished_steps.fetch_sub(1, Relaxed);
        Ok(outcome)
    }

    fn ghost_list(&self, section: usize, shard: usize) -> u64 {
        (section * self.shards + shard) as u64
    }
}
