//! One small pass of each kind, on two nodes of two threads, resumed from a checkpoint. `scripts/miri` runs these under
//! Miri, which finds undefined behaviour and data races in the engine's `unsafe` code.

use phantom_algorithms::{Cadence, Copies};
use phantom_layout::Mirroring;
use serde_json::{Value, json};

use crate::rig::{PLENTY, Rig, Shape};
use crate::{pass, shape, skewed};

/// Runs a job beside a filtered copy of itself.
async fn check(job: Value, copies: Copies) {
    let rig =
        Rig::new(&skewed(40, 100), Shape { spare_bytes: PLENTY, ..shape(2, 2, Mirroring::Partial, copies) });
    let mut filtered = job.clone();
    filtered["where"] = json!("bucket < 7");
    let jobs = pass([job, filtered]);
    let (_, saved) = rig.check(&jobs, Cadence::Every(2), None).await;
    if let Some(checkpoint) = saved.values().nth(saved.len() / 2) {
        rig.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
    }
}

macro_rules! sound {
    ($($name:ident: $job:tt $copies:ident,)*) => {$(
        #[tokio::test]
        async fn $name() {
            check(json!($job), Copies::$copies).await;
        }
    )*};
}

sound! {
    a_search_is_sound: {"algorithm": "bfs", "sources": [0], "paths": true} Stored,
    components_are_sound: {"algorithm": "cc"} Stored,
    a_core_is_sound: {"algorithm": "kcore", "k": 3} Stored,
    core_numbers_are_sound: {"algorithm": "kcore"} Stored,
    a_walk_is_sound: {"algorithm": "pagerank", "iterations": 6} Stored,
    a_walk_whose_slots_remember_nothing_is_sound: {"algorithm": "pagerank", "iterations": 3} Streamed,
    shortest_paths_are_sound: {"algorithm": "betweenness", "samples": 2} Stored,
    shortest_paths_with_streamed_copies_are_sound: {"algorithm": "betweenness", "samples": 2} Streamed,
    an_edge_map_is_sound: {"algorithm": "scc"} Stored,
    lists_of_neighbours_are_sound: {"algorithm": "triangles"} Stored,
    a_sparse_push_is_sound: {"algorithm": "communities", "iterations": 2} Stored,
}
