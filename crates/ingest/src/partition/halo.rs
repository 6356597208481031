//! How the vertices of one level are named, and how a node registers those that it refers to as ghosts.

use std::hint::select_unpredictable;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_bsp::{Reduce, Result};
use phantom_runtime::{Pages, Workers, prefetch};

use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// Ids are marked in a bitmap this many words at a time at least, and in one word for every so many references.
const FEWEST_WORDS: usize = 1 << 10;
const REFERENCES_A_WORD: usize = 4;

/// A word has a bit for each of so many ids, below the number of marked ids that come before them.
const IDS_A_WORD: usize = 32;
const WORDS_A_TASK: usize = 1 << 14;

/// How many references ahead of the one in hand have their words fetched from memory.
const LOOKAHEAD: usize = 64;
/// So many references are checked before those that are new are marked.
const MARKED_AT_ONCE: usize = 256;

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
    let words = (reference_count / REFERENCES_A_WORD).max(FEWEST_WORDS).min(id_count.div_ceil(IDS_A_WORD));
    let mut distinct = Vec::new();
    for first in (0..id_count).step_by(IDS_A_WORD * words) {
        let mut window = Window { first, words: Pages::resident(words + 1, words + 1, workers) };
        window.mark(workers, references);
        window.list(workers, &mut distinct);
        workers.map(references.iter_mut(), |list| window.replace(list));
    }
    distinct
}

/// A bitmap of the ids from `first` on. Its last word stands for all ids that lie outside.
struct Window {
    first: usize,
    words: Pages<u64>,
}

impl Window {
    /// Finds an id's word and its bit there.
    fn locator(&self) -> impl Fn(u32) -> (usize, u64) + use<> {
        let first = self.first;
        let outside = self.words.len() - 1;
        move |id| {
            (((id as usize).wrapping_sub(first) / IDS_A_WORD).min(outside), 1 << (id as usize % IDS_A_WORD))
        }
    }

    fn mark(&mut self, workers: &Workers, references: &[&mut [u32]]) {
        let locate = self.locator();
        *self.words.last_mut().expect("there is one for the outside") = u64::MAX;
        // SAFETY: the words are borrowed exclusively and aligned to a page, and `AtomicU64` has the same bytes as `u64`.
        let words = unsafe { &*(std::ptr::from_mut(&mut self.words[..]) as *const [AtomicU64]) };
        workers.map(references, |list| {
            let mut new = [0; MARKED_AT_ONCE];
            for start in (0..list.len()).step_by(MARKED_AT_ONCE) {
                let mut count = 0;
                for i in start..list.len().min(start + MARKED_AT_ONCE) {
                    prefetch(words, locate(list.get(i + LOOKAHEAD).copied().unwrap_or(0)).0);
                    let (word, bit) = locate(list[i]);
                    // Every id is written, so that the compiler needs no branch, which it could not predict.
                    new[count] = list[i];
                    count += usize::from(words[word].load(Relaxed) & bit == 0);
                }
                for (word, bit) in new[..count].iter().map(|&id| locate(id)) {
                    words[word].fetch_or(bit, Relaxed);
                }
            }
        });
    }

    /// Adds the marked ids to `distinct`, and notes in each word where its first one went.
    fn list(&mut self, workers: &Workers, distinct: &mut Vec<u32>) {
        let (_, words) = self.words.split_last_mut().expect("there is one for the outside");
        let counts: Vec<usize> = workers.map(words.chunks(WORDS_A_TASK), |words| {
            words.iter().map(|word| word.count_ones() as usize).sum()
        });
        let mut end = distinct.len();
        let mut all = vec![0; end + counts.iter().sum::<usize>()];
        let (earlier, mut rest) = all.split_at_mut(end);
        earlier.copy_from_slice(&std::mem::take(distinct));
        let tasks = words.chunks_mut(WORDS_A_TASK).zip(counts).enumerate().map(|(task, (words, count))| {
            end += count;
            (task * WORDS_A_TASK, words, end - count, rest.split_off_mut(..count).expect("they were counted"))
        });
        let first = self.first;
        workers.map(tasks, |(first_word, words, before, ids)| {
            let mut listed = 0;
            for (number, word) in (first_word..).zip(words) {
                let mut bits = *word;
                *word |= ((before + listed) as u64) << IDS_A_WORD;
                while bits != 0 {
                    ids[listed] = (first + IDS_A_WORD * number) as u32 + bits.trailing_zeros();
                    listed += 1;
                    bits &= bits - 1;
                }
            }
        });
        *distinct = all;
    }

    /// Replaces those references that lie in the window with their places.
    fn replace(&self, list: &mut [u32]) {
        let locate = self.locator();
        let words = &self.words[..];
        for i in 0..list.len() {
            prefetch(words, locate(list.get(i + LOOKAHEAD).copied().unwrap_or(0)).0);
            let (word, bit) = locate(list[i]);
            let place =
                ((words[word] >> IDS_A_WORD) as u32).wrapping_add((words[word] & (bit - 1)).count_ones());
            list[i] = select_unpredictable(word + 1 == words.len(), list[i], place);
        }
    }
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
