//! Background work on the node's own disk: looking for bit rot, retrying failed reads, merging small packs, and deleting objects.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::{DiskState, STRETCH};
use phantom_storage::{Disk, Object, Stock, Store};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tracing::{debug, info, warn};

use crate::context::Context;
use crate::watchdog::{TICK, patience};

/// The search for bit rot is slow enough to go unnoticed beside a pass.
const SCRUB_BYTES_A_SECOND: u64 = 8 << 20;
const SCRUB_REST: Duration = Duration::from_secs(20);
const COMPACTION_INTERVAL: Duration = Duration::from_secs(5);
/// What could not be read is tried again after this long, and then less often, since a bad sector holds a disk up.
const FIRST_RETRY: Duration = Duration::from_secs(1);
/// What seems to be rotten is tried again after a rest that is at least so many times as long as the last try.
const ROTTEN_REST: u32 = 10;
/// A try may also be long because the node was paused.
const LONGEST_ROTTEN_REST: Duration = Duration::from_secs(600);
const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(1);
/// The most orders to delete that are carried out together.
const DELETIONS_AT_ONCE: usize = 4096;

/// Scrubs and compacts the disk for as long as it is polled. It needs no coordinator.
pub async fn run(node: &Context) {
    let store = &node.store;
    let scrub = async {
        loop {
            for blob in store.scrub(SCRUB_BYTES_A_SECOND).await {
                warn!(%blob, "found damage on the disk");
            }
            sleep(SCRUB_REST).await;
        }
    };
    // A round of the packs may take days, and the tail is small.
    let scrub_tail = async {
        loop {
            sleep(SCRUB_REST).await;
            node.keeping.scrub(store, SCRUB_BYTES_A_SECOND).await;
        }
    };
    let compact = async {
        loop {
            sleep(COMPACTION_INTERVAL).await;
            if let Err(error) = store.compact().await {
                warn!(%error, "cannot merge small packs");
                sleep(SCRUB_REST).await;
            }
        }
    };
    let retry = async {
        let mut rest = FIRST_RETRY;
        loop {
            sleep(rest).await;
            let is_some_left = store.retry_unreadable().await.unwrap_or(true);
            rest = if is_some_left { SCRUB_REST.min(rest * 2) } else { FIRST_RETRY };
        }
    };
    let retry_rotten = async {
        loop {
            let start = Instant::now();
            if let Err(error) = store.retry_rotten().await {
                debug!(%error, "cannot try damaged blobs again");
            }
            sleep(SCRUB_REST.max(start.elapsed() * ROTTEN_REST).min(LONGEST_ROTTEN_REST)).await;
        }
    };
    tokio::select! { biased; () = scrub => {}, () = scrub_tail => {}, () = compact => {}, () = retry => {}, () = retry_rotten => {} }
}

/// Keeps the node's figure of its free space up to date, for as long as it is polled.
#[expect(
    clippy::disallowed_methods,
    reason = "nobody waits for it, and the watchdog needs a call that is tried"
)]
pub async fn measure_free_space(node: &Context) {
    loop {
        let disk = node.disk.clone();
        // It does not queue behind other calls, so only the disk can keep it waiting.
        let call = node.disk.begin_call();
        let free_space = node.workers.without_queueing().blocking(move || disk.free_space()).await;
        drop(call);
        *node.free_space.lock() = free_space;
        free_space.inspect(|free| node.keeping.note_room(free.bytes));
        node.reshaping.shelf.tidy(free_space.map(|free| free.bytes));
        sleep(FREE_SPACE_INTERVAL).await;
    }
}

/// Carries out orders to delete. Those that arrive while the disk is busy are done together, so that any number of
/// them takes one thread, and a pack is not rewritten again and again as its outputs go one by one.
pub async fn delete(store: Store, mut orders: mpsc::UnboundedReceiver<Vec<Object>>) {
    let mut waiting = Vec::new();
    while orders.recv_many(&mut waiting, DELETIONS_AT_ONCE).await > 0 {
        let objects: BTreeSet<_> = waiting.drain(..).flatten().collect();
        if let Err(error) = store.delete(objects).await {
            warn!(%error, "cannot delete what is no longer needed");
        }
    }
}

/// Carries out an order to discard rotten packs. The leader repeats it while any is listed.
pub async fn discard(store: Store, packs: Vec<u64>) {
    if let Err(error) = store.discard(packs).await {
        warn!(%error, "cannot delete a damaged pack");
    }
}

/// Lists the disk, away from the thread that sends heartbeats.
#[expect(
    clippy::disallowed_methods,
    reason = "it reads no disk, and a node whose disk hangs must still say hello"
)]
pub async fn stock(node: &Context) -> Stock {
    let store = node.store.clone();
    node.workers.blocking(move || store.stock()).await
}

/// Watches the disk for as long as it is polled. It logs nothing while the disk stalls, because the log may be on it.
pub async fn watch_disk(node: &Context) {
    let timeout = node.config.failure_timeout;
    loop {
        sleep(TICK).await;
        let stretch = if node.network.silence_timeout() > timeout { STRETCH } else { 1 };
        let earlier = node.disk.watchdog().verdict();
        node.disk.watchdog().note_device(node.disk.device_writes());
        let verdict = node.disk.watchdog().tick(patience(timeout) * stretch);
        node.store.give_up_waiting(verdict == DiskState::Hung);
        if verdict == DiskState::Answering && earlier != verdict {
            info!(was = ?earlier, "the disk answers again");
        }
    }
}
