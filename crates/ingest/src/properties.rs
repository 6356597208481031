//! The rounds in which each row of the vertex table goes to its shard, and on to the sink.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::columns::Column;
use phantom_io::tables::{Chunk, Ids};

use crate::Sink;
use crate::error::{Error, Result};
use crate::groups::Groups;
use crate::loader::{Loader, Share};
use crate::moves::Directory;
use crate::ranks::Ranks;
use crate::rounds::{Output, Pieces, Round, Rounds};
use crate::source::{Feed, Table};
use crate::vertices::Vertices;
use crate::wire::{Fields, Frame};

/// The size of one chunk of all of a shard's columns, memory permitting.
const CHUNK: usize = 1 << 20;

/// The most bytes of rows that wait while their homes are asked where they should go.
const WINDOW: usize = 16 << 20;

/// Enough of them to keep a thread busy between two barriers, and to be worth a question to a node.
const FOR_A_THREAD: usize = 4 << 20;
const FOR_A_NODE: usize = 64 << 10;

/// Enters every row's vertex in `vertices`. Without a `directory`, all vertices are at home.
pub async fn deliver(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    vertices: &Vertices<'_>,
    directory: Option<&Directory<'_>>,
    ranks: Option<&Ranks>,
) -> Result<()> {
    // No block is held yet, so their memory is free. A growing column may take twice its size.
    let room = loader.allowance(Share::Blocks) / loader.owned.len().max(1) / 2;
    let chunk = room.min(CHUNK.max(loader.source.fields().len() << 16));
    let feed = Feed::new(loader, Table::Vertices);
    let mut round = Rows { loader, feed, ranks, vertices, chunk, window: None };
    match directory {
        None => drop(rounds.run(&round).await?),
        // Each round sends one window of rows while it reads the next, whose shards are looked up in between.
        Some(directory) => {
            let mut ready = Vec::new();
            loop {
                round.window = Some(Window { ready: Mutex::new(ready), ..Window::default() });
                rounds.run(&round).await?;
                ready = round.window.take().map(|window| window.read.into_inner()).unwrap_or_default();
                let keys: Vec<_> = ready.iter().flat_map(|batch| &batch.keys).copied().collect();
                let Some(mut shards) = directory.look_up(rounds, &keys).await?.map(Vec::into_iter) else {
                    break;
                };
                for batch in &mut ready {
                    batch.shards = shards.by_ref().take(batch.keys.len()).collect();
                }
            }
        }
    }
    for draft in loader.drafts() {
        // Even if it is empty: a column's kind is read from its chunks.
        draft.lock().cut_chunk(&rounds.pieces);
        rounds.store_pieces().await?;
    }
    Ok(())
}

/// Some rows of the vertex table, and the shard that each goes to.
struct Batch {
    split: usize,
    keys: Vec<i64>,
    columns: Vec<Column>,
    shards: Vec<u32>,
}

#[derive(Default)]
struct Window {
    /// Rows whose shards are known.
    ready: Mutex<Vec<Batch>>,
    /// Rows for the next round, and their size.
    read: Mutex<Vec<Batch>>,
    bytes: AtomicUsize,
}

struct Rows<'a> {
    loader: &'a Loader,
    feed: Feed<'a>,
    ranks: Option<&'a Ranks>,
    vertices: &'a Vertices<'a>,
    chunk: usize,
    /// Absent if rows go straight from the feed to their homes.
    window: Option<Window>,
}

impl Rows<'_> {
    fn read(&self) -> Result<Option<Batch>> {
        let loader = self.loader;
        let Some((place, chunk)) = self.feed.next()? else { return Ok(None) };
        let (keys, columns) = match (chunk, self.ranks) {
            (Chunk::Vertices { ids: Ids::Int(keys), columns }, None) => (keys, columns),
            (Chunk::Vertices { ids: Ids::Text(ids), columns }, Some(ranks)) => {
                let keys = ranks.keys(place)?;
                if keys.len() != ids.len() {
                    return Err(loader.source.changed(place.split));
                }
                (keys, columns)
            }
            _ => return Err(loader.source.changed(place.split)),
        };
        let shards = keys.iter().map(|&key| loader.home_of(key) as u32).collect();
        Ok(Some(Batch { split: place.split, keys, columns, shards }))
    }

    /// Reads rows for the next round. Returns false if there are enough, or none left.
    fn read_ahead(&self, window: &Window) -> Result<bool> {
        let loader = self.loader;
        let enough = (FOR_A_THREAD * loader.workers.threads()).max(FOR_A_NODE * loader.nodes).min(WINDOW);
        let has_room = window.bytes.load(Relaxed) <= enough.min(loader.allowance(Share::Small));
        let Some(batch) = (if has_room { self.read()? } else { None }) else { return Ok(false) };
        let columns = batch.columns.iter().map(Column::memory).sum::<usize>();
        // A key is also held in a question, and in its answer.
        window.bytes.fetch_add(columns + 48 * batch.keys.len(), Relaxed);
        window.read.lock().push(batch);
        Ok(true)
    }

    fn send(&self, Batch { split, keys, columns, shards }: Batch, out: &Output) -> Result<()> {
        let loader = self.loader;
        let groups = Groups::new(loader.shards(), &shards, 0u32..);
        let mut frame = Frame::default();
        for (shard, rows) in loader.shards_with(&groups) {
            let rows = rows.iter().copied();
            let add = |frame: Frame, column: &Column| frame.column(&column.take(rows.clone().map(Some)));
            frame.0.clear();
            frame = frame.value((shard, split)).numbers(rows.clone().map(|row| keys[row as usize]));
            frame = columns.iter().fold(frame, add);
            out.send(loader.owner(shard), &frame)?;
        }
        Ok(())
    }
}

impl Round for Rows<'_> {
    const PROGRESS: Range<f64> = 0.6..0.8;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        let batch =
            self.window.as_ref().map_or_else(|| self.read(), |window| Ok(window.ready.lock().pop()))?;
        let has_sent = batch.map(|batch| self.send(batch, out)).transpose()?.is_some();
        let has_read = self.window.as_ref().map_or(Ok(false), |window| self.read_ahead(window))?;
        Ok((has_sent || has_read).then(|| self.feed.progress()))
    }

    fn consume(&self, _: usize, message: &mut Fields, pieces: &Pieces) -> Result<()> {
        let loader = self.loader;
        let (shard, split) = message.value()?;
        let (slot, keys) = (loader.slot(shard)?, message.numbers()?);
        let draft = &mut *loader.drafts()[slot].lock();
        let mut repeated = None;
        self.vertices.add(slot, &keys, |_, seen| {
            repeated = repeated.or((!draft.rows.append(seen.ordinal())).then_some(seen.key));
        })?;
        if let Some(key) = repeated {
            let id = self.ranks.map_or_else(|| Ok(key.to_string()), |ranks| ranks.quote(shard, key))?;
            let file = loader.source.describe(split);
            return Err(Error::Input(format!("{file}: the vertex id {id} is repeated; ids must be unique")));
        }
        for column in &mut draft.columns {
            let rows = message.column()?;
            if rows.kind() != column.kind() || rows.len() != keys.len() {
                return Err(Error::garbled());
            }
            column.append(&rows);
        }
        if draft.columns.iter().map(Column::memory).sum::<usize>() > self.chunk {
            draft.cut_chunk(pieces);
        }
        Ok(())
    }
}
