//! Aggregates a [`Measure`] over the stored rows of the edges, for every vertex.
//!
//! A block's rows are stored once, with its holder, and are [folded](fold) on the node that computes on that shard. So no
//! edge column crosses the network. The members of a pass go through their shards in step, and for each:
//!
//! 1. ask the other shard of each of its blocks about the block's distinct ends there, and get a record for each;
//! 2. read its rows a few chunks at a time, and fold them into totals for the vertices at both ends;
//! 3. send each of those ends its totals.

mod fold;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_filter::{Combiner, Quantity};
use phantom_format::columns::{Bitmap, Column, Value};
use phantom_format::graph::{
    Piece, ROWS_A_CHUNK, RowIndex, ShardId, Topology, decode_edge_column, decode_starts, holder,
};
use phantom_format::jobs::{Id, Job, Measure, Measured, OverRows, Totals};
use phantom_protocol::{Fault, Route};

use self::fold::{Block, Failure, Fold, Vertices};
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::local_graph::LocalGraph;
use crate::measures::{Measurement, Measuring};
use crate::run::Routes;
use crate::shuffle::shuffle;
use crate::used::Elsewhere;

/// So many rows are evaluated together, which a core's own cache holds.
const ROWS_AT_ONCE: usize = 4096;

/// Reads the rows that this node's shards hold.
pub struct RowReader<'a> {
    pub node: &'a Arc<Context>,
    pub graph: &'a LocalGraph,
    pub routes: Routes,
    pub elsewhere: Elsewhere,
    /// Whether to use the node's cache.
    pub sharing: bool,
}

/// One measure that is being aggregated.
struct Aggregation<'a> {
    reader: &'a RowReader<'a>,
    measure: &'a Measure,
    rows: &'a OverRows,
    combiners: Vec<Combiner>,
    /// The positions of the edge fields that it reads.
    fields: Vec<usize>,
    /// For each of this node's shards, its vertices and their totals.
    shards: BTreeMap<u32, (Vertices, Mutex<Vec<Totals>>)>,
}

/// A block, and its ends in the other shard once they have come.
type Blocks = BTreeMap<u32, (Block, OnceLock<Vertices>)>;

impl RowReader<'_> {
    /// Gives a measurement for each of this node's shards, given the vertices of the job's graph in each. Every member must
    /// call it, from a driver. A failure's reason is empty if only another member knows it.
    pub async fn aggregate(
        &self,
        rounds: &mut Rounds<()>,
        job: &Job,
        measure: &Measure,
        in_graph: Vec<Bitmap>,
    ) -> Result<Vec<Measurement>, Fault> {
        let peers = &self.graph.peers;
        let prepared = self.prepare(job, measure, in_graph).await?;
        let told = if prepared.is_err() { Vec::from_iter(0..peers.members.len()) } else { Vec::new() };
        let any_has_failed = OnceLock::new();
        let tell = |&rank: &usize, outbox: &Outbox| outbox.send(rank, &Frame::new(true));
        shuffle(rounds, &told, tell, |_| Ok(_ = any_has_failed.set(()))).await?;
        let aggregation = match (prepared, any_has_failed.get()) {
            (Ok(aggregation), None) => aggregation,
            (prepared, _) => return Ok(vec![Err(prepared.err().unwrap_or_default()); self.routes.len()]),
        };

        let mut counts = vec![0; peers.members.len()];
        peers.ranks.iter().for_each(|&rank| counts[rank as usize] += 1);
        let mut failure = None;
        for turn in 0..counts.into_iter().max().unwrap_or(0) {
            let route = self.routes.get(turn).filter(|_| failure.is_none());
            failure = failure.or(aggregation.take_turn(rounds, route).await?);
        }
        let reason = match failure {
            None => return Ok(aggregation.finish()),
            Some(Failure::Reason(reason)) => reason,
            Some(Failure::BadWeight([src, dst])) => {
                let (src, dst) = (self.id_at(src).await?, self.id_at(dst).await?);
                format!(
                    "the `weight` of a row from {src} to {dst} is NULL, negative or not finite; leave such rows out with `edge_where`"
                )
            }
        };
        Ok(vec![Err(reason); self.routes.len()])
    }

    /// Evaluates what the measure reads at the vertices here.
    async fn prepare<'a>(
        &'a self,
        job: &Job,
        measure: &'a Measure,
        in_graph: Vec<Bitmap>,
    ) -> Result<Result<Aggregation<'a>, String>, Fault> {
        let snapshot = &self.graph.snapshot;
        let mut vertices =
            Vec::from_iter(in_graph.into_iter().map(|in_graph| Vertices { in_graph, records: Vec::new() }));
        let mut combiners = Vec::new();
        let mut names = BTreeSet::new();
        for part in measure.parts() {
            let (used, elsewhere) = (job.used.clone(), self.elsewhere.clone());
            let measuring = Measuring {
                snapshot: snapshot.clone(),
                measure: part.clone(),
                used,
                elsewhere,
                sharing: self.sharing,
            };
            let records: Result<Vec<_>, _> =
                measuring.run(self.node, &self.routes).await?.into_iter().collect();
            let prepared = records.and_then(|records| {
                let describe = |error: phantom_filter::Error| error.in_measure(&part.text);
                let quantity = Quantity::parse(&part).map_err(describe)?;
                names.extend(quantity.edge_columns_in(&snapshot.edge_fields));
                combiners.push(quantity.combiner(&records[0], &snapshot.edge_fields).map_err(describe)?);
                vertices
                    .iter_mut()
                    .zip(records)
                    .for_each(|(vertices, records)| vertices.records.push(records));
                Ok(())
            });
            if let Err(reason) = prepared {
                return Ok(Err(reason));
            }
        }
        let with_totals = |(route, vertices): (&Route, Vertices)| {
            let totals = Mutex::new(vec![Totals::NOTHING; vertices.in_graph.len()]);
            (route.shard, (vertices, totals))
        };
        Ok(Ok(Aggregation {
            reader: self,
            measure,
            rows: measure.rows.as_ref().expect("it is a measure of rows"),
            combiners,
            fields: (0..snapshot.edge_fields.len())
                .filter(|&at| names.contains(&snapshot.edge_fields[at].name))
                .collect(),
            shards: self.routes.iter().zip(vertices).map(with_totals).collect(),
        }))
    }

    fn columns<'a>(&'a self, route: &'a Route) -> ShardColumns<'a> {
        ShardColumns { node: self.node, snapshot: &self.graph.snapshot, route, sharing: self.sharing }
    }

    async fn id_at(&self, (shard, index): (ShardId, u32)) -> Result<Id, Fault> {
        Ok(match self.columns(&self.elsewhere.directory[shard.index()]).ids().await?.get(index as usize) {
            Value::Int(id) => Id::Int(id),
            Value::String(id) => Id::Text(String::from_utf8_lossy(id).chars().take(200).collect()),
            _ => unreachable!("ids are integers or strings"),
        })
    }
}

impl Aggregation<'_> {
    /// Folds the rows that one shard holds. Without one, it only serves the other members.
    async fn take_turn(
        &self,
        rounds: &mut Rounds<()>,
        route: Option<&Route>,
    ) -> Result<Option<Failure>, Fault> {
        let blocks = match route {
            Some(route) => self.list_blocks(route).await?,
            None => Blocks::new(),
        };
        let listed = Vec::from_iter(blocks.values().map(|(block, _)| block));
        let peers = &self.reader.graph.peers;
        let rank_of = |block: &Block| peers.ranks[block.other.index()] as usize;
        let shard = |number: u32| self.shards.get(&number).ok_or_else(Error::malformed);

        let questions = Mutex::new(Vec::new());
        let ask = |block: &&Block, outbox: &Outbox| {
            outbox.send(
                rank_of(block),
                &Frame::new((peers.rank, block.other.0)).bytes(bytemuck::cast_slice(&block.ends)),
            )
        };
        let note = |message: &mut FrameReader| {
            let question: ((usize, u32), Vec<u32>) =
                (message.value()?, bytemuck::pod_collect_to_vec(message.bytes()?));
            questions.lock().push(question);
            Ok(())
        };
        shuffle(rounds, &listed, ask, note).await?;
        let reply = |&((rank, number), ref ends): &((usize, u32), Vec<u32>), outbox: &Outbox| {
            let (vertices, _) = shard(number)?;
            outbox.send(rank, &Frame::new(number).encoded(|out| vertices.put(ends, out)))
        };
        let keep = |message: &mut FrameReader| {
            let (block, there) = blocks.get(&message.value()?).ok_or_else(Error::malformed)?;
            let take = |bytes: &mut &[u8]| Vertices::take(std::mem::take(bytes), block.ends.len()).ok_or(());
            there.set(message.decoded(take)?).map_err(|_| Error::malformed())
        };
        shuffle(rounds, &questions.into_inner(), reply, keep).await?;

        let failure = match route {
            Some(route) => self.fold(route, &blocks).await?.err(),
            None => None,
        };

        let send = |block: &&Block, outbox: &Outbox| {
            let totals = std::mem::take(&mut *block.totals.lock());
            let (ends, totals): (Vec<u32>, Vec<Totals>) = block
                .ends
                .iter()
                .zip(totals)
                .filter(|(_, it)| it.rows > 0)
                .map(|(&end, it)| (end, it))
                .unzip();
            let frame = Frame::new(block.other.0).bytes(bytemuck::cast_slice(&ends));
            outbox.send(rank_of(block), &frame.bytes(bytemuck::cast_slice(&totals)))
        };
        let add = |message: &mut FrameReader| {
            let (_, totals) = shard(message.value()?)?;
            let ends: Vec<u32> = bytemuck::pod_collect_to_vec(message.bytes()?);
            let arrived =
                message.bytes()?.chunks_exact(size_of::<Totals>()).map(bytemuck::pod_read_unaligned);
            let mut totals = totals.lock();
            ends.into_iter()
                .zip(arrived)
                .for_each(|(end, it)| totals[end as usize] = totals[end as usize].plus(it));
            Ok(())
        };
        shuffle(rounds, &listed, send, add).await.map(|()| failure)
    }

    /// The blocks that a shard holds and that have any edge.
    async fn list_blocks(&self, route: &Route) -> Result<Blocks, Fault> {
        let RowReader { node, graph, .. } = self.reader;
        let topology = Topology::decode(self.reader.columns(route).piece(Piece::TOPOLOGY).await?)?;
        let own = topology.shard();
        let held =
            Vec::from_iter((0..topology.shards()).map(ShardId).filter(|&other| holder(own, other) == own));
        let list = |other: ShardId| {
            Block::list(
                &topology,
                other,
                graph.snapshot.shards[other.index()].0 as usize,
                self.rows.by_neighbour,
            )
        };
        let blocks = node.workers.map(held, list).into_iter().filter(|block| !block.edges.is_empty());
        Ok(blocks.map(|block| (block.other.0, (block, OnceLock::new()))).collect())
    }

    async fn fold(&self, route: &Route, blocks: &Blocks) -> Result<Result<(), Failure>, Fault> {
        let (here, totals) = &self.shards[&route.shard];
        let fold = |(block, there): &'_ (Block, OnceLock<Vertices>),
                    visit: &dyn Fn(&Fold) -> Result<(), Failure>| {
            let Self { measure, rows, combiners, .. } = self;
            let there = there.get().expect("each block has had its reply");
            visit(&Fold {
                measure,
                rows,
                combiners,
                holder: ShardId(route.shard),
                block,
                here,
                there,
                totals,
            })
        };
        let workers = &self.reader.node.workers;
        let each_edge = |visit: &(dyn Fn(&Fold, &[usize]) -> Result<(), Failure> + Sync)| {
            let parts = blocks
                .values()
                .flat_map(|block| in_parts(0..block.0.edges.len()).map(move |part| (block, part)));
            let visit = |(block, part): (_, Range<usize>)| {
                fold(block, &|fold| visit(fold, &Vec::from_iter(part.clone())))
            };
            workers.map(Vec::from_iter(parts), visit).into_iter().collect::<Result<(), _>>()
        };

        let edge_fields = &self.reader.graph.snapshot.edge_fields;
        // Without edge columns each edge is one row. If none is read, all the rows of an edge pass or none does.
        if edge_fields.is_empty() || (self.rows.by_neighbour && self.fields.is_empty()) {
            if let Err(failure) =
                each_edge(&|fold, edges| fold.rows(edges, &|_| unreachable!("it reads no edge column")))
            {
                return Ok(Err(failure));
            }
        } else if !blocks.is_empty() {
            let shard = self.reader.columns(route);
            let index = RowIndex::decode(&shard.piece(Piece::ROW_INDEX).await?)?;
            for chunks in Vec::from_iter(0..index.chunks().len()).chunks(2 * workers.threads()) {
                let stored = try_join_all(chunks.iter().map(|&chunk| self.read_chunk(&shard, chunk))).await?;
                let fold_chunk = |(&chunk, stored): (&usize, Vec<Bytes>)| {
                    self.fold_chunk(&index, chunk, &stored, &|other, edges, columns| {
                        let block = blocks
                            .get(&other.0)
                            .ok_or_else(|| Failure::Reason("stored rows lack their block".into()))?;
                        fold(block, &|fold| fold.rows(edges, &|name| &columns[name]))
                    })
                };
                let outcomes = workers.map(chunks.iter().zip(stored), fold_chunk);
                if let Err(failure) = outcomes.into_iter().collect::<Result<Result<(), _>, Fault>>()? {
                    return Ok(Err(failure));
                }
            }
        }
        Ok(if self.rows.by_neighbour { each_edge(&|fold, edges| fold.neighbours(edges)) } else { Ok(()) })
    }

    /// A chunk's starts, and then each of its columns that is read, as they are stored.
    async fn read_chunk(&self, shard: &ShardColumns<'_>, chunk: usize) -> Result<Vec<Bytes>, Fault> {
        let count = shard.snapshot.edge_fields.len();
        let columns = self.fields.iter().map(|&field| Piece::edge_column(chunk, field, count));
        let pieces = Vec::from_iter([Piece::row_starts(chunk, count)].into_iter().chain(columns));
        try_join_all(pieces.into_iter().map(|piece| shard.piece(piece))).await
    }

    /// Shows `visit` some rows of one block at a time: the block's other shard, each row's edge, and the rows' columns.
    fn fold_chunk(
        &self,
        index: &RowIndex,
        chunk: usize,
        stored: &[Bytes],
        visit: &Visit,
    ) -> Result<Result<(), Failure>, Fault> {
        let count = index.rows_of(chunk);
        let starts = decode_starts(&stored[0], count)?;
        let mut columns = Vec::new();
        for (&field, stored) in self.fields.iter().zip(&stored[1..]) {
            let field = &self.reader.graph.snapshot.edge_fields[field];
            columns.push((field.name.as_str(), decode_edge_column(stored, field.kind, count)?));
        }
        let mut edges = Vec::with_capacity(ROWS_A_CHUNK);
        for span in &index.chunks()[chunk] {
            // The first row of a span always starts an edge.
            let mut next = span.edges.start as usize;
            edges.extend(span.rows.clone().map(|row| {
                next += usize::from(starts.get(row));
                next - 1
            }));
            for rows in in_parts(span.rows.clone()) {
                let part = columns.iter().map(|(name, column)| (*name, column.slice(rows.start, rows.len())));
                if let Err(failure) = visit(span.other, &edges[rows.clone()], &part.collect()) {
                    return Ok(Err(failure));
                }
            }
        }
        Ok(Ok(()))
    }

    /// The value of each function at each vertex, shard by shard.
    fn finish(mut self) -> Vec<Measurement> {
        let functions = &self.rows.functions;
        let totals =
            self.reader.routes.iter().map(|route| self.shards.remove(&route.shard).expect("it is here").1);
        self.reader.node.workers.map(Vec::from_iter(totals), |totals| {
            let totals = totals.into_inner();
            if totals.iter().any(|totals| totals.has_overflowed()) {
                return Err(phantom_filter::Error::overflow().in_measure(&self.measure.text));
            }
            let mut words = Vec::with_capacity(totals.len() * functions.len());
            totals
                .into_iter()
                .for_each(|totals| words.extend(functions.iter().map(|function| function.of(totals).0)));
            Ok(Arc::new(Measured {
                types: Vec::new(),
                widths: [functions.len(), 0],
                words: [words, Vec::new()],
            }))
        })
    }
}

type Visit<'a> = dyn Fn(ShardId, &[usize], &BTreeMap<&str, Column>) -> Result<(), Failure> + 'a;

fn in_parts(rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    rows.clone().step_by(ROWS_AT_ONCE).map(move |first| first..rows.end.min(first + ROWS_AT_ONCE))
}
