//! Picks rows from the holders' [timelines](crate::timelines), if they fit one page. That costs only the rows at the vertices.
//!
//! A timeline has the addresses of a row's ends, so the holders of those are then asked for their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use phantom_api::MAX_ROWS_BYTES;
use phantom_filter::Filter;
use phantom_format::columns::{Bitmap, Column, ColumnBuilder};
use phantom_format::jobs::{self, Wanted};
use phantom_layout::{Address, Timelines};
use phantom_protocol::{EdgeQuery, Fault, Latest, Route, Snapshot};
use phantom_runtime::memory::Precedence;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use super::latest;
use super::scan::refusal;
use super::wanted::Places;
use crate::allowance::Allowance;
use crate::columns::{ShardColumns, numbers_of};
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};
use crate::timelines::{self, Sieve};

/// So many rows are tested together.
const ROWS_AT_ONCE: usize = 8192;

/// Asks for the rows that some shards answer for, if there are at most so many. The bulk has the addresses of their sources and of their
/// targets, then every edge column, and last the side on which each was found. If only the `latest` are wanted, each vertex sends its own.
#[derive(Serialize, Deserialize)]
struct ReadTimelines {
    snapshot: Arc<Snapshot>,
    needs_both_ends: bool,
    /// It names neither `src` nor `dst`.
    filter: Option<String>,
    latest: Option<Latest>,
    places: Places,
    shards: Vec<u32>,
    most: usize,
}

impl Request for ReadTimelines {
    const NAME: &str = "node.read_timelines";
    /// Whether it has sent them.
    type Response = Result<bool, Fault>;
}

/// Asks for the ids at some indices of some shards. The bulk has a column for each shard.
#[derive(Serialize, Deserialize)]
struct NameIndices {
    snapshot: Arc<Snapshot>,
    shards: Vec<(Route, Vec<u32>)>,
}

impl Request for NameIndices {
    const NAME: &str = "node.name_indices";
    /// Whether it has sent them. They may be too long.
    type Response = Result<bool, Fault>;
}

pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    let server = holders::serve(node, server, Precedence::ForClient, read_here);
    holders::serve(node, server, Precedence::ForClient, name_here)
}

/// Some rows that the holders have sent.
struct Read {
    /// `src`, `dst` and every edge column.
    columns: Vec<Column>,
    /// For each row, the vertex in whose timeline it was, and on which side of that.
    found_at: Vec<(Address, usize)>,
}

/// The query's columns of all its rows, unless a holder has no timelines or the rows are more than `most`.
pub async fn pick(
    node: &Context,
    query: &EdgeQuery,
    places: &Places,
    most: usize,
) -> Result<Option<Vec<Column>>, Fault> {
    let fields = query.snapshot.row_fields();
    let filter = query.filter.as_deref().map(Filter::parse).transpose().map_err(refusal)?;
    let filter_of_ids = filter.filter(|it| it.columns().iter().any(|&name| name == "src" || name == "dst"));
    let filter_of_ids = filter_of_ids.map(|filter| filter.bind(&fields)).transpose().map_err(refusal)?;
    let mut asked = query.clone();
    if let Some(filter) = &filter_of_ids {
        // Holders cannot test it, so they send ever more of the latest rows until enough pass. One that can fail must see all.
        asked.filter = None;
        asked
            .latest
            .iter_mut()
            .for_each(|it| it.count = if filter.may_fail() { u64::MAX } else { deeper(it.count) });
    }
    loop {
        let Some(Read { columns, found_at }) = read(node, &asked, places, most).await? else {
            return Ok(None);
        };
        let column =
            |name: &str| &columns[fields.iter().position(|it| it.name == name).expect("it was bound")];
        let passing = filter_of_ids.as_ref().map(|filter| filter.select(found_at.len(), column));
        let passing = passing.transpose().map_err(refusal)?.unwrap_or_else(|| Bitmap::ones(found_at.len()));
        let columns = Vec::from_iter(query.columns.iter().map(|&at| columns[at].clone()));
        let rows = match (query.latest, &mut asked.latest) {
            (Some(wanted), Some(sent)) => {
                let Some(rows) = latest_rows(query, &columns, &found_at, &passing, wanted.count, sent.count)
                else {
                    sent.count = deeper(sent.count);
                    continue;
                };
                rows
            }
            _ => passing.iter().map(|row| row as u32).collect(),
        };
        let rows = rows.into();
        let columns = Vec::from_iter(columns.iter().map(|column| column.take_rows(&rows)));
        return Ok((columns.iter().map(Column::memory).sum::<usize>() <= MAX_ROWS_BYTES).then_some(columns));
    }
}

/// How many of each vertex's latest rows to ask for, if so many may be too few.
fn deeper(count: u64) -> u64 {
    count.saturating_mul(8)
}

/// The `wanted` number of each vertex's `passing` rows, unless that needs more of some vertex's than the most that were `sent`.
fn latest_rows(
    query: &EdgeQuery,
    columns: &[Column],
    found_at: &[(Address, usize)],
    passing: &Bitmap,
    wanted: u64,
    sent: u64,
) -> Option<Vec<u32>> {
    let compare = query.order().comparison(columns);
    let mut rows = Vec::from_iter(0..found_at.len() as u32);
    rows.sort_by(&compare);
    let mut counts = BTreeMap::<Address, (u64, u64)>::new();
    rows.retain(|&row| {
        let (seen, picked) = counts.entry(found_at[row as usize].0).or_default();
        let is_picked = passing.get(row as usize) && *picked < wanted;
        *seen += 1;
        *picked += u64::from(is_picked);
        is_picked
    });
    // Equal rows stand for each other, so where both ends have picked some, the end that has more has them all.
    let once = |equal: &[u32]| {
        let by_target: usize = equal.iter().map(|&row| found_at[row as usize].1).sum();
        equal[..by_target.max(equal.len() - by_target)].to_vec()
    };
    let is_enough = counts.values().all(|&(seen, picked)| picked == wanted || seen < sent);
    is_enough.then(|| rows.chunk_by(|one, other| compare(one, other).is_eq()).flat_map(once).collect())
}

/// The rows of a query whose filter names no id, with the same reservations as in [`pick`].
async fn read(
    node: &Context,
    query: &EdgeQuery,
    places: &Places,
    most: usize,
) -> Result<Option<Read>, Fault> {
    let fields = query.snapshot.row_fields();
    let sent_columns = fields.len() + 1;
    let ask = |holder, routes: Vec<Route>| async move {
        let request = ReadTimelines {
            snapshot: query.snapshot.clone(),
            needs_both_ends: query.needs_both_ends,
            filter: query.filter.clone(),
            latest: query.latest,
            places: places.clone(),
            // What all holders send together must be within a few pages.
            most: most.min(super::MOST_SHARES as usize * most * routes.len() / places.len()),
            shards: routes.iter().map(|route| route.shard).collect(),
        };
        let (has_sent, bulk) = holders::call(&node.client, &holder, &request, &[]).await?;
        Ok(vec![has_sent.then(|| decode(&bulk, sent_columns)).transpose()?])
    };
    let routes = places.keys().map(|&shard| query.routes[shard as usize].clone()).collect();
    let Some(parts) = Option::<Vec<_>>::from_iter(ask_holders(routes, HEAD_START, ask).await?) else {
        return Ok(None);
    };
    let numbers = |at: usize| parts.iter().flat_map(move |part| numbers_of(&part[at]));
    let ends = [0, 1].map(|end| Vec::from_iter(numbers(end).map(|&it| Address(it as u64))));
    if ends[0].len() > most {
        return Ok(None);
    }
    let Some(ids) = name(node, query, &ends).await? else { return Ok(None) };
    let joined =
        |at: usize| Column::concat(fields[at].kind, &Vec::from_iter(parts.iter().map(|it| it[at].clone())));
    let sides = numbers(fields.len()).map(|&side| usize::from(side != 0));
    Ok(Some(Read {
        columns: ids.into_iter().chain((2..fields.len()).map(joined)).collect(),
        found_at: sides.enumerate().map(|(row, side)| (ends[side][row], side)).collect(),
    }))
}

/// The ids at two lists of addresses, unless they take more than a page.
async fn name(
    node: &Context,
    query: &EdgeQuery,
    ends: &[Vec<Address>; 2],
) -> Result<Option<[Column; 2]>, Fault> {
    let split = |&Address(address): &Address| (address as u32, (address >> 32) as u32);
    let mut wanted = BTreeMap::<u32, Vec<u32>>::new();
    for (shard, index) in BTreeSet::from_iter(ends.iter().flatten().map(split)) {
        wanted.entry(shard).or_default().push(index);
    }
    let wanted = &wanted;
    let ask = |holder, routes: Vec<Route>| async move {
        let shards = routes.iter().map(|route| (route.clone(), wanted[&route.shard].clone())).collect();
        let request = NameIndices { snapshot: query.snapshot.clone(), shards };
        let (has_sent, bulk) = holders::call(&node.client, &holder, &request, &[]).await?;
        let columns = if has_sent { decode(&bulk, routes.len())? } else { Vec::new() };
        Ok(Vec::from_iter(routes.iter().map(|route| route.shard).zip(columns)))
    };
    let routes = wanted.keys().map(|&shard| query.routes[shard as usize].clone()).collect();
    let named = BTreeMap::from_iter(ask_holders(routes, HEAD_START, ask).await?);
    if wanted.iter().any(|(shard, indices)| named.get(shard).map(Column::len) != Some(indices.len())) {
        return Ok(None);
    }
    let kind = query.snapshot.row_fields()[0].kind;
    let ids = |addresses: &Vec<Address>| {
        let mut ids = ColumnBuilder::new(kind);
        let mut bytes = 0;
        for (shard, index) in addresses.iter().map(split) {
            let id = named[&shard].get(wanted[&shard].partition_point(|&other| other < index));
            bytes += if let phantom_format::columns::Value::String(text) = id { text.len() } else { 0 };
            (bytes <= MAX_ROWS_BYTES).then(|| ids.push(id))?;
        }
        Some(ids.finish())
    };
    Ok(ids(&ends[0]).zip(ids(&ends[1])).map(Into::into))
}

fn decode(bulk: &[Bytes], columns: usize) -> Result<Vec<Column>, Fault> {
    let decoded = Option::<Vec<_>>::from_iter(bulk.iter().map(|bytes| Column::decode(bytes).ok()));
    decoded
        .filter(|it| it.len() == columns)
        .ok_or_else(|| Fault::Unreadable("a holder's rows are malformed".into()))
}

async fn name_here(
    node: Arc<Context>,
    NameIndices { snapshot, shards }: NameIndices,
    _: Vec<Bytes>,
) -> Result<(bool, Vec<Bytes>), Fault> {
    let mut allowance = Allowance::OF_PICKED_ROWS;
    let mut bulk = Vec::new();
    for (route, indices) in &shards {
        let ids = ShardColumns { node: &node, snapshot: &snapshot, route, sharing: true }.ids().await?;
        match allowance.take(&ids, indices.iter().copied().map(Some)) {
            Ok(ids) => bulk.push(ids.encode().into()),
            Err(_) => return Ok((false, Vec::new())),
        }
    }
    Ok((true, bulk))
}

async fn read_here(
    node: Arc<Context>,
    request: ReadTimelines,
    _: Vec<Bytes>,
) -> Result<(bool, Vec<Bytes>), Fault> {
    let columns = request.read(&node);
    Ok((columns.is_some(), columns.iter().flatten().map(|column| column.encode().into()).collect()))
}

impl ReadTimelines {
    fn read(&self, node: &Context) -> Option<Vec<Column>> {
        let query = jobs::EdgeQuery { filter: self.filter.clone(), wanted: Wanted::Presence };
        let sieve = Sieve::new(&query, &self.snapshot)?;
        let fields = &self.snapshot.edge_fields;
        let mut ends = [Vec::new(), Vec::new()];
        let mut parts = vec![Vec::new(); fields.len()];
        let mut sides = Vec::new();
        let mut bytes = 0;
        for &shard in &self.shards {
            let timelines = timelines::kept(node, &self.snapshot, shard)?;
            for &index in self.places.get(&shard)? {
                let band = &timelines.bands()[timelines.band_of(index)];
                let own = i64::from(index) << 32 | i64::from(shard);
                for (side, positions) in
                    self.rows_of(&timelines, &sieve, index, self.most - sides.len())?.iter().enumerate()
                {
                    sides.extend(positions.iter().map(|_| side as i64));
                    ends[side].extend(positions.iter().map(|_| own));
                    ends[1 - side].extend(positions.iter().map(|&position| band.far_end(position).0 as i64));
                    for positions in positions.chunks(ROWS_AT_ONCE / 8) {
                        for (at, parts) in parts.iter_mut().enumerate() {
                            let column = band.column(at, positions);
                            bytes += column.memory();
                            (bytes <= MAX_ROWS_BYTES).then(|| parts.push(column))?;
                        }
                    }
                }
            }
        }
        let columns = fields.iter().zip(&parts).map(|(field, parts)| Column::concat(field.kind, parts));
        Some(ends.map(Column::ints).into_iter().chain(columns).chain([Column::ints(sides)]).collect())
    }

    /// By side, the positions of the rows that a vertex sends, if there are at most so many.
    fn rows_of(
        &self,
        timelines: &Timelines,
        sieve: &Sieve,
        index: u32,
        most: usize,
    ) -> Option<[Vec<u32>; 2]> {
        let sides = match self.latest {
            Some(wanted) => {
                let wanted = Latest { count: wanted.count.min(most as u64 + 1), ..wanted };
                latest::pick(
                    timelines,
                    Timelines::time_among(&self.snapshot.edge_fields),
                    sieve,
                    index,
                    wanted,
                )?
            }
            None => [
                self.wanted_rows(timelines, sieve, index, 0, most)?,
                self.wanted_rows(timelines, sieve, index, 1, most)?,
            ],
        };
        (sides[0].len() + sides[1].len() <= most).then_some(sides)
    }

    /// The positions of the rows on one side of a vertex that pass and that it answers for, if there are at most so many.
    fn wanted_rows(
        &self,
        timelines: &Timelines,
        sieve: &Sieve,
        index: u32,
        side: usize,
        most: usize,
    ) -> Option<Vec<u32>> {
        let band = &timelines.bands()[timelines.band_of(index)];
        let is_named = |position: u32| {
            let Address(far) = band.far_end(position);
            self.places
                .get(&(far as u32))
                .is_some_and(|named| named.binary_search(&((far >> 32) as u32)).is_ok())
        };
        let mut wanted = Vec::new();
        if self.needs_both_ends && side == 1 {
            return Some(wanted);
        }
        // A row is answered for by its source, if that is among the vertices.
        let is_answered = |&position: &u32| match side {
            0 => !self.needs_both_ends || is_named(position),
            _ => !is_named(position),
        };
        let mut rows = timelines.rows(index, side, &sieve.times).filter(is_answered).peekable();
        while rows.peek().is_some() {
            let positions = Vec::from_iter(rows.by_ref().take(ROWS_AT_ONCE));
            wanted.extend(sieve.test(band, &positions)?.passing.iter().map(|row| positions[row]));
            if wanted.len() > most {
                return None;
            }
        }
        Some(wanted)
    }
}
