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
    for (other, range) in block_ranges(stored)? {
        if !is_omitted(other) {
            excerpt.extend_from_slice(&stored[range]);
        }
    }
    Ok(excerpt)
}

/// The inverse of [`omit_blocks`]. `omitted` gives the block with a shard if it was left out, and otherwise nothing.
pub fn restore_blocks<B: AsRef<[u8]>>(
    excerpt: &[u8],
    mut omitted: impl FnMut(ShardId) -> Option<B>,
) -> Result<Vec<u8>, Malformed> {
    let header = Header::read(excerpt)?;
    let blocks: Vec<_> = (0..header.lengths.len() as u32).map(|other| omitted(ShardId(other))).collect();
    let omitted_bytes: usize = blocks.iter().flatten().map(|block| block.as_ref().len()).sum();
    let mut stored = Vec::with_capacity(excerpt.len() + omitted_bytes);
    let (head, mut rest) = excerpt.split_at(header.size);
    stored.extend_from_slice(head);
    for (block, length) in blocks.iter().zip(header.lengths) {
        let block = match block {
            Some(block) => block.as_ref(),
            None => rest.split_off(..length).unwrap_or_default(),
        };
        ensure(block.len() == length, "a block has another length than its shard says")?;
        stored.extend_from_slice(block);
    }
    ensure(rest.is_empty(), "an excerpt has more blocks than it should")?;
    Ok(stored)
}

/// Where a stored topology has its block with each shard.
pub fn block_ranges(stored: &[u8]) -> Result<Vec<(ShardId, Range<usize>)>, Malformed> {
    let header = Header::read(stored)?;
    let mut ranges = Vec::new();
    let mut start = header.size;
    for (other, length) in (0..).map(ShardId).zip(header.lengths) {
        ensure(length <= stored.len() - start, "a block ends after its shard")?;
        ranges.push((other, start..start + length));
        start += length;
    }
    Ok(ranges)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Topology;

    const BLOCKS: [&[u8]; 4] = [b"first", b"", b"third", b"the fourth"];

    fn is_odd(shard: ShardId) -> bool {
        shard.0 % 2 == 1
    }

    #[test]
    fn omitted_blocks_take_no_room_and_are_put_back_where_they_were() {
        let stored = Topology::encode(ShardId(2), 7, &BLOCKS);
        let excerpt = omit_blocks(&stored, is_odd).unwrap();
        assert_eq!(excerpt.len(), stored.len() - BLOCKS[3].len());
        let restored = restore_blocks(&excerpt, |shard| is_odd(shard).then_some(BLOCKS[shard.index()]));
        assert_eq!(restored.unwrap(), stored);
    }

    #[test]
    fn a_block_that_is_missing_or_of_another_length_is_refused() {
        let excerpt = omit_blocks(&Topology::encode(ShardId(2), 7, &BLOCKS), is_odd).unwrap();
        assert!(restore_blocks(&excerpt, |_| None::<&[u8]>).is_err());
        assert!(restore_blocks(&excerpt, |shard| is_odd(shard).then_some(b"another")).is_err());
    }
}
