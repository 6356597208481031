//! A level's arcs: how they travel to the shards of their tails, and how they are held there.
//!
//! An *arc* is an edge as one of its ends, the *tail*, sees it. Each end keeps the arcs that matter most to it, so an
//! arc need not have a twin that runs back from its *head*.

use std::cmp::Reverse;
use std::ops::Range;

use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, SpillBuffer};
use phantom_runtime::{Pages, prefetch};

use super::votes::{ArcWeight, scramble};
use crate::budget::Portion;
use crate::loader::Loader;

/// The neighbours' values are gathered for this many vertices at a time, so that the cache misses overlap.
const GATHERED_ROWS: usize = 128;

/// How many arcs ahead of the one in hand have their memory fetched.
const LOOKAHEAD: usize = 24;

/// How the weights of arcs with the same ends are combined.
#[derive(Clone, Copy)]
pub enum Repeats {
    /// They are the same edge, which a snapshot holds once.
    CountOnce,
    AddUp,
}

/// The arcs of one shard's vertices, in compressed sparse rows.
pub struct Adjacency {
    /// Where each vertex's arcs start, and then where the last one's end.
    starts: Vec<usize>,
    /// Ids at first, and then places in the halo.
    pub heads: Vec<u32>,
    weights: Vec<ArcWeight>,
}

impl Adjacency {
    /// Calls `visit` with each vertex's rank, its neighbours' values and its arcs' weights. `fetched` is the halo's.
    #[inline]
    pub fn for_each_row(&self, fetched: &[u32], visit: impl FnMut(usize, &[u32], &[ArcWeight])) {
        self.for_rows(0..self.starts.len() - 1, fetched, visit);
    }

    /// The same, for the vertices with some `ranks`.
    #[inline]
    pub fn for_rows(
        &self,
        ranks: Range<usize>,
        fetched: &[u32],
        mut visit: impl FnMut(usize, &[u32], &[ArcWeight]),
    ) {
        let mut values = Vec::new();
        for first in ranks.clone().step_by(GATHERED_ROWS) {
            let starts = &self.starts[first..=ranks.end.min(first + GATHERED_ROWS)];
            let arcs = starts[0]..starts[starts.len() - 1];
            values.clear();
            values.extend(arcs.clone().map(|arc| {
                prefetch(fetched, self.heads.get(arc + 2 * LOOKAHEAD).map_or(0, |&head| head as usize));
                fetched[self.heads[arc] as usize]
            }));
            let weights = &self.weights[arcs.clone()];
            for (rank, ends) in (first..).zip(starts.windows(2)) {
                let row = ends[0] - arcs.start..ends[1] - arcs.start;
                visit(rank, &values[row.clone()], &weights[row]);
            }
        }
    }
}

/// An arc on its way to the shard of its tail.
#[derive(Clone, Copy, Default)]
pub struct Arc {
    /// A rank.
    pub tail: u32,
    /// An id.
    pub head: u32,
    pub weight: ArcWeight,
}

/// Sends each of `arcs` to the same element of `shards`.
pub fn scatter(loader: &Loader, outbox: &Outbox, shards: &[u32], arcs: Vec<Arc>) -> Result<()> {
    loader.shards.scatter(outbox, &Buckets::new(loader.shards.count(), shards, arcs.into_iter()), write_arcs)
}

fn write_arcs(frame: Frame, arcs: &[Arc]) -> Frame {
    frame
        .numbers(arcs.iter().map(|arc| arc.tail))
        .numbers(arcs.iter().map(|arc| arc.head))
        .numbers(arcs.iter().map(|arc| arc.weight.0))
}

/// Arcs that are gathered for one shard.
#[derive(Default)]
pub struct ArcBatch(Vec<Arc>);

impl ArcBatch {
    #[inline]
    pub fn push(&mut self, tail: u32, head: u32, weight: ArcWeight) {
        self.0.push(Arc { tail, head, weight });
    }

    /// Whether it should be sent before it grows further.
    pub fn is_full(&self) -> bool {
        self.0.len() >= 2 << 10
    }

    /// Sends the arcs, if there are any, and leaves the batch empty.
    pub fn send(&mut self, loader: &Loader, outbox: &Outbox, shard: usize) -> Result<()> {
        if !self.0.is_empty() {
            loader.shards.send(outbox, shard, |frame| write_arcs(frame, &self.0))?;
            self.0.clear();
        }
        Ok(())
    }
}

/// The batches of arcs that have come to this node, by local shard.
pub struct ArcInbox(SpillBuffer);

impl ArcInbox {
    pub fn new(loader: &Loader) -> Self {
        Self(loader.budget.spill_buffer(Portion::Blocks))
    }

    pub fn receive(&self, loader: &Loader, message: &mut FrameReader) -> Result<()> {
        self.0.put(loader.shards.recipient(message)? as u64, message.rest())
    }

    /// Sorts one shard's arcs by tail. It reads them twice, so that it needs no memory but the result's.
    pub fn take(&self, local: usize, vertices: usize) -> Result<Unpruned> {
        let mut tails = Vec::new();
        let mut starts = Pages::<usize>::zeroed(vertices + 1);
        self.0.read(local as u64, |batch| {
            let counts = &mut starts[..vertices];
            for &tail in batch.numbers_in(&mut tails)? {
                *counts.get_mut(tail as usize).ok_or_else(Error::malformed)? += 1;
            }
            batch.skip_numbers()?;
            batch.skip_numbers().map(drop)
        })?;
        // Each count becomes the end of its row, which filling the row backwards then moves to its start.
        let mut end = 0;
        for start in starts.iter_mut() {
            end += *start;
            *start = end;
        }

        let mut arcs = Pages::zeroed(end);
        let mut heads = Vec::new();
        let mut weights = Vec::new();
        let mut places = Vec::new();
        self.0.take(local as u64, |batch| {
            // The places are found first, so that the cache misses on them can be started early.
            let cursors = &mut starts[..];
            places.clear();
            places.extend(batch.numbers_in(&mut tails)?.iter().map(|&tail| {
                cursors[tail as usize] -= 1;
                cursors[tail as usize]
            }));
            let arcs = &mut arcs[..];
            let arriving = batch.numbers_in(&mut heads)?.iter().zip(batch.numbers_in(&mut weights)?);
            for (i, (&place, (&head, &weight))) in places.iter().zip(arriving).enumerate() {
                prefetch(arcs, places.get(i + LOOKAHEAD).copied().unwrap_or(place));
                arcs[place] = Unpruned::pack(head as u32, weight as u8);
            }
            Ok(())
        })?;
        Ok(Unpruned { starts, arcs })
    }
}

/// One shard's arcs by tail, with their repeats. A head lies beside its weight, so that placing it misses the cache once.
pub struct Unpruned {
    starts: Pages<usize>,
    arcs: Pages<[u8; 5]>,
}

impl Unpruned {
    #[inline]
    fn pack(head: u32, weight: u8) -> [u8; 5] {
        let [a, b, c, d] = head.to_le_bytes();
        [weight, a, b, c, d]
    }

    /// The head above the weight.
    #[inline]
    fn unpack(&[weight, a, b, c, d]: &[u8; 5]) -> u64 {
        u64::from(u32::from_le_bytes([a, b, c, d])) << 8 | u64::from(weight)
    }

    /// Merges arcs with the same head, and drops all but the `most_arcs` heaviest of each vertex.
    pub fn prune(self, repeats: Repeats, most_arcs: usize) -> Adjacency {
        let rows = self.starts.windows(2).map(|ends| &self.arcs[ends[0]..ends[1]]);
        let room = rows.clone().map(|row| row.len().min(most_arcs)).sum();
        let mut starts = Vec::with_capacity(self.starts.len());
        let mut heads = Vec::with_capacity(room);
        let mut weights = Vec::with_capacity(room);
        let mut arcs = Vec::new();
        for (rank, row) in (0..).zip(rows) {
            arcs.clear();
            arcs.extend(row.iter().map(Self::unpack));
            arcs.sort_unstable();
            match repeats {
                Repeats::CountOnce => arcs.dedup(),
                Repeats::AddUp => add_up(&mut arcs),
            }
            if arcs.len() > most_arcs {
                arcs.select_nth_unstable_by_key(most_arcs, |&arc| {
                    (Reverse(arc as u8), scramble((arc >> 8) as u32, rank))
                });
                arcs.truncate(most_arcs);
            }
            starts.push(heads.len());
            heads.extend(arcs.iter().map(|&arc| (arc >> 8) as u32));
            weights.extend(arcs.iter().map(|&arc| ArcWeight(arc as u8)));
        }
        starts.push(heads.len());
        heads.shrink_to_fit();
        weights.shrink_to_fit();
        Adjacency { starts, heads, weights }
    }
}

/// Replaces each run of [unpacked](Unpruned::unpack) arcs with the same head by one that weighs as much as all of them.
fn add_up(sorted: &mut Vec<u64>) {
    let mut kept = 0;
    let mut sum = 0;
    for i in 0..sorted.len() {
        let head = sorted[i] >> 8;
        sum += ArcWeight(sorted[i] as u8).value();
        if sorted.get(i + 1).is_none_or(|next| next >> 8 != head) {
            sorted[kept] = head << 8 | u64::from(ArcWeight::nearest(std::mem::take(&mut sum)).0);
            kept += 1;
        }
    }
    sorted.truncate(kept);
}
