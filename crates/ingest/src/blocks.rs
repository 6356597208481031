//! The round in which keepers pack their blocks and send each to both its shards.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_format::graph::{Link, MAX_SHARD_VERTICES, Piece, Topology, Way, pack_block};

use crate::Sink;
use crate::error::{Error, Result};
use crate::kept::Kept;
use crate::loader::{Loader, Share};
use crate::questions::Answers;
use crate::rounds::{Output, Pieces, Round, Rounds, Tasks};
use crate::stash::Stash;
use crate::wire::{Fields, Frame};

/// Stores the topology of this node's shards. Returns how many distinct edges they kept.
/// Without `indices`, the edges name their ends by index already.
pub async fn pack(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    kept: Kept,
    indices: Option<Answers<u32>>,
) -> Result<u64> {
    let (tasks, packed) = (Tasks::new(loader.shards()), loader.stash(Share::Blocks));
    let round = Blocks { loader, kept, indices, tasks, packed, edges: AtomicU64::new(0) };
    rounds.run(&round).await?;
    let Blocks { packed, edges, .. } = { round };

    let sizes = loader.drafts().iter().map(|draft| draft.lock().block_sizes.iter().sum());
    let fit = loader.allowance(Share::Topology) / sizes.max().unwrap_or(0usize).max(1);
    if fit == 0 {
        return Err(loader.out_of(Share::Topology, "the edges of one shard"));
    }
    // A few at a time, with a release between, so that not every block is held twice.
    let slots = Vec::from_iter(0..loader.owned.len());
    for slots in slots.chunks(slots.len().div_ceil(4).max(loader.workers.threads()).min(fit)) {
        loader.workers.release_memory();
        let pieces = &rounds.pieces;
        let topologies = loader.workers.map(slots, |&slot| assemble(loader, &packed, slot, pieces));
        topologies.into_iter().collect::<Result<()>>()?;
        rounds.store_pieces().await?;
    }
    Ok(edges.into_inner())
}

fn assemble(loader: &Loader, packed: &Stash, slot: usize, pieces: &Pieces) -> Result<()> {
    let draft = loader.drafts()[slot].lock();
    let (mut topology, places) = Topology::blank(draft.shard, draft.vertices, &draft.block_sizes);
    packed.take(slot as u64, |frame| {
        let place = places[frame.value::<usize>()?].clone();
        frame.bytes().map(|block| topology[place].copy_from_slice(block))
    })?;
    pieces.push(draft.shard, Piece::TOPOLOGY, topology);
    Ok(())
}

struct Blocks<'a> {
    loader: &'a Loader,
    kept: Kept,
    indices: Option<Answers<u32>>,
    tasks: Tasks,
    /// By slot, the other shard and the bytes of each of its blocks.
    packed: Stash,
    edges: AtomicU64,
}

impl Blocks<'_> {
    /// The sorted links of one block. `near` and `far` give the indices of its ends.
    fn links(
        &self,
        slot: usize,
        other: usize,
        near: impl Fn(usize) -> u32,
        far: impl Fn(usize) -> u32,
    ) -> Result<Vec<Link>> {
        let side = self.loader.owned[slot].index().cmp(&other);
        let (mut links, mut collapse_at) = (Vec::new(), 1 << 20);
        self.kept.take(slot, other, |ends, far_ends| {
            links.extend(ends.iter().zip(far_ends).map(|(&end, &far_end)| {
                let (here, there) = (near(end as usize / 2), far(far_end as usize) % MAX_SHARD_VERTICES);
                let is_row = side.then(here.cmp(&there)) == Ordering::Less;
                let way = select_unpredictable(is_row == (end % 2 == 0), Way::Out, Way::In);
                select_unpredictable(is_row, Link::new(here, there, way), Link::new(there, here, way))
            }));
            // One pair may be most of the input, so memory must follow the distinct links.
            if links.len() > collapse_at {
                links.sort_unstable();
                Link::collapse(&mut links);
                collapse_at = collapse_at.max(4 * links.len());
            }
            Ok(())
        })?;
        links.sort_unstable();
        self.edges.fetch_add(Link::collapse(&mut links), Relaxed);
        Ok(links)
    }
}

impl Round for Blocks<'_> {
    const PROGRESS: Range<f64> = 0.82..0.98;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        let loader = self.loader;
        self.tasks.next(|turn| {
            let other = loader.in_turn(turn);
            let indices =
                self.indices.as_ref().map(|it| it.far(other).map(|far| (&it.near, far))).transpose()?;
            for (slot, shard) in loader.owned.iter().map(|shard| shard.index()).enumerate() {
                let links = match &indices {
                    Some((near, far)) => self.links(slot, other, |end| near[slot][end], |end| far[end])?,
                    None => self.links(slot, other, |end| end as u32, |end| end as u32)?,
                };
                let (block, links) = (pack_block(&links), { links }.len());
                let sides = [(shard, other), (other, shard)];
                for &(to, from) in sides[usize::from(shard == other)..].iter().filter(|_| !block.is_empty()) {
                    out.send(loader.owner(to), &Frame::new((to, links, from)).bytes(&block))?;
                }
            }
            Ok(())
        })
    }

    fn consume(&self, _: usize, message: &mut Fields, _: &Pieces) -> Result<()> {
        let (shard, links): (usize, u64) = message.value()?;
        let (slot, frame) = (self.loader.slot(shard)?, message.0);
        let (other, block): (usize, _) = (message.value()?, message.bytes()?);
        let mut draft = self.loader.drafts()[slot].lock();
        *draft.block_sizes.get_mut(other).filter(|size| **size == 0).ok_or_else(Error::garbled)? =
            block.len();
        draft.links += links;
        drop(draft);
        self.packed.put(slot as u64, frame)
    }
}
