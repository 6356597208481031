//! What is known of a shard while it is being built. Each phase fills in its own fields.

use phantom_format::columns::{ColumnBuilder, Field};
use phantom_format::graph::{Piece, ShardId};

use crate::output::Output;

pub struct ShardBuilder {
    pub shard: ShardId,
    pub rows: RowNumbers,
    /// The rows of properties that have not been stored yet.
    pub columns: Vec<ColumnBuilder>,
    /// How many rows each stored chunk has.
    pub chunk_lengths: Vec<u32>,
    /// Known once the vertices have been numbered.
    pub vertices: u32,
    /// By the other shard, the size of each packed block that has arrived.
    pub block_sizes: Vec<usize>,
    /// How many links those blocks have.
    pub links: u64,
}

impl ShardBuilder {
    pub fn new(shard: ShardId, shards: usize, fields: &[Field]) -> Self {
        Self {
            shard,
            rows: RowNumbers::default(),
            columns: fields.iter().map(|field| ColumnBuilder::new(field.kind)).collect(),
            chunk_lengths: Vec::new(),
            vertices: 0,
            block_sizes: vec![0; shards],
            links: 0,
        }
    }

    /// Turns the rows that wait into the next chunk of every column.
    pub fn cut_chunk(&mut self, output: &Output) {
        let chunk = self.chunk_lengths.len();
        let column_count = self.columns.len();
        self.chunk_lengths.push(self.columns.first().map_or(0, ColumnBuilder::len) as u32);
        for (number, column) in self.columns.iter_mut().enumerate() {
            let rows = column.finish();
            output.push(self.shard, Piece::chunk(chunk, number, column_count), rows.encode());
        }
    }
}

/// Each vertex's row in the property columns. Rows are stored in the order in which they arrive.
#[derive(Default)]
pub struct RowNumbers {
    by_ordinal: Vec<u32>,
    next: u32,
}

impl RowNumbers {
    /// Past the end of any column, which is how a shard's `Order` marks a vertex with no properties.
    const NONE: u32 = u32::MAX;

    /// Gives a vertex the next row. Returns false if it already had one.
    pub fn append(&mut self, ordinal: u32) -> bool {
        let ordinal = ordinal as usize;
        if self.by_ordinal.len() <= ordinal {
            self.by_ordinal.resize(ordinal + 1, Self::NONE);
        }
        let previous = std::mem::replace(&mut self.by_ordinal[ordinal], self.next);
        self.next += 1;
        previous == Self::NONE
    }

    pub fn of(&self, ordinal: u32) -> u32 {
        self.by_ordinal.get(ordinal as usize).copied().unwrap_or(Self::NONE)
    }
}
