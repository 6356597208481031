//! Reads a shard of a snapshot that has several segments as if it had one. No other reader knows of segments.
//!
//! Its topology and the pieces of its rows are not stored. They are made here when they are asked for, in the form that a single
//! load would have stored. Every node makes the same bytes.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use phantom_format::columns::Column;
use phantom_format::graph::{
    Edits, Malformed, MergedRows, Piece, RowIndex, SegmentBlocks, SegmentRows, ShardId, SourceChunk,
    decode_edge_column, decode_starts, encode_plain_edge_column, encode_starts, merge_topology,
};
use phantom_protocol::{Fault, RunId, SegmentId, Snapshot};
use phantom_runtime::memory::with_room;
use phantom_storage::BlobId;

use crate::cache::Key;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::memory::affordable_workers;
use crate::open_shards::{Decoded, OpenShard};

/// How many small pieces are asked for before the first has come.
const READ_AT_ONCE: usize = 16;

/// Lets the cache have a shard's merged topology.
pub fn offer_topology(node: &Context, snapshot: RunId, shard: u32, topology: &Bytes) {
    node.cache.offer(snapshot, Key::Column(shard, Piece::MERGED), Arc::new(topology.clone()), topology.len());
}

/// The edits and the topologies of one shard's segments.
struct StoredBlocks {
    shards: usize,
    edits: Bytes,
    topologies: Vec<Bytes>,
}

impl StoredBlocks {
    fn open<T>(self, work: impl FnOnce(&[SegmentBlocks]) -> Result<T, Malformed>) -> Result<T, Malformed> {
        let Edits(mut edits) = Edits::decode(&self.edits, self.topologies.len() - 1)?;
        edits.push(Vec::new());
        let open = |(stored, edits): (Bytes, _)| SegmentBlocks::new(stored, self.shards, edits);
        let segments = self.topologies.into_iter().zip(edits.iter().map(Vec::as_slice)).map(open);
        work(&segments.collect::<Result<Vec<_>, _>>()?)
    }
}

impl ShardColumns<'_> {
    /// A piece that [`is_merged`].
    pub async fn merged_piece(&self, piece: Piece) -> Result<Bytes, Fault> {
        if piece == Piece::TOPOLOGY {
            return self.merged_topology().await;
        }
        let open = self.node.open_shards.open(self.snapshot.id, self.route.shard);
        let rows = open.rows.get_or_try_init(|| self.merged_rows()).await?.clone();
        match Piece::chunk_of_rows(piece.place().1, self.snapshot.edge_fields.len()) {
            None => Ok(rows.index().encode().into()),
            Some((chunk, _)) if chunk >= rows.index().chunks().len() => {
                Err(Malformed::Invalid("a shard has no such chunk").into())
            }
            Some((chunk, None)) => Ok(encode_starts(rows.starts(chunk)).into()),
            Some((chunk, Some(field))) => {
                let sources = rows.sources(chunk).iter().map(|source| self.source(&open, source, field));
                let (columns, _in_use): (Vec<_>, Vec<_>) =
                    try_join_all(Vec::from_iter(sources)).await?.into_iter().unzip();
                let kind = self.snapshot.edge_fields[field].kind;
                let bytes = columns.iter().map(Column::memory).max().unwrap_or(0);
                let gather = move || encode_plain_edge_column(&rows.gather(chunk, kind, &columns));
                Ok(compute(self.node, 3 * bytes, gather).await.into())
            }
        }
    }

    async fn merged_topology(&self) -> Result<Bytes, Fault> {
        if let Some(topology) = self.cached(Key::Column(self.route.shard, Piece::MERGED)) {
            return Ok(Arc::unwrap_or_clone(topology));
        }
        let stored = self.stored_blocks().await?;
        let size = stored.topologies.iter().map(Bytes::len).sum::<usize>();
        let shard = ShardId(self.route.shard);
        let vertices = self.vertices() as u32;
        let workers = affordable_workers(self.node);
        let merge = move || stored.open(|segments| merge_topology(shard, vertices, segments, &workers));
        let topology = Bytes::from(compute(self.node, 2 * size, merge).await?.bytes);
        if self.sharing {
            offer_topology(self.node, self.snapshot.id, self.route.shard, &topology);
        }
        Ok(topology)
    }

    async fn merged_rows(&self) -> Result<Arc<MergedRows>, Fault> {
        let key = Key::MergedRows(self.route.shard);
        if let Some(rows) = self.cached(key.clone()) {
            return Ok(rows);
        }
        let segments = Vec::from_iter(self.snapshot.segments().map(|segment| self.segment_rows(segment)));
        let (stored, segments) = futures::try_join!(self.stored_blocks(), try_join_all(segments))?;
        let rows = segments.iter().flat_map(|segment| &segment.starts).map(|starts| starts.len()).sum();
        let shard = ShardId(self.route.shard);
        let workers = affordable_workers(self.node);
        let merge = move || stored.open(|blocks| MergedRows::new(shard, blocks, &segments, &workers));
        let rows = Arc::new(compute(self.node, rows, merge).await?);
        if self.sharing {
            self.node.cache.share(self.snapshot.id, key, rows.clone(), rows.memory());
        }
        Ok(rows)
    }

    async fn stored_blocks(&self) -> Result<StoredBlocks, Fault> {
        let shard = self.route.shard;
        let edits = self.blob(Snapshot::blob(self.snapshot.id, shard, Piece::EDITS));
        let topologies =
            self.snapshot.segments().map(|segment| self.blob(segment.blob(shard, Piece::TOPOLOGY)));
        let (edits, topologies) = futures::try_join!(edits, try_join_all(Vec::from_iter(topologies)))?;
        Ok(StoredBlocks { shards: self.snapshot.shards.len(), edits, topologies })
    }

    async fn segment_rows(&self, segment: SegmentId) -> Result<SegmentRows, Fault> {
        let shard = self.route.shard;
        let index = RowIndex::decode(&self.blob(segment.blob(shard, Piece::ROW_INDEX)).await?)?;
        let read = |chunk| {
            let rows = index.rows_of(chunk);
            let stored =
                self.blob(segment.blob(shard, Piece::row_starts(chunk, self.snapshot.edge_fields.len())));
            async move { Ok::<_, Fault>(decode_starts(&stored.await?, rows)?) }
        };
        let starts =
            stream::iter(0..index.chunks().len()).map(read).buffered(READ_AT_ONCE).try_collect().await?;
        Ok(SegmentRows { index, starts })
    }

    /// One column of a stored chunk. Other readers find it for as long as the second value is held.
    async fn source(
        &self,
        open: &OpenShard,
        &SourceChunk { segment, chunk, rows, .. }: &SourceChunk,
        field: usize,
    ) -> Result<(Column, Arc<Decoded>), Fault> {
        let fields = &self.snapshot.edge_fields;
        let piece = Piece::edge_column(chunk, field, fields.len());
        let cell = {
            let mut decoding = open.decoding.lock();
            decoding.retain(|_, cell| cell.strong_count() > 0);
            let cell = decoding.get(&(segment, piece)).and_then(Weak::upgrade).unwrap_or_default();
            decoding.insert((segment, piece), Arc::downgrade(&cell));
            cell
        };
        let decode = async || {
            let key = Key::Source(self.route.shard, segment, piece);
            if let Some(column) = self.cached(key.clone()) {
                return Ok::<_, Fault>(column);
            }
            let id = self.snapshot.segments().nth(segment).expect("it was merged");
            let stored = self.blob(id.blob(self.route.shard, piece)).await?;
            let kind = fields[field].kind;
            let room = stored.len() + size_of::<u64>() * rows;
            let column = compute(self.node, room, move || decode_edge_column(&stored, kind, rows)).await?;
            let column = Arc::new(column);
            // A chunk of the first segment, which is the largest, serves only about two merged ones.
            if self.sharing && segment > 0 {
                self.node.cache.offer(self.snapshot.id, key, column.clone(), column.memory());
            }
            Ok(column)
        };
        Ok((Column::clone(cell.get_or_try_init(decode).await?), cell))
    }

    async fn blob(&self, blob: BlobId) -> Result<Bytes, Fault> {
        Ok(self.node.replicas.fetch(blob, &self.route.sources).await?)
    }
}

/// Does some `work`, which takes about so many `bytes`, on a driver of its own. A caller can then have much of it under way at once.
async fn compute<T: Send + 'static>(
    node: &Context,
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    node.workers.drive(async move { with_room(bytes, work) }).await
}
