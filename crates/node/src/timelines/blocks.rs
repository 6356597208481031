//! Fetches the rows of all the blocks of some shards. A chunk is decoded where it is stored, and only the wanted spans travel.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use phantom_format::columns::{Bitmap, Column, Narrow};
use phantom_format::graph::{Piece, RowIndex, ShardId, Span, decode_edge_column, decode_starts, holder};
use phantom_layout::BlockRows;
use phantom_protocol::{Directory, Fault, Route, Snapshot};
use phantom_runtime::memory::{Precedence, with_room};
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use crate::columns::ShardColumns;
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};

/// An answer ends with the chunk that takes it past so many bytes.
const ANSWER_BYTES: usize = 2 << 20;

/// Asks for the rows that some holders have of their blocks with the `wanted` shards, which ascend. Each holder comes with the chunk
/// to go on from. The bulk has the starts and then the columns of each span in turn.
#[derive(Serialize, Deserialize)]
struct ReadBlocks {
    snapshot: Arc<Snapshot>,
    wanted: Vec<u32>,
    holders: Vec<(Route, usize)>,
}

/// What one holder has sent.
#[derive(Serialize, Deserialize)]
struct Sent {
    /// The other shard, the first edge, the place and the number of rows of each span.
    spans: Vec<(u32, u64, [usize; 2], usize)>,
    /// The chunk to go on from, if any is left.
    next: Option<usize>,
}

impl Request for ReadBlocks {
    const NAME: &str = "node.read_blocks";
    type Response = Result<Vec<Sent>, Fault>;
}

/// By shard, the rows of the blocks of the `wanted` shards, which ascend. It leaves out those of any holder that is not to be asked, and adds
/// the bytes that came from other nodes to those `fetched`.
pub async fn fetch(
    node: &Arc<Context>,
    snapshot: &Arc<Snapshot>,
    directory: &Directory,
    wanted: &[u32],
    is_asked: impl Fn(u32) -> bool,
    fetched: &AtomicU64,
) -> Result<BTreeMap<u32, Vec<BlockRows>>, Fault> {
    let is_wanted = |shard: u32| wanted.binary_search(&shard).is_ok();
    let holds_any = |&shard: &u32| {
        !snapshot.edge_fields.is_empty()
            && is_asked(shard)
            && wanted.iter().any(|&it| holder(ShardId(it), ShardId(shard)).0 == shard)
    };
    let mut unread = BTreeMap::from_iter((0..directory.len() as u32).filter(holds_any).map(|it| (it, 0)));
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    while !unread.is_empty() {
        let ask = |source, routes: Vec<Route>| {
            let holders = routes.iter().map(|route| (route.clone(), unread[&route.shard])).collect();
            let request = ReadBlocks { snapshot: snapshot.clone(), wanted: wanted.to_vec(), holders };
            async move {
                let (sent, bulk) = match source == node.config.address {
                    true => read_here(node.clone(), request, Vec::new()).await?,
                    false => holders::call(&node.client, &source, &request, &[]).await?,
                };
                if source != node.config.address {
                    fetched.fetch_add(bulk.iter().map(|bytes| bytes.len() as u64).sum(), Relaxed);
                }
                let mut bulk = bulk.iter();
                let answers = routes.iter().zip(sent).map(|(route, Sent { spans, next })| {
                    let rows = spans.into_iter().map(|span| unpack(snapshot, span, &mut bulk));
                    Some((route.shard, rows.collect::<Option<Vec<_>>>()?, next))
                });
                let answers = answers.collect::<Option<Vec<_>>>().filter(|it| it.len() == routes.len());
                answers.ok_or_else(|| Fault::Unreadable("a holder's rows are malformed".into()))
            }
        };
        let routes = unread.keys().map(|&shard| preferring(node, &directory[shard as usize])).collect();
        let answers = ask_holders(routes, HEAD_START, ask).await?;
        unread.clear();
        for (holder, rows, next) in answers {
            unread.extend(next.map(|chunk| (holder, chunk)));
            for rows in rows {
                if rows.other.0 != holder && is_wanted(rows.other.0) {
                    let seen_from_other = BlockRows { other: ShardId(holder), ..rows.clone() };
                    by_shard.entry(rows.other.0).or_default().push(seen_from_other);
                }
                if is_wanted(holder) {
                    by_shard.entry(holder).or_default().push(rows);
                }
            }
        }
    }
    // Answers come in any order, and nothing else should depend on that.
    by_shard.values_mut().for_each(|rows| rows.sort_by_key(|it| (it.other, it.place)));
    Ok(by_shard)
}

/// The same route, with this node first if it is on it.
fn preferring(node: &Context, route: &Route) -> Route {
    let mut route = route.clone();
    route.sources.sort_by_key(|source| *source != node.config.address);
    route
}

fn unpack<'a>(
    snapshot: &Snapshot,
    (other, first_edge, place, rows): (u32, u64, [usize; 2], usize),
    bulk: &mut impl Iterator<Item = &'a Bytes>,
) -> Option<BlockRows> {
    let starts = bulk.next().filter(|it| it.len() == size_of::<u64>() * rows.div_ceil(64))?;
    let starts = Bitmap::from_words(bytemuck::pod_collect_to_vec(starts), rows);
    let columns = snapshot.edge_fields.iter().map(|field| Narrow::decode(bulk.next()?, field.kind, rows));
    let columns = columns.collect::<Option<_>>().filter(|_| (other as usize) < snapshot.shards.len())?;
    Some(BlockRows { other: ShardId(other), first_edge, place, starts, columns })
}

/// Adds the handler through which other nodes ask this one.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(node, server, Precedence::ForClient, read_here)
}

async fn read_here(
    node: Arc<Context>,
    ReadBlocks { snapshot, wanted, holders }: ReadBlocks,
    _: Vec<Bytes>,
) -> Result<(Vec<Sent>, Vec<Bytes>), Fault> {
    let is_wanted = |shard: u32| wanted.binary_search(&shard).is_ok();
    let mut bulk = Vec::new();
    let mut bytes = 0;
    let mut answers = Vec::new();
    for (route, first) in &holders {
        let mut sent = Sent { spans: Vec::new(), next: Some(*first) };
        if bytes < ANSWER_BYTES {
            let shard = ShardColumns { node: &node, snapshot: &snapshot, route, sharing: true };
            let index = RowIndex::decode(&shard.piece(Piece::ROW_INDEX).await?)?;
            let wanted_of = |spans: &Vec<Span>| {
                Vec::from_iter(
                    spans.iter().filter(|it| is_wanted(route.shard) || is_wanted(it.other.0)).cloned(),
                )
            };
            let mut chunks = index.chunks().iter().skip(*first).map(wanted_of).filter(|it| !it.is_empty());
            while bytes < ANSWER_BYTES
                && let Some(spans) = chunks.next()
            {
                let packed = pack(&shard, &spans, index.rows_of(spans[0].chunk)).await?;
                bytes += packed.iter().map(Bytes::len).sum::<usize>();
                bulk.extend(packed);
                sent.spans.extend(spans.iter().map(|span| {
                    (span.other.0, span.edges.start, [span.chunk, span.rows.start], span.rows.len())
                }));
            }
            sent.next = chunks.next().map(|spans| spans[0].chunk);
        }
        answers.push(sent);
    }
    Ok((answers, bulk))
}

/// The starts and the columns of each of some spans of one chunk, which has so many rows.
async fn pack(shard: &ShardColumns<'_>, spans: &[Span], rows: usize) -> Result<Vec<Bytes>, Fault> {
    let fields = &shard.snapshot.edge_fields;
    let chunk = spans[0].chunk;
    let starts = decode_starts(&shard.piece(Piece::row_starts(chunk, fields.len())).await?, rows)?;
    let stored = (0..fields.len()).map(|at| shard.piece(Piece::edge_column(chunk, at, fields.len())));
    let mut columns = Vec::new();
    for (stored, field) in try_join_all(stored).await?.iter().zip(fields) {
        let decode = || decode_edge_column(stored, field.kind, rows);
        columns.push(with_room(stored.len() + 2 * size_of::<u64>() * rows, decode)?);
    }
    let mut packed = Vec::new();
    for Span { rows, .. } in spans {
        let starts = Bitmap::from(starts.as_arrow().slice(rows.start, rows.len()));
        packed.push(Bytes::copy_from_slice(bytemuck::cast_slice(starts.words())));
        let narrow =
            |column: &Column| Bytes::from(Narrow::of(&column.slice(rows.start, rows.len())).encode());
        packed.extend(columns.iter().map(narrow));
    }
    // The disk may not make it wait, and this thread may have other work.
    tokio::task::yield_now().await;
    Ok(packed)
}
