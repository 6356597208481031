//! Visiting the members of sets in parallel.
//!
//! A sweep can serve several tasks at once. It then lets each of them visit a short run of vertices before it moves
//! to the next run, so that the mailbox rows which the tasks share are read from memory only once.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};

use crate::bits::{BLOCK, Bits, ones};

use crate::cells::RUN;
use crate::channel::WORTH_FORKING;
use crate::engine::Engine;
use crate::vertex::{Context, Vertex};

/// One task's part in a sweep.
#[derive(Clone, Copy)]
pub(crate) struct Visitor<'a> {
    pub set: &'a Bits,
    /// Is called with runs that together hold all members of the set.
    pub visit: &'a (dyn Fn(Run) + Sync),
}

/// Some whole words' worth of masters, lent to one thread.
pub(crate) struct Run<'a> {
    context: &'a Context,
    masters: Range<usize>,
    /// Which words of their block they are.
    words: u64,
    thread: usize,
}

impl<'a> Run<'a> {
    /// Each word of `set` that may have members in the run: the number of its first bit, and those members.
    #[inline]
    pub fn words<'s>(&self, set: &'s Bits) -> impl Iterator<Item = (usize, u64)> + 's {
        let block = self.masters.start / BLOCK;
        let words = ones(block * BLOCK / 64, set.summary(block) & self.words);
        words.map(|word| (word * 64, set.word(word * 64)))
    }

    /// The vertices of one such word.
    #[inline]
    pub fn vertices(&self, first: usize, bits: u64) -> impl Iterator<Item = Vertex<'a>> {
        assert!(self.masters.start <= first && first + 64 <= self.masters.end, "the word is in the run");
        let context = self.context;
        // SAFETY: a sweep holds the pass's lock, and gives each run to one thread.
        ones(first, bits).map(move |master| unsafe { Vertex::lend(context, master) })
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

/// One value for each thread of a sweep.
pub(crate) struct PerThread<T>(Vec<Padded<T>>);

#[repr(align(128))]
struct Padded<T>(Mutex<T>);

impl<T> PerThread<T> {
    pub fn new(context: &Context, start: impl Fn() -> T) -> Self {
        Self((0..context.workers.threads()).map(|_| Padded(Mutex::new(start()))).collect())
    }

    /// The value of the thread that has the run.
    #[inline]
    pub fn of(&self, run: &Run) -> MutexGuard<'_, T> {
        self.0[run.thread].0.lock()
    }

    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.0.into_iter().map(|Padded(value)| value.into_inner())
    }
}

impl Engine {
    /// Lets each visitor visit its set. It does nothing in a replay.
    pub fn sweep(&mut self, visitors: &[Visitor]) {
        if self.is_replaying() {
            return;
        }
        let context = &*self.context;
        let sets: Vec<&Bits> = visitors.iter().map(|visitor| visitor.set).collect();
        for_each_block(context, &sets, |block, occupied, thread| {
            let end = context.masters().min((block + 1) * BLOCK);
            // Cutting a block into runs costs calls, and gains nothing unless several tasks read many of its rows.
            let step = if visitors.len() > 1 && occupied.count_ones() > 8 { RUN } else { BLOCK };
            for first in (block * BLOCK..end).step_by(step) {
                let masters = first..end.min(first + step);
                let words = (u64::MAX >> (64 - masters.len() / 64)) << (first / 64 % 64);
                for visitor in visitors.iter().filter(|visitor| visitor.set.summary(block) & words != 0) {
                    (visitor.visit)(Run { context, masters: masters.clone(), words, thread });
                }
            }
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
        self.sweep(&[Visitor { set, visit: &visit }]);
        accumulators.into_values().collect()
    }
}

/// Calls `work` for each [`BLOCK`] of masters in which any of the sets may have members, in parallel if those are
/// many. It is given the block's number, which of its words those are, and a number for its thread.
pub(crate) fn for_each_block(context: &Context, sets: &[&Bits], work: impl Fn(usize, u64, usize) + Sync) {
    let masters = context.masters();
    let blocks = masters.div_ceil(BLOCK);
    let threads = context.workers.threads();
    let mut members = 0;
    let is_worth_forking = threads > 1
        && sets.iter().any(|set| {
            members += set.count_up_to(0..masters, WORTH_FORKING);
            members >= WORTH_FORKING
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
