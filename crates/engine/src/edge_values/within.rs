//! Which edges have both ends in the job's graph, for a program that lists edges by their blocks and not from the layout.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_format::columns::Bitmap;
use phantom_format::graph::ShardId;
use phantom_layout::EdgeOrder;

use crate::bits::Bits;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::Or;
use crate::post::{Letter, Post};

/// Letters are dealt to so many lists, which are sent side by side.
const LISTS: usize = 8;

impl Engine {
    /// A bit for each edge, which is set if an end of it is not among some vertices. It is a barrier within a superstep.
    pub(crate) async fn edges_leaving(&mut self, vertices: &Bits, order: &EdgeOrder) -> Result<Bitmap> {
        let context = &*self.context;
        let numbering = &context.layout.numbering;
        let words = Vec::from_iter((0..order.edges() / 64 + 2).map(|_| AtomicU64::new(0)));
        let insert = |first: usize, bits: u64| {
            let wide = u128::from(bits) << (first % 64);
            words[first / 64].fetch_or(wide as u64, Relaxed);
            words[first / 64 + 1].fetch_or((wide >> 64) as u64, Relaxed);
        };
        let of_shards =
            context.workers.map(order.topologies().iter().enumerate(), |(local_shard, topology)| {
                let own = topology.shard();
                let is_outside =
                    |index: u32| !vertices.contains(numbering.master(local_shard, index as usize));
                let mut letters = Vec::new();
                for other in (0..topology.shards()).map(ShardId) {
                    let block = order.block(local_shard, other);
                    let mut leaving = vec![0u64; block.len().div_ceil(64)];
                    order.for_block(local_shard, other, |edge| {
                        let offset = edge.number as usize - block.start;
                        let leaves = is_outside(edge.here) || other == own && is_outside(edge.there);
                        leaving[offset / 64] |= u64::from(leaves) << (offset % 64);
                    });
                    let (peer, slot) = numbering.locate_shard(other);
                    for (offset, bits) in (0..).step_by(64).zip(leaving).filter(|&(_, bits)| bits != 0) {
                        insert(block.start + offset, bits);
                        let value = [own.0.into(), offset as u64, bits];
                        let letter = Letter { peer: peer as u32, slot: slot as u32, value };
                        letters.extend((peer != numbering.rank()).then_some(letter));
                    }
                }
                letters
            });
        let mut lists = vec![Vec::new(); LISTS];
        of_shards.into_iter().enumerate().for_each(|(shard, letters)| lists[shard % LISTS].extend(letters));
        context.workers.map(&mut lists, |list| list.sort_by_key(|letter| (letter.peer, letter.slot)));
        let post = Post::new(lists);
        self.channel.exchange::<Or<u8>>(&post, &[]).await?;
        for Letter { slot, value: [other, offset, bits], .. } in post.into_arrived().into_iter().flatten() {
            insert(order.block(slot as usize, ShardId(other as u32)).start + offset as usize, bits);
        }
        Ok(Bitmap::from_words(words.into_iter().map(AtomicU64::into_inner).collect(), order.edges()))
    }
}
