//! The links that were found from their senders, on their way to being put in order of target.
//!
//! Each thread sorts what it has found into *buckets*, which are ranges of masters. One thread then takes a bucket's links from all
//! those runs. Hubs come first and get most links, so the first buckets are the narrowest.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::arrays::Link;
use super::store::{Lifetime, Piece, Store};

/// A run is sorted once it has this many links. They fit in a core's own cache.
const RUN: usize = 1 << 15;

const MOST_BUCKETS: usize = 1024;

/// A target above its sender.
pub(super) type Pair = u64;

pub(super) struct Pushed<'a> {
    store: &'a Store,
    masters: usize,
    buckets: usize,
    /// What a master is multiplied by, to get the square of its bucket.
    scale: f32,
    runs: Mutex<Vec<Run>>,
    /// How many more links it takes.
    room: AtomicUsize,
    is_full: AtomicBool,
}

struct Run {
    pairs: Piece,
    /// Where each bucket's end.
    ends: Vec<u32>,
}

impl<'a> Pushed<'a> {
    pub fn new(store: &'a Store, masters: usize, buckets: usize, most_links: usize) -> Self {
        let buckets = buckets.clamp(1, MOST_BUCKETS);
        let scale = (buckets * buckets) as f32 / masters.max(1) as f32;
        Self {
            store,
            masters,
            buckets,
            scale,
            runs: Mutex::default(),
            room: most_links.into(),
            is_full: false.into(),
        }
    }

    /// Whether it has had to leave out any link.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Adds links to a thread's run, whose targets are their far ends. `sender` says what a row's number is as a sender.
    #[inline]
    pub fn add(&self, links: &[Link], sender: impl Fn(u32) -> u32, run: &mut Vec<Pair>) {
        run.extend(links.iter().map(|link| Pair::from(link.far) << 32 | Pair::from(sender(link.row))));
        if run.len() >= RUN {
            self.end_run(run);
        }
    }

    /// Takes a thread's run, and empties it.
    pub fn end_run(&self, run: &mut Vec<Pair>) {
        if !run.is_empty() && self.keep(run).is_none() {
            self.is_full.store(true, Relaxed);
        }
        run.clear();
    }

    fn keep(&self, run: &[Pair]) -> Option<()> {
        self.room.try_update(Relaxed, Relaxed, |room| room.checked_sub(run.len())).ok()?;
        let pairs = self.store.take(2 * run.len(), Lifetime::Step, false)?;
        // SAFETY: the piece is new, and has that many words.
        let sorted = unsafe { std::slice::from_raw_parts_mut(pairs.start().cast::<[u32; 2]>(), run.len()) };
        let buckets = Vec::from_iter(run.iter().map(|&pair| self.bucket_of((pair >> 32) as usize) as u16));
        let mut ends = vec![0; self.buckets];
        buckets.iter().for_each(|&bucket| ends[usize::from(bucket)] += 1);
        let mut start = 0;
        ends.iter_mut().for_each(|end| start += std::mem::replace(end, start));
        for (&pair, &bucket) in run.iter().zip(&buckets) {
            let end = &mut ends[usize::from(bucket)];
            sorted[*end as usize] = bytemuck::cast(pair);
            *end += 1;
        }
        self.runs.lock().push(Run { pairs, ends });
        Some(())
    }

    /// It never falls as the masters rise.
    #[inline(always)]
    fn bucket_of(&self, master: usize) -> usize {
        let bucket = (master as i32 as f32 * self.scale).sqrt().min((self.buckets - 1) as f32);
        // SAFETY: it is no more than the last bucket, and a master is not negative. A checked conversion is not vectorised.
        unsafe { bucket.to_int_unchecked::<i32>() as usize }
    }

    pub fn finish(mut self) -> Buckets<'a> {
        Buckets { runs: std::mem::take(self.runs.get_mut()), pushed: self }
    }
}

/// The same, once all have been added.
pub(super) struct Buckets<'a> {
    pushed: Pushed<'a>,
    runs: Vec<Run>,
}

impl Buckets<'_> {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.pushed.buckets
    }

    /// The masters of a bucket.
    pub fn masters(&self, bucket: usize) -> Range<usize> {
        let first = |bucket: usize| {
            let mut range = 0..self.pushed.masters;
            while !range.is_empty() {
                let middle = range.start.midpoint(range.end);
                range = if self.pushed.bucket_of(middle) < bucket {
                    middle + 1..range.end
                } else {
                    range.start..middle
                };
            }
            range.start
        };
        if self.count() == 1 { 0..self.pushed.masters } else { first(bucket)..first(bucket + 1) }
    }

    /// Replaces a list by the links of a bucket, in ascending order.
    pub fn list(&self, bucket: usize, pairs: &mut Vec<Pair>, spare: &mut Vec<Pair>) {
        pairs.clear();
        for Run { pairs: piece, ends } in &self.runs {
            let start = bucket.checked_sub(1).map_or(0, |earlier| ends[earlier]);
            // SAFETY: the run has those, and keeps them until the step is over.
            let all = unsafe {
                std::slice::from_raw_parts(piece.start().cast::<[u32; 2]>(), ends[bucket] as usize)
            };
            pairs.extend(all[start as usize..].iter().map(|&pair| bytemuck::cast::<_, Pair>(pair)));
        }
        phantom_bsp::sort_words(pairs, spare);
    }
}
