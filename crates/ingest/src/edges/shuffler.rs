//! Carries edges to the shards that hold their blocks.
//!
//! Edges are sorted twice, each time in batches large enough that the headers of the pieces cost little: by holder on
//! the node that sends them, and by block on the node that receives them.

use std::hint::select_unpredictable;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result};

use super::store::{EdgeStore, NearEnd};
use crate::loader::Loader;

/// A batch has about this many edges for each shard, or more if there are few shards.
const EDGES_A_SHARD: usize = 32;
const SMALLEST_BATCH: usize = 16 << 10;

/// The sending and the receiving side of one shuffle of edges.
pub struct EdgeShuffler<'a, L> {
    loader: &'a Loader,
    /// Gives an end's shard, and the number that names the end within that shard.
    locate: L,
    /// By local shard.
    inboxes: Vec<Mutex<Inbox>>,
    store: EdgeStore,
}

#[derive(Default)]
struct Inbox {
    /// Edges that have not been sorted into blocks yet.
    edges: Vec<(NearEnd, i64)>,
    /// Where a message is unpacked.
    near: Vec<i64>,
    far: Vec<i64>,
}

/// Edges that have just reached their holder.
pub struct Arrival<'a> {
    /// The holder.
    pub local: usize,
    /// Whether the near ends are the edges' targets.
    pub is_target: bool,
    /// The near ends, by the numbers that name them within the holder.
    pub near: &'a [i64],
    /// The far ends, as they were given to the sender.
    pub far: &'a [i64],
}

/// Whether the first of two shards holds their block. Every shard holds half of its blocks.
#[inline]
fn holds_block(first: usize, second: usize) -> bool {
    let have_same_parity = (first ^ second) & 1 == 0;
    (first <= second) == have_same_parity
}

impl<'a, L: Fn(i64) -> (usize, i64)> EdgeShuffler<'a, L> {
    /// A shuffler that puts the edges which this node receives in `store`.
    pub fn new(loader: &'a Loader, store: EdgeStore, locate: L) -> Self {
        Self { loader, locate, inboxes: loader.for_each_local(), store }
    }

    /// How many edges are worth sending at once.
    pub fn batch_size(&self) -> usize {
        (EDGES_A_SHARD * self.loader.shards.count()).max(SMALLEST_BATCH)
    }

    /// Sends the edges from each of `sources` to the same element of `targets`.
    pub fn send(&self, sources: &[i64], targets: &[i64], outbox: &Outbox) -> Result<()> {
        let shards = &self.loader.shards;
        let locate = &self.locate;
        let edges = sources.iter().copied().zip(targets.iter().copied());
        // A holder has two buckets: the edges that leave it, and those that enter it.
        let bucket = |(source, target)| {
            let from = locate(source).0;
            let to = locate(target).0;
            select_unpredictable(holds_block(from, to), 2 * from, 2 * to + 1) as u32
        };
        let buckets = Buckets::new(2 * shards.count(), &Vec::from_iter(edges.clone().map(bucket)), edges);

        let mut frame = Frame::default();
        for shard in shards.all_in_turn() {
            let leaving = buckets.get(2 * shard);
            let entering = buckets.get(2 * shard + 1);
            if leaving.is_empty() && entering.is_empty() {
                continue;
            }
            frame.clear();
            frame = frame
                .value(shard)
                .numbers(leaving.iter().map(|&(source, _)| locate(source).1))
                .numbers(leaving.iter().map(|&(_, target)| target))
                .numbers(entering.iter().map(|&(_, target)| locate(target).1))
                .numbers(entering.iter().map(|&(source, _)| source));
            outbox.send(shards.rank_of(shard), &frame)?;
        }
        Ok(())
    }

    /// Takes one message. `keep` appends those of its edges that are to be stored.
    pub fn receive(
        &self,
        message: &mut FrameReader,
        keep: impl Fn(Arrival, &mut Vec<(NearEnd, i64)>) -> Result<()>,
    ) -> Result<()> {
        let local = self.loader.shards.recipient(message)?;
        let mut inbox = self.inboxes[local].lock();
        let Inbox { edges, near, far } = &mut *inbox;
        for is_target in [false, true] {
            if message.numbers_in(near)?.len() != message.numbers_in(far)?.len() {
                return Err(Error::malformed());
            }
            keep(Arrival { local, is_target, near, far }, edges)?;
        }
        // A shard holds blocks with only half of all shards, so half a batch gives each as many edges.
        if edges.len() < self.batch_size() / 2 {
            return Ok(());
        }
        let full = std::mem::replace(edges, Vec::with_capacity(self.batch_size() * 5 / 8));
        drop(inbox);
        self.store.distribute(local, &full, &self.locate)
    }

    /// Returns all the edges that were received. Call it once the round is over.
    pub fn finish(self) -> Result<EdgeStore> {
        for (local, inbox) in self.inboxes.into_iter().enumerate() {
            self.store.distribute(local, &inbox.into_inner().edges, &self.locate)?;
        }
        Ok(self.store)
    }
}
