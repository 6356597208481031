//! Finds ids among those that a hash shard already has, from a short prefix of their hashes.
//!
//! A *prefix* has a few bits more than it takes to number all the ids, so most ids have their own. But an id that the shard
//! lacks may have another's. So both sides add up the ids' *digests*, which nobody can make agree without the load's secret.

use std::hash::{BuildHasher, RandomState};

use phantom_format::graph::hash_of_key;
use phantom_runtime::prefetch;
use siphasher::sip::SipHasher13;

use super::IdTable;

/// One id in 2 to this power shares its prefix. One bit more would cost about as much as those ids do.
const SPARE_BITS: u32 = 7;

/// How many prefixes ahead of the one in hand have their buckets fetched from memory.
const LOOKAHEAD: usize = 16;

pub type Secret = [u8; 16];

pub fn draw_secret() -> Secret {
    bytemuck::cast([0, 1].map(|half| RandomState::new().hash_one(half)))
}

/// How all nodes shorten ids.
#[derive(Clone, Copy)]
pub struct Shortener {
    /// How many ids the shards have.
    pub ids: u64,
    pub secret: Secret,
}

impl Shortener {
    /// Prefixes ascend as the hashes do.
    #[inline]
    pub fn prefix(&self, hash_key: i64) -> u64 {
        ((u128::from(hash_of_key(hash_key)) * u128::from(self.ids << SPARE_BITS)) >> 64) as u64
    }

    /// There is no `string` if ids are integers.
    #[inline]
    pub fn digest(&self, hash_key: i64, string: Option<&[u8]>) -> u64 {
        SipHasher13::new_with_key(&self.secret).hash(string.unwrap_or(&hash_key.to_le_bytes()))
    }
}

/// One shard's ids in order of prefix. An id's number in that order is its *place*.
pub struct PrefixIndex {
    /// A bucket is a prefix without its spare bits.
    first_bucket: u64,
    /// By bucket, its first place.
    starts: Vec<u32>,
    /// These are by place.
    spare_bits: Vec<u8>,
    pub digests: Vec<u64>,
    pub ordinals: Vec<u32>,
}

impl PrefixIndex {
    /// With what is held while it is built.
    pub const BYTES_AN_ID: usize = 17 + size_of::<(u64, u64, u32)>();

    pub fn new(table: &IdTable, shortener: &Shortener) -> Self {
        let mut ids = Vec::with_capacity(table.len());
        table.for_each(|hash_key, string, ordinal| {
            ids.push((shortener.prefix(hash_key), shortener.digest(hash_key, string), ordinal))
        });
        ids.sort_unstable_by_key(|&(prefix, ..)| prefix);
        let first_bucket = ids.first().map_or(0, |&(prefix, ..)| prefix >> SPARE_BITS);
        let mut starts = Vec::with_capacity(ids.len() + ids.len() / 8);
        for (place, &(prefix, ..)) in (0..).zip(&ids) {
            starts.resize(((prefix >> SPARE_BITS) - first_bucket) as usize + 1, place);
        }
        starts.push(ids.len() as u32);
        Self {
            first_bucket,
            starts,
            spare_bits: ids.iter().map(|&(prefix, ..)| (prefix % (1 << SPARE_BITS)) as u8).collect(),
            digests: ids.iter().map(|&(_, digest, _)| digest).collect(),
            ordinals: ids.iter().map(|&(.., ordinal)| ordinal).collect(),
        }
    }

    /// Calls `visit` for each prefix, with the place of the id that has it, if exactly one does.
    #[inline]
    pub fn find(&self, prefixes: &[u64], mut visit: impl FnMut(Option<usize>)) {
        let bucket = |prefix: u64| (prefix >> SPARE_BITS).wrapping_sub(self.first_bucket) as usize;
        for (i, &prefix) in prefixes.iter().enumerate() {
            if let Some(&far) = prefixes.get(i + 2 * LOOKAHEAD) {
                prefetch(&self.starts, bucket(far));
                let near =
                    self.starts.get(bucket(prefixes[i + LOOKAHEAD])).map_or(0, |&start| start as usize);
                prefetch(&self.spare_bits, near);
                prefetch(&self.digests, near);
            }
            let places = match self.starts.get(bucket(prefix)..) {
                Some(&[start, end, ..]) => start as usize..end as usize,
                _ => 0..0,
            };
            let mut matches = 0;
            let mut found = 0;
            for place in places {
                let is_match = u64::from(self.spare_bits[place]) == prefix % (1 << SPARE_BITS);
                matches += usize::from(is_match);
                found += place * usize::from(is_match);
            }
            visit((matches == 1).then_some(found));
        }
    }
}
