//! Carries edges to the shards that hold their blocks, where they wait in a spill buffer with one list for each block.
//!
//! Edges are sorted twice, each time in batches large enough that the headers of the pieces cost little: by holder on
//! the node that sends them, and by block on the node that receives them.

use std::hint::select_unpredictable;
use std::ops::Range;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, SpillBuffer};

use crate::budget::Portion;
use crate::edges::{Ends, batch_size};
use crate::ends::{EndValues, SectionValues};
use crate::loader::{Loader, Rounds};

const PROGRESS: Range<f64> = 0.6..0.7;

/// The edges that this node's shards hold. A near end is its index times two, plus one if it is the target.
pub struct BlockEdges {
    lists: SpillBuffer,
    local_shards: usize,
}

/// The near ends of some edges, and the shards and indices of their far ends.
#[derive(Default)]
struct Unsorted {
    near: Vec<u32>,
    far_shards: Vec<u32>,
    far: Vec<u32>,
}

/// Whether the first of two shards holds their block. Every shard holds half of its blocks.
#[inline]
fn holds_block(first: u32, second: u32) -> bool {
    let have_same_parity = (first ^ second) & 1 == 0;
    (first <= second) == have_same_parity
}

/// Returns the edges that this node's shards hold. `locate` gives an end's shard and index from its hash shard and its value.
pub async fn shuffle(
    loader: &Loader,
    rounds: &mut Rounds,
    mut ends: EndValues<'_>,
    locate: impl Fn(u32, u32) -> (u32, u32) + Sync,
) -> Result<BlockEdges> {
    let send = |mut ends: Ends, values: &SectionValues, outbox: &Outbox| {
        values.look_up(&mut ends);
        for (shard, number) in ends.shards.iter_mut().zip(&mut ends.numbers) {
            (*shard, *number) = locate(*shard, *number);
        }
        send_to_holders(loader, &ends, outbox)
    };
    let edges =
        BlockEdges { lists: loader.budget.spill_buffer(Portion::Edges), local_shards: loader.local_shards() };
    let inboxes: Vec<Mutex<Unsorted>> = loader.for_each_local();
    let receive = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let mut inbox = inboxes[local].lock();
        let count = message.numbers_onto(&mut inbox.near)?;
        if [message.numbers_onto(&mut inbox.far_shards)?, message.numbers_onto(&mut inbox.far)?] != [count; 2]
        {
            return Err(Error::malformed());
        }
        // A shard holds blocks with only half of all shards, so half a batch gives each as many edges.
        if inbox.near.len() < batch_size(loader) / 2 {
            return Ok(());
        }
        let room = || Vec::with_capacity(batch_size(loader) * 5 / 8);
        let full = std::mem::replace(&mut *inbox, Unsorted { near: room(), far_shards: room(), far: room() });
        drop(inbox);
        edges.add(loader, local, &full)
    };
    ends.exchange(loader, rounds, PROGRESS, send, receive).await?;
    let add_rest = |local: usize| edges.add(loader, local, &inboxes[local].lock());
    loader.map_local(add_rest).into_iter().collect::<Result<()>>()?;
    Ok(edges)
}

/// The numbers of `ends` are indices.
fn send_to_holders(loader: &Loader, ends: &Ends, outbox: &Outbox) -> Result<()> {
    let holder =
        |[(from, _), (to, _)]: [(u32, u32); 2]| select_unpredictable(holds_block(from, to), from, to);
    let holders = Vec::from_iter(ends.edges().map(holder));
    let edges = ends.edges().zip(&holders).map(|([(from, source), (to, target)], &holder)| {
        select_unpredictable(holder == from, [2 * source, to, target], [2 * target + 1, from, source])
    });
    loader.shards.scatter(outbox, &Buckets::new(loader.shards.count(), &holders, edges), |frame, edges| {
        frame
            .numbers(edges.iter().map(|&[near, ..]| near))
            .numbers(edges.iter().map(|&[_, far_shard, _]| far_shard))
            .numbers(edges.iter().map(|&[.., far]| far))
    })
}

impl BlockEdges {
    /// Adds edges to any of one holder's blocks.
    fn add(&self, loader: &Loader, local: usize, edges: &Unsorted) -> Result<()> {
        let ends = edges.near.iter().copied().zip(edges.far.iter().copied());
        let blocks = Buckets::new(loader.shards.count(), &edges.far_shards, ends);
        let mut frame = Frame::default();
        for other in 0..loader.shards.count() {
            let edges = blocks.get(other);
            if !edges.is_empty() {
                frame.clear();
                frame = frame
                    .numbers(edges.iter().map(|&(near, _)| near))
                    .numbers(edges.iter().map(|&(_, far)| far));
                self.lists.put(self.list(local, other), &frame)?;
            }
        }
        Ok(())
    }

    /// Calls `visit` with the near ends and the far indices of one block's edges, some at a time, and removes them.
    pub(super) fn take(
        &self,
        local: usize,
        other: usize,
        mut visit: impl FnMut(&[i64], &[i64]),
    ) -> Result<()> {
        let mut near = Vec::new();
        let mut far = Vec::new();
        self.lists.take(self.list(local, other), |frame| {
            visit(frame.numbers_in(&mut near)?, frame.numbers_in(&mut far)?);
            Ok(())
        })
    }

    fn list(&self, local: usize, other: usize) -> u64 {
        (other * self.local_shards + local) as u64
    }
}
