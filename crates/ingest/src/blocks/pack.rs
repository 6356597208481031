//! Packs the blocks, and joins them into topologies.
//!
//! In one round, each holder sorts and packs its blocks and sends each to both of its shards, so that the two store the
//! same bytes. Every shard then joins the blocks that it was sent.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Error, FrameReader, Host, Outbox, Result, Round, SpillBuffer, Tasks};
use phantom_format::graph::{Link, Piece, ShardId, Topology, Way, pack_block};

use super::shuffle::BlockEdges;
use crate::budget::Portion;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;

const PROGRESS: Range<f64> = 0.7..0.75;

/// How many links of a block are gathered before their repeats are first merged, if memory is short.
const FIRST_COLLAPSE: usize = 1 << 20;

/// What a node has packed and stored.
pub struct Packed {
    /// How many distinct edges the blocks that it held have.
    pub distinct_edges: u64,
    /// By local shard, how many links its topology has.
    pub links: Vec<u64>,
}

/// The packed blocks that have come to one shard.
#[derive(Clone)]
struct Arrivals {
    /// By the other shard.
    sizes: Vec<usize>,
    links: u64,
}

/// Stores the topology of this node's shards.
pub async fn store(
    loader: &Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    edges: BlockEdges,
) -> Result<Packed> {
    let received = loader.budget.spill_buffer(Portion::Blocks);
    let nothing = Arrivals { sizes: vec![0; loader.shards.count()], links: 0 };
    let round = PackBlocks {
        loader,
        edges,
        tasks: Tasks::new(loader.shards.count() * loader.local_shards()),
        received: &received,
        arrivals: (0..loader.local_shards()).map(|_| Mutex::new(nothing.clone())).collect(),
        distinct_edges: AtomicU64::new(0),
    };
    rounds.run(&round).await?;
    let PackBlocks { arrivals, distinct_edges, .. } = round;
    let arrivals = Vec::from_iter(arrivals.into_iter().map(Mutex::into_inner));
    store_topologies(loader, numbering, &received, &arrivals).await?;
    let links = arrivals.iter().map(|arrivals| arrivals.links).collect();
    Ok(Packed { distinct_edges: distinct_edges.into_inner(), links })
}

async fn store_topologies(
    loader: &Loader,
    numbering: &Numbering,
    received: &SpillBuffer,
    arrivals: &[Arrivals],
) -> Result<()> {
    let largest = arrivals.iter().map(|arrivals| arrivals.sizes.iter().sum()).max().unwrap_or(0).max(1);
    let affordable = loader.budget.of(Portion::Topology) / largest;
    if affordable == 0 {
        return Err(loader.budget.exceeded(Portion::Topology, "the edges of one shard"));
    }
    let join_blocks = |&local: &usize| {
        let shard = loader.shards.local()[local];
        let id = ShardId(shard as u32);
        let (mut topology, ranges) =
            Topology::blank(id, numbering.size(shard) as u32, &arrivals[local].sizes);
        received.take(local as u64, |frame| {
            let other: usize = frame.value()?;
            topology[ranges[other].clone()].copy_from_slice(frame.bytes()?);
            Ok(())
        })?;
        loader.output.push(id, Piece::TOPOLOGY, topology);
        Ok(())
    };
    // Joining copies the blocks. Doing a quarter of the shards at a time keeps most blocks from being held twice.
    let at_once = loader.local_shards().div_ceil(4).max(loader.workers.threads()).min(affordable);
    for some in Vec::from_iter(0..loader.local_shards()).chunks(at_once) {
        loader.workers.release_memory_if_much();
        loader.workers.map(some, join_blocks).into_iter().collect::<Result<()>>()?;
        loader.output.flush().await?;
    }
    Ok(())
}

/// A task packs one block.
struct PackBlocks<'a> {
    loader: &'a Loader,
    edges: BlockEdges,
    tasks: Tasks,
    /// By local shard, frames of the other shard and the bytes of a block.
    received: &'a SpillBuffer,
    /// By local shard.
    arrivals: Vec<Mutex<Arrivals>>,
    distinct_edges: AtomicU64,
}

impl PackBlocks<'_> {
    /// The links of one block, sorted and distinct.
    fn take_links(&self, local: usize, other: usize) -> Result<Vec<Link>> {
        let shard_order = self.loader.shards.local()[local].cmp(&other);
        let mut links = Vec::new();
        let affordable =
            self.loader.budget.of(Portion::Topology) / self.loader.workers.threads() / size_of::<Link>() / 2;
        let mut collapse_at = affordable.max(FIRST_COLLAPSE);
        self.edges.take(local, other, |near_ends, far_ends| {
            links.extend(near_ends.iter().zip(far_ends).map(|(&near_end, &far)| {
                let near = near_end as u32 / 2;
                let far = far as u32;
                // A link's row is its end in the lesser shard or, within one shard, its lesser index.
                let near_is_row = shard_order.then(near.cmp(&far)) == Ordering::Less;
                let near_is_source = near_end % 2 == 0;
                let way = select_unpredictable(near_is_row == near_is_source, Way::Out, Way::In);
                select_unpredictable(near_is_row, Link::new(near, far, way), Link::new(far, near, way))
            }));
            // One pair may be most of the input, so memory must follow the distinct links and not the rows.
            if links.len() > collapse_at {
                links.sort_unstable();
                Link::collapse(&mut links);
                collapse_at = collapse_at.max(4 * links.len());
            }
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
        let Some(task) = self.tasks.next() else { return Ok(false) };
        let shards = &self.loader.shards;
        let local = task % shards.local().len();
        let shard = shards.local()[local];
        // Each shard begins with the block within itself, which is by far its largest if vertices were placed.
        let other = match shards.spread_over_nodes(task / shards.local().len()) {
            other if other == shards.spread_over_nodes(0) => shard,
            other if other == shard => shards.spread_over_nodes(0),
            other => other,
        };
        self.send_block(outbox, shard, other, self.take_links(local, other)?)?;
        self.loader.output.report_progress(PROGRESS, self.tasks.progress());
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        let local = self.loader.shards.recipient(message)?;
        let link_count: u64 = message.value()?;
        let frame = message.rest();
        let other = self.loader.shards.read_shard(message)?;
        let block = message.bytes()?;

        let mut arrivals = self.arrivals[local].lock();
        if arrivals.sizes[other] != 0 {
            return Err(Error::malformed());
        }
        arrivals.sizes[other] = block.len();
        arrivals.links += link_count;
        drop(arrivals);
        self.received.put(local as u64, frame)
    }
}
