//! A store that has kept the outputs of many passes: its memory, its files, and merging under faults.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_storage::disk::DiskFault;
use phantom_storage::{BlobId, Disk, Error, Folder, Kind, MemoryDisk, Object, Store};

const SHARDS: u32 = 4;

fn output(run: u64, number: u64) -> Object {
    Object { kind: Kind::Output, run, number }
}

fn blobs(run: u64, jobs: u64) -> Vec<BlobId> {
    (0..jobs).flat_map(|job| (0..SHARDS).map(move |shard| output(run, job).blob(shard, 0))).collect()
}

fn contents(id: BlobId) -> Bytes {
    id.to_string().into()
}

async fn open(disk: &MemoryDisk) -> Store {
    let store = Store::open(Arc::new(disk.clone()), Workers::inline()).await.unwrap();
    store.set_cache_limit(0);
    store
}

async fn put(store: &Store, ids: Vec<BlobId>) {
    store.write(0, ids.iter().map(|&id| (id, contents(id))).collect()).await.unwrap();
    store.sync(0, ids).await.unwrap();
}

async fn store_of_passes(disk: &MemoryDisk, passes: u64, jobs: u64) -> Store {
    let store = open(disk).await;
    for run in 0..passes {
        put(&store, blobs(run, jobs)).await;
    }
    store
}

/// Checks that the store lists exactly these blobs, each once, and that all of them read back.
async fn assert_holds(store: &Store, expected: &[BlobId]) {
    let listed: Vec<_> =
        store.stock().holdings().map(|held| (held.object, held.shard, held.pieces)).collect();
    assert_eq!(listed, expected.iter().map(|id| (id.object, id.shard, 1)).collect::<Vec<_>>());
    for &id in expected {
        assert_eq!(store.get(id).await, Ok(contents(id)));
    }
}

fn all_blobs(passes: u64, jobs: u64) -> Vec<BlobId> {
    (0..passes).flat_map(|run| blobs(run, jobs)).collect()
}

fn packs(disk: &MemoryDisk) -> usize {
    disk.list().unwrap().iter().filter(|name| name.ends_with(".pack")).count()
}

#[tokio::test]
async fn small_packs_are_merged_and_what_was_deleted_from_them_stays_deleted() {
    let disk = MemoryDisk::default();
    let store = store_of_passes(&disk, 400, 5).await;
    store.delete((0..200).map(|run| output(run, 4)).collect()).await.unwrap();
    store.compact().await.unwrap();

    assert!(packs(&disk) < 32, "{} packs", packs(&disk));
    let mut kept = all_blobs(400, 5);
    kept.retain(|id| id.object.run >= 200 || id.object.number != 4);
    assert_holds(&store, &kept).await;
    assert_holds(&open(&disk.after_power_loss(0)).await, &kept).await;
}

#[tokio::test]
async fn a_power_loss_at_any_step_of_a_merge_loses_nothing_and_lists_nothing_twice() {
    let original = MemoryDisk::default();
    store_of_passes(&original, 32, 1).await;
    for steps in 0.. {
        let disk = original.after_power_loss(0);
        let store = open(&disk).await;
        disk.set_fault(Some(DiskFault::StopAfter(steps)));
        let _ = store.compact().await;
        for luck in 0..3 {
            assert_holds(&open(&disk.after_power_loss(luck)).await, &all_blobs(32, 1)).await;
        }
        if !disk.has_stopped() {
            return assert_eq!(packs(&disk), 1);
        }
    }
}

#[tokio::test]
async fn a_merge_on_a_full_disk_changes_nothing() {
    let disk = MemoryDisk::default();
    let store = store_of_passes(&disk, 40, 2).await;
    disk.set_fault(Some(DiskFault::Full));
    assert_eq!(store.compact().await, Err(Error::Full));
    assert_holds(&store, &all_blobs(40, 2)).await;
}

#[tokio::test]
async fn a_blob_that_was_written_to_two_packs_counts_once() {
    let disk = MemoryDisk::default();
    let store = store_of_passes(&disk, 20, 2).await;
    store.write(0, blobs(0, 2).into_iter().map(|id| (id, contents(id))).collect()).await.unwrap();
    put(&store, blobs(0, 3)).await;
    let expected = [blobs(0, 3), all_blobs(20, 2).split_off(2 * SHARDS as usize)].concat();
    assert_holds(&store, &expected).await;
    assert_holds(&open(&disk.after_power_loss(0)).await, &expected).await;
}

#[tokio::test]
async fn a_table_that_rots_while_it_is_not_in_memory_costs_only_its_pack_and_is_announced() {
    let disk = MemoryDisk::default();
    let store = store_of_passes(&disk, 20, 1).await;
    let file = disk.open("00000000.pack").unwrap();
    file.write_at(file.size().unwrap() - 20, b"rot").unwrap();

    let lost = blobs(0, 1)[0];
    assert_eq!(store.get(lost).await, Err(Error::Missing(lost)));
    store.damaged().await;
    assert_holds(&store, &all_blobs(20, 1)[SHARDS as usize..]).await;
    put(&store, blobs(0, 1)).await;
    assert_holds(&store, &all_blobs(20, 1)).await;
}

#[tokio::test]
async fn a_disk_that_cannot_be_read_during_a_merge_has_lost_nothing_at_the_next_start() {
    let disk = MemoryDisk::default();
    let store = store_of_passes(&disk, 40, 1).await;
    disk.set_fault(Some(DiskFault::FailedRead));
    let _ = store.compact().await;
    disk.set_fault(None);
    assert_holds(&open(&disk).await, &all_blobs(40, 1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_always_find_blobs_that_are_being_moved() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(Arc::new(Folder::open(folder.path()).unwrap()), Workers::new(1)).await.unwrap();
    put(&store, blobs(0, 1)).await;
    let churn = async {
        for run in 1..200 {
            put(&store, blobs(run, 3)).await;
            store.compact().await.unwrap();
            store.delete(BTreeSet::from([output(run - 1, 1), output(run - 1, 2)])).await.unwrap();
        }
    };
    let read = async || {
        for id in blobs(0, 1).into_iter().cycle() {
            assert_eq!(store.get(id).await, Ok(contents(id)));
            assert_eq!(store.pieces(id.object, id.shard).await, Ok(vec![0]));
        }
    };
    tokio::select! {
        () = churn => {}
        _ = futures::future::join_all((0..4).map(|_| read())) => {}
    }
}
