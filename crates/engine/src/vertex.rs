//! Lending vertices to threads, which is what lets programs change state without locks.
//!
//! Safe code cannot race, for three reasons. A program reaches a vertex's state only through a [`Vertex`]. The
//! engine lends each vertex of a pass to one thread at a time, and only while it is itself borrowed exclusively. And every
//! container remembers its pass, and refuses the vertices of any other.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_layout::{Address, Census, Degree, Layout};
use phantom_runtime::Workers;

use crate::bits::Bits;
use crate::cells::Pool;

/// Tells one pass's containers from those of every other pass in this process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PassId(u64);

/// What every thread that works on a pass may look at.
pub(crate) struct Context {
    pub pass: PassId,
    pub layout: Arc<Layout>,
    /// The numbers that masters have. A few below [`masters`](Self::masters) are unused.
    pub vertices: Arc<Bits>,
    pub workers: Workers,
    pub pool: Pool,
}

impl Context {
    /// The context for all the vertices of a layout.
    pub fn new(layout: Arc<Layout>, workers: Workers) -> Self {
        let numbering = &layout.numbering;
        let vertices = Bits::new(numbering.masters());
        for run in (0..numbering.sizes().len()).flat_map(|shard| numbering.runs(shard)) {
            for first in run.masters.clone().step_by(64) {
                vertices.insert_word(first, u64::MAX >> (64 - (run.masters.end - first).min(64)));
            }
        }
        static PASSES: AtomicU64 = AtomicU64::new(0);
        let pass = PassId(PASSES.fetch_add(1, Relaxed));
        Self { pass, layout, vertices: Arc::new(vertices), workers, pool: Pool::default() }
    }

    /// One more than the largest number that a master on this node could have.
    #[inline]
    pub fn masters(&self) -> usize {
        self.layout.numbering.masters()
    }

    /// Those counts of this node's census that take no time to find.
    pub fn census(&self) -> Census {
        let [out, into] = &self.layout.sides;
        Census {
            vertices: self.masters() as u64,
            edges: out.neighbours.len() as u64,
            mirrors: (self.layout.proxies() - self.masters()) as u64,
            slots: out.slots().max(into.slots()) as u64,
            ..Census::default()
        }
    }

    /// A new set of masters, empty.
    pub fn new_set(&self) -> Bits {
        Bits::with_workers(self.masters(), &self.workers)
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

    /// A number that sorts as its address does. Nearly every number below the snapshot's count of vertices is some vertex's.
    #[inline]
    pub fn place(self) -> u64 {
        let Address(address) = self.address();
        (address >> 32) * self.context.layout.numbering.shard_count() as u64 + u64::from(address as u32)
    }

    /// Its degrees in the whole snapshot. [`Graph::degrees`](crate::Graph::degrees) counts those in the job's graph.
    #[inline]
    pub fn degree_in_snapshot(self) -> Degree {
        self.context.layout.degrees.get(self.master)
    }

    /// Its place in a container of the given pass.
    #[inline]
    pub(crate) fn place_in(self, pass: PassId) -> usize {
        assert!(self.context.pass == pass, "a container is used only in the pass that made it");
        self.master
    }
}
