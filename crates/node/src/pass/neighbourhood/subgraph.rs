//! Makes a graph of what a search has found. A vertex's *place* is its index there, so places are in the order of the indices.
//!
//! Each row goes to the shard of its far end, which answers with that end's place if it has one. Both shards then have the same rows of
//! their block, and lay it out as they would a stored one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_algorithms::{EdgeInput, Input, Stops};
use phantom_bsp::Sums;
use phantom_bsp::{Error, Frame, FrameReader, Gathered, Outbox, Rounds};
use phantom_format::columns::windows::Census;
use phantom_format::columns::{Bitmap, Kind};
use phantom_format::graph::{Link, ROWS_A_CHUNK, ShardId, Topology, Way, pack_block};
use phantom_layout::{Assignment, EdgeOrder, EdgeValues, Folded, Layout};
use phantom_protocol::Fault;
use phantom_runtime::Workers;

use super::search::{Found, Row};
use super::{Neighbourhood, Plan};
use crate::build::no_room;
use crate::memory::affordable_workers;
use crate::pass::edges::numbers_when_needed;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

/// Stands for the place of a vertex that has none.
const NOWHERE: i64 = -1;

/// A row in one of a shard's blocks. They sort in the order in which a block's edges are numbered.
#[derive(Clone, Copy)]
struct Listed {
    other: u32,
    link: Link,
    job: u8,
    value: u64,
}

impl Listed {
    /// `ends` has the shard and the place of its end here, and then of its other end.
    fn new(ends @ [_, (other, _)]: [(u32, u32); 2], leaves_here: bool, job: u8, value: u64) -> Self {
        let (row, column) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
        let way = if leaves_here == (row == ends[0]) { Way::Out } else { Way::In };
        Self { other, link: Link::new(row.1, column.1, way), job, value }
    }
}

/// Gives the inputs their form on the subgraph, unless the jobs must run on the whole graph after all.
pub async fn lay_out(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    plans: &[Plan],
    inputs: &mut [Input],
    Found { vertices, rows }: Found,
) -> Result<Option<Neighbourhood>, Fault> {
    let RowReader { node, graph, routes, .. } = reader;
    let Shared { sizes, blocks, censuses } = share(reader, rounds, &vertices, rows).await?;
    // A window is refused if a job's times are dates. If those here may be, only all of them can tell.
    let may_be_refused = |plan: &Plan| {
        let kind = plan.sieve.query.kind();
        let mut windows = plan.spreads.iter().filter_map(|it| it.window).chain(plan.is_induced.then_some(1));
        let census = censuses[usize::from(kind == Kind::Timestamp)];
        windows.any(|window| Census::is_needed(kind, window))
            && (census.check(kind).is_err() || (kind == Kind::Int && census.0[1] == 0))
    };
    if plans.iter().any(may_be_refused) {
        return Ok(None);
    }

    let workers = &workers_for(reader, blocks.iter().map(Vec::len).sum());
    let (blocks, topologies): (Vec<_>, Vec<_>) = workers
        .map(blocks.into_iter().zip(routes.iter()), |(mut rows, route)| {
            rows.sort_unstable_by_key(|row| (row.other, row.link));
            let topology = topology_of(route.shard, &sizes, &rows);
            (rows, topology)
        })
        .into_iter()
        .unzip();
    let keys = vertices.iter().enumerate().map(|(shard, indices)| {
        Vec::from_iter(indices.iter().map(|&index| graph.layout.key_at(shard, index as usize)))
    });
    let assignment =
        Assignment { ranks: graph.peers.ranks.to_vec(), sizes, nodes: graph.peers.members.len() };
    let shards = keys.zip(topologies.clone()).collect();
    let layout = Layout::build(&assignment, graph.peers.rank, shards, graph.snapshot.mirroring, workers);
    let layout = Arc::new(layout.map_err(no_room)?);

    let order = EdgeOrder::new(&layout.numbering, topologies, workers);
    let order =
        Arc::new(order.ok_or_else(|| Fault::NoRoom("a neighbourhood has 2^32 edges on one node".into()))?);
    let numbers = numbers_when_needed(layout.clone(), order.clone(), workers.clone());
    for (job, (input, plan)) in inputs.iter_mut().zip(plans).enumerate() {
        narrow(input, &vertices);
        let algorithms = node.config.algorithms;
        if algorithms.edge_query(&input.job).is_some() && !algorithms.derives_layout(&input.job) {
            let values = Arc::new(values_of(job, plan, &order, &blocks, workers));
            input.edges = Some(EdgeInput { values, order: order.clone(), numbers: numbers.clone() });
        }
    }
    Ok(Some(Neighbourhood {
        layout,
        shards: vertices.into_iter().zip(graph.layout.numbering.sizes()).collect(),
    }))
}

/// Waking a thread costs as much as a few hundred rows do.
fn workers_for(reader: &RowReader, rows: usize) -> Workers {
    let workers = affordable_workers(reader.node);
    workers.at_most(workers.threads().min(1 + rows / 8192))
}

/// What the members know once they have shared their rows.
struct Shared {
    /// By shard, how many vertices have places.
    sizes: Vec<u32>,
    /// By local shard, the rows whose ends both have places.
    blocks: Vec<Vec<Listed>>,
    /// Whether any of those, on any node, has a value that does not spell a date.
    /// Those of the rows' values as integers, and as timestamps.
    censuses: [Census; 2],
}

async fn share(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    vertices: &[Vec<u32>],
    mut rows: Vec<Vec<Row>>,
) -> Result<Shared, Fault> {
    let RowReader { graph, routes, .. } = reader;
    let shard_of = |row: &Row| row.far.0 as u32;
    let rank_of = |shard: u32| graph.peers.ranks[shard as usize] as usize;
    let local = |shard: u32| reader.local_shard(shard).ok_or_else(Error::malformed);
    let place = |shard: usize, index: u32| vertices[shard].binary_search(&index).ok().map(|it| it as u32);
    let blocks = Vec::from_iter(routes.iter().map(|_| Mutex::new(Vec::new())));
    let workers = workers_for(reader, rows.iter().map(Vec::len).sum());
    workers.map(rows.iter_mut().enumerate(), |(shard, rows)| {
        rows.iter_mut()
            .for_each(|row| row.near = place(shard, row.near).expect("only a vertex that was reached reads"));
        rows.sort_unstable_by_key(shard_of);
    });

    let senders = Vec::from_iter((0..rows.len()).filter(|&shard| !rows[shard].is_empty()));
    let send = |task: usize, outbox: &Outbox| {
        rows[senders[task]].chunk_by(|a, b| shard_of(a) == shard_of(b)).try_for_each(|rows| {
            let frame = Frame::new((routes[senders[task]].shard, shard_of(&rows[0])))
                .numbers(rows.iter().map(|row| row.near))
                .numbers(rows.iter().map(|row| (row.far.0 >> 32) as u32))
                .numbers(rows.iter().map(|row| row.job << 1 | row.side))
                .numbers(rows.iter().map(|row| row.value as i64));
            outbox.send(rank_of(shard_of(&rows[0])), &frame)
        })
    };
    let replies = Mutex::new(Vec::new());
    let counts: [AtomicU64; 4] = Default::default();
    let receive = |_, message: &mut FrameReader| {
        let (sender, own): (u32, u32) = message.value()?;
        let [far, mut near, kinds, values] =
            [message.numbers()?, message.numbers()?, message.numbers()?, message.numbers()?];
        let shard = local(own)?;
        let mut listed = Vec::new();
        for (((far, near), kind), value) in far.into_iter().zip(&mut near).zip(kinds).zip(values) {
            *near = place(shard, *near as u32).map_or(NOWHERE, i64::from);
            if *near != NOWHERE {
                let ends = [(own, *near as u32), (sender, far as u32)];
                listed.push(Listed::new(ends, kind & 1 == 1, (kind >> 1) as u8, value as u64));
            }
        }
        let censuses = [Kind::Int, Kind::Timestamp]
            .map(|kind| Census::of(kind, listed.iter().map(|row| row.value as i64)).0);
        counts.iter().zip(censuses.as_flattened()).for_each(|(all, &own)| _ = all.fetch_add(own, Relaxed));
        blocks[shard].lock().extend(listed);
        // A shard's own block has each row once.
        if sender != own {
            replies.lock().push((rank_of(sender), Frame::new((sender, own)).numbers(near.iter().copied())));
        }
        Ok(())
    };
    let own_sizes = routes.iter().zip(vertices).map(|(route, indices)| (route.shard, indices.len() as u32));
    let own_sizes = Gathered(own_sizes.filter(|&(_, size)| size > 0).collect());
    let Gathered(filled) =
        rounds.exchange(senders.len(), own_sizes, send, receive).await.map_err(fault_of)?;
    let mut sizes = vec![0; graph.peers.ranks.len()];
    filled.into_iter().for_each(|(shard, size)| sizes[shard as usize] = size);

    let replies = replies.into_inner();
    let reply = |_, outbox: &Outbox| replies.iter().try_for_each(|(rank, frame)| outbox.send(*rank, frame));
    let hear = |_, message: &mut FrameReader| {
        let (own, other): (u32, u32) = message.value()?;
        let shard = local(own)?;
        let sent = &rows[shard][rows[shard].partition_point(|row| shard_of(row) < other)..];
        let placed = sent.iter().zip(message.numbers()?).filter(|&(_, far)| far != NOWHERE);
        blocks[shard].lock().extend(placed.map(|(row, far)| {
            Listed::new([(own, row.near), (other, far as u32)], row.side == 0, row.job, row.value)
        }));
        Ok(())
    };
    let seen = Sums(counts.map(AtomicU64::into_inner).into());
    let Sums(seen) = rounds.exchange(replies.len().min(1), seen, reply, hear).await.map_err(fault_of)?;
    let blocks = blocks.into_iter().map(Mutex::into_inner).collect();
    Ok(Shared {
        sizes,
        blocks,
        censuses: [0, 2].map(|first| Census([first, first + 1].map(|at| seen.get(at).copied().unwrap_or(0)))),
    })
}

/// That of a shard with these sorted rows.
fn topology_of(shard: u32, sizes: &[u32], rows: &[Listed]) -> Topology {
    let mut blocks = vec![Vec::new(); sizes.len()];
    for rows in rows.chunk_by(|a, b| a.other == b.other) {
        let mut links = Vec::from_iter(rows.iter().map(|row| row.link));
        Link::collapse(&mut links, false);
        blocks[rows[0].other as usize] = pack_block(&links);
    }
    let encoded = Topology::encode(ShardId(shard), sizes[shard as usize], &blocks);
    Topology::decode(encoded.into()).expect("it has just been encoded")
}

/// Folds one job's rows, given the sorted rows of each local shard.
fn values_of(
    job: usize,
    plan: &Plan,
    order: &EdgeOrder,
    blocks: &[Vec<Listed>],
    workers: &Workers,
) -> EdgeValues {
    let mut values = EdgeValues::new(plan.wanted.clone(), plan.sieve.query.kind(), order.edges(), workers);
    let filling = values.filling();
    let topologies = order.topologies();
    workers.map(blocks.iter().enumerate(), |(shard, rows)| {
        for rows in rows.chunk_by(|a, b| a.other == b.other) {
            let other = ShardId(rows[0].other);
            // A block between two local shards is numbered once.
            if topologies[..shard].binary_search_by_key(&other, Topology::shard).is_ok() {
                continue;
            }
            let mut edge = order.block(shard, other).start;
            let mut last = rows[0].link;
            for rows in rows.chunks(ROWS_A_CHUNK) {
                edge += usize::from(rows[0].link != last);
                last = rows[rows.len() - 1].link;
                let starts = Bitmap::from_iter(
                    (0..rows.len()).map(|at| at == 0 || rows[at].link != rows[at - 1].link),
                );
                let passing = Bitmap::matching(rows, |row| usize::from(row.job) == job);
                if passing.count() > 0 {
                    let values = Vec::from_iter(rows.iter().map(|row| row.value));
                    filling.add(edge, Folded::of(&plan.wanted, 0..rows.len(), &starts, &passing, &values));
                }
                edge += starts.count() - 1;
            }
        }
    });
    filling.finish(workers);
    values
}

/// Renumbers what an input says of vertices, given the indices in each local shard of those that have places.
fn narrow(input: &mut Input, vertices: &[Vec<u32>]) {
    let narrowed = |sets: &[Bitmap]| {
        let at_places =
            |(set, indices): (&Bitmap, &Vec<u32>)| Bitmap::matching(indices, |it| set.get(it as usize));
        Vec::from_iter(sets.iter().zip(vertices).map(at_places))
    };
    input.selection = input.selection.take().map(|sets| narrowed(&sets).into());
    input.source_set = input.source_set.take().map(|sets| narrowed(&sets));
    input.stops = input.stops.take().map(|Stops { certain, doubtful }| Stops {
        certain: narrowed(&certain).into(),
        doubtful: narrowed(&doubtful).into(),
    });
    for (shard, index) in input.sources.iter_mut().flatten() {
        *index = vertices[*shard].binary_search(index).expect("a search starts at every source") as u32;
    }
}
