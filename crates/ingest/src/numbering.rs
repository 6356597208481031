//! The vertices' final numbers, and the pieces that record them.
//!
//! A vertex's *location* is its place in the list of all vertices, shard after shard. It takes fewer bits than a shard
//! and an index do.

use phantom_bsp::Result;
use phantom_format::graph::{Piece, encode_keys};

use crate::string_ids::StringIds;

/// With this many buckets for each shard, few locations lie beyond the shard in which their bucket begins.
const BUCKETS_A_SHARD: u64 = 64;

#[derive(Clone)]
pub struct Numbering {
    /// Each shard's first location, and then the number of vertices.
    starts: Vec<i64>,
    /// By the high bits of a location, the first shard that it may be in.
    first_shards: Vec<u32>,
    low_bits: u32,
}

impl Numbering {
    /// For shards of these `sizes`.
    pub fn new(sizes: &[usize]) -> Self {
        let mut starts = vec![0];
        for &size in sizes {
            starts.push(starts[starts.len() - 1] + size as i64);
        }
        let vertices = starts[sizes.len()];
        let low_bits = (vertices as u64 / (BUCKETS_A_SHARD * sizes.len() as u64)).max(1).ilog2();
        let first_shard =
            |bucket: i64| starts.partition_point(|&start| start <= bucket << low_bits) as u32 - 1;
        let first_shards = (0..=vertices >> low_bits).map(first_shard).collect();
        Self { starts, first_shards, low_bits }
    }

    pub fn vertices(&self) -> i64 {
        self.starts[self.starts.len() - 1]
    }

    /// How many vertices a shard has.
    pub fn size(&self, shard: usize) -> usize {
        (self.starts[shard + 1] - self.starts[shard]) as usize
    }

    #[inline]
    pub fn location(&self, shard: usize, index: u32) -> i64 {
        self.starts[shard] + i64::from(index)
    }

    #[inline]
    pub fn shard_at(&self, location: i64) -> usize {
        let mut shard = self.first_shards[(location >> self.low_bits) as usize] as usize;
        while location >= self.starts[shard + 1] {
            shard += 1;
        }
        shard
    }

    /// Whether locations need more than 32 bits.
    #[inline]
    pub fn is_wide(&self) -> bool {
        self.vertices() > u32::MAX.into()
    }

    /// The shard and the index of a location with these bits. The `high` ones count only if it is wide.
    #[inline]
    pub fn locate(&self, high: u32, low: u32) -> (u32, u32) {
        let location = i64::from(high * u32::from(self.is_wide())) << u32::BITS | i64::from(low);
        let shard = self.shard_at(location);
        (shard as u32, self.index_in(shard, location))
    }

    /// The index of a location in the `shard` that it lies in.
    #[inline]
    pub fn index_in(&self, shard: usize, location: i64) -> u32 {
        (location - self.starts[shard]) as u32
    }
}

/// The pieces that list a shard's `keys`, which are in order of index, and their string ids.
pub fn encode_ids(
    shard: usize,
    keys: &[i64],
    string_ids: Option<&StringIds>,
) -> Result<[(Piece, Vec<u8>); 2]> {
    let ids = string_ids.map(|string_ids| string_ids.take_column(shard, keys)).transpose()?;
    Ok([(Piece::KEYS, encode_keys(keys)), (Piece::IDS, ids.map_or_else(Vec::new, |ids| ids.encode()))])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_location_leads_back_to_its_shard_and_index() {
        for sizes in [&[0, 1, 0, 0, 3, 0][..], &[40_000, 1, 0, 2, 70_001, 0], &[1024; 4]] {
            let numbering = Numbering::new(sizes);
            for (shard, &size) in sizes.iter().enumerate() {
                for index in 0..size as u32 {
                    let location = numbering.location(shard, index);
                    assert_eq!(
                        (numbering.shard_at(location), numbering.index_in(shard, location)),
                        (shard, index)
                    );
                }
            }
        }
    }
}
