//! One node's share of a weighted, undirected graph of blocks.

use std::cmp::Reverse;
use std::hint::select_unpredictable;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use phantom_layout::Address;
use phantom_runtime::prefetch;

use crate::adjacency::{Ghosts, Name, Names, Subscribers, Talk};
use crate::error::Result;
use crate::merge::{Merge, Sum};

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
#[derive(Clone, Copy, Zeroable)]
pub(super) struct Span {
    pub array: u32,
    pub len: u32,
    pub start: usize,
}

impl Span {
    #[inline(always)]
    pub fn of(self, arrays: &[LinkArray]) -> Links<'_> {
        arrays[self.array as usize].slice(self.start..self.start + self.len as usize)
    }
}

/// The links of many rows. A *link* is all the edges from one block to another.
#[derive(Default)]
pub(super) struct LinkArray {
    pub to: Vec<u32>,
    /// Empty if each weighs 1.
    pub weights: Vec<u64>,
}

impl LinkArray {
    #[inline(always)]
    pub fn slice(&self, range: Range<usize>) -> Links<'_> {
        Links { to: &self.to[range.clone()], weights: self.weights.get(range).unwrap_or_default() }
    }
}

/// Some links of one block.
#[derive(Clone, Copy)]
pub struct Links<'a> {
    pub(super) to: &'a [u32],
    pub(super) weights: &'a [u64],
}

impl<'a> Links<'a> {
    /// The [places](Level::places) of the blocks that they lead to.
    #[inline]
    pub fn places(self) -> &'a [u32] {
        self.to
    }

    /// The weight of those that lead to a place which `counts`.
    #[inline(always)]
    pub fn weight_to(self, counts: impl Fn(usize) -> bool) -> u64 {
        let counted = self.to.iter().map(|&place| counts(place as usize));
        match self.weights {
            [] => counted.map(u64::from).sum(),
            weights => {
                counted.zip(weights).map(|(counts, &weight)| select_unpredictable(counts, weight, 0)).sum()
            }
        }
    }

    #[inline]
    pub(super) fn slice(self, range: Range<usize>) -> Self {
        Self { to: &self.to[range.clone()], weights: self.weights.get(range).unwrap_or_default() }
    }

    /// Starts loading the first of them.
    #[inline(always)]
    pub(super) fn prefetch(self) {
        let last = self.to.len().saturating_sub(1);
        [0, 16, 32].into_iter().for_each(|link| prefetch(self.to, link.min(last)));
        if !self.weights.is_empty() {
            [0, 8, 16, 24].into_iter().for_each(|link| prefetch(self.weights, link.min(last)));
        }
    }
}

/// Puts the heaviest links of a long row first.
pub(super) fn order_if_long(to: &mut [u32], weights: &mut [u64]) {
    if to.len() > LONG_ROW && !weights.is_sorted_by_key(Reverse) {
        let mut links = Vec::from_iter(weights.iter().copied().zip(to.iter().copied()));
        links.sort_unstable_by_key(|&(weight, _)| Reverse(weight));
        weights.iter_mut().zip(to).zip(links).for_each(|((weight, to), link)| (*weight, *to) = link);
    }
}

/// This node's blocks of one level, by their indices.
pub struct Level {
    pub(super) names: Names,
    pub(super) ghosts: Ghosts,
    pub(super) subscribers: Subscribers,
    pub(super) is_always_whole: bool,
    pub(super) heads: Vec<Head>,
    /// A long row has its heaviest links first. No block has a link to itself.
    pub(super) rows: Vec<Span>,
    pub(super) arrays: Vec<LinkArray>,
    /// On all nodes together.
    pub(super) linked_blocks: u64,
    pub(super) links: u64,
    volume: u64,
}

impl Level {
    /// A level whose links lead to places.
    pub(super) async fn new(
        talk: &mut Talk<'_>,
        (names, ghosts): (Names, Ghosts),
        heads: Vec<Head>,
        rows: Vec<Span>,
        arrays: Vec<LinkArray>,
    ) -> Result<Self> {
        let subscribers = ghosts.subscribe(talk, &names, |_| true).await?;
        let size = |it: usize| [u64::from(rows[it].len > 0), rows[it].len.into(), heads[it].volume].map(Sum);
        let sizes = talk.in_tasks(rows.len(), |_, task| task.map(size).fold(Merge::NOTHING, Merge::merge));
        let [Sum(linked_blocks), Sum(links), Sum(volume)] =
            talk.merge(&names, sizes.into_iter().fold(Merge::NOTHING, Merge::merge)).await?;
        Ok(Self {
            names,
            ghosts,
            subscribers,
            is_always_whole: false,
            heads,
            rows,
            arrays,
            linked_blocks,
            links,
            volume,
        })
    }

    /// A level whose links still lead to names.
    pub(super) async fn of_names(
        talk: &mut Talk<'_>,
        names: Names,
        heads: Vec<Head>,
        rows: Vec<Span>,
        mut arrays: Vec<LinkArray>,
    ) -> Result<Self> {
        let ends = Vec::from_iter(arrays.iter_mut().map(|array| &mut array.to[..]));
        let ghosts = Ghosts::take_from(talk, &names, ends).await?;
        Self::new(talk, (names, ghosts), heads, rows, arrays).await
    }

    /// How many blocks are here.
    pub fn blocks(&self) -> usize {
        self.heads.len()
    }

    /// How many blocks are here or linked to one here. Each has a *place* below that number, which for one here is its index.
    pub fn places(&self) -> usize {
        self.blocks() + self.ghosts.len()
    }

    /// How many blocks have a link, on all nodes together.
    pub fn linked_blocks(&self) -> u64 {
        self.linked_blocks
    }

    /// How many links they have. Each pair of blocks is linked from both.
    pub fn all_links(&self) -> u64 {
        self.links
    }

    /// The volume of all blocks on all nodes.
    pub fn all_volume(&self) -> u64 {
        self.volume
    }

    /// Whether one node has all of it on any cluster and in any memory, so that work on it never takes a barrier.
    pub fn is_always_whole(&self) -> bool {
        self.is_always_whole
    }

    /// The name of the block at a place.
    #[inline]
    pub fn name(&self, place: usize) -> Name {
        self.ghosts.name(&self.names, place)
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

    /// How many links a block has.
    #[inline]
    pub fn degree(&self, index: usize) -> usize {
        self.rows[index].len as usize
    }

    /// A block's links, in any order.
    #[inline(always)]
    pub fn links(&self, index: usize) -> Links<'_> {
        self.rows[index].of(&self.arrays)
    }

    /// A block's links, or for a hub only those that weigh more than the rest. They are few enough for a value to be
    /// fetched for each, and are the same on any layout.
    #[inline(always)]
    pub fn heaviest_links(&self, index: usize) -> Links<'_> {
        let row = self.links(index);
        let most = LONG_ROW.max((self.links / MOST_HUBS) as usize);
        if row.to.len() <= most {
            return row;
        }
        row.slice(0..row.weights.partition_point(|&weight| weight > row.weights[most]))
    }

    /// The weight of a block's links that are not among its [heaviest](Self::heaviest_links).
    #[inline]
    pub fn weight_passed_over(&self, index: usize) -> u64 {
        match self.degree(index) {
            ..=LONG_ROW => 0,
            len => self.links(index).slice(self.heaviest_links(index).to.len()..len).weight_to(|_| true),
        }
    }
}
