//! The chunks of rows that this node's shards hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use phantom_format::columns::{Bitmap, Column, Field};
use phantom_format::graph::{
    Malformed, Piece, ROWS_A_CHUNK, RowIndex, ShardId, Span, decode_edge_column, decode_starts, holder,
};
use phantom_layout::{BlockEdge, EdgeOrder};
use phantom_protocol::Fault;

use crate::cache::Key;
use crate::row_reader::RowReader;

/// Where one chunk is.
pub struct Chunk {
    pub local_shard: usize,
    pub holder: ShardId,
    /// There is at least one.
    pub spans: Vec<Span>,
}

/// A chunk that has been read.
pub struct Stored<'a> {
    pub chunk: &'a Chunk,
    pub starts: Bitmap,
    decoded: BTreeMap<&'a str, Column>,
    /// Those of its columns that were not in the cache.
    compressed: Vec<(&'a Field, Piece, Bytes)>,
    /// `src` and `dst`, if any job names one.
    pub ends: Option<[Column; 2]>,
}

/// In a snapshot without edge columns, each edge is one row.
pub async fn list(reader: &RowReader<'_>, order: &EdgeOrder) -> Result<Vec<Chunk>, Fault> {
    let snapshot = &reader.graph.snapshot;
    let of_shard = async |local_shard: usize| {
        let route = &reader.routes[local_shard];
        let own = ShardId(route.shard);
        let mut index = RowIndex::default();
        if snapshot.edge_fields.is_empty() {
            for other in (0..snapshot.shards.len() as u32).map(ShardId).filter(|&it| holder(own, it) == own) {
                let edges = order.block(local_shard, other).len();
                for first in (0..edges).step_by(ROWS_A_CHUNK) {
                    let rows = ROWS_A_CHUNK.min(edges - first);
                    index.push([(other, first as u64..(first + rows) as u64, rows)]);
                }
            }
        } else {
            index = RowIndex::decode(&reader.columns(route).piece(Piece::ROW_INDEX).await?)?;
        }
        let chunks = index.chunks().iter().filter(|spans| !spans.is_empty());
        Ok::<_, Fault>(Vec::from_iter(chunks.map(|spans| Chunk {
            local_shard,
            holder: own,
            spans: spans.clone(),
        })))
    };
    Ok(try_join_all((0..reader.routes.len()).map(of_shard)).await?.into_iter().flatten().collect())
}

/// Reads the edge columns that are among `names`.
pub async fn read<'a>(
    reader: &'a RowReader<'_>,
    chunks: &[&'a Chunk],
    names: &BTreeSet<&str>,
) -> Result<Vec<Stored<'a>>, Fault> {
    try_join_all(chunks.iter().map(|chunk| chunk.read(reader, names))).await
}

impl Chunk {
    pub fn rows(&self) -> usize {
        self.spans[self.spans.len() - 1].rows.end
    }

    async fn read<'a>(
        &'a self,
        reader: &'a RowReader<'_>,
        names: &BTreeSet<&str>,
    ) -> Result<Stored<'a>, Fault> {
        let fields = &reader.graph.snapshot.edge_fields;
        let shard = &reader.columns(&reader.routes[self.local_shard]);
        let mut decoded = BTreeMap::new();
        let mut reads = Vec::new();
        for (at, field) in fields.iter().enumerate().filter(|(_, it)| names.contains(it.name.as_str())) {
            let piece = Piece::edge_column(self.spans[0].chunk, at, fields.len());
            match shard.cached(Key::Column(self.holder.0, piece)) {
                Some(column) => _ = decoded.insert(field.name.as_str(), Arc::unwrap_or_clone(column)),
                None => reads.push(async move { Ok((field, piece, shard.piece(piece).await?)) }),
            }
        }
        let (starts, compressed) = futures::try_join!(self.starts(reader), try_join_all(reads))?;
        Ok(Stored { chunk: self, starts, decoded, compressed, ends: None })
    }

    async fn starts(&self, reader: &RowReader<'_>) -> Result<Bitmap, Fault> {
        let fields = reader.graph.snapshot.edge_fields.len();
        if fields == 0 {
            return Ok(Bitmap::ones(self.rows()));
        }
        let shard = reader.columns(&reader.routes[self.local_shard]);
        let piece = Piece::row_starts(self.spans[0].chunk, fields);
        if let Some(starts) = shard.cached(Key::Column(self.holder.0, piece)) {
            return Ok(Arc::unwrap_or_clone(starts));
        }
        let starts = decode_starts(&shard.piece(piece).await?, self.rows())?;
        for Span { edges, rows, .. } in &self.spans {
            let count = starts.as_arrow().slice(rows.start, rows.len()).count_set_bits();
            if count as u64 != edges.end - edges.start || count == 0 || !starts.get(rows.start) {
                return Err(Malformed::Invalid("rows lack their edges").into());
            }
        }
        self.offer(reader, piece, starts.clone(), size_of_val(starts.words()));
        Ok(starts)
    }

    /// Lets the cache have a decoded piece.
    fn offer<T: Send + Sync + 'static>(&self, reader: &RowReader, piece: Piece, value: T, bytes: usize) {
        if reader.sharing {
            let key = Key::Column(self.holder.0, piece);
            reader.node.cache.offer(reader.graph.snapshot.id, key, Arc::new(value), bytes);
        }
    }

    fn numbers(&self, span: &Span, order: &EdgeOrder) -> Range<usize> {
        let first = order.block(self.local_shard, span.other).start;
        first + span.edges.start as usize..first + span.edges.end as usize
    }

    /// The edges of one of its spans.
    pub fn edges(&self, span: &Span, order: &EdgeOrder) -> Vec<BlockEdge> {
        let numbers = self.numbers(span, order);
        let mut edges = Vec::with_capacity(numbers.len());
        order.for_numbers(self.local_shard, span.other, numbers, |edge| edges.push(edge));
        edges
    }

    /// The same, as [arrays](EdgeOrder::list).
    pub fn ends(&self, span: &Span, order: &EdgeOrder) -> ([Vec<u32>; 2], Vec<u8>) {
        order.list(self.local_shard, span.other, self.numbers(span, order))
    }
}

impl Stored<'_> {
    /// Its columns, by name.
    pub fn decode(&self, reader: &RowReader) -> Result<BTreeMap<&str, Column>, Malformed> {
        let mut columns =
            BTreeMap::from_iter(["src", "dst"].into_iter().zip(self.ends.iter().flatten().cloned()));
        columns.extend(self.decoded.clone());
        for (field, piece, bytes) in &self.compressed {
            let column = decode_edge_column(bytes, field.kind, self.chunk.rows())?;
            self.chunk.offer(reader, *piece, column.clone(), column.memory());
            columns.insert(&field.name, column);
        }
        Ok(columns)
    }

    /// For each row of a span, the position of its edge among the span's.
    pub fn edge_positions(&self, span: &Span) -> Vec<u32> {
        edge_positions(&self.starts, span)
    }
}

/// [The same](Stored::edge_positions), given a chunk's `starts`.
pub fn edge_positions(starts: &Bitmap, span: &Span) -> Vec<u32> {
    let starts = starts.words();
    let mut started = 0;
    let position = move |row: usize| {
        started += (starts[row / 64] >> (row % 64)) as u32 & 1;
        started - 1
    };
    span.rows.clone().map(position).collect()
}
