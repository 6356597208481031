//! Times the building of layouts from a snapshot that a real load has placed, and reports their sizes.
//!
//! ```text
//! phantom up --dir DIR --nodes 16 && phantom load g --model payments --edges 1e8 --cluster DIR && phantom down --dir DIR
//! cargo run --release -p phantom-layout --example build -- DIR THREADS MIRRORING GROUP_SIZES...
//! ```
//!
//! `DIR` must hold one snapshot. The nodes of a group are built one after another, each from its stored bytes. `seconds`
//! is the slowest node's time. The other figures are sums over the nodes, for each edge of the graph: processor time,
//! the stored bytes, the most memory that was resident (the stored bytes included), and the finished layout.
//! Each `estimate` is the prediction of the figure before it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use phantom_format::graph::{Series, Topology, decode_keys};
use phantom_layout::{Assignment, Census, Layout, Mirroring, estimate};
use phantom_runtime::{Workers, memory};
use phantom_storage::{BlobId, Folder, Kind, Store};

/// What building some nodes' layouts took.
#[derive(Default)]
struct Cost {
    seconds: f64,
    processor_seconds: f64,
    stored_bytes: u64,
    peak_bytes: u64,
    census: Census,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let ([folder, threads, mirroring], group_sizes) =
        args.split_first_chunk().context("usage: build DIR THREADS MIRRORING GROUP_SIZES...")?;
    let mirroring: Mirroring = mirroring.parse().map_err(|error| anyhow!("{error}"))?;
    let workers = Workers::new(threads.parse()?);
    memory::tune_heap(workers.threads(), u64::MAX);
    let shards = read_shards(folder).await?;

    println!(
        "nodes,seconds,processor_ns,stored_bytes,peak_bytes,estimate,layout_bytes,estimate,mirrors,phantoms"
    );
    for nodes in group_sizes {
        let nodes = nodes.parse()?;
        let Cost { seconds, processor_seconds, stored_bytes, peak_bytes, census } =
            build_group(&shards, nodes, mirroring, &workers)?;
        let predicted = estimate(census.vertices, census.edges, nodes, mirroring);
        let an_edge = |total: u64| total as f64 / census.edges as f64;
        println!(
            "{nodes},{seconds:.3},{:.0},{:.2},{:.2},{:.2},{:.2},{:.2},{:.3},{:.3}",
            an_edge((processor_seconds * 1e9) as u64),
            an_edge(stored_bytes),
            an_edge(peak_bytes),
            an_edge(predicted.build_peak * nodes as u64),
            an_edge(census.bytes),
            an_edge(predicted.census.bytes * nodes as u64),
            an_edge(census.mirrors),
            an_edge(census.phantoms),
        );
    }
    Ok(())
}

/// The stored keys and topology of each shard. Each is the first piece of a series.
async fn read_shards(cluster: &str) -> Result<Vec<[Bytes; 2]>> {
    let mut shards = BTreeMap::<u32, [Bytes; 2]>::new();
    for node in std::fs::read_dir(cluster)? {
        let node = node?;
        if !node.file_name().to_string_lossy().starts_with("node-") || !node.path().is_dir() {
            continue;
        }
        let store = Store::open(Arc::new(Folder::open(node.path().join("data"))?), Workers::inline()).await?;
        for holding in store.stock().holdings().filter(|holding| holding.object.kind == Kind::Snapshot) {
            let blob = BlobId { object: holding.object, shard: holding.shard, piece: 0 };
            let is_its_series = |&series: &Series| series as u64 == blob.object.number;
            if let Some(place) = [Series::Ids, Series::Body].iter().position(is_its_series) {
                shards.entry(blob.shard).or_default()[place] = store.get(blob).await?;
            }
        }
    }
    Ok(shards.into_values().collect())
}

fn build_group(shards: &[[Bytes; 2]], nodes: usize, mirroring: Mirroring, workers: &Workers) -> Result<Cost> {
    let ranks = (0..shards.len()).map(|shard| (shard * nodes / shards.len()) as u32).collect();
    let sizes = shards.iter().map(|[keys, _]| Ok(decode_keys(keys)?.len() as u32)).collect::<Result<_>>()?;
    let assignment = Assignment { ranks, sizes, nodes };
    let mut cost = Cost::default();
    for rank in 0..nodes {
        workers.release_memory();
        // This makes the kernel forget the peak so far.
        std::fs::write("/proc/self/clear_refs", "5")?;
        let resident = memory::usage().resident;
        let held = shards.iter().zip(&assignment.ranks).filter(|&(_, &holder)| holder as usize == rank);
        let held =
            Vec::from_iter(held.map(|(shard, _)| shard.each_ref().map(|piece| Bytes::from(piece.to_vec()))));
        cost.stored_bytes += held.as_flattened().iter().map(|piece| piece.len() as u64).sum::<u64>();

        let started = Instant::now();
        let processor_before = processor_seconds()?;
        let decoded =
            workers.map(held, |[keys, topology]| Ok((decode_keys(&keys)?, Topology::decode(topology)?)));
        let decoded = decoded.into_iter().collect::<Result<_>>()?;
        let layout = Layout::build(&assignment, rank, decoded, mirroring, workers)?;
        cost.seconds = cost.seconds.max(started.elapsed().as_secs_f64());
        cost.processor_seconds += processor_seconds()? - processor_before;
        cost.peak_bytes += memory::usage().peak_resident.saturating_sub(resident);
        cost.census = cost.census.combine(layout.census(), |sum, more| sum + more);
    }
    Ok(cost)
}

/// The time for which this process's threads have run.
fn processor_seconds() -> Result<f64> {
    let mut nanoseconds = 0;
    for thread in std::fs::read_dir("/proc/self/task")? {
        let figures = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        nanoseconds += figures.split(' ').next().unwrap_or_default().parse::<u64>()?;
    }
    Ok(nanoseconds as f64 / 1e9)
}
