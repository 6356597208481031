//! Lending vertices to threads, which is what lets programs change state without locks.

use std::cell::Cell;
use std::marker::PhantomData;

use bytemuck::Pod;
use phantom_layout::{Address, Degree, Layout};
use phantom_runtime::Workers;

use crate::bits::{Bits, ones};
use crate::cells::Cells;

/// A vertex, lent to one call of a closure. While it is lent, no other thread touches that vertex's state.
#[derive(Clone, Copy)]
pub struct Vertex<'a> {
    pub(crate) owner: usize,
    pub(crate) layout: &'a Layout,
    this_thread_only: PhantomData<*const ()>,
}

impl<'a> Vertex<'a> {
    /// # Safety
    /// While the result lives, no other thread may touch the owner's state in any container.
    #[inline]
    pub(crate) unsafe fn lend(layout: &'a Layout, owner: usize) -> Self {
        Self { owner, layout, this_thread_only: PhantomData }
    }

    /// Its id, or a number that sorts as its id does.
    #[inline]
    pub fn key(self) -> i64 {
        self.layout.key(self.owner)
    }

    /// Where messages for it go.
    #[inline]
    pub fn address(self) -> Address {
        self.layout.numbering.address(self.owner)
    }

    /// Its degrees in the whole snapshot, whatever the job's filter.
    #[inline]
    pub fn degree(self) -> Degree {
        self.layout.degrees[self.owner]
    }

    #[inline]
    pub(crate) fn cell<T: Pod>(self, cells: &'a Cells<T>) -> &'a Cell<T> {
        // SAFETY: only this owner's item is used, and the owner is lent to this thread.
        unsafe { &cells.share()[self.owner] }
    }
}

/// One of this node's shards, lent to one thread.
#[derive(Clone, Copy)]
pub(crate) struct Shard<'a> {
    layout: &'a Layout,
    /// Among the node's shards.
    pub position: usize,
    pub len: usize,
}

impl<'a> Shard<'a> {
    /// Runs `work` on each shard in parallel. The caller must hold the pass's graph exclusively.
    pub fn map<R: Send>(layout: &'a Layout, workers: &Workers, work: impl Fn(Self) -> R + Sync) -> Vec<R> {
        workers
            .map(layout.numbering.sizes().enumerate(), |(position, len)| work(Self { layout, position, len }))
    }

    /// Visits its vertices in index order.
    #[inline]
    pub fn for_each(self, mut visit: impl FnMut(Vertex<'a>)) {
        for index in 0..self.len {
            // SAFETY: `map` gives each shard to one thread, and nothing else runs on the graph meanwhile.
            visit(unsafe { Vertex::lend(self.layout, self.owner_at(index as u32)) });
        }
    }

    /// As [`for_each`](Self::for_each), up to the first vertex for which `visit` fails.
    #[inline]
    pub fn try_for_each(self, visit: impl FnMut(Vertex<'a>) -> Option<()>) -> Option<()> {
        // SAFETY: as in `for_each`.
        (0..self.len as u32)
            .map(|index| unsafe { Vertex::lend(self.layout, self.owner_at(index)) })
            .try_for_each(visit)
    }

    /// The members of `set` among its `word`th 64 vertices, each with its place among those.
    #[inline]
    pub fn members(self, set: &Bits, word: usize) -> impl Iterator<Item = (usize, Vertex<'a>)> {
        let first = self.owner_at(word as u32 * 64);
        // SAFETY: as in `for_each`.
        ones(0, set.word(first)).map(move |bit| (bit, unsafe { Vertex::lend(self.layout, first + bit) }))
    }

    #[inline]
    pub fn owner_at(self, index: u32) -> usize {
        self.layout.numbering.master(self.position, index as usize)
    }

    pub fn index_of(self, owner: usize) -> Option<u32> {
        let (position, index) = self.layout.numbering.split(owner);
        (position == self.position).then_some(index as u32)
    }
}
