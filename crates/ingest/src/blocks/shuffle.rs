//! Carries edges to the shards that hold their blocks, where they wait in a spill buffer with one list for each block.
//!
//! Edges are sorted twice, each time in batches large enough that the headers of the pieces cost little: by holder on
//! the node that sends them, and by block on the node that receives them.

use std::hint::select_unpredictable;
use std::ops::Range;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, SpillBuffer};

use crate::budget::Portion;
use crate::edges::batch_size;
use crate::ends::{EndValues, SectionValues};
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;

const PROGRESS: Range<f64> = 0.6..0.7;

/// The edges that this node's shards hold. A near end is its index times two, plus one if it is the target.
pub struct BlockEdges {
    lists: SpillBuffer,
    local_shards: usize,
}

/// The near ends of some edges, and the locations of their far ends.
#[derive(Default)]
struct Unsorted {
    near: Vec<i64>,
    far: Vec<i64>,
}

/// Whether the first of two shards holds their block. Every shard holds half of its blocks.
#[inline]
fn holds_block(first: usize, second: usize) -> bool {
    let have_same_parity = (first ^ second) & 1 == 0;
    (first <= second) == have_same_parity
}

/// Returns the edges that this node's shards hold. `locate` gives an end's location from its hash shard and its value.
pub async fn shuffle(
    loader: &Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    mut ends: EndValues<'_>,
    locate: impl Fn(usize, u32) -> i64 + Sync,
) -> Result<BlockEdges> {
    let send = |mut ends: Vec<i64>, values: &SectionValues, outbox: &Outbox| {
        for (value, end) in values.of(&ends).into_iter().zip(&mut ends) {
            *end = locate(values.names.shard(*end), value);
        }
        send_to_holders(loader, numbering, ends, outbox)
    };
    let edges =
        BlockEdges { lists: loader.budget.spill_buffer(Portion::Edges), local_shards: loader.local_shards() };
    let inboxes: Vec<Mutex<Unsorted>> = loader.for_each_local();
    let receive = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let near = message.numbers()?;
        let far = message.numbers()?;
        if near.len() != far.len() {
            return Err(Error::malformed());
        }
        let mut inbox = inboxes[local].lock();
        inbox.near.extend(near);
        inbox.far.extend(far);
        // A shard holds blocks with only half of all shards, so half a batch gives each as many edges.
        if inbox.near.len() < batch_size(loader) / 2 {
            return Ok(());
        }
        let room = || Vec::with_capacity(batch_size(loader) * 5 / 8);
        let full = std::mem::replace(&mut *inbox, Unsorted { near: room(), far: room() });
        drop(inbox);
        edges.add(loader, numbering, local, &full)
    };
    ends.exchange(loader, rounds, PROGRESS, send, receive).await?;
    let add_rest = |local: usize| edges.add(loader, numbering, local, &inboxes[local].lock());
    loader.map_local(add_rest).into_iter().collect::<Result<()>>()?;
    Ok(edges)
}

/// `ends` has the locations of some edges' sources, and then those of their targets.
fn send_to_holders(
    loader: &Loader,
    numbering: &Numbering,
    mut ends: Vec<i64>,
    outbox: &Outbox,
) -> Result<()> {
    let count = ends.len() / 2;
    let (sources, targets) = ends.split_at_mut(count);
    // Each source gives way to its edge's near end, and each target to the far end.
    let holders = sources.iter_mut().zip(targets.iter_mut()).map(|(source, target)| {
        let from = numbering.shard_at(*source);
        let to = numbering.shard_at(*target);
        let leaves = holds_block(from, to);
        let holder = select_unpredictable(leaves, from, to);
        let near = select_unpredictable(leaves, *source, *target);
        *target = select_unpredictable(leaves, *target, *source);
        *source = 2 * i64::from(numbering.index_in(holder, near)) + i64::from(!leaves);
        holder as u32
    });
    let holders = Vec::from_iter(holders);
    let edges = sources.iter().copied().zip(targets.iter().copied());
    loader.shards.scatter(outbox, &Buckets::new(loader.shards.count(), &holders, edges), |frame, edges| {
        frame.numbers(edges.iter().map(|&(near, _)| near)).numbers(edges.iter().map(|&(_, far)| far))
    })
}

impl BlockEdges {
    /// Adds edges to any of one holder's blocks.
    fn add(&self, loader: &Loader, numbering: &Numbering, local: usize, edges: &Unsorted) -> Result<()> {
        let others = Vec::from_iter(edges.far.iter().map(|&far| numbering.shard_at(far) as u32));
        let ends = edges.near.iter().zip(&edges.far).zip(&others);
        let ends = ends.map(|((&near, &far), &other)| (near as u32, numbering.index_in(other as usize, far)));
        let blocks = Buckets::new(loader.shards.count(), &others, ends);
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
