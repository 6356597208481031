//! A stretch of a block that can be read by itself.
//!
//! A block can only be decoded from its start, and after placement a shard's block with itself holds most of its
//! edges. Checking a block reads all of it anyway, so the check notes where reading can resume. Threads can then share
//! one block, and know beforehand how much each piece holds.

use bytes::Bytes;

use crate::graph::block::{GROUP, Link, Way, pack_block};
use crate::graph::codec::{Malformed, Reader, ensure};
use crate::graph::cursor::{Cursor, LinkBatch};

/// The most links in a segment of a stored block.
const LINKS: usize = 512 * GROUP;

/// Consecutive links of a block that has been checked. It shares the block's bytes.
#[derive(Clone, Debug)]
pub struct Segment {
    /// From its first group to the end of the block.
    groups: Bytes,
    /// The row and the column of the link before its first.
    previous: (u32, u32),
    links: usize,
    is_transposed: bool,
}

impl Segment {
    /// Packs links that are sorted and [collapsed](Link::collapse).
    pub fn pack(links: &[Link]) -> Self {
        let block = Bytes::from(pack_block(links));
        let (cursor, _) = Cursor::at_start(&block).expect("it was just packed");
        Self {
            groups: block.slice_ref(cursor.reader.rest),
            previous: cursor.previous,
            links: links.len(),
            is_transposed: false,
        }
    }

    /// Cuts a block into segments. It must decode, and its rows and columns must be below these bounds.
    pub(crate) fn split(block: &Bytes, rows: u32, columns: u32) -> Result<Vec<Self>, Malformed> {
        let (mut cursor, mut left) = Cursor::at_start(block)?;
        let mut segments = Vec::new();
        while left > 0 {
            let groups = block.slice_ref(cursor.reader.rest);
            let previous = cursor.previous;
            let links = left.min(LINKS);
            let mut in_range = true;
            cursor.advance(links, false, |batch| {
                let largest = |indices: &[u32]| indices.iter().fold(0, |largest, &index| index.max(largest));
                in_range &= largest(batch.rows) < rows && largest(batch.columns) < columns;
            })?;
            ensure(in_range, "a link names a vertex that its shard does not have")?;
            segments.push(Self { groups, previous, links, is_transposed: false });
            left -= links;
        }
        cursor.reader.finish().map(|()| segments)
    }

    /// The same links in the same order, each seen from its other end.
    pub fn transposed(self) -> Self {
        Self { is_transposed: !self.is_transposed, ..self }
    }

    /// The same with fewer edges. `kept` has a bit for each from the `first` on, in the order of their rows. A link is also
    /// left out unless its row is in one set and its column in another, where those are given.
    pub fn keeping(&self, kept: &[u64], first: usize, mut ends: [Option<&[u64]>; 2]) -> Self {
        if self.is_transposed {
            ends.reverse();
        }
        let bit =
            |bits: &[u64], number: usize| bits.get(number / 64).map_or(0, |word| word >> (number % 64) & 1);
        let is_in = |set: Option<&[u64]>, index: u32| set.map_or(1, |set| bit(set, index as usize));
        let mut links = Vec::with_capacity(self.links);
        let mut edge = first;
        Self { is_transposed: false, ..self.clone() }.visit(|batch| {
            // Which links stay is too random for a branch, so each is written and only those are counted.
            let mut within = [(0, 0); LinkBatch::MAX];
            let mut len = 0;
            let mut edges = 0;
            for (((&row, &column), &way), link) in
                batch.rows.iter().zip(batch.columns).zip(batch.ways).zip(0u16..)
            {
                within[len % LinkBatch::MAX] = (link, edges);
                len += (is_in(ends[0], row) & is_in(ends[1], column)) as usize;
                edges += 1 + u16::from(way == Way::Both as u32);
            }
            let mut passing = [Link::default(); LinkBatch::MAX];
            let mut count = 0;
            for &(link, earlier) in &within[..len] {
                let link = usize::from(link);
                let edge = edge + usize::from(earlier);
                let way = batch.ways[link];
                let ways = (bit(kept, edge) | bit(kept, edge + (way & 1) as usize) << 1) & u64::from(way);
                passing[count % LinkBatch::MAX] =
                    Link::new(batch.rows[link], batch.columns[link], Way::from_bits(ways));
                count += usize::from(ways != 0);
            }
            links.extend_from_slice(&passing[..count]);
            edge += usize::from(edges);
        });
        Self { is_transposed: self.is_transposed, ..Self::pack(&links) }
    }

    /// The number of links.
    pub fn links(&self) -> usize {
        self.links
    }

    /// Calls `visit` with all of its links, in order.
    #[inline]
    pub fn visit(&self, visit: impl FnMut(LinkBatch)) {
        let mut cursor = Cursor { reader: Reader::new(&self.groups), previous: self.previous };
        cursor.advance(self.links, self.is_transposed, visit).expect("a segment is checked when it is made");
    }
}
