//! This node's part in a load: its shards stream to their replicas, and its layout is built while they are synced.
//!
//! [`phantom_ingest`] reads the tables and hands over each shard piece by piece. Most pieces leave at once. Those that
//! the layout is built from are kept if there is room, which saves reading them back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_format::graph::{Piece, ShardId};
use phantom_ingest::{Error, Sink, Summary};
use phantom_layout::Mirroring;
use phantom_protocol::memory::{Shares, mebibytes};
use phantom_protocol::{Build, Event, Fault, Load, Peers, Route, Snapshot};
use phantom_storage::Upload;
use tokio::sync::mpsc;

use crate::local_graph::{self, LocalGraph};
use crate::run::{Channel, Run};

/// Returns the layout and, on rank 0, the summary.
pub async fn load(run: &Run, order: Load) -> Result<(LocalGraph, Option<Summary>), Fault> {
    let Load { source, mirroring, peers, routes, memory } = order;
    let (faults, mut fault) = mpsc::channel(1);
    let writer = Arc::new(ShardWriter {
        run: run.clone(),
        routes: routes.clone(),
        upload: run.upload(),
        kept: Mutex::default(),
        room: Shares::of(run.node.config.memory).work / 2,
        percent: (peers.rank == 0).then(AtomicU32::default),
        faults,
    });
    let load = phantom_ingest::Load {
        source: (*source).clone(),
        ranks: peers.ranks.to_vec(),
        exchange: run.exchange(&peers, Channel::Work),
        workers: run.node.workers.clone(),
        memory,
        scratch: run.node.store.scratch(),
    };
    let summary = tokio::select! {
        biased;
        Some(fault) = fault.recv() => Err(fault),
        loaded = phantom_ingest::load(load, SharedWriter(writer.clone())) => loaded.map_err(|error| match error {
            Error::Input(reason) => Fault::Input(reason),
            Error::Memory(reason) | Error::Disk(reason) => Fault::NoRoom(reason),
            Error::Broken(broken) => broken.into(),
        }),
    }?;
    let spare = check_room(run, &summary, &peers, mirroring)?;

    let snapshot = Arc::new(Snapshot::loaded(run.id, &source, mirroring, &summary));
    let summary = (peers.rank == 0).then_some(summary);
    let kept = std::mem::take(&mut *writer.kept.lock());
    let order = Build { snapshot, peers, routes };
    let piece = |route: &Route, piece| kept.get(&(route.shard, piece)).cloned();
    let shard = |route| Some([piece(route, Piece::KEYS)?, piece(route, Piece::TOPOLOGY)?]);
    // Storing and laying out overlap only if there is room for the pieces beside the layout, because a slow disk may
    // hold them in memory until the layout is built.
    let shards = order.routes.iter().map(shard).collect::<Option<Vec<_>>>().filter(|_| size(&kept) <= spare);
    let store = async {
        for ((shard, piece), bytes) in kept {
            writer.send(shard, piece, bytes).await?;
        }
        Ok(writer.upload.finish().await?)
    };
    let Some(shards) = shards else {
        store.await?;
        return Ok((local_graph::build(run, order).await?, summary));
    };
    let builder = run.clone();
    let lay_out = run
        .node
        .workers
        .drive(async move { local_graph::lay_out(&builder, &order, shards).map(|graph| (graph, order)) });
    let ((graph, order), ()) = futures::try_join!(lay_out, store)?;
    Ok((local_graph::add_records(run, graph, &order.routes).await?, summary))
}

/// Refuses a graph whose layout would not fit, now that its size is known. Nodes with equal limits all agree.
/// Returns the memory that building the layout leaves to spare.
fn check_room(run: &Run, summary: &Summary, peers: &Peers, mirroring: Mirroring) -> Result<u64, Fault> {
    let nodes = peers.members.len();
    let mut links = vec![0; nodes];
    for (shard, &rank) in summary.shards.iter().zip(&*peers.ranks) {
        links[rank as usize] += shard.links;
    }
    // A hub may give its node far more than an even share.
    let edges = summary.edges.max(links.into_iter().max().unwrap_or(0) * nodes as u64 / 2);
    let bytes = summary.shards.iter().map(|shard| shard.bytes).sum();
    let peak = phantom_layout::estimate_stored(
        summary.vertices,
        edges,
        bytes,
        nodes,
        mirroring,
        summary.by_community,
    )
    .build_peak;
    match run.node.config.memory {
        Some(limit) if peak > Shares::of(Some(limit)).work => Err(Fault::NoRoom(format!(
            "the graph needs {} of memory on each of {nodes} nodes, and the limit is {}; raise --memory or add nodes",
            mebibytes(Shares::limit_for(peak)),
            mebibytes(limit)
        ))),
        limit => Ok(Shares::of(limit).work.saturating_sub(peak)),
    }
}

/// Sends each piece to its shard's replicas. Those that the layout needs are kept, and sent while it is built.
struct ShardWriter {
    run: Run,
    routes: Vec<Route>,
    upload: Upload,
    kept: Mutex<Kept>,
    /// The most that may be kept. A graph that needs more is almost certain to be refused.
    room: u64,
    /// The progress that was last reported, on the node that reports it.
    percent: Option<AtomicU32>,
    faults: mpsc::Sender<Fault>,
}

/// Pieces by shard.
type Kept = BTreeMap<(u32, Piece), Bytes>;

fn size(kept: &Kept) -> u64 {
    kept.values().map(|piece| piece.len() as u64).sum()
}

impl ShardWriter {
    async fn send(&self, shard: u32, piece: Piece, bytes: Bytes) -> Result<(), Fault> {
        let route = self.routes.iter().find(|route| route.shard == shard);
        let replicas = &route.expect("a node builds only its own shards").replicas;
        Ok(self.upload.add(Snapshot::blob(self.run.id, shard, piece), bytes, replicas).await?)
    }
}

struct SharedWriter(Arc<ShardWriter>);

impl Sink for SharedWriter {
    async fn store(&self, ShardId(shard): ShardId, piece: Piece, bytes: Bytes) -> Result<(), String> {
        let ShardWriter { kept, room, faults, .. } = &*self.0;
        let is_needed = piece == Piece::KEYS || piece == Piece::TOPOLOGY;
        if is_needed && size(&kept.lock()) + bytes.len() as u64 <= *room {
            kept.lock().insert((shard, piece), bytes);
        } else if let Err(fault) = self.0.send(shard, piece, bytes).await {
            // An error would end the load on every node as hopeless. The coordinator can do better with the
            // fault itself, which says whose disk or link to avoid.
            let _ = faults.try_send(fault);
            std::future::pending::<()>().await;
        }
        Ok(())
    }

    fn progress(&self, fraction: f64) {
        let percent = (fraction * 100.0) as u32;
        if self.0.percent.as_ref().is_some_and(|reported| reported.fetch_max(percent, Relaxed) < percent) {
            self.0.run.report(Event::Loading(fraction));
        }
    }
}
