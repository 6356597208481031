//! The order in which one hash shard's integer keys are listed, by that shard and by each node that has some as ghosts.
//!
//! Sorted keys take 20 bits fewer each. And the ranks that come back then ascend too, so they take a few bits in place of 22.
//! Each side chooses by the keys that it has. If two choose differently, that costs only bytes.

use phantom_bsp::{Frame, FrameReader, Result};
use phantom_format::graph::{hash_of_key, key_of_hash};
use serde::{Deserialize, Serialize};

/// Keys that need no more bits than this, beyond those that number them, are short enough as they are.
const SHORT_BITS: u32 = 8;

const SIGN: u64 = 1 << 63;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum KeyOrder {
    ByKey,
    /// For keys that lie further apart than their hashes do, which share the bits that chose their shard. And for keys that
    /// are longer than the prefixes by which a vertex table lets them be looked up.
    ByHash,
}

impl KeyOrder {
    /// For some `keys` of one of so many `shards`, where about so many ids are `listed` in the vertex table.
    pub fn of(keys: impl Iterator<Item = i64>, shards: usize, listed: u64) -> Self {
        let add =
            |(least, most, count): (i64, i64, u64), key: i64| (least.min(key), most.max(key), count + 1);
        let (least, most, count) = keys.fold((i64::MAX, i64::MIN, 0), add);
        let may_be_listed = 2 * listed >= count * shards as u64;
        let span = most.abs_diff(least);
        if span > u64::MAX / shards as u64 || may_be_listed && span >> SHORT_BITS > listed {
            Self::ByHash
        } else {
            Self::ByKey
        }
    }

    /// The word by which a key is sorted.
    #[inline]
    pub fn word(self, key: i64) -> u64 {
        match self {
            Self::ByKey => key as u64 ^ SIGN,
            Self::ByHash => hash_of_key(key),
        }
    }

    /// Adds some keys to a frame, as their ascending `words`.
    pub fn write(self, frame: Frame, words: &[u64]) -> Frame {
        frame.value(self).ascending(words)
    }

    /// Reads those keys.
    pub fn read(frame: &mut FrameReader) -> Result<Vec<i64>> {
        Ok(match frame.value()? {
            Self::ByKey => frame.ascending()?.map(|word| (word ^ SIGN) as i64).collect(),
            Self::ByHash => frame.ascending()?.map(key_of_hash).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use phantom_format::graph::shard_of;

    use super::*;

    #[test]
    fn a_shards_keys_come_back_and_take_few_bits_whether_they_are_dense_or_wide() {
        const SHARDS: usize = 256;
        for (spread, most_bits) in [(1, 11), (0x9e37_79b9_7f4a_7c15_u64 as i64, 47)] {
            let all = (-500_000..500_000i64).map(|number| number.wrapping_mul(spread));
            let mut keys = Vec::from_iter(all.filter(|&key| shard_of(key, SHARDS as u32).0 == 200));
            let order = KeyOrder::of(keys.iter().copied(), SHARDS, 0);
            keys.sort_by_key(|&key| order.word(key));
            let frame =
                order.write(Frame::default(), &Vec::from_iter(keys.iter().map(|&key| order.word(key))));
            assert!(KeyOrder::read(&mut FrameReader::new(&frame)).unwrap() == keys);
            assert!(8 * frame.len() < most_bits * keys.len());
        }
    }
}
