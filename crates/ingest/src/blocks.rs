//! Turns the edges into the topology pieces of a node's shards.
//!
//! In one round, each holder sorts and packs its blocks and sends each to both of its shards, so that the two store the
//! same bytes. Every shard then joins the blocks that it was sent.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_bsp::{Error, FrameReader, Host, Outbox, Result, Round, SpillBuffer, Tasks};
use phantom_format::graph::{Link, Piece, Topology, Way, pack_block};

use crate::budget::Portion;
use crate::edges::EdgeStore;
use crate::ghosts::EndValues;
use crate::loader::{Loader, Rounds};

const PROGRESS: Range<f64> = 0.82..0.98;

/// How many links of a block are gathered before their repeats are first merged.
const FIRST_COLLAPSE: usize = 1 << 20;

/// Stores the topology of this node's shards. Returns how many distinct edges they held.
///
/// `indices` has the index of each end of `edges`. Without it, the edges name their ends by index already.
pub async fn store(
    loader: &Loader,
    rounds: &mut Rounds,
    edges: EdgeStore,
    indices: Option<EndValues<u32>>,
) -> Result<u64> {
    let received = loader.budget.spill_buffer(Portion::Blocks);
    let round = PackBlocks {
        loader,
        edges,
        indices,
        tasks: Tasks::new(loader.shards.count()),
        received: &received,
        distinct_edges: AtomicU64::new(0),
    };
    rounds.run(&round).await?;
    let distinct_edges = round.distinct_edges.load(Relaxed);
    // The topologies need the memory that the edges and indices had.
    drop(round);
    store_topologies(loader, &received).await?;
    Ok(distinct_edges)
}

async fn store_topologies(loader: &Loader, received: &SpillBuffer) -> Result<()> {
    let sizes = loader.builders.iter().map(|builder| builder.lock().block_sizes.iter().sum::<usize>());
    let largest = sizes.max().unwrap_or(0).max(1);
    let affordable = loader.budget.of(Portion::Topology) / largest;
    if affordable == 0 {
        return Err(loader.budget.exceeded(Portion::Topology, "the edges of one shard"));
    }
    // Joining copies the blocks. Doing a quarter of the shards at a time keeps most blocks from being held twice.
    let at_once = loader.local_shards().div_ceil(4).max(loader.workers.threads()).min(affordable);
    for some in Vec::from_iter(0..loader.local_shards()).chunks(at_once) {
        loader.workers.release_memory();
        let outcomes = loader.workers.map(some, |&local| join_blocks(loader, received, local));
        outcomes.into_iter().collect::<Result<()>>()?;
        loader.output.flush().await?;
    }
    Ok(())
}

fn join_blocks(loader: &Loader, received: &SpillBuffer, local: usize) -> Result<()> {
    let builder = loader.builders[local].lock();
    let (mut topology, ranges) = Topology::blank(builder.shard, builder.vertices, &builder.block_sizes);
    received.take(local as u64, |frame| {
        let other: usize = frame.value()?;
        topology[ranges[other].clone()].copy_from_slice(frame.bytes()?);
        Ok(())
    })?;
    loader.output.push(builder.shard, Piece::TOPOLOGY, topology);
    Ok(())
}

/// A task packs the blocks that this node holds with one other shard, since they need the same ghosts' indices.
struct PackBlocks<'a> {
    loader: &'a Loader,
    edges: EdgeStore,
    indices: Option<EndValues<u32>>,
    tasks: Tasks,
    /// By local shard, frames of the other shard and the bytes of a block.
    received: &'a SpillBuffer,
    distinct_edges: AtomicU64,
}

impl PackBlocks<'_> {
    /// The links of one block, sorted and distinct. `near_index` and `far_index` give the indices of its ends.
    fn take_links(
        &self,
        local: usize,
        other: usize,
        near_index: impl Fn(usize) -> u32,
        far_index: impl Fn(usize) -> u32,
    ) -> Result<Vec<Link>> {
        let shard_order = self.loader.shards.local()[local].cmp(&other);
        let mut links = Vec::new();
        let mut collapse_at = FIRST_COLLAPSE;
        self.edges.take(local, other, |near_ends, far_ends| {
            links.extend(near_ends.iter().zip(far_ends).map(|(&near_end, &far_end)| {
                let near = near_index(near_end.vertex());
                let far = far_index(far_end as usize);
                // A link's row is its end in the lesser shard or, within one shard, its lesser index.
                let near_is_row = shard_order.then(near.cmp(&far)) == Ordering::Less;
                let way = select_unpredictable(near_is_row == near_end.is_source(), Way::Out, Way::In);
                select_unpredictable(near_is_row, Link::new(near, far, way), Link::new(far, near, way))
            }));
            // One pair may be most of the input, so memory must follow the distinct links and not the rows.
            if links.len() > collapse_at {
                links.sort_unstable();
                Link::collapse(&mut links);
                collapse_at = collapse_at.max(4 * links.len());
            }
            Ok(())
        })?;
        links.sort_unstable();
        self.distinct_edges.fetch_add(Link::collapse(&mut links), Relaxed);
        Ok(links)
    }

    /// Packs the links between `shard` and `other`, and sends them to both.
    fn send_block(&self, outbox: &Outbox, shard: usize, other: usize, links: Vec<Link>) -> Result<()> {
        if links.is_empty() {
            return Ok(());
        }
        let link_count = links.len();
        let block = pack_block(&links);
        drop(links);
        let send = |to, between: usize| {
            self.loader.shards.send(outbox, to, |frame| frame.value(link_count).value(between).bytes(&block))
        };
        send(shard, other)?;
        if other == shard { Ok(()) } else { send(other, shard) }
    }
}

impl Round for PackBlocks<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some(turn) = self.tasks.next() else { return Ok(false) };
        let other = self.loader.shards.in_turn(turn);
        let indices = match &self.indices {
            Some(indices) => Some((&indices.near, indices.take_far(other)?)),
            None => None,
        };
        for (local, &shard) in self.loader.shards.local().iter().enumerate() {
            let links = match &indices {
                Some((near, far)) => self.take_links(local, other, |end| near[local][end], |end| far[end])?,
                None => self.take_links(local, other, |end| end as u32, |end| end as u32)?,
            };
            self.send_block(outbox, shard, other, links)?;
        }
        self.loader.output.report_progress(PROGRESS, self.tasks.progress());
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        let local = self.loader.shards.recipient(message)?;
        let link_count: u64 = message.value()?;
        let frame = message.rest();
        let other = self.loader.shards.read_shard(message)?;
        let block = message.bytes()?;

        let mut builder = self.loader.builders[local].lock();
        if builder.block_sizes[other] != 0 {
            return Err(Error::malformed());
        }
        builder.block_sizes[other] = block.len();
        builder.links += link_count;
        drop(builder);
        self.received.put(local as u64, frame)
    }
}
