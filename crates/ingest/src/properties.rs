//! Reads the vertex table, and sends each row to its vertex's shard, which stores the rows in chunks as they come.
//!
//! The ids were read before, so a reader knows where each row goes. A row travels with its index in place of its id.

use std::collections::VecDeque;
use std::ops::Range;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Host, Outbox, Result, Round};
use phantom_format::columns::{Column, ColumnBuilder};
use phantom_format::graph::{Order, Piece, ShardId};
use phantom_io::tables::{Chunk, Ids};

use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns};
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::output::Output;
use crate::reader::{self, ChunkId, Chunks, SplitReader};
use crate::source::{Columns, Table};
use crate::vertex_ids::RowLocations;

const PROGRESS: Range<f64> = 0.75..0.98;

/// The size of one stored chunk of all of a shard's columns, memory permitting. Many columns get some bytes each.
const CHUNK_BYTES: usize = 1 << 20;
const CHUNK_BYTES_A_COLUMN: usize = 64 << 10;

/// Past the end of any column, which is how a shard's [`Order`] marks a vertex with no properties.
const NO_ROW: u32 = u32::MAX;

/// Stores the property columns of this node's shards, and their orders.
pub async fn store(
    loader: &Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    locations: &RowLocations,
) -> Result<()> {
    // No block is held any more, so their memory is free. A growing column may take twice its size.
    let affordable = loader.budget.of(Portion::Blocks) / loader.local_shards().max(1) / 2;
    let wanted = CHUNK_BYTES.max(loader.source.fields().len() * CHUNK_BYTES_A_COLUMN);
    let shard_rows = |&shard: &usize| Mutex::new(ShardRows::new(loader, shard, numbering.size(shard)));
    let round = ShuffleRows {
        loader,
        numbering,
        locations,
        reader: SplitReader::new(loader.splits(Table::Vertices)),
        shards: loader.shards.local().iter().map(shard_rows).collect(),
        chunk_bytes: wanted.min(affordable),
    };
    rounds.run(&round).await?;
    for rows in round.shards {
        rows.into_inner().finish(&loader.output);
        loader.output.flush().await?;
    }
    Ok(())
}

/// The rows that have come to one shard. They are stored in the order in which they arrive.
struct ShardRows {
    shard: ShardId,
    /// By index.
    rows: Vec<u32>,
    next_row: u32,
    /// The rows that have not been stored yet.
    columns: Vec<ColumnBuilder>,
    /// How many rows each stored chunk has.
    chunk_lengths: Vec<u32>,
}

impl ShardRows {
    fn new(loader: &Loader, shard: usize, vertices: usize) -> Self {
        Self {
            shard: ShardId(shard as u32),
            rows: vec![NO_ROW; vertices],
            next_row: 0,
            columns: loader.source.fields().iter().map(|field| ColumnBuilder::new(field.kind)).collect(),
            chunk_lengths: Vec::new(),
        }
    }

    /// Turns the rows that wait into the next chunk of every column.
    fn cut_chunk(&mut self, output: &Output) {
        let chunk = self.chunk_lengths.len();
        let column_count = self.columns.len();
        self.chunk_lengths.push(self.columns.first().map_or(0, ColumnBuilder::len) as u32);
        for (number, column) in self.columns.iter_mut().enumerate() {
            output.push(self.shard, Piece::chunk(chunk, number, column_count), column.finish().encode());
        }
    }

    fn finish(mut self, output: &Output) {
        // The last chunk is stored even if it is empty, because a column's kind is read from its chunks.
        self.cut_chunk(output);
        output.push(self.shard, Piece::ORDER, Order::new(&self.chunk_lengths, self.rows).encode());
    }
}

/// Some rows of the vertex table, and the location of each.
struct Rows {
    locations: Vec<i64>,
    columns: Vec<Column>,
}

/// An open split. Its chunks end at other rows than they did when only its ids were read.
struct LocatedRows<'a> {
    loader: &'a Loader,
    locations: &'a RowLocations,
    chunks: Chunks,
    /// The keys and locations of the next rows, and the chunk of ids that follows them.
    located: VecDeque<(i64, i64)>,
    next_ids: ChunkId,
}

impl LocatedRows<'_> {
    /// Says whether the ids had at least so many more `rows`, and has their locations ready if so.
    fn locate(&mut self, rows: usize) -> Result<bool> {
        while self.located.len() < rows {
            let Some(more) = self.locations.of(self.loader, self.next_ids)? else { return Ok(false) };
            self.located.extend(more);
            self.next_ids = self.next_ids.next();
        }
        Ok(true)
    }

    fn next_rows(&mut self) -> Result<Option<Rows>> {
        let source = &self.loader.source;
        let split = self.next_ids.split;
        let (ids, columns) = match self.chunks.next().transpose()? {
            Some(Chunk::Vertices { ids, columns }) => (ids, columns),
            None if !self.locate(1)? => return Ok(None),
            _ => return Err(source.changed(split)),
        };
        if !self.locate(ids.len())? {
            return Err(source.changed(split));
        }
        let (keys, locations): (Vec<_>, _) = self.located.drain(..ids.len()).unzip();
        match ids {
            Ids::Int(ids) if ids != keys => Err(source.changed(split)),
            _ => Ok(Some(Rows { locations, columns })),
        }
    }
}

impl Iterator for LocatedRows<'_> {
    type Item = Result<Rows>;

    fn next(&mut self) -> Option<Result<Rows>> {
        self.next_rows().transpose()
    }
}

struct ShuffleRows<'a> {
    loader: &'a Loader,
    numbering: &'a Numbering,
    locations: &'a RowLocations,
    reader: SplitReader<LocatedRows<'a>>,
    /// By local shard.
    shards: Vec<Mutex<ShardRows>>,
    chunk_bytes: usize,
}

impl Round for ShuffleRows<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Self { loader, numbering, .. } = *self;
        let open = |split| LocatedRows {
            loader,
            locations: self.locations,
            chunks: reader::open(loader, split, Columns::All),
            located: VecDeque::new(),
            next_ids: ChunkId::first_of(split),
        };
        let Some((_, Rows { locations, columns })) = self.reader.next(open)? else { return Ok(false) };
        let shards = Vec::from_iter(locations.iter().map(|&location| numbering.shard_at(location) as u32));
        let by_shard = Buckets::new(loader.shards.count(), &shards, 0u32..);
        loader.shards.scatter(outbox, &by_shard, |frame, chosen| {
            let shard = shards[chosen[0] as usize] as usize;
            let mut frame =
                frame.numbers(chosen.iter().map(|&row| numbering.index_in(shard, locations[row as usize])));
            let chosen = chosen.to_vec().into();
            for column in &columns {
                frame = frame.column(&column.take_rows(&chosen));
            }
            frame
        })?;
        loader.output.report_progress(PROGRESS, self.reader.progress());
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        let local = self.loader.shards.recipient(message)?;
        let indices = message.numbers()?;
        let columns = self.loader.source.fields().iter().map(|field| {
            let values = message.column()?;
            let is_as_planned = values.kind() == field.kind && values.len() == indices.len();
            if is_as_planned { Ok(values) } else { Err(Error::malformed()) }
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;

        let shard = &mut *self.shards[local].lock();
        for &index in &indices {
            *shard.rows.get_mut(index as usize).ok_or_else(Error::malformed)? = shard.next_row;
            shard.next_row += 1;
        }
        shard.columns.iter_mut().zip(&columns).for_each(|(column, values)| column.append(values));
        if shard.columns.iter().map(ColumnBuilder::memory).sum::<usize>() > self.chunk_bytes {
            shard.cut_chunk(&self.loader.output);
        }
        Ok(())
    }
}
