//! Evaluates `where` in memory that does not depend on how wide the columns are.
//!
//! Properties are stored in chunks, in the order in which they arrived. Filters run on a few chunks at a time
//! as they are, and only their verdicts, a bit each, are moved into the order of the vertices.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{Order, Piece, decode_column};
use phantom_io::filter::Filter;
use phantom_protocol::Fault;

use crate::cache::Key;
use crate::inputs::Reader;

/// How many bytes of columns are gathered before the filters run on them.
const WINDOW: usize = 2 << 20;

/// The vertices that pass a filter, for each owned shard.
pub type Selection = Arc<Vec<Bitmap>>;

/// Some vertices of one shard, and the columns that the filters name.
struct Rows<'a> {
    indices: &'a [u32],
    columns: BTreeMap<&'a str, Arc<Column>>,
}

impl Reader<'_> {
    pub async fn select<'f>(&self, texts: BTreeSet<&'f str>) -> Result<BTreeMap<&'f str, Selection>, Fault> {
        let (mut selections, mut unknown) = (BTreeMap::new(), Vec::new());
        for text in texts {
            match self.cached(Key::Selection(text.into())) {
                Some(selection) => drop(selections.insert(text, selection)),
                None => unknown.push(text),
            }
        }
        if unknown.is_empty() {
            return Ok(selections);
        }
        let filters = unknown.iter().map(|text| Filter::parse(text)).collect::<Result<Vec<_>, _>>();
        let filters = filters.map_err(|error| Fault::Input(error.to_string()))?;
        let mut by_filter = vec![Vec::new(); filters.len()];
        for position in 0..self.routes.len() {
            let bitmaps = self.select_in(position, &filters).await?;
            by_filter.iter_mut().zip(bitmaps).for_each(|(shards, bitmap)| shards.push(bitmap));
        }
        for (text, shards) in unknown.into_iter().zip(by_filter) {
            let bytes = text.len() + shards.iter().map(|shard| size_of_val(&*shard.words)).sum::<usize>();
            selections.insert(text, self.keep(Key::Selection(text.into()), shards, bytes));
        }
        Ok(selections)
    }

    /// Each filter's verdicts on one shard.
    async fn select_in(&self, position: usize, filters: &[Filter]) -> Result<Vec<Bitmap>, Fault> {
        let names: BTreeSet<_> = filters.iter().flat_map(Filter::columns).collect();
        let chunks = self.chunks(position).await?;
        let mut bitmaps = vec![Bitmap::zeros(self.share.layout.keys(position).len()); filters.len()];
        let mut ids = None;
        let (mut window, mut bytes) = (Vec::new(), 0);
        for (chunk, indices) in chunks.iter().enumerate() {
            let is_last = chunk + 1 == chunks.len();
            let mut columns = BTreeMap::new();
            for &name in &names {
                let column = match self.share.snapshot.fields.iter().position(|field| field.name == name) {
                    Some(field) if is_last => {
                        let kind = self.share.snapshot.fields[field].kind;
                        Column::new(kind).take(indices.iter().map(|_| None)).into()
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
                columns.insert(name, column);
            }
            window.push(Rows { indices, columns });
            if bytes >= WINDOW || is_last {
                self.run.node.workers.map(filters.iter().zip(&mut bitmaps), |(filter, bitmap)| {
                    window.iter().for_each(|rows| rows.mark(filter, bitmap));
                });
                (window, bytes) = (Vec::new(), 0);
            }
        }
        Ok(bitmaps)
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
        self.column(position, Piece::chunk(chunk, field, self.share.snapshot.fields.len())).await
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
    fn mark(&self, filter: &Filter, selected: &mut Bitmap) {
        let verdicts = filter.select(self.indices.len(), |name| &self.columns[name]);
        verdicts.iter().for_each(|row| selected.set(self.indices[row] as usize));
    }
}
