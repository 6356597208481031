//! What is on a disk is given up only for something that has just been read back, and counts only if a restart would find it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use phantom_runtime::Workers;
use phantom_storage::disk::DiskFault;
use phantom_storage::{BlobId, Disk, Error, Kind, MemoryDisk, Note, Object, Store};

const LOWER: &str = "00000000.pack";
const HIGHER: &str = "00000001.pack";
const BLOB: BlobId = BlobId { object: Object { kind: Kind::Output, run: 1, number: 0 }, shard: 0, piece: 0 };
const OWN: Bytes = Bytes::from_static(b"these bytes");
const TABLE_CHECKSUM: isize = -8;
/// The scrub does not load the table of a pack with so many blobs.
const MANY: u64 = 30_000;

async fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), Workers::inline()).await.unwrap()
}

async fn put(store: &Store, ids: impl IntoIterator<Item = BlobId>, bytes: Bytes) {
    let ids = Vec::from_iter(ids);
    store.write(0, ids.iter().map(|&id| (id, bytes.clone())).collect()).await.unwrap();
    store.sync(0, ids).await.unwrap();
}

/// Does all that a node does in the background, until nothing is expected back.
async fn keep_up(store: &Store) {
    for _ in 0..10 {
        store.scrub(u64::MAX).await;
        store.retry_unreadable().await.unwrap();
        store.retry_rotten().await.unwrap();
    }
    assert!(!store.stock().is_withholding);
}

fn contents(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

/// Damages a byte, or mends it again. A negative offset counts from the end.
fn flip(disk: &MemoryDisk, name: &str, offset: isize) {
    let bytes = contents(disk, name);
    let offset = offset.rem_euclid(bytes.len() as isize) as usize;
    let file = disk.open(name).unwrap();
    file.write_at(offset as u64, &[!bytes[offset]]).and_then(|()| file.sync()).unwrap();
}

/// A disk on which the blob has its own bytes in one pack, and these in a higher one.
async fn with_two_copies(higher: Bytes) -> MemoryDisk {
    let disks = [MemoryDisk::default(), MemoryDisk::default()];
    for (disk, bytes) in disks.iter().zip([OWN, higher]) {
        put(&open(disk).await, [BLOB], bytes).await;
    }
    let [disk, other] = disks;
    disk.create(HIGHER).unwrap().write_at(0, &contents(&other, LOWER)).unwrap();
    disk
}

fn snapshot(run: u64, pieces: u64) -> impl Iterator<Item = BlobId> {
    (0..pieces).map(move |piece| Object { kind: Kind::Snapshot, run, number: 0 }.blob(0, piece))
}

fn pieces_of_snapshots(store: &Store) -> u32 {
    store.stock().holdings().filter(|held| held.object.kind == Kind::Snapshot).map(|held| held.pieces).sum()
}

#[tokio::test]
async fn a_blob_that_comes_back_is_not_given_up_for_a_replacement_that_has_rotted() {
    for is_noticed in [true, false] {
        let disk = MemoryDisk::default();
        let store = open(&disk).await;
        put(&store, [BLOB], OWN).await;
        disk.set_fault(Some(DiskFault::FailedRead));
        store.get(BLOB).await.unwrap_err();
        disk.set_fault(None);
        put(&store, [BLOB], OWN).await;
        flip(&disk, HIGHER, 0);
        if is_noticed {
            store.get(BLOB).await.unwrap_err();
        }
        store.retry_unreadable().await.unwrap();
        assert_eq!(store.get(BLOB).await, Ok(OWN), "{is_noticed}");
        let store = open(&disk.after_power_loss(0)).await;
        keep_up(&store).await;
        assert_eq!(store.get(BLOB).await, Ok(OWN), "{is_noticed}");
    }
}

#[tokio::test]
async fn a_sound_copy_that_a_start_reads_wrong_is_not_given_up_for_a_damaged_one() {
    // Its bytes, its table, or the table of the damaged one.
    for (name, offset) in [(LOWER, 0), (LOWER, TABLE_CHECKSUM), (HIGHER, TABLE_CHECKSUM)] {
        let disk = with_two_copies(OWN).await;
        flip(&disk, HIGHER, 0);
        flip(&disk, name, offset);
        let store = open(&disk).await;
        flip(&disk, name, offset);
        store.retry_unreadable().await.unwrap();
        keep_up(&store).await;
        assert_eq!(store.get(BLOB).await, Ok(OWN), "{name} at {offset}");
        assert_eq!(disk.list().unwrap(), [LOWER, "values"]);
    }
}

#[tokio::test]
async fn other_bytes_beneath_a_damaged_copy_are_kept_but_not_served_until_the_blob_is_written_again() {
    let disk = with_two_copies("other bytes".into()).await;
    flip(&disk, HIGHER, 0);
    for _start in 0..2 {
        let store = open(&disk).await;
        keep_up(&store).await;
        assert_eq!(store.get(BLOB).await, Err(Error::Missing(BLOB)));
        assert_eq!(disk.list().unwrap(), [LOWER, HIGHER, "values"]);
    }
    let store = open(&disk).await;
    put(&store, [BLOB], OWN).await;
    keep_up(&store).await;
    assert_eq!(disk.list().unwrap(), ["00000002.pack", "values"]);
}

#[tokio::test]
async fn of_two_copies_that_differ_the_higher_counts_once_it_can_be_read() {
    let disk = with_two_copies("other bytes".into()).await;
    flip(&disk, HIGHER, 0);
    let store = open(&disk).await;
    flip(&disk, HIGHER, 0);
    keep_up(&store).await;
    assert_eq!(store.get(BLOB).await, Ok("other bytes".into()));
}

#[tokio::test(start_paused = true)]
async fn the_scrub_goes_on_with_a_large_pack_after_a_part_of_its_table_failed_it() {
    for is_misread in [false, true] {
        let disk = MemoryDisk::default();
        let store = open(&disk).await;
        put(&store, snapshot(1, MANY), "x".into()).await;
        flip(&disk, LOWER, MANY as isize - 1);
        let table = MANY as usize..contents(&disk, LOWER).len() - 16;
        let spoil = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            match is_misread {
                true => disk.open(LOWER).unwrap().write_at(MANY, &vec![0xff; table.len()]).unwrap(),
                false => flip(&disk, LOWER, -1),
            }
        };
        join(store.scrub(16 << 20), spoil).await;
        assert_eq!(pieces_of_snapshots(&store), MANY as u32 - 1, "{is_misread}");
    }
}

#[tokio::test]
async fn on_a_full_disk_a_pack_with_a_rotten_table_counts_only_if_a_restart_would_find_it() {
    for (pieces, is_table_cached) in [(MANY, false), (MANY, true), (3, false), (3, true)] {
        let disk = MemoryDisk::default();
        let store = open(&disk).await;
        let outputs = (0..3).map(|number| Object { number, ..BLOB.object }.blob(0, 0));
        put(&store, outputs, OWN).await;
        put(&store, snapshot(1, pieces), "x".into()).await;
        disk.set_fault(Some(DiskFault::Full));
        // The first pack is now to be rewritten, which keeps failing.
        store.retain(|object, _| object.number == 0).await.unwrap_err();
        flip(&disk, HIGHER, TABLE_CHECKSUM);
        if !is_table_cached {
            store.clear_cache();
        }
        store.scrub(u64::MAX).await;
        let expected = if is_table_cached { pieces as u32 } else { 0 };
        let restarted = open(&disk.after_power_loss(0)).await;
        assert_eq!(
            [&store, &restarted].map(pieces_of_snapshots),
            [expected; 2],
            "{pieces} {is_table_cached}"
        );
        assert_eq!(restarted.scrub(u64::MAX).await, []);
    }
}

#[tokio::test]
async fn notes_that_are_read_wrong_in_the_same_way_each_time_are_not_written_over() {
    let disk = MemoryDisk::default();
    let note = |text: &'static str| vec![Note::Latest(text.into())];
    open(&disk).await.extend_tail(note("first")).await.unwrap();
    let store = open(&disk).await;
    disk.set_fault(Some(DiskFault::StuckBit));
    store.extend_tail(note("second")).await.unwrap();
    let store = open(&disk.after_power_loss(0)).await;
    let mut notes = Vec::new();
    for age in [1, 0] {
        notes.extend(store.tail(age).await.unwrap().into_iter().flatten());
    }
    assert_eq!(notes, ["first", "second"]);
}

async fn with_numbers() -> MemoryDisk {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    put(&store, [BLOB], OWN).await;
    store.raise("cluster", 7).await.unwrap();
    disk
}

#[tokio::test]
async fn numbers_that_are_read_wrong_in_the_same_way_for_a_while_are_waited_for() {
    let disk = with_numbers().await;
    disk.set_fault(Some(DiskFault::StuckBit));
    let store = open(&disk).await;
    for _ in 0..5 {
        store.read_numbers().await.unwrap_err();
    }
    disk.set_fault(None);
    store.read_numbers().await.unwrap();
    assert_eq!(store.number("cluster"), Some(7));
}

#[tokio::test]
async fn numbers_that_stay_wrong_are_set_aside_and_keep_no_node_from_starting() {
    let disk = with_numbers().await;
    let original = contents(&disk, "values");
    for fault in [None, None, Some(DiskFault::Full)] {
        [0, 4096].into_iter().for_each(|slot| flip(&disk, "values", slot));
        disk.set_fault(fault);
        let store = open(&disk).await;
        for _ in 0..10 {
            store.read_numbers().await.ok();
        }
        assert_eq!(store.number("cluster"), None);
        store.raise_epoch(3).await.unwrap();
    }
    assert_eq!(open(&disk.after_power_loss(0)).await.epoch(), 3);
    assert_eq!(disk.list().unwrap(), [LOWER, "values", "values.damaged.0", "values.damaged.1"]);
    [0, 4096].into_iter().for_each(|slot| flip(&disk, "values.damaged.0", slot));
    assert!(contents(&disk, "values.damaged.0") == original);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_store_does_not_leave_behind_what_was_read_wrong_for_a_moment() {
    for is_table_cached in [true, false] {
        let disk = MemoryDisk::default();
        let store = open(&disk).await;
        put(&store, [BLOB], OWN).await;
        if !is_table_cached {
            store.clear_cache();
        }
        let copy = open(&MemoryDisk::default()).await;
        disk.set_fault(Some(DiskFault::StuckBit));
        let recover = async {
            tokio::time::sleep(Duration::from_millis(2500)).await;
            disk.set_fault(None);
        };
        join(store.copy_to(&copy), recover).await.0.unwrap();
        assert_eq!(copy.get(BLOB).await, Ok(OWN), "{is_table_cached}");
    }
}
