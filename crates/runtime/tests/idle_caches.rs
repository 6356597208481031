//! The smallest nodes never have the room that passes need for code. The limit is the process's, so this has its own.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use phantom_runtime::Workers;
use phantom_runtime::memory::{self, CountingAllocator};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const MIB: usize = 1 << 20;

/// With these, as much room is kept for code as in a node.
static CONSTANTS: [u8; 20 * MIB] = [7; 20 * MIB];
static WAS_SHED: AtomicBool = AtomicBool::new(false);

#[test]
fn calls_on_the_disk_empty_the_caches_only_if_storing_and_serving_need_the_room() {
    black_box(&CONSTANTS);
    memory::map_code_sparingly();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let workers = Workers::new(1);
    let call_on_the_disk = || runtime.block_on(workers.blocking(|| ()));
    call_on_the_disk();
    // Stacks may take much more on one kernel than on another.
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let anonymous = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    let anonymous = anonymous.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10;
    memory::set_limit((anonymous + 21 * MIB) as u64);
    memory::on_pressure(|| WAS_SHED.store(true, Relaxed));

    let _table = black_box(vec![1u8; MIB]);
    assert!(memory::room_or_refusal(MIB).is_ok());
    call_on_the_disk();
    assert!(!WAS_SHED.load(Relaxed), "each read of a blob would read its pack's table again");

    // It would fit beside the code, but slices that are being sent would not fit beside both.
    assert!(memory::room_or_refusal(8 * MIB).is_err());
    assert!(WAS_SHED.swap(false, Relaxed));

    let _tables = black_box(vec![1u8; 16 * MIB]);
    call_on_the_disk();
    assert!(WAS_SHED.load(Relaxed));
}
