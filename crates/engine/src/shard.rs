//! Lending shards to threads, for what is stored shard by shard: outputs and checkpoints.
//!
//! Stored forms name a vertex by its index in its shard, so they are the same on any layout.

use std::ops::Range;
use std::slice;

use bytemuck::Pod;
use phantom_layout::{Numbering, ShardRun};

use crate::bits::Bits;
use crate::cells::Cells;
use crate::vertex::{Context, Vertex};

/// One of this node's shards, lent to one thread.
#[derive(Clone, Copy)]
pub(crate) struct Shard<'a> {
    pub context: &'a Context,
    /// Its position among the node's shards.
    pub position: usize,
    /// How many vertices it has in the snapshot.
    pub len: usize,
}

impl<'a> Shard<'a> {
    /// Runs `work` on the shards at some positions, in parallel.
    ///
    /// # Safety
    /// No vertex of the pass may be lent meanwhile.
    pub unsafe fn map<R: Send>(
        context: &'a Context,
        positions: Range<usize>,
        work: impl Fn(Self) -> R + Sync,
    ) -> Vec<R> {
        let numbering = &context.layout.numbering;
        context
            .workers
            .map(positions, |position| work(Self { context, position, len: numbering.shard_size(position) }))
    }

    /// Its vertices, in index order.
    #[inline]
    pub fn vertices(self) -> impl Iterator<Item = Vertex<'a>> {
        self.members(&self.context.vertices)
    }

    /// Those of its vertices that are in `set`, in index order.
    #[inline]
    pub fn members(self, set: &Bits) -> impl Iterator<Item = Vertex<'a>> {
        let masters = self.runs().flat_map(|run| set.iter(run.masters));
        // SAFETY: `map` gives each shard to one thread, and nothing else runs in the pass meanwhile.
        masters.map(move |master| unsafe { Vertex::lend(self.context, master) })
    }

    /// The words that hold those members, in index order: the first master of each, and its bits.
    #[inline]
    pub fn words(self, set: &Bits) -> impl Iterator<Item = (usize, u64)> {
        self.runs().flat_map(|run| set.words(run.masters))
    }

    /// Maps its [`members`](Self::members). The loops are written out, which makes them several times as quick.
    #[inline]
    pub fn map_members<R>(self, set: &Bits, len: usize, mut map: impl FnMut(Vertex<'a>) -> R) -> Vec<R> {
        let mut results = Vec::with_capacity(len);
        for run in self.runs() {
            for (first, bits) in set.words(run.masters) {
                let mut left = bits;
                // Knowing the count beforehand spares each result a check for room.
                results.extend((0..bits.count_ones()).map(|_| {
                    let master = first / 64 * 64 + left.trailing_zeros() as usize % 64;
                    left &= left.wrapping_sub(1);
                    // SAFETY: as in `members`.
                    map(unsafe { Vertex::lend(self.context, master) })
                }));
            }
        }
        results
    }

    /// A bit for each of its indices, which says whether that vertex is in `set`.
    pub fn bitmap(self, set: &Bits) -> Vec<u64> {
        let mut words = vec![0; self.len.div_ceil(64)];
        for ShardRun { indices, masters } in self.runs() {
            let index_of = |master| master - masters.start + indices.start;
            set.words(masters.clone()).for_each(|(first, bits)| words[index_of(first) / 64] = bits);
        }
        words
    }

    /// Adds the vertices of such a bitmap to a set, unless it has bits beyond the shard's end.
    pub fn insert(self, set: &Bits, bitmap: &[u64]) -> Option<()> {
        for ShardRun { indices, masters } in self.runs() {
            let words = bitmap.get(indices.start / 64..indices.end.div_ceil(64))?;
            for (first, &bits) in masters.step_by(64).zip(words) {
                (bits & !self.context.vertices.word(first) == 0).then(|| set.merge_word(first / 64, bits))?;
            }
        }
        Some(())
    }

    /// The master of the vertex at an index, if the shard has one there.
    #[inline]
    pub fn master_at(self, index: usize) -> Option<usize> {
        (index < self.len).then(|| self.numbering().master(self.position, index))
    }

    /// Appends the items that an array by master has for the shard's vertices.
    ///
    /// # Safety
    /// The array must be of this pass, so that nothing else touches those items.
    pub unsafe fn save<T: Pod>(self, items: &Cells<T>, out: &mut Vec<u8>) {
        for run in self.runs() {
            // SAFETY: by the caller's promise.
            let items = unsafe { &items.share()[run.masters] };
            // SAFETY: a `Cell<T>` is laid out as a `T`, and plain data may be read as bytes.
            out.extend_from_slice(unsafe {
                slice::from_raw_parts(items.as_ptr().cast(), size_of_val(items))
            });
        }
    }

    /// The inverse of [`save`](Self::save), unless too few bytes are left.
    ///
    /// # Safety
    /// As for [`save`](Self::save).
    pub unsafe fn restore<T: Pod>(self, items: &Cells<T>, saved: &mut &[u8]) -> Option<()> {
        // SAFETY: by the caller's promise.
        let items = unsafe { items.share() };
        let mut masters = self.runs().flat_map(|run| run.masters);
        masters.try_for_each(|master| take(saved).map(|item| items[master].set(item)))
    }

    /// The ranges of masters that it has, in index order.
    pub fn masters(self) -> impl Iterator<Item = Range<usize>> {
        self.runs().map(|run| run.masters)
    }

    /// Its vertices, in runs whose indices and masters are both consecutive.
    pub fn runs(self) -> impl Iterator<Item = ShardRun> {
        self.numbering().runs(self.position)
    }

    fn numbering(self) -> &'a Numbering {
        &self.context.layout.numbering
    }
}

/// Reads the next value of a checkpoint.
#[inline]
pub(crate) fn take<T: Pod>(saved: &mut &[u8]) -> Option<T> {
    saved.split_off(..size_of::<T>()).map(bytemuck::pod_read_unaligned)
}
