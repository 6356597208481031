//! What passes take by the kernel's count, against what is reserved for them. The count is the process's, so the tests take
//! turns.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

#[allow(dead_code, reason = "the other tests of passes use the rest")]
#[path = "passes/rig.rs"]
mod rig;

use std::sync::Arc;

use phantom_algorithms::{Cadence, Copies};
use phantom_layout::Mirroring;
use phantom_runtime::{Workers, memory};
use phantom_transport::Routing;
use serde_json::json;
use tokio::sync::{Mutex, MutexGuard};

use self::rig::{Rig, Shape};

const ONE_NODE: Shape = Shape {
    nodes: 1,
    threads: 1,
    mirroring: Mirroring::Partial,
    copies: Copies::Stored,
    routing: Routing::Auto,
    width: 16,
    spare_bytes: 0,
};

async fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::const_new(());
    let turn = TURN.lock().await;
    memory::tune_heap(1, 0);
    turn
}

/// By how much the resident memory rises at most while some work runs.
async fn growth_during(work: impl Future) -> u64 {
    Workers::new(1).release_memory();
    std::fs::write("/proc/self/clear_refs", "5").expect("the peak can be reset");
    let before = memory::usage().resident;
    work.await;
    memory::usage().peak_resident - before
}

#[tokio::test]
async fn betweenness_resumes_in_the_memory_that_was_reserved_for_it() {
    const VERTICES: i64 = 600_000;
    const RING: i64 = 200;
    let _turn = take_turn().await;
    // The other vertices are leaves of the ring, so each lane has every vertex in another level.
    let edges = Vec::from_iter((0..VERTICES).map(|v| (v % RING, if v < RING { (v + 1) % RING } else { v })));
    let rig = Rig::new(&edges, ONE_NODE);
    let sources = Vec::from_iter((0..16).map(|lane| 12 * lane));
    let job = json!({"name": "deep", "algorithm": "betweenness", "sources": sources});
    let jobs = [serde_json::from_value(job).unwrap()];

    let saved = Arc::default();
    rig.run(&jobs, Cadence::Every(RING as u64 - 1), None, &saved).await;
    while Arc::strong_count(&saved) > 1 {
        tokio::task::yield_now().await;
    }
    let (_, checkpoint) = saved.lock().pop_first().expect("there is a checkpoint");
    let taken = growth_during(rig.run(&jobs, Cadence::Every(u64::MAX), Some(&checkpoint), &saved)).await;
    let reserved = rig.budget(&jobs).bytes;
    assert!(taken <= reserved, "resuming took {taken} bytes, and {reserved} were reserved");
}

#[tokio::test]
async fn components_are_joined_in_their_footprint_when_the_search_misses_the_giant() {
    const VERTICES: u64 = 1_200_000;
    const NODES: usize = 12;
    /// For messages in flight, which have a share of their own. This is that of a node with a limit of 72 MiB.
    const BUFFERS: u64 = 9 << 19;
    let _turn = take_turn().await;
    let mix = |x: u64| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let scattered = |x: u64| ((mix(mix(x)) >> 32) % VERTICES) as i64;
    let giant = (0..4 * VERTICES).map(|edge| (scattered(2 * edge), scattered(2 * edge + 1)));
    let largest_hub = (2..1000).map(|leaf| (-1, -leaf));
    let shape = Shape { nodes: NODES, mirroring: Mirroring::None, ..ONE_NODE };
    let rig = Rig::new(&Vec::from_iter(giant.chain(largest_hub)), shape);
    let jobs = [serde_json::from_value(json!({"name": "components", "algorithm": "cc"})).unwrap()];

    let taken = growth_during(rig.run(&jobs, Cadence::Every(u64::MAX), None, &Arc::default())).await;
    let reserved = NODES as u64 * (rig.budget(&jobs).bytes + BUFFERS);
    assert!(taken <= reserved, "the nodes took {taken} bytes, and {reserved} were reserved");
    rig.check(&jobs, Cadence::Adaptive, None).await;
}
