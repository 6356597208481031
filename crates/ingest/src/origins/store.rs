//! Makes the pieces that hold a shard's [`Origins`].

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use phantom_bsp::{Host, Result};
use phantom_format::columns::{Column, ColumnBuilder, Kind};
use phantom_format::graph::{Link, Origins, Piece, ROWS_A_CHUNK, RowOrigins, ShardId};

use super::Findings;
use crate::ids::IdList;
use crate::loader::Loader;

/// A piece of self-loops ends when their ids take this much.
const LOOP_BYTES: usize = 512 << 10;

/// The origins of some rows that are not yet a piece.
#[derive(Default)]
pub struct OpenOrigins(RowOrigins);

impl OpenOrigins {
    /// Adds consecutive rows of the block with `other`, from its `first_edge` on. Each has its edge's link, and an origin.
    pub fn add_span(&mut self, other: usize, first_edge: usize, links: &[Link], origins: &[u16]) {
        let RowOrigins { spans, origins: all, repeats } = &mut self.0;
        spans.push((ShardId(other as u32), first_edge as u64, links.len()));
        let later_rows = (all.len() as u32 + 1..).zip(links.windows(2));
        repeats.extend(later_rows.filter(|(_, pair)| pair[0] == pair[1]).map(|(row, _)| row));
        all.extend(origins.iter().map(|&origin| u32::from(origin)));
    }
}

/// Numbers the pieces of each local shard.
pub struct OriginPieces<'a> {
    loader: &'a Loader,
    counts: Vec<AtomicUsize>,
    /// How many rows without columns lie within one shard, and how many there are.
    inside: AtomicU64,
    all: AtomicU64,
}

impl<'a> OriginPieces<'a> {
    pub fn new(loader: &'a Loader) -> Self {
        Self { loader, counts: loader.for_each_local(), inside: AtomicU64::new(0), all: AtomicU64::new(0) }
    }

    /// Adds all rows of a block that has no columns to `open`, and stores that whenever it is full.
    pub fn add_block(
        &self,
        open: &mut OpenOrigins,
        [local, other]: [usize; 2],
        links: &[Link],
        origins: &[u16],
    ) {
        self.all.fetch_add(origins.len() as u64, Relaxed);
        if other == self.loader.shards.local()[local] {
            self.inside.fetch_add(origins.len() as u64, Relaxed);
        }
        let mut first = 0;
        let mut first_edge = 0;
        while first < origins.len() {
            let end = origins.len().min(first + ROWS_A_CHUNK - open.0.origins.len());
            let earlier_repeats = open.0.repeats.len();
            open.add_span(other, first_edge, &links[first..end], &origins[first..end]);
            let goes_on = links.get(end) == Some(&links[end - 1]);
            first_edge += end - first - (open.0.repeats.len() - earlier_repeats) - usize::from(goes_on);
            first = end;
            if open.0.origins.len() == ROWS_A_CHUNK {
                self.store(local, open);
            }
        }
    }

    /// Of the rows that [`add_block`](Self::add_block) was given, how many lie within one shard, and how many there are.
    pub fn rows_inside(&self) -> [u64; 2] {
        [&self.inside, &self.all].map(|count| count.load(Relaxed))
    }

    /// Stores what is `open`, if anything is, as a shard's next piece.
    pub fn store(&self, local: usize, open: &mut OpenOrigins) {
        if !open.0.origins.is_empty() {
            self.push(local, None, &Origins::Rows(std::mem::take(&mut open.0)));
        }
    }

    /// Stores the origins of a shard's `chunk` of edge columns.
    pub fn store_beside(&self, local: usize, chunk: usize, open: &mut OpenOrigins) {
        if !open.0.origins.is_empty() {
            self.push(local, Some(chunk), &Origins::Rows(std::mem::take(&mut open.0)));
        }
    }

    /// Stores the node's self-loops in its first shard, once all rows are stored. Every shard ends with such a piece, so
    /// that none has no piece.
    pub async fn finish(self, findings: &Findings) -> Result<()> {
        let loader = self.loader;
        if !loader.origins.are_tracked() {
            return Ok(());
        }
        let mut origins = Vec::new();
        let mut ids = ColumnBuilder::new(if loader.source.has_text_ids() { Kind::Text } else { Kind::Int });
        assert!(findings.loop_lists() == 0 || loader.local_shards() > 0, "a node that reads has a shard");
        for list in 0..findings.loop_lists() {
            findings.loops.read(list as u64, |frame| {
                frame.numbers_onto(&mut origins)?;
                let IdList { hash_keys, strings } = IdList::read(loader, frame)?;
                ids.append(&strings.map_or_else(|| Column::ints(hash_keys), Column::from));
                Ok(())
            })?;
            if ids.memory() >= LOOP_BYTES {
                self.push(0, None, &Origins::Loops(std::mem::take(&mut origins), ids.finish()));
                loader.output.flush().await?;
            }
        }
        for local in 0..loader.local_shards() {
            self.push(local, None, &Origins::Loops(std::mem::take(&mut origins), ids.finish()));
        }
        loader.output.flush().await
    }

    fn push(&self, local: usize, number: Option<usize>, origins: &Origins) {
        let next = self.counts[local].fetch_add(1, Relaxed);
        let shard = ShardId(self.loader.shards.local()[local] as u32);
        self.loader.output.push(shard, Piece::origins(number.unwrap_or(next)), origins.encode());
    }
}
