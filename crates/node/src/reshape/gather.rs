//! The asker's part in an exchange: it has the rows of its shards [pulled](super::pull), and cuts those of a column into chunks.
//!
//! Whoever wants one shard of a node usually wants the others next, and each pull has to ask many holders. So a node pulls all the
//! shards that it stores with the same first holder together, unless its shelf is crowded.

use std::collections::VecDeque;
use std::sync::Arc;

use phantom_format::columns::{Column, Kind};
use phantom_format::graph::{Order, Piece, decode_repeats};
use phantom_protocol::{Fault, Route, RunId, Snapshot, Sources};
use phantom_runtime::memory::with_room;

use super::batch::{Batch, KEPT_AT_ONCE, Lists, Reader};
use super::grid::Grid;
use super::repeats::Repeats;
use super::shelf::{self, Item, Making, Stage};
use super::{Band, Derived, mismatch, pull};
use crate::context::Context;

/// All that comes to one shard, as one list. A column's has a batch for each chunk.
pub async fn gathered(
    node: &Arc<Context>,
    snapshot: RunId,
    derived: Derived,
    shard: u32,
    band: &Band,
) -> Result<Making, Fault> {
    let wanted = Item { snapshot, derived, stage: Stage::Gathered, number: shard };
    if let Some(making) = node.reshaping.shelf.find(wanted) {
        return Ok(making);
    }
    // It must begin even if whoever asks gives up before the leader has answered.
    let sources = node.reshaping.whereabouts.sources(derived.home(snapshot));
    let (node, band) = (node.clone(), band.clone());
    let begun = tokio::spawn(async move { begin(&node, wanted, band, sources.await?) });
    begun.await.map_err(|error| Fault::Network(None, error.to_string()))?
}

fn begin(node: &Arc<Context>, wanted: Item, band: Band, sources: Arc<Sources>) -> Result<Making, Fault> {
    let reshaping = &node.reshaping;
    let route = sources.routes.get(wanted.number as usize).ok_or_else(mismatch)?;
    let grid = Grid::of(&sources.snapshot, node.config.routing);
    let group_of = |route: &Route| grid.map(|grid| grid.group_of(route.shard));
    let is_stored_here = |route: &Route| route.sources.contains(&node.config.address);
    let looks_ahead = is_stored_here(route) && !reshaping.shelf.is_crowded();
    let is_beside = |other: &&Route| {
        other.shard == route.shard
            || (looks_ahead
                && is_stored_here(other)
                && other.sources[0] == route.sources[0]
                && group_of(other) == group_of(route))
    };
    let others = sources.routes.iter().filter(is_beside).map(|route| Item { number: route.shard, ..wanted });
    let make = |items: &[Item]| {
        let shards = &Vec::from_iter(items.iter().map(|item| item.number));
        let arrivals = pull::for_shards(node, wanted, band, sources.clone(), grid, shards);
        let finish = |(position, &number): (usize, &u32)| {
            let (context, sources) = (node.clone(), sources.clone());
            let arrivals = arrivals.clone();
            let own = async move { Ok(arrivals.await?[position].clone()) };
            let work = move |own| async move {
                match wanted.derived {
                    Derived::Column(column) => {
                        cut(&context, &sources, Item { number, ..wanted }, column, own).await
                    }
                    _ => Ok(vec![own]),
                }
            };
            shelf::make(node, &reshaping.gather_turns, own, work)
        };
        shards.iter().enumerate().map(finish).collect()
    };
    Ok(reshaping.shelf.find_or_make(wanted, others, make))
}

async fn cut(
    node: &Context,
    sources: &Sources,
    wanted: Item,
    column: usize,
    arrivals: Vec<Batch>,
) -> Result<Lists, Fault> {
    let lane = node.reshaping.shelf.lane(wanted);
    let holders = &sources.routes[wanted.number as usize].sources;
    let fetch = |piece| node.replicas.fetch(Snapshot::blob(wanted.snapshot, wanted.number, piece), holders);
    let lengths = Order::decode_lengths(&fetch(Piece::ORDER).await?)?;
    let mut repeats = Repeats::new(decode_repeats(&fetch(Piece::SPLITS).await?)?);
    let mut chunks = Chunks {
        kind: sources.snapshot.fields.get(column).ok_or_else(mismatch)?.kind,
        lengths: lengths.into(),
        parts: Vec::new(),
        encoded: Vec::new(),
    };
    let mut kept = Vec::new();
    let mut reader = Reader::new(node, &arrivals);
    while let Some([rows]) = reader.next_of().await? {
        chunks.add(repeats.set_aside(rows))?;
        if chunks.encoded.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() >= KEPT_AT_ONCE {
            kept.extend(lane.keep(node, std::mem::take(&mut chunks.encoded)).await?);
        }
    }
    // A shard that has no rows still has a chunk.
    chunks.add(Column::new(chunks.kind))?;
    if !chunks.lengths.is_empty() {
        return Err(mismatch());
    }
    kept.extend(lane.keep(node, chunks.encoded).await?);
    repeats.fill(node, &lane, &mut kept).await?;
    Ok(vec![kept])
}

/// Cuts rows into chunks as they come.
struct Chunks {
    kind: Kind,
    /// How many more rows each chunk needs that is not whole yet.
    lengths: VecDeque<u32>,
    /// What the first of those has.
    parts: Vec<Column>,
    /// The whole ones, each with its number of rows.
    encoded: Vec<(usize, Vec<u8>)>,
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
            let encoded = with_room(2 * bytes, || Column::concat(self.kind, &parts).encode());
            self.encoded.push((parts.iter().map(Column::len).sum(), encoded));
        }
        if rows.is_empty() { Ok(()) } else { Err(mismatch()) }
    }
}
