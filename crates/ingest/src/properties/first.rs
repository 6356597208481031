//! Stores a shard's rows in the order in which they arrive, and then that order.

use phantom_bsp::{Error, Result};
use phantom_format::columns::{Column, ColumnBuilder};
use phantom_format::graph::{Order, Piece, ShardId};
use phantom_runtime::memory::safe_point;

use crate::loader::Loader;

/// Past the end of any column, which is how a shard's [`Order`] marks a vertex with no properties.
const NO_ROW: u32 = u32::MAX;

/// The rows that have come to one shard.
pub struct ArrivingRows<'a> {
    loader: &'a Loader,
    shard: ShardId,
    /// By index.
    rows: Vec<u32>,
    next_row: u32,
    /// The numbers of the columns that arrive, each with its rows that have not been stored yet.
    columns: Vec<(usize, ColumnBuilder)>,
    unstored_rows: usize,
    /// How many rows each stored chunk has.
    chunk_lengths: Vec<u32>,
    /// A chunk ends at this many rows, or else once it has more than so many bytes.
    most_rows: usize,
    chunk_bytes: usize,
}

impl<'a> ArrivingRows<'a> {
    pub fn new(
        loader: &'a Loader,
        shard: usize,
        vertices: usize,
        columns: &[usize],
        most_rows: usize,
        chunk_bytes: usize,
    ) -> Self {
        let fields = loader.source.fields();
        Self {
            loader,
            shard: ShardId(shard as u32),
            rows: vec![NO_ROW; vertices],
            next_row: 0,
            columns: columns
                .iter()
                .inspect(|_| safe_point())
                .map(|&number| (number, ColumnBuilder::new(fields[number].kind)))
                .collect(),
            unstored_rows: 0,
            chunk_lengths: Vec::new(),
            most_rows,
            chunk_bytes,
        }
    }

    /// Adds the rows of the vertices with these `indices`.
    pub fn add(&mut self, indices: &[i64], values: &[Column]) -> Result<()> {
        // A table of ids alone has no rows to store.
        if self.loader.source.fields().is_empty() {
            return Ok(());
        }
        for &index in indices {
            *self.rows.get_mut(index as usize).ok_or_else(Error::malformed)? = self.next_row;
            self.next_row += 1;
        }
        let mut added = 0;
        while added < indices.len() {
            let count = (indices.len() - added).min(self.most_rows - self.unstored_rows);
            for ((_, column), values) in self.columns.iter_mut().zip(values) {
                safe_point();
                column.append(&values.slice(added, count));
            }
            added += count;
            self.unstored_rows += count;
            let bytes: usize = self.columns.iter().map(|(_, column)| column.memory()).sum();
            if self.unstored_rows == self.most_rows || bytes > self.chunk_bytes {
                self.cut_chunk();
            }
        }
        Ok(())
    }

    /// Turns the rows that wait into the next chunk of every column.
    fn cut_chunk(&mut self) {
        let chunk = self.chunk_lengths.len();
        let column_count = self.loader.source.fields().len();
        self.chunk_lengths.push(std::mem::take(&mut self.unstored_rows) as u32);
        for (number, column) in &mut self.columns {
            safe_point();
            let piece = Piece::chunk(chunk, *number, column_count);
            self.loader.output.push(self.shard, piece, column.finish().encode());
        }
    }

    pub fn finish(mut self) -> Order {
        // The last chunk is stored even if it is empty, because a column's kind is read from its chunks.
        self.cut_chunk();
        let order = Order::new(&self.chunk_lengths, self.rows);
        self.loader.output.push(self.shard, Piece::ORDER, order.encode());
        order
    }
}
