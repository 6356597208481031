//! A disk that fails to deliver for a while has lost nothing, and what it cannot deliver does not count meanwhile.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_storage::disk::DiskFault;
use phantom_storage::{BlobId, Disk, Error, Folder, Kind, MemoryDisk, Object, Result, Store};

const UNREADABLE: [DiskFault; 3] = [DiskFault::FailedRead, DiskFault::Absent, DiskFault::Detached];

fn output(job: u64) -> BlobId {
    Object { kind: Kind::Output, run: 1, number: job }.blob(0, 0)
}

fn contents(job: u64) -> Bytes {
    vec![job as u8; 700].into()
}

async fn open(disk: impl Disk) -> Store {
    Store::open(Arc::new(disk), Workers::inline()).await.unwrap()
}

async fn open_folder(path: &Path) -> Store {
    open(Folder::open(path).unwrap()).await
}

async fn put(store: &Store, jobs: &[u64]) -> Result<()> {
    store.write(0, jobs.iter().map(|&job| (output(job), contents(job))).collect()).await?;
    store.sync(0, jobs.iter().map(|&job| output(job)).collect()).await
}

/// The jobs in the inventory, each checked to read back whole.
async fn jobs(store: &Store) -> Vec<u64> {
    let stock = store.stock();
    let whole = stock.holdings().filter(|holding| holding.pieces > 0);
    let jobs: Vec<_> = whole.map(|holding| holding.object.number).collect();
    for &job in &jobs {
        assert_eq!(store.get(output(job)).await, Ok(contents(job)));
    }
    jobs
}

#[tokio::test]
async fn a_folder_that_is_renamed_is_still_read_and_loses_nothing() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("data");
    let away = parent.path().join("away");
    let store = open_folder(&path).await;
    put(&store, &[0]).await.unwrap();
    fs::rename(&path, &away).unwrap();
    let read = store.get(output(0)).await;
    fs::rename(&away, &path).unwrap();
    store.scrub(u64::MAX).await;
    drop(store);
    assert_eq!(jobs(&open_folder(&path).await).await, [0]);
    assert_eq!(read, Ok(contents(0)));
}

#[tokio::test]
async fn a_folder_that_takes_the_place_of_the_open_one_is_not_touched_and_nothing_is_acknowledged() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("data");
    let late = parent.path().join("late");
    put(&open_folder(&late).await, &[0]).await.unwrap();
    let store = open_folder(&path).await;
    fs::rename(&path, parent.path().join("covered")).unwrap();
    fs::rename(&late, &path).unwrap();
    let outcome = put(&store, &[1]).await;
    drop(store);
    assert_eq!(jobs(&open_folder(&path).await).await, [0]);
    assert!(matches!(outcome, Err(Error::Disk(_))), "a restart would not find it: {outcome:?}");
}

#[tokio::test]
async fn a_pack_that_is_copied_into_an_open_folder_is_not_replaced() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("data");
    let backup = parent.path().join("backup");
    put(&open_folder(&backup).await, &[0]).await.unwrap();
    let store = open_folder(&path).await;
    fs::copy(backup.join("00000000.pack"), path.join("00000000.pack")).unwrap();
    put(&store, &[1]).await.unwrap();
    drop(store);
    assert_eq!(jobs(&open_folder(&path).await).await, [0, 1]);
}

#[tokio::test]
async fn a_read_only_disk_still_delivers_its_copies() {
    let disk = MemoryDisk::default();
    let store = open(disk.clone()).await;
    put(&store, &[0, 1]).await.unwrap();
    disk.set_fault(Some(DiskFault::ReadOnly));
    store.clear_cache();
    store.scrub(u64::MAX).await;
    assert_eq!(jobs(&store).await, [0, 1]);
    assert!(matches!(put(&store, &[2]).await, Err(Error::Disk(_))));
}

#[tokio::test]
async fn copies_do_not_count_while_they_cannot_be_read_and_count_again_without_a_restart() {
    for (fault, is_table_cached) in UNREADABLE.into_iter().flat_map(|fault| [(fault, true), (fault, false)]) {
        let disk = MemoryDisk::default();
        let store = open(disk.clone()).await;
        put(&store, &[0, 1, 2]).await.unwrap();
        if !is_table_cached {
            store.clear_cache();
        }
        disk.set_fault(Some(fault));
        store.scrub(u64::MAX).await;
        assert_eq!(store.retry_unreadable().await, Ok(true), "{fault:?}");
        assert_eq!(jobs(&store).await, [], "{fault:?}");
        store.damaged().await;

        disk.set_fault(None);
        store.scrub(u64::MAX).await;
        assert_eq!(store.retry_unreadable().await, Ok(false));
        store.damaged().await;
        assert_eq!(jobs(&store).await, [0, 1, 2], "{fault:?}");
        assert_eq!(jobs(&open(disk.after_power_loss(0)).await).await, [0, 1, 2]);
    }
}

#[tokio::test]
async fn a_pack_that_could_not_be_read_at_the_start_counts_once_it_can() {
    let disk = MemoryDisk::default();
    put(&open(disk.clone()).await, &[0]).await.unwrap();
    disk.set_fault(Some(DiskFault::FailedRead));
    let store = open(disk.clone()).await;
    disk.set_fault(None);
    store.scrub(u64::MAX).await;
    store.retry_unreadable().await.unwrap();
    assert_eq!(jobs(&store).await, [0]);
}

#[tokio::test]
async fn numbers_that_could_not_be_read_at_the_start_are_not_replaced() {
    let disk = MemoryDisk::default();
    let before = open(disk.clone()).await;
    before.raise("cluster", 7).await.unwrap();
    before.raise_epoch(5).await.unwrap();
    disk.set_fault(Some(DiskFault::FailedRead));
    let store = open(disk.clone()).await;
    assert!(store.read_numbers().await.is_err() && store.raise("stamp", 1).await.is_err());
    disk.set_fault(None);
    assert_eq!(open(disk.after_power_loss(0)).await.number("cluster"), Some(7));
    store.read_numbers().await.unwrap();
    assert_eq!((store.number("cluster"), store.epoch()), (Some(7), 5));
}

#[tokio::test]
async fn a_blob_that_was_deleted_or_replaced_while_unreadable_does_not_return_and_its_space_does() {
    let disk = MemoryDisk::default();
    let store = open(disk.clone()).await;
    put(&store, &[0, 1, 2]).await.unwrap();
    disk.set_fault(Some(DiskFault::FailedRead));
    store.scrub(u64::MAX).await;
    disk.set_fault(None);
    store.delete([output(0).object].into()).await.unwrap();
    put(&store, &[1]).await.unwrap();
    assert_eq!(store.retry_unreadable().await, Ok(false));
    assert_eq!(jobs(&store).await, [1, 2]);
    assert!(store.stock().holdings().all(|holding| holding.pieces == 1));
    store.retain(|_, _| false).await.unwrap();
    assert_eq!(disk.list().unwrap(), ["values"]);
}

#[tokio::test]
async fn a_write_that_a_disk_cut_short_gives_its_space_back_once_the_disk_has_recovered() {
    for fault in [DiskFault::ReadOnly, DiskFault::Absent, DiskFault::FailedRead] {
        let disk = MemoryDisk::default();
        let store = open(disk.clone()).await;
        store.write(0, vec![(output(0), contents(0))]).await.unwrap();
        disk.set_fault(Some(fault));
        assert!(matches!(store.sync(0, vec![output(0)]).await, Err(Error::Disk(_))), "{fault:?}");
        store.scrub(u64::MAX).await;
        disk.set_fault(None);
        store.scrub(u64::MAX).await;
        assert_eq!(disk.list().unwrap(), ["values"], "{fault:?}");
    }
}
