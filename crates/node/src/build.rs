//! Laying out this node's part of a snapshot in memory.
//!
//! A layout is never stored. It is derived from the keys and the topology of the shards that the node computes on,
//! either straight after a load or after fetching them from their replicas.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use phantom_engine::replicate_records;
use phantom_format::columns::{Column, Value};
use phantom_format::graph::{Malformed, Topology, decode_keys};
use phantom_layout::{Assignment, Builder, Census, Mirroring, TooLarge};
use phantom_protocol::{Build, Fault, Peers, Route, ShardSize, Snapshot};
use phantom_transport::Exchange;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tracing::debug;

use crate::columns::ShardColumns;
use crate::local_graph::LocalGraph;
use crate::memory::affordable_workers;
use crate::run::{Channel, Run};
use crate::topology::{self, Arrival, SharedBlocks};

/// Builds a layout from a stored snapshot.
pub async fn build(run: &Run, order: Build) -> Result<LocalGraph, Fault> {
    let routes = order.routes.clone();
    let graph = fetch_and_lay_out(run, order).await?;
    if graph.snapshot.mirroring != Mirroring::FullRecords {
        return Ok(graph);
    }
    let exchange = run.exchange(&graph.peers, Channel::Properties);
    add_records(run, graph, &routes, exchange).await
}

/// Reads the shards that this node owns, from whoever has them, and lays them out while the rest are on their way.
pub async fn fetch_and_lay_out(run: &Run, order: Build) -> Result<LocalGraph, Fault> {
    let order = Arc::new(order);
    // The channel holds no more than the node's shards, which it must have room for anyway.
    let (arrived, arrivals) = mpsc::unbounded_channel();
    // Laying out blocks its thread, so it gets one of its own, and this one goes on fetching.
    let laying_out = run.node.workers.drive(lay_out_arrivals(run.clone(), order.clone(), arrivals));
    // If the other end has gone, it has failed, and says why.
    let fetching =
        topology::fetch(run, &order.snapshot, &order.routes, move |shard| drop(arrived.send(shard)));
    let (fetched_bytes, graph) = futures::try_join!(fetching, laying_out)?;
    Ok(LocalGraph { fetched_bytes, ..graph })
}

async fn lay_out_arrivals(
    run: Run,
    order: Arc<Build>,
    mut arrivals: UnboundedReceiver<Arrival>,
) -> Result<LocalGraph, Fault> {
    let mut builder = start(&order.snapshot, &order.peers)?;
    let mut shared = SharedBlocks::among(&order.routes);
    let mut missing = order.routes.len();
    while missing > 0 {
        // Whatever has arrived is added together. So the further this falls behind, the more threads it can use.
        let mut shards = Vec::new();
        if arrivals.recv_many(&mut shards, missing).await == 0 {
            // The fetch has failed. It reports the cause, and then this is dropped.
            return std::future::pending().await;
        }
        missing -= shards.len();
        let workers = &affordable_workers(&run.node);
        builder.add(shared.decode(shards, workers)?, workers);
    }
    debug!("the shards of a layout have arrived");
    finish(&run, &order, builder)
}

/// Derives the layout from the stored keys and topology of each shard that this node owns. Blocks until it is built.
pub fn lay_out(run: &Run, order: &Build, shards: Vec<[Bytes; 2]>) -> Result<LocalGraph, Fault> {
    let workers = &affordable_workers(&run.node);
    let mut builder = start(&order.snapshot, &order.peers)?;
    let shards =
        workers.map(shards, |[keys, topology]| Ok((decode_keys(&keys)?, Topology::decode(topology)?)));
    builder.add(shards.into_iter().collect::<Result<_, Malformed>>()?, workers);
    finish(run, order, builder)
}

/// Begins this node's layout among some peers.
pub fn start(snapshot: &Snapshot, peers: &Peers) -> Result<Builder, Fault> {
    let sizes = snapshot.shards.iter().map(|&ShardSize(vertices, _)| vertices).collect();
    let assignment = Assignment { ranks: peers.ranks.to_vec(), sizes, nodes: peers.members.len() };
    Builder::new(&assignment, peers.rank, snapshot.mirroring).map_err(no_room)
}

fn finish(run: &Run, order: &Build, builder: Builder) -> Result<LocalGraph, Fault> {
    let layout = Arc::new(builder.finish(&affordable_workers(&run.node)).map_err(no_room)?);
    run.node.workers.release_memory();
    run.node.layouts_built.fetch_add(1, Relaxed);
    debug!("a layout is built");
    let shards = order.snapshot.row_ends.iter().zip(&*order.peers.ranks);
    let row_ends = shards.filter(|&(_, &rank)| rank as usize == order.peers.rank).map(|(ends, _)| ends).sum();
    Ok(LocalGraph {
        snapshot: order.snapshot.clone(),
        peers: order.peers.clone(),
        census: Census { row_ends, ..layout.census() },
        layout,
        fetched_bytes: 0,
        records: None,
    })
}

pub fn no_room(too_large: TooLarge) -> Fault {
    Fault::NoRoom(too_large.to_string())
}

/// Copies every mirrored vertex's properties to its mirrors, as `full-records` asks.
async fn add_records(
    run: &Run,
    mut graph: LocalGraph,
    routes: &[Route],
    exchange: Exchange,
) -> Result<LocalGraph, Fault> {
    let mut shards: Vec<Vec<Column>> = Vec::new();
    for route in routes {
        let shard = ShardColumns { node: &run.node, snapshot: &graph.snapshot, route, sharing: false };
        let mut columns = Vec::new();
        for column in 0..graph.snapshot.fields.len() {
            columns.push(shard.whole_property(column).await?);
        }
        shards.push(columns);
    }
    let record = |position: usize, index: u32, out: &mut Vec<u8>| {
        shards[position].iter().for_each(|column| append(column.get(index as usize), out));
    };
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
