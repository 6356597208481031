//! What a pass tells the leader so that it can deal the next ones: what its filters keep, and how busy the cores are.

use std::time::Duration;

use phantom_algorithms::Input;
use phantom_protocol::Event;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::local_graph::LocalGraph;
use crate::run::Run;

/// Long enough to span several of the system's clock ticks, and short beside a pass that is worth overlapping.
const BUSY_PERIOD: Duration = Duration::from_millis(100);

pub fn report_selections(run: &Run, graph: &LocalGraph, inputs: &[Input]) {
    let vertices = graph.census.vertices;
    let kept = |input: &Input| match &input.selection {
        Some(shards) => shards.iter().map(|shard| shard.count() as u64).sum(),
        None => vertices,
    };
    if inputs.iter().any(|input| input.selection.is_some()) {
        run.report(Event::Selected(inputs.iter().map(kept).collect(), vertices));
    }
}

/// Reports how busy the cores are until the result is dropped. It is a task, because a pass seldom yields its thread.
pub fn report_busy(run: &Run) -> JoinSet<()> {
    let run = run.clone();
    let mut task = JoinSet::new();
    task.spawn(async move {
        let workers = &run.node.workers;
        let mut earlier = workers.core_times();
        while let Some(start) = earlier {
            sleep(BUSY_PERIOD).await;
            earlier = workers.core_times();
            if let Some(now) = earlier {
                run.report(Event::Busy(now.busy_since(start)));
            }
        }
    });
    task
}
