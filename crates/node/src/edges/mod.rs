//! Picks the rows at or among some vertices, a page at a time.
//!
//! One node gathers a page in three rounds. The holders of all shards say where the vertices are. Those of the vertices'
//! shards then [`scan`] their blocks to count the rows, and those whose rows fall on the page scan again to send them. If only
//! the [`latest`] rows are wanted, a scan for their [`cutoffs`] comes before those two.
//!
//! The first such question has the holders build their timelines meanwhile. Later ones read those instead, if their rows are [`few`].

mod cutoffs;
mod few;
mod latest;
mod scan;
mod wanted;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use phantom_api::MAX_ROWS_BYTES;
use phantom_format::columns::Column;
use phantom_format::jobs::Id;
use phantom_protocol::{Directory, EdgeQuery, EdgesFound, Fault, PickEdges, Route, Snapshot};
use phantom_runtime::memory::Precedence;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use self::cutoffs::{Cutoffs, Recency};
use self::scan::{Page, Scan};
use self::wanted::Places;
use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};
use crate::rows::locate;
use crate::timelines::Shards;

/// A page has as many rows as fit if a value takes this much. It has fewer if they take more.
const BYTES_A_VALUE: usize = 16;

/// A page ends at the first shard that is cut short, so each may send so many times its share of the bytes.
const MOST_SHARES: u64 = 4;

/// Asks which of these vertices are in some shards, and at which indices.
#[derive(Serialize, Deserialize)]
struct LocateIds {
    snapshot: Arc<Snapshot>,
    ids: Vec<Id>,
    shards: Vec<u32>,
    /// For every shard, in order.
    directory: Directory,
    wants_timelines: bool,
}

impl Request for LocateIds {
    const NAME: &str = "node.locate_ids";
    type Response = Result<Vec<Located>, Fault>;
}

/// A vertex's shard, its index there, and its position among the ids that were sought.
type Located = (u32, u32, usize);

/// Asks for the cutoffs of the vertices in some shards.
#[derive(Serialize, Deserialize)]
struct FindCutoffs {
    query: EdgeQuery,
    places: Places,
}

impl Request for FindCutoffs {
    const NAME: &str = "node.find_cutoffs";
    type Response = Result<Vec<((u32, u32), Recency)>, Fault>;
}

/// Asks how many rows each of some shards answers for. With a page, it asks for those of its rows instead, and the bulk has
/// each shard's encoded columns in turn.
#[derive(Serialize, Deserialize)]
struct ScanEdges {
    query: EdgeQuery,
    places: Places,
    cutoffs: Vec<((u32, u32), Recency)>,
    shards: Vec<(u32, Option<Page>)>,
}

impl Request for ScanEdges {
    const NAME: &str = "node.scan_edges";
    type Response = Result<Vec<u64>, Fault>;
}

/// Adds the handlers through which a coordinator asks this node, and other nodes do.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    let server = holders::serve(node, few::serve(node, server), Precedence::ForClient, locate_here);
    let server = holders::serve(node, server, Precedence::ForClient, scan_here);
    let server = holders::serve(node, server, Precedence::ForClient, find_cutoffs_here);
    holders::serve(node, server, Precedence::ForClient, gather)
}

async fn locate_here(
    node: Arc<Context>,
    LocateIds { snapshot, ids, shards, directory, wants_timelines }: LocateIds,
    _: Vec<Bytes>,
) -> Result<(Vec<Located>, Vec<Bytes>), Fault> {
    let mut places = Vec::new();
    for route in shards.iter().map(|&shard| &directory[shard as usize]) {
        let shard = ShardColumns { node: &node, snapshot: &snapshot, route, sharing: true };
        places.extend(
            locate(&shard, &ids).await?.into_iter().map(|(sought, index)| (route.shard, index, sought)),
        );
    }
    // Building reads far too much for the leader to pass on.
    let is_cut =
        directory.iter().flat_map(|route| &route.sources).any(|it| node.client.relay_to(it).is_some());
    let shards = Shards { node, snapshot, numbers: shards, fetched: Arc::default() };
    if wants_timelines && !is_cut && shards.are_due() {
        shards.start_building(directory);
    }
    Ok((places, Vec::new()))
}

async fn find_cutoffs_here(
    node: Arc<Context>,
    FindCutoffs { query, places }: FindCutoffs,
    _: Vec<Bytes>,
) -> Result<(Vec<((u32, u32), Recency)>, Vec<Bytes>), Fault> {
    let mut cutoffs = Vec::new();
    for &shard in places.keys() {
        cutoffs.extend(Scan::new(&node, &query, &places, shard)?.cutoffs().await?);
    }
    Ok((cutoffs, Vec::new()))
}

async fn scan_here(
    node: Arc<Context>,
    ScanEdges { query, places, cutoffs, shards }: ScanEdges,
    _: Vec<Bytes>,
) -> Result<(Vec<u64>, Vec<Bytes>), Fault> {
    let cutoffs = Cutoffs::from_iter(cutoffs);
    let mut counts = Vec::new();
    let mut bulk = Vec::new();
    for (shard, page) in shards {
        let is_count = page.is_none();
        let (count, columns) = Scan::new(&node, &query, &places, shard)?.run(&cutoffs, page).await?;
        counts.push(count);
        if !is_count {
            bulk.extend(columns.iter().map(|column| Bytes::from(column.encode())));
        }
    }
    Ok((counts, bulk))
}

/// Asks the holders of all shards where some vertices are. If the asker `wants_timelines`, they start to build any that they lack.
pub async fn find(
    node: &Context,
    snapshot: &Arc<Snapshot>,
    ids: &[Id],
    directory: &Directory,
    wants_timelines: bool,
) -> Result<Vec<Located>, Fault> {
    let locate = |holder, routes: Vec<Route>| async move {
        let request = LocateIds {
            snapshot: snapshot.clone(),
            ids: ids.to_vec(),
            shards: routes.iter().map(|route| route.shard).collect(),
            directory: directory.clone(),
            wants_timelines,
        };
        Ok(holders::call(&node.client, &holder, &request, &[]).await?.0)
    };
    ask_holders(directory.to_vec(), HEAD_START, locate).await
}

async fn gather(
    node: Arc<Context>,
    request: PickEdges,
    _: Vec<Bytes>,
) -> Result<(EdgesFound, Vec<Bytes>), Fault> {
    let PickEdges { query, ids, .. } = &request;
    let mut places = Places::new();
    let mut unknown = BTreeSet::from_iter(0..ids.len());
    let directory = query.routes[..].into();
    for (shard, index, sought) in find(&node, &query.snapshot, ids, &directory, true).await? {
        unknown.remove(&sought);
        places.entry(shard).or_default().push(index);
    }
    crate::spellings::refuse_respelled(
        &node,
        &query.snapshot,
        unknown.iter().map(|&at| &ids[at]),
        &directory,
    )
    .await?;
    if query.latest.is_some_and(|latest| latest.count == 0) {
        places.clear();
    }
    let (rows, page) = read_page(&node, &request, &places).await?;
    Ok((EdgesFound { rows, unknown: unknown.into_iter().collect() }, page))
}

/// How many rows all pages have, and the encoded columns of the one that is asked for.
async fn read_page(node: &Context, request: &PickEdges, places: &Places) -> Result<(u64, Vec<Bytes>), Fault> {
    let PickEdges { query, limit, skip, .. } = request;
    let page_rows = (MAX_ROWS_BYTES / BYTES_A_VALUE / query.columns.len()).max(1) as u64;
    if *skip == 0
        && let Some(columns) = few::pick(node, query, places, page_rows as usize).await?
    {
        let rows = columns[0].len() as u64;
        return Ok((rows, if rows > *limit { Vec::new() } else { encode(&query.order().sort(&columns)) }));
    }
    let cutoffs = find_cutoffs(node, query, places).await?;
    let counts =
        scan(node, query, places, &cutoffs, places.keys().map(|&shard| (shard, None)).collect()).await?;
    let rows = counts.values().map(|&(count, _)| count).sum();
    if rows > *limit {
        return Ok((rows, Vec::new()));
    }

    let wanted = rows.min(*skip)..rows.min(skip.saturating_add(page_rows));
    let pages = divide(wanted, counts.iter().map(|(&shard, &(count, _))| (shard, count)));
    let asked = pages.iter().map(|(&shard, page)| (shard, Some(page.clone())));
    let mut parts = Vec::new();
    for ((_, columns), page) in
        scan(node, query, places, &cutoffs, asked.collect()).await?.into_values().zip(pages.values())
    {
        let is_cut_short = columns[0].len() as u64 != page.rows.end - page.rows.start;
        parts.push(columns);
        if is_cut_short {
            break;
        }
    }
    let columns = scan::join(query, &parts);
    let count = scan::rows_within(&columns, MAX_ROWS_BYTES);
    let columns = Vec::from_iter(columns.iter().map(|column| column.slice(0, count)));
    { Allowance::OF_PICKED_ROWS }.spend(columns.iter().map(Column::memory).sum())?;
    Ok((rows, encode(&if count as u64 == rows { query.order().sort(&columns) } else { columns })))
}

fn encode(columns: &[Column]) -> Vec<Bytes> {
    columns.iter().map(|column| Bytes::from(column.encode())).collect()
}

/// Each shard's part of the `wanted` rows, given how many rows each has. The first may fill an answer by itself.
fn divide(wanted: Range<u64>, counts: impl Iterator<Item = (u32, u64)>) -> BTreeMap<u32, Page> {
    let mut first = 0;
    let mut pages = BTreeMap::new();
    for (shard, count) in counts {
        let own = |row: u64| row.clamp(first, first + count) - first;
        let rows = own(wanted.start)..own(wanted.end);
        if !rows.is_empty() {
            let share = MAX_ROWS_BYTES as u64 * (rows.end - rows.start) / (wanted.end - wanted.start);
            let bytes = if pages.is_empty() { MAX_ROWS_BYTES as u64 } else { MOST_SHARES * share };
            pages.insert(shard, Page { rows, bytes: bytes as usize });
        }
        first += count;
    }
    pages
}

/// There are none unless only the latest rows are wanted.
async fn find_cutoffs(
    node: &Context,
    query: &EdgeQuery,
    places: &Places,
) -> Result<Vec<((u32, u32), Recency)>, Fault> {
    let ask = |holder, routes: Vec<Route>| async move {
        let places = routes.iter().map(|route| (route.shard, places[&route.shard].clone())).collect();
        Ok(holders::call(&node.client, &holder, &FindCutoffs { query: query.clone(), places }, &[]).await?.0)
    };
    let shards = places.keys().filter(|_| query.latest.is_some());
    ask_holders(shards.map(|&shard| query.routes[shard as usize].clone()).collect(), HEAD_START, ask).await
}

/// Has the holders of some shards scan them. Returns each shard's count, and the columns of its page if it has one.
async fn scan(
    node: &Context,
    query: &EdgeQuery,
    places: &Places,
    cutoffs: &[((u32, u32), Recency)],
    pages: BTreeMap<u32, Option<Page>>,
) -> Result<BTreeMap<u32, (u64, Vec<Column>)>, Fault> {
    let malformed = || Fault::Unreadable("a holder's rows are malformed".into());
    let pages = &pages;
    let ask = |holder, routes: Vec<Route>| async move {
        let shards = Vec::from_iter(routes.iter().map(|route| (route.shard, pages[&route.shard].clone())));
        let request =
            ScanEdges { query: query.clone(), places: places.clone(), cutoffs: cutoffs.to_vec(), shards };
        let (counts, bulk) = holders::call(&node.client, &holder, &request, &[]).await?;
        let mut columns = bulk.iter().map(|bytes| Column::decode(bytes).map_err(|_| malformed()));
        let answer = |((shard, page), count): ((u32, Option<Page>), u64)| {
            let sent = page.map_or(0, |_| query.columns.len());
            let columns = (0..sent).map(|_| columns.next().ok_or_else(malformed)?);
            Ok((shard, (count, columns.collect::<Result<_, Fault>>()?)))
        };
        request.shards.into_iter().zip(counts).map(answer).collect()
    };
    let routes = pages.keys().map(|&shard| query.routes[shard as usize].clone()).collect();
    let answers = BTreeMap::from_iter(ask_holders(routes, HEAD_START, ask).await?);
    if answers.len() == pages.len() { Ok(answers) } else { Err(malformed()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_few_rows_of_a_shard_do_not_make_a_page_by_themselves() {
        let pages = divide(990..51_000, [(2, 1000), (5, 0), (7, 100_000)].into_iter());
        let parts = Vec::from_iter(pages.iter().map(|(&shard, page)| (shard, page.rows.clone())));
        assert_eq!(parts, [(2, 990..1000), (7, 0..50_000)]);
        assert!(pages.values().all(|page| page.bytes >= MAX_ROWS_BYTES));
    }
}
