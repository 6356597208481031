//! Lending vertices to threads, which is what lets programs change state without locks.
//!
//! Safe code cannot race, for three reasons. A program reaches a vertex's state only through a [`Vertex`]. The
//! engine lends each vertex of a pass to one thread at a time, and only while it holds that pass's lock. And every
//! container remembers its pass, and refuses the vertices of any other.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_layout::{Address, Degree, Layout};
use phantom_runtime::Workers;

use crate::bits::{Bits, ones};
use crate::cells::Pool;
use crate::numbers::Accuracy;

/// Tells one pass's containers from those of every other pass in this process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PassId(u64);

/// What every thread that works on a pass may look at.
pub(crate) struct Context {
    pub pass: PassId,
    pub layout: Arc<Layout>,
    pub workers: Workers,
    pub accuracy: Arc<Accuracy>,
    pub pool: Pool,
}

impl Context {
    pub fn new(layout: Arc<Layout>, workers: Workers) -> Self {
        static PASSES: AtomicU64 = AtomicU64::new(0);
        Self {
            pass: PassId(PASSES.fetch_add(1, Relaxed)),
            layout,
            workers,
            accuracy: Arc::default(),
            pool: Pool::default(),
        }
    }

    /// One more than the largest number that a master on this node could have.
    #[inline]
    pub fn masters(&self) -> usize {
        self.layout.numbering.masters()
    }
}

/// A vertex, lent to one call of a closure. While it is lent, no other thread touches that vertex's state.
#[derive(Clone, Copy)]
pub struct Vertex<'a> {
    pub(crate) master: usize,
    pub(crate) context: &'a Context,
    this_thread_only: PhantomData<*const ()>,
}

impl<'a> Vertex<'a> {
    /// # Safety
    /// `master` must be below [`Context::masters`]. While the result lives, no other thread may touch that master's
    /// state in any container of the pass.
    #[inline]
    pub(crate) unsafe fn lend(context: &'a Context, master: usize) -> Self {
        Self { master, context, this_thread_only: PhantomData }
    }

    /// Its id, or a number that sorts as its id does.
    #[inline]
    pub fn key(self) -> i64 {
        self.context.layout.key(self.master)
    }

    /// Where messages for it go.
    #[inline]
    pub fn address(self) -> Address {
        self.context.layout.numbering.address(self.master)
    }

    /// Its degrees in the whole snapshot. [`Graph::degrees`](crate::Graph::degrees) counts those in the job's graph.
    #[inline]
    pub fn degree_in_snapshot(self) -> Degree {
        self.context.layout.degrees[self.master]
    }

    /// Its place in a container of the given pass.
    #[inline]
    pub(crate) fn place_in(self, pass: PassId) -> usize {
        assert!(self.context.pass == pass, "a container is used only in the pass that made it");
        self.master
    }
}

/// One of this node's shards, lent to one thread.
#[derive(Clone, Copy)]
pub(crate) struct Shard<'a> {
    pub context: &'a Context,
    /// Its position among the node's shards.
    pub position: usize,
    pub len: usize,
}

impl<'a> Shard<'a> {
    /// Runs `work` on each shard in parallel.
    ///
    /// # Safety
    /// The caller must hold the pass's lock.
    pub unsafe fn map<R: Send>(context: &'a Context, work: impl Fn(Self) -> R + Sync) -> Vec<R> {
        let sizes = context.layout.numbering.sizes().enumerate();
        context.workers.map(sizes, |(position, len)| work(Self { context, position, len }))
    }

    /// Its vertices in index order.
    #[inline]
    pub fn vertices(self) -> impl Iterator<Item = Vertex<'a>> {
        // SAFETY: `map` gives each shard to one thread, and nothing else runs in the pass meanwhile.
        (0..self.len).map(move |index| unsafe { Vertex::lend(self.context, self.master_at(index)) })
    }

    /// For each 64 of its vertices, the number of the first and a mask of those that exist.
    #[inline]
    pub fn words(self) -> impl Iterator<Item = (usize, u64)> {
        let existing = move |index: usize| !u64::MAX.unbounded_shl((self.len - index).min(64) as u32);
        (0..self.len).step_by(64).map(move |index| (self.master_at(index), existing(index)))
    }

    /// Those of its vertices that are in `set`, in index order.
    #[inline]
    pub fn members(self, set: &Bits) -> impl Iterator<Item = Vertex<'a>> {
        let masters = self.words().flat_map(|(first, existing)| ones(first, set.word(first) & existing));
        // SAFETY: as in `vertices`.
        masters.map(move |master| unsafe { Vertex::lend(self.context, master) })
    }

    #[inline]
    pub fn master_at(self, index: usize) -> usize {
        self.context.layout.numbering.master(self.position, index)
    }

    /// The index of a master, if it is in this shard.
    pub fn index_of(self, master: usize) -> Option<usize> {
        let (position, index) = self.context.layout.numbering.split(master);
        (position == self.position).then_some(index)
    }
}
