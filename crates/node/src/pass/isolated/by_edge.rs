//! Marks the ends of all passing edges.

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_format::columns::Bitmap;
use phantom_format::graph::ShardId;
use phantom_layout::EdgeOrder;
use phantom_protocol::Fault;

use crate::row_reader::RowReader;
use crate::row_totals::FarEnds;
use crate::shuffle::fault_of;

/// For each local shard, the vertices at which an edge has its bit set in `kept`, and has its other end among the `far_ends`. Either may
/// be absent, and then stands for all. Every member must call it.
pub async fn joined(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    order: &EdgeOrder,
    kept: Option<&[u64]>,
    far_ends: Option<&[Bitmap]>,
) -> Result<Vec<Bitmap>, Fault> {
    let RowReader { node, graph, routes, .. } = reader;
    let size_of = |shard: ShardId| graph.snapshot.shards[shard.index()].0 as usize;
    let blank = |shard: ShardId| vec![0u64; size_of(shard).div_ceil(64)];
    let mark = |words: &mut [u64], index: u32, is_joined: bool| {
        words[index as usize / 64] |= u64::from(is_joined) << (index % 64);
    };
    let shards = Vec::from_iter((0..graph.snapshot.shards.len() as u32).map(ShardId));
    let own = || routes.iter().map(|route| ShardId(route.shard));
    let Some(far_ends) = far_ends else {
        return Ok(node.workers.map(own().enumerate(), |(local_shard, shard)| {
            let mut words = blank(shard);
            for &other in &shards {
                order.for_kept_links(local_shard, other, kept, |here, there, is_kept| {
                    mark(&mut words, here, is_kept);
                    if other == shard {
                        mark(&mut words, there, is_kept);
                    }
                });
            }
            Bitmap::from_words(words, size_of(shard))
        }));
    };

    // Only its own node knows whether an end counts, so that node tells the other end's.
    let tell = |task: usize, outbox: &Outbox| {
        let other = shards[task];
        let mut words = blank(other);
        for ((local_shard, shard), counting) in own().enumerate().zip(far_ends) {
            let counting = counting.words();
            let counts = |index: u32| counting[index as usize / 64] >> (index % 64) & 1 == 1;
            order.for_kept_links(local_shard, other, kept, |here, there, is_kept| {
                mark(&mut words, there, is_kept & counts(here));
                if other == shard {
                    mark(&mut words, here, is_kept & counts(there));
                }
            });
        }
        let gaps = FarEnds::marked(other, words, size_of(other)).gaps();
        outbox.send(graph.peers.ranks[other.index()] as usize, &Frame::new(other.0).numbers(gaps.into_iter()))
    };
    let joined = Vec::from_iter(own().map(|shard| Mutex::new(blank(shard))));
    let hear = |_, message: &mut FrameReader| {
        let local_shard = reader.local_shard(message.value()?).ok_or_else(Error::malformed)?;
        let indices = FarEnds::read_indices(message)?;
        let mut words = joined[local_shard].lock();
        indices.into_iter().for_each(|index| mark(&mut words, index, true));
        Ok(())
    };
    rounds.exchange(shards.len(), (), tell, hear).await.map_err(fault_of)?;
    Ok(own()
        .zip(joined)
        .map(|(shard, words)| Bitmap::from_words(words.into_inner(), size_of(shard)))
        .collect())
}
