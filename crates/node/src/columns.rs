//! Reads one shard's stored columns, to evaluate filters and to find string ids.
//!
//! Properties are stored in chunks, in the order in which they arrived. Filters run on a few chunks at a time as they
//! are, and only their verdicts, a bit each, are moved into the order of the vertices. The memory that this takes does
//! not depend on how wide the columns are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use phantom_format::columns::{Bitmap, Column, Value};
use phantom_format::graph::{Order, Piece, decode_column, decode_keys};
use phantom_io::filter::{self, Filter, Predicate};
use phantom_protocol::{Fault, Route, ShardSize, Snapshot};

use crate::cache::Key;
use crate::context::Context;

/// How many bytes of columns are gathered before the filters run on them.
const WINDOW: usize = 2 << 20;

/// Which of a shard's vertices pass a filter, or why the filter fails on one of its rows.
pub type Verdicts = Result<Bitmap, String>;

/// Some filters, ready to run on any shard of a snapshot.
pub struct Filters<'a> {
    texts: &'a [String],
    predicates: Vec<Predicate>,
    /// The columns that any of them reads.
    columns: BTreeSet<String>,
}

impl<'a> Filters<'a> {
    pub fn prepare(texts: &'a [String], snapshot: &Snapshot) -> Result<Self, Fault> {
        let fields = snapshot.filterable();
        let refused = |error: filter::Error| Fault::Input(error.to_string());
        let mut columns = BTreeSet::new();
        let mut predicates = Vec::new();
        for text in texts {
            let filter = Filter::parse(text).map_err(refused)?;
            columns.extend(filter.columns().into_iter().map(str::to_owned));
            predicates.push(filter.bind(&fields).map_err(refused)?);
        }
        Ok(Self { texts, predicates, columns })
    }
}

/// One shard's columns. A piece that is not on this node's disk is fetched from the route's sources.
pub struct ShardColumns<'a> {
    pub node: &'a Context,
    pub snapshot: &'a Snapshot,
    pub route: &'a Route,
    /// Whether to use the node's cache.
    pub sharing: bool,
}

/// Some vertices of one shard, and the columns that the filters name.
struct Rows<'a> {
    indices: &'a [u32],
    columns: BTreeMap<&'a str, Arc<Column>>,
}

impl ShardColumns<'_> {
    pub fn vertices(&self) -> usize {
        let ShardSize(vertices, _) = self.snapshot.shards[self.route.shard as usize];
        vertices as usize
    }

    /// A filter's verdicts, if this node has them from earlier.
    pub fn cached_verdicts(&self, filter: &str) -> Option<Bitmap> {
        self.cached(Key::Verdicts(self.route.shard, digest(filter))).map(Arc::unwrap_or_clone)
    }

    pub fn keep_verdicts(&self, filter: &str, verdicts: &Bitmap) {
        let key = Key::Verdicts(self.route.shard, digest(filter));
        self.keep(key, verdicts.clone(), size_of_val(verdicts.words()));
    }

    /// Each filter's verdicts, from one reading of the columns.
    pub async fn select(&self, filters: &Filters<'_>) -> Result<Vec<Verdicts>, Fault> {
        let cached: Vec<_> = filters.texts.iter().map(|text| self.cached_verdicts(text)).collect();
        let unknown = filters.predicates.iter().zip(&cached).filter(|(_, cached)| cached.is_none());
        let unknown: Vec<_> = unknown.map(|(predicate, _)| predicate).collect();
        let mut evaluated = self.evaluate(&unknown, &filters.columns).await?.into_iter();
        let verdicts = filters.texts.iter().zip(cached).map(|(text, cached)| match cached {
            Some(verdicts) => Ok(verdicts),
            None => {
                let verdicts = evaluated.next().expect("each filter that was not cached has been evaluated");
                verdicts.inspect(|verdicts| self.keep_verdicts(text, verdicts))
            }
        });
        Ok(verdicts.collect())
    }

    /// Finds those of the `wanted` string ids that are in this shard, as their positions in the list and their indices.
    pub async fn locate(&self, wanted: &[String]) -> Result<Vec<(usize, u32)>, Fault> {
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let positions: BTreeMap<_, _> = wanted.iter().map(String::as_bytes).zip(0..).collect();
        let ids = self.ids().await?;
        let found = ids.iter().zip(0..).filter_map(|(id, index)| match id {
            Value::String(id) => Some((*positions.get(id)?, index)),
            _ => None,
        });
        Ok(found.collect())
    }

    /// The user's ids, in index order.
    pub async fn ids(&self) -> Result<Arc<Column>, Fault> {
        if self.snapshot.text_ids {
            self.column(Piece::IDS).await
        } else {
            Ok(Column::ints(decode_keys(&self.piece(Piece::KEYS).await?)?).into())
        }
    }

    /// The predicates read only the columns with these `names`.
    async fn evaluate(
        &self,
        predicates: &[&Predicate],
        names: &BTreeSet<String>,
    ) -> Result<Vec<Verdicts>, Fault> {
        if predicates.is_empty() {
            return Ok(Vec::new());
        }
        let fields = &self.snapshot.fields;
        let chunks = self.chunks().await?;
        let mut verdicts = vec![Ok(vec![0; self.vertices().div_ceil(64)]); predicates.len()];
        let mut ids = None;
        let mut window = Vec::new();
        let mut bytes = 0;
        for (chunk, indices) in chunks.iter().enumerate() {
            // The last chunk lists the vertices that have no row in the vertex table.
            let is_last = chunk + 1 == chunks.len();
            let mut columns = BTreeMap::new();
            for name in names {
                let column = match fields.iter().position(|field| field.name == *name) {
                    Some(field) if is_last => Column::nulls(fields[field].kind, indices.len()).into(),
                    Some(field) => self.column(Piece::chunk(chunk, field, fields.len())).await?,
                    None => {
                        let ids = match &ids {
                            Some(ids) => ids,
                            None => &*ids.insert(self.ids().await?),
                        };
                        ids.take(indices.iter().copied().map(Some)).into()
                    }
                };
                bytes += Column::memory(&column);
                columns.insert(name.as_str(), column);
            }
            window.push(Rows { indices, columns });
            if bytes >= WINDOW || is_last {
                self.node.workers.map(predicates.iter().zip(&mut verdicts), |(predicate, verdict)| {
                    if let Ok(words) = verdict
                        && let Err(error) = window.iter().try_for_each(|rows| rows.mark(predicate, words))
                    {
                        *verdict = Err(error.to_string());
                    }
                });
                window.clear();
                bytes = 0;
            }
        }
        Ok(verdicts.into_iter().map(|words| Ok(Bitmap::from_words(words?, self.vertices()))).collect())
    }

    /// The indices of the vertices in each chunk.
    async fn chunks(&self) -> Result<Arc<Vec<Vec<u32>>>, Fault> {
        let key = Key::Order(self.route.shard);
        if let Some(chunks) = self.cached(key.clone()) {
            return Ok(chunks);
        }
        let chunks = Order::decode(&self.piece(Piece::ORDER).await?)?.chunks();
        let bytes = chunks.iter().map(|indices| size_of_val(&**indices)).sum();
        Ok(self.keep(key, chunks, bytes))
    }

    /// A stored column, or a chunk of one.
    async fn column(&self, piece: Piece) -> Result<Arc<Column>, Fault> {
        let key = Key::Column(self.route.shard, piece);
        if let Some(column) = self.cached(key.clone()) {
            return Ok(column);
        }
        let column = decode_column(&self.piece(piece).await?)?;
        let bytes = column.memory();
        Ok(self.keep(key, column, bytes))
    }

    async fn piece(&self, piece: Piece) -> Result<Bytes, Fault> {
        let blob = Snapshot::blob(self.snapshot.id, self.route.shard, piece);
        Ok(self.node.replicas.fetch(blob, &self.route.sources).await?)
    }

    fn cached<T: Send + Sync + 'static>(&self, key: Key) -> Option<Arc<T>> {
        self.sharing.then(|| self.node.cache.get(self.snapshot.id, key))?
    }

    fn keep<T: Send + Sync + 'static>(&self, key: Key, value: T, bytes: usize) -> Arc<T> {
        let value = Arc::new(value);
        if self.sharing {
            self.node.cache.put(self.snapshot.id, key, value.clone(), bytes);
        }
        value
    }
}

/// Stands for a filter in the cache, where a long `IN` list would otherwise be kept once for each shard.
fn digest(filter: &str) -> [u8; 32] {
    blake3::hash(filter.as_bytes()).into()
}

impl Rows<'_> {
    /// Sets the bit of each of these vertices that passes, in the `words` of its shard.
    fn mark(&self, predicate: &Predicate, words: &mut [u64]) -> Result<(), filter::Error> {
        for row in predicate.select(self.indices.len(), |name| &self.columns[name])?.iter() {
            let index = self.indices[row] as usize;
            words[index / 64] |= 1 << (index % 64);
        }
        Ok(())
    }
}
