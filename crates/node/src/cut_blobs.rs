//! Makes the [`CutBlob`]s that clients ask for, from the blobs on this node's disk.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use phantom_api::{Error, ErrorKind, Result};
use phantom_format::columns::{Bitmap, Column, Kind};
use phantom_format::graph::{Malformed, Part, Piece, encode_keys};
use phantom_protocol::{CutBlob, RunId, Snapshot};
use phantom_runtime::checksum;
use phantom_runtime::memory::{Precedence, with_room};
use phantom_runtime::progress::Queue;

use crate::cache::Key;
use crate::columns::{decode_piece, numbers_of};
use crate::context::Context;

/// Each takes a thread, and a shard's ids in memory that nobody has promised it.
static TURNS: LazyLock<Queue> = LazyLock::new(|| Queue::new(2));

/// A cut blob's bytes, and their checksum. A client asks for its size and then for each slice, so it is cached.
pub async fn get(node: &Arc<Context>, blob: CutBlob) -> Result<(Bytes, u32)> {
    let owner = RunId(blob.whole.object.run);
    let key = Key::Cut(blob.whole.shard, blob);
    if let Some(cached) = node.cache.get(owner, key.clone()) {
        return Ok(Arc::unwrap_or_clone(cached));
    }
    let _turn = TURNS.turn().await;
    let made = node.workers.drive_in_spare_memory(Precedence::ForClient, make(node.clone(), blob)).await;
    let bytes = Bytes::from(made.map_err(|error| ErrorKind::Unavailable.because(error))??);
    let made = (bytes.clone(), checksum(&bytes));
    node.cache.put(owner, key, Arc::new(made.clone()), bytes.len());
    Ok(made)
}

async fn make(node: Arc<Context>, CutBlob { whole, part }: CutBlob) -> Result<Vec<u8>> {
    let read = async |id| node.store.get(id).await.map_err(|error| ErrorKind::NotFound.because(error));
    let stored = read(part).await?;
    let Part { rows, columns } = with_room(stored.len(), || Part::decode(&stored)).map_err(damaged)?;
    if whole == part {
        return Ok(Part { rows: Bitmap::ones(rows.count()), columns }.encode());
    }
    drop(columns);
    let is_keys = whole == Snapshot::blob(RunId(whole.object.run), whole.shard, Piece::KEYS);
    if rows.count() == 0 {
        return Ok(if is_keys { encode_keys(&[]) } else { Column::new(Kind::Text).encode() });
    }
    let piece = if is_keys { Piece::KEYS } else { Piece::IDS };
    if whole != Snapshot::blob(RunId(whole.object.run), whole.shard, piece) {
        return Err(damaged(Malformed::Invalid("it holds no ids")));
    }
    let (snapshot, key) = (RunId(whole.object.run), Key::Column(whole.shard, piece));
    let ids = match node.cache.get::<Column>(snapshot, key.clone()) {
        Some(ids) => ids,
        None => {
            let ids = Arc::new(decode_piece(piece, &read(whole).await?).map_err(damaged)?);
            node.cache.put(snapshot, key, ids.clone(), ids.memory());
            ids
        }
    };
    if ids.len() != rows.len() {
        return Err(damaged(Malformed::Invalid("it is of another shard")));
    }
    let indices = rows.iter().map(|index| Some(index as u32));
    let ids = with_room(2 * ids.memory() * rows.count().div_ceil(64) / rows.len().div_ceil(64), || {
        ids.take(indices)
    });
    Ok(if is_keys { encode_keys(numbers_of(&ids)) } else { ids.encode() })
}

fn damaged(error: Malformed) -> Error {
    ErrorKind::NotFound.because(error)
}
