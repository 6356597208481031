//! The vertices of an earlier snapshot that the blocks on one node name. A bit for each vertex of the graph numbers them, in the
//! order of their old shards and indices. Neighbours lie close in that order, so it needs no hashing and seldom misses a cache.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Error, FrameReader, Outbox, Result};

use super::Carry;
use crate::budget::Portion;
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// What an end takes while rows are carried, and again whenever it has a value.
const BYTES_AN_END: usize = 8;
/// The counts of so many ends fit in one of the exchange's batches.
const ENDS_A_FRAME: usize = 3 << 10;

/// By old shard.
pub struct Marks(Vec<ShardMarks>);

pub struct ShardMarks {
    vertices: usize,
    words: Vec<AtomicU64>,
}

impl Marks {
    pub fn new(old: &Loader, carry: &Carry) -> Result<Self> {
        let sizes = carry.shards.iter().map(|&(vertices, _)| vertices as usize);
        if sizes.clone().sum::<usize>() / 64 * size_of::<Word>() > old.budget.of(Portion::Blocks) {
            return Err(old.budget.exceeded(Portion::Blocks, "the vertices of the earlier snapshot"));
        }
        let blank = |vertices: usize| ShardMarks {
            vertices,
            words: (0..vertices.div_ceil(64)).map(|_| AtomicU64::new(0)).collect(),
        };
        Ok(Self(sizes.map(blank).collect()))
    }

    pub fn of(&self, shard: usize) -> &ShardMarks {
        &self.0[shard]
    }
}

impl ShardMarks {
    /// Returns false if the shard has no such vertex.
    #[inline]
    pub fn mark(&self, index: u32) -> bool {
        if index as usize >= self.vertices {
            return false;
        }
        let word = &self.words[index as usize / 64];
        if word.load(Relaxed) & 1 << (index % 64) == 0 {
            word.fetch_or(1 << (index % 64), Relaxed);
        }
        true
    }
}

/// By old shard.
pub struct OldEnds(Vec<ShardEnds>);

struct ShardEnds {
    vertices: usize,
    /// The number of its first end.
    first: u32,
    words: Vec<Word>,
    /// By end, how many carried rows name it.
    counts: Mutex<Vec<u32>>,
}

/// The marks of 64 vertices.
struct Word {
    marks: u64,
    /// How many ends the shard has before them.
    before: u32,
}

impl OldEnds {
    pub fn new(old: &Loader, marks: Marks) -> Result<Self> {
        let affordable = old.budget.of_all([Portion::Ghosts, Portion::Blocks]) / BYTES_AN_END;
        let mut shards = Vec::new();
        let mut all = 0;
        for ShardMarks { vertices, words } in marks.0 {
            let mut count = 0;
            let word = |marks: u64| {
                count += marks.count_ones();
                Word { marks, before: count - marks.count_ones() }
            };
            let words = words.into_iter().map(AtomicU64::into_inner).map(word).collect();
            if all + count as usize > affordable.min(u32::MAX as usize) {
                return Err(old.budget.exceeded(Portion::Blocks, "the ends of the earlier snapshot's edges"));
            }
            shards.push(ShardEnds {
                vertices,
                first: all as u32,
                words,
                counts: Mutex::new(vec![0; count as usize]),
            });
            all += count as usize;
        }
        Ok(Self(shards))
    }

    /// Counts a row for each of these `ends`, which are indices in an old shard, and puts their numbers in their places.
    pub fn number_and_count<'a>(&self, shard: usize, ends: impl Iterator<Item = &'a mut u32>) {
        let ShardEnds { first, words, counts, .. } = &self.0[shard];
        let counts = &mut counts.lock()[..];
        for end in ends {
            let Word { marks, before } = words[*end as usize / 64];
            let number = before + (marks & ((1 << (*end % 64)) - 1)).count_ones();
            counts[number as usize] = counts[number as usize].saturating_add(1);
            *end = first + number;
        }
    }

    /// Registers the ends with their old shards. Also returns, by local old shard and index, how many rows all nodes have counted.
    pub async fn register(self, old: &Loader, rounds: &mut Rounds) -> Result<(Ghosts, Vec<Vec<u32>>)> {
        let shards = &old.shards;
        let indices = old.workers.map(&self.0, ShardEnds::indices);
        let (ghosts, ()) = Ghosts::register_sorted(old, rounds, |shard| (&indices[shard][..], 0), ()).await?;

        let send = |turn: usize, outbox: &Outbox| {
            let shard = shards.spread_over_nodes(turn);
            let counts = self.0[shard].counts.lock();
            indices[shard].chunks(ENDS_A_FRAME).zip(counts.chunks(ENDS_A_FRAME)).try_for_each(
                |(indices, counts)| {
                    let steps = indices.windows(2).map(|pair| pair[1] - pair[0]);
                    shards.send(outbox, shard, |frame| {
                        frame.value(indices[0]).numbers(steps).numbers(counts.iter().copied())
                    })
                },
            )
        };
        let blank = |&shard: &usize| Mutex::new(vec![0u32; self.0[shard].vertices]);
        let degrees = Vec::from_iter(shards.local().iter().map(blank));
        let receive = |_, message: &mut FrameReader| {
            let mut degrees = degrees[shards.recipient(message)?].lock();
            let mut index = message.value::<u32>()? as usize;
            for (step, count) in [0].into_iter().chain(message.numbers()?).zip(message.numbers()?) {
                index += step as usize;
                let degree = degrees.get_mut(index).ok_or_else(Error::malformed)?;
                *degree = degree.saturating_add(count as u32);
            }
            Ok(())
        };
        rounds.exchange(shards.count(), (), send, receive).await?;
        Ok((ghosts, degrees.into_iter().map(Mutex::into_inner).collect()))
    }
}

impl ShardEnds {
    /// Those of its ends, ascending.
    fn indices(&self) -> Vec<u32> {
        let mut indices = Vec::with_capacity(self.counts.lock().len());
        for (first, &Word { mut marks, .. }) in (0..).step_by(64).zip(&self.words) {
            while marks != 0 {
                indices.push(first + marks.trailing_zeros());
                marks &= marks - 1;
            }
        }
        indices
    }
}
