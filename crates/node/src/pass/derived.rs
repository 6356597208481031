//! A *derived layout* has only the edges that pass an `edge_where`, so any algorithm runs on it as it is.
//!
//! Both ends of a block know which of its edges pass. So they still agree on the message slots without talking, and masters
//! keep their numbers.

use std::sync::Arc;

use phantom_algorithms::{EdgeInput, Input};
use phantom_format::columns::Bitmap;
use phantom_format::graph::Topology;
use phantom_layout::Layout;
use phantom_protocol::Fault;
use phantom_runtime::Workers;

use crate::build;
use crate::cache::Key;
use crate::memory::affordable_workers;
use crate::row_reader::RowReader;

/// The layout that some jobs run on, once they have their edges' values. If it is derived, it replaces those, whose
/// numbers are not of its lists. Blocks while it is built.
pub fn layout_for(reader: &RowReader, inputs: &mut [Input]) -> Result<Arc<Layout>, Fault> {
    let RowReader { node, graph, sharing, .. } = *reader;
    let deriving = inputs.iter_mut().filter(|input| node.config.algorithms.derives_layout(&input.job));
    // The jobs of such a pass have one filter. Those that it has failed have no values, on any node.
    let mut filtered =
        Vec::from_iter(deriving.filter_map(|it| it.job.edge_where.clone().zip(it.edges.take())));
    let Some((filter, edges)) = filtered.pop() else { return Ok(graph.layout.clone()) };

    // Leaving out other vertices' edges makes degrees depend on the cluster. A program for one job may size its state by them.
    let vertices = (node.config.algorithms.width(&inputs[0].job) > 1).then(|| vertices_of(inputs)).flatten();
    let mut digest = blake3::Hasher::new();
    digest.update(blake3::hash(filter.as_bytes()).as_bytes());
    vertices.iter().flatten().for_each(|set| _ = digest.update(bytemuck::cast_slice(set.words())));

    let key = Key::Derived(reader.layout_digest(), digest.finalize().into());
    if sharing && let Some(layout) = node.cache.get(graph.snapshot.id, key.clone()) {
        return Ok(layout);
    }
    let layout = Arc::new(derive(reader, &edges, vertices.as_deref())?);
    if sharing {
        node.cache.put(graph.snapshot.id, key, layout.clone(), layout.census().bytes as usize);
    }
    Ok(layout)
}

/// For each shard, the vertices that any of some jobs has, unless one has all.
fn vertices_of(inputs: &[Input]) -> Option<Vec<Bitmap>> {
    let mut all = inputs[0].selection.as_deref()?.clone();
    for input in &inputs[1..] {
        for (all, set) in all.iter_mut().zip(input.selection.as_deref()?) {
            *all = (all.as_arrow() | set.as_arrow()).into();
        }
    }
    Some(all)
}

fn derive(reader: &RowReader, edges: &EdgeInput, vertices: Option<&[Bitmap]>) -> Result<Layout, Fault> {
    let workers = &affordable_workers(reader.node);
    let kept = edges.values.bits().expect("only presence was asked for");
    lay_out(reader, edges.order.keeping(kept, vertices, workers), workers)
}

/// A layout of this node's vertices with other edges.
pub fn lay_out(
    RowReader { graph, .. }: &RowReader,
    topologies: Vec<Topology>,
    workers: &Workers,
) -> Result<Layout, Fault> {
    let with_keys = |(shard, topology)| (graph.layout.keys(shard).collect(), topology);
    let mut builder = build::start(&graph.snapshot, &graph.peers)?;
    builder.add(workers.map(topologies.into_iter().enumerate(), with_keys), workers);
    builder.finish(workers).map_err(build::no_room)
}
