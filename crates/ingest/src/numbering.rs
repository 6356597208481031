//! Gives every vertex its index, once all of a shard's vertices are known.

use std::cmp::Reverse;

use phantom_format::graph::{MAX_SHARD_VERTICES, Order, Piece, encode_keys};

use crate::Sink;
use crate::error::{Error, Result};
use crate::interner::Keys;
use crate::loader::Loader;
use crate::ranks::Ranks;
use crate::rounds::{Pieces, Rounds};
use crate::vertices::Vertices;

/// Stores the pieces that are in index order. Returns the indices, by slot and ordinal.
pub async fn number(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    vertices: Vertices<'_>,
    ranks: Option<&Ranks>,
) -> Result<Vec<Vec<u32>>> {
    let mut all = Vec::new();
    for slots in Vec::from_iter(0..loader.owned.len()).chunks(loader.workers.threads()) {
        let pieces = &rounds.pieces;
        let indices =
            loader.workers.map(slots, |&slot| sort(loader, slot, vertices.take(slot), ranks, pieces));
        all.extend(indices.into_iter().collect::<Result<Vec<_>>>()?);
        rounds.store_pieces().await?;
    }
    Ok(all)
}

/// Numbers a shard's vertices, those with the greatest count first.
fn sort(
    loader: &Loader,
    slot: usize,
    table: Keys,
    ranks: Option<&Ranks>,
    pieces: &Pieces,
) -> Result<Vec<u32>> {
    let mut draft = loader.drafts()[slot].lock();
    let mut sorted = Vec::with_capacity(table.len());
    sorted.extend({ table }.entries());
    if sorted.len() > MAX_SHARD_VERTICES as usize {
        let shards = loader.shards();
        return Err(Error::Memory(format!("the graph has too many vertices for {shards} shards; add nodes")));
    }
    draft.vertices = sorted.len() as u32;
    sorted.sort_unstable_by_key(|seen| (Reverse(seen.count), seen.key));
    let (keys, ordinals): (Vec<_>, Vec<_>) =
        sorted.into_iter().map(|seen| (seen.key, seen.ordinal())).unzip();
    let mut indices = vec![0; ordinals.len()];
    ordinals.iter().zip(0..).for_each(|(&ordinal, index)| indices[ordinal as usize] = index);

    let ids = ranks.map(|ranks| ranks.ids(draft.shard.index(), &keys)).transpose()?;
    let rows = std::mem::take(&mut draft.rows);
    let rows = ordinals.into_iter().map(|ordinal| rows.of(ordinal)).collect();
    pieces.push(draft.shard, Piece::KEYS, encode_keys(&keys));
    pieces.push(draft.shard, Piece::IDS, ids.map_or_else(Vec::new, |ids| ids.encode()));
    pieces.push(draft.shard, Piece::ORDER, Order::new(&draft.chunks, rows).encode());
    Ok(indices)
}
