//! Takes a pass's checkpoints and answers from the engine, and stores them in the background.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_engine::{Answer, Keeper};
use phantom_protocol::{Event, Fault, LaneSet, Pass, PassReport};
use phantom_runtime::memory::has_to_spare;
use phantom_runtime::progress;
use phantom_storage::{Object, Synced};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::info;

use super::answers::{News, Writer};
use super::{Requests, parts};
use crate::backlog::Backlog;
use crate::inputs::Lookups;
use crate::local_graph::LocalGraph;
use crate::memory::hold_to_grant;
use crate::routes::LatestRoutes;
use crate::run::{Routes, Run};

/// Supersteps can take microseconds, and nobody reads progress that fast.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// With fewer, the disk would wait while a part is on the link, and the link while it is written.
const PARTS_IN_FLIGHT: usize = 2;

/// Its tasks end when it is dropped.
pub struct NodeKeeper {
    run: Run,
    routes: LatestRoutes,
    requests: watch::Receiver<Requests>,
    graph: Arc<LocalGraph>,
    lookups: Arc<Lookups>,
    resume: Option<Object>,
    /// When progress is next worth reporting. All members are at the same superstep, so only one does.
    next_progress: Option<Mutex<Instant>>,
    faults: mpsc::Sender<Fault>,
    /// The lanes that the engine has answered in this attempt.
    answered: Mutex<LaneSet>,
    /// How many supersteps the engine had taken when it last gave its cost, which it does before each answer.
    supersteps: AtomicU64,
    /// How many checkpoints the leader had asked for when the last was made.
    checkpoints_served: AtomicU64,
    /// To the writer of answers. It carries at most two messages for each lane, and one more.
    news: mpsc::UnboundedSender<News>,
    backlog: Arc<Backlog>,
    saving: Mutex<JoinSet<()>>,
    _writing: JoinSet<()>,
}

impl NodeKeeper {
    /// Also returns where the first fault in storing anything will arrive. The pass must then give up, because all
    /// else would go to the same disks and fail too.
    pub fn start(
        run: &Run,
        graph: &Arc<LocalGraph>,
        order: &Pass,
        lookups: Lookups,
        routes: LatestRoutes,
        requests: watch::Receiver<Requests>,
    ) -> (Self, mpsc::Receiver<Fault>) {
        let (faults, first_fault) = mpsc::channel(1);
        let (news, inbox) = mpsc::unbounded_channel();
        let writer = Writer::new(run.clone(), graph.clone(), order.sharing, routes.clone(), requests.clone());
        let writer_faults = faults.clone();
        let mut writing = JoinSet::new();
        writing.spawn(progress::carry(async move {
            let Err(fault) = writer.run(inbox).await;
            let _ = writer_faults.try_send(fault);
        }));
        let keeper = Self {
            run: run.clone(),
            routes,
            requests,
            graph: graph.clone(),
            lookups: Arc::new(lookups),
            resume: order.resume,
            next_progress: (graph.peers.rank == 0).then(|| Mutex::new(Instant::now())),
            faults,
            answered: Mutex::default(),
            supersteps: AtomicU64::default(),
            checkpoints_served: AtomicU64::default(),
            news,
            backlog: run.node.backlogs.open(),
            saving: Mutex::default(),
            _writing: writing,
        };
        (keeper, first_fault)
    }

    /// Notes that the engine has ended. A checkpoint that is still on its way would only delay the last answers.
    pub fn finish(&self, cost: PassReport) {
        self.saving.lock().abort_all();
        if self.next_progress.is_some() {
            self.run.report(Event::Computed);
        }
        self.tell_writer(News::Finished(cost));
    }

    fn tell_writer(&self, news: News) {
        // If the writer has gone, it has sent the fault that ends the pass.
        let _ = self.news.send(news);
    }
}

impl Keeper for NodeKeeper {
    fn progress(&self, superstep: u64) {
        let Some(mut next) = self.next_progress.as_ref().map(Mutex::lock) else { return };
        if Instant::now() >= *next {
            *next = Instant::now() + PROGRESS_INTERVAL;
            self.run.report(Event::Reached(superstep));
        }
    }

    fn share_done(&self, share: f64) {
        if self.next_progress.is_some() {
            self.run.report(Event::Advanced(share));
        }
    }

    fn needs(&self, bytes: u64) {
        hold_to_grant(&self.run.node, bytes);
        if self.next_progress.is_some() {
            self.run.report(Event::Needs(bytes));
        }
    }

    fn withdrawn(&self) -> u64 {
        self.requests.borrow().withdrawn.0
    }

    fn wants_checkpoint(&self) -> bool {
        self.requests.borrow().checkpoints > self.checkpoints_served.load(Relaxed)
    }

    fn cost(&self, so_far: PassReport) {
        self.supersteps.store(so_far.supersteps, Relaxed);
        self.tell_writer(News::Cost(so_far));
    }

    fn answer(&self, lane: usize, answer: Result<Answer, String>) -> BoxFuture<'static, ()> {
        let (held, released) = oneshot::channel();
        self.answered.lock().insert(lane);
        if self.next_progress.is_some() {
            self.run.report(Event::LaneEnded(lane, self.supersteps.load(Relaxed)));
        }
        self.tell_writer(News::Answer { lane, answer, held });
        released.map(drop).boxed()
    }

    fn checkpoint(&self, superstep: u64, states: mpsc::Receiver<Bytes>) -> BoxFuture<'static, ()> {
        let run = self.run.clone();
        let routes = self.routes.clone();
        let faults = self.faults.clone();
        if self.next_progress.is_some() {
            run.report(Event::Saving(superstep));
        }
        self.checkpoints_served.store(self.requests.borrow().checkpoints, Relaxed);
        let answered = *self.answered.lock();
        let lookups = self.lookups.clone();
        let backlog = self.backlog.clone();
        let (ended, end) = oneshot::channel::<()>();
        let mut saving = self.saving.lock();
        while saving.try_join_next().is_some() {}
        saving.spawn(progress::carry(async move {
            // The states come only once, so if the routes change meanwhile this checkpoint is given up.
            let states = Mutex::new(Some(states));
            let store =
                |routes| store_checkpoint(&run, superstep, states.lock().take(), &backlog, &lookups, routes);
            match routes.store(&run, store).await {
                Ok((true, version)) => run.report(Event::Checkpointed(superstep, answered, version)),
                Ok((false, _)) => {}
                Err(fault) => drop(faults.try_send(fault)),
            }
            drop(ended);
        }));
        end.map(drop).boxed()
    }

    fn saved_part(&self, position: usize) -> BoxFuture<'_, Bytes> {
        let checkpoint = self.resume.expect("the engine asks only if the pass resumes");
        let read = move |routes| parts::read(&self.run, checkpoint, routes, &self.graph, position);
        Box::pin(async move {
            match self.routes.read(&self.run, read).await {
                Ok((_, state)) => state,
                Err(fault) => {
                    // The fault ends the pass, and this future with it.
                    drop(self.faults.try_send(fault));
                    std::future::pending().await
                }
            }
        })
    }
}

/// Stores each shard's state as it comes, and says whether all came.
async fn store_checkpoint(
    run: &Run,
    superstep: u64,
    states: Option<mpsc::Receiver<Bytes>>,
    backlog: &Backlog,
    lookups: &Lookups,
    routes: Routes,
) -> Result<(bool, Synced), Fault> {
    let Some(mut states) = states.map(|states| backlog.receive(states, has_to_spare)) else {
        return Ok((false, Synced::default()));
    };
    let began = Instant::now();
    let mut upload = run.upload();
    let mut bytes = 0;
    for (route, lookup) in routes.iter().zip(lookups.by_shard()) {
        let Some(state) = states.next().await else { return Ok((false, Synced::default())) };
        let part = parts::seal(state, lookup, run.node.config.build_id);
        bytes += part.len();
        let replicas = route.replicas()?;
        let in_flight = PARTS_IN_FLIGHT * part.len();
        if has_to_spare(in_flight) {
            upload = upload.widened_to(u32::try_from(in_flight * replicas.len()).unwrap_or(u32::MAX));
        }
        let blob = run.id.checkpoint(superstep).blob(route.shard, 0);
        states.beside(upload.add(blob, part, replicas)).await?;
    }
    let synced = upload.finish().await?;
    // The pass does nothing else until it has handed over its last state.
    let stalled = (states.received_at - began).as_secs_f64();
    let seconds = began.elapsed().as_secs_f64();
    run.report(Event::Saved(bytes as u64));
    info!(run = %run.id, superstep, bytes, stalled, seconds, "a checkpoint is stored");
    Ok((true, synced))
}
