//! Giving every node the whole of a small level.

use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};

use super::level::{Block, Head, Level, Link};
use super::talk::Coarsening;
use crate::error::Result;
use crate::merge::Or;

/// The memory that is set aside on each node for a replicated level and its successors.
pub(super) const BYTES: u64 = 4 << 20;

/// What those take at most, for each block and each link of the first.
const BYTES_A_BLOCK: u64 = 256;
const BYTES_A_LINK: u64 = 3 * size_of::<Link>() as u64;

impl Level {
    /// Whether it would fit in the memory that every node sets aside. That does not depend on the cluster or on its memory.
    pub fn is_small(&self) -> bool {
        self.linked_blocks * BYTES_A_BLOCK + self.links * BYTES_A_LINK <= BYTES
    }
}

/// A block as it travels. Its links follow those of the block before it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Record {
    head: Head,
    group: Block,
    links: u64,
}

impl Coarsening<'_> {
    /// Numbers the blocks in the order of their nodes, and gives all of them to every node.
    pub(super) async fn replicate(&mut self, part: Level, groups: Vec<Block>) -> Result<(Level, Vec<Block>)> {
        let nodes = self.context.layout.numbering.nodes();
        let here = [part.len(), part.indices().map(|index| part.links(index).len()).sum()];
        let counts = self.concatenate([here].into_iter(), self.rank, nodes).await?;
        let mut starts = vec![[0, 0]];
        for (rank, [blocks, links]) in counts.into_iter().enumerate() {
            starts.push([starts[rank][0] + blocks, starts[rank][1] + links]);
        }
        let renumber = |block: Block| Block::new(0, starts[block.rank()][0] + block.index());

        let record = |index: usize| Record {
            head: part.heads[index],
            group: renumber(groups[index]),
            links: part.links(index).len() as u64,
        };
        let [first_block, first_link] = starts[self.rank];
        let [blocks, links] = starts[nodes];
        let records = self.concatenate(part.indices().map(record), first_block, blocks).await?;
        let own_links = part.indices().flat_map(|index| part.links(index));
        let own_links = own_links.map(|&link| Link { to: renumber(link.to), ..link });
        let links = self.concatenate(own_links, first_link, links).await?;

        for place in self.places.iter().filter(|place| Block(place.load(Relaxed)) != Block::NONE) {
            place.store(renumber(Block(place.load(Relaxed))).0, Relaxed);
        }
        self.rank = 0;
        self.is_whole = true;
        let mut whole = Level {
            is_replicated: true,
            heads: records.iter().map(|record| record.head).collect(),
            linked_blocks: part.linked_blocks,
            links: part.links,
            ..Level::blank(0, blocks)
        };
        whole.add_rows(links, records.iter().map(|record| record.links as u32).enumerate());
        Ok((whole, records.iter().map(|record| record.group).collect()))
    }

    /// A list of `len` items, of which this node has those from `first` on.
    async fn concatenate<T: Pod>(
        &mut self,
        own: impl Iterator<Item = T>,
        first: usize,
        len: usize,
    ) -> Result<Vec<T>> {
        let mut list = vec![T::zeroed(); len];
        list[first..].iter_mut().zip(own).for_each(|(place, item)| *place = item);
        let whole = self.channel.reduce::<Or<u64>>(bytemuck::cast_slice(&list)).await?;
        bytemuck::cast_slice_mut(&mut list).copy_from_slice(&whole);
        Ok(list)
    }
}
