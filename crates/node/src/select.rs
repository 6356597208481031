//! Evaluates `where` in memory that does not depend on how wide the columns are.
//!
//! Properties are stored in chunks, in the order in which they arrived. Filters run on a few chunks at a time
//! as they are, and only their verdicts, a bit each, are moved into the order of the vertices.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{Order, Piece, decode_column};
use phantom_io::filter::{self, Filter, Predicate};
use phantom_protocol::Fault;

use crate::cache::Key;
use crate::inputs::InputReader;

/// How many bytes of columns are gathered before the filters run on them.
const WINDOW: usize = 2 << 20;

/// Filters are prepared in groups of about this much text, so that a pass of long `IN` lists holds one at a time.
const GROUP_TEXT: usize = 256 << 10;

/// The vertices that pass a filter, for each owned shard.
pub type Selection = Arc<Vec<Bitmap>>;

/// Some vertices of one shard, and the columns that the filters name.
struct Rows<'a> {
    indices: &'a [u32],
    columns: BTreeMap<&'a str, Arc<Column>>,
}

impl InputReader<'_> {
    /// Evaluates each of the filters. One that fails on this node's rows has its reason instead of a selection.
    pub async fn select<'f>(
        &self,
        texts: BTreeSet<&'f str>,
    ) -> Result<BTreeMap<&'f str, Result<Selection, String>>, Fault> {
        let mut selections = BTreeMap::new();
        let mut group = Vec::new();
        let mut group_text = 0;
        for text in texts {
            if let Some(selection) = self.cached(Key::Selection(text.into())) {
                selections.insert(text, Ok(selection));
                continue;
            }
            if group_text + text.len() > GROUP_TEXT {
                selections.extend(self.select_group(&std::mem::take(&mut group)).await?);
                group_text = 0;
            }
            group.push(text);
            group_text += text.len();
        }
        selections.extend(self.select_group(&group).await?);
        Ok(selections)
    }

    /// Evaluates some filters in one reading of their columns.
    async fn select_group<'f>(
        &self,
        texts: &[&'f str],
    ) -> Result<Vec<(&'f str, Result<Selection, String>)>, Fault> {
        if texts.is_empty() {
            return Ok(Vec::new());
        }
        let fields = self.graph.snapshot.filterable();
        let refused = |error: filter::Error| Fault::Input(error.to_string());
        let mut names = BTreeSet::new();
        let mut predicates = Vec::new();
        for text in texts {
            let filter = Filter::parse(text).map_err(refused)?;
            names.extend(filter.columns().into_iter().map(str::to_owned));
            predicates.push(filter.bind(&fields).map_err(refused)?);
        }

        let mut by_filter = vec![Vec::new(); texts.len()];
        for position in 0..self.routes.len() {
            let bitmaps = self.select_in(position, &predicates, &names).await?;
            by_filter.iter_mut().zip(bitmaps).for_each(|(shards, bitmap)| shards.push(bitmap));
        }
        let selections = texts.iter().zip(by_filter).map(|(&text, shards)| {
            let shards = shards.into_iter().collect::<Result<Vec<_>, _>>().map_err(|error| error.to_string());
            let selection = shards.map(|shards| {
                let bytes = text.len() + shards.iter().map(|shard| size_of_val(shard.words())).sum::<usize>();
                self.keep(Key::Selection(text.into()), shards, bytes)
            });
            (text, selection)
        });
        Ok(selections.collect())
    }

    /// Each filter's verdicts on one shard. The filters read only the columns with these `names`.
    async fn select_in(
        &self,
        position: usize,
        predicates: &[Predicate],
        names: &BTreeSet<String>,
    ) -> Result<Vec<Result<Bitmap, filter::Error>>, Fault> {
        let chunks = self.chunks(position).await?;
        let vertices = self.graph.layout.keys(position).len();
        let mut verdicts = vec![Ok(vec![0; vertices.div_ceil(64)]); predicates.len()];
        let mut ids = None;
        let mut window = Vec::new();
        let mut bytes = 0;
        for (chunk, indices) in chunks.iter().enumerate() {
            let is_last = chunk + 1 == chunks.len();
            let mut columns = BTreeMap::new();
            for name in names {
                let column = match self.graph.snapshot.fields.iter().position(|field| field.name == *name) {
                    Some(field) if is_last => {
                        Column::nulls(self.graph.snapshot.fields[field].kind, indices.len()).into()
                    }
                    Some(field) => self.chunk(position, chunk, field).await?,
                    None => {
                        let ids = match &ids {
                            Some(ids) => ids,
                            None => &*ids.insert(self.ids(position).await?),
                        };
                        ids.take(indices.iter().copied().map(Some)).into()
                    }
                };
                bytes += Column::memory(&column);
                columns.insert(name.as_str(), column);
            }
            window.push(Rows { indices, columns });
            if bytes >= WINDOW || is_last {
                self.run.node.workers.map(predicates.iter().zip(&mut verdicts), |(predicate, verdict)| {
                    if let Ok(words) = verdict
                        && let Err(error) = window.iter().try_for_each(|rows| rows.mark(predicate, words))
                    {
                        *verdict = Err(error);
                    }
                });
                window.clear();
                bytes = 0;
            }
        }
        Ok(verdicts.into_iter().map(|verdict| Ok(Bitmap::from_words(verdict?, vertices))).collect())
    }

    async fn chunks(&self, position: usize) -> Result<Arc<Vec<Vec<u32>>>, Fault> {
        if let Some(chunks) = self.cached(Key::Order(position)) {
            return Ok(chunks);
        }
        let chunks = Order::decode(&self.piece(position, Piece::ORDER).await?)?.chunks();
        let bytes = chunks.iter().map(|indices| size_of_val(&**indices)).sum();
        Ok(self.keep(Key::Order(position), chunks, bytes))
    }

    async fn chunk(&self, position: usize, chunk: usize, field: usize) -> Result<Arc<Column>, Fault> {
        self.column(position, Piece::chunk(chunk, field, self.graph.snapshot.fields.len())).await
    }

    /// A stored column, or a chunk of one.
    pub async fn column(&self, position: usize, piece: Piece) -> Result<Arc<Column>, Fault> {
        if let Some(column) = self.cached(Key::Column(position, piece)) {
            return Ok(column);
        }
        let column = decode_column(&self.piece(position, piece).await?)?;
        let bytes = column.memory();
        Ok(self.keep(Key::Column(position, piece), column, bytes))
    }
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
