//! Lines up results of other snapshots with this one's shards, by the users' ids.
//!
//! It is a hash join among the members of a pass, so each id and each row travels a fixed number of times, however many
//! shards there are:
//!
//! 1. Each vertex of this snapshot tells the node that its id hashes to where it lives. That makes the [`index`].
//! 2. The members share out the other snapshot's shards, and send each row to the node that its id hashes to.
//! 3. That node passes it on to the vertex's shard, or drops it if this snapshot has no such vertex. If this snapshot spells that
//!    id in another way, the vertex's shard is told, and fails the jobs that read the result.
//!
//! Shards are read a few at a time, and only the columns that an expression names travel.

mod index;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_algorithms::Registry;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_filter::{Filter, Quantity};
use phantom_format::columns::Origin;
use phantom_format::columns::decimal::Precision;
use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::ResultColumn;
use phantom_format::jobs::{Job, Measure, as_written};
use phantom_protocol::memory::SHARDS_FOR_ONE_AT_ONCE;
use phantom_protocol::{Fault, ForeignResult, Pass, Route, used_output};
use phantom_storage::Object;

use self::index::{Index, Key, Place, Unsorted, keys_of, rows_by_owner};
use crate::allowance::Allowance;
use crate::columns::{ShardColumns, ShardResult};
use crate::directory::Namer;
use crate::local_graph::LocalGraph;
use crate::run::{Routes, Run};
use crate::shuffle::shuffle;

/// Results of other snapshots as if they were of this one, by output and by shard of this node.
pub type Joined = BTreeMap<(Object, u32), Arc<ShardResult>>;

/// Some rows of a result, with the columns that are wanted. Each row has a `T` that says whose it is.
struct Rows<T> {
    owners: Vec<T>,
    columns: Vec<Column>,
}

/// What has come of a result for one shard.
#[derive(Default)]
struct Arrived {
    pieces: Vec<Rows<u32>>,
    /// The indices of the vertices whose ids the result spells in another way.
    respelled: Vec<u32>,
}

/// Joins the results that a pass's order lists. Every member must call it, from a driver.
pub async fn join(
    run: &Run,
    graph: &LocalGraph,
    order: &Pass,
    routes: Routes,
    rounds: &mut Rounds<()>,
) -> Result<Joined, Fault> {
    let mut joined = Joined::new();
    if order.foreign.is_empty() {
        return Ok(joined);
    }
    let mut join = Join { run, graph, rounds, sharing: order.sharing };
    let index = join.index(&routes).await?;
    for result in order.foreign.iter() {
        let wanted = wanted_columns(order, result.output, run.node.config.algorithms);
        let at_once = affordable_shards(order, result.output);
        let (empty, mut arrived) = join.fetch(result, &wanted, &index, at_once).await?;
        let pieces =
            routes.iter().map(|route| (route.shard, arrived.remove(&route.shard).unwrap_or_default()));
        joined.extend(run.node.workers.map(Vec::from_iter(pieces), |(shard, pieces)| {
            let vertices = graph.snapshot.shards[shard as usize].0 as usize;
            ((result.output, shard), Arc::new(line_up(result.output, vertices, &wanted, &empty, pieces)))
        }));
    }
    Ok(joined)
}

/// How many shards of a result a member has room to read at once. A footprint has one, and more may take a part of what the
/// pass does not need yet.
fn affordable_shards(order: &Pass, output: Object) -> usize {
    let used = order.jobs.iter().flat_map(|job| &job.used).find(|used| used_output(used) == output);
    used.and_then(|used| (order.memory / 4).checked_div(used.shard_bytes)).unwrap_or(1) as usize
}

/// The positions of those of a result's columns that any open lane names.
fn wanted_columns(order: &Pass, output: Object, algorithms: Registry) -> Vec<usize> {
    let mut wanted = BTreeSet::new();
    for (_, job) in order.jobs.iter().enumerate().filter(|&(lane, _)| !order.withdrawn.contains(lane)) {
        let names = names_in(job, algorithms);
        for used in job.used.iter().filter(|used| used_output(used) == output) {
            let is_named = |&at: &usize| names.contains(&format!("{}.{}", used.alias, used.columns[at]));
            wanted.extend((0..used.columns.len()).filter(is_named));
        }
    }
    wanted.into_iter().collect()
}

/// An expression that cannot be parsed names nothing, and fails its job when it is evaluated.
fn names_in(job: &Job, algorithms: Registry) -> BTreeSet<String> {
    let filters = job.filters().filter_map(|text| Filter::parse(as_written(text, &job.used)).ok());
    let parts = Measure::parts(&algorithms.measures(job));
    let measures = parts.iter().filter_map(|part| Quantity::parse(part).ok());
    let of_rows = algorithms.rows(job).and_then(|rows| rows.vertex_columns().ok()).unwrap_or_default();
    filters
        .flat_map(|it| it.columns_in(&[]))
        .chain(measures.flat_map(|it| it.columns_in(&[])))
        .chain(of_rows)
        .collect()
}

struct Join<'a> {
    run: &'a Run,
    graph: &'a LocalGraph,
    rounds: &'a mut Rounds<()>,
    sharing: bool,
}

impl Join<'_> {
    fn nodes(&self) -> usize {
        self.graph.peers.members.len()
    }

    /// This node's share of the index of the snapshot's vertices, given the routes of its own shards.
    async fn index(&mut self, routes: &[Route]) -> Result<Index, Fault> {
        let (nodes, peers) = (self.nodes(), &self.graph.peers);
        let mut counts = vec![0; nodes];
        peers.ranks.iter().for_each(|&rank| counts[rank as usize] += 1);
        let index = Unsorted::new();
        for routes in in_turns(routes, counts.into_iter().max().unwrap_or(0), usize::MAX) {
            let mut shards = Vec::new();
            for route in routes {
                let (node, snapshot) = (&*self.run.node, &*self.graph.snapshot);
                shards.push((
                    route.shard,
                    ShardColumns { node, snapshot, route, sharing: self.sharing }.ids().await?,
                ));
            }
            let send = |(shard, ids): &(u32, Arc<Column>), outbox: &Outbox| {
                let keys = keys_of(ids);
                rows_by_owner(&keys, nodes).into_iter().enumerate().try_for_each(|(owner, rows)| {
                    let entries =
                        rows.iter().map(|&index| (keys[index as usize], Place { shard: *shard, index }));
                    outbox.send(owner, &Frame::default().bytes(&Unsorted::pack(entries)))
                })
            };
            shuffle(self.rounds, &shards, send, |message| message.bytes().map(|entries| index.add(entries)))
                .await?;
        }
        Ok(index.sorted(&self.run.node.workers))
    }

    /// The rows of a result that belong in each of this node's shards, and before them its wanted columns with no rows.
    async fn fetch(
        &mut self,
        result: &ForeignResult,
        wanted: &[usize],
        index: &Index,
        affordable: usize,
    ) -> Result<(Vec<ResultColumn>, BTreeMap<u32, Arrived>), Fault> {
        let (nodes, peers) = (self.nodes(), &self.graph.peers);
        let routes = Vec::from_iter(result.routes.iter().skip(peers.rank).step_by(nodes).cloned());
        let empty = Mutex::new(Vec::new());
        let arrived = Mutex::new(BTreeMap::<u32, Arrived>::new());
        for routes in in_turns(&routes, result.routes.len().div_ceil(nodes), affordable) {
            let mut shards = Vec::new();
            for route in routes {
                let shard =
                    ShardColumns { node: &self.run.node, snapshot: &result.snapshot, route, sharing: false };
                shards.push(read(&shard, result, wanted).await?);
            }
            // Every node is sent a message, even with no rows, and so learns the types of the columns.
            let send = |(ids, columns, types): &Read, outbox: &Outbox| {
                let keys = keys_of(ids);
                rows_by_owner(&keys, nodes).into_iter().enumerate().try_for_each(|(owner, rows)| {
                    let owners = rows.iter().map(|&row| keys[row as usize]).collect();
                    outbox.send(
                        owner,
                        &Rows::<Key> { owners, columns: take(columns, &rows) }.put(Frame::new(types)),
                    )
                })
            };
            let found = Mutex::new(Vec::new());
            let look_up = |message: &mut FrameReader| {
                let types: Vec<Type> = message.value()?;
                let Rows { owners, columns } = Rows::<Key>::take(message)?;
                let typed = |(column, (precision, origin)): (Column, _)| ResultColumn {
                    precision,
                    origin,
                    ..column.into()
                };
                *empty.lock() = take(&columns, &[]).into_iter().zip(types).map(typed).collect();
                let place_of = |(key, row)| match index.find(key) {
                    Ok(place) => Some((place, Some(row))),
                    Err(respelled) => Some((respelled?, None)),
                };
                let mut places = Vec::from_iter(owners.iter().zip(0..).filter_map(place_of));
                places.sort_unstable();
                for places in places.chunk_by(|(a, _), (b, _)| a.shard == b.shard) {
                    let (owners, rows): (Vec<u32>, Vec<u32>) =
                        places.iter().filter_map(|&(place, row)| Some((place.index, row?))).unzip();
                    let rows = Rows { owners, columns: take(&columns, &rows) };
                    let respelled =
                        places.iter().filter(|(_, row)| row.is_none()).map(|(place, _)| place.index);
                    found.lock().push((places[0].0.shard, rows, respelled.collect()));
                }
                Ok(())
            };
            shuffle(self.rounds, &shards, send, look_up).await?;
            drop(shards);

            let pass_on = |(shard, rows, respelled): &(u32, Rows<u32>, Vec<u32>), outbox: &Outbox| {
                outbox.send(peers.ranks[*shard as usize] as usize, &rows.put(Frame::new((shard, respelled))))
            };
            let keep = |message: &mut FrameReader| {
                let (shard, respelled): (u32, Vec<u32>) = message.value()?;
                let rows = Rows::take(message)?;
                let mut arrived = arrived.lock();
                let arrived = arrived.entry(shard).or_default();
                arrived.pieces.push(rows);
                arrived.respelled.extend(respelled);
                Ok(())
            };
            shuffle(self.rounds, &found.into_inner(), pass_on, keep).await?;
        }
        Ok((empty.into_inner(), arrived.into_inner()))
    }
}

/// Cuts a node's shards into as many turns as the node with the `most` takes, of no more shards than are `affordable`.
/// The last turns may be empty.
fn in_turns(routes: &[Route], most: usize, affordable: usize) -> impl Iterator<Item = &[Route]> {
    let at_once = most.div_ceil(SHARDS_FOR_ONE_AT_ONCE).min(affordable).max(1);
    routes.chunks(at_once).chain(std::iter::repeat(&[][..])).take(most.div_ceil(at_once))
}

/// The ids of one shard's rows of a result, its wanted columns as its user sees them, and what more is known of those.
type Read = (Column, Vec<Column>, Vec<Type>);
type Type = (Option<Precision>, Option<Origin>);

async fn read(shard: &ShardColumns<'_>, result: &ForeignResult, wanted: &[usize]) -> Result<Read, Fault> {
    let stored = shard.result(result.output).await?;
    let mut columns = Vec::new();
    // A result of an earlier release may lack the last ones. Only the jobs that name those fail.
    let present = wanted.iter().map_while(|&at| stored.columns.get(at));
    let names_strings = shard.snapshot.text_ids && present.clone().any(|column| column.holds_keys);
    let namer = Namer::of_results(shard, &result.routes, names_strings.then_some(result.output)).await?;
    for column in present.clone() {
        columns.push(namer.show(column.clone(), Allowance::UNLIMITED).await?);
    }
    let types = present.map(|column| (column.precision, column.origin)).collect();
    Ok((shard.ids().await?.filter(&stored.has_row), columns, types))
}

/// One shard's part of a result, from the pieces that have come. Columns that are not wanted stay empty.
fn line_up(
    output: Object,
    vertices: usize,
    wanted: &[usize],
    empty: &[ResultColumn],
    Arrived { pieces, respelled }: Arrived,
) -> ShardResult {
    let mut rows = vec![None; vertices];
    pieces
        .iter()
        .flat_map(|piece| &piece.owners)
        .zip(0..)
        .for_each(|(&index, row)| rows[index as usize] = Some(row));
    let unwanted = ResultColumn::from(Column::ints(Vec::new()));
    let mut columns = vec![unwanted; wanted[..empty.len()].last().map_or(0, |last| last + 1)];
    for (number, (&at, empty)) in wanted.iter().zip(empty).enumerate() {
        let parts = Vec::from_iter(pieces.iter().map(|piece| piece.columns[number].clone()));
        let column =
            Column::concat(empty.column.kind(), &parts).take(rows.iter().copied().filter(Option::is_some));
        columns[at] = ResultColumn { column, ..*empty };
    }
    let mut result = ShardResult::new(output, Bitmap::matching(&rows, |row| row.is_some()), columns);
    result.respelled = respelled.into_iter().filter(|&index| rows[index as usize].is_none()).min();
    result
}

fn take(columns: &[Column], rows: &[u32]) -> Vec<Column> {
    columns.iter().map(|column| column.take(rows.iter().copied().map(Some))).collect()
}

impl<T: bytemuck::Pod> Rows<T> {
    fn put(&self, frame: Frame) -> Frame {
        let frame = frame.bytes(bytemuck::cast_slice(&self.owners));
        self.columns.iter().fold(frame, |frame, column| frame.encoded(|out| column.encode_into(out)))
    }

    fn take(message: &mut FrameReader) -> Result<Self, Error> {
        let owners = bytemuck::pod_collect_to_vec(message.bytes()?);
        let columns =
            std::iter::from_fn(|| (!message.is_empty()).then(|| message.decoded(Column::decode_from)));
        Ok(Self { owners, columns: columns.collect::<Result<_, _>>()? })
    }
}
