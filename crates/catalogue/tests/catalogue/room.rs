//! A catalogue whose store is nearly full.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use phantom_catalogue::store::{Space, Swap};
use phantom_catalogue::{Catalogue, Change, Embedded, Error, Memory, Store};
use phantom_storage::MemoryDisk;
use phantom_storage::disk::DiskFault;

const QUOTA: u64 = 16 << 20;
const JOB_BYTES: usize = 64 << 10;

fn put(number: usize, bytes: usize) -> Vec<Change> {
    let next = |x: &u64| Some(x.wrapping_mul(6364136223846793005).wrapping_add(1));
    let noise = std::iter::successors(Some(number as u64), next).take(bytes).map(|x| (x >> 56) as u8);
    vec![Change::Put(format!("job/{number}"), noise.collect())]
}

fn delete(number: usize) -> Vec<Change> {
    vec![Change::Delete(format!("job/{number}"))]
}

/// A store that fails the test if it is filled past its quota.
struct Limited(Memory);

impl Store for Limited {
    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        self.0.head()
    }

    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>> {
        self.0.records(numbers)
    }

    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        Box::pin(async {
            let stored: usize = self.0.records(0..u64::MAX).await?.iter().map(Bytes::len).sum();
            assert!(stored as u64 <= QUOTA, "the store is full");
            self.0.swap(swap).await
        })
    }

    fn space(&self) -> BoxFuture<'_, Space> {
        ready(Space::Quota(QUOTA)).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalogue_that_takes_only_what_it_has_room_for_never_fills_its_store() {
    let (leader, _) = Catalogue::new(Limited(Memory::default())).campaign("leader", Duration::ZERO).await;
    let mut jobs = 0;
    // Writes that are still queued count too.
    while leader.room().bytes >= JOB_BYTES as u64 && jobs * JOB_BYTES < QUOTA as usize {
        drop(leader.write(put(jobs, JOB_BYTES)));
        jobs += 1;
    }
    assert!(jobs * JOB_BYTES > QUOTA as usize / 4);
    for number in (0..jobs).cycle().take(5 * jobs) {
        leader.write(put(number, JOB_BYTES)).await.unwrap();
    }
    leader.write((0..jobs).flat_map(delete).collect()).await.unwrap();
    assert!(leader.room().bytes > QUOTA / 4);
}

#[tokio::test(start_paused = true)]
async fn a_log_too_large_to_compact_in_its_store_can_still_be_emptied() {
    let store = Memory::default();
    let jobs = QUOTA as usize / 16 * 9 / JOB_BYTES;
    let (unbounded, _) = Catalogue::new(store.clone()).campaign("leader", Duration::ZERO).await;
    for number in (0..jobs).cycle().take(jobs * 3 / 2) {
        unbounded.write(put(number, JOB_BYTES)).await.unwrap();
    }
    let (leader, _) = Catalogue::new(Limited(store.clone())).campaign("next", Duration::ZERO).await;
    assert_eq!(leader.room().bytes, 0);
    for number in 0..jobs {
        leader.write(delete(number)).await.unwrap();
    }
    assert!(store.records(0..u64::MAX).await.unwrap().iter().map(Bytes::len).sum::<usize>() < 4 << 20);
}

#[tokio::test(start_paused = true)]
async fn on_a_full_disk_leaders_take_over_and_remove_whatever_larger_writes_have_tried() {
    let disk = MemoryDisk::default();
    let lead = async || {
        let store = Embedded::with_reserve(Arc::new(disk.clone()), 1 << 20).unwrap();
        Catalogue::new(store).campaign("leader", Duration::ZERO).await
    };
    let (leader, _) = lead().await;
    leader.write((0..100).flat_map(|number| put(number, 100)).collect()).await.unwrap();
    disk.set_fault(Some(DiskFault::Full));
    assert!(leader.write(put(100, 4 << 20)).await.is_err());

    for first in [0, 50] {
        let (leader, contents) = lead().await;
        assert_eq!(contents.len(), 100 - first);
        assert!(leader.room().bytes == 0 && leader.room().is_exhausted);
        for number in first..first + 50 {
            leader.write(delete(number)).await.unwrap();
        }
    }
    let (leader, contents) = lead().await;
    disk.set_fault(None);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(contents.is_empty() && leader.room().bytes > 0 && !leader.room().is_exhausted);
}
