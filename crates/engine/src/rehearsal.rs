//! Finding out what a program needs, by running it on the empty graph.

use std::sync::{Arc, LazyLock};

use futures::FutureExt;
use phantom_format::pass::Copies;
use phantom_layout::{Assignment, Census, Layout, Mirroring};
use phantom_runtime::Workers;

use crate::checkpoint::Checkpoints;
use crate::confinement::Subgraph;
use crate::engine::Engine;
use crate::error::Result;
use crate::footprint::Needs;
use crate::graph::Graph;
use crate::pass::{Budget, Narrowing};
use crate::run::{JobGraph, Selection};
use crate::vertex::Context;

/// The bytes that a row of output is taken to need if the rehearsal ended before the program made any.
const WIDEST_ROW: usize = 8;

/// Finds out what a program for one job needs, by running it on the empty graph and watching which containers it makes.
///
/// It takes microseconds and no network. A program that later holds more goes on, for as long as its node has room.
pub fn rehearse<T>(
    program: impl AsyncFnOnce(&mut Graph) -> Result<T>,
    is_filtered: bool,
    has_sources: bool,
) -> Needs {
    let engine = empty_engine();
    let subgraph = Subgraph { vertices: engine.context.vertices.clone(), is_whole: !is_filtered };
    let sources = has_sources.then(Arc::default);
    let job = JobGraph { sources, ..JobGraph::on(Selection(subgraph)) };
    let budget = Budget { width: 1, narrowing: Narrowing::NONE, bytes: 0, census: Census::default() };
    let mut graph = Graph::new(engine, vec![job], None, budget, Default::default());
    let has_ended = matches!(program(&mut graph).now_or_never(), Some(Ok(_)));
    let needs = graph.meter.peak();
    if has_ended { needs } else { needs.max(Needs { row_bytes: WIDEST_ROW, ..Needs::default() }) }
}

fn empty_engine() -> Engine {
    static EMPTY: LazyLock<Arc<Layout>> = LazyLock::new(|| {
        let assignment = Assignment { ranks: Vec::new(), sizes: Vec::new(), nodes: 1 };
        let layout = Layout::build(&assignment, 0, Vec::new(), Mirroring::None, &Workers::inline());
        Arc::new(layout.expect("the empty graph is not too large"))
    });
    let context = Context::new(EMPTY.clone(), Workers::inline());
    Engine::new(context, None, Checkpoints::rehearsal(), Copies::Stored)
}
