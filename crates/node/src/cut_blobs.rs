//! Makes the [`CutBlob`]s that clients ask for, from the blobs on this node's disk, and the blobs of a [`NamesSeries`].

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use phantom_api::{Error, ErrorKind, NAMES_A_BLOB, Result};
use phantom_format::columns::{Bitmap, Column, Kind};
use phantom_format::graph::{Malformed, Part, Piece, encode_keys};
use phantom_protocol::{CutBlob, Fault, NamesSeries, RunId, Snapshot};
use phantom_runtime::checksum;
use phantom_runtime::memory::{Precedence, with_room};
use phantom_runtime::progress::Queue;

use crate::cache::Key;
use crate::columns::{decode_piece, numbers_of};
use crate::context::Context;

/// Each takes a thread, and a shard's ids in memory that nobody has promised it.
static TURNS: LazyLock<Queue> = LazyLock::new(|| Queue::new(2));

/// A cut blob's bytes, and their checksum.
pub async fn get(node: &Arc<Context>, blob: CutBlob) -> Result<(Bytes, u32)> {
    let make = async {
        let _turn = TURNS.turn().await;
        let made = node.workers.drive_in_spare_memory(Precedence::ForClient, make(node.clone(), blob)).await;
        made.map_err(|error| ErrorKind::Unavailable.because(error))?
    };
    cached(node, RunId(blob.whole.object.run), Key::Cut(blob.whole.shard, blob), make).await
}

/// The same for the blob with this `number` in a series. A refusal tells the client to seek the ids itself.
pub async fn names(node: &Arc<Context>, series: NamesSeries, number: usize) -> Result<(Bytes, u32)> {
    let NamesSeries { snapshot, part } = series;
    let as_error = |fault| match fault {
        Fault::NoRoom(_) | Fault::OutOfMemory(_) => ErrorKind::Refused.because(fault),
        _ => ErrorKind::Unavailable.because(fault),
    };
    let make = async {
        let names = node.reshaping.names(snapshot, part.object, part.shard).await;
        let (names, context) = (names.map_err(as_error)?, node.clone());
        let encode = async move {
            let (mut keys, mut ids) = (Vec::new(), Vec::new());
            let add = |more: &[i64], of_those| {
                keys.extend(more);
                ids.push(of_those);
                Ok(())
            };
            names.for_each_name(&context, number * NAMES_A_BLOB..(number + 1) * NAMES_A_BLOB, add).await?;
            let mut encoded = Column::ints(keys).encode();
            let bytes: usize = ids.iter().map(Column::memory).sum();
            with_room(2 * bytes, || Column::concat(Kind::Text, &ids).encode_into(&mut encoded));
            Ok(encoded)
        };
        let _turn = TURNS.turn().await;
        let made = node.workers.drive_in_spare_memory(Precedence::ForClient, encode).await;
        made.map_err(|error| ErrorKind::Refused.because(error))?.map_err(as_error)
    };
    cached(node, snapshot, Key::Names(part.shard, part.object, number), make).await
}

/// A client asks for a blob's size and then for each slice, so what has been made is kept.
async fn cached(
    node: &Context,
    owner: RunId,
    key: Key,
    make: impl Future<Output = Result<Vec<u8>>>,
) -> Result<(Bytes, u32)> {
    if let Some(cached) = node.cache.get(owner, key.clone()) {
        return Ok(Arc::unwrap_or_clone(cached));
    }
    let bytes = Bytes::from(make.await?);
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
