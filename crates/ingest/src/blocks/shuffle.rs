//! Carries edges to the shards that hold their blocks, where they wait in a spill buffer.
//!
//! Edges with columns are sorted twice, each time in batches large enough that the headers of the pieces cost little: by holder on
//! the node that sends them, and by block on the node that receives them.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result};
use phantom_format::columns::Column;
use phantom_format::graph::{Link, ShardId, Way, holder};

use super::edges::BlockEdges;
use super::rows::BlockRows;
use crate::budget::Portion;
use crate::edges::{Ends, batch_bytes, batch_size};
use crate::ends::{EndValues, SectionValues};
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::values::{Batch, write_values};

const PROGRESS: Range<f64> = 0.6..0.7;

/// What has reached this node's shards.
pub enum Held<'a> {
    Edges(BlockEdges<'a>),
    /// Edges with their columns.
    Rows(BlockRows),
}

/// The near ends of some edges, the shards and indices of their far ends, and their columns. A near end is its
/// index times two, plus one if it is the target.
pub(super) struct Unsorted {
    pub near: Vec<u32>,
    pub far_shards: Vec<u32>,
    pub far: Vec<u32>,
    pub origins: Vec<u32>,
    pub values: Batch,
}

impl Unsorted {
    fn with_capacity(loader: &Loader, edges: usize) -> Self {
        let room = || Vec::with_capacity(edges);
        Self {
            near: room(),
            far_shards: room(),
            far: room(),
            origins: room(),
            values: Batch::new(loader.source.edge_fields()),
        }
    }
}

/// The link of an edge in a block whose holder and other shard are in this `shard_order`.
#[inline]
pub(super) fn link(shard_order: Ordering, near_end: u32, far: u32) -> Link {
    let near = near_end / 2;
    // A link's row is its end in the lesser shard or, within one shard, its lesser index.
    let near_is_row = shard_order.then(near.cmp(&far)) == Ordering::Less;
    let near_is_source = near_end.is_multiple_of(2);
    let way = select_unpredictable(near_is_row == near_is_source, Way::Out, Way::In);
    select_unpredictable(near_is_row, Link::new(near, far, way), Link::new(far, near, way))
}

/// Returns the edges that this node's shards hold, and how many of those that it read lie within one shard.
/// `locate` gives an end's shard and index from its hash shard and its value.
pub async fn shuffle<'a>(
    loader: &'a Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    mut ends: EndValues<'_>,
    locate: impl Fn(u32, u32) -> (u32, u32) + Sync,
) -> Result<(Held<'a>, u64)> {
    let inside = AtomicU64::new(0);
    let locate_all = |mut ends: Ends, values: &SectionValues| {
        values.look_up(&mut ends);
        for (shard, number) in ends.shards.iter_mut().zip(&mut ends.numbers) {
            (*shard, *number) = locate(*shard, *number);
        }
        inside.fetch_add(ends.edges().filter(|[(from, _), (to, _)]| from == to).count() as u64, Relaxed);
        ends
    };
    if !loader.source.edge_fields().is_empty() {
        let rows = shuffle_rows(loader, rounds, ends, locate_all).await?;
        return Ok((Held::Rows(rows), inside.into_inner()));
    }
    let read = ends.edges;
    let edges = BlockEdges::new(loader, rounds, numbering, ends.edges.rows()).await?;
    let send = |batch, ends, values: &SectionValues, outbox: &Outbox| {
        edges.send(outbox, &locate_all(ends, values), &read.origins(batch)?)
    };
    ends.exchange(loader, rounds, PROGRESS, send, |_, message| edges.sorter.receive(message)).await?;
    drop(ends);
    edges.sorter.finish(rounds).await?;
    Ok((Held::Edges(edges), inside.into_inner()))
}

async fn shuffle_rows(
    loader: &Loader,
    rounds: &mut Rounds,
    mut ends: EndValues<'_>,
    locate_all: impl Fn(Ends, &SectionValues) -> Ends + Sync,
) -> Result<BlockRows> {
    let edges = ends.edges;
    let send = |batch: usize, ends: Ends, values: &SectionValues, outbox: &Outbox| {
        send_to_holders(
            loader,
            &locate_all(ends, values),
            &edges.origins(batch)?,
            &edges.columns(loader, batch)?,
            outbox,
        )
    };
    let rows = BlockRows::new(loader);
    let add = |local: usize, unsorted: Unsorted| rows.add(loader, local, unsorted);
    let inboxes =
        Vec::from_iter((0..loader.local_shards()).map(|_| Mutex::new(Unsorted::with_capacity(loader, 0))));
    // A growing column may take twice its size.
    let most_value_bytes =
        (loader.budget.of(Portion::Small) / loader.local_shards().max(1) / 2).min(batch_bytes(loader));
    let receive = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let mut inbox = inboxes[local].lock();
        let count = message.numbers_onto(&mut inbox.near)?;
        if [message.numbers_onto(&mut inbox.far_shards)?, message.numbers_onto(&mut inbox.far)?] != [count; 2]
        {
            return Err(Error::malformed());
        }
        if message.numbers_onto(&mut inbox.origins)? != count {
            return Err(Error::malformed());
        }
        inbox.values.read(message, count)?;
        // A shard holds blocks with only half of all shards, so half a batch gives each as many edges.
        if inbox.near.len() < batch_size(loader) / 2 && inbox.values.memory() <= most_value_bytes {
            return Ok(());
        }
        let full =
            std::mem::replace(&mut *inbox, Unsorted::with_capacity(loader, batch_size(loader) * 5 / 8));
        drop(inbox);
        add(local, full)
    };
    ends.exchange(loader, rounds, PROGRESS, send, receive).await?;
    let add_rest = |(local, inbox): (usize, Mutex<Unsorted>)| add(local, inbox.into_inner());
    loader.workers.map(inboxes.into_iter().enumerate(), add_rest).into_iter().collect::<Result<()>>()?;
    Ok(rows)
}

/// The numbers of `ends` are indices.
fn send_to_holders(
    loader: &Loader,
    ends: &Ends,
    origins: &[u32],
    columns: &[Column],
    outbox: &Outbox,
) -> Result<()> {
    let holder = |[(from, _), (to, _)]: [(u32, u32); 2]| holder(ShardId(from), ShardId(to)).0;
    let holders = Vec::from_iter(ends.edges().map(holder));
    let edges = ends.edges().zip(&holders).map(|([(from, source), (to, target)], &holder)| {
        select_unpredictable(holder == from, [2 * source, to, target], [2 * target + 1, from, source])
    });
    let edges = Buckets::new(loader.shards.count(), &holders, edges);
    let write_ends = |frame: Frame, edges: &[[u32; 3]]| {
        frame
            .numbers(edges.iter().map(|&[near, ..]| near))
            .numbers(edges.iter().map(|&[_, far_shard, _]| far_shard))
            .numbers(edges.iter().map(|&[.., far]| far))
    };
    loader.shards.scatter(outbox, &Buckets::new(loader.shards.count(), &holders, 0u32..), |frame, rows| {
        let frame = write_ends(frame, edges.get(holders[rows[0] as usize] as usize));
        let frame = frame.numbers(rows.iter().map(|&row| origins.get(row as usize).copied().unwrap_or(0)));
        write_values(frame, columns, rows.iter().copied())
    })
}
