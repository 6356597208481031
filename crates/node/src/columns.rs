//! Reads what is stored for one shard: its ids, its properties, and its part of any result.
//!
//! Properties are read in chunks, whose rows are not in the order of the vertices, so whoever wants all of them goes chunk by
//! chunk. The memory that this takes does not depend on how wide the columns are.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use phantom_filter::Verdicts;
use phantom_format::columns::{Bitmap, Column, Value};
use phantom_format::graph::{
    Malformed, Order, Part, Piece, ResultColumn, Series, decode_column, decode_keys, read_column,
};
use phantom_protocol::{Fault, Route, ShardSize, Snapshot};
use phantom_runtime::memory::with_room;
use phantom_storage::Object;

use crate::allowance::Allowance;
use crate::cache::Key;
use crate::context::Context;
use crate::id_index::IdIndex;
use crate::reshape::Prepared;

/// How many pieces are asked of the disk, or of another node, before the first has come.
const READ_AT_ONCE: usize = 8;

/// One shard's columns. A piece that is not on this node's disk is fetched from the route's sources.
pub struct ShardColumns<'a> {
    pub node: &'a Context,
    pub snapshot: &'a Snapshot,
    pub route: &'a Route,
    /// Whether to use the node's cache.
    pub sharing: bool,
}

/// A shard's part of one result.
pub struct ShardResult {
    pub output: Object,
    pub has_row: Bitmap,
    /// For each word of that, how many rows come before it.
    rows_before: Vec<u32>,
    /// Each has a value for every row.
    pub columns: Vec<ResultColumn>,
    /// If it is of another snapshot, a vertex that has no row only because that one spells its id in another way.
    pub respelled: Option<u32>,
}

/// A column that may still have to be decoded.
enum Read {
    Decoded(Arc<Column>),
    Stored(Piece, Bytes),
}

impl ShardResult {
    pub fn new(output: Object, has_row: Bitmap, columns: Vec<ResultColumn>) -> Self {
        let mut rows_before = vec![0];
        for word in has_row.words() {
            rows_before.push(rows_before[rows_before.len() - 1] + word.count_ones());
        }
        Self { output, has_row, rows_before, columns, respelled: None }
    }

    /// The row of the vertex at `index`, if it has one.
    #[inline]
    pub fn row_of(&self, index: u32) -> Option<u32> {
        let word = self.has_row.words()[index as usize / 64];
        let bit = 1 << (index % 64);
        (word & bit != 0).then(|| self.rows_before[index as usize / 64] + (word & (bit - 1)).count_ones())
    }
}

impl ShardColumns<'_> {
    pub fn vertices(&self) -> usize {
        let ShardSize(vertices, _) = self.snapshot.shards[self.route.shard as usize];
        vertices as usize
    }

    /// A filter's verdicts, if this node has them from earlier.
    pub fn cached_verdicts(&self, filter: &str) -> Option<Verdicts> {
        self.cached(Key::Verdicts(self.route.shard, digest(filter))).map(Arc::unwrap_or_clone)
    }

    pub fn keep_verdicts(&self, filter: &str, verdicts: &Verdicts) {
        let key = Key::Verdicts(self.route.shard, digest(filter));
        let bitmaps = 1 + usize::from(verdicts.overflowed.is_some());
        self.keep(key, verdicts.clone(), bitmaps * size_of_val(verdicts.passing.words()));
    }

    /// Finds those of the `wanted` string ids that are in this shard, as their positions in the list and their indices.
    pub async fn locate(&self, wanted: &[String]) -> Result<Vec<(usize, u32)>, Fault> {
        self.find(Piece::IDS, wanted, |id| Value::String(id.as_bytes())).await
    }

    /// The same for keys.
    pub async fn find_keys(&self, wanted: &[i64]) -> Result<Vec<(usize, u32)>, Fault> {
        self.find(Piece::KEYS, wanted, |&key| Value::Int(key)).await
    }

    async fn find<T: Sync>(
        &self,
        piece: Piece,
        wanted: &[T],
        value: fn(&T) -> Value,
    ) -> Result<Vec<(usize, u32)>, Fault> {
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let mut ids = None;
        let index = match self.cached(Key::IdIndex(self.route.shard, piece)) {
            Some(index) => index,
            None => {
                let ids = ids.insert(self.column(piece).await?);
                self.keep_index(piece, IdIndex::new(ids.len(), || ids.iter()))
            }
        };
        let candidates = |(position, id)| index.candidates(value(id)).map(move |index| (position, index));
        let mut found = Vec::from_iter(wanted.iter().enumerate().flat_map(candidates));
        if !found.is_empty() {
            let ids = match ids {
                Some(ids) => ids,
                None => self.column(piece).await?,
            };
            found.retain(|&(position, index)| ids.get(index as usize) == value(&wanted[position]));
        }
        found.sort_unstable_by_key(|&(_, index)| index);
        Ok(found)
    }

    /// Keeps the index of the keys or the string ids, whichever a piece holds.
    pub fn keep_index(&self, piece: Piece, index: IdIndex) -> Arc<IdIndex> {
        let bytes = index.size();
        self.keep(Key::IdIndex(self.route.shard, piece), index, bytes)
    }

    /// The user's ids, in index order.
    pub async fn ids(&self) -> Result<Arc<Column>, Fault> {
        self.column(if self.snapshot.text_ids { Piece::IDS } else { Piece::KEYS }).await
    }

    /// The vertices' keys, in index order.
    pub async fn keys(&self) -> Result<Arc<Column>, Fault> {
        self.column(Piece::KEYS).await
    }

    /// The shard's part of a job's output.
    pub async fn result(&self, output: Object) -> Result<Arc<ShardResult>, Fault> {
        let key = Key::Result(self.route.shard, output);
        if let Some(result) = self.cached(key.clone()) {
            return Ok(result);
        }
        let bytes = self.node.replicas.fetch(output.blob(self.route.shard, 0), &self.route.sources).await?;
        let part = with_room(size_of::<u64>() * self.vertices(), || Part::decode(&bytes))?;
        let (has_row, columns) = with_room(part.widened_bytes(), || part.into_columns());
        if has_row.len() != self.vertices() {
            return Err(Fault::Unreadable("a part of a result does not match its shard".into()));
        }
        let bytes = has_row.len() / 4 + columns.iter().map(|it| it.column.memory()).sum::<usize>();
        Ok(self.keep(key, ShardResult::new(output, has_row, columns), bytes))
    }

    /// The row of the vertex at `index` in a job's output, if it has one. A night's decoded results would not fit the cache, so the part is
    /// kept as it is stored.
    pub async fn result_row(&self, output: Object, index: u32) -> Result<Option<Vec<ResultColumn>>, Fault> {
        let key = Key::StoredResult(self.route.shard, output);
        let bytes: Arc<Bytes> = match self.cached(key.clone()) {
            Some(bytes) => bytes,
            None => {
                let bytes =
                    self.node.replicas.fetch(output.blob(self.route.shard, 0), &self.route.sources).await?;
                self.node.cache.offer(self.snapshot.id, key, Arc::new(bytes.clone()), bytes.len());
                bytes.into()
            }
        };
        Ok(with_room(size_of::<u64>() * self.vertices(), || Part::decode_row(&bytes, index as usize))?)
    }

    /// One property of the vertices in one of the [`chunks`](Self::chunks).
    pub async fn property(
        &self,
        field: usize,
        chunks: &[Vec<u32>],
        chunk: usize,
    ) -> Result<Arc<Column>, Fault> {
        self.decode(self.read_property(field, chunks, chunk).await?)
    }

    async fn read_property(&self, field: usize, chunks: &[Vec<u32>], chunk: usize) -> Result<Read, Fault> {
        let fields = &self.snapshot.fields;
        if chunk + 1 == chunks.len() {
            return Ok(Read::Decoded(Column::nulls(fields[field].kind, chunks[chunk].len()).into()));
        }
        self.read(self.snapshot.chunk(chunk, field)).await
    }

    /// Has some properties reshaped, if they need that, and keeps them at hand for as long as the outcome is held. Whoever reads
    /// several chunk by chunk must hold it, or each might push another off the shelf. [`Fault::NoRoom`] says that they do not fit there.
    pub async fn prepare(&self, fields: &[usize]) -> Result<Prepared, Fault> {
        let fields = if self.snapshot.chunks.is_empty() { &[] } else { fields };
        self.node.reshaping.prepare(self.snapshot.id, self.route.shard, fields).await
    }

    /// For a reader of one property after another, which are ready sooner if they are reshaped side by side.
    pub async fn look_ahead(&self, fields: &[usize]) -> Result<(), Fault> {
        if self.node.reshaping.shelf.is_crowded() {
            return Ok(());
        }
        match self.prepare(fields).await {
            Ok(_) | Err(Fault::NoRoom(_)) => Ok(()),
            Err(fault) => Err(fault),
        }
    }

    /// All of one property, in index order.
    pub async fn whole_property(&self, field: usize) -> Result<Column, Fault> {
        let mut pieces = vec![self.piece(Piece::ORDER).await?];
        for chunk in 0..Order::decode_lengths(&pieces[0])?.len() {
            pieces.push(self.piece(self.snapshot.chunk(chunk, field)).await?);
        }
        Ok(read_column(pieces)?)
    }

    /// Some properties of the vertices in some chunks, chunk by chunk. They are read together and decoded in parallel,
    /// so call it from a driver.
    pub async fn properties(
        &self,
        fields: &[usize],
        chunks: &[Vec<u32>],
        wanted: Range<usize>,
    ) -> Result<Vec<Arc<Column>>, Fault> {
        let read = |(chunk, field)| self.read_property(field, chunks, chunk);
        let pieces = Vec::from_iter(wanted.flat_map(|chunk| fields.iter().map(move |&field| (chunk, field))));
        let pieces: Vec<Read> = stream::iter(pieces).map(read).buffered(READ_AT_ONCE).try_collect().await?;
        self.node.workers.map(pieces, |read| self.decode(read)).into_iter().collect()
    }

    /// One property of the vertices at `indices`. Only the chunks that hold one of them are read.
    pub async fn property_of(
        &self,
        field: usize,
        order: &Order,
        indices: &[u32],
        allowance: &mut Allowance,
    ) -> Result<Column, Fault> {
        let fields = &self.snapshot.fields;
        let mut by_chunk = BTreeMap::<usize, Vec<(usize, u32)>>::new();
        for (position, &index) in indices.iter().enumerate() {
            if let Some((chunk, row)) = order.locate(index as usize) {
                by_chunk.entry(chunk).or_default().push((position, row));
            }
        }
        let mut pieces = Vec::new();
        for (&chunk, wanted) in &by_chunk {
            let column = self.column(self.snapshot.chunk(chunk, field)).await?;
            pieces.push(allowance.take(&column, wanted.iter().map(|&(_, row)| Some(row)))?);
        }
        let mut gathered_rows = vec![None; indices.len()];
        for (&(position, _), gathered_row) in by_chunk.values().flatten().zip(0..) {
            gathered_rows[position] = Some(gathered_row);
        }
        allowance.spend(size_of::<u64>() * gathered_rows.iter().filter(|row| row.is_none()).count())?;
        Ok(Column::concat(fields[field].kind, &pieces).take(gathered_rows))
    }

    /// Where each vertex's properties are.
    pub async fn order(&self) -> Result<Arc<Order>, Fault> {
        let key = Key::Column(self.route.shard, Piece::ORDER);
        match self.cached(key.clone()) {
            Some(order) => Ok(order),
            None => Ok(self.keep(key, self.stored_order().await?, self.vertices() * size_of::<u32>())),
        }
    }

    async fn stored_order(&self) -> Result<Order, Fault> {
        Ok(Order::decode(&self.piece(Piece::ORDER).await?)?)
    }

    /// The indices of the vertices in each chunk. The last lists those that have no row in the vertex table.
    pub async fn chunks(&self) -> Result<Arc<Vec<Vec<u32>>>, Fault> {
        let key = Key::Order(self.route.shard);
        if let Some(chunks) = self.cached(key.clone()) {
            return Ok(chunks);
        }
        let chunks = self.stored_order().await?.chunks();
        let bytes = chunks.iter().map(|indices| size_of_val(&**indices)).sum();
        Ok(self.keep(key, chunks, bytes))
    }

    /// The keys, a stored column, or a chunk of one.
    async fn column(&self, piece: Piece) -> Result<Arc<Column>, Fault> {
        self.decode(self.read(piece).await?)
    }

    async fn read(&self, piece: Piece) -> Result<Read, Fault> {
        match self.cached(Key::Column(self.route.shard, piece)) {
            Some(column) => Ok(Read::Decoded(column)),
            None => Ok(Read::Stored(piece, self.piece(piece).await?)),
        }
    }

    fn decode(&self, read: Read) -> Result<Arc<Column>, Fault> {
        let (piece, column) = match read {
            Read::Decoded(column) => return Ok(column),
            Read::Stored(piece, stored) => (piece, decode_piece(piece, &stored)?),
        };
        let bytes = column.memory();
        Ok(self.keep(Key::Column(self.route.shard, piece), column, bytes))
    }

    pub async fn piece(&self, piece: Piece) -> Result<Bytes, Fault> {
        if let (Series::Body, number) = piece.place()
            && let Some(place) = Piece::reshaped_at(number)
        {
            return self.node.reshaping.chunk(self.snapshot.id, self.route.shard, place, &[]).await;
        }
        if is_merged(self.snapshot, piece) {
            return Box::pin(self.merged_piece(piece)).await;
        }
        let blob = Snapshot::blob(self.snapshot.id, self.route.shard, piece);
        Ok(self.node.replicas.fetch(blob, &self.route.sources).await?)
    }

    pub fn cached<T: Send + Sync + 'static>(&self, key: Key) -> Option<Arc<T>> {
        self.sharing.then(|| self.node.cache.get(self.snapshot.id, key))?
    }

    pub fn keep<T: Send + Sync + 'static>(&self, key: Key, value: T, bytes: usize) -> Arc<T> {
        let value = Arc::new(value);
        if self.sharing {
            self.node.cache.put(self.snapshot.id, key, value.clone(), bytes);
        }
        value
    }
}

/// The column that a piece of keys, of string ids or of a property holds.
pub fn decode_piece(piece: Piece, stored: &[u8]) -> Result<Column, Malformed> {
    with_room(stored.len(), || match piece {
        Piece::KEYS => decode_keys(stored).map(Column::ints),
        _ => decode_column(stored),
    })
}

/// The numbers in a column of [keys](ShardColumns::keys).
pub fn numbers_of(keys: &Column) -> &[i64] {
    let Column::Int(keys) = keys else { unreachable!("keys are integers") };
    keys.values()
}

/// Stands for a filter in the cache, where a long `IN` list would otherwise be kept once for each shard.
fn digest(filter: &str) -> [u8; 32] {
    blake3::hash(filter.as_bytes()).into()
}

/// Whether a piece of this snapshot has to be [made](ShardColumns::merged_piece).
pub fn is_merged(snapshot: &Snapshot, piece: Piece) -> bool {
    !snapshot.inherited.is_empty() && (piece == Piece::TOPOLOGY || piece.place().0 == Series::Rows)
}
