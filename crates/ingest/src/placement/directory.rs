//! Where vertices have migrated to. Each hash shard knows this of its own keys, and answers for them.
//!
//! The directory lasts only as long as the load. A snapshot records its placement in its shards' lists of keys.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Frame, FrameReader, Outbox, Result, Sums};
use phantom_format::graph::MAX_SHARD_VERTICES;

use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// A shard and an index in it as one number, so that a frame can pack a list of them.
#[inline]
pub(super) fn location(shard: usize, index: u32) -> i64 {
    shard as i64 * i64::from(MAX_SHARD_VERTICES) + i64::from(index)
}

/// The inverse of [`location`].
#[inline]
pub(super) fn shard_and_index(location: i64) -> (usize, i64) {
    let shard = location as u64 / u64::from(MAX_SHARD_VERTICES);
    let index = location as u64 % u64::from(MAX_SHARD_VERTICES);
    (shard as usize, index as i64)
}

/// This node's part of the directory.
pub struct Directory<'a> {
    loader: &'a Loader,
    /// The vertices whose hash shards are on this node.
    hashed: Vertices<'a>,
    /// The [`location`] of each, by local shard and ordinal.
    locations: Vec<Vec<i64>>,
}

impl<'a> Directory<'a> {
    pub(super) fn new(loader: &'a Loader, hashed: Vertices<'a>, locations: Vec<Vec<i64>>) -> Self {
        Self { loader, hashed, locations }
    }

    /// Frees the keys, after which nothing can be looked up.
    pub(super) fn into_locations(self) -> Vec<Vec<i64>> {
        self.locations
    }

    /// The shards of some keys that hash to one local shard. A vertex that no edge names stays in its hash shard.
    pub fn shards_of(&self, local: usize, keys: &[i64]) -> Vec<u32> {
        let shard_of = |ordinal: Option<u32>| match ordinal {
            Some(ordinal) => shard_and_index(self.locations[local][ordinal as usize]).0 as u32,
            None => self.loader.shards.local()[local] as u32,
        };
        self.hashed.table(local).find(keys).map(shard_of).collect()
    }

    /// The shards of any keys, in two rounds. Returns `None`, on all nodes, if no node had any to look up.
    pub async fn look_up(&self, rounds: &mut Rounds, keys: &[i64]) -> Result<Option<Vec<u32>>> {
        let shards = &self.loader.shards;
        let hash_shards = Vec::from_iter(keys.iter().map(|&key| self.loader.hash_shard(key) as u32));
        let by_hash_shard = Buckets::new(shards.count(), &hash_shards, 0usize..);
        let to_ask =
            Vec::from_iter(shards.all_in_turn().filter(|&shard| !by_hash_shard.get(shard).is_empty()));

        let replies = Mutex::new(Vec::new());
        let ask = |task: usize, outbox: &Outbox| {
            let wanted = by_hash_shard.get(to_ask[task]).iter().map(|&i| keys[i]);
            shards.send(outbox, to_ask[task], |frame| frame.numbers(wanted))
        };
        let prepare_reply = |from, request: &mut FrameReader| {
            let local = shards.recipient(request)?;
            let found = self.shards_of(local, &request.numbers()?);
            replies.lock().push((from, Frame::new(shards.local()[local]).numbers(found.into_iter())));
            Ok(())
        };
        let Sums(all_keys) =
            rounds.exchange(to_ask.len(), Sums(vec![keys.len() as u64]), ask, prepare_reply).await?;
        if all_keys == [0] {
            return Ok(None);
        }

        let replies = replies.into_inner();
        let found = Vec::from_iter(hash_shards.into_iter().map(AtomicU32::new));
        let reply = |task: usize, outbox: &Outbox| {
            let (to, frame) = &replies[task];
            outbox.send(*to, frame)
        };
        let take_reply = |_, reply: &mut FrameReader| {
            let asked = by_hash_shard.get(shards.read_shard(reply)?);
            for (&i, shard) in asked.iter().zip(reply.numbers()?) {
                found[i].store(shard as u32, Relaxed);
            }
            Ok(())
        };
        rounds.exchange(replies.len(), (), reply, take_reply).await?;
        Ok(Some(found.into_iter().map(AtomicU32::into_inner).collect()))
    }
}
