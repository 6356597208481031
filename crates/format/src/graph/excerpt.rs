//! A stored topology without some of its blocks, for a reader that has them already.
//!
//! The block between two shards is stored in both. A node that fetches both shards needs it only once, and a node that
//! fetches every shard thus needs only half of their bytes.

use std::ops::Range;

use crate::graph::codec::{Malformed, ensure};
use crate::graph::shard::ShardId;
use crate::graph::topology::Header;

/// The stored topology, less its blocks with the shards for which `is_omitted` holds.
pub fn omit_blocks(stored: &[u8], is_omitted: impl Fn(ShardId) -> bool) -> Result<Vec<u8>, Malformed> {
    let header = Header::read(stored)?;
    let mut excerpt = stored[..header.size].to_vec();
    for (other, range) in block_ranges(stored, |_| false)? {
        if !is_omitted(other) {
            excerpt.extend_from_slice(&stored[range]);
        }
    }
    Ok(excerpt)
}

/// Where an excerpt has each block that is not omitted. A stored topology is an excerpt with none omitted.
pub fn block_ranges(
    excerpt: &[u8],
    is_omitted: impl Fn(ShardId) -> bool,
) -> Result<Vec<(ShardId, Range<usize>)>, Malformed> {
    let header = Header::read(excerpt)?;
    let mut ranges = Vec::new();
    let mut start = header.size;
    for (other, length) in (0..).map(ShardId).zip(header.lengths).filter(|&(other, _)| !is_omitted(other)) {
        ensure(length <= excerpt.len() - start, "a block ends after its shard")?;
        ranges.push((other, start..start + length));
        start += length;
    }
    Ok(ranges)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::graph::{Link, Topology, Way, pack_block};

    /// The block with each of four shards, which has as many links as that shard's number.
    fn blocks() -> Vec<Bytes> {
        let block = |links| Vec::from_iter((0..links).map(|row| Link::new(row, 5, Way::Both)));
        (0..4).map(|links| pack_block(&block(links)).into()).collect()
    }

    fn is_odd(shard: ShardId) -> bool {
        shard.0 % 2 == 1
    }

    fn links(topology: &Topology) -> Vec<(u32, u32, u32)> {
        let mut links = Vec::new();
        (0..4).for_each(|other| {
            topology.links(ShardId(other), |here, there, _| links.push((other, here, there)))
        });
        links
    }

    #[test]
    fn omitted_blocks_take_no_room_and_are_read_as_if_they_were_in_place() {
        let blocks = blocks();
        let stored = Topology::encode(ShardId(2), 7, &blocks);
        let excerpt = omit_blocks(&stored, is_odd).unwrap();
        assert_eq!(excerpt.len(), stored.len() - blocks[1].len() - blocks[3].len());
        let omitted = |shard| is_odd(shard).then(|| blocks[shard.index()].clone());
        let restored = Topology::decode_excerpt(excerpt.into(), omitted).unwrap();
        assert_eq!(links(&restored), links(&Topology::decode(stored.into()).unwrap()));
    }

    #[test]
    fn a_block_that_is_missing_or_of_another_length_is_refused() {
        let blocks = blocks();
        let excerpt = Bytes::from(omit_blocks(&Topology::encode(ShardId(2), 7, &blocks), is_odd).unwrap());
        assert!(Topology::decode_excerpt(excerpt.clone(), |_| None).is_err());
        assert!(Topology::decode_excerpt(excerpt, |shard| is_odd(shard).then(|| blocks[0].clone())).is_err());
    }
}
