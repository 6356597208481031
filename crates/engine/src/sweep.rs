//! Visiting the members of sets in parallel.

use std::cell::{RefCell, RefMut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::bits::{BLOCK, Bits, ones};
use crate::channel::WORTH_FORKING;
use crate::engine::Engine;
use crate::vertex::{Context, PassId, Vertex};

/// One [`BLOCK`] of masters, lent to one thread.
pub(crate) struct Run<'a> {
    context: &'a Context,
    block: usize,
    thread: usize,
}

impl<'a> Run<'a> {
    #[inline]
    pub fn pass(&self) -> PassId {
        self.context.pass
    }

    /// Each word of `set` that may have members in the run: the number of its first bit, and those members.
    #[inline]
    pub fn words<'s>(&self, set: &'s Bits) -> impl Iterator<Item = (usize, u64)> + 's {
        words_of(self.block, set.summary(self.block)).map(|first| (first, set.word(first)))
    }

    /// The vertices of one such word.
    #[inline]
    pub fn vertices(&self, first: usize, bits: u64) -> impl Iterator<Item = Vertex<'a>> {
        let word = first / 64;
        assert!(first / BLOCK == self.block && first < self.context.masters(), "the word is in the run");
        let context = self.context;
        // SAFETY: a sweep borrows the engine, and gives each run to one thread.
        ones(0, bits).map(move |bit| unsafe { Vertex::lend(context, word * 64 + bit % 64) })
    }

    /// Visits the members that `set` has in the run. `visit` may take the vertex that it is given out of the set.
    #[inline]
    pub fn for_each(&self, set: &Bits, mut visit: impl FnMut(Vertex<'a>)) {
        for (first, bits) in self.words(set) {
            for v in self.vertices(first, bits) {
                visit(v);
            }
        }
    }
}

/// One value for each thread of a sweep. It has no lock, which would wait for all of the thread's stores to land.
pub(crate) struct PerThread<T> {
    values: Vec<Padded<T>>,
    pass: PassId,
}

#[repr(align(128))]
struct Padded<T>(RefCell<T>);

// SAFETY: a value is reached only through a run of its pass. A pass does one sweep at a time, in which each thread's
// runs have a number of their own.
unsafe impl<T: Send> Sync for PerThread<T> {}

impl<T> PerThread<T> {
    pub fn new(context: &Context, start: impl Fn() -> T) -> Self {
        let values = (0..context.workers.threads()).map(|_| Padded(RefCell::new(start()))).collect();
        Self { values, pass: context.pass }
    }

    /// The value of the thread that has the run.
    #[inline]
    pub fn of<'a>(&'a self, run: &'a Run) -> RefMut<'a, T> {
        assert!(run.pass() == self.pass, "the run is of the same pass");
        self.values[run.thread].0.borrow_mut()
    }

    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.values.into_iter().map(|Padded(value)| value.into_inner())
    }
}

impl Engine {
    /// Calls `visit` with runs that together hold all members of a set. It does nothing in a replay.
    pub fn sweep(&mut self, set: &Bits, visit: &(dyn Fn(Run) + Sync)) {
        if self.is_replaying() {
            return;
        }
        let context = &*self.context;
        for_each_block(context, &[set], Grain::Members, |block, _, thread| {
            visit(Run { context, block, thread })
        });
    }

    /// Adds the members of one set to others. It does nothing in a replay.
    pub fn copy_members(&mut self, from: &Bits, to: &[&Bits]) {
        if self.is_replaying() {
            return;
        }
        for_each_block(&self.context, &[from], Grain::Words, |block, occupied, _| {
            for set in to {
                words_of(block, occupied).for_each(|first| set.insert_word(first, from.word(first)));
            }
        });
    }

    /// Empties sets of masters.
    pub fn clear(&mut self, sets: &[&Bits]) {
        for_each_block(&self.context, sets, Grain::Words, |block, _, _| {
            sets.iter().for_each(|set| set.clear_block(block));
        });
    }

    /// Visits one set's members, and returns each thread's accumulator.
    pub fn fold<A: Send>(
        &mut self,
        set: &Bits,
        start: impl Fn() -> A,
        visit: impl Fn(&mut A, Vertex) + Sync,
    ) -> Vec<A> {
        let accumulators = PerThread::new(&self.context, start);
        let visit = |run: Run| {
            let accumulator = &mut *accumulators.of(&run);
            run.for_each(set, |v| visit(accumulator, v));
        };
        self.sweep(set, &visit);
        accumulators.into_values().collect()
    }
}

/// What the time of some work on sets goes by.
#[derive(Clone, Copy)]
pub(crate) enum Grain {
    Members,
    Words,
}

/// The first master of each of a block's `occupied` words.
#[inline]
pub(crate) fn words_of(block: usize, occupied: u64) -> impl Iterator<Item = usize> {
    ones(0, occupied).map(move |word| block * BLOCK + word * 64)
}

/// Calls `work` for each [`BLOCK`] of masters in which any of the sets may have members, in parallel if that is much
/// work. It is given the block's number, which of its words those are, and a number for its thread.
pub(crate) fn for_each_block(
    context: &Context,
    sets: &[&Bits],
    grain: Grain,
    work: impl Fn(usize, u64, usize) + Sync,
) {
    let masters = context.masters();
    let blocks = masters.div_ceil(BLOCK);
    let threads = context.workers.threads();
    let mut amount = 0;
    let is_worth_forking = threads > 1
        && sets.iter().any(|set| {
            amount += match grain {
                Grain::Members => set.count_up_to(0..masters, WORTH_FORKING),
                Grain::Words => {
                    (0..blocks).map(|block| set.summary(block).count_ones() as usize).sum::<usize>() / 4
                }
            };
            amount >= WORTH_FORKING
        });
    // Eight words of a summary share a cache line, so threads take that many blocks at a time if there are enough.
    let together = if is_worth_forking { (blocks / 4 / threads).clamp(1, 8) } else { blocks.max(1) };
    let next_block = AtomicUsize::new(0);
    let next_thread = AtomicUsize::new(0);
    context.workers.fork(blocks.div_ceil(together), || {
        let thread = next_thread.fetch_add(1, Relaxed);
        while let first = next_block.fetch_add(together, Relaxed)
            && first < blocks
        {
            for block in first..blocks.min(first + together) {
                if let occupied @ 1.. = sets.iter().fold(0, |occupied, set| occupied | set.summary(block)) {
                    work(block, occupied, thread);
                }
            }
        }
    });
}
