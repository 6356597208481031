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
///
/// A level that is clustered has ids of 32 bits. Those of a finest level that only follows may be *wide*.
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

    /// The same with ids that may be wide.
    pub fn wide(largest: u32) -> Self {
        Self { stride: largest.max(1) }
    }

    pub fn is_wide(self, shards: usize) -> bool {
        self.wide_first(shards) > u32::MAX.into()
    }

    /// The id of a shard's first vertex.
    #[inline]
    pub fn wide_first(self, shard: usize) -> u64 {
        shard as u64 * u64::from(self.stride)
    }

    /// Its low bits, which are all that a draw needs.
    #[inline]
    pub fn first(self, shard: usize) -> u32 {
        self.wide_first(shard) as u32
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
    /// The low bits of their ids, in order of id.
    pub ids: Vec<u32>,
}

/// Some ids.
pub struct References<'a> {
    pub lows: &'a mut [u32],
    /// The bits above those, unless all are 0.
    pub highs: &'a mut [u8],
}

impl<'a> From<&'a mut Vec<u32>> for References<'a> {
    fn from(ids: &'a mut Vec<u32>) -> Self {
        Self { lows: ids, highs: &mut [] }
    }
}

impl References<'_> {
    /// It is 0 beyond the last.
    #[inline]
    fn id(&self, i: usize) -> u64 {
        u64::from(self.highs.get(i).copied().unwrap_or(0)) << u32::BITS
            | u64::from(self.lows.get(i).copied().unwrap_or(0))
    }
}

impl Halo {
    /// Takes lists of ids, and replaces each id with its vertex's place in the halo. The round's barrier reduces
    /// `contribution`.
    pub async fn register<T: Reduce>(
        loader: &Loader,
        rounds: &mut Rounds,
        space: IdSpace,
        mut references: Vec<References<'_>>,
        contribution: T,
    ) -> Result<(Self, T)> {
        let firsts = Vec::from_iter((0..=loader.shards.count()).map(|shard| space.wide_first(shard)));
        let (ids, starts) = number_distinct(&loader.workers, &firsts, &mut references);
        let of_shard = |shard: usize| (&ids[starts[shard]..starts[shard + 1]], space.first(shard));
        let (ghosts, total) = Ghosts::register_sorted(loader, rounds, of_shard, contribution).await?;
        Ok((Self { ghosts, ids }, total))
    }
}

/// Returns the distinct ids in `references`, ascending, and replaces each reference with its id's place among them. Also
/// returns how many of them lie below each of `bounds`, which ascend, and of which the last lies above all.
///
/// A bitmap of all ids would be sized by the whole graph, so it covers one window of them at a time. A place
/// is never greater than its id, so a reference that has been replaced does not fall into a later window.
fn number_distinct(
    workers: &Workers,
    bounds: &[u64],
    references: &mut [References],
) -> (Vec<u32>, Vec<usize>) {
    let id_count = bounds[bounds.len() - 1] as usize;
    let reference_count: usize = references.iter().map(|list| list.lows.len()).sum();
    let words = (reference_count / REFERENCES_A_WORD).max(FEWEST_WORDS).min(id_count.div_ceil(IDS_A_WORD));
    let mut distinct = Vec::new();
    let mut below = Vec::new();
    let mut first = 0;
    while first < id_count as u64 {
        let mut window = Window { first, words: Pages::resident(words + 1, words + 1, workers) };
        let end = first + (IDS_A_WORD * words) as u64;
        let next = window.mark(workers, references, end);
        window.list(workers, &mut distinct);
        let place = |bound: u64| window.place(bound.max(first)) as usize;
        below.extend(
            bounds[below.len()..].iter().take_while(|&&bound| bound < end).map(|&bound| place(bound)),
        );
        workers.map(references.iter_mut(), |list| window.replace(list));
        first = next;
    }
    below.resize(bounds.len(), distinct.len());
    (distinct, below)
}

/// A bitmap of the ids from `first` on. Its last word stands for all ids that lie outside.
struct Window {
    first: u64,
    words: Pages<u64>,
}

impl Window {
    /// Finds an id's word and its bit there.
    fn locator(&self) -> impl Fn(u64) -> (usize, u64) + use<> {
        let first = self.first;
        let outside = self.words.len() - 1;
        move |id| {
            let offset = id.wrapping_sub(first) as usize;
            ((offset / IDS_A_WORD).min(outside), 1 << (offset % IDS_A_WORD))
        }
    }

    /// Returns the least id from the window's `end` on.
    fn mark(&mut self, workers: &Workers, references: &[References], end: u64) -> u64 {
        let locate = self.locator();
        *self.words.last_mut().expect("there is one for the outside") = u64::MAX;
        // SAFETY: the words are borrowed exclusively and aligned to a page, and `AtomicU64` has the same bytes as `u64`.
        let words = unsafe { &*(std::ptr::from_mut(&mut self.words[..]) as *const [AtomicU64]) };
        let next = workers.map(references, |list| {
            let mut new = [0; MARKED_AT_ONCE];
            let mut next = u64::MAX;
            for start in (0..list.lows.len()).step_by(MARKED_AT_ONCE) {
                let mut count = 0;
                for i in start..list.lows.len().min(start + MARKED_AT_ONCE) {
                    prefetch(words, locate(list.id(i + LOOKAHEAD)).0);
                    let id = list.id(i);
                    let (word, bit) = locate(id);
                    // Every id is written, so that the compiler needs no branch, which it could not predict.
                    new[count] = id;
                    count += usize::from(words[word].load(Relaxed) & bit == 0);
                    next = next.min(select_unpredictable(id >= end, id, u64::MAX));
                }
                for (word, bit) in new[..count].iter().map(|&id| locate(id)) {
                    words[word].fetch_or(bit, Relaxed);
                }
            }
            next
        });
        next.into_iter().min().unwrap_or(u64::MAX)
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
                    ids[listed] =
                        (first + (IDS_A_WORD * number) as u64 + u64::from(bits.trailing_zeros())) as u32;
                    listed += 1;
                    bits &= bits - 1;
                }
            }
        });
        *distinct = all;
    }

    /// How many marked ids lie below one in the window, once they have been listed.
    #[inline]
    fn place(&self, id: u64) -> u32 {
        let (word, bit) = self.locator()(id);
        ((self.words[word] >> IDS_A_WORD) as u32).wrapping_add((self.words[word] & (bit - 1)).count_ones())
    }

    /// Replaces those references that lie in the window with their places.
    fn replace(&self, list: &mut References) {
        let locate = self.locator();
        for i in 0..list.lows.len() {
            prefetch(&self.words, locate(list.id(i + LOOKAHEAD)).0);
            let id = list.id(i);
            let is_outside = locate(id).0 + 1 == self.words.len();
            list.lows[i] = select_unpredictable(is_outside, list.lows[i], self.place(id));
            if let Some(high) = list.highs.get_mut(i) {
                *high = select_unpredictable(is_outside, *high, 0);
            }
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
        const IDS: u64 = 1_000_003;
        for spans in [1, 3] {
            let lists = [0, 1, 2].map(|list| {
                let drawn = (0..5000).map(|i| u64::from(scramble(i % 4000, list / 2)) % IDS);
                let ids = drawn.chain([0, 65_535, 65_536, IDS - 1]);
                Vec::from_iter(ids.map(|id| id + id % spans * ((1 << 32) - IDS / 2)))
            });
            let mut parts = lists.each_ref().map(|ids| -> (Vec<_>, Vec<_>) {
                ids.iter().map(|&id| (id as u32, (id >> 32) as u8)).unzip()
            });
            let mut references = parts.each_mut().map(|(lows, highs)| References { lows, highs });
            let bounds = [0, 65_536, IDS, 1 << 31, 1 << 32, 1 << 34];
            let (distinct, below) = number_distinct(&Workers::new(2), &bounds, &mut references);
            let expected = Vec::from_iter(BTreeSet::from_iter(lists.concat()));
            assert!(distinct.into_iter().eq(expected.iter().map(|&id| id as u32)));
            assert_eq!(below, bounds.map(|bound| expected.partition_point(|&id| id < bound)));
            let places = parts.into_iter().flat_map(|(places, _)| places);
            assert!(places.map(|place| expected[place as usize]).eq(lists.concat()));
        }
    }
}
