//! What one node's store promises, on a disk that fails in every way it can.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_storage::disk::DiskFault;
use phantom_storage::{BlobId, Disk, Error, Folder, Kind, MemoryDisk, Object, Result, Store};

fn output(job: u64) -> BlobId {
    Object { kind: Kind::Output, run: 1, number: job }.blob(0, 0)
}

fn contents(id: BlobId) -> Bytes {
    (0..700).map(|i| (i + id.object.number * 31) as u8).collect()
}

async fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), Workers::inline()).await.unwrap()
}

async fn write(store: &Store, ids: &[BlobId]) -> Result<()> {
    store.write(0, ids.iter().map(|&id| (id, contents(id))).collect()).await
}

async fn put(store: &Store, ids: &[BlobId]) -> Result<()> {
    write(store, ids).await?;
    store.sync(0, ids.to_vec()).await
}

/// The jobs in the inventory, each checked to read back whole.
async fn jobs(store: &Store) -> Vec<u64> {
    let jobs: Vec<_> = store
        .stock()
        .holdings()
        .collect::<Vec<_>>()
        .iter()
        .filter(|holding| holding.pieces > 0)
        .map(|holding| holding.object.number)
        .collect();
    for id in jobs.iter().map(|&job| output(job)) {
        assert_eq!(store.get(id).await, Ok(contents(id)));
    }
    jobs
}

#[tokio::test]
async fn a_power_loss_at_any_step_keeps_all_that_was_acknowledged_and_nothing_torn() {
    for steps in 0.. {
        let disk = MemoryDisk::default();
        let store = open(&disk).await;
        disk.set_fault(Some(DiskFault::StopAfter(steps)));
        let stored = put(&store, &[0, 1, 2].map(output)).await.is_ok();
        let raised = store.raise_epoch(7).await.is_ok();
        let _ = store.retain(|object, _| object.number == 1).await;
        for luck in 0..20 {
            let store = open(&disk.after_power_loss(luck)).await;
            assert!(jobs(&store).await.contains(&1) || !stored, "after {steps} steps");
            assert!(store.epoch() == 7 || (store.epoch() == 0 && !raised), "after {steps} steps");
        }
        if !disk.has_stopped() {
            return assert!(stored && raised);
        }
    }
}

#[tokio::test]
async fn what_a_restarted_process_reports_survives_a_later_power_loss() {
    for steps in 0..8 {
        let disk = MemoryDisk::default();
        let store = open(&disk).await;
        disk.set_fault(Some(DiskFault::StopAfter(steps)));
        let _ = put(&store, &[output(0)]).await;
        disk.set_fault(None);
        assert_eq!(jobs(&open(&disk).await).await, jobs(&open(&disk.after_power_loss(0)).await).await);
    }
}

#[tokio::test]
async fn a_failed_fsync_is_never_acknowledged_even_to_those_who_ask_later() {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    write(&store, &[output(0), output(1)]).await.unwrap();
    disk.set_fault(Some(DiskFault::FailedSync));
    assert!(matches!(store.sync(0, vec![output(0)]).await, Err(Error::Disk(_))));
    disk.set_fault(None);
    assert!(matches!(store.sync(0, vec![output(0)]).await, Err(Error::Disk(_))));
    assert!(matches!(store.sync(0, vec![output(1)]).await, Err(Error::Disk(_))));

    put(&store, &[output(1)]).await.unwrap();
    assert_eq!(jobs(&open(&disk.after_power_loss(0)).await).await, [1]);
}

#[tokio::test]
async fn a_disk_that_cannot_be_read_at_one_start_has_lost_nothing_at_the_next() {
    let disk = MemoryDisk::default();
    put(&open(&disk).await, &[output(1)]).await.unwrap();
    disk.set_fault(Some(DiskFault::FailedRead));
    assert!(open(&disk).await.stock().holdings().collect::<Vec<_>>().is_empty());
    disk.set_fault(None);
    assert_eq!(jobs(&open(&disk).await).await, [1]);
}

#[tokio::test]
async fn a_write_lost_to_a_restart_is_not_acknowledged() {
    let disk = MemoryDisk::default();
    let before = open(&disk).await;
    write(&before, &[output(0)]).await.unwrap();
    let after = open(&disk.after_power_loss(1)).await;
    write(&after, &[output(1)]).await.unwrap();
    assert_eq!(after.sync(0, vec![output(0), output(1)]).await, Err(Error::Missing(output(0))));
}

#[tokio::test]
async fn a_full_disk_refuses_writes_but_still_restarts_reads_fences_and_deletes() {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    let empty = disk.used();
    put(&store, &[output(0)]).await.unwrap();
    disk.set_fault(Some(DiskFault::Full));
    let store = open(&disk).await;
    assert_eq!(put(&store, &[output(1)]).await, Err(Error::Full));
    assert_eq!(jobs(&store).await, [0]);
    store.raise_epoch(3).await.unwrap();
    store.retain(|_, _| false).await.unwrap();
    assert_eq!(disk.used(), empty);
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_is_ever_served_or_survives_a_scrub() {
    let original = MemoryDisk::default();
    let store = open(&original).await;
    let values = original.used();
    put(&store, &[0, 1].map(output)).await.unwrap();
    for bit in 0..(original.used() - values) * 8 {
        let disk = original.after_power_loss(0);
        disk.rot(bit);
        let store = open(&disk).await;
        store.scrub(u64::MAX).await;
        assert!(jobs(&store).await.len() < 2, "bit {bit} went unnoticed");
    }
}

#[tokio::test]
async fn a_table_that_rots_under_a_running_node_is_mended_before_a_restart_would_need_it() {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    let values = disk.used();
    put(&store, &[0, 1].map(output)).await.unwrap();
    disk.rot((disk.used() - values - 20) * 8);
    assert_eq!(jobs(&open(&disk.after_power_loss(0)).await).await, []);
    store.scrub(u64::MAX).await;
    assert_eq!(jobs(&open(&disk.after_power_loss(0)).await).await, [0, 1]);
}

#[tokio::test]
async fn damage_is_announced_and_mended_by_writing_the_blob_again() {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    put(&store, &[0, 1].map(output)).await.unwrap();
    disk.rot(5);
    assert_eq!(store.get(output(0)).await, Err(Error::Damaged(output(0))));
    store.damaged().await;
    assert_eq!(jobs(&store).await, [1]);
    put(&store, &[output(0)]).await.unwrap();
    assert_eq!(jobs(&open(&disk.after_power_loss(0)).await).await, [0, 1]);
}

#[tokio::test]
async fn a_mended_blob_outlasts_a_restart_although_its_draft_is_older_than_the_damaged_pack() {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    let values = disk.used();
    put(&store, &[0, 1, 2].map(output)).await.unwrap();
    let in_table = disk.used() - values - 20;
    write(&store, &[output(3)]).await.unwrap();
    // The scrub moves the first three to a pack that comes after the open draft.
    disk.rot(in_table * 8);
    store.scrub(u64::MAX).await;
    disk.rot((contents(output(3)).len() as u64 + 5) * 8);
    assert_eq!(store.get(output(0)).await, Err(Error::Damaged(output(0))));
    put(&store, &[output(0)]).await.unwrap();
    assert_eq!(jobs(&open(&disk.after_power_loss(0)).await).await, [0, 1, 2, 3]);
}

#[tokio::test]
async fn an_ended_epoch_can_neither_write_nor_be_acknowledged() {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    write(&store, &[output(0)]).await.unwrap();
    store.raise_epoch(2).await.unwrap();
    store.raise_epoch(1).await.unwrap();
    let fenced = Err(Error::Fenced { epoch: 0, highest: 2 });
    assert_eq!(store.sync(0, vec![output(0)]).await, fenced);
    assert_eq!(write(&open(&disk.after_power_loss(0)).await, &[output(1)]).await, fenced);
}

#[tokio::test]
async fn the_outputs_of_a_pass_share_a_file_whose_space_returns_as_they_are_deleted() {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    let empty = disk.used();
    put(&store, &(0..100).map(output).collect::<Vec<_>>()).await.unwrap();
    assert_eq!(disk.list().unwrap(), ["00000000.pack", "values"]);
    write(&store, &[output(100)]).await.unwrap();
    assert_eq!(
        store.stock().holdings().collect::<Vec<_>>()[100].pieces,
        0,
        "an abandoned write is listed, so that it gets deleted"
    );
    store.retain(|object, _| object.number == 42).await.unwrap();
    assert_eq!(jobs(&store).await, [42]);
    assert!(disk.used() - empty < 800);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_writers_and_a_collector_lose_nothing_in_a_real_folder() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::open(Arc::new(Folder::open(folder.path().join("a/b")).unwrap()), Workers::new(1));
    let store = open().await.unwrap();
    assert!(Folder::open(folder.path().join("a/b")).is_err(), "two nodes must not share a folder");
    let writer = async |first: u64| {
        put(&store, &[first, first + 1, first + 2].map(output)).await.unwrap();
        store.retain(move |object, _| !(first + 1..first + 3).contains(&object.number)).await.unwrap();
        assert_eq!(store.get(output(first)).await, Ok(contents(output(first))));
    };
    futures::future::join_all((0..90).step_by(3).map(writer)).await;
    store.raise("name", 7).await.unwrap();
    drop(store);

    let store = open().await.unwrap();
    store.retain(|object, _| object.number % 3 == 0).await.unwrap();
    assert_eq!(jobs(&store).await, (0..90).step_by(3).collect::<Vec<_>>());
    assert_eq!(store.number("name"), Some(7));
}

#[tokio::test]
async fn scratch_files_read_back_and_leave_nothing_behind() {
    let disk = MemoryDisk::default();
    let spill = open(&disk).await.scratch().create().unwrap();
    let extents = [spill.append(b"one").unwrap(), spill.append(b"three").unwrap()];
    assert_eq!(extents.map(|extent| spill.read(extent).unwrap()), ["one", "three"]);
    assert_eq!(disk.list().unwrap(), ["values"]);
}

#[tokio::test(start_paused = true)]
async fn blobs_for_other_nodes_wait_for_room_but_not_for_a_reader_that_has_stopped() {
    let store = open(&MemoryDisk::default()).await;
    store.write(0, vec![(output(0), vec![0; 1 << 20].into())]).await.unwrap();
    put(&store, &[output(1)]).await.unwrap();
    store.set_send_limit(2 << 20);
    let send_within = async |seconds, job| {
        let read = tokio::time::timeout(Duration::from_secs(seconds), store.get_to_send(output(job))).await;
        read.ok().map(|read| read.map(|(bytes, room)| room.fill(bytes)).unwrap())
    };
    let first = send_within(1, 0).await.unwrap();
    let _second = send_within(1, 0).await.unwrap();
    assert!(send_within(1, 0).await.is_none(), "there is room for two");
    assert!(send_within(1, 1).await.is_some(), "a small blob does not wait");
    drop(first);
    let _third = send_within(1, 0).await.unwrap();
    assert!(send_within(5, 0).await.is_some());
}
