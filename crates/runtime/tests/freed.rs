//! The pages of freed arrays are held for the next ones. The limit is the process's, so this has its own.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::hint::black_box;
use std::time::Duration;

use phantom_runtime::{Pages, Workers, memory};

#[global_allocator]
static ALLOCATOR: memory::CountingAllocator = memory::CountingAllocator;

const MIB: usize = 1 << 20;
const LIMIT: usize = 320;

fn mapped(mebibytes: usize) -> Pages<u8> {
    Pages::resident(mebibytes * MIB, mebibytes * MIB, &Workers::inline())
}

fn resident() -> usize {
    memory::usage().resident as usize / MIB
}

fn peak() -> usize {
    memory::usage().peak_resident as usize / MIB
}

#[tokio::test]
async fn freed_pages_are_held_until_another_array_or_the_limit_or_an_idle_node_wants_them() {
    memory::tune_heap(1, (LIMIT * MIB) as u64);
    memory::set_limit((LIMIT * MIB) as u64);
    let mut first = mapped(60);
    first.fill(7);
    drop((first, black_box(vec![7u8; 60 * MIB])));
    assert!(resident() >= 120 && memory::allocated() < 10 * MIB as u64, "{} MiB are resident", resident());

    // Arrays of other sizes and kinds take their place, and the peak stays where it was.
    let before = peak();
    let others = (mapped(25), black_box(vec![7u8; 45 * MIB]), mapped(30));
    assert!(others.0.iter().chain(&*others.2).all(|&byte| byte == 0));
    assert!(peak() <= before + 4 && resident() >= 110, "{} MiB at most, and {} now", peak(), resident());
    drop(others);

    // Small allocations cannot take their place, and push them out before the limit is near.
    let small =
        Vec::from_iter((0..270 * 16).map(|_| memory::check(0).map(|()| vec![7u8; MIB / 16]).unwrap()));
    assert!(peak() < LIMIT, "{} MiB were resident", peak());
    drop(black_box(small));

    let workers = Workers::of_node(1);
    workers.release_memory();
    drop(mapped(100));
    workers.release_freed(Duration::from_secs(3600)).await;
    assert!(resident() >= 100);
    workers.release_freed(Duration::ZERO).await;
    assert!(resident() < 30, "{} MiB are resident", resident());
}
