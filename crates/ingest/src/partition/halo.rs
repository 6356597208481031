//! How the vertices of one level are named, and how a node registers those that it refers to as ghosts.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_bsp::{Reduce, Result};
use phantom_runtime::Workers;

use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// Ids are marked in a bitmap this many words at a time at least, and in one word for every so many references.
const FEWEST_WORDS: usize = 1 << 10;
const REFERENCES_A_WORD: usize = 8;

/// The ids of one level's vertices. Each shard has a range of equal length, and uses it from its start. A vertex's
/// place in that range is its *rank*.
#[derive(Clone, Copy)]
pub struct IdSpace {
    stride: u32,
}

impl IdSpace {
    /// Room for so many `shards` of up to `largest` vertices each, if that fits in 32 bits.
    pub fn new(shards: usize, largest: usize) -> Option<Self> {
        let stride = largest.max(1);
        (stride * shards <= u32::MAX as usize).then_some(Self { stride: stride as u32 })
    }

    /// The id of a shard's first vertex.
    #[inline]
    pub fn first(self, shard: usize) -> u32 {
        shard as u32 * self.stride
    }

    /// A vertex's shard and its rank there.
    #[inline]
    pub fn locate(self, id: u32) -> (usize, u32) {
        ((id / self.stride) as usize, id % self.stride)
    }
}

/// The vertices of a level that this node refers to, on any node.
pub struct Halo {
    pub ghosts: Ghosts,
    /// Their ids, ascending.
    pub ids: Vec<u32>,
}

impl Halo {
    /// Takes lists of ids, and replaces each id with its vertex's place in the halo. The round's barrier reduces
    /// `contribution`.
    pub async fn register<T: Reduce>(
        loader: &Loader,
        rounds: &mut Rounds,
        space: IdSpace,
        mut references: Vec<&mut [u32]>,
        contribution: T,
    ) -> Result<(Self, T)> {
        let ids =
            number_distinct(&loader.workers, space.first(loader.shards.count()) as usize, &mut references);
        let start = |shard| ids.partition_point(|&id| id < space.first(shard));
        let of_shard = |shard| (&ids[start(shard)..start(shard + 1)], space.first(shard));
        let (ghosts, total) = Ghosts::register_sorted(loader, rounds, of_shard, contribution).await?;
        Ok((Self { ghosts, ids }, total))
    }
}

/// Returns the distinct ids in `references`, ascending, and replaces each reference with its id's place among them.
///
/// A bitmap of all `id_count` ids would be sized by the whole graph, so it covers one window of them at a time. A place
/// is never greater than its id, so a reference that has been replaced does not fall into a later window.
fn number_distinct(workers: &Workers, id_count: usize, references: &mut [&mut [u32]]) -> Vec<u32> {
    let reference_count: usize = references.iter().map(|list| list.len()).sum();
    let words = (reference_count / REFERENCES_A_WORD).max(FEWEST_WORDS).min(id_count.div_ceil(64));
    let mut distinct = Vec::new();
    for first in (0..id_count).step_by(64 * words) {
        let word_and_bit = |id: u32| {
            let offset = (id as usize).wrapping_sub(first);
            (offset / 64, 1u64 << (offset % 64))
        };
        let marked = Vec::from_iter((0..words).map(|_| AtomicU64::new(0)));
        workers.map(references.iter(), |list| {
            for (word, bit) in list.iter().map(|&id| word_and_bit(id)) {
                if let Some(word) = marked.get(word).filter(|word| word.load(Relaxed) & bit == 0) {
                    word.fetch_or(bit, Relaxed);
                }
            }
        });

        let marked = Vec::from_iter(marked.into_iter().map(AtomicU64::into_inner));
        distinct.reserve_exact(marked.iter().map(|word| word.count_ones() as usize).sum());
        let mut places = Vec::with_capacity(words);
        for (word, mut bits) in marked.iter().copied().enumerate() {
            places.push(distinct.len() as u32);
            while bits != 0 {
                distinct.push((first + 64 * word) as u32 + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
        workers.map(references.iter_mut(), |list| {
            for reference in list.iter_mut() {
                let (word, bit) = word_and_bit(*reference);
                if let Some(bits) = marked.get(word) {
                    *reference = places[word] + (bits & (bit - 1)).count_ones();
                }
            }
        });
    }
    distinct
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::partition::votes::scramble;

    #[test]
    fn ids_are_numbered_in_order_across_many_windows() {
        const IDS: u32 = 1_000_003;
        let lists = [0, 1, 2].map(|list| {
            let drawn = (0..5000).map(|i| scramble(i % 4000, list / 2) % IDS);
            Vec::from_iter(drawn.chain([0, 65_535, 65_536, IDS - 1]))
        });
        let mut places = lists.clone();
        let distinct =
            number_distinct(&Workers::new(2), IDS as usize, &mut places.each_mut().map(|list| &mut list[..]));
        assert!(distinct.iter().eq(BTreeSet::from_iter(lists.iter().flatten())));
        assert!(places.concat().into_iter().map(|place| distinct[place as usize]).eq(lists.concat()));
    }
}
