//! Reads the shards of an earlier snapshot.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use phantom_bsp::Result;
use phantom_format::columns::Column;
use phantom_format::graph::{Piece, RowIndex, ShardId, Topology, decode_edge_column, holder};

use super::old_ends::Marks;
use super::unreadable;
use crate::budget::Portion;
use crate::loader::Loader;

pub async fn fetch(loader: &Loader, shard: usize, piece: Piece) -> Result<Bytes> {
    loader.output.earlier_piece(shard, piece).await.ok_or_else(unreadable)
}

pub struct OldShard {
    topology: Topology,
    /// By other shard, the first edge of each segment of their block and then its number of edges, if this one holds it.
    first_edges: Vec<Vec<u64>>,
    /// How many chunks of edge columns it has.
    chunks: usize,
}

/// An edge of a block, as its holder sees it.
#[derive(Clone, Copy)]
pub struct OldEdge {
    pub near: u32,
    pub far: u32,
    pub leaves: bool,
}

/// A piece of origins, with the edge columns of its rows.
pub struct StoredChunk {
    pub origins: Bytes,
    columns: Vec<Bytes>,
}

impl OldShard {
    /// The local shards of `old`. It `marks` the ends of the blocks that they hold.
    pub async fn fetch_all(old: &Loader, marks: &Marks) -> Result<Vec<Self>> {
        let mut stored = Vec::<Bytes>::new();
        for &shard in old.shards.local() {
            stored.push(fetch(old, shard, Piece::TOPOLOGY).await?);
            if stored.iter().map(Bytes::len).sum::<usize>() > old.budget.of(Portion::Topology) {
                return Err(old.budget.exceeded(Portion::Topology, "the edges of the earlier snapshot"));
            }
        }
        let topologies: Result<Vec<_>, _> = old.workers.map(stored, Topology::decode).into_iter().collect();
        let topologies = topologies.map_err(|_| unreadable())?;
        let count = old.shards.count();
        let is_other =
            |(it, &shard): (&Topology, _)| (it.shard().index(), it.shards() as usize) != (shard, count);
        if topologies.iter().zip(old.shards.local()).any(is_other) {
            return Err(unreadable());
        }
        let survey =
            |task: usize| survey_block(&topologies[task / count], ShardId((task % count) as u32), marks);
        let mut blocks = old.workers.map(0..topologies.len() * count, survey).into_iter();

        let mut shards = Vec::new();
        for topology in topologies {
            let mut chunks = 0;
            if !old.source.edge_fields().is_empty() {
                let index = fetch(old, topology.shard().index(), Piece::ROW_INDEX).await?;
                chunks = RowIndex::decode(&index).map_err(|_| unreadable())?.chunks().len();
            }
            shards.push(Self {
                topology,
                first_edges: blocks.by_ref().take(count).collect::<Result<_>>()?,
                chunks,
            });
        }
        Ok(shards)
    }

    pub fn number(&self) -> usize {
        self.topology.shard().index()
    }

    pub async fn fetch_chunk(&self, old: &Loader, number: usize) -> Result<StoredChunk> {
        let count = if number < self.chunks { old.source.edge_fields().len() } else { 0 };
        let columns =
            (0..count).map(|column| fetch(old, self.number(), Piece::edge_column(number, column, count)));
        let origins = fetch(old, self.number(), Piece::origins(number));
        let (origins, columns) = futures::try_join!(origins, try_join_all(columns))?;
        Ok(StoredChunk { origins, columns })
    }

    /// Some `edges` of the block with `other`, which it decodes into `buffer`.
    pub fn edges<'b>(
        &self,
        other: ShardId,
        edges: Range<u64>,
        buffer: &'b mut Vec<OldEdge>,
    ) -> Result<&'b [OldEdge]> {
        let firsts = self.first_edges.get(other.index()).filter(|firsts| firsts.last() >= Some(&edges.end));
        let firsts = firsts.ok_or_else(unreadable)?;
        let start = firsts.partition_point(|&first| first <= edges.start) - 1;
        let end = firsts.partition_point(|&first| first < edges.end);
        buffer.clear();
        buffer.reserve((firsts[end] - firsts[start]) as usize);
        self.topology
            .edges_in(other, start..end, |near, far, leaves| buffer.push(OldEdge { near, far, leaves }));
        Ok(&buffer[(edges.start - firsts[start]) as usize..(edges.end - firsts[start]) as usize])
    }
}

/// Marks the ends of a block, and returns its [first edges](OldShard::first_edges).
fn survey_block(topology: &Topology, other: ShardId, marks: &Marks) -> Result<Vec<u64>> {
    let shard = topology.shard();
    if holder(shard, other) != shard {
        return Ok(Vec::new());
    }
    let [near_marks, far_marks] = [shard, other].map(|shard| marks.of(shard.index()));
    let mut edges = 0;
    let mut are_vertices = true;
    let mut first_edges = vec![0];
    for segment in 0..topology.segments(other).len() {
        topology.edges_in(other, segment..segment + 1, |near, far, _| {
            are_vertices &= near_marks.mark(near) & far_marks.mark(far);
            edges += 1;
        });
        first_edges.push(edges);
    }
    if are_vertices { Ok(first_edges) } else { Err(unreadable()) }
}

impl StoredChunk {
    /// Its edge columns, which have so many `rows`.
    pub fn columns(&self, old: &Loader, rows: usize) -> Result<Vec<Column>> {
        let fields = old.source.edge_fields().iter().enumerate();
        let decoded = fields
            .map(|(column, field)| decode_edge_column(self.columns.get(column)?, field.kind, rows).ok());
        decoded.collect::<Option<_>>().ok_or_else(unreadable)
    }
}
