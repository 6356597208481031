//! One shard's rows of a result, and their ids and properties.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use phantom_api::{Blob, Error, ManifestPart, Result};
use phantom_format::columns::decimal::Precision;
use phantom_format::columns::{Column, Kind, Origin};
use phantom_format::graph::{Order, Part, ResultColumn, decode_column};

use super::ids::{IdLookup, Named};
use super::source::{Fetch, damaged};

/// The rows that a result has in one shard.
pub struct ShardRows {
    /// The rows' vertices, by their index in the shard.
    pub indices: Vec<u32>,
    pub keys: Vec<i64>,
    pub values: Vec<ResultColumn>,
}

/// Such rows, with all that their own shard has for them.
pub struct CompleteRows {
    /// One for each of the job's columns.
    pub types: Vec<(Option<Precision>, Option<Origin>)>,
    ids: Column,
    values: Named,
    properties: Vec<Column>,
}

impl CompleteRows {
    /// `id`, the job's own columns, and the properties.
    pub async fn into_columns(self, lookup: &mut IdLookup<'_, impl Fetch>) -> Result<Vec<Column>> {
        Ok([self.ids].into_iter().chain(lookup.show(self.values).await?).chain(self.properties).collect())
    }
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

    pub async fn complete(mut self, part: &ManifestPart, fetch: &impl Fetch) -> Result<CompleteRows> {
        let types = Vec::from_iter(self.values.iter().map(|values| (values.precision, values.origin)));
        let values = Named::fetch(part, std::mem::take(&mut self.values), fetch);
        let (ids, values, properties) =
            futures::try_join!(self.ids(part, fetch), values, properties(part, &self.indices, fetch))?;
        Ok(CompleteRows { types, ids, values, properties })
    }

    /// The rows' ids, as their user wrote them.
    async fn ids(&self, part: &ManifestPart, fetch: &impl Fetch) -> Result<Column> {
        let Some(blobs) = &part.ids else { return Ok(Column::ints(self.keys.clone())) };
        if self.indices.is_empty() {
            return Ok(Column::new(Kind::Text));
        }
        let ids = text_ids(blobs, fetch).await?;
        if self.indices.iter().any(|&index| index as usize >= ids.len()) {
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

/// Each of the manifest's property columns, for the vertices at `indices`. Only the chunks that hold one of them are fetched.
async fn properties(part: &ManifestPart, indices: &[u32], fetch: &impl Fetch) -> Result<Vec<Column>> {
    let (order, columns) = match (&part.with_series, part.with.first()) {
        (Some(series), _) => (&series.order, series.columns),
        (None, Some(blobs)) => (blobs.first().ok_or_else(mismatch)?, part.with.len()),
        (None, None) => return Ok(Vec::new()),
    };
    let order = Order::decode(&fetch.fetch(order).await?).map_err(damaged)?;
    let mut by_chunk = BTreeMap::<usize, (Vec<usize>, Vec<u32>)>::new();
    for (position, &index) in indices.iter().enumerate() {
        if let Some((chunk, row)) = order.locate(index as usize) {
            let (positions, rows) = by_chunk.entry(chunk).or_default();
            positions.push(position);
            rows.push(row);
        }
    }
    if by_chunk.is_empty() {
        // Even a column of NULLs has a kind, which any chunk can tell.
        by_chunk.entry(0).or_default();
    }
    let mut taken_rows = vec![None; indices.len()];
    for (&position, taken_row) in by_chunk.values().flat_map(|(positions, _)| positions).zip(0..) {
        taken_rows[position] = Some(taken_row);
    }
    let (by_chunk, taken_rows) = (&by_chunk, &taken_rows.into_iter().collect());
    let property = |column: usize| async move {
        let mut taken = Vec::<Column>::new();
        for (&number, (_, rows)) in by_chunk {
            let blob = match &part.with_series {
                Some(series) => series.chunks.numbered(number * columns + column),
                None => part.with[column].get(1 + number).ok_or_else(mismatch)?.clone(),
            };
            let chunk = decode_column(&fetch.fetch(&blob).await?).map_err(damaged)?;
            let is_alike = taken.first().is_none_or(|first| first.kind() == chunk.kind());
            if !is_alike || rows.iter().any(|&row| row as usize >= chunk.len()) {
                return Err(mismatch());
            }
            taken.push(chunk.take(rows.iter().copied().map(Some)));
        }
        Ok(Column::concat(taken[0].kind(), &taken).take_rows(taken_rows))
    };
    try_join_all((0..columns).map(property)).await
}

fn mismatch() -> Error {
    damaged("a column does not match its order")
}
