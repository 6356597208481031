//! Stores the rows of a node's blocks as chunks, and yields each block's links on the way.
//!
//! A *series* is some of one shard's blocks, whose rows share chunks. It is worked on a portion at a time by any
//! thread, so the load can stop between two for its disks, however large a block is.

use std::ops::Range;

use parking_lot::Mutex;
use phantom_bsp::{Host, Result, Tasks};
use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{
    Link, Piece, ROWS_A_CHUNK, RowIndex, ShardId, encode_edge_column, encode_starts,
};

use super::rows::{BlockRows, List, Rows};
use crate::budget::Portion;
use crate::loader::Loader;
use crate::origins::{OpenOrigins, OriginPieces};
use crate::values::Batch;

/// A chunk of wide rows ends at about this size, memory permitting.
const CHUNK_BYTES: usize = 4 << 20;

pub struct RowChunks<'a> {
    loader: &'a Loader,
    rows: BlockRows,
    origins: &'a OriginPieces<'a>,
    /// One for each series. A shard's first has its own block, which is by far its largest if vertices were placed.
    tasks: Tasks,
    /// How many series share a shard's other blocks.
    strides: usize,
    /// Those that have been begun, and that no thread is working on.
    idle: Mutex<Vec<Series>>,
    /// By local shard.
    indices: Vec<Mutex<RowIndex>>,
}

struct Series {
    local: usize,
    /// The blocks that it has yet to finish, the next one last.
    blocks: Vec<OpenBlock>,
    chunk: OpenChunk,
}

struct OpenBlock {
    other: usize,
    lists: Vec<List>,
    /// One for each edge whose rows have been taken, in order.
    links: Vec<Link>,
}

struct OpenChunk {
    spans: Vec<(ShardId, Range<u64>, usize)>,
    starts: Vec<bool>,
    values: Batch,
    origins: OpenOrigins,
}

impl<'a> RowChunks<'a> {
    pub fn new(loader: &'a Loader, rows: BlockRows, origins: &'a OriginPieces) -> Self {
        let strides = (2 * loader.workers.threads()).div_ceil(loader.local_shards().max(1));
        Self {
            loader,
            rows,
            origins,
            tasks: Tasks::new((1 + strides) * loader.local_shards()),
            strides,
            idle: Mutex::default(),
            indices: loader.for_each_local(),
        }
    }

    pub fn progress(&self) -> f64 {
        self.tasks.progress()
    }

    /// Stores a portion of rows. If it ends a block, `finished` gets its local shard, its other shard, and a link for each
    /// of its edges, in order. Returns false if no series was free.
    pub fn advance(&self, finished: impl FnOnce(usize, usize, Vec<Link>) -> Result<()>) -> Result<bool> {
        let idle = self.idle.lock().pop();
        let Some(mut series) = idle.or_else(|| self.begin_series()) else { return Ok(false) };
        let Series { local, blocks, chunk } = &mut series;
        let Some(block) = blocks.last_mut() else {
            self.store(*local, chunk);
            return Ok(true);
        };
        match self.rows.take_first(self.loader, &mut block.lists)? {
            Some(rows) => self.append(*local, block, chunk, &rows),
            None => {
                finished(*local, block.other, std::mem::take(&mut block.links))?;
                blocks.pop();
            }
        }
        self.idle.lock().push(series);
        Ok(true)
    }

    /// Stores the shards' indices, once all series have ended.
    pub async fn finish(self) -> Result<()> {
        for (index, &shard) in self.indices.iter().zip(self.loader.shards.local()) {
            self.loader.output.push(ShardId(shard as u32), Piece::ROW_INDEX, index.lock().encode());
        }
        self.loader.output.flush().await
    }

    fn begin_series(&self) -> Option<Series> {
        let shards = &self.loader.shards;
        let task = self.tasks.next()?;
        let local = task % shards.local().len();
        let shard = shards.local()[local];
        let others = match (task / shards.local().len()).checked_sub(1) {
            None => vec![shard],
            Some(first) => {
                let turns = (first..shards.count()).step_by(self.strides);
                turns.map(|turn| shards.spread_over_nodes(turn)).filter(|&other| other != shard).collect()
            }
        };
        let open = |other| {
            Some(OpenBlock {
                other,
                lists: vec![self.rows.block(self.loader, local, other)?],
                links: Vec::new(),
            })
        };
        let values = Batch::new(self.loader.source.edge_fields());
        Some(Series {
            local,
            blocks: others.into_iter().rev().filter_map(open).collect(),
            chunk: OpenChunk {
                spans: Vec::new(),
                starts: Vec::new(),
                values,
                origins: OpenOrigins::default(),
            },
        })
    }

    /// Adds a block's next rows to the chunk, and stores that whenever it is full.
    fn append(&self, local: usize, block: &mut OpenBlock, chunk: &mut OpenChunk, rows: &Rows) {
        let affordable = self.loader.budget.of(Portion::Threads) / self.loader.workers.threads() / 4;
        let most_bytes = CHUNK_BYTES.min(affordable);
        let mut first = 0;
        while first < rows.links.len() {
            let slice = |count| Vec::from_iter(rows.columns.iter().map(|column| column.slice(first, count)));
            let mut count = (rows.links.len() - first).min(ROWS_A_CHUNK - chunk.starts.len());
            while count > 1 && slice(count).iter().map(Column::memory).sum::<usize>() > most_bytes {
                count /= 2;
            }
            chunk.values.append(&slice(count));
            let links = &rows.links[first..first + count];
            let first_edge = chunk.add_span(block, links);
            if self.loader.origins.are_tracked() {
                chunk.origins.add_span(block.other, first_edge, links, &rows.origins[first..first + count]);
            }
            first += count;
            if chunk.starts.len() == ROWS_A_CHUNK || 2 * chunk.values.memory() > most_bytes {
                self.store(local, chunk);
            }
        }
    }

    /// Stores a chunk, if it has rows, and leaves it empty.
    fn store(&self, local: usize, chunk: &mut OpenChunk) {
        if chunk.starts.is_empty() {
            return;
        }
        let shard = ShardId(self.loader.shards.local()[local] as u32);
        let number = self.indices[local].lock().push(chunk.spans.drain(..));
        self.origins.store_beside(local, number, &mut chunk.origins);
        let columns = chunk.values.finish();
        let starts = encode_starts(&Bitmap::matching(&chunk.starts, |is_start| is_start));
        chunk.starts.clear();
        self.loader.output.push(shard, Piece::row_starts(number, columns.len()), starts);
        for (position, column) in columns.iter().enumerate() {
            let piece = Piece::edge_column(number, position, columns.len());
            self.loader.output.push(shard, piece, encode_edge_column(column));
        }
    }
}

impl OpenChunk {
    /// Notes which edges the next rows of a block belong to, given their `links`, and returns the first.
    fn add_span(&mut self, block: &mut OpenBlock, links: &[Link]) -> usize {
        let goes_on = block.links.last() == links.first();
        let first_edge = block.links.len() - usize::from(goes_on);
        let first_row = self.starts.len();
        for &link in links {
            let is_start = block.links.last() != Some(&link);
            self.starts.push(is_start);
            if is_start {
                block.links.push(link);
            }
        }
        self.starts[first_row] = true;
        self.spans.push((
            ShardId(block.other as u32),
            first_edge as u64..block.links.len() as u64,
            links.len(),
        ));
        first_edge
    }
}
