//! One session with the leader: orders come in, each becomes a task, and reports go out.
//!
//! Every task that a session starts ends with it, since the leader treats a broken session as a failure of the node. Its
//! layouts are [kept](crate::layouts), in case they are ordered again.

mod building;

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use phantom_protocol::{Event, Fault, Order, RepairTask, Report, RunId, STRETCH, Term, heartbeat};
use phantom_runtime::memory::Precedence;
use phantom_runtime::progress::Progress;
use phantom_storage::{Failure, Kind, Object};
use phantom_transport::{Address, Detour, Epoch};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tracing::warn;

use self::building::Preparation;
use crate::context::Context;
use crate::health::{self, Monitor};
use crate::leader::{self, Connection};
use crate::pass::Requests;
use crate::probe;
use crate::questions::Questions;
use crate::reports::ReportQueue;
use crate::routes::LatestRoutes;
use crate::run::Run;
use crate::running::{RunHandle, with_its_drivers};
use crate::silences::Silences;
use crate::{export, inherited, load, memory, pass, stalls, sum, upkeep};

/// How a session ended.
pub enum Ending {
    /// The connection broke, or the leader stayed silent.
    Disconnected,
    /// The leader fell silent, and another has accepted the node.
    NewLeader(Connection),
    /// The node has been drained, and should exit.
    Retired,
}

/// Follows a leader's orders until the session ends.
pub async fn follow(node: &Arc<Context>, connection: Connection) -> Ending {
    let Connection { coordinator, mut reports, mut orders, cluster, epoch, failure_timeout } = connection;
    let heartbeat = heartbeat(failure_timeout.min(node.config.failure_timeout));
    let (queue, mut unsent) = ReportQueue::new(&node.workers, &node.network);
    let receive_orders = async {
        if !leader::record_cluster(node, cluster).await {
            return Ending::Disconnected;
        }
        let mut session = Session::new(node.clone(), coordinator.clone(), queue.clone(), epoch);
        loop {
            let order = match orders.receive_unless(|| leader::await_successor(node, &coordinator)).await {
                Ok(Ok(order)) => order,
                Ok(Err(_)) | Err(None) => return Ending::Disconnected,
                Err(Some(successor)) => return Ending::NewLeader(successor),
            };
            if session.handle(order).is_break() {
                return Ending::Retired;
            }
        }
    };
    let send_reports = async {
        while let Some(report) = unsent.recv().await {
            if reports.send(&report).await.is_err() {
                break;
            }
        }
    };
    let ending = tokio::select! {
        biased;
        ending = receive_orders => ending,
        () = send_reports => Ending::Disconnected,
        never = send_heartbeats(node, &queue, heartbeat) => never,
        never = report_damage(node, &queue) => never,
        never = report_leaving(node, &queue) => never,
    };
    node.open_loads.leave();
    node.reshaping.whereabouts.set_leader(None);
    *node.permits.lock() = Questions::default();
    if !matches!(ending, Ending::Retired) {
        warn!("lost the coordinator");
    }
    ending
}

async fn send_heartbeats(node: &Context, reports: &ReportQueue, interval: Duration) -> ! {
    let mut monitor = Monitor::new(node);
    loop {
        reports.send(Report::Heartbeat(monitor.take_vitals()));
        monitor.sleep(interval).await;
    }
}

async fn report_damage(node: &Context, reports: &ReportQueue) -> ! {
    loop {
        node.store.damaged().await;
        reports.send(Report::Spoilt(node.store.take_spoilt()));
        reports.send(Report::Damage);
    }
}

async fn report_leaving(node: &Context, reports: &ReportQueue) -> ! {
    // Holding this to the end of the session is what keeps the node from stopping.
    let mut is_leaving = node.is_leaving.subscribe();
    if is_leaving.wait_for(|&is_leaving| is_leaving).await.is_ok() {
        reports.send(Report::Leaving);
    }
    std::future::pending().await
}

/// How later orders reach a pass.
struct PassControls {
    routes: LatestRoutes,
    requests: watch::Sender<Requests>,
}

struct Session {
    node: Arc<Context>,
    leader: Address,
    reports: ReportQueue,
    epoch: Epoch,
    runs: BTreeMap<RunId, RunHandle>,
    /// For each pass.
    passes: BTreeMap<RunId, PassControls>,
    preparation: Option<Preparation>,
    tasks: JoinSet<()>,
    deletions: mpsc::UnboundedSender<Vec<Object>>,
    silences: Silences,
}

impl Session {
    fn new(node: Arc<Context>, leader: Address, reports: ReportQueue, epoch: Epoch) -> Self {
        node.client.set_detour(None);
        node.replicas.avoid(Arc::default());
        node.reshaping.whereabouts.set_leader(Some(reports.clone()));
        *node.permits.lock() = Questions::to(Some(reports.clone()));
        let (deletions, to_delete) = mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        tasks.spawn(upkeep::delete(node.store.clone(), to_delete));
        let own_node = node.clone();
        tasks.spawn(async move { own_node.open_loads.expire_left(Term::of(epoch)).await });
        let mut session = Self {
            silences: Silences::new(node.clone(), reports.clone()),
            node,
            leader,
            reports,
            epoch,
            runs: BTreeMap::new(),
            passes: BTreeMap::new(),
            preparation: None,
            tasks,
            deletions,
        };
        session.enter_epoch(epoch);
        session
    }

    /// Starts what an order asks for, and never waits. Breaks if the node has been retired.
    fn handle(&mut self, order: Order) -> ControlFlow<()> {
        self.forget_finished_tasks();
        match order {
            Order::Welcome(..) | Order::Refuse(_) | Order::Recall | Order::StandBy | Order::Heartbeat => {}
            Order::Strained(is_strained) => {
                self.node.network.stretch_silence_timeout(if is_strained { STRETCH } else { 1 });
            }
            Order::Bear(is_borne) => self.silences.hear(is_borne),
            Order::Epoch(epoch) => self.enter_epoch(epoch),
            Order::Load(id, order) => {
                self.preparation = None;
                self.node.layouts.drop_kept();
                let cell = self.node.layouts.open(id);
                let open = self.node.open_loads.resume(order.load, order.plan);
                let input = load::reader(&self.node, &order);
                let own_input = input.clone();
                self.start(id, |run| async move {
                    let (graph, summary) = load::load(&run, order, open, own_input).await?;
                    Ok(Event::Loaded(graph.map(|graph| cell.lock().insert(graph.into()).census), summary))
                });
                self.runs.get_mut(&id).expect("it has just started").input = Some(input);
            }
            Order::CompleteLoad(id, copies) => self.start(id, |run| async move {
                inherited::check(&run, &copies).await.map(|()| Event::Loaded(None, None))
            }),
            Order::Awaited(load, awaited) => *self.node.open_loads.of(load).awaited.lock() = Some(awaited),
            Order::ForgetLoad(load) => {
                if let Some(open) = self.node.open_loads.remove(load) {
                    open.saved.discard();
                    let workers = self.node.workers.clone();
                    let store = self.node.store.clone();
                    self.tasks
                        .spawn(async move { _ = store.reading(move || workers.release_memory()).await });
                }
            }
            Order::SpillLoad(load) => {
                let saved = self.node.open_loads.of(load).saved.clone();
                let store = self.node.store.clone();
                let spill = async move { _ = store.writing(move || saved.spill()).await };
                self.tasks.spawn(self.node.stopped_runs.followed_by(spill));
            }
            Order::Build(id, order) => self.build(id, order),
            Order::KeepSeat(id) => self.node.layouts.keep(id),
            Order::PrepareSeat(id, order) => self.prepare(id, order),
            Order::Pass(id, order) => {
                // It was promised no memory.
                self.preparation = None;
                let graph = self.node.layouts.get(order.layout);
                let graph = graph.expect("a pass is ordered only on a layout that was reported built");
                let routes = LatestRoutes::new(order.routes.clone().into(), graph.peers.members.clone());
                let (requests, latest) =
                    watch::channel(Requests { withdrawn: order.withdrawn, checkpoints: 0 });
                self.passes.insert(id, PassControls { routes: routes.clone(), requests });
                self.start(id, |run| async move { pass::run(&run, graph, order, routes, latest).await });
            }
            Order::Sum(id, order) => self.start(id, |run| async move { sum::run(&run, order).await }),
            // Its grant takes no account of how wide its rows are, so it must not cost a pass its own.
            Order::Export(id, order) => {
                self.start_as(Precedence::Export, id, |run| async move { export::run(&run, order).await })
            }
            Order::Reroute(id, version, routes) => {
                if let Some(pass) = self.passes.get(&id) {
                    pass.routes.replace(version, routes.into());
                }
            }
            Order::Withdraw(id, lanes) => self.ask_pass(id, |requests| requests.withdrawn = lanes),
            Order::Checkpoint(id) => self.ask_pass(id, |requests| requests.checkpoints += 1),
            Order::Stop(id) => {
                self.runs.remove(&id);
                self.node.layouts.remove(id);
            }
            Order::Repair(task) => {
                self.tasks.spawn(repair(self.node.clone(), self.reports.clone(), task));
            }
            Order::Delete(objects) => {
                for snapshot in objects.iter().filter(|object| object.kind == Kind::Snapshot) {
                    self.node.cache.forget(RunId(snapshot.run));
                    self.node.layouts.drop_kept_of(RunId(snapshot.run));
                    self.node.reshaping.shelf.forget(|of| of.0 == snapshot.run);
                }
                self.deletions.send(objects).expect("the task that deletes lasts as long as the session");
            }
            Order::Discard(packs) => {
                self.tasks.spawn(upkeep::discard(self.node.store.clone(), packs));
            }
            Order::Time(millis) => {
                *self.node.leaders_time.lock() =
                    Some((Duration::from_millis(millis), tokio::time::Instant::now()));
            }
            Order::Lease(clock) => *self.node.witness.leased_at.lock() = Some(clock),
            Order::Stamp(stamp, milestones) => {
                self.node.witness.take(stamp);
                let node = self.node.clone();
                let reports = self.reports.clone();
                // Not one of the session's tasks: it matters most when the leader is about to vanish.
                tokio::spawn(async move {
                    match node.witness.write(&node.store, milestones).await {
                        Ok(()) => reports.send(Report::Witnessed(stamp)),
                        Err(error) => warn!(%error, "cannot write down the catalogue's stamp"),
                    }
                });
            }
            Order::Keep(stretch, stamp, reserve) => {
                self.node.keeping.set_reserve(reserve);
                self.node.keeping.take(stretch, stamp, self.reports.clone());
                let node = self.node.clone();
                // This too must outlast the session.
                tokio::spawn(async move { node.keeping.write(&node.store).await });
            }
            Order::Probe(peer) => self.node.probes.start(&self.node.client, &self.reports, &peer),
            Order::Measure(order) => {
                self.tasks.spawn(health::measure(self.node.clone(), self.reports.clone(), order));
            }
            Order::Avoid(nodes) => self.node.replicas.avoid(nodes),
            Order::CutOff(nodes) => {
                let side = nodes.iter().cloned().collect();
                let detour =
                    Detour { relay: self.leader.clone(), side, own: self.node.config.address.clone() };
                self.node.client.set_detour(Some(detour));
            }
            Order::Found(found) => self.node.reshaping.whereabouts.hear(found),
            Order::Permitted(holds) => self.node.permits.lock().hear(holds),
            Order::Ready => self.node.is_ready.store(true, Relaxed),
            Order::Retire => return Break(()),
        }
        Continue(())
    }

    fn ask_pass(&self, id: RunId, change: impl FnOnce(&mut Requests)) {
        if let Some(pass) = self.passes.get(&id) {
            pass.requests.send_modify(change);
        }
    }

    fn forget_finished_tasks(&mut self) {
        while self.tasks.try_join_next().is_some() {}
        self.runs.retain(|_, run| !run.has_ended());
        self.passes.retain(|id, _| self.runs.contains_key(id));
    }

    /// Stops every run of the last epoch, and has the store refuse their writes.
    fn enter_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        self.runs.clear();
        let store = self.node.store.clone();
        self.tasks.spawn(async move {
            if let Err(error) = store.raise_epoch(epoch.0).await {
                warn!(%error, "cannot write down the epoch");
            }
        });
    }

    fn start<F>(&mut self, id: RunId, work: impl FnOnce(Run) -> F)
    where
        F: Future<Output = Result<Event, Fault>> + Send + 'static,
    {
        self.start_as(Precedence::Promised, id, work);
    }

    /// Starts a run on a driver of its own, and reports how it ends.
    fn start_as<F>(&mut self, precedence: Precedence, id: RunId, work: impl FnOnce(Run) -> F)
    where
        F: Future<Output = Result<Event, Fault>> + Send + 'static,
    {
        let node = self.node.clone();
        let reports = self.reports.clone();
        reports.report_processor_time();
        let (run, holders) = Run::new(id, self.epoch, node.clone(), reports.clone());
        // Each layer below would hold another copy of it, and all of those would be on the stack at once.
        let work = with_its_drivers(&holders, Box::pin(work(run)));
        let progress = Progress::default();
        let watch = node.workers.watch(&progress);
        let task = self.tasks.spawn(progress.scope(async move {
            let outcome = tokio::select! {
                biased;
                outcome = memory::run_within_budget(&node, precedence, work) => outcome,
                never = stalls::report_standstills(&node, watch, |event| reports.send(Report::Run(id, event))) => never,
            };
            let fault = match outcome {
                Ok(event) => return reports.send(Report::Run(id, event)),
                Err(fault) => fault,
            };
            warn!(run = %id, %fault, "gave up");
            node.has_refused_a_checkpoint.fetch_or(matches!(fault, Fault::RefusedCheckpoint(_)), Relaxed);
            reports.send(Report::Run(id, Event::Failed(fault.clone())));
            probe::investigate(&node, &reports, &fault);
        }));
        let mut run = RunHandle::new(task, holders, self.node.stopped_runs.clone());
        run.progress = progress;
        self.runs.insert(id, run);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.node.layouts.keep_all();
    }
}

/// Drops spare replicas and fetches missing ones, then reports all that is on the disk.
async fn repair(node: Arc<Context>, reports: ReportQueue, task: RepairTask) {
    let work = async {
        let dropped = node.replicas.release(&task.drop).await;
        let fetched = if task.fetch.is_empty() {
            Ok(())
        } else {
            node.replicas.repair(node.store.epoch(), &task.fetch).await
        };
        // A disk's fault has its copies made elsewhere, while they can still be read here.
        let rescued = node.store.rescue_rotten_tables().await;
        let rescued = rescued.map_err(|error| Failure { node: node.config.address.clone(), error });
        Ok(rescued.and(fetched).and(dropped)?)
    };
    let fault = stalls::watched(&node, "a repair", work).await.err();
    reports.send(Report::Stock(upkeep::stock(&node).await, fault.clone()));
    if let Some(fault) = fault {
        probe::investigate(&node, &reports, &fault);
    }
}

#[cfg(test)]
mod tests {
    use phantom_protocol::ClusterId;
    use phantom_runtime::Workers;
    use phantom_storage::MemoryDisk;
    use phantom_transport::{Network, Receiver, Sender, Server};

    use super::*;
    use crate::Config;

    #[tokio::test(start_paused = true)]
    async fn a_node_speaks_often_enough_for_a_leader_with_a_shorter_failure_timeout() {
        const LEADERS_TIMEOUT: Duration = Duration::from_secs(2);
        let network = Network::in_process();
        let listener = network.listen(&Address::new("leader", 0)).await.unwrap();
        let config =
            Config { coordinators: vec![Address::new("leader", listener.port())], ..Config::for_tests() };
        assert!(heartbeat(config.failure_timeout) > LEADERS_TIMEOUT);
        let (opened, mut sessions) = mpsc::unbounded_channel();
        let open = move |orders: Sender<Order>, reports: Receiver<Report>| {
            assert!(opened.send((orders, reports)).is_ok());
            std::future::pending()
        };
        tokio::spawn(Server::new().sessions(open).serve(listener));
        let node = Context::open(config, network, Arc::new(MemoryDisk::default()), Workers::inline()).await;
        let node = Arc::new(node.unwrap());
        let lead = async {
            let (mut orders, mut reports) = sessions.recv().await.unwrap();
            orders.send(&Order::Welcome(ClusterId(1), Epoch(1), LEADERS_TIMEOUT)).await.unwrap();
            for _ in 0..20 {
                tokio::time::timeout(LEADERS_TIMEOUT, reports.receive())
                    .await
                    .expect("it is silent")
                    .unwrap();
            }
        };
        tokio::select! {
            () = lead => {}
            _ = async { follow(&node, leader::find(&node, None).await.unwrap()).await } => panic!("it has left"),
        }
    }
}
