//! This node's part in one attempt at a pass: its inputs, its checkpoints and its outputs.
//!
//! The engine computes and knows no disk. This module gives it the jobs' inputs and the checkpoint to resume from. The
//! [`keeper`] takes its checkpoints and [`answers`], and both are stored while it goes on computing. A checkpoint's
//! [`parts`] also hold the inputs, so a pass that resumes evaluates no filter.

mod answers;
mod derived;
mod edges;
mod keeper;
mod parts;

use std::sync::Arc;

use phantom_bsp::Rounds;
use phantom_engine::{Budget, Cadence, Narrowing, Stop};
use phantom_protocol::{Event, Fault, LaneSet, Pass};
use tokio::sync::watch;

use self::keeper::NodeKeeper;
use crate::gauges;
use crate::inputs::{InputReader, Lookups};
use crate::join::join;
use crate::local_graph::LocalGraph;
use crate::memory::{affordable_workers, hold_to_grant};
use crate::routes::LatestRoutes;
use crate::row_reader::RowReader;
use crate::run::{Channel, Run};
use crate::used::Elsewhere;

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
    // Opened first: a member whose inputs are slow to read must not look absent to the others.
    let exchange = run.exchange(&graph.peers, Channel::Work);
    // All members take part in these rounds, so new routes cannot begin them again.
    let has_rounds = (order.resume.is_none() && looks_up_in_rounds(&order))
        || order.jobs.iter().any(|job| run.node.config.algorithms.edge_query(job).is_some());
    let of_rounds = has_rounds.then(|| run.exchange(&graph.peers, Channel::Properties));
    let mut rounds = of_rounds.clone().map(|exchange| Rounds::new(exchange, run.node.workers.clone(), ()));
    let lookups = match order.resume {
        Some(checkpoint) => {
            routes
                .attempt(run, |routes| parts::read_lookups(run, checkpoint, routes, &graph, &order.jobs))
                .await?
                .0
        }
        None => {
            look_up(run, &graph, &order, &routes, rounds.as_mut().filter(|_| looks_up_in_rounds(&order)))
                .await?
        }
    };
    let mut inputs = lookups.inputs(&order.jobs, &graph, run.node.config.algorithms);
    let mut layout = graph.layout.clone();
    if let Some(mut rounds) = rounds {
        let elsewhere = Elsewhere::default();
        let reader = RowReader {
            node: &run.node,
            graph: &graph,
            routes: routes.latest(),
            elsewhere,
            sharing: order.sharing,
        };
        edges::add_values(&reader, &mut rounds, &mut inputs).await?;
        layout = derived::layout_for(&reader, &mut inputs)?;
    }
    let sent_in_rounds = of_rounds.map_or(0, |exchange| exchange.stats().bytes_sent);
    gauges::report_selections(run, &graph, &inputs);

    // Reading the inputs leaves free memory on the heap, which the large arrays of the pass could not reuse.
    run.node.workers.release_memory_if_much();

    let (keeper, mut faults) = NodeKeeper::start(run, &graph, &order, lookups, routes, requests);
    let keeper = Arc::new(keeper);
    let narrowing = match order.resume {
        Some(_) => Narrowing { left_out: order.withdrawn.0, breadth: order.breadth },
        None => Narrowing::NONE,
    };
    let pass = phantom_engine::Pass {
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

fn looks_up_in_rounds(order: &Pass) -> bool {
    !order.foreign.is_empty() || order.jobs.iter().any(|job| job.reads_stored_rows)
}

async fn look_up(
    run: &Run,
    graph: &LocalGraph,
    order: &Pass,
    routes: &LatestRoutes,
    mut rounds: Option<&mut Rounds<()>>,
) -> Result<Lookups, Fault> {
    let mut elsewhere = Elsewhere { directory: order.directory.clone(), ..Elsewhere::default() };
    if let Some(rounds) = &mut rounds {
        elsewhere.joined = join(run, graph, order, routes.latest(), rounds).await?.into();
    }
    let look_up = async |routes| {
        let reader = InputReader { node: &run.node, graph, routes, sharing: order.sharing };
        reader.look_up(&order.jobs, order.withdrawn, &elsewhere).await
    };
    let mut lookups = routes.read(run, look_up).await?;
    let Some(rounds) = &mut rounds else { return Ok(lookups) };

    let reader =
        RowReader { node: &run.node, graph, routes: routes.latest(), elsewhere, sharing: order.sharing };
    let mut first = 0;
    for (lane, job) in order.jobs.iter().enumerate() {
        let measures = run.node.config.algorithms.measures(job);
        if job.reads_stored_rows && !order.withdrawn.contains(lane) {
            let vertices = lookups.graph_of(job, &order.jobs, graph);
            for (number, by_shard) in
                (first..).zip(reader.aggregate(rounds, job, &measures, &vertices).await?)
            {
                lookups.set_measurements(number, by_shard);
            }
        }
        first += measures.len();
    }
    Ok(lookups)
}

fn fault_of(stop: Stop) -> Fault {
    match stop {
        Stop::Broken(broken) => broken.into(),
        Stop::ForeignCheckpoint => Fault::RefusedCheckpoint("it is not of these jobs at this width".into()),
    }
}
