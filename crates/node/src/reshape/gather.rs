//! The asker's part in reshaping a column: it has the rows of its shards [pulled](super::pull), and cuts each shard's into chunks.
//!
//! Whoever wants one shard of a node usually wants the others next, and each pull has to ask every holder. So a node pulls all the
//! shards that it stores with the same first holder together.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;

use phantom_format::columns::{Column, Kind};
use phantom_format::graph::{Order, Piece, decode_column, decode_repeats};
use phantom_protocol::{Fault, Route, Snapshot, Sources};
use phantom_runtime::memory::with_room;

use super::pull::{Arrival, pull};
use super::repeats::Repeats;
use super::shelf::{self, Kept, Making, ShelfFile};
use super::{ShardColumn, mismatch};
use crate::context::Context;

/// About how many bytes of rows are read together, and how many of chunks go to the shelf together.
const KEPT_AT_ONCE: usize = 256 << 10;

/// One shard's chunks of a column, which are encoded.
pub async fn chunks(node: &Arc<Context>, wanted: ShardColumn) -> Result<Arc<Vec<Kept>>, Fault> {
    if let Some(making) = node.reshaping.shelves.gathered.of(wanted.snapshot).find(wanted) {
        return making.await;
    }
    // It must begin even if whoever asks gives up before the leader has answered.
    let begun = tokio::spawn(begin(node.clone(), wanted)).await;
    begun.map_err(|error| Fault::Network(None, error.to_string()))??.await
}

async fn begin(node: Arc<Context>, wanted: ShardColumn) -> Result<Making<Vec<Kept>>, Fault> {
    let node = &node;
    let reshaping = &node.reshaping;
    let sources = reshaping.whereabouts.sources(wanted.snapshot).await?;
    let route = sources.routes.get(wanted.shard as usize).ok_or_else(mismatch)?;
    let is_stored_here = |route: &Route| route.sources.contains(&node.config.address);
    let is_beside = |other: &&Route| {
        other.shard == wanted.shard
            || (is_stored_here(route) && is_stored_here(other) && other.sources[0] == route.sources[0])
    };
    let others = sources.routes.iter().filter(is_beside).map(|route| route.shard);
    let shelf = reshaping.shelves.gathered.of(wanted.snapshot);
    let make = |shards: &[u32]| {
        let pulling = pull(node.clone(), sources.clone(), shards.to_vec(), wanted.column);
        let arrivals = shelf::make(node, &reshaping.pull_turns, ready(Ok(())), |()| pulling);
        let cut_shard = |&shard: &u32| {
            let (context, file, sources) = (node.clone(), shelf.file.clone(), sources.clone());
            let work = move |arrivals| cut(context, file, sources, ShardColumn { shard, ..wanted }, arrivals);
            shelf::make(node, &reshaping.gather_turns, arrivals.outcome.clone(), work)
        };
        shards.iter().map(cut_shard).collect()
    };
    Ok(shelf.find_or_make(wanted, others, make))
}

async fn cut(
    node: Arc<Context>,
    file: Arc<ShelfFile>,
    sources: Arc<Sources>,
    wanted: ShardColumn,
    arrivals: Arc<Vec<Arrival>>,
) -> Result<Vec<Kept>, Fault> {
    let node = &node;
    let holders = &sources.routes[wanted.shard as usize].sources;
    let fetch = |piece| node.replicas.fetch(Snapshot::blob(wanted.snapshot, wanted.shard, piece), holders);
    let lengths = Order::decode_lengths(&fetch(Piece::ORDER).await?)?;
    let mut repeats = Repeats::new(decode_repeats(&fetch(Piece::SPLITS).await?)?);
    let mut chunks = Chunks {
        kind: sources.snapshot.fields.get(wanted.column).ok_or_else(mismatch)?.kind,
        lengths: lengths.clone().into(),
        parts: Vec::new(),
        encoded: Vec::new(),
    };
    let mut kept = Vec::new();
    let own = Vec::from_iter(arrivals.iter().filter(|arrival| arrival.shard == wanted.shard));
    let mut left = &own[..];
    while !left.is_empty() {
        let mut bytes = 0;
        let count = left.iter().take_while(|arrival| {
            bytes += arrival.rows.size();
            bytes <= KEPT_AT_ONCE
        });
        let (some, rest) = left.split_at(count.count().max(1));
        left = rest;
        let encoded =
            shelf::read(node, wanted.snapshot, some.iter().map(|it| it.rows.clone()).collect()).await?;
        for (Arrival { repeated, .. }, bytes) in some.iter().zip(encoded) {
            let rows = with_room(bytes.len(), || decode_column(&bytes))?;
            let new = rows.len().checked_sub(*repeated).ok_or_else(mismatch)?;
            chunks.add(repeats.set_aside(rows.slice(*repeated, new)))?;
        }
        if chunks.encoded.iter().map(Vec::len).sum::<usize>() >= KEPT_AT_ONCE {
            kept.extend(file.keep(node, std::mem::take(&mut chunks.encoded)).await);
        }
    }
    // A shard that has no rows still has a chunk.
    chunks.add(Column::new(chunks.kind))?;
    if !chunks.lengths.is_empty() {
        return Err(mismatch());
    }
    kept.extend(file.keep(node, chunks.encoded).await);
    repeats.fill(node, &file, wanted.snapshot, &lengths, &mut kept).await?;
    Ok(kept)
}

/// Cuts rows into chunks as they come.
struct Chunks {
    kind: Kind,
    /// How many more rows each chunk needs that is not whole yet.
    lengths: VecDeque<u32>,
    /// What the first of those has.
    parts: Vec<Column>,
    encoded: Vec<Vec<u8>>,
}

impl Chunks {
    fn add(&mut self, mut rows: Column) -> Result<(), Fault> {
        while let Some(missing) = self.lengths.front_mut().filter(|_| rows.kind() == self.kind) {
            let taken = rows.len().min(*missing as usize);
            self.parts.push(rows.slice(0, taken));
            rows = rows.slice(taken, rows.len() - taken);
            *missing -= taken as u32;
            if *missing > 0 {
                break;
            }
            self.lengths.pop_front();
            let parts = std::mem::take(&mut self.parts);
            let bytes: usize = parts.iter().map(Column::memory).sum();
            self.encoded.push(with_room(2 * bytes, || Column::concat(self.kind, &parts).encode()));
        }
        if rows.is_empty() { Ok(()) } else { Err(mismatch()) }
    }
}
