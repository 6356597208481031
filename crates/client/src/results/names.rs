//! Shows stored values as users expect them: in particular a vertex's key as its id.

use std::collections::{HashMap, HashSet};

use phantom_api::{Manifest, Result};
use phantom_format::columns::{Column, ColumnBuilder, Kind};
use phantom_format::graph::{Values, decode_keys};

use crate::results::{Fetch, damaged, rows};

/// Looks keys up in the shards that hold them, fetching each shard's ids at most once.
pub struct Names<'a, F> {
    manifest: &'a Manifest,
    fetch: &'a F,
    /// By shard, its ids if they have been fetched.
    ids: Vec<Option<Column>>,
    /// The shard and index of each key in those shards.
    places: HashMap<i64, (u32, u32)>,
}

impl<'a, F: Fetch> Names<'a, F> {
    pub fn new(manifest: &'a Manifest, fetch: &'a F) -> Self {
        Self { manifest, fetch, ids: manifest.parts.iter().map(|_| None).collect(), places: HashMap::new() }
    }

    /// A job's value column, if it has one.
    pub async fn show(&mut self, values: Values) -> Result<Option<Column>> {
        Ok(Some(match values {
            Values::None => return Ok(None),
            Values::Counts(counts) => Column::ints(counts.into_iter().map(i64::from).collect()),
            Values::Reals(reals) => Column::floats(reals.into_iter().map(f64::from).collect()),
            Values::Keys(keys) => self.ids(keys).await?,
        }))
    }

    /// The ids of the vertices with these keys.
    pub async fn ids(&mut self, keys: Vec<i64>) -> Result<Column> {
        if self.manifest.parts.iter().all(|part| part.ids.is_none()) {
            return Ok(Column::ints(keys));
        }
        self.search(keys.iter().copied().filter(|key| !self.places.contains_key(key)).collect()).await?;
        let mut column = ColumnBuilder::new(Kind::Text);
        for key in keys {
            let &(shard, index) =
                self.places.get(&key).ok_or_else(|| damaged("it names an unknown vertex"))?;
            column.push(self.ids[shard as usize].as_ref().expect("it was fetched").get(index as usize));
        }
        Ok(column.finish())
    }

    /// Fetches the ids of the shards that hold the `missing` keys. A key says nothing of its shard.
    async fn search(&mut self, mut missing: HashSet<i64>) -> Result<()> {
        for (shard, part) in self.manifest.parts.iter().enumerate() {
            if missing.is_empty() || self.ids[shard].is_some() {
                continue;
            }
            let keys = decode_keys(&self.fetch.fetch(&part.keys).await?).map_err(damaged)?;
            if keys.iter().filter(|key| missing.remove(key)).count() == 0 {
                continue;
            }
            let ids = rows::text_ids(part.ids.as_deref().unwrap_or_default(), self.fetch).await?;
            if ids.kind() != Kind::Text || ids.len() != keys.len() {
                return Err(damaged("a shard's ids do not match its keys"));
            }
            self.places.extend(keys.into_iter().zip(0..).map(|(key, index)| (key, (shard as u32, index))));
            self.ids[shard] = Some(ids);
        }
        Ok(())
    }
}
