//! Finds the leading coordinator, by asking them all, and introduces the node to it.
//!
//! The node says which cluster its disk belongs to and how far that cluster's catalogue had come. A leader with another
//! catalogue, or an older one, can thus be stopped before it deletes what it does not know.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{pending, select_all};
use phantom_protocol::{ClusterId, DiskState, Hello, NodeHello, Order, Report, RunId, STRETCH, Silence};
use phantom_transport::{Address, Epoch, Receiver, Sender};
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::context::Context;
use crate::witness::CLUSTER;
use crate::{keeping, upkeep};

const FIRST_RETRY: Duration = Duration::from_millis(20);
const SLOWEST_RETRY: Duration = Duration::from_millis(500);
/// How long to wait after a refusal, which only an operator or a timeout at the leader can lift.
const AFTER_REFUSAL: Duration = Duration::from_secs(2);

/// A session that a leader has accepted.
pub struct Connection {
    /// The leader's own.
    pub failure_timeout: Duration,
    pub coordinator: Address,
    pub reports: Sender<Report>,
    pub orders: Receiver<Order>,
    pub cluster: ClusterId,
    pub epoch: Epoch,
}

/// What a coordinator says to a node's hello.
enum Answer {
    Welcome(Connection),
    Refusal,
    /// It does not lead. It asks now and then whether the node still waits, and hangs up when it takes over.
    StandBy(Sender<Report>, Receiver<Order>),
    /// The node has been drained, and must not join again.
    Retirement,
    /// Its store has forgotten writes, and it asks for the node's tail.
    Recall(Sender<Report>, Receiver<Order>),
}

/// Runs while the leader is silent. Returns a connection to a new leader if one turns up, and nothing once even a
/// strained cluster would have evicted the node. It waits that long because the leader may only be slow or paused, and
/// to hang up on it would end every run.
pub async fn await_successor(node: &Arc<Context>, leader: &Address) -> Option<Connection> {
    let timeout = node.config.failure_timeout;
    // No standby takes over sooner.
    sleep(timeout / 2).await;
    Silence(timeout * STRETCH).bear(find(node, Some(leader))).await.flatten()
}

/// Returns once a coordinator, other than `except`, has accepted the node. Returns nothing if the node has been drained.
///
/// Each is tried on its own schedule, so that one that is silent does not delay the others.
pub async fn find(node: &Arc<Context>, except: Option<&Address>) -> Option<Connection> {
    let dial = |coordinator| async move {
        let mut retry = FIRST_RETRY;
        loop {
            match greet(node, coordinator, except.is_some()).await {
                Ok(Answer::Welcome(connection)) => return Some(connection),
                Ok(Answer::Retirement) => {
                    warn!("this node has been drained; to have it join again, empty its folder");
                    return None;
                }
                Ok(Answer::Refusal) => sleep(AFTER_REFUSAL).await,
                Ok(Answer::StandBy(mut reports, mut orders)) => {
                    let silence = Silence(node.network.silence_timeout());
                    while let Ok(Order::StandBy) =
                        ask(&mut reports, &mut orders, &Report::Waiting, silence).await
                    {
                        retry = FIRST_RETRY;
                    }
                }
                // A tail may take longer than any search for a leader lasts, and one that is cut short is of no use.
                Ok(Answer::Recall(reports, orders)) => {
                    _ = tokio::spawn(give_tail(node.clone(), reports, orders)).await;
                }
                Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
                    warn!(%coordinator, %error, "the coordinator has other credentials or another version");
                    sleep(AFTER_REFUSAL).await;
                }
                Err(error) => debug!(%coordinator, %error, "no session"),
            }
            sleep(retry).await;
            retry = SLOWEST_RETRY.min(retry * 2);
        }
    };
    let candidates = node.config.coordinators.iter().filter(|&coordinator| Some(coordinator) != except);
    // There may be no other candidate, and `select_all` needs at least one future.
    let attempts = candidates.map(|coordinator| dial(coordinator).boxed()).chain([pending().boxed()]);
    let (connection, ..) = select_all(attempts).await;
    connection
}

/// Waits until the disk has said whose it is. Any leader would adopt a node that cannot say, and delete its data.
pub async fn await_numbers(node: &Context) {
    for attempt in 0u64.. {
        let Err(error) = node.store.read_numbers().await else { return };
        if attempt.is_multiple_of(60) {
            warn!(%error, "this node cannot join yet; if the file is lost for good, remove it from the data folder");
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// Writes down whose disk this is, so that no other cluster can adopt it. Says whether the node may follow that cluster, which it may
/// not while its disk names another.
pub async fn record_cluster(node: &Context, cluster: ClusterId) -> bool {
    if let Err(error) = node.witness.join(&node.store, cluster).await {
        warn!(%error, "cannot write down the cluster's id");
    }
    if let Err(error) = node.witness.forget_drain_of_others(&node.store, &node.config.process.id).await {
        warn!(%error, "cannot write down that this node has a new name");
    }
    let names_another = node.store.number(CLUSTER).is_some_and(|own| own != cluster.0);
    if names_another {
        sleep(AFTER_REFUSAL).await;
    }
    !names_another
}

/// Opens a session and says hello.
async fn greet(node: &Context, coordinator: &Address, has_leader: bool) -> std::io::Result<Answer> {
    let silence = Silence(node.network.silence_timeout());
    let (mut reports, mut orders) = node.network.session(coordinator).await?;
    let is_disk_hung = node.disk.watchdog().verdict() == DiskState::Hung;
    let stock = silence.bear(upkeep::stock(node)).await.ok_or(std::io::ErrorKind::TimedOut)?;
    let hello = NodeHello {
        process: node.config.process.clone(),
        spare_name: node.config.spare_name.clone(),
        address: node.config.address.clone(),
        memory: node.config.memory,
        threads: node.workers.threads(),
        cluster: node.store.number(CLUSTER).map(ClusterId),
        stamp: node.witness.stamp(&node.store),
        clock: node.witness.clock(),
        leased_at: *node.witness.leased_at.lock(),
        has_leader,
        kept: node.store.number(keeping::KEPT).map(RunId),
        tail_room: node.keeping.room(),
        milestones: node.witness.milestones(&node.store),
        drained_at: node.witness.drained_at(&node.store, &node.config.process.id),
        epoch: Epoch(node.store.epoch()),
        crash: node.unreported_crash.lock().clone(),
        is_disk_hung,
        seats: node.layouts.seats(),
        stock,
    };
    match ask(&mut reports, &mut orders, &Report::Hello(Hello::Node(hello).into()), silence).await? {
        Order::Welcome(cluster, epoch, failure_timeout) => {
            info!(%coordinator, %epoch, "joined");
            node.store.give_up_waiting(is_disk_hung);
            node.unreported_crash.lock().take();
            Ok(Answer::Welcome(Connection {
                failure_timeout,
                coordinator: coordinator.clone(),
                reports,
                orders,
                cluster,
                epoch,
            }))
        }
        Order::Refuse(reason) => {
            warn!(%coordinator, reason, "turned away");
            Ok(Answer::Refusal)
        }
        Order::StandBy => Ok(Answer::StandBy(reports, orders)),
        Order::Retire => Ok(Answer::Retirement),
        Order::Recall => Ok(Answer::Recall(reports, orders)),
        _ => Err(std::io::ErrorKind::InvalidData.into()),
    }
}

/// Gives one part of the tail after another, until the leader hangs up or falls silent. It hangs up once it has used the tail, and
/// the next term must hear of this node without delay.
async fn give_tail(
    node: Arc<Context>,
    mut reports: Sender<Report>,
    mut orders: Receiver<Order>,
) -> Option<()> {
    let silence = Silence(node.network.silence_timeout());
    let mut given = 0;
    loop {
        let part = silence.bear(node.keeping.recall(&node.store, &mut given)).await?;
        let part = part.inspect_err(|error| warn!(%error, "cannot read the catalogue's tail")).ok()?;
        let Ok(Order::Recall) = ask(&mut reports, &mut orders, &Report::Tail(part), silence).await else {
            return None;
        };
    }
}

/// Sends a `report` that may be long, and waits for the answer. The coordinator sends heartbeats while it is arriving.
async fn ask(
    reports: &mut Sender<Report>,
    orders: &mut Receiver<Order>,
    report: &Report,
    silence: Silence,
) -> std::io::Result<Order> {
    let answer = async {
        loop {
            match silence.receive(orders).await? {
                Order::Heartbeat => {}
                order => return Ok(order),
            }
        }
    };
    Ok(futures::try_join!(reports.send(report), answer)?.1)
}
