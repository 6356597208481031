//! One measure on its way through the stored rows: a turn for each of this node's shards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_filter::{Combiner, Quantity};
use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{
    Piece, ROWS_A_CHUNK, RowIndex, ShardId, Topology, decode_edge_column, decode_starts, holder,
};
use phantom_format::jobs::{Job, Measure, Measured, OverRows, Totals};
use phantom_protocol::{Fault, Route};

use super::fold::{Block, Failure, Fold, Vertices};
use crate::columns::ShardColumns;
use crate::measures::{Measurement, Measuring};
use crate::row_reader::RowReader;
use crate::shuffle::shuffle;

/// So many rows are evaluated together, which a core's own cache holds.
const ROWS_AT_ONCE: usize = 4096;

/// One measure that is being aggregated.
pub struct Aggregation<'a> {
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

impl<'a> Aggregation<'a> {
    /// Evaluates what the measure reads at the vertices here.
    pub async fn prepare(
        reader: &'a RowReader<'a>,
        job: &Job,
        measure: &'a Measure,
        in_graph: Vec<Bitmap>,
    ) -> Result<Result<Self, String>, Fault> {
        let snapshot = &reader.graph.snapshot;
        let mut vertices =
            Vec::from_iter(in_graph.into_iter().map(|in_graph| Vertices { in_graph, records: Vec::new() }));
        let mut combiners = Vec::new();
        let mut names = BTreeSet::new();
        for part in measure.parts() {
            let (used, elsewhere) = (job.used.clone(), reader.elsewhere.clone());
            let measuring = Measuring {
                snapshot: snapshot.clone(),
                measure: part.clone(),
                used,
                elsewhere,
                sharing: reader.sharing,
            };
            let records: Result<Vec<_>, _> =
                measuring.run(reader.node, &reader.routes).await?.into_iter().collect();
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
        Ok(Ok(Self {
            reader,
            measure,
            rows: measure.rows.as_ref().expect("it is a measure of rows"),
            combiners,
            fields: (0..snapshot.edge_fields.len())
                .filter(|&at| names.contains(&snapshot.edge_fields[at].name))
                .collect(),
            shards: reader.routes.iter().zip(vertices).map(with_totals).collect(),
        }))
    }

    /// Folds the rows that one shard holds. Without one, it only serves the other members.
    pub async fn take_turn(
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
        let each_edge = |visit: &VisitEdges| {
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
    pub fn finish(mut self) -> Vec<Measurement> {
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

type VisitEdges<'a> = dyn Fn(&Fold, &[usize]) -> Result<(), Failure> + Sync + 'a;

type Visit<'a> = dyn Fn(ShardId, &[usize], &BTreeMap<&str, Column>) -> Result<(), Failure> + 'a;

fn in_parts(rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    rows.clone().step_by(ROWS_AT_ONCE).map(move |first| first..rows.end.min(first + ROWS_AT_ONCE))
}
