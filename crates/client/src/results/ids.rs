//! Shows vertices' keys as the ids that their user wrote.
//!
//! An int64 id is its own key. A string id has a number for a key, and only its shard holds the string.

use std::collections::{HashMap, HashSet};

use phantom_api::{Manifest, Result};
use phantom_format::columns::{Column, ColumnBuilder, Kind, Value};
use phantom_format::graph::{ResultColumn, decode_keys};

use super::shard;
use super::source::{Fetch, damaged};

/// Looks keys up in the shards that hold them, and fetches each shard's ids at most once.
pub struct IdLookup<'a, F> {
    manifest: &'a Manifest,
    fetch: &'a F,
    /// For each shard, its ids if they have been fetched.
    ids: Vec<Option<Column>>,
    /// The shard and the index of each key in those shards.
    locations: HashMap<i64, (u32, u32)>,
}

impl<'a, F: Fetch> IdLookup<'a, F> {
    pub fn new(manifest: &'a Manifest, fetch: &'a F) -> Self {
        Self { manifest, fetch, ids: vec![None; manifest.parts.len()], locations: HashMap::new() }
    }

    /// A job's own columns, as its user sees them.
    pub async fn show(&mut self, values: Vec<ResultColumn>) -> Result<Vec<Column>> {
        let mut shown = Vec::new();
        for ResultColumn { column, holds_keys, .. } in values {
            shown.push(if holds_keys { self.ids(column).await? } else { column });
        }
        Ok(shown)
    }

    /// The ids of the vertices with these keys. A NULL stays NULL.
    pub async fn ids(&mut self, keys: Column) -> Result<Column> {
        if self.manifest.parts.iter().all(|part| part.ids.is_none()) {
            return Ok(keys);
        }
        let Column::Int(keys) = keys else { return Err(damaged("its keys are not integers")) };
        let missing = keys.iter().flatten().filter(|key| !self.locations.contains_key(key));
        self.search(missing.collect()).await?;
        let mut ids = ColumnBuilder::new(Kind::Text);
        for key in &keys {
            ids.push(key.map_or(Ok(Value::Null), |key| self.fetched_id(key))?);
        }
        Ok(ids.finish())
    }

    fn fetched_id(&self, key: i64) -> Result<Value<'_>> {
        let &(shard, index) =
            self.locations.get(&key).ok_or_else(|| damaged("it names an unknown vertex"))?;
        Ok(self.ids[shard as usize].as_ref().expect("a located key's shard was fetched").get(index as usize))
    }

    /// Fetches the ids of the shards that hold the `missing` keys. A key does not say which shard that is.
    async fn search(&mut self, mut missing: HashSet<i64>) -> Result<()> {
        for (number, part) in self.manifest.parts.iter().enumerate() {
            if missing.is_empty() || self.ids[number].is_some() {
                continue;
            }
            let keys = decode_keys(&self.fetch.fetch(&part.keys).await?).map_err(damaged)?;
            let missing_before = missing.len();
            for key in &keys {
                missing.remove(key);
            }
            if missing.len() == missing_before {
                continue;
            }
            let ids = shard::text_ids(part.ids.as_deref().unwrap_or_default(), self.fetch).await?;
            if ids.kind() != Kind::Text || ids.len() != keys.len() {
                return Err(damaged("a shard's ids do not match its keys"));
            }
            self.locations
                .extend(keys.into_iter().zip(0..).map(|(key, index)| (key, (number as u32, index))));
            self.ids[number] = Some(ids);
        }
        Ok(())
    }
}
