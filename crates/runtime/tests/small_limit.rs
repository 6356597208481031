//! What is resident without being allocated must leave room in the smallest node. The settings are the process's, so this has its own.

#![cfg(all(target_os = "linux", target_env = "gnu", target_arch = "x86_64"))]

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::sync::Barrier;

use phantom_runtime::memory;

const PAGE: usize = 4096;

static CONSTANTS: [u8; 16 << 20] = [7; 16 << 20];

fn resident_bytes_of(bytes: &[u8]) -> usize {
    let mut entries = vec![0; bytes.len() / PAGE * 8];
    let first = bytes.as_ptr() as usize / PAGE * 8;
    File::open("/proc/self/pagemap").unwrap().read_exact_at(&mut entries, first as u64).unwrap();
    entries.chunks(8).filter(|entry| entry[7] & 0x80 != 0).count() * PAGE
}

#[test]
fn using_a_page_of_the_program_makes_few_others_resident() {
    // The kernel maps only those neighbours that it has cached.
    assert!(black_box(&CONSTANTS).iter().all(|&byte| byte == 7));
    memory::map_code_sparingly();
    // The ends are left out, because they may share a run with constants that other threads use.
    let inner = &black_box(&CONSTANTS)[1 << 20..15 << 20];
    let used = inner.iter().step_by(256 << 10).filter(|&&byte| byte == 7).count();
    let resident = resident_bytes_of(inner);
    assert!(resident <= used * (32 << 10), "{used} pages made {resident} bytes resident");
}

#[test]
fn many_threads_keep_little_of_what_they_have_freed_under_a_small_limit() {
    const THREADS: usize = 32;
    let anonymous_kib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim().trim_end_matches(" kB").parse::<u64>().unwrap()
    };
    memory::tune_heap(THREADS, 24 << 20);
    let all_hold = Barrier::new(THREADS);
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                let held = black_box(vec![1u8; 1536 << 10]);
                all_hold.wait();
                drop(held);
            });
        }
    });
    assert!(anonymous_kib() < 16 << 10, "{} KiB are resident", anonymous_kib());
}
