//! The round that carries some columns of every row to its vertex's shard.

use std::collections::VecDeque;
use std::ops::Range;

use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result, Round};
use phantom_format::columns::Column;
use phantom_runtime::memory::safe_point;
use phantom_tables::{Chunk, Ids};

use super::NumberedRows;
use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns};
use crate::loader::{Loader, Rounds};
use crate::reader::{self, ChunkId, Chunks, SplitReader};
use crate::source::{Columns, Table};
use crate::vertex_ids::RowLocations;

const PROGRESS: Range<f64> = 0.75..0.98;

/// A message costs about as much as a dozen rows do, so a batch has at least this many for each shard, memory permitting.
const ROWS_A_SHARD: usize = 32;

/// About what a column takes apart from its values. In a chunk of a very wide table that is the greater part.
const COLUMN_BYTES: usize = 256;

impl NumberedRows {
    /// `receive` gets a local shard, the indices of some of its vertices, and their values in each of `columns`.
    pub(super) async fn shuffle(
        &self,
        rounds: &mut Rounds,
        columns: &[usize],
        receive: impl Fn(usize, &[i64], &[Column]) -> Result<()> + Sync,
    ) -> Result<()> {
        let reader = SplitReader::new(self.loader.splits(Table::Vertices));
        let round = ShuffleRows { properties: self, columns, reader, receive };
        self.loader.reading(Table::Vertices, rounds.run(&round)).await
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

struct ShuffleRows<'a, R> {
    properties: &'a NumberedRows,
    columns: &'a [usize],
    reader: SplitReader<LocatedRows<'a>>,
    receive: R,
}

impl<R> ShuffleRows<'_, R> {
    /// The rows of one chunk or more, unless none is left.
    fn next_batch(&self) -> Result<Option<Rows>> {
        let NumberedRows { loader, locations, .. } = self.properties;
        let open = |split| LocatedRows {
            loader,
            locations,
            chunks: reader::open(loader, split, Columns::With(self.columns)),
            located: VecDeque::new(),
            next_ids: ChunkId::first_of(split),
        };
        // The chunks are held twice: apart and joined, and then joined and as messages.
        let most_bytes = loader.budget.of(Portion::Small) / loader.workers.threads() / 2;
        let mut locations = Vec::new();
        let mut chunks = Vec::new();
        let mut bytes = 0;
        while locations.len() < ROWS_A_SHARD * loader.shards.count()
            && bytes <= most_bytes
            && let Some((_, rows)) = self.reader.next(open)?
        {
            bytes += rows.columns.iter().map(|column| COLUMN_BYTES + column.memory()).sum::<usize>();
            locations.extend(rows.locations);
            chunks.push(rows.columns);
        }
        let join = |(place, &number): (usize, &usize)| {
            safe_point();
            let parts = Vec::from_iter(chunks.iter().map(|columns| columns[place].clone()));
            Column::concat(loader.source.fields()[number].kind, &parts)
        };
        let columns = self.columns.iter().enumerate().map(join).collect();
        Ok((!chunks.is_empty()).then_some(Rows { locations, columns }))
    }
}

impl<R: Fn(usize, &[i64], &[Column]) -> Result<()> + Sync> Round for ShuffleRows<'_, R> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let NumberedRows { loader, numbering, .. } = self.properties;
        let Some(Rows { locations, columns }) = self.next_batch()? else { return Ok(false) };
        let shards = Vec::from_iter(locations.iter().map(|&location| numbering.shard_at(location) as u32));
        let by_shard = Buckets::new(loader.shards.count(), &shards, 0u32..);
        loader.shards.scatter(outbox, &by_shard, |frame, chosen| {
            let shard = shards[chosen[0] as usize] as usize;
            let mut frame =
                frame.numbers(chosen.iter().map(|&row| numbering.index_in(shard, locations[row as usize])));
            let chosen = chosen.to_vec().into();
            for column in &columns {
                safe_point();
                frame = frame.column(&column.take_rows(&chosen));
            }
            frame
        })?;
        loader.output.report_progress(PROGRESS, self.reader.progress());
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        let loader = &self.properties.loader;
        let local = loader.shards.recipient(message)?;
        let indices = message.numbers()?;
        let values = self.columns.iter().map(|&number| {
            safe_point();
            let values = message.column()?;
            let is_as_planned =
                values.kind() == loader.source.fields()[number].kind && values.len() == indices.len();
            if is_as_planned { Ok(values) } else { Err(Error::malformed()) }
        });
        (self.receive)(local, &indices, &values.collect::<Result<Vec<_>>>()?)
    }
}
