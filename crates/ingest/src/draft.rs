//! A shard while it is being built.

use phantom_format::columns::{Column, Field};
use phantom_format::graph::{Piece, ShardId};

use crate::rounds::Pieces;

pub struct Draft {
    pub shard: ShardId,
    pub rows: RowNumbers,
    /// The rows that have not been stored yet.
    pub columns: Vec<Column>,
    /// How many rows each stored chunk has.
    pub chunks: Vec<u32>,
    /// Known once the vertices have been numbered.
    pub vertices: u32,
    /// By the other shard, the size of each packed block that has arrived.
    pub block_sizes: Vec<usize>,
    /// How many links those blocks have.
    pub links: u64,
}

/// Each vertex's row in the property columns, by ordinal.
#[derive(Default)]
pub struct RowNumbers {
    rows: Vec<u32>,
    next: u32,
}

impl RowNumbers {
    /// Past the end of any column.
    const NONE: u32 = u32::MAX;

    /// Gives a vertex the next row. Returns false if it already had one.
    pub fn append(&mut self, ordinal: u32) -> bool {
        self.rows.resize(self.rows.len().max(ordinal as usize + 1), Self::NONE);
        self.next += 1;
        std::mem::replace(&mut self.rows[ordinal as usize], self.next - 1) == Self::NONE
    }

    pub fn of(&self, ordinal: u32) -> u32 {
        self.rows.get(ordinal as usize).copied().unwrap_or(Self::NONE)
    }
}

impl Draft {
    pub fn new(shard: ShardId, shards: usize, fields: &[Field]) -> Self {
        let columns = fields.iter().map(|field| Column::new(field.kind)).collect();
        let (rows, chunks) = Default::default();
        Self { shard, rows, columns, chunks, vertices: 0, block_sizes: vec![0; shards], links: 0 }
    }

    /// Turns the rows that wait into the next chunk of every column.
    pub fn cut_chunk(&mut self, pieces: &Pieces) {
        let (chunk, count) = (self.chunks.len(), self.columns.len());
        self.chunks.push(self.columns.first().map_or(0, Column::len) as u32);
        for (number, column) in self.columns.iter_mut().enumerate() {
            let rows = std::mem::replace(column, Column::new(column.kind()));
            pieces.push(self.shard, Piece::chunk(chunk, number, count), rows.encode());
        }
    }
}
