//! Reads the vertex table, and shuffles each row to its vertex's shard, which stores the rows in chunks as they come.
//!
//! If vertices are in their hash shards, a reader knows where a row goes, and one round does it all. If they have
//! migrated it must ask first. Rows then go in *windows*: a round sends one window while it reads the next, whose
//! shards are looked up before the following round. Either way a row crosses the network once.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Host, Outbox, Result, Round};
use phantom_format::columns::{Column, ColumnBuilder};
use phantom_io::tables::{Chunk, Ids};

use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns};
use crate::loader::{Loader, Rounds};
use crate::placement::directory::Directory;
use crate::reader::ChunkReader;
use crate::source::Table;
use crate::string_ids::StringIds;
use crate::vertices::Vertices;

const PROGRESS: Range<f64> = 0.6..0.8;

/// The size of one stored chunk of all of a shard's columns, memory permitting. Many columns get some bytes each.
const CHUNK_BYTES: usize = 1 << 20;
const CHUNK_BYTES_A_COLUMN: usize = 64 << 10;

/// A window should keep each thread busy between two barriers, and be worth a look-up on each node.
const WINDOW_BYTES_A_THREAD: usize = 4 << 20;
const WINDOW_BYTES_A_NODE: usize = 64 << 10;
const LARGEST_WINDOW: usize = 64 << 20;

/// What a row in a window takes besides its columns: its key and shard, and their copies in a look-up.
const WINDOW_BYTES_A_ROW: usize = 48;

/// Stores the property columns of this node's shards, and adds every row's vertex to `vertices`.
///
/// Without a `directory`, all vertices are in their hash shards.
pub async fn store(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &Vertices<'_>,
    directory: Option<&Directory<'_>>,
    string_ids: Option<&StringIds>,
) -> Result<()> {
    // No block is held yet, so their memory is free. A growing column may take twice its size.
    let affordable = loader.budget.of(Portion::Blocks) / loader.local_shards().max(1) / 2;
    let wanted = CHUNK_BYTES.max(loader.source.fields().len() * CHUNK_BYTES_A_COLUMN);
    let round = ShuffleRows {
        loader,
        reader: ChunkReader::new(loader, Table::Vertices),
        string_ids,
        vertices,
        chunk_bytes: wanted.min(affordable),
    };
    match directory {
        None => rounds.run(&round).await?,
        Some(directory) => shuffle_in_windows(rounds, &round, directory).await?,
    }
    for builder in &loader.builders {
        // The last chunk is stored even if it is empty, because a column's kind is read from its chunks.
        builder.lock().cut_chunk(&loader.output);
        loader.output.flush().await?;
    }
    Ok(())
}

async fn shuffle_in_windows(
    rounds: &mut Rounds,
    rows: &ShuffleRows<'_>,
    directory: &Directory<'_>,
) -> Result<()> {
    let loader = rows.loader;
    let wanted = (WINDOW_BYTES_A_THREAD * loader.workers.threads()).max(WINDOW_BYTES_A_NODE * loader.nodes);
    let window_bytes = wanted.min(LARGEST_WINDOW).min(loader.budget.of(Portion::Small));
    let mut window = Vec::new();
    loop {
        let round = ShuffleWindow {
            rows,
            to_send: Mutex::new(window),
            read_ahead: Mutex::default(),
            read_ahead_bytes: AtomicUsize::new(0),
            window_bytes,
        };
        rounds.run(&round).await?;
        window = round.read_ahead.into_inner();

        let keys = Vec::from_iter(window.iter().flat_map(|rows| &rows.keys).copied());
        let Some(shards) = directory.look_up(rounds, &keys).await? else { return Ok(()) };
        let mut shards = shards.into_iter();
        for rows in &mut window {
            rows.shards = shards.by_ref().take(rows.keys.len()).collect();
        }
    }
}

/// Some rows of the vertex table, and the shard that each goes to.
struct Rows {
    split: usize,
    keys: Vec<i64>,
    columns: Vec<Column>,
    shards: Vec<u32>,
}

/// Sends rows to their hash shards as it reads them.
struct ShuffleRows<'a> {
    loader: &'a Loader,
    reader: ChunkReader<'a>,
    string_ids: Option<&'a StringIds>,
    vertices: &'a Vertices<'a>,
    chunk_bytes: usize,
}

impl ShuffleRows<'_> {
    /// More rows, addressed to their hash shards.
    fn read(&self) -> Result<Option<Rows>> {
        let loader = self.loader;
        let Some((chunk_id, chunk)) = self.reader.next()? else { return Ok(None) };
        let (keys, columns) = match (chunk, self.string_ids) {
            (Chunk::Vertices { ids: Ids::Int(keys), columns }, None) => (keys, columns),
            (Chunk::Vertices { ids: Ids::Text(ids), columns }, Some(string_ids)) => {
                let keys = string_ids.take_keys(chunk_id)?;
                if keys.len() != ids.len() {
                    return Err(loader.source.changed(chunk_id.split));
                }
                (keys, columns)
            }
            _ => return Err(loader.source.changed(chunk_id.split)),
        };
        let shards = keys.iter().map(|&key| loader.hash_shard(key) as u32).collect();
        loader.output.report_progress(PROGRESS, self.reader.progress());
        Ok(Some(Rows { split: chunk_id.split, keys, columns, shards }))
    }

    fn send(&self, rows: Rows, outbox: &Outbox) -> Result<()> {
        let shards = &self.loader.shards;
        let by_shard = Buckets::new(shards.count(), &rows.shards, 0u32..);
        shards.scatter(outbox, &by_shard, |frame, chosen| {
            let mut frame =
                frame.value(rows.split).numbers(chosen.iter().map(|&row| rows.keys[row as usize]));
            let chosen = chosen.to_vec().into();
            for column in &rows.columns {
                frame = frame.column(&column.take_rows(&chosen));
            }
            frame
        })
    }

    fn repeated_id(&self, local: usize, split: usize, key: i64) -> Result<Error> {
        let id = match self.string_ids {
            Some(string_ids) => string_ids.quote(self.loader.shards.local()[local], key)?,
            None => key.to_string(),
        };
        let file = self.loader.source.describe(split);
        Ok(Error::Input(format!("{file}: the vertex id {id} is repeated; ids must be unique")))
    }
}

impl Round for ShuffleRows<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some(rows) = self.read()? else { return Ok(false) };
        self.send(rows, outbox)?;
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        let local = self.loader.shards.recipient(message)?;
        let split = message.value()?;
        let keys = message.numbers()?;
        let builder = &mut *self.loader.builders[local].lock();

        let mut repeated = None;
        self.vertices.add(local, &keys, |_, vertex| {
            if !builder.rows.append(vertex.ordinal()) {
                repeated.get_or_insert(vertex.key);
            }
        })?;
        if let Some(key) = repeated {
            return Err(self.repeated_id(local, split, key)?);
        }

        for column in &mut builder.columns {
            let values = message.column()?;
            if values.kind() != column.kind() || values.len() != keys.len() {
                return Err(Error::malformed());
            }
            column.append(&values);
        }
        if builder.columns.iter().map(ColumnBuilder::memory).sum::<usize>() > self.chunk_bytes {
            builder.cut_chunk(&self.loader.output);
        }
        Ok(())
    }
}

/// Sends one window of rows whose shards are known, and reads the next.
struct ShuffleWindow<'a> {
    rows: &'a ShuffleRows<'a>,
    to_send: Mutex<Vec<Rows>>,
    read_ahead: Mutex<Vec<Rows>>,
    read_ahead_bytes: AtomicUsize,
    window_bytes: usize,
}

impl ShuffleWindow<'_> {
    /// Returns false if all of this window has been sent.
    fn send_some(&self, outbox: &Outbox) -> Result<bool> {
        let Some(rows) = self.to_send.lock().pop() else { return Ok(false) };
        self.rows.send(rows, outbox)?;
        Ok(true)
    }

    /// Returns false if the next window is full, or no rows are left.
    fn read_some(&self) -> Result<bool> {
        if self.read_ahead_bytes.load(Relaxed) > self.window_bytes {
            return Ok(false);
        }
        let Some(rows) = self.rows.read()? else { return Ok(false) };
        let column_bytes: usize = rows.columns.iter().map(Column::memory).sum();
        self.read_ahead_bytes.fetch_add(column_bytes + WINDOW_BYTES_A_ROW * rows.keys.len(), Relaxed);
        self.read_ahead.lock().push(rows);
        Ok(true)
    }
}

impl Round for ShuffleWindow<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let has_sent = self.send_some(outbox)?;
        let has_read = self.read_some()?;
        Ok(has_sent || has_read)
    }

    fn consume(&self, from: usize, message: &mut FrameReader) -> Result<()> {
        self.rows.consume(from, message)
    }
}
