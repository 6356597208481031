//! Packs the blocks, and joins them into topologies.
//!
//! In one round, each holder sorts and packs its blocks and sends each to both of its shards, so that the two store the
//! same bytes. Every shard then joins the blocks that it was sent.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Error, FrameReader, Host, Outbox, Result, Round, SpillBuffer, Tasks};
use phantom_format::graph::{Link, Piece, ShardId, Topology, pack_block};

use super::chunks::RowChunks;
use super::edges::BlockEdges;
use super::shuffle::Held;
use crate::budget::Portion;
use crate::inherit::Inherited;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::origins::{OpenOrigins, OriginPieces};

const PROGRESS: Range<f64> = 0.7..0.75;

/// What a node has packed and stored.
pub struct Packed {
    /// How many distinct edges the blocks that it held have.
    pub distinct_edges: u64,
    /// By local shard, how many links its topology has.
    pub links: Vec<u64>,
    /// For every shard, how many ends it has of the rows that this node has stored.
    pub row_ends: Vec<u64>,
}

/// The packed blocks that have come to one shard.
#[derive(Clone)]
struct Arrivals {
    /// By the other shard.
    sizes: Vec<usize>,
    links: u64,
}

/// Stores the topology of this node's shards, and their edge columns. What it returns counts the `inherited` segments too.
pub async fn store(
    loader: &Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    held: Held<'_>,
    origins: &OriginPieces<'_>,
    inherited: Option<&Inherited<'_>>,
) -> Result<Packed> {
    let received = loader.budget.spill_buffer(Portion::Blocks);
    let nothing = Arrivals { sizes: vec![0; loader.shards.count()], links: 0 };
    let mut row_ends = match &held {
        Held::Edges(_) => vec![0; loader.shards.count()],
        Held::Rows(rows) => rows.ends_by_shard(loader),
    };
    if let (Held::Rows(_), Some(inherited)) = (&held, inherited) {
        row_ends.iter_mut().zip(&inherited.row_ends).for_each(|(ends, more)| *ends += more);
    }
    let round = PackBlocks {
        loader,
        origins,
        work: match held {
            Held::Edges(edges) => {
                let tasks = Tasks::new(edges.groups() * loader.local_shards());
                Work::Edges(edges.into(), tasks)
            }
            Held::Rows(rows) => Work::Rows(RowChunks::new(loader, rows, origins).into()),
        },
        received: &received,
        arrivals: (0..loader.local_shards()).map(|_| Mutex::new(nothing.clone())).collect(),
        distinct_edges: AtomicU64::new(0),
    };
    rounds.run(&round).await?;
    let PackBlocks { work, arrivals, distinct_edges, .. } = round;
    match work {
        Work::Edges(edges, _) => drop(edges),
        Work::Rows(chunks) => chunks.finish().await?,
    }
    let arrivals = Vec::from_iter(arrivals.into_iter().map(Mutex::into_inner));
    let merged = store_topologies(loader, numbering, &received, &arrivals, inherited).await?;
    if inherited.is_some() {
        let links = merged.iter().map(|&[links, _]| links).collect();
        return Ok(Packed { distinct_edges: merged.iter().map(|&[_, edges]| edges).sum(), links, row_ends });
    }
    let links = arrivals.iter().map(|arrivals| arrivals.links).collect();
    Ok(Packed { distinct_edges: distinct_edges.into_inner(), links, row_ends })
}

/// Returns what [merging](Inherited::merge) has counted, if there is anything to merge with.
async fn store_topologies(
    loader: &Loader,
    numbering: &Numbering,
    received: &SpillBuffer,
    arrivals: &[Arrivals],
    inherited: Option<&Inherited<'_>>,
) -> Result<Vec<[u64; 2]>> {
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
        Ok((local, topology))
    };
    // Joining copies the blocks. Doing a quarter of the shards at a time keeps most blocks from being held twice.
    let at_once = loader.local_shards().div_ceil(4).max(loader.workers.threads()).min(affordable);
    let mut merged = Vec::new();
    for some in Vec::from_iter(0..loader.local_shards()).chunks(at_once) {
        loader.workers.release_memory_if_much();
        let joined = loader.workers.map(some, join_blocks).into_iter().collect::<Result<Vec<_>>>()?;
        if let Some(inherited) = inherited {
            merged.extend(inherited.merge(numbering, joined).await?);
            continue;
        }
        for (local, topology) in joined {
            loader.output.push(ShardId(loader.shards.local()[local] as u32), Piece::TOPOLOGY, topology);
        }
        loader.output.flush().await?;
    }
    Ok(merged)
}

enum Work<'a> {
    /// A task packs one group of blocks.
    Edges(Box<BlockEdges<'a>>, Tasks),
    /// A block is packed when its rows have been stored.
    Rows(Box<RowChunks<'a>>),
}

struct PackBlocks<'a> {
    loader: &'a Loader,
    work: Work<'a>,
    origins: &'a OriginPieces<'a>,
    /// By local shard, frames of the other shard and the bytes of a block.
    received: &'a SpillBuffer,
    /// By local shard.
    arrivals: Vec<Mutex<Arrivals>>,
    distinct_edges: AtomicU64,
}

impl PackBlocks<'_> {
    /// Packs the sorted links between `shard` and `other`, and sends them to both.
    fn send_block(&self, outbox: &Outbox, shard: usize, other: usize, mut links: Vec<Link>) -> Result<()> {
        if links.is_empty() {
            return Ok(());
        }
        self.distinct_edges.fetch_add(Link::collapse(&mut links, other == shard), Relaxed);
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
        let shards = &self.loader.shards;
        let (edges, tasks) = match &self.work {
            Work::Edges(edges, tasks) => (edges, tasks),
            Work::Rows(chunks) => {
                self.loader.output.report_progress(PROGRESS, chunks.progress());
                return chunks.advance(|local, other, links| {
                    self.send_block(outbox, shards.local()[local], other, links)
                });
            }
        };
        let Some(task) = tasks.next() else { return Ok(false) };
        let local = task % shards.local().len();
        let shard = shards.local()[local];
        let group = edges.group_at(shard, task / shards.local().len());
        let mut open = OpenOrigins::default();
        edges.take(local, group, |other, links, origins| {
            self.origins.add_block(&mut open, [local, other], &links, &origins);
            self.send_block(outbox, shard, other, links)
        })?;
        self.origins.store(local, &mut open);
        self.loader.output.report_progress(PROGRESS, tasks.progress());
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
