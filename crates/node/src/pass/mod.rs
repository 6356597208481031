//! This node's part in one attempt at a pass: its inputs, its checkpoints and its outputs.
//!
//! The engine computes and knows no disk. This module gives it the jobs' inputs, by [`reading`] them, and the checkpoint to resume from. The
//! [`keeper`] takes its checkpoints and [`answers`], and both are stored while it goes on computing. A checkpoint's
//! [`parts`] also hold the inputs, so a pass that resumes evaluates no filter. A pass whose jobs get to few vertices runs on just their
//! [`neighbourhood`], and one that drops its [`isolated`] vertices finds those first. One whose result is [`by_row`] does without the engine.

mod answers;
mod by_row;
mod derived;
mod edges;
mod isolated;
mod keeper;
mod neighbourhood;
mod parts;
mod reading;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use phantom_bsp::Rounds;
use phantom_engine::{Budget, Cadence, Narrowing, Stop};
use phantom_protocol::{Event, Fault, LaneSet, Pass};
use tokio::sync::watch;

use self::keeper::NodeKeeper;
use self::neighbourhood::Attempt;
use self::reading::{Prepared, Reading, looks_up_in_rounds};
use crate::gauges;
use crate::local_graph::LocalGraph;
use crate::memory::{affordable_workers, hold_to_grant};
use crate::routes::LatestRoutes;
use crate::run::{Channel, Run};

/// What the leader has asked of a pass since it started.
#[derive(Clone, Copy, Default)]
pub struct Requests {
    pub withdrawn: LaneSet,
    /// How many times it has asked for a checkpoint.
    pub checkpoints: u64,
}

/// Ends only by failing or by being stopped. Until the leader has committed the outputs, it may want them elsewhere.
pub async fn run(
    run: &Run,
    graph: Arc<LocalGraph>,
    order: Pass,
    routes: LatestRoutes,
    requests: watch::Receiver<Requests>,
) -> Result<Event, Fault> {
    hold_to_grant(&run.node, order.memory);
    if let Some(rows) = run.node.config.algorithms.rows(&order.jobs[0]) {
        return by_row::run(run, &graph, &order, &routes, rows).await;
    }
    // Opened first: a member whose inputs are slow to read must not look absent to the others.
    let exchange = run.exchange(&graph.peers, Channel::Work);
    let attempt = Attempt::of(&run.node, &graph.snapshot, &order);
    // All members take part in these rounds, so new routes cannot begin them again.
    let has_rounds = (order.resume.is_none() && looks_up_in_rounds(&order))
        || attempt.is_some()
        || order
            .jobs
            .iter()
            .any(|job| job.drops_isolated() || run.node.config.algorithms.edge_query(job).is_some());
    let of_rounds = has_rounds.then(|| run.exchange(&graph.peers, Channel::Properties));
    let mut rounds = of_rounds.clone().map(|exchange| Rounds::new(exchange, run.node.workers.clone(), ()));
    let fetched = Arc::default();
    let reading = Reading { run, graph: &graph, order: &order, routes: &routes, fetched: &fetched };
    let gauge = (graph.peers.rank == 0).then(|| gauges::report_long_reading(run));
    let Prepared { lookups, inputs, layout, neighbourhood } =
        reading.prepare(attempt, rounds.as_mut()).await?;
    drop((gauge, rounds));
    let sent_in_rounds = of_rounds.map_or(0, |exchange| exchange.stats().bytes_sent) + fetched.load(Relaxed);

    // Reading the inputs leaves free memory on the heap, which the large arrays of the pass could not reuse.
    run.node.workers.release_memory_if_much();

    let (keeper, mut faults) = NodeKeeper::start(run, &graph, &order, lookups, routes, requests);
    let keeper = Arc::new(keeper);
    let narrowing = match order.resume {
        Some(_) => Narrowing { left_out: order.withdrawn.0, breadth: order.breadth },
        None => Narrowing::NONE,
    };
    let mut pass = phantom_engine::Pass {
        snapshot: graph.snapshot.id.0,
        layout,
        exchange,
        workers: affordable_workers(&run.node),
        copies: order.copies,
        budget: Budget { width: order.width, narrowing, bytes: order.memory, census: order.census },
        cadence: order.checkpoint_every.map_or(Cadence::Adaptive, Cadence::Every),
        resumes: order.resume.is_some(),
        keeper: keeper.clone(),
    };
    neighbourhood.into_iter().for_each(|it| it.confine(&mut pass));
    let gauge = (graph.peers.rank == 0).then(|| gauges::report_busy(run));
    let mut cost = tokio::select! {
        biased;
        Some(fault) = faults.recv() => return Err(fault),
        outcome = run.node.config.algorithms.run(pass, inputs) => outcome.map_err(fault_of)?,
    };
    drop(gauge);
    cost.bytes_sent += sent_in_rounds;
    keeper.finish(cost);
    Err(faults.recv().await.expect("the keeper holds a sender"))
}

fn fault_of(stop: Stop) -> Fault {
    match stop {
        Stop::Broken(broken) => broken.into(),
        Stop::ForeignCheckpoint => Fault::RefusedCheckpoint("it is not of these jobs at this width".into()),
    }
}
