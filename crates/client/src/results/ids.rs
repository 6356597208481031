//! Shows vertices' keys as the ids that their user wrote.
//!
//! An int64 id is its own key. A string id has a number for a key, and only its shard holds the string. The nodes
//! bring each part the strings that it [names](Named). A small result comes with the ids of only its own rows, which have all that it names,
//! and an [`IdLookup`] finds them there.

use std::collections::{HashMap, HashSet};

use phantom_api::{ErrorKind, Manifest, ManifestPart, NAMES_A_BLOB, Result};
use phantom_format::columns::{Column, ColumnBuilder, Kind, Value};
use phantom_format::graph::{ResultColumn, decode_keys};

use super::shard;
use super::source::{Fetch, damaged};

/// Some of a shard's rows of a job's own columns. Those that name vertices by keys are the ones that the nodes have not named.
pub struct Named(Vec<ResultColumn>);

impl Named {
    /// It holds one blob of names at a time, and of the others only what these `values` name.
    pub async fn fetch(
        part: &ManifestPart,
        mut values: Vec<ResultColumn>,
        fetch: &impl Fetch,
    ) -> Result<Self> {
        let Some(series) = &part.names else { return Ok(Self(values)) };
        let mut wanted = Vec::new();
        for values in values.iter().filter(|values| values.holds_keys) {
            wanted.extend(keys_in(&values.column)?.flatten());
        }
        wanted.sort_unstable();
        wanted.dedup();

        let mut found = ColumnBuilder::new(Kind::Text);
        let mut number = 0;
        while found.len() < wanted.len() {
            let blob = match fetch.fetch(&series.numbered(number)).await {
                // The nodes' disks are full, and that must not keep anyone from fetching a result.
                Err(error) if error.kind == ErrorKind::Refused => return Ok(Self(values)),
                blob => blob?,
            };
            let mut rest = &blob[..];
            let keys = Column::decode_from(&mut rest).map_err(damaged)?;
            let ids = Column::decode(rest).map_err(damaged)?;
            if ids.kind() != Kind::Text {
                return Err(damaged("its ids are not text"));
            }
            for (key, id) in keys_in(&keys)?.zip(ids.iter()) {
                if key.is_some() && key == wanted.get(found.len()).copied() {
                    found.push(id);
                }
            }
            if keys.len() < NAMES_A_BLOB && found.len() < wanted.len() {
                return Err(unknown_vertex());
            }
            number += 1;
        }
        let ids = found.finish();
        for values in values.iter_mut().filter(|values| values.holds_keys) {
            let row_of = |key| wanted.partition_point(|&other| other < key) as u32;
            let shown = ids.take(keys_in(&values.column)?.map(|key| key.map(row_of)));
            *values = shown.into();
        }
        Ok(Self(values))
    }
}

fn keys_in(column: &Column) -> Result<impl Iterator<Item = Option<i64>>> {
    if let Column::Int(keys) = column { Ok(keys.iter()) } else { Err(damaged("its keys are not integers")) }
}

fn unknown_vertex() -> phantom_api::Error {
    damaged("it names an unknown vertex")
}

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
    pub async fn show(&mut self, Named(values): Named) -> Result<Vec<Column>> {
        let mut shown = Vec::new();
        for ResultColumn { column, holds_keys, .. } in values {
            shown.push(if holds_keys { self.ids(column).await? } else { column });
        }
        Ok(shown)
    }

    /// The ids of the vertices with these keys. A NULL stays NULL.
    async fn ids(&mut self, keys: Column) -> Result<Column> {
        if self.manifest.parts.iter().all(|part| part.ids.is_none()) {
            return Ok(keys);
        }
        let missing = keys_in(&keys)?.flatten().filter(|key| !self.locations.contains_key(key));
        self.search(missing.collect()).await?;
        let mut ids = ColumnBuilder::new(Kind::Text);
        for key in keys_in(&keys)? {
            ids.push(key.map_or(Ok(Value::Null), |key| self.fetched_id(key))?);
        }
        Ok(ids.finish())
    }

    fn fetched_id(&self, key: i64) -> Result<Value<'_>> {
        let &(shard, index) = self.locations.get(&key).ok_or_else(unknown_vertex)?;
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
