//! Planning a load takes no more than its request may, whatever its files' headers are. Surveys run on several threads, so
//! this counts the whole process, and has one test.

use std::alloc::{GlobalAlloc, Layout, System};
use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use flate2::Compression;
use flate2::write::GzEncoder;
use phantom_tables::{Error, Input, Plan};

/// What the coordinator declares for the request of a load.
const MOST_MEMORY: usize = 128 << 20;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct Counter;

fn count(bytes: usize) {
    PEAK.fetch_max(HELD.fetch_add(bytes, Relaxed) + bytes, Relaxed);
}

// SAFETY: every call goes to the system's allocator unchanged, and the counters allocate nothing.
unsafe impl GlobalAlloc for Counter {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size());
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        HELD.fetch_sub(layout.size(), Relaxed);
        count(size);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.realloc(pointer, layout, size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counter = Counter;

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

/// Plans a table of edges, and checks what that took. Each file is given as some gzipped pieces.
fn plan(count: usize, file: impl Fn(usize) -> Vec<u8>) -> Result<Plan, Error> {
    let folder = tempfile::tempdir().unwrap();
    (0..count)
        .for_each(|number| std::fs::write(folder.path().join(number.to_string()), file(number)).unwrap());
    let before = HELD.load(Relaxed);
    PEAK.store(before, Relaxed);
    let plan = Input { edges: vec![folder.path().to_str().unwrap().into()], ..Input::default() }.plan();
    let taken = PEAK.load(Relaxed) - before;
    assert!(taken <= MOST_MEMORY, "planning {count} files took {} MiB", taken >> 20);
    plan
}

#[test]
fn planning_takes_no_more_than_a_request_may_whatever_the_headers_are() {
    let long = gzip(&format!("src,dst,{}", "n".repeat(15 << 20)));
    let ending_in = |end: &str| [&long[..], &gzip(&format!("{end}\n1,2,3"))].concat();
    assert_eq!(plan(17, |_| ending_in("")).unwrap().edges.len(), 17);
    let refusal = plan(17, |number| ending_in(&number.to_string())).unwrap_err().to_string();
    assert!(refusal.contains("too many or too long columns"), "{refusal}");

    let quotes = gzip(&format!("src,dst,{}\n1,2,3", "\"".repeat(15 << 20)));
    assert_eq!(plan(1, |_| quotes.clone()).unwrap().edges.len(), 1);

    let wide = |columns: usize| {
        let names = String::from_iter((0..columns).map(|column| format!(",column_{column}")));
        gzip(&format!("src,dst{names}\n1,2{}", ",x".repeat(columns)))
    };
    for (files, columns) in [(17, 65_000), (1000, 1000)] {
        let file = wide(columns);
        assert_eq!(plan(files, |_| file.clone()).unwrap().edges.len(), files);
    }
}
