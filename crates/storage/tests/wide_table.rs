//! A pack whose table does not fit under the memory limit. The limit is the process's, so these tests have their own, and take turns.

#![cfg(target_os = "linux")]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_runtime::memory::{self, Reservation};
use phantom_storage::{BlobId, Disk, Error, Kind, MemoryDisk, Object, Store};
use tokio::sync::{Mutex, MutexGuard};

const MIB: usize = 1 << 20;
const SHARDS: u32 = 5;
/// Their table takes 61 MiB.
const PIECES: u64 = 200_000;
const WIDE: Object = Object { kind: Kind::Snapshot, run: 1, number: 0 };

async fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::const_new(());
    static START: Once = Once::new();
    START.call_once(|| memory::set_limit(512 * MIB as u64));
    TURN.lock().await
}

async fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), Workers::inline()).await.unwrap()
}

/// A store whose first pack is the wide one, and a blob of that.
async fn with_wide_pack() -> (MemoryDisk, Store, BlobId) {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    let blob = WIDE.blob(0, 0);
    for shard in 0..SHARDS {
        let blobs = (0..PIECES).map(|piece| (WIDE.blob(shard, piece), Bytes::from_static(b"x")));
        store.write(0, blobs.collect()).await.unwrap();
    }
    store.sync(0, vec![blob]).await.unwrap();
    (disk, store, blob)
}

/// Adds a pack with one blob of another snapshot.
async fn add_narrow_pack(store: &Store) -> BlobId {
    let blob = Object { run: 2, ..WIDE }.blob(0, 0);
    store.write(0, vec![(blob, "narrow".into())]).await.unwrap();
    store.sync(0, vec![blob]).await.unwrap();
    blob
}

/// Writes over the first bytes of a pack.
fn overwrite(disk: &MemoryDisk, pack: &str, bytes: &[u8]) {
    disk.open(pack).unwrap().write_at(0, bytes).unwrap();
}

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
    let _turn = take_turn().await;
    let (_, store, blob) = with_wide_pack().await;
    let held = || Vec::from_iter(store.stock().holdings().map(|holding| u64::from(holding.pieces)));

    store.clear_cache();
    let room = take_the_room();
    assert_refused(store.get(blob).await);
    assert_refused(store.sync(0, vec![blob]).await);
    assert_refused(store.retain(|_, shard| shard > 0).await);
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

#[tokio::test]
async fn a_start_withholds_a_pack_whose_table_does_not_fit_until_it_does() {
    let _turn = take_turn().await;
    let (disk, store, wide) = with_wide_pack().await;
    let narrow = add_narrow_pack(&store).await;
    drop(store);

    let room = take_the_room();
    let store = open(&disk).await;
    assert_eq!(store.get(narrow).await.unwrap(), "narrow");
    for _ in 0..10 {
        assert_eq!(store.retry_unreadable().await, Ok(true));
    }
    store.discard(vec![0]).await.unwrap();
    assert!(store.stock().is_withholding && store.stock().holdings().count() == 1);

    drop(room);
    assert_eq!(store.retry_unreadable().await, Ok(false));
    assert_eq!(store.get(wide).await.unwrap(), "x");
}

#[tokio::test]
async fn a_table_that_does_not_fit_keeps_no_other_packs_blobs_from_returning() {
    let _turn = take_turn().await;
    let (disk, store, wide) = with_wide_pack().await;
    let narrow = add_narrow_pack(&store).await;
    for (pack, blob, first) in [("00000000.pack", wide, b"x"), ("00000001.pack", narrow, b"n")] {
        overwrite(&disk, pack, b"?");
        assert_eq!(store.get(blob).await, Err(Error::Damaged(blob)));
        overwrite(&disk, pack, first);
    }

    store.clear_cache();
    let _room = take_the_room();
    assert_refused(store.retry_unreadable().await);
    assert_eq!(store.get(narrow).await.unwrap(), "narrow");
}

#[tokio::test]
async fn a_table_that_has_rotted_is_saved_from_memory_though_there_is_no_room_to_rewrite_its_pack() {
    let _turn = take_turn().await;
    let (disk, store, blob) = with_wide_pack().await;
    let file = disk.open("00000000.pack").unwrap();
    file.write_at(file.size().unwrap() - 20, b"rot").unwrap();

    let room = take_the_room();
    // As a node does, before it refuses anything.
    let store = Arc::new(store);
    let shed = Arc::downgrade(&store);
    memory::on_pressure(move || shed.upgrade().iter().for_each(|store| store.clear_cache()));
    assert_eq!(store.scrub(u64::MAX).await, []);
    drop(room);
    assert_eq!(open(&disk).await.get(blob).await.unwrap(), "x");
}

#[tokio::test]
async fn a_table_that_is_being_read_does_not_count_twice_against_other_work() {
    let _turn = take_turn().await;
    let (_, store, blob) = with_wide_pack().await;
    store.clear_cache();
    let mut room = take_the_room();
    // That is room for the table and a half.
    room.truncate(room.len() - 22);

    let has_read = Arc::new(AtomicBool::new(false));
    let has_ended = has_read.clone();
    let other_work = std::thread::spawn(move || {
        while !has_ended.load(Relaxed) {
            memory::check(MIB)?;
        }
        Ok::<_, memory::OutOfMemory>(())
    });
    let read = store.get(blob).await;
    has_read.store(true, Relaxed);
    assert_eq!(other_work.join().unwrap(), Ok(()));
    assert_eq!(read.unwrap(), "x");
}
