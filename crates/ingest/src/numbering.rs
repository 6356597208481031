//! Gives every vertex its index, once all of a shard's vertices are known, and stores the pieces that depend on it.
//!
//! Vertices with the greatest count come first, and equal counts go by key. In a hash shard the count is the degree.
//! After a migration it is whatever gives each vertex the index that its hash shard was told.

use std::cmp::Reverse;

use phantom_bsp::{Host, Result};
use phantom_format::graph::{Order, Piece, encode_keys};

use crate::key_table::KeyTable;
use crate::loader::Loader;
use crate::string_ids::StringIds;
use crate::vertices::Vertices;

/// Stores each local shard's keys, ids and order of rows. Returns the indices, by local shard and ordinal.
pub async fn number(
    loader: &Loader,
    vertices: Vertices<'_>,
    string_ids: Option<&StringIds>,
) -> Result<Vec<Vec<u32>>> {
    let mut indices = Vec::new();
    // One shard for each thread at a time, so that few pieces wait for the sink.
    for some in Vec::from_iter(0..loader.local_shards()).chunks(loader.workers.threads()) {
        let number = |&local: &usize| number_shard(loader, local, vertices.take(local), string_ids);
        for outcome in loader.workers.map(some, number) {
            indices.push(outcome?);
        }
        loader.output.flush().await?;
    }
    Ok(indices)
}

/// Returns one shard's indices by ordinal.
fn number_shard(
    loader: &Loader,
    local: usize,
    table: KeyTable,
    string_ids: Option<&StringIds>,
) -> Result<Vec<u32>> {
    let mut sorted = Vec::with_capacity(table.len());
    sorted.extend(table.entries());
    drop(table);
    sorted.sort_unstable_by_key(|vertex| (Reverse(vertex.count), vertex.key));
    let (keys, ordinals): (Vec<_>, Vec<_>) =
        sorted.into_iter().map(|vertex| (vertex.key, vertex.ordinal())).unzip();
    let mut indices = vec![0; ordinals.len()];
    for (&ordinal, index) in ordinals.iter().zip(0..) {
        indices[ordinal as usize] = index;
    }

    let mut builder = loader.builders[local].lock();
    let shard = builder.shard;
    builder.vertices = keys.len() as u32;
    let ids = string_ids.map(|string_ids| string_ids.take_ids(shard.index(), &keys)).transpose()?;
    let row_numbers = std::mem::take(&mut builder.rows);
    let rows = ordinals.into_iter().map(|ordinal| row_numbers.of(ordinal)).collect();
    loader.output.push(shard, Piece::KEYS, encode_keys(&keys));
    loader.output.push(shard, Piece::IDS, ids.map_or_else(Vec::new, |ids| ids.encode()));
    loader.output.push(shard, Piece::ORDER, Order::new(&builder.chunk_lengths, rows).encode());
    Ok(indices)
}
