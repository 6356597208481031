//! Reads the vertex table, and sends each row to its vertex's shard, which stores the rows in chunks as they come.
//!
//! The ids were read before, so a reader knows where each row goes. A row travels with its index in place of its id.
//!
//! If jobs are waiting for a few of the columns, the table is read twice. Those columns go `first`, and their arrival
//! fixes the order of a shard's rows. The others come `later`, and are put into the same order.

mod first;
mod later;
mod load;
mod shuffle;

use parking_lot::Mutex;
use phantom_bsp::{Host, Result, Sums};
use phantom_format::graph::Order;
use phantom_tables::Chunk;

use self::first::ArrivingRows;
use self::later::{LaterChunks, LaterColumns};
pub use self::load::{NumberedRows, PropertyLoad, StoredProperties};
use crate::budget::Portion;
use crate::loader::Rounds;
use crate::reader;
use crate::source::{Columns, Table};

/// The size of one stored chunk of all of a shard's columns, memory permitting. Many columns get some bytes each.
const CHUNK_BYTES: usize = 1 << 20;
const CHUNK_BYTES_A_COLUMN: usize = 64 << 10;

/// About the most that one stored chunk takes, of all of so many columns together. Any one of them may have nearly all of it.
pub fn largest_chunk(columns: usize) -> usize {
    CHUNK_BYTES.max(columns * CHUNK_BYTES_A_COLUMN)
}

impl NumberedRows {
    /// Stores all columns of this node's shards, and their orders.
    async fn store_all(&self, rounds: &mut Rounds) -> Result<()> {
        let all = Vec::from_iter(0..self.loader.source.fields().len());
        self.store_as_they_arrive(rounds, &all, usize::MAX).await.map(drop)
    }

    /// Stores the orders and the `named` columns, if all nodes name some and those are the smaller part of a row. Returns
    /// the columns that it has stored, and what the others need.
    async fn store_first(
        &self,
        rounds: &mut Rounds,
        named: Option<&[usize]>,
    ) -> Result<Option<(Vec<usize>, LaterColumns)>> {
        let count = self.loader.source.fields().len();
        let votes = (0..count).map(|column| named.is_some_and(|named| named.contains(&column)).into());
        let (Sums(votes), Sums(unwilling)) =
            rounds.reduce((Sums(votes.collect()), Sums(vec![named.is_none().into()]))).await?;
        if unwilling != [0] {
            return Ok(None);
        }
        let (rows, widths) = self.loader.reading(Table::Vertices, async { self.sample() }).await?;
        let (Sums(rows), Sums(widths)) = rounds.reduce((Sums(vec![rows]), Sums(widths))).await?;
        let bytes: u64 = widths.iter().sum();
        // One job that names the widest column must not make the others wait for it.
        let (first, later): (Vec<_>, Vec<_>) =
            (0..count).partition(|&column| votes[column] > 0 && 2 * widths[column] <= bytes);
        if 2 * first.iter().map(|&column| widths[column]).sum::<u64>() >= bytes {
            return Ok(None);
        }
        let row_bytes = bytes.div_ceil(rows.iter().sum::<u64>().max(1)) as usize;
        let orders =
            self.store_as_they_arrive(rounds, &first, (self.chunk_bytes() / row_bytes).max(1)).await?;
        // No node passes this until all have given their sinks every piece.
        rounds.reduce(()).await?;
        Ok(Some((first, LaterColumns { columns: later, orders })))
    }

    /// Stores the columns that [`store_first`](Self::store_first) has left.
    async fn store_later(&self, rounds: &mut Rounds, later: &LaterColumns) -> Result<()> {
        let chunks = LaterChunks::new(&self.loader, later, self.chunk_bytes());
        self.shuffle(rounds, &later.columns, |local, indices, values| chunks.add(local, indices, values))
            .await?;
        chunks.finish()?;
        self.loader.output.flush().await
    }

    /// Stores some columns in chunks of up to `most_rows`. Returns the orders, by local shard.
    async fn store_as_they_arrive(
        &self,
        rounds: &mut Rounds,
        columns: &[usize],
        most_rows: usize,
    ) -> Result<Vec<Order>> {
        let loader = &self.loader;
        let chunk_bytes = self.chunk_bytes();
        let shards = Vec::from_iter(loader.shards.local().iter().map(|&shard| {
            let vertices = self.numbering.size(shard);
            Mutex::new(ArrivingRows::new(loader, shard, vertices, columns, most_rows, chunk_bytes))
        }));
        self.shuffle(rounds, columns, |local, indices, values| shards[local].lock().add(indices, values))
            .await?;
        let mut orders = Vec::new();
        for rows in shards {
            orders.push(rows.into_inner().finish());
            loader.output.flush().await?;
        }
        Ok(orders)
    }

    fn chunk_bytes(&self) -> usize {
        // A growing column may take twice its size.
        let affordable = self.loader.budget.of(Portion::Blocks) / self.loader.local_shards().max(1) / 2;
        largest_chunk(self.loader.source.fields().len()).min(affordable)
    }

    /// How many rows this node's first chunk has, and the bytes of each of its columns.
    fn sample(&self) -> Result<(u64, Vec<u64>)> {
        let count = self.loader.source.fields().len();
        let all = Vec::from_iter(0..count);
        let splits = self.loader.splits(Table::Vertices);
        match splits
            .flat_map(|split| reader::open(&self.loader, split, Columns::With(&all)))
            .next()
            .transpose()?
        {
            Some(Chunk::Vertices { ids, columns }) => Ok((
                ids.len() as u64,
                columns.iter().map(|column| column.memory_of_first(ids.len()) as u64).collect(),
            )),
            _ => Ok((0, vec![0; count])),
        }
    }
}
