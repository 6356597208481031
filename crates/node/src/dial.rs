//! Finds the leading coordinator, by asking them all.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{pending, select_all};
use phantom_protocol::{ClusterId, Hello, NodeHello, Order, Report, RunId, STRETCH, Silence};
use phantom_transport::{Address, Epoch, Receiver, Sender};
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::{Parts, upkeep};

/// The names under which the disk remembers its cluster, and how far that cluster's catalogue had come.
const CLUSTER: &str = "cluster";
const STAMP: &str = "stamp";
const FIRST_RETRY: Duration = Duration::from_millis(20);
const SLOWEST_RETRY: Duration = Duration::from_millis(500);
/// A refusal needs an operator, or another node's timeout.
const AFTER_REFUSAL: Duration = Duration::from_secs(2);

/// A session that a leader has accepted.
pub struct Welcomed {
    pub coordinator: Address,
    pub reports: Sender<Report>,
    pub orders: Receiver<Order>,
    pub cluster: ClusterId,
    pub epoch: Epoch,
}

/// Waits out a leader's silence, and returns its successor if one turns up. The leader may only be slow or paused,
/// and to hang up on it would end every run, so that is left until even a strained cluster would have evicted the node.
pub async fn outlast(node: &Parts, leader: &Address) -> Option<Welcomed> {
    let timeout = node.config.failure_timeout;
    // No standby takes over sooner.
    sleep(timeout / 2).await;
    Silence(timeout * STRETCH).bear(find_leader(node, Some(leader))).await
}

/// Each coordinator is tried on its own schedule, so that one that is silent does not delay the others.
pub async fn find_leader(node: &Parts, except: Option<&Address>) -> Welcomed {
    let dial = |coordinator| async move {
        let mut retry = FIRST_RETRY;
        loop {
            match Silence(node.network.patience()).bear(greet(node, coordinator)).await {
                Some(Ok(Some(welcomed))) => return welcomed,
                Some(Ok(None)) => sleep(AFTER_REFUSAL).await,
                Some(Err(error)) if error.kind() == std::io::ErrorKind::PermissionDenied => {
                    warn!(%coordinator, %error, "the coordinator has other credentials or another version");
                    sleep(AFTER_REFUSAL).await;
                }
                Some(Err(error)) => debug!(%coordinator, %error, "no session"),
                None => debug!(%coordinator, "no answer"),
            }
            sleep(retry).await;
            retry = SLOWEST_RETRY.min(retry * 2);
        }
    };
    let candidates = node.config.coordinators.iter().filter(|&coordinator| Some(coordinator) != except);
    select_all(candidates.map(|coordinator| dial(coordinator).boxed()).chain([pending().boxed()])).await.0
}

/// Writes down whose disk this is, so that no other cluster can adopt it.
pub async fn pledge(node: &Parts, cluster: ClusterId) {
    if let Err(error) = node.store.raise(CLUSTER, cluster.0).await {
        warn!(%error, "cannot write down the cluster's id");
    }
}

/// Writes down a stamp, so that no older catalogue can adopt this disk.
pub async fn witness(node: &Parts, stamp: RunId) {
    if let Err(error) = node.store.raise(STAMP, stamp.0).await {
        warn!(%error, "cannot write down the catalogue's stamp");
    }
}

async fn greet(node: &Parts, coordinator: &Address) -> std::io::Result<Option<Welcomed>> {
    let (mut reports, mut orders) = node.network.session(coordinator).await?;
    let stock = upkeep::stock(node).await;
    let hello = NodeHello {
        process: node.config.process.clone(),
        address: node.config.address.clone(),
        memory: node.config.memory,
        cluster: node.store.number(CLUSTER).map(ClusterId),
        stamp: node.store.number(STAMP).map(RunId),
        epoch: Epoch(node.store.epoch()),
        crash: node.last_crash.lock().clone(),
        stock,
    };
    reports.send(&Report::Hello(Hello::Node(hello).into())).await?;
    match orders.receive().await? {
        Order::Welcome(cluster, epoch) => {
            info!(%coordinator, %epoch, "joined");
            node.last_crash.lock().take();
            Ok(Some(Welcomed { coordinator: coordinator.clone(), reports, orders, cluster, epoch }))
        }
        Order::Refuse(reason) => {
            warn!(%coordinator, reason, "turned away");
            Ok(None)
        }
        _ => Err(std::io::ErrorKind::InvalidData.into()),
    }
}
