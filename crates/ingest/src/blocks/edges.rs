//! Edges without columns, on their way to their blocks. Each is one word of a distributed sort.
//!
//! The word has the other shard and the link's row, above the link's column, its direction and the edge's origin. A shard's own block has bins of
//! its own, because it has a third of the edges if vertices were placed.

use std::hint::select_unpredictable;

use phantom_bsp::{Error, Outbox, Result, Sorter, sort_words};
use phantom_format::graph::{Link, ShardId, Way, hash_of_key, holder};

use super::held::HeldLists;
use crate::edges::Ends;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::words::{self, WordFormat, bits_for};

/// How many edges of a band are gathered before their repeats are first merged.
const FIRST_MERGE: usize = 1 << 19;

pub struct BlockEdges<'a> {
    loader: &'a Loader,
    pub(super) sorter: Sorter<'a>,
    index_bits: u32,
    /// A shard holds blocks with only one of any two shards `2 * n` and `2 * n + 1`, so `n` names it, in this many bits.
    pair_bits: u32,
    /// For a shard's own block, and for its others. Each has as many bins as the second has parts.
    formats: [WordFormat; 2],
    /// Whether they stay in their lists when they are taken.
    pub(super) are_kept: bool,
}

impl<'a> BlockEdges<'a> {
    /// This node is going to send so many `edges`. Those that come to it are added to what is `held`.
    pub async fn new(
        loader: &'a Loader,
        rounds: &mut Rounds,
        numbering: &Numbering,
        edges: u64,
        held: &mut HeldLists,
    ) -> Result<Self> {
        let shards = loader.shards.count();
        let index_bits = bits_for((0..shards).map(|shard| numbering.size(shard)).max().unwrap_or(0));
        let pair_bits = bits_for(shards.div_ceil(2));
        let formats = [0, pair_bits]
            .map(|bits| WordFormat::new(bits + index_bits, index_bits + 1 + loader.origins.bits()));
        let bins = 2 * formats[1].parts();
        let sorter = words::sorter(loader, rounds, bins, edges, held.lists.clone(), held.band_bits).await?;
        let has_same_bands = held.band_bits == Some(sorter.band_bits());
        held.retain(|_| has_same_bands);
        held.band_bits = Some(sorter.band_bits());
        Ok(Self { loader, sorter, index_bits, pair_bits, formats, are_kept: false })
    }

    /// Sends edges to their holders. The numbers of `ends` are indices.
    pub(super) fn send(&self, outbox: &Outbox, ends: &Ends, origins: &[u32]) -> Result<()> {
        let parts = self.formats[1].parts() as u32;
        let origin_bits = self.loader.origins.bits();
        let mut origins = origins.iter().copied();
        let mut bins = vec![0; ends.edges().len()];
        let words =
            Vec::from_iter(ends.edges().zip(&mut bins).map(|([(from, source), (to, target)], bin)| {
                // A link's row is its end in the lesser shard or, within one shard, its lesser index.
                let is_own = from == to;
                let is_out = (from < to) | (is_own & (source < target));
                let row = select_unpredictable(is_out, source, target);
                let column = source ^ target ^ row;
                let holder = holder(ShardId(from), ShardId(to)).0;
                let pair = select_unpredictable(is_own, 0, (from ^ to ^ holder) / 2);
                let high = u64::from(pair) << self.index_bits | u64::from(row);
                let (part, word) = self.formats[usize::from(!is_own)].pack(
                    high,
                    u64::from(2 * column + u32::from(!is_out)) << origin_bits
                        | u64::from(origins.next().unwrap_or(0)),
                );
                *bin = (2 * holder + u32::from(!is_own)) * parts + part;
                word
            }));
        self.sorter.add(outbox, &bins, words.into_iter())
    }

    /// Into how many groups a shard's blocks fall. The first is its own block.
    pub(super) fn groups(&self) -> usize {
        1 + self.bands(1).min(1 << self.pair_bits)
    }

    /// The group that a shard packs at some `turn`. Its own block is first, being by far the largest if vertices were placed.
    pub(super) fn group_at(&self, shard: usize, turn: usize) -> usize {
        turn.checked_sub(1).map_or(0, |turn| 1 + scattered(shard, turn, self.groups() - 1))
    }

    /// Takes one group's edges, and calls `finished` with the other shard and the sorted links of each of its blocks.
    /// If origins are tracked, an edge has a link for each that gives it, and `finished` gets those too.
    pub(super) fn take(
        &self,
        local: usize,
        group: usize,
        mut finished: impl FnMut(usize, Vec<Link>, Vec<u16>) -> Result<()>,
    ) -> Result<()> {
        let shard = ShardId(self.loader.shards.local()[local] as u32);
        let kind = usize::from(group > 0);
        let each = self.bands(1) / (self.groups() - 1);
        let bands = if group == 0 { 0..self.bands(0) } else { (group - 1) * each..group * each };
        let mut finish = |pair: u32, links: &mut Vec<Link>, origins: &mut Vec<u16>| {
            if links.is_empty() {
                return Ok(());
            }
            let is_held = |&other: &ShardId| other != shard && holder(shard, other) == shard;
            let other =
                if group == 0 { Some(shard) } else { (2 * pair..2 * pair + 2).map(ShardId).find(is_held) };
            finished(
                other.ok_or_else(Error::malformed)?.index(),
                std::mem::take(links),
                std::mem::take(origins),
            )
        };

        let format = self.formats[kind];
        let mut words = Vec::new();
        let mut spare = Vec::new();
        let mut links = Vec::new();
        let mut origins = Vec::new();
        let origin_bits = self.loader.origins.bits();
        let mut open_pair = 0;
        for band in bands {
            let part = band >> self.sorter.band_bits();
            let bin = kind * self.formats[1].parts() + part;
            self.take_band(local, bin, band % (1 << self.sorter.band_bits()), &mut words, &mut spare)?;
            let pair_of = |word: u64| (format.unpack(part, word).0 >> self.index_bits) as u32;
            let link = |&word: &u64| {
                let (high, low) = format.unpack(part, word);
                let low = low >> origin_bits;
                let way = if low.is_multiple_of(2) { Way::Out } else { Way::In };
                Link::new(high as u32 & ((1 << self.index_bits) - 1), low as u32 / 2, way)
            };
            let mut rest = &words[..];
            while let Some(&first) = rest.first() {
                if pair_of(first) != open_pair {
                    finish(std::mem::replace(&mut open_pair, pair_of(first)), &mut links, &mut origins)?;
                }
                let (same, later) = rest.split_at(rest.partition_point(|&word| pair_of(word) == open_pair));
                links.extend(same.iter().map(link));
                if self.loader.origins.are_tracked() {
                    let origin =
                        |&word: &u64| (format.unpack(part, word).1 & ((1 << origin_bits) - 1)) as u16;
                    origins.extend(same.iter().map(origin));
                }
                rest = later;
            }
        }
        drop((words, spare));
        finish(open_pair, &mut links, &mut origins)
    }

    /// How many bands there are in all bins of one of the `formats`.
    fn bands(&self, kind: usize) -> usize {
        self.formats[kind].parts() << self.sorter.band_bits()
    }

    /// Puts a band's distinct words in `words`, ascending.
    fn take_band(
        &self,
        local: usize,
        bin: usize,
        band: usize,
        words: &mut Vec<u64>,
        spare: &mut Vec<u64>,
    ) -> Result<()> {
        let mut merge_at = FIRST_MERGE;
        words.clear();
        // One pair may be most of the input, so memory must follow the distinct edges and not the rows.
        self.sorter.take(local, bin, band, self.are_kept, words, |words| {
            if words.len() > merge_at {
                sort_words(words, spare);
                words.dedup();
                merge_at = merge_at.max(4 * words.len());
            }
        })?;
        sort_words(words, spare);
        words.dedup();
        Ok(())
    }
}

/// A shard's own order of so many `groups`, which is a power of two. A group's blocks go to a few neighbouring shards, so if all
/// took them in one order, the whole cluster would send to one node at a time.
fn scattered(shard: usize, turn: usize, groups: usize) -> usize {
    let first = hash_of_key(shard as i64) as usize % groups;
    (first + turn * ((groups * 34 / 55) | 1)) % groups
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_shard_packs_every_group_once_and_no_node_gets_the_blocks_of_many_shards_at_one_turn() {
        for groups in [1, 2, 8, 256] {
            let order = BTreeSet::from_iter((0..groups).map(|turn| scattered(7, turn, groups)));
            assert!(order.into_iter().eq(0..groups));
        }
        for turn in 0..256 {
            let mut senders = [0; 128];
            (0..1024).for_each(|shard| senders[scattered(shard, turn, 256) / 2] += 1);
            assert!(senders.iter().all(|&count| count <= 3 * 8));
        }
    }
}
