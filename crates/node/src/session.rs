//! One session with the leader. Every task that it starts ends with it.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::{Chore, Event, Fault, Order, Report, RunId, STRETCH, Silence, heartbeat};
use phantom_storage::Object;
use phantom_transport::{Address, Epoch, Ping};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use crate::dial::{Welcomed, outlast, pledge, witness};
use crate::outbox::Outbox;
use crate::run::{Run, Running};
use crate::share::Share;
use crate::{Parts, load, memory, pass, share, upkeep};

/// Follows a leader's orders until the session ends, perhaps because another leader has welcomed the node.
/// Breaks if the node has been retired.
pub async fn follow(node: &Arc<Parts>, welcomed: Welcomed) -> ControlFlow<(), Option<Welcomed>> {
    let Welcomed { coordinator, mut reports, mut orders, cluster, epoch } = welcomed;
    let (outbox, mut unsent) = Outbox::new();
    let timeout = node.config.failure_timeout;
    let obey = async {
        pledge(node, cluster).await;
        let mut session = Session::new(node.clone(), outbox.clone(), epoch);
        loop {
            tokio::select! {
                biased;
                order = orders.receive() => match order {
                    Ok(order) => session.obey(order)?,
                    Err(_) => return Continue(None),
                },
                successor = outlast(node, &coordinator) => return Continue(successor),
            }
        }
    };
    let speak = async {
        while let Some(report) = unsent.recv().await
            && reports.send(&report).await.is_ok()
        {}
    };
    let outcome = tokio::select! {
        biased;
        outcome = obey => outcome,
        () = speak => Continue(None),
        () = watch(node, &outbox, heartbeat(timeout)) => Continue(None),
    };
    if outcome.is_continue() {
        warn!("lost the coordinator");
    }
    outcome
}

/// Shows signs of life, and tells of damage as it is found.
async fn watch(node: &Parts, outbox: &Outbox, heartbeat: Duration) {
    let beat = async {
        loop {
            outbox.send(Report::Heartbeat(phantom_runtime::memory::usage()));
            sleep(heartbeat).await;
        }
    };
    let damage = async {
        loop {
            node.store.damaged().await;
            outbox.send(Report::Damage);
        }
    };
    tokio::select! { biased; () = beat => {}, () = damage => {} }
}

/// Where a run leaves the layout that it builds. Stopping the run drops the slot, and the layout with it.
type Slot = Arc<Mutex<Option<Arc<Share>>>>;

struct Session {
    node: Arc<Parts>,
    outbox: Outbox,
    epoch: Epoch,
    runs: BTreeMap<RunId, Running>,
    layouts: BTreeMap<RunId, Slot>,
    tasks: JoinSet<()>,
    deletions: mpsc::UnboundedSender<Vec<Object>>,
}

impl Session {
    fn new(node: Arc<Parts>, outbox: Outbox, epoch: Epoch) -> Self {
        let (deletions, to_delete) = mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        tasks.spawn(upkeep::delete(node.store.clone(), to_delete));
        let mut session =
            Self { node, outbox, epoch, runs: BTreeMap::new(), layouts: BTreeMap::new(), tasks, deletions };
        session.enter(epoch);
        session
    }

    fn obey(&mut self, order: Order) -> ControlFlow<()> {
        while self.tasks.try_join_next().is_some() {}
        self.runs.retain(|_, run| !run.has_ended());
        match order {
            Order::Welcome(..) | Order::Refuse(_) | Order::Heartbeat => {}
            Order::Strained(is) => self.node.network.stretch_patience(if is { STRETCH } else { 1 }),
            Order::Epoch(epoch) => self.enter(epoch),
            Order::Load(id, order) => {
                let slot = self.layouts.entry(id).or_default().clone();
                self.start(id, |run| async move {
                    let (share, summary) = load::load(&run, order).await?;
                    Ok(Event::Loaded(slot.lock().insert(share.into()).census, summary))
                });
            }
            Order::Build(id, order) => {
                let slot = self.layouts.entry(id).or_default().clone();
                self.start(id, |run| async move {
                    let share = share::build(&run, order).await?;
                    Ok(Event::Built(slot.lock().insert(share.into()).census))
                });
            }
            Order::Pass(id, order) => {
                let share = self.layouts.get(&order.layout).and_then(|slot| slot.lock().clone());
                let share = share.expect("a pass is ordered only on a layout that was reported built");
                self.start(id, |run| async move { pass::run(&run, &share, order).await });
            }
            Order::Stop(id) => {
                self.runs.remove(&id);
                self.layouts.remove(&id);
                self.node.cache.forget(id);
            }
            Order::Chore(chore) => {
                drop(self.tasks.spawn(tend(self.node.clone(), self.outbox.clone(), chore)))
            }
            Order::Delete(objects) => drop(self.deletions.send(objects)),
            Order::Stamp(stamp) => {
                let node = self.node.clone();
                // Not one of the session's tasks: it matters most when the leader is about to vanish.
                tokio::spawn(async move { witness(&node, stamp).await });
            }
            Order::Probe(peer) => drop(self.tasks.spawn(probe(self.node.clone(), self.outbox.clone(), peer))),
            Order::Retire => return Break(()),
        }
        Continue(())
    }

    fn enter(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        self.runs.clear();
        let store = self.node.store.clone();
        self.tasks.spawn(async move {
            if let Err(error) = store.raise_epoch(epoch.0).await {
                warn!(%error, "cannot write down the epoch");
            }
        });
    }

    /// Starts a run on a driver of its own, and reports how it ends.
    fn start<F>(&mut self, id: RunId, work: impl FnOnce(Run) -> F)
    where
        F: Future<Output = Result<Event, Fault>> + Send + 'static,
    {
        let (node, outbox) = (self.node.clone(), self.outbox.clone());
        let (run, presence) = Run::new(id, self.epoch, node.clone(), outbox.clone());
        let work = work(run);
        let task = self.tasks.spawn(async move {
            node.stragglers.gone().await;
            let outcome = node.workers.drive_within_budget(memory::tidily(node.clone(), work)).await;
            let outcome = outcome.unwrap_or_else(|error| Err(memory::overdrawn(&node, error)));
            let event = outcome.unwrap_or_else(Event::Failed);
            if let Event::Failed(fault) = &event {
                warn!(run = %id, %fault, "gave up");
            }
            let suspect =
                if let Event::Failed(Fault::Network(peer, _)) = &event { peer.clone() } else { None };
            outbox.send(Report::Run(id, event));
            // Not part of this run, which the fault is about to stop.
            suspect
                .into_iter()
                .for_each(|peer| drop(tokio::spawn(probe(node.clone(), outbox.clone(), peer))));
        });
        self.runs.insert(id, Running::new(task, presence, self.node.stragglers.clone()));
    }
}

async fn tend(node: Arc<Parts>, outbox: Outbox, Chore { drop, fetch }: Chore) {
    let released = node.replicas.release(&drop).await;
    let repaired =
        if fetch.is_empty() { Ok(()) } else { node.replicas.repair(node.store.epoch(), &fetch).await };
    let fault = repaired.and(released).err().map(Fault::from);
    outbox.send(Report::Stock(upkeep::stock(&node).await, fault.clone()));
    if let Some(Fault::Network(Some(peer), _)) = fault {
        probe(node, outbox, peer).await;
    }
}

async fn probe(node: Arc<Parts>, outbox: Outbox, peer: Address) {
    let answer = Silence(node.network.patience() / 2).bear(node.client.call(&peer, &Ping)).await;
    outbox.send(Report::Probed(peer, matches!(answer, Some(Ok(())))));
}
