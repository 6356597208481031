//! One level of the hierarchy: a node's vertices, their weights, and a few weighted arcs from each.
//!
//! An *arc* is an edge as one of its ends sees it. Each end keeps the arcs that matter most to it, so an arc need not
//! have a twin that runs the other way.

use std::cmp::Reverse;

use phantom_bsp::{Error, Frame, FrameReader, Outbox, Result, SpillBuffer};

use super::halo::{Halo, IdSpace};
use super::votes::{ArcWeight, scramble};
use crate::budget::Portion;
use crate::loader::{Loader, Rounds};

/// The neighbours' values are gathered for this many vertices at a time, so that the cache misses overlap.
const GATHERED_ROWS: usize = 128;

/// Its lists are by local shard and rank.
pub struct Level {
    pub space: IdSpace,
    /// How many vertices it has on all nodes.
    pub vertices: u64,
    pub weights: Vec<Vec<u32>>,
    pub arcs: Vec<Adjacency>,
    /// The heads of this node's arcs.
    pub halo: Halo,
}

/// How the weights of arcs with the same ends are combined.
#[derive(Clone, Copy)]
pub enum Repeats {
    /// They are the same edge, which a snapshot holds once.
    CountOnce,
    AddUp,
}

impl Level {
    /// Makes a level of the arcs that have arrived, with no more than the `most_arcs` heaviest for each vertex.
    pub async fn build(
        loader: &Loader,
        rounds: &mut Rounds,
        space: IdSpace,
        weights: Vec<Vec<u32>>,
        inbox: ArcInbox,
        repeats: Repeats,
        most_arcs: usize,
    ) -> Result<Self> {
        let arcs = loader.map_local(|local| {
            let mut adjacency = inbox.take(local, weights[local].len())?;
            adjacency.prune(repeats, most_arcs);
            Ok(adjacency)
        });
        let mut arcs: Vec<Adjacency> = arcs.into_iter().collect::<Result<_>>()?;
        drop(inbox);
        let heads = arcs.iter_mut().map(|adjacency| &mut adjacency.heads[..]).collect();
        let halo = Halo::register(loader, rounds, space, heads).await?;
        let [vertices] = rounds.sum([weights.iter().map(|shard| shard.len() as u64).sum()]).await?;
        Ok(Self { space, vertices, weights, arcs, halo })
    }

    /// The id of the first vertex of a local shard.
    pub fn first_id(&self, loader: &Loader, local: usize) -> u32 {
        self.space.first(loader.shards.local()[local])
    }

    /// One value for each vertex, computed from its id.
    pub fn map_ids(&self, loader: &Loader, value: impl Fn(u32) -> u32 + Sync) -> Vec<Vec<u32>> {
        loader.map_local(|local| {
            (self.first_id(loader, local)..).take(self.weights[local].len()).map(&value).collect()
        })
    }
}

/// The arcs of one shard's vertices, in compressed sparse rows.
pub struct Adjacency {
    /// Where each vertex's arcs start, and then where the last one's end.
    starts: Vec<usize>,
    /// Ids at first, and then places in the halo.
    heads: Vec<u32>,
    weights: Vec<ArcWeight>,
}

impl Adjacency {
    /// The heads and the weights of one vertex's arcs.
    #[inline]
    pub fn row(&self, rank: usize) -> (&[u32], &[ArcWeight]) {
        let row = self.starts[rank]..self.starts[rank + 1];
        (&self.heads[row.clone()], &self.weights[row])
    }

    /// Calls `visit` with each vertex's rank, its neighbours' values and its arcs' weights. `fetched` is the halo's.
    #[inline]
    pub fn for_each_row(&self, fetched: &[u32], mut visit: impl FnMut(usize, &[u32], &[ArcWeight])) {
        let vertices = self.starts.len() - 1;
        let mut values = Vec::new();
        for first in (0..vertices).step_by(GATHERED_ROWS) {
            let starts = &self.starts[first..=vertices.min(first + GATHERED_ROWS)];
            let arcs = starts[0]..starts[starts.len() - 1];
            values.clear();
            values.extend(self.heads[arcs.clone()].iter().map(|&head| fetched[head as usize]));
            let weights = &self.weights[arcs.clone()];
            for (rank, ends) in (first..).zip(starts.windows(2)) {
                let row = ends[0] - arcs.start..ends[1] - arcs.start;
                visit(rank, &values[row.clone()], &weights[row]);
            }
        }
    }

    /// Merges arcs with the same head, and drops all but the `most_arcs` heaviest of each vertex.
    fn prune(&mut self, repeats: Repeats, most_arcs: usize) {
        let mut sorted = Vec::new();
        let mut merged = Vec::new();
        let mut kept = 0;
        for rank in 0..self.starts.len() - 1 {
            let (heads, weights) = self.row(rank);
            sorted.clear();
            sorted.extend(
                heads.iter().zip(weights).map(|(&head, weight)| u64::from(head) << 8 | u64::from(weight.0)),
            );
            sorted.sort_unstable();
            merged.clear();
            merged.extend(sorted.chunk_by(|a, b| a >> 8 == b >> 8).map(|same| {
                let weight = match (repeats, same) {
                    (Repeats::AddUp, [_, _, ..]) => {
                        ArcWeight::nearest(same.iter().map(|&arc| ArcWeight(arc as u8).value()).sum())
                    }
                    _ => ArcWeight(same[0] as u8),
                };
                ((same[0] >> 8) as u32, weight)
            }));
            if merged.len() > most_arcs {
                let priority =
                    |&(head, weight): &(u32, ArcWeight)| (Reverse(weight), scramble(head, rank as u32));
                merged.select_nth_unstable_by_key(most_arcs, priority);
                merged.truncate(most_arcs);
            }
            self.starts[rank] = kept;
            for &(head, weight) in &merged {
                self.heads[kept] = head;
                self.weights[kept] = weight;
                kept += 1;
            }
        }
        *self.starts.last_mut().expect("there is an end") = kept;
        self.heads.truncate(kept);
        self.heads.shrink_to_fit();
        self.weights.truncate(kept);
        self.weights.shrink_to_fit();
    }
}

/// Arcs on their way to the shard of their tails.
#[derive(Default)]
pub struct ArcBatch {
    /// Ranks.
    tails: Vec<u32>,
    /// Ids.
    heads: Vec<u32>,
    weights: Vec<u8>,
}

impl ArcBatch {
    #[inline]
    pub fn push(&mut self, tail: u32, head: u32, weight: ArcWeight) {
        self.tails.push(tail);
        self.heads.push(head);
        self.weights.push(weight.0);
    }

    /// Whether it should be sent before it grows further.
    pub fn is_full(&self) -> bool {
        self.tails.len() >= 8 << 10
    }

    /// Sends the arcs, if there are any, and leaves the batch empty.
    pub fn send(&mut self, loader: &Loader, outbox: &Outbox, shard: usize) -> Result<()> {
        if self.tails.is_empty() {
            return Ok(());
        }
        let write = |frame: Frame| {
            frame.numbers(self.tails.iter().copied()).numbers(self.heads.iter().copied()).bytes(&self.weights)
        };
        loader.shards.send(outbox, shard, write)?;
        self.tails.clear();
        self.heads.clear();
        self.weights.clear();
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
    fn take(&self, local: usize, vertices: usize) -> Result<Adjacency> {
        let mut tails = Vec::new();
        let mut starts = vec![0; vertices + 1];
        self.0.read(local as u64, |batch| {
            for &tail in batch.numbers_in(&mut tails)? {
                *starts[..vertices].get_mut(tail as usize).ok_or_else(Error::malformed)? += 1;
            }
            batch.skip_numbers()?;
            batch.bytes().map(drop)
        })?;
        // Each count becomes the end of its row, which filling the row backwards then moves to its start.
        let mut end = 0;
        for start in &mut starts {
            end += *start;
            *start = end;
        }

        let mut adjacency = Adjacency { starts, heads: vec![0; end], weights: vec![ArcWeight(0); end] };
        let mut heads = Vec::new();
        self.0.take(local as u64, |batch| {
            let ends = batch.numbers_in(&mut tails)?.iter().zip(batch.numbers_in(&mut heads)?);
            for ((&tail, &head), &weight) in ends.zip(batch.bytes()?) {
                let start = &mut adjacency.starts[tail as usize];
                *start -= 1;
                adjacency.heads[*start] = head as u32;
                adjacency.weights[*start] = ArcWeight(weight);
            }
            Ok(())
        })?;
        Ok(adjacency)
    }
}
