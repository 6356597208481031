//! A rotten footer can make a pack's blobs pass for its table. This is a program of its own, since it counts what is allocated.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_runtime::Workers;
use phantom_storage::{Disk, Error, Kind, MemoryDisk, Object, Store};

const SIZE: usize = 64 << 20;

static ALLOCATED: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on to the system's allocator as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.fetch_add(layout.size(), Relaxed);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `alloc` got it from there.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[tokio::test]
async fn one_flipped_bit_in_the_size_of_a_table_is_found_in_little_memory() {
    let mut costs = Vec::new();
    // The first decodes as entries, and the second as none.
    for byte in [0, 0xff] {
        let disk = Arc::new(MemoryDisk::default());
        let store = Store::open(disk.clone(), Workers::inline()).await.unwrap();
        let blob = Object { kind: Kind::Snapshot, run: 1, number: 0 }.blob(0, 0);
        store.write(0, vec![(blob, vec![byte; SIZE].into())]).await.unwrap();
        store.sync(0, vec![blob]).await.unwrap();
        let name = disk.list().unwrap().into_iter().find(|name| name.ends_with(".pack")).unwrap();
        let file = disk.open(&name).unwrap();
        file.write_at(file.size().unwrap() - 16 + 3, &[(SIZE >> 24) as u8]).unwrap();

        store.clear_cache();
        let before = ALLOCATED.load(Relaxed);
        assert_eq!(store.get(blob).await, Err(Error::Missing(blob)));
        costs.push(ALLOCATED.load(Relaxed) - before);
    }
    assert!(costs.iter().all(|&bytes| bytes < 4 << 20), "it allocated {costs:?} bytes");
}
