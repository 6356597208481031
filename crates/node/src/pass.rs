//! This node's part in one attempt at a pass: its inputs, its checkpoints and its outputs.
//!
//! The engine computes and knows no disk. This module gives it the jobs' inputs and the checkpoint to resume from,
//! stores its checkpoints while it goes on computing, and stores its outputs at the end.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_engine::{Budget, Cadence, Keeper, Stop};
use phantom_protocol::{Answer, Event, Fault, Pass};
use phantom_runtime::version::BuildId;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::inputs::InputReader;
use crate::local_graph::LocalGraph;
use crate::routes::LatestRoutes;
use crate::run::{Channel, Run};

/// Supersteps can take microseconds, and nobody reads progress that fast.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

/// Ends only by failing or by being stopped. Until the leader has committed the outputs, it may want them elsewhere.
pub async fn run(run: &Run, graph: &LocalGraph, order: Pass, routes: LatestRoutes) -> Result<Event, Fault> {
    let budget = Budget { width: order.width, bytes: order.memory, census: order.census };
    let Pass { jobs, copies, checkpoint_every, sharing, resume, directory, .. } = order;
    // All members are at the same superstep, so only one reports progress.
    let reports_progress = graph.peers.rank == 0;
    // Opened first: a member whose inputs are slow to read must not look absent to the others.
    let exchange = run.exchange(&graph.peers, Channel::Work);
    let reader = |routes| InputReader { node: &run.node, graph, routes, directory: &directory, sharing };
    let ((inputs, failures), _) =
        routes.attempt(run, async |routes| reader(routes).inputs(&jobs).await).await?;
    let resume = match resume {
        Some(checkpoint) => {
            let (parts, _) = routes.attempt(run, |routes| run.fetch_parts(checkpoint, routes)).await?;
            Some(
                parts
                    .into_iter()
                    .map(|part| check_build_id(part, run.node.config.build_id))
                    .collect::<Result<_, _>>()?,
            )
        }
        None => None,
    };

    // Reading the inputs leaves free memory on the heap, which the large arrays of the pass could not reuse.
    run.node.workers.release_memory();

    let (faults, mut fault) = mpsc::channel(1);
    let next_progress = reports_progress.then(|| Mutex::new(Instant::now()));
    let keeper = Checkpoints {
        run: run.clone(),
        routes: routes.clone(),
        next_progress,
        faults,
        saving: Mutex::default(),
        answers: Mutex::new(vec![Err(String::new()); jobs.len()]),
    };
    let keeper = Arc::new(keeper);
    let pass = phantom_engine::Pass {
        layout: graph.layout.clone(),
        exchange,
        workers: run.node.workers.clone(),
        copies,
        budget,
        cadence: checkpoint_every.map_or(Cadence::Adaptive, Cadence::Every),
        resume,
        keeper: keeper.clone(),
    };
    let report = tokio::select! {
        biased;
        Some(fault) = fault.recv() => return Err(fault),
        report = run.node.config.algorithms.run(pass, inputs) => report.map_err(|stop| match stop {
            Stop::Broken(broken) => Fault::from(broken),
            Stop::ForeignCheckpoint => Fault::ForeignCheckpoint,
        })?,
    };
    if reports_progress {
        run.report(Event::Computed);
    }

    let mut outputs = Vec::new();
    let mut answers = Vec::new();
    let made = std::mem::take(&mut *keeper.answers.lock());
    drop(keeper);
    for (lane, (answer, failure)) in made.into_iter().zip(failures).enumerate() {
        answers.push(match failure.map_or(answer, Err) {
            Ok(answer) => {
                outputs.push((run.id.output(lane), answer.parts));
                let find_ids = async |routes| reader(routes).ids_of(&answer.sampled).await;
                let (sampled, _) = routes.attempt(run, find_ids).await?;
                Ok(Answer { rows: answer.rows, sampled, iterations: answer.iterations })
            }
            Err(reason) => Err(reason),
        });
    }
    loop {
        let ((), version) = routes.attempt(run, |routes| run.store(&outputs, routes)).await?;
        run.report(Event::Finished(answers.clone(), report.clone(), version));
        routes.replaced(version).await;
    }
}

/// Marks a part of a checkpoint as this build's. A checkpoint is a program's raw state, so any change to the
/// algorithm or the engine may change its meaning without changing its size.
fn append_build_id(part: Bytes, BuildId(id): BuildId) -> Bytes {
    // Nothing else holds the part, so this takes over its allocation instead of copying it.
    let mut part = Vec::from(part);
    part.reserve_exact(id.len());
    part.extend(id);
    part.into()
}

/// Returns the part as the engine wrote it, if this build wrote it.
fn check_build_id(part: Bytes, BuildId(id): BuildId) -> Result<Bytes, Fault> {
    let state = part.strip_suffix(&id).ok_or(Fault::ForeignCheckpoint)?;
    Ok(part.slice(..state.len()))
}

/// Stores a pass's checkpoints in the background, for as long as the pass computes.
struct Checkpoints {
    run: Run,
    routes: LatestRoutes,
    /// When progress is next worth reporting, on the node that reports it.
    next_progress: Option<Mutex<Instant>>,
    faults: mpsc::Sender<Fault>,
    saving: Mutex<JoinSet<()>>,
    answers: Mutex<Vec<Result<phantom_engine::Answer, String>>>,
}

impl Keeper for Checkpoints {
    fn progress(&self, superstep: u64) {
        let Some(mut next) = self.next_progress.as_ref().map(Mutex::lock) else { return };
        if Instant::now() >= *next {
            *next = Instant::now() + PROGRESS_INTERVAL;
            self.run.report(Event::Reached(superstep));
        }
    }

    fn withdrawn(&self) -> u64 {
        0
    }

    fn answer(&self, job: usize, answer: Result<phantom_engine::Answer, String>) -> BoxFuture<'static, ()> {
        self.answers.lock()[job] = answer;
        async {}.boxed()
    }

    fn checkpoint(&self, superstep: u64, parts: Vec<Bytes>) -> BoxFuture<'static, ()> {
        let run = self.run.clone();
        let routes = self.routes.clone();
        let faults = self.faults.clone();
        let (ended, end) = oneshot::channel::<()>();
        let mut saving = self.saving.lock();
        while saving.try_join_next().is_some() {}
        let parts = parts.into_iter().map(|part| append_build_id(part, run.node.config.build_id)).collect();
        let checkpoint = [(run.id.checkpoint(superstep), parts)];
        saving.spawn(async move {
            match routes.attempt(&run, |routes| run.store(&checkpoint, routes)).await {
                Ok(((), version)) => run.report(Event::Checkpointed(superstep, version)),
                // The outputs would go to the same disks and fail too, so the pass gives up now.
                Err(fault) => drop(faults.try_send(fault)),
            }
            drop(checkpoint);
            drop(ended);
        });
        end.map(drop).boxed()
    }
}
