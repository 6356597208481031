//! Shards, and which one a key hashes to.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The bits of a vertex's index. Two indices and a direction then fit in one unaligned 64-bit load.
pub(crate) const INDEX_BITS: u32 = 27;

/// The most vertices that one shard can hold.
pub const MAX_SHARD_VERTICES: u32 = 1 << INDEX_BITS;

/// One of a snapshot's shards, numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

impl ShardId {
    /// The shard's position in a list of all shards.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A key's *hash shard*: the shard that a load puts it in, unless placement finds a better one.
#[inline]
pub fn shard_of(key: i64, shards: u32) -> ShardId {
    ShardId((((hash_of_key(key) >> 32) * u64::from(shards)) >> 32) as u32)
}

const MULTIPLIER: u64 = 0xd6e8_feb8_6659_fd93;
/// What undoes a multiplication by that.
const INVERSE: u64 = 0xcfee_444d_8b59_a89b;

/// Each hash shard has one range of these hashes. No two keys have the same.
#[inline]
pub fn hash_of_key(key: i64) -> u64 {
    let mix = |hash: u64| (hash ^ (hash >> 32)).wrapping_mul(MULTIPLIER);
    mix(mix(key as u64))
}

/// The inverse of [`hash_of_key`].
#[inline]
pub fn key_of_hash(hash: u64) -> i64 {
    let fold = |hash: u64| hash ^ (hash >> 32);
    fold(fold(hash.wrapping_mul(INVERSE)).wrapping_mul(INVERSE)) as i64
}
