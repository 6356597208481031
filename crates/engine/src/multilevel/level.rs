//! One node's share of a weighted, undirected graph of blocks.

use std::collections::HashMap;

use bytemuck::{Pod, Zeroable};
use foldhash::fast::FixedState;
use phantom_layout::{Address, Numbering};
use phantom_runtime::prefetch;

/// Names a block of one level: its node, and its index there. It differs from one layout to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Block(pub u64);

impl Block {
    /// No block at all.
    pub const NONE: Self = Self(u64::MAX);

    #[inline]
    pub(super) fn new(rank: usize, index: usize) -> Self {
        Self((rank as u64) << 32 | index as u64)
    }

    /// That of a vertex, in the first level.
    #[inline]
    pub(super) fn at(numbering: &Numbering, address: Address) -> Self {
        let (rank, master) = numbering.locate(address);
        Self::new(rank, master)
    }

    #[inline]
    pub(super) fn rank(self) -> usize {
        (self.0 >> 32) as usize
    }

    #[inline]
    pub(super) fn index(self) -> usize {
        self.0 as u32 as usize
    }
}

/// All the edges from one block to another.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Link {
    /// The other block.
    pub to: Block,
    /// The sum of their weights.
    pub weight: u64,
}

/// What is known of a block beside its links.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Head {
    pub key: i64,
    pub volume: u64,
    pub leader: Address,
}

/// A block with no more links than this is never a hub.
pub(super) const LONG_ROW: usize = 1 << 15;

/// Nor is one that has less than one in so many of its level's links.
const MOST_HUBS: u64 = 1 << 12;

/// Where a block's links are.
#[derive(Clone, Copy, Default)]
pub(super) struct Span {
    pub array: u32,
    pub len: u32,
    pub start: usize,
}

/// This node's blocks of one level, by their indices.
pub struct Level {
    /// The rank that its blocks are named by, which is 0 on every node if it is replicated.
    pub(super) rank: usize,
    pub(super) is_replicated: bool,
    pub(super) heads: Vec<Head>,
    /// A long row has its heaviest links first. No block has a link to itself.
    pub(super) rows: Vec<Span>,
    /// A few long arrays hold all rows. An allocation for each would leave the heap in pieces, and later passes would then take
    /// more than their footprints.
    pub(super) arrays: Vec<Vec<Link>>,
    /// On all nodes together.
    pub(super) linked_blocks: u64,
    pub(super) links: u64,
}

impl Level {
    /// So many blocks without weight or links.
    pub(super) fn blank(rank: usize, len: usize) -> Self {
        let heads = vec![Head::zeroed(); len];
        let rows = vec![Span::default(); len];
        Self { rank, is_replicated: false, heads, rows, arrays: vec![Vec::new()], linked_blocks: 0, links: 0 }
    }

    /// Takes an array that holds the rows of some blocks one after another, given their indices and lengths.
    pub(super) fn add_rows(&mut self, links: Vec<Link>, rows: impl IntoIterator<Item = (usize, u32)>) {
        let mut start = 0;
        for (index, len) in rows {
            self.rows[index] = Span { array: self.arrays.len() as u32, len, start };
            start += len as usize;
        }
        self.arrays.push(links);
    }

    /// How many blocks are here.
    pub(super) fn len(&self) -> usize {
        self.heads.len()
    }

    /// The indices of the blocks here.
    pub fn indices(&self) -> std::ops::Range<usize> {
        0..self.len()
    }

    /// How many blocks have a link, on all nodes together.
    pub fn linked_blocks(&self) -> u64 {
        self.linked_blocks
    }

    /// How many links they have. Each pair of blocks is linked from both.
    pub fn all_links(&self) -> u64 {
        self.links
    }

    /// Whether every node has all of it.
    pub fn is_replicated(&self) -> bool {
        self.is_replicated
    }

    /// The name of a block here.
    #[inline]
    pub fn block(&self, index: usize) -> Block {
        Block::new(self.rank, index)
    }

    /// The key of the vertex that leads a block.
    #[inline]
    pub fn key(&self, index: usize) -> i64 {
        self.heads[index].key
    }

    /// The weight of the edges at a block's vertices. An edge inside it counts twice.
    #[inline]
    pub fn volume(&self, index: usize) -> u64 {
        self.heads[index].volume
    }

    /// A block's links, in any order.
    #[inline]
    pub fn links(&self, index: usize) -> &[Link] {
        let Span { array, len, start } = self.rows[index];
        &self.arrays[array as usize][start..][..len as usize]
    }

    /// Starts loading what will be read of the next few of some blocks.
    #[inline]
    pub fn prefetch(&self, next: &[u32]) {
        // A row is found through its entry, so entries are loaded further ahead.
        if let Some(&far) = next.get(6) {
            prefetch(&self.rows, far as usize);
            prefetch(&self.heads, far as usize);
        }
        if let Some(&near) = next.get(2) {
            let row = self.links(near as usize);
            (0..row.len().min(32)).step_by(4).for_each(|link| prefetch(row, link));
        }
    }

    /// A block's links, or for a hub only those that weigh more than the rest. They are few enough for a value to be
    /// [read](super::Coarsening::read) for each, and are the same on any layout.
    #[inline]
    pub fn heaviest_links(&self, index: usize) -> &[Link] {
        let row = self.links(index);
        match row.get(LONG_ROW.max((self.links / MOST_HUBS) as usize)) {
            Some(left_out) => &row[..row.partition_point(|link| link.weight > left_out.weight)],
            None => row,
        }
    }
}

/// A map whose keys are blocks.
pub(super) type ByBlock<T> = HashMap<Block, T, FixedState>;

/// Adds up the weights of links that lead to the same block. One thread uses it for many rows.
#[derive(Default)]
pub struct Weights {
    /// Where each block's sum is, once they are more than a few.
    places: ByBlock<u32>,
    sums: Vec<Link>,
    renamed: Vec<Block>,
}

impl Weights {
    /// So few sums are found sooner by looking at each.
    const FEW: usize = 12;

    /// So many links are renamed before any is added, which lets their cache misses overlap.
    const CHUNK: usize = 256;

    /// Renames the far ends of some rows' links, and gives one link for each name but [`Block::NONE`].
    #[inline]
    pub fn add_up<'a>(
        &mut self,
        rows: impl IntoIterator<Item = &'a [Link]>,
        rename: impl Fn(Block) -> Block,
    ) -> &[Link] {
        // Emptying a map takes as long as it has ever been.
        if self.places.capacity() > 16 * self.sums.len() + 1024 {
            self.places = ByBlock::default();
        }
        self.places.clear();
        self.sums.clear();
        for row in rows {
            for links in row.chunks(Self::CHUNK) {
                self.renamed.clear();
                self.renamed.extend(links.iter().map(|link| rename(link.to)));
                self.add(links);
            }
        }
        &self.sums
    }

    fn add(&mut self, links: &[Link]) {
        for (link, &to) in links.iter().zip(&self.renamed).filter(|&(_, &to)| to != Block::NONE) {
            let next = self.sums.len();
            let place = if next <= Self::FEW {
                self.sums.iter().position(|sum| sum.to == to).unwrap_or(next)
            } else {
                if self.places.is_empty() {
                    self.places.extend(self.sums.iter().map(|sum| sum.to).zip(0..));
                }
                *self.places.entry(to).or_insert(next as u32) as usize
            };
            match self.sums.get_mut(place) {
                Some(sum) => sum.weight += link.weight,
                None => self.sums.push(Link { to, ..*link }),
            }
        }
    }
}
