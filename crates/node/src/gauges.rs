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
/// A pass that has been reading its inputs for so long may be waiting for a holder, and must not keep others from idle cores.
const LONG_READING: Duration = Duration::from_secs(10);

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
    report_busy_after(run, None)
}

/// The same while a pass reads its inputs. Cores that are idle for a moment then will soon have work, so it says nothing at first.
pub fn report_long_reading(run: &Run) -> JoinSet<()> {
    report_busy_after(run, Some(LONG_READING))
}

fn report_busy_after(run: &Run, delay: Option<Duration>) -> JoinSet<()> {
    let run = run.clone();
    let mut task = JoinSet::new();
    task.spawn(async move {
        if let Some(delay) = delay {
            sleep(delay).await;
        }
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
