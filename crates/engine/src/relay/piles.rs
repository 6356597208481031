//! The messages that a hop has brought to each vertex.
//!
//! Masters are dealt to *buckets* 64 at a time, which spreads the hubs. One thread at a time works on a bucket.

use bytemuck::{Pod, Zeroable};
use phantom_runtime::memory::with_room;

use crate::channel::WORTH_FORKING;
use crate::vertex::{Context, PassId, Vertex};

/// A message on its way to a master.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Addressed<T> {
    pub master: u32,
    pub message: T,
}

pub(super) type Parcel<T> = Vec<Addressed<T>>;

/// A power of two.
pub(super) fn buckets_for(context: &Context) -> usize {
    (context.masters() / 2048).max(4 * context.workers.threads()).next_power_of_two().min(256)
}

/// A pile of messages for each vertex that has been sent any, in no order until they are [sifted](super::Relay::sift).
pub struct Piles<T> {
    buckets: Vec<Bucket<T>>,
    pass: PassId,
}

struct Bucket<T> {
    /// For each 64 of its masters: which of them have a pile, and how many before them do.
    words: Vec<(u64, u32)>,
    /// Each master that has a pile, and where that ends.
    ends: Vec<(u32, usize)>,
    messages: Vec<T>,
}

impl<T: Pod> Bucket<T> {
    /// It is one of so many `buckets`.
    fn new(ends: Vec<(u32, usize)>, messages: Vec<T>, buckets: usize) -> Self {
        let mut words = Vec::new();
        for (&(master, _), before) in ends.iter().zip(0..) {
            let place = place_of(master as usize, buckets);
            words.resize(place / 64 + 1, (0, before));
            words[place / 64].0 |= 1 << (place % 64);
        }
        Self { words, ends, messages }
    }

    #[inline]
    fn pile(&self, number: usize) -> &[T] {
        let start = number.checked_sub(1).map_or(0, |before| self.ends[before].1);
        &self.messages[start..self.ends[number].1]
    }
}

/// A master's place among those of its bucket.
#[inline]
fn place_of(master: usize, buckets: usize) -> usize {
    ((master / 64) >> buckets.trailing_zeros()) * 64 + master % 64
}

impl<T: Pod> Piles<T> {
    /// A vertex's pile.
    #[inline]
    pub fn of(&self, v: Vertex) -> &[T] {
        let master = v.place_in(self.pass);
        let bucket = &self.buckets[(master / 64) & (self.buckets.len() - 1)];
        let bit = 1 << (master % 64);
        match bucket.words.get(place_of(master, self.buckets.len()) / 64) {
            Some(&(word, before)) if word & bit != 0 => {
                bucket.pile((before + (word & (bit - 1)).count_ones()) as usize)
            }
            _ => &[],
        }
    }

    /// Whether there are none on this node.
    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn len(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.messages.len()).sum()
    }

    /// Each master of a bucket that has a pile.
    pub(super) fn in_bucket(&self, context: &Context, bucket: usize) -> impl Iterator<Item = (usize, &[T])> {
        assert!(self.pass == context.pass, "piles are used only in the pass that made them");
        let bucket = &self.buckets[bucket];
        bucket.ends.iter().enumerate().map(|(number, &(master, _))| (master as usize, bucket.pile(number)))
    }
}

impl<T: Pod + Send + Sync> Piles<T> {
    /// Puts each bucket's messages in order of master.
    pub(super) fn sort(context: &Context, arrived: Vec<Vec<Parcel<T>>>) -> Self {
        let buckets = arrived.len();
        let parcels: usize = arrived.iter().map(Vec::len).sum();
        let sort = |(bucket, parcels): (usize, Vec<Parcel<T>>)| {
            let places = if parcels.is_empty() { 0 } else { context.masters().div_ceil(64 * buckets) * 64 };
            let mut cursors = vec![0; places];
            parcels.iter().flatten().for_each(|it| cursors[place_of(it.master as usize, buckets)] += 1);
            let mut ends = Vec::new();
            let mut end = 0;
            for (place, cursor) in cursors.iter_mut().enumerate().filter(|(_, count)| **count > 0) {
                end += std::mem::replace(cursor, end);
                let master = (place / 64 * buckets + bucket) * 64 + place % 64;
                assert!(master < context.masters(), "a message is for a vertex");
                ends.push((master as u32, end));
            }
            let mut messages = bytemuck::zeroed_vec(end);
            with_room(end * size_of::<T>(), || {
                for Addressed { master, message } in parcels.into_iter().flatten() {
                    let cursor = &mut cursors[place_of(master as usize, buckets)];
                    messages[*cursor] = message;
                    *cursor += 1;
                }
            });
            Bucket::new(ends, messages, buckets)
        };
        let workers = context.workers.at_most(1 + parcels / 32);
        Self { buckets: workers.map(arrived.into_iter().enumerate(), sort), pass: context.pass }
    }

    /// Keeps as much of the start of each pile as `sift` says, and returns how many messages it has dropped.
    pub(super) fn sift(
        &mut self,
        context: &Context,
        sift: impl Fn(usize, &mut [T]) -> usize + Sync,
    ) -> usize {
        assert!(self.pass == context.pass, "piles are used only in the pass that made them");
        let before = self.len();
        let buckets = self.buckets.len();
        context.workers.at_most(1 + 8 * before / WORTH_FORKING).map(&mut self.buckets, |bucket| {
            let mut messages = std::mem::take(&mut bucket.messages);
            let mut ends = std::mem::take(&mut bucket.ends);
            let mut start = 0;
            let mut total = 0;
            ends.retain_mut(|(master, end)| {
                let kept = sift(*master as usize, &mut messages[start..*end]).min(*end - start);
                messages.copy_within(start..start + kept, total);
                total += kept;
                start = std::mem::replace(end, total);
                kept > 0
            });
            messages.truncate(total);
            messages.shrink_to_fit();
            *bucket = Bucket::new(ends, messages, buckets);
        });
        before - self.len()
    }
}
