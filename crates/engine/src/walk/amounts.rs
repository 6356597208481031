//! The values of a walk: what each master sends down each of its edges, and what each message slot last carried.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytemuck::Pod;

use super::blocks::Values;
use super::code::Format;
use super::saved::Saved;
use crate::cells::Cells;
use crate::checkpoint::Persist;
use crate::engine::Engine;
use crate::shard::Shard;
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
    pub saved: Saved,
    pub format: Format,
    pub width: usize,
    /// The words of a row.
    pub words: usize,
    /// Whether message slots keep their last values.
    pub remembers: bool,
    is_in_first_half: AtomicBool,
    /// The memory of all else that the walk holds and checkpoints do not.
    pub derived_bytes: AtomicUsize,
}

impl Amounts {
    /// All zeros, with a lane for each of the subgraphs.
    pub fn new(context: &Context, saved: Saved, format: Format, remembers: bool) -> Self {
        let width = saved.subgraphs.len().next_power_of_two();
        let words = width * format.words();
        let layout = &context.layout;
        let masters = context.masters();
        let terminals = layout.sides.iter().map(|side| side.terminal_count()).max().unwrap_or(0);
        let slots = if remembers { layout.proxies() - masters + terminals } else { 0 };
        let len = (2 * masters + slots + 1) * words;
        Self {
            cells: Cells::pooled(len, len, &context.workers, &context.pool),
            masters,
            saved,
            format,
            width,
            words,
            remembers,
            is_in_first_half: AtomicBool::new(false),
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

    /// The words of a master's present share in a lane.
    ///
    /// # Safety
    /// As for [`Cells::share`].
    #[inline(always)]
    unsafe fn share<const WORDS: usize>(&self, master: usize, lane: usize) -> &Cell<[u32; WORDS]> {
        // SAFETY: by the caller's promise.
        unsafe { &self.rows()[(self.rows_of(self.half()).start + master) * self.width + lane] }
    }
}

impl Persist for Amounts {
    fn size(&self) -> usize {
        self.cells.len() * size_of::<u32>() + self.derived_bytes.load(Relaxed)
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        // SAFETY: the shard's vertices are lent to this thread.
        unsafe {
            match self.format.words() {
                1 => self.saved.save::<1>(shard, out, |master, lane| self.share(master, lane).get()),
                _ => self.saved.save::<2>(shard, out, |master, lane| self.share(master, lane).get()),
            }
        }
    }

    fn restore(&self, shard: Shard, bytes: &mut &[u8]) -> Option<()> {
        // SAFETY: as in `save`.
        unsafe {
            match self.format.words() {
                1 => {
                    self.saved.restore::<1>(shard, bytes, |master, lane, it| self.share(master, lane).set(it))
                }
                _ => {
                    self.saved.restore::<2>(shard, bytes, |master, lane, it| self.share(master, lane).set(it))
                }
            }
        }
    }
}
