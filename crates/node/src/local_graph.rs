//! This node's part of a snapshot, laid out in memory for passes.
//!
//! A layout is never stored. It is derived from the keys and the topology of the shards that the node computes on,
//! either straight after a load or after fetching them from their replicas.

use std::sync::Arc;

use bytes::Bytes;
use phantom_engine::{Records, replicate_records};
use phantom_format::columns::{Column, Value};
use phantom_format::graph::{Malformed, Piece, Topology, decode_keys, read_column};
use phantom_layout::{Assignment, Census, Layout, Mirroring};
use phantom_protocol::{Build, Fault, Peers, Route, ShardSize, Snapshot};

use crate::run::{Channel, Run};

/// A layout, with what a pass needs to know about where it came from.
pub struct LocalGraph {
    pub snapshot: Arc<Snapshot>,
    pub peers: Peers,
    pub layout: Arc<Layout>,
    pub census: Census,
    /// How much of its shards came from other nodes.
    pub fetched_bytes: u64,
    /// Nothing reads them: under `full-records` they only take their memory.
    records: Option<Records>,
}

/// Reads the shards that this node owns, from whoever has them, and lays them out.
pub async fn build(run: &Run, order: Build) -> Result<LocalGraph, Fault> {
    let mut blobs = Vec::new();
    for route in &order.routes {
        let pieces = [Piece::KEYS, Piece::TOPOLOGY];
        blobs.extend(pieces.map(|piece| (Snapshot::blob(order.snapshot.id, route.shard, piece), route)));
    }
    let shards: Vec<[Bytes; 2]> = run.fetch(blobs).await?.as_chunks().0.to_vec();
    let is_remote = |route: &Route| !route.sources.contains(&run.node.config.address);
    let remote = shards.iter().zip(&order.routes).filter(|(_, route)| is_remote(route));
    let fetched_bytes = remote.flat_map(|(pieces, _)| pieces).map(|piece| piece.len() as u64).sum();
    let graph = LocalGraph { fetched_bytes, ..lay_out(run, &order, shards)? };
    add_records(run, graph, &order.routes).await
}

/// Derives the layout from each owned shard's stored keys and topology. Blocks until it is built.
pub fn lay_out(run: &Run, order: &Build, shards: Vec<[Bytes; 2]>) -> Result<LocalGraph, Fault> {
    let Build { snapshot, peers, .. } = order;
    let workers = &run.node.workers;
    let shards =
        workers.map(shards, |[keys, topology]| Ok((decode_keys(&keys)?, Topology::decode(topology)?)));
    let shards = shards.into_iter().collect::<Result<_, Malformed>>()?;
    let sizes = snapshot.shards.iter().map(|&ShardSize(vertices, _)| vertices).collect();
    let assignment = Assignment { ranks: peers.ranks.to_vec(), sizes, nodes: peers.members.len() };
    let layout = Layout::build(&assignment, peers.rank, shards, snapshot.mirroring, workers);
    let layout = Arc::new(layout.map_err(|too_large| Fault::NoRoom(too_large.to_string()))?);
    workers.release_memory();
    let census = layout.census();
    Ok(LocalGraph {
        snapshot: snapshot.clone(),
        peers: peers.clone(),
        census,
        layout,
        fetched_bytes: 0,
        records: None,
    })
}

/// Copies every mirrored vertex's properties to its mirrors, if the snapshot asks for that.
pub async fn add_records(run: &Run, mut graph: LocalGraph, routes: &[Route]) -> Result<LocalGraph, Fault> {
    if graph.snapshot.mirroring != Mirroring::FullRecords {
        return Ok(graph);
    }
    let mut shards: Vec<Vec<Column>> = Vec::new();
    for route in routes {
        let mut columns = Vec::new();
        for column in 0..graph.snapshot.fields.len() {
            let blobs = graph.snapshot.column(route.shard, column).map(|blob| (blob, route));
            columns.push(read_column(run.fetch(blobs.collect()).await?)?);
        }
        shards.push(columns);
    }
    let record = |position: usize, index: u32, out: &mut Vec<u8>| {
        shards[position].iter().for_each(|column| append(column.get(index as usize), out));
    };
    let exchange = run.exchange(&graph.peers, Channel::Records);
    let records = replicate_records(&graph.layout, &exchange, &run.node.workers, record).await?;
    graph.census.bytes += graph.records.insert(records).bytes();
    Ok(graph)
}

fn append(value: Value, record: &mut Vec<u8>) {
    match value {
        Value::Null => {}
        Value::Int(number) => record.extend(number.to_le_bytes()),
        Value::Float(number) => record.extend(number.to_le_bytes()),
        Value::String(bytes) => record.extend(bytes),
    }
}
