//! One shard's rows of a result, and their ids and properties.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use phantom_api::{Blob, ManifestPart, Result};
use phantom_format::columns::{Column, Value};
use phantom_format::graph::{ChunkOrder, Part, ResultColumn, decode_column};

use super::source::{Fetch, damaged};

/// The rows that a result has in one shard.
pub struct ShardRows {
    /// The rows' vertices, by their index in the shard.
    pub indices: Vec<u32>,
    pub keys: Vec<i64>,
    pub values: Vec<ResultColumn>,
}

impl ShardRows {
    pub async fn fetch(part: &ManifestPart, fetch: &impl Fetch) -> Result<Self> {
        let (rows, values) = Part::decode(&fetch.fetch(&part.output).await?).map_err(damaged)?.into_columns();
        let indices: Vec<u32> = rows.iter().map(|index| index as u32).collect();
        if indices.is_empty() {
            return Ok(Self { indices, keys: Vec::new(), values });
        }
        let keys = fetch.keys(&part.keys).await?;
        if keys.len() != rows.len() {
            return Err(damaged("a part does not match its shard"));
        }
        Ok(Self { keys: indices.iter().map(|&index| keys[index as usize]).collect(), indices, values })
    }

    /// The rows' ids, as their user wrote them.
    pub async fn ids(&self, part: &ManifestPart, fetch: &impl Fetch) -> Result<Column> {
        let Some(blobs) = &part.ids else { return Ok(Column::ints(self.keys.clone())) };
        let ids = text_ids(blobs, fetch).await?;
        if self.indices.last().is_some_and(|&last| last as usize >= ids.len()) {
            return Err(damaged("a part does not match its ids"));
        }
        Ok(ids.take_rows(&self.indices.clone().into()))
    }
}

/// A shard's string ids, in index order.
pub async fn text_ids(blobs: &[Blob], fetch: &impl Fetch) -> Result<Column> {
    let [blob] = blobs else { return Err(damaged("a shard's ids are not in one piece")) };
    decode_column(&fetch.fetch(blob).await?).map_err(damaged)
}

/// Each of the manifest's property columns, for the vertices at `indices`.
pub async fn properties(part: &ManifestPart, indices: &[u32], fetch: &impl Fetch) -> Result<Vec<Column>> {
    try_join_all(part.with.iter().map(|blobs| property(blobs, indices, fetch))).await
}

/// One property of the vertices at `indices`. Only the chunks that hold one of them are fetched.
async fn property(blobs: &[Blob], indices: &[u32], fetch: &impl Fetch) -> Result<Column> {
    let mismatch = || damaged("a column does not match its order");
    let (order, blobs) = blobs.split_first().ok_or_else(mismatch)?;
    let order = ChunkOrder::decode(&fetch.fetch(order).await?).map_err(damaged)?;
    let locations: Vec<_> = indices.iter().map(|&index| order.locate(index as usize)).collect();

    let mut last_rows = BTreeMap::new();
    for &(chunk, row) in locations.iter().flatten() {
        last_rows.entry(chunk).and_modify(|last| *last = row.max(*last)).or_insert(row);
    }
    // Even a column of NULLs has a kind, which any chunk can tell.
    let wanted = if last_rows.is_empty() { vec![0] } else { last_rows.keys().copied().collect() };
    let mut chunks = BTreeMap::new();
    for number in wanted {
        let chunk = decode_column(&fetch.fetch(blobs.get(number).ok_or_else(mismatch)?).await?);
        chunks.insert(number, chunk.map_err(damaged)?);
    }

    let kind = chunks.values().next().ok_or_else(mismatch)?.kind();
    let holds = |chunk: &Column, row: u32| chunk.kind() == kind && (row as usize) < chunk.len();
    if !last_rows.iter().all(|(number, &row)| holds(&chunks[number], row)) {
        return Err(mismatch());
    }
    let value =
        |location: Option<_>| location.map_or(Value::Null, |(chunk, row)| chunks[&chunk].get(row as usize));
    Ok(Column::from_values(kind, locations.into_iter().map(value)))
}
