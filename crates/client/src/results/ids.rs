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

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use phantom_api::{Blob, ManifestPart};
    use phantom_format::graph::encode_keys;

    use super::*;

    const SHARDS: i64 = 8;
    const VERTICES_EACH: i64 = 100;

    /// Makes each blob from its name, which is its kind and its shard.
    struct Shards;

    impl Fetch for Shards {
        async fn fetch(&self, blob: &Blob) -> Result<Bytes> {
            let (kind, shard) = blob.name.split_once(' ').unwrap();
            let first = shard.parse::<i64>().unwrap() * VERTICES_EACH;
            let keys = Vec::from_iter(first..first + VERTICES_EACH);
            let ids = Column::texts(keys.iter().map(|key| format!("account-{key}")));
            Ok(if kind == "keys" { encode_keys(&keys) } else { ids.encode() }.into())
        }
    }

    /// An open bug: see `journal/bugs/naming-ids-costs-the-graph.md`.
    #[tokio::test]
    #[should_panic = "every id of the graph is held"]
    async fn naming_a_few_vertices_holds_no_more_than_one_shards_ids() {
        let part = |shard| {
            let blob = |kind| Blob { name: format!("{kind} {shard}"), holders: Vec::new() };
            ManifestPart {
                output: blob("output"),
                keys: blob("keys"),
                ids: Some(vec![blob("ids")]),
                with: Vec::new(),
            }
        };
        let manifest = Manifest {
            pieces: Vec::new(),
            columns: Vec::new(),
            has_chosen_columns: false,
            first_value: None,
            decimals: Default::default(),
            rows: 0,
            parts: (0..SHARDS).map(part).collect(),
        };
        let mut lookup = IdLookup::new(&manifest, &Shards);
        let keys = Column::ints((0..SHARDS).map(|shard| shard * VERTICES_EACH).collect());
        assert_eq!(lookup.ids(keys).await.unwrap().get(1), Value::String(b"account-100"));
        let held = lookup.ids.iter().flatten().map(Column::len).sum::<usize>() as i64;
        assert!(held <= VERTICES_EACH + SHARDS, "every id of the graph is held: {held}");
    }
}
