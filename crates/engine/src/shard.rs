//! Lending shards to threads, for what is stored shard by shard: outputs and checkpoints.
//!
//! Stored forms name a vertex by its index in its shard, so they are the same on any layout, a compact copy included.

use phantom_layout::{Numbering, ShardRun};

use crate::bits::{Bits, ones};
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
    /// Runs `work` on each shard in parallel.
    ///
    /// # Safety
    /// The caller must hold the pass's lock.
    pub unsafe fn map<R: Send>(context: &'a Context, work: impl Fn(Self) -> R + Sync) -> Vec<R> {
        let sizes = context.layout.numbering.sizes().enumerate();
        context.workers.map(sizes, |(position, len)| work(Self { context, position, len }))
    }

    /// Those of its vertices that the running tasks may use, in index order.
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
        let numbering = self.numbering();
        let mut words = vec![0; self.len.div_ceil(64)];
        for ShardRun { indices, first_whole, masters } in self.runs() {
            let index_of = |master| numbering.whole_number(master) - first_whole + indices.start;
            if numbering.is_whole() {
                set.words(masters).for_each(|(first, bits)| words[index_of(first) / 64] = bits);
            } else {
                set.iter(masters).map(index_of).for_each(|index| words[index / 64] |= 1 << (index % 64));
            }
        }
        words
    }

    /// Adds the vertices of such a bitmap to a set, unless any is not among its [`vertices`](Self::vertices).
    pub fn insert(self, set: &Bits, bitmap: &[u64]) -> Option<()> {
        let numbering = self.numbering();
        let merge = |first: usize, bits: u64| {
            (bits & !self.context.vertices.word(first) == 0).then(|| set.merge_word(first / 64, bits))
        };
        for ShardRun { indices, first_whole, .. } in self.runs() {
            let words = bitmap.get(indices.start / 64..indices.end.div_ceil(64))?;
            for (first, &bits) in (first_whole..).step_by(64).zip(words).filter(|(_, bits)| **bits != 0) {
                if numbering.is_whole() {
                    merge(first, bits)?;
                    continue;
                }
                for whole_number in ones(first, bits) {
                    let master = numbering.find(whole_number)?;
                    merge(master, 1 << (master % 64))?;
                }
            }
        }
        Some(())
    }

    /// The master of the vertex at an index, if that is among its [`vertices`](Self::vertices).
    #[inline]
    pub fn master_at(self, index: usize) -> Option<usize> {
        let whole_number = (index < self.len).then(|| self.numbering().master(self.position, index))?;
        self.context.find(whole_number)
    }

    /// The index of a master, if it is in this shard.
    pub fn index_of(self, master: usize) -> Option<usize> {
        let (position, index) = self.numbering().split(master);
        (position == self.position).then_some(index)
    }

    fn runs(self) -> impl Iterator<Item = ShardRun> {
        self.numbering().runs(self.position)
    }

    fn numbering(self) -> &'a Numbering {
        &self.context.layout.numbering
    }
}
