//! A pack whose table does not fit under the memory limit. The limit is the process's, so this has a process of its own.

#![cfg(target_os = "linux")]

use std::sync::Arc;

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_runtime::memory::{self, Reservation};
use phantom_storage::{Error, Kind, MemoryDisk, Object, Store};

const MIB: usize = 1 << 20;
const SHARDS: u32 = 5;
/// Their table takes 61 MiB.
const PIECES: u64 = 200_000;
const WIDE: Object = Object { kind: Kind::Snapshot, run: 1, number: 0 };

/// Keeps all the room but a few mebibytes.
fn take_the_room() -> Vec<Reservation> {
    let mut taken = Vec::from_iter(std::iter::from_fn(|| memory::room_or_refusal(4 * MIB).ok()));
    taken.pop();
    taken
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T, Error>) {
    let error = outcome.err();
    assert!(matches!(error, Some(Error::OutOfMemory(_))), "{error:?}");
}

#[tokio::test]
async fn a_table_that_does_not_fit_is_refused_and_its_blobs_still_count() {
    memory::set_limit(512 * MIB as u64);
    let disk = Arc::new(MemoryDisk::default());
    let open = || Store::open(disk.clone(), Workers::inline());
    let store = open().await.unwrap();
    let blob = WIDE.blob(0, 0);
    for shard in 0..SHARDS {
        let blobs = (0..PIECES).map(|piece| (WIDE.blob(shard, piece), Bytes::from_static(b"x")));
        store.write(0, blobs.collect()).await.unwrap();
    }
    store.sync(0, vec![blob]).await.unwrap();
    let held = || Vec::from_iter(store.stock().holdings().map(|holding| u64::from(holding.pieces)));

    store.clear_cache();
    let room = take_the_room();
    assert_refused(store.get(blob).await);
    assert_refused(store.sync(0, vec![blob]).await);
    assert_refused(store.retain(|_, shard| shard > 0).await);
    assert_refused(open().await);
    assert_eq!(held(), [PIECES; 5]);
    drop(room);
    assert_eq!(store.get(blob).await.unwrap(), "x");

    // The table is in memory now, but that of the rewritten pack does not fit beside it.
    let room = take_the_room();
    assert_refused(store.retain(|_, shard| shard < 2).await);
    assert_eq!(held(), [PIECES; 2]);
    drop(room);

    store.clear_cache();
    let _room = take_the_room();
    store.delete([WIDE].into()).await.unwrap();
    assert_eq!(held(), []);

    let blobs = Vec::from_iter((0..PIECES).map(|piece| (WIDE.blob(0, piece), Bytes::new())));
    let _rest = take_the_room();
    assert_refused(store.write(0, blobs).await);
}
