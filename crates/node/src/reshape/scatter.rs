//! A holder's part in reshaping a column: it decodes a source's rows, sorts them by destination, and hands them out.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use phantom_bsp::Buckets;
use phantom_format::columns::{Column, Field};
use phantom_format::graph::{
    Bundle, Form, Piece, Slab, SplitIndex, decode_column, decode_destinations, decode_splits,
};
use phantom_protocol::memory::Shares;
use phantom_protocol::{Fault, HeldSplit, Route, RunId, Snapshot};
use phantom_runtime::memory::with_room;
use phantom_tables::decode_excerpt;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::shelf::{self, Kept, Making, Scattered, ShelfFile};
use super::{ShardColumn, mismatch};
use crate::context::Context;
use crate::holders::HEAD_START;

/// A holder that is still at work says so after this long, so that it is not taken for a frozen one.
const PATIENCE: Duration = HEAD_START.checked_div(2).unwrap();

/// How many bytes of rows are sorted at once: one part in so many of the node's slack, within these bounds.
const SORTED_ONE_IN: u64 = 64;
const LEAST_SORTED: u64 = 512 << 10;
const MOST_SORTED: u64 = 4 << 20;

/// Asks for the rows that some sources have for some shards: shard by shard, and in the sources' order. The answer's bulk has
/// them as encoded columns.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    pub snapshot: RunId,
    pub column: usize,
    pub shards: Vec<u32>,
    pub sources: Vec<u32>,
    /// How many of those rows the asker has already.
    pub after: usize,
    /// The answer ends once it has this many bytes.
    pub enough: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Pulled {
    /// The sources are being scattered, so ask again.
    NotYet,
    /// The bulk begins with some rows that the asker has already, if it had those from another holder.
    Rows {
        repeated: usize,
        /// For each column in the bulk, its shard and how many rows it has.
        counts: Vec<(u32, usize)>,
        are_last: bool,
    },
}

impl Request for Pull {
    const NAME: &str = "node.pull_column";
    type Response = Result<Pulled, Fault>;
}

pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    let node = node.clone();
    server.handle(move |pull: Pull, _| {
        let node = node.clone();
        async move {
            let answer = async {
                let (pulled, rows) = pull.answer(&node).await?;
                Ok((pulled, shelf::read(&node, pull.snapshot, rows).await?))
            };
            match answer.await {
                Ok((pulled, bulk)) => (Ok(pulled), bulk),
                Err(fault) => (Err(fault), Vec::new()),
            }
        }
    })
}

impl Pull {
    pub async fn answer(&self, node: &Arc<Context>) -> Result<(Pulled, Vec<Kept>), Fault> {
        let Self { snapshot, column, .. } = *self;
        let sources =
            self.sources.iter().map(|&shard| scattered(node, ShardColumn { snapshot, shard, column }));
        let Ok(sources) = timeout(PATIENCE, join_all(sources)).await else {
            return Ok((Pulled::NotYet, Vec::new()));
        };
        let sources = sources.into_iter().collect::<Result<Vec<_>, _>>()?;
        let of_shard = |shard: u32| {
            let pieces = sources.iter().filter_map(move |source| source.get(shard as usize)).flatten();
            pieces.map(move |piece| (shard, piece))
        };
        let mut repeated = self.after;
        let mut counts = Vec::new();
        let mut chosen = Vec::new();
        let mut bytes = 0;
        let mut are_last = true;
        for (shard, (rows, kept)) in self.shards.iter().copied().flat_map(of_shard) {
            if chosen.is_empty() && repeated >= *rows {
                repeated -= rows;
            } else if bytes < self.enough {
                bytes += kept.size();
                counts.push((shard, *rows));
                chosen.push(kept.clone());
            } else {
                are_last = false;
                break;
            }
        }
        Ok((Pulled::Rows { repeated, counts, are_last }, chosen))
    }
}

fn scattered(node: &Arc<Context>, source: ShardColumn) -> Making<Scattered> {
    let shelf = node.reshaping.shelves.scattered.of(source.snapshot);
    let make = |_: &[u32]| {
        let scattering = scatter(node.clone(), shelf.file.clone(), source);
        vec![shelf::make(node, &node.reshaping.scatter_turns, ready(Ok(())), |()| scattering)]
    };
    shelf.find_or_make(source, [source.shard], make)
}

async fn scatter(node: Arc<Context>, file: Arc<ShelfFile>, source: ShardColumn) -> Result<Scattered, Fault> {
    let sources = node.reshaping.whereabouts.sources(source.snapshot).await?;
    let sorted_at_once = Shares::of(node.config.memory).slack / SORTED_ONE_IN;
    let mut scatter = Scatter {
        node: &node,
        file,
        source,
        field: sources.snapshot.fields.get(source.column).ok_or_else(mismatch)?,
        route: sources.routes.get(source.shard as usize).ok_or_else(mismatch)?,
        sorted_at_once: sorted_at_once.clamp(LEAST_SORTED, MOST_SORTED) as usize,
        unsorted: Vec::new(),
        rows: 0,
        destinations: VecDeque::new(),
        next_destinations: 0,
        scattered: vec![Vec::new(); sources.snapshot.shards.len()],
    };
    let (numbers, counts): (Vec<_>, Vec<_>) =
        decode_splits(&scatter.piece(Piece::SPLITS).await?)?.into_iter().unzip();
    let splits = node.reshaping.whereabouts.splits(source.snapshot, numbers).await?;
    for (split, rows) in splits.iter().zip(counts) {
        scatter.add_split(split).await?;
        if std::mem::take(&mut scatter.rows) != rows {
            return Err(mismatch());
        }
    }
    scatter.sort().await?;
    Ok(scatter.scattered)
}

struct Scatter<'a> {
    node: &'a Context,
    file: Arc<ShelfFile>,
    source: ShardColumn,
    field: &'a Field,
    route: &'a Route,
    sorted_at_once: usize,
    unsorted: Vec<Column>,
    /// How many rows the present split has given.
    rows: u64,
    /// Those of the rows from the first unsorted one on, as far as they have been read, and the piece that follows.
    destinations: VecDeque<u32>,
    next_destinations: usize,
    scattered: Scattered,
}

impl Scatter<'_> {
    async fn piece(&self, piece: Piece) -> Result<Bytes, Fault> {
        let blob = Snapshot::blob(self.source.snapshot, self.source.shard, piece);
        Ok(self.node.replicas.fetch(blob, &self.route.sources).await?)
    }

    async fn add_split(&mut self, (split, holders): &HeldSplit) -> Result<(), Fault> {
        let replicas = &self.node.replicas;
        let index = SplitIndex::decode(&replicas.fetch(split.blob(0), holders).await?)?;
        for (columns, piece) in index.bundles.into_iter().zip(1..) {
            if columns.contains(&self.source.column) {
                let bundle = replicas.fetch(split.blob(piece), holders).await?;
                for slab in Bundle::slabs_of(self.source.column, &bundle)? {
                    self.add_slab(slab).await?;
                }
            }
        }
        Ok(())
    }

    async fn add_slab(&mut self, Slab { form, bytes, .. }: Slab) -> Result<(), Fault> {
        let field = self.field;
        if form == Form::Encoded {
            return self.add(with_room(bytes.len(), || decode_column(&bytes))?).await;
        }
        for rows in decode_excerpt(bytes, field).map_err(|error| fault_in(field, error))? {
            self.add(rows.map_err(|error| fault_in(field, error))?).await?;
        }
        Ok(())
    }

    async fn add(&mut self, rows: Column) -> Result<(), Fault> {
        if rows.kind() != self.field.kind {
            return Err(mismatch());
        }
        self.rows += rows.len() as u64;
        self.unsorted.push(rows);
        if self.unsorted.iter().map(Column::memory).sum::<usize>() >= self.sorted_at_once {
            self.sort().await?;
        }
        Ok(())
    }

    /// Puts the unsorted rows on the shelf.
    async fn sort(&mut self) -> Result<(), Fault> {
        let parts = std::mem::take(&mut self.unsorted);
        let count = parts.iter().map(Column::len).sum();
        while self.destinations.len() < count {
            let piece = self.piece(Piece::destinations(self.next_destinations)).await?;
            self.destinations.extend(decode_destinations(&piece)?);
            self.next_destinations += 1;
        }
        let destinations = Vec::from_iter(self.destinations.drain(..count));
        let shards = self.scattered.len();
        if destinations.iter().max().is_some_and(|&shard| shard as usize >= shards) {
            return Err(mismatch());
        }
        let by_shard = Buckets::new(shards, &destinations, 0u32..);
        let with_rows = Vec::from_iter((0..shards).filter(|&shard| !by_shard.get(shard).is_empty()));
        let encoded = with_room(2 * parts.iter().map(Column::memory).sum::<usize>(), || {
            let all = Column::concat(self.field.kind, &parts);
            drop(parts);
            with_rows
                .iter()
                .map(|&shard| all.take_rows(&by_shard.get(shard).to_vec().into()).encode())
                .collect()
        });
        for (shard, kept) in with_rows.into_iter().zip(self.file.keep(self.node, encoded).await) {
            self.scattered[shard].push((by_shard.get(shard).len(), kept));
        }
        Ok(())
    }
}

/// The stored bytes have passed their own checksum, so whatever is wrong with them was wrong in the input.
fn fault_in(field: &Field, error: phantom_tables::Error) -> Fault {
    let name = &field.name;
    match error {
        phantom_tables::Error::Memory(reason) => Fault::OutOfMemory(reason),
        // A reader gives up when its work is stopped for want of memory, which says nothing of the column.
        _ if phantom_runtime::memory::is_overdue() => Fault::OutOfMemory(error.to_string()),
        _ => Fault::Input(format!(
            "the column `{name}` is damaged in the files that were loaded; mend them, and load them again"
        )),
    }
}
