//! The embedded store, on a disk that loses power, fails and rots.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use phantom_catalogue::store::Swap;
use phantom_catalogue::{Embedded, Error, Store};
use phantom_storage::disk::{DiskFault, File};
use phantom_storage::{Disk, MemoryDisk};

const COPIES: [&str; 2] = ["first.journal", "second.journal"];
/// What ends each copy once its last entry is durable.
const SEAL_BYTES: usize = 32;

fn open(disk: &MemoryDisk) -> Result<Embedded, Error> {
    Embedded::on_disk(Arc::new(disk.clone()))
}

fn value(number: u64) -> Bytes {
    number.to_string().into()
}

/// Makes the swap after `count` earlier ones. The third discards a record, so it rewrites the files.
async fn write(store: &Embedded, count: u64) -> Result<(), Error> {
    let swap = Swap {
        expected: (count > 0).then(|| value(count)),
        head: value(count + 1),
        record: Some((count, value(count))),
        discard_below: (count == 2).then_some(1),
    };
    assert_eq!(store.swap(swap).await?, Some(value(count + 1)));
    Ok(())
}

/// How many swaps the store has, after checking that it has exactly their records.
async fn swaps_in(store: &Embedded) -> u64 {
    let head = store.head().await.unwrap();
    let count = head.map_or(0, |head| str::from_utf8(&head).unwrap().parse().unwrap());
    let first = u64::from(count > 2);
    assert_eq!(store.records(0..u64::MAX).await.unwrap(), (first..count).map(value).collect::<Vec<_>>());
    count
}

async fn disk_with(swaps: u64) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let store = open(&disk).unwrap();
    for count in 0..swaps {
        write(&store, count).await.unwrap();
    }
    disk
}

fn read(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

#[tokio::test]
async fn a_power_loss_at_any_step_keeps_every_acknowledged_swap_in_each_copy() {
    for steps in 0.. {
        let disk = MemoryDisk::default();
        disk.set_fault(Some(DiskFault::StopAfter(steps)));
        let mut acknowledged = 0;
        if let Ok(store) = open(&disk) {
            while acknowledged < 5 && write(&store, acknowledged).await.is_ok() {
                acknowledged += 1;
            }
        }
        for luck in 0..20 {
            for lost in [None, Some(COPIES[0]), Some(COPIES[1])] {
                let survivor = disk.after_power_loss(luck);
                let _ = lost.map(|name| survivor.remove(name));
                let found = swaps_in(&open(&survivor).unwrap()).await;
                assert!(found == acknowledged || found == acknowledged + 1, "after {steps} steps");
            }
        }
        if acknowledged == 5 {
            return;
        }
    }
}

#[tokio::test]
async fn any_flipped_bit_is_mended_and_loses_no_swap() {
    let original = disk_with(5).await;
    for bit in 0..original.used() * 8 {
        let disk = original.after_power_loss(0);
        disk.rot(bit);
        assert_eq!(swaps_in(&open(&disk).unwrap()).await, 5, "bit {bit}");
        assert_eq!(read(&disk, COPIES[0]), read(&disk, COPIES[1]), "bit {bit}");
    }
}

#[tokio::test]
async fn copies_that_are_damaged_in_different_entries_make_one_whole_journal() {
    let disk = disk_with(5).await;
    disk.rot(100);
    disk.rot((disk.used() - SEAL_BYTES as u64) * 8 - 1);
    assert_eq!(swaps_in(&open(&disk).unwrap()).await, 5);
}

#[tokio::test]
async fn damage_to_the_same_entry_in_both_copies_is_refused_and_not_taken_for_a_torn_write() {
    let original = disk_with(5).await;
    let size = original.used() / 2;
    for byte in 0..size - SEAL_BYTES as u64 {
        let disk = original.after_power_loss(0);
        disk.rot(byte * 8);
        disk.rot((size + byte) * 8);
        let before = COPIES.map(|name| read(&disk, name));
        let error = open(&disk).err().expect("acknowledged swaps are missing");
        assert!(error.to_string().contains("phantom catalogue restore"), "{error}");
        assert_eq!(COPIES.map(|name| read(&disk, name)), before);
    }
}

#[tokio::test]
async fn a_last_write_that_is_wiped_from_the_only_copy_is_not_taken_for_a_torn_one() {
    let before = disk_with(4).await.used() as usize / 2 - SEAL_BYTES;
    for [lost, wiped] in [COPIES, [COPIES[1], COPIES[0]]] {
        let disk = disk_with(5).await.after_power_loss(0);
        let zeros = vec![0; read(&disk, wiped).len() - SEAL_BYTES - before];
        disk.open(wiped).unwrap().write_at(before as u64, &zeros).unwrap();
        disk.remove(lost).unwrap();
        assert!(open(&disk).err().expect("an acknowledged swap is missing").is_damage());
    }
}

#[tokio::test]
async fn on_a_full_disk_a_power_loss_at_any_step_keeps_every_acknowledged_swap() {
    let open = |disk: &MemoryDisk| Embedded::with_reserve(Arc::new(disk.clone()), 2000);
    let blank = MemoryDisk::default();
    open(&blank).unwrap();
    for steps in 0..40 {
        let disk = blank.after_power_loss(0);
        let store = open(&disk).unwrap();
        disk.set_fault(Some(DiskFault::StopAfter(steps)));
        let mut acknowledged = 0;
        while acknowledged < 2 && write(&store, acknowledged).await.is_ok() {
            acknowledged += 1;
        }
        for luck in 0..10 {
            let survivor = disk.after_power_loss(luck);
            survivor.set_fault(Some(DiskFault::Full));
            let store = open(&survivor).unwrap();
            let found = swaps_in(&store).await;
            assert!(found == acknowledged || found == acknowledged + 1, "after {steps} steps");
            for count in found..5 {
                write(&store, count).await.unwrap();
            }
            let reopened = open(&survivor.after_power_loss(0)).unwrap();
            assert_eq!(reopened.head().await.unwrap(), Some(value(5)));
            assert_eq!(reopened.records(1..5).await.unwrap(), (1..5).map(value).collect::<Vec<_>>());
        }
    }
}

#[tokio::test]
async fn a_torn_write_whose_text_spells_a_header_is_still_only_a_torn_write() {
    let disk = disk_with(1).await;
    let mut text = b"PHCJ and twenty-four letters".to_vec();
    text.extend(phantom_runtime::checksum(&text).to_le_bytes());
    text.extend(b"the rest of a job");
    let swap = Swap {
        expected: Some(value(1)),
        head: value(2),
        record: Some((1, text.into())),
        discard_below: None,
    };
    open(&disk).unwrap().swap(swap).await.unwrap();
    for name in COPIES {
        let whole = read(&disk, name);
        disk.create(name).unwrap().write_at(0, &whole[..whole.len() - SEAL_BYTES - 1]).unwrap();
    }
    assert_eq!(swaps_in(&open(&disk).unwrap()).await, 1);
}

#[tokio::test]
async fn a_copy_in_a_newer_format_is_refused_and_left_alone() {
    let disk = disk_with(2).await;
    let mut header = read(&disk, COPIES[1])[..28].to_vec();
    header[4] += 1;
    header.extend(phantom_runtime::checksum(&header).to_le_bytes());
    disk.open(COPIES[1]).unwrap().write_at(0, &header).unwrap();
    let before = COPIES.map(|name| read(&disk, name));
    let error = open(&disk).err().expect("the format is newer");
    assert!(error.is_unsupported() && error.to_string().contains("newer Phantom"), "{error}");
    assert_eq!(COPIES.map(|name| read(&disk, name)), before);
}

#[tokio::test]
async fn a_swap_that_failed_is_not_served_and_can_be_made_again() {
    for fault in [DiskFault::Full, DiskFault::FailedSync] {
        let disk = MemoryDisk::default();
        let store = open(&disk).unwrap();
        for count in 0..5 {
            disk.set_fault(Some(fault));
            assert!(write(&store, count).await.is_err());
            assert_eq!(swaps_in(&store).await, count);
            disk.set_fault(None);
            write(&store, count).await.unwrap();
            assert_eq!(swaps_in(&open(&disk.after_power_loss(0)).unwrap()).await, count + 1);
        }
    }
}

#[tokio::test]
async fn a_disk_that_cannot_be_read_is_not_taken_for_a_blank_one() {
    let disk = disk_with(2).await;
    disk.set_fault(Some(DiskFault::FailedRead));
    assert!(open(&disk).is_err());
    disk.set_fault(None);
    assert_eq!(swaps_in(&open(&disk).unwrap()).await, 2);
}

/// A disk behind Linux's page cache. After an fsync has failed, what it should have saved can still be read,
/// and later fsyncs of the same file succeed without saving it.
#[derive(Clone, Default)]
struct PageCache {
    disk: MemoryDisk,
    is_failing: Arc<AtomicBool>,
    has_failed: Arc<AtomicBool>,
}

struct CachedFile {
    file: Box<dyn File>,
    cache: PageCache,
    /// Whether the file was made after the failure, so that it has no forgotten pages.
    is_fresh: bool,
}

impl Disk for PageCache {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let is_fresh = self.has_failed.load(Relaxed);
        Ok(Box::new(CachedFile { file: self.disk.create(name)?, cache: self.clone(), is_fresh }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(CachedFile { file: self.disk.open(name)?, cache: self.clone(), is_fresh: false }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

impl File for CachedFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        if self.cache.is_failing.load(Relaxed) {
            self.cache.has_failed.store(true, Relaxed);
            return Err(io::Error::other("the disk failed"));
        }
        if self.is_fresh || !self.cache.has_failed.load(Relaxed) { self.file.sync() } else { Ok(()) }
    }
}

#[tokio::test]
async fn what_can_be_read_after_a_failed_fsync_survives_a_power_loss() {
    let cache = PageCache::default();
    let store = Embedded::on_disk(Arc::new(cache.clone())).unwrap();
    cache.is_failing.store(true, Relaxed);
    assert!(write(&store, 0).await.is_err());
    drop(store);
    cache.is_failing.store(false, Relaxed);

    let reopened = Embedded::on_disk(Arc::new(cache.clone())).unwrap();
    assert_eq!(swaps_in(&reopened).await, 1);
    assert_eq!(swaps_in(&open(&cache.disk.after_power_loss(0)).unwrap()).await, 1);
}
