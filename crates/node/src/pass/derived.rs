//! A *derived layout* has only the edges that pass an `edge_where`, so any algorithm runs on it as it is.
//!
//! Both ends of a block know which of its edges pass. So they still agree on the message slots without talking, and masters
//! keep their numbers.

use std::sync::Arc;

use phantom_algorithms::{EdgeInput, Input};
use phantom_layout::Layout;
use phantom_protocol::Fault;

use crate::build;
use crate::cache::Key;
use crate::memory::affordable_workers;
use crate::row_reader::RowReader;

/// The layout that some jobs run on, once they have their edges' values. Blocks while it is built.
pub fn layout_for(reader: &RowReader, inputs: &[Input]) -> Result<Arc<Layout>, Fault> {
    let RowReader { node, graph, sharing, .. } = *reader;
    let deriving = inputs.iter().filter(|input| node.config.algorithms.derives_layout(&input.job));
    // The jobs of such a pass have one filter. Those that it has failed have no values, on any node.
    let mut filtered = deriving.filter_map(|input| input.job.edge_where.as_ref().zip(input.edges.as_ref()));
    let Some((filter, edges)) = filtered.next() else { return Ok(graph.layout.clone()) };

    let key = Key::Derived(reader.layout_digest(), blake3::hash(filter.as_bytes()).into());
    if sharing && let Some(layout) = node.cache.get(graph.snapshot.id, key.clone()) {
        return Ok(layout);
    }
    let layout = Arc::new(derive(reader, edges)?);
    if sharing {
        node.cache.put(graph.snapshot.id, key, layout.clone(), layout.census().bytes as usize);
    }
    Ok(layout)
}

fn derive(RowReader { node, graph, .. }: &RowReader, edges: &EdgeInput) -> Result<Layout, Fault> {
    let workers = &affordable_workers(node);
    let kept = edges.values.bits().expect("only presence was asked for");
    let shards = workers.map(edges.order.topologies().iter().enumerate(), |(shard, topology)| {
        let keys = graph.layout.keys(shard).collect();
        (keys, topology.keeping(kept, |other| edges.order.block(shard, other).start))
    });
    let mut builder = build::start(&graph.snapshot, &graph.peers)?;
    builder.add(shards, workers);
    builder.finish(workers).map_err(build::no_room)
}
