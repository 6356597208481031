//! No reading destroys anything, since the disk may hold other bytes than it delivers. What is really rotten still goes in the end.

use std::sync::Arc;

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_storage::disk::DiskFault;
use phantom_storage::{BlobId, Disk, Error, Kind, MemoryDisk, Object, Store};

const WRONG: Option<DiskFault> = Some(DiskFault::WrongReads(0));
const PACK: &str = "00000000.pack";

fn output(job: u64) -> BlobId {
    Object { kind: Kind::Output, run: 1, number: job }.blob(0, 0)
}

fn contents(job: u64) -> Bytes {
    vec![job as u8; 700].into()
}

async fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), Workers::inline()).await.unwrap()
}

async fn put(store: &Store, jobs: &[u64]) {
    store.write(0, jobs.iter().map(|&job| (output(job), contents(job))).collect()).await.unwrap();
    store.sync(0, jobs.iter().map(|&job| output(job)).collect()).await.unwrap();
}

async fn holding(jobs: &[u64]) -> (MemoryDisk, Store) {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    put(&store, jobs).await;
    (disk, store)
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

/// Does all that a node does in the background, until nothing is expected back.
async fn keep_up(store: &Store) {
    for _ in 0..10 {
        store.scrub(u64::MAX).await;
        store.compact().await.unwrap();
        store.retry_unreadable().await.unwrap();
        store.retry_rotten().await.unwrap();
    }
    assert!(!store.stock().is_withholding);
}

fn rot_table(disk: &MemoryDisk) {
    let file = disk.open(PACK).unwrap();
    file.write_at(file.size().unwrap() - 20, b"rot").and_then(|()| file.sync()).unwrap();
}

#[tokio::test]
async fn copies_do_not_count_while_they_are_read_wrong_and_return_however_long_that_takes() {
    for is_table_cached in [true, false] {
        let (disk, store) = holding(&[0, 1, 2]).await;
        if !is_table_cached {
            store.clear_cache();
        }
        disk.set_fault(WRONG);
        assert!(store.get(output(0)).await.is_err() && store.stock().is_withholding);
        store.damaged().await;
        keep_up(&store).await;
        assert_eq!(jobs(&store).await, []);
        assert_eq!(jobs(&open(&disk.after_power_loss(0)).await).await, [0, 1, 2]);

        disk.set_fault(None);
        store.retry_rotten().await.unwrap();
        assert_eq!(jobs(&store).await, [0, 1, 2]);
    }
}

#[tokio::test]
async fn a_wrong_page_in_the_cache_is_not_read_again() {
    let (disk, store) = holding(&[0]).await;
    disk.set_fault(Some(DiskFault::WrongCache));
    assert_eq!(store.get(output(0)).await, Err(Error::Damaged(output(0))));
    assert_eq!(store.retry_unreadable().await, Ok(false));
    assert_eq!(jobs(&store).await, [0]);
}

#[tokio::test]
async fn a_blob_that_fails_to_be_read_and_is_then_read_wrong_is_kept() {
    let (disk, store) = holding(&[0]).await;
    disk.set_fault(Some(DiskFault::FailedRead));
    store.scrub(u64::MAX).await;
    disk.set_fault(WRONG);
    assert_eq!(store.retry_unreadable().await, Ok(true));
    store.clear_cache();
    keep_up(&store).await;
    disk.set_fault(None);
    keep_up(&store).await;
    assert_eq!(jobs(&store).await, [0]);
}

#[tokio::test]
async fn blobs_that_are_read_wrong_while_they_are_moved_are_kept() {
    let (disk, store) = holding(&[0, 1, 2]).await;
    for job in 3..40 {
        put(&store, &[job]).await;
    }
    disk.set_fault(WRONG);
    store.delete([output(0).object, output(1).object].into()).await.unwrap();
    store.compact().await.unwrap();
    disk.set_fault(None);
    keep_up(&store).await;
    assert_eq!(jobs(&store).await, Vec::from_iter(2..40));
}

#[tokio::test]
async fn a_start_that_reads_everything_wrong_loses_neither_packs_nor_numbers() {
    let (disk, before) = holding(&[0]).await;
    before.raise("cluster", 7).await.unwrap();
    disk.set_fault(WRONG);
    let store = open(&disk).await;
    assert!(store.read_numbers().await.is_err() && store.stock().is_withholding);
    disk.set_fault(None);
    store.read_numbers().await.unwrap();
    assert_eq!(store.retry_unreadable().await, Ok(false));
    assert_eq!((jobs(&store).await, store.number("cluster")), (vec![0], Some(7)));
}

#[tokio::test]
async fn a_rotten_blob_is_soon_not_waited_for_and_goes_once_it_is_written_again_or_deleted() {
    for is_deleted in [false, true] {
        let (disk, store) = holding(&[0]).await;
        disk.rot(5);
        assert_eq!(store.scrub(u64::MAX).await, [output(0)]);
        for is_expected in [true, true, true, true, false] {
            assert_eq!(store.retry_unreadable().await, Ok(is_expected));
            assert_eq!((jobs(&store).await, store.stock().is_withholding), (vec![], is_expected));
        }
        keep_up(&store).await;
        assert_eq!(disk.list().unwrap(), [PACK, "values"]);
        if is_deleted {
            store.delete([output(0).object].into()).await.unwrap();
            assert_eq!(disk.list().unwrap(), ["values"]);
        } else {
            put(&store, &[0]).await;
            store.retry_rotten().await.unwrap();
            assert_eq!(disk.list().unwrap(), ["00000001.pack", "values"]);
        }
    }
}

#[tokio::test]
async fn a_rotten_blob_does_not_keep_its_neighbours_under_a_rotten_table() {
    let (disk, store) = holding(&[0, 1]).await;
    disk.rot(5);
    store.scrub(u64::MAX).await;
    rot_table(&disk);
    store.scrub(u64::MAX).await;
    assert_eq!(jobs(&open(&disk.after_power_loss(0)).await).await, [1]);
}

#[tokio::test]
async fn a_pack_with_a_rotten_table_goes_only_by_order_and_only_after_many_readings() {
    let (disk, _) = holding(&[0]).await;
    rot_table(&disk);
    let store = open(&disk).await;
    store.discard(vec![0]).await.unwrap();
    assert_eq!(store.stock().rotten_packs, []);
    keep_up(&store).await;
    assert_eq!(disk.list().unwrap(), [PACK, "values"]);
    store.discard(store.stock().rotten_packs).await.unwrap();
    assert_eq!(disk.list().unwrap(), ["values"]);
}

#[tokio::test]
async fn a_pack_that_can_be_read_by_the_time_it_is_to_be_discarded_counts_again() {
    let (disk, store) = holding(&[0]).await;
    store.clear_cache();
    disk.set_fault(WRONG);
    keep_up(&store).await;
    assert_eq!(store.stock().rotten_packs, [0]);
    disk.set_fault(None);
    store.discard(vec![0]).await.unwrap();
    assert_eq!(jobs(&store).await, [0]);
}

#[tokio::test]
async fn a_pack_is_not_discarded_on_a_wrong_page_that_the_last_try_left_in_the_cache() {
    let (disk, store) = holding(&[0]).await;
    store.clear_cache();
    disk.set_fault(WRONG);
    keep_up(&store).await;
    disk.set_fault(Some(DiskFault::WrongCache));
    store.discard(store.stock().rotten_packs).await.unwrap();
    assert_eq!(jobs(&store).await, [0]);
}

#[tokio::test]
async fn packs_whose_versions_are_read_wrong_do_not_stop_the_start() {
    let (disk, before) = holding(&[0]).await;
    put(&before, &[1]).await;
    // The version is the last of four bytes.
    disk.set_fault(Some(DiskFault::WrongReads(24)));
    let store = open(&disk).await;
    disk.set_fault(None);
    store.retry_unreadable().await.unwrap();
    assert_eq!(jobs(&store).await, [0, 1]);
}
