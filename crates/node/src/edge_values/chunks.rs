//! The chunks of rows that this node's shards hold.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use phantom_format::columns::{Bitmap, Column, Field};
use phantom_format::graph::{
    Malformed, Piece, ROWS_A_CHUNK, RowIndex, ShardId, Span, decode_edge_column, decode_starts, holder,
};
use phantom_layout::{BlockEdge, EdgeOrder};
use phantom_protocol::Fault;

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
    compressed: Vec<(&'a Field, Bytes)>,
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
    chunks: &'a [Chunk],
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
        let shard = reader.columns(&reader.routes[self.local_shard]);
        let number = self.spans[0].chunk;
        let named = Vec::from_iter((0..fields.len()).filter(|&at| names.contains(fields[at].name.as_str())));
        let starts = (!fields.is_empty()).then(|| Piece::row_starts(number, fields.len()));
        let pieces = named.iter().map(|&field| Piece::edge_column(number, field, fields.len())).chain(starts);
        let pieces = try_join_all(Vec::from_iter(pieces.map(|piece| shard.piece(piece)))).await?;
        let starts = match pieces.get(named.len()) {
            Some(stored) => decode_starts(stored, self.rows())?,
            None => Bitmap::ones(self.rows()),
        };
        for Span { edges, rows, .. } in &self.spans {
            let count = starts.as_arrow().slice(rows.start, rows.len()).count_set_bits();
            if count as u64 != edges.end - edges.start || count == 0 || !starts.get(rows.start) {
                return Err(Malformed::Invalid("rows lack their edges").into());
            }
        }
        let compressed = named.iter().map(|&field| &fields[field]).zip(pieces).collect();
        Ok(Stored { chunk: self, starts, compressed, ends: None })
    }

    /// The edges of one of its spans.
    pub fn edges(&self, span: &Span, order: &EdgeOrder) -> Vec<BlockEdge> {
        let first = order.block(self.local_shard, span.other).start;
        let numbers = first + span.edges.start as usize..first + span.edges.end as usize;
        let mut edges = Vec::with_capacity(numbers.len());
        order.for_numbers(self.local_shard, span.other, numbers, |edge| edges.push(edge));
        edges
    }
}

impl Stored<'_> {
    /// Its columns, by name.
    pub fn decode(&self) -> Result<BTreeMap<&str, Column>, Malformed> {
        let mut columns =
            BTreeMap::from_iter(["src", "dst"].into_iter().zip(self.ends.iter().flatten().cloned()));
        for (field, bytes) in &self.compressed {
            columns.insert(&field.name, decode_edge_column(bytes, field.kind, self.chunk.rows())?);
        }
        Ok(columns)
    }

    /// For each row of a span, the position of its edge among the span's.
    pub fn edge_positions(&self, span: &Span) -> impl Iterator<Item = usize> {
        span.rows.clone().scan(0, |started, row| {
            *started += usize::from(self.starts.get(row));
            Some(*started - 1)
        })
    }
}
