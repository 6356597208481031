//! The values of a walk: what each master sends down each of its edges, and what each message slot last carried.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytemuck::Pod;
use parking_lot::Mutex;

use super::MOST_LANES;
use super::blocks::Values;
use crate::cells::Cells;
use crate::checkpoint::Persist;
use crate::engine::Engine;
use crate::shard::{Shard, take};
use crate::vertex::Context;

/// One of the two rows that each master has. A step reads one half and writes the other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Half(bool);

impl Half {
    pub fn other(self) -> Self {
        Self(!self.0)
    }
}

/// Rows of `width` lanes: both halves, then one for each mirror and terminal if slots remember, and last one of zeros.
pub(super) struct Amounts {
    cells: Cells<u32>,
    masters: usize,
    /// The job of each lane that is in use.
    jobs: Vec<u8>,
    pub width: usize,
    /// The words of a row.
    pub words: usize,
    /// Whether message slots keep their last values.
    pub remembers: bool,
    is_in_first_half: AtomicBool,
    /// For each lane, the amount on those masters here that have no out-edge.
    pub dangling: Mutex<[f64; MOST_LANES]>,
    /// The memory of all else that the walk holds and checkpoints do not.
    pub derived_bytes: AtomicUsize,
}

impl Amounts {
    /// All zeros, with a lane for each of some jobs.
    pub fn new(context: &Context, jobs: &[usize], words_a_lane: usize, remembers: bool) -> Self {
        let width = jobs.len().next_power_of_two();
        let words = width * words_a_lane;
        let layout = &context.layout;
        let masters = context.masters();
        let terminals = layout.sides.iter().map(|side| side.terminal_count()).max().unwrap_or(0);
        let slots = if remembers { layout.proxies() - masters + terminals } else { 0 };
        let len = (2 * masters + slots + 1) * words;
        Self {
            cells: Cells::pooled(len, len, &context.workers, &context.pool),
            masters,
            jobs: jobs.iter().map(|&job| job as u8).collect(),
            width,
            words,
            remembers,
            is_in_first_half: AtomicBool::new(false),
            dangling: Mutex::default(),
            derived_bytes: AtomicUsize::new(0),
        }
    }

    /// The half that has the present values.
    #[inline]
    pub fn half(&self) -> Half {
        Half(self.is_in_first_half.load(Relaxed))
    }

    /// Makes the other half the present one.
    pub fn turn(&self) {
        self.is_in_first_half.fetch_not(Relaxed);
    }

    /// The masters' rows in one half.
    #[inline]
    pub fn rows_of(&self, half: Half) -> Range<usize> {
        if half.0 { 0..self.masters } else { self.masters..2 * self.masters }
    }

    /// The row of a mirror or a terminal, given its index.
    #[inline]
    pub fn row_of_slot(&self, index: usize) -> usize {
        self.masters + index
    }

    /// This thread's view of the memory, as rows or as parts of them.
    ///
    /// # Safety
    /// As for [`Cells::share`].
    #[inline]
    pub unsafe fn rows<R: Pod>(&self) -> &[Cell<R>] {
        const { assert!(align_of::<R>() <= align_of::<u32>()) };
        // SAFETY: by the caller's promise, and any bytes are an `R`, which needs no more alignment than they have.
        unsafe {
            let words = self.cells.share();
            std::slice::from_raw_parts(words.as_ptr().cast(), size_of_val(words) / size_of::<R>())
        }
    }

    /// The rows as a sum reads them.
    ///
    /// # Safety
    /// As for [`Cells::share`].
    pub unsafe fn values<R: Pod>(&self, half: Half) -> Values<'_, R> {
        // SAFETY: by the caller's promise.
        Values { rows: unsafe { self.rows() }, masters: self.masters, is_first_half: half.0 }
    }

    /// Calls `visit`, in parallel, with each master and the words of its present row. It does nothing in a replay.
    pub fn for_each_row(&self, engine: &mut Engine, visit: impl Fn(usize, &[Cell<u32>]) + Sync) {
        let first = self.rows_of(self.half()).start;
        let masters = engine.context.vertices.clone();
        engine.sweep(&masters, &|run| {
            // SAFETY: the run's masters are lent to this thread.
            let cells = unsafe { self.cells.share() };
            run.for_each(&masters, |v| {
                visit(v.master, &cells[(first + v.master) * self.words..][..self.words])
            });
        });
    }

    /// The words of the present half that are a shard's.
    fn words_of<'a>(&'a self, shard: Shard<'a>) -> impl Iterator<Item = Range<usize>> {
        let first = self.rows_of(self.half()).start;
        shard
            .masters()
            .map(move |masters| (first + masters.start) * self.words..(first + masters.end) * self.words)
    }
}

/// The first of a node's shards saves the node's dangling amounts, so that they add up to the same on any layout. Each
/// says whose lanes it has, and a walk may restore only some of them.
impl Persist for Amounts {
    fn size(&self) -> usize {
        self.cells.len() * size_of::<u32>() + self.derived_bytes.load(Relaxed)
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        out.push(self.jobs.len() as u8);
        out.extend(&self.jobs);
        let dangling = if shard.position == 0 { *self.dangling.lock() } else { [0.0; _] };
        out.extend_from_slice(bytemuck::bytes_of(&dangling));
        // SAFETY: the shard's vertices are lent to this thread.
        let cells = unsafe { self.cells.share() };
        for words in self.words_of(shard) {
            out.extend(cells[words].iter().flat_map(|word| word.get().to_ne_bytes()));
        }
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        let count = take::<u8>(saved).map(usize::from).filter(|&count| count <= MOST_LANES)?;
        let saved_jobs = saved.split_off(..count)?;
        let lanes = self.jobs.iter().map(|job| saved_jobs.iter().position(|other| other == job));
        let lanes: Vec<usize> = lanes.collect::<Option<_>>()?;
        let dangling: [f64; MOST_LANES] = take(saved)?;
        self.dangling.lock().iter_mut().zip(&lanes).for_each(|(total, &lane)| *total += dangling[lane]);

        let words_a_lane = self.words / self.width;
        let kept =
            Vec::from_iter(lanes.iter().flat_map(|lane| lane * words_a_lane..(lane + 1) * words_a_lane));
        let row_bytes = count.next_power_of_two() * words_a_lane * size_of::<u32>();
        // SAFETY: as in `save`.
        let cells = unsafe { self.cells.share() };
        for row in self.words_of(shard).flat_map(|words| cells[words].chunks(self.words)) {
            let (saved_row, _) = saved.split_off(..row_bytes)?.as_chunks();
            row.iter().zip(&kept).for_each(|(cell, &word)| cell.set(u32::from_ne_bytes(saved_row[word])));
        }
        Some(())
    }
}
