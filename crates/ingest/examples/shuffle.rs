//! Times a load alone: all nodes in one process over loopback TCP, with a sink that only counts.
//!
//! `cargo run --release -p phantom-ingest --example shuffle -- MODEL|EDGE_FOLDER EDGES NODES THREADS SHARDS`

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use phantom_format::graph::{Piece, ShardId};
use phantom_generate::Spec;
use phantom_ingest::{Load, Saved, Sink, Source, load_topology};
use phantom_runtime::Workers;
use phantom_storage::{MemoryDisk, Scratch};
use phantom_tables::Input;

static TOPOLOGY_BYTES: AtomicU64 = AtomicU64::new(0);

struct Count;

impl Sink for Count {
    async fn store(&self, _: ShardId, piece: Piece, bytes: Bytes) -> Result<(), String> {
        TOPOLOGY_BYTES.fetch_add(if piece == Piece::TOPOLOGY { bytes.len() as u64 } else { 0 }, Relaxed);
        Ok(())
    }

    fn progress(&self, _: f64) {}
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let numbers = arguments.iter().skip(1).map(|text| text.parse::<f64>().map(|number| number as usize));
    let [edges, nodes, threads, shards] = numbers.collect::<Result<Vec<_>, _>>()?[..] else {
        return Err("usage: shuffle MODEL|EDGE_FOLDER EDGES NODES THREADS SHARDS".into());
    };
    let source = match arguments[0].parse() {
        Ok(model) => Source::Generated(Spec::new(model, edges as u64).plan()?),
        Err(_) => Source::Files(Input { edges: vec![arguments[0].clone()], ..Input::default() }.plan()?),
    };

    let source = Arc::new(source);
    let exchanges = phantom_transport::loopback(nodes).await;
    let others = phantom_transport::loopback(nodes).await;
    let start = Instant::now();
    let loads = exchanges.iter().zip(&others).map(|(exchange, other)| {
        let ranks = (0..shards).map(|shard| (shard % nodes) as u32).collect();
        let workers = Workers::new(threads);
        let scratch = Scratch::new(Arc::new(MemoryDisk::default()));
        let load = Load {
            source: source.clone(),
            splits: (exchange.rank()..source.split_count()).step_by(nodes).collect(),
            ranks,
            shared_splits: Vec::new(),
            may_read: true,
            address: format!("node{}:1", exchange.rank()).into(),
            backups: vec![Some((exchange.rank() + 1) % nodes); shards.div_ceil(nodes)],
            earlier: None,
            numbered: None,
            origins: Default::default(),
            saved: Saved::default(),
            exchange: exchange.clone(),
            workers,
            input: Default::default(),
            memory: None,
            scratch,
        };
        async {
            let (numbered, properties) = futures::channel::oneshot::channel();
            let summary = load_topology(load, Count, numbered).await?;
            properties
                .await
                .expect("the table is handed over")
                .store(|| other.clone())
                .await
                .map(|stored| stored.expect("the topology is stored").add_to(summary))
        }
    });
    let summary = futures::future::try_join_all(loads).await?.remove(0);
    let seconds = start.elapsed().as_secs_f64();

    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next()?.parse().ok());
    let sent = exchanges.iter().chain(&others).map(|exchange| exchange.stats().bytes_sent).sum();
    let each = |bytes: u64| bytes as f64 / summary.edges as f64;
    println!(
        "{} vertices, {} edges in {seconds:.2} s; bytes an edge: {:.2} peak memory, {:.2} sent, {:.2} packed",
        summary.vertices,
        summary.edges,
        each(peak.unwrap_or(0u64) << 10),
        each(sent),
        each(TOPOLOGY_BYTES.load(Relaxed) / 2),
    );
    Ok(())
}
