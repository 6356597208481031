//! Keeps a node's runs within its memory limit.
//!
//! The coordinator plans so that all runs fit, by their estimates. Two things make that plan hold. A run starts only
//! once the memory of earlier runs is free for it to use, but for a few MiB, and one that takes more than was planned is
//! stopped at the limit by [`phantom_runtime::memory`], after the caches have been emptied.

use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::Fault;
use phantom_protocol::memory::Shares;
use phantom_runtime::memory::Precedence;
use phantom_runtime::progress::{self, Awaited};
use phantom_runtime::{Workers, memory};
use tokio::time::sleep;

use crate::context::Context;

const ROOM_POLL: Duration = Duration::from_millis(20);
/// How long the pages of a freed array are held for the next one.
const HELD_WHILE_IDLE: Duration = Duration::from_secs(1);
const HELD_WHILE_COMPUTING: Duration = Duration::from_secs(120);

/// Has the node's caches emptied before any work is stopped for lack of memory.
pub fn shed_caches_under_pressure(node: &Arc<Context>) {
    let node = Arc::downgrade(node);
    memory::on_pressure(move || {
        if let Some(node) = node.upgrade() {
            node.cache.clear();
            node.reshaping.shelf.shed();
            node.store.clear_cache();
            node.open_loads.shed();
            node.layouts.drop_kept();
            node.backlogs.shed();
        }
    });
}

/// Gives the pages of freed arrays back to the operating system once no work is likely to want them.
pub async fn release_unwanted_pages(node: &Context) {
    loop {
        sleep(HELD_WHILE_IDLE).await;
        let age = if node.computing_runs.any() { HELD_WHILE_COMPUTING } else { HELD_WHILE_IDLE };
        node.workers.release_freed(age).await;
    }
}

/// As many of the node's compute threads as its memory has buffers for.
pub fn affordable_workers(node: &Context) -> Workers {
    node.workers.at_most(Shares::of(node.config.memory).threads())
}

/// Has the run on this driver stopped before any other, if it takes more than it was `granted`. Its messages count against it
/// too, though the node has a share for those.
pub fn hold_to_grant(node: &Context, granted: u64) {
    memory::hold_to_promise(granted.saturating_add(Shares::of(node.config.memory).buffers));
}

/// Runs a load, a build, a pass or an export on a driver of its own.
pub async fn run_within_budget<T: Send + 'static>(
    node: &Context,
    precedence: Precedence,
    work: impl Future<Output = Result<T, Fault>> + Send + 'static,
) -> Result<T, Fault> {
    let waiting = progress::awaiting(Awaited::OtherWork);
    node.stopped_runs.wait_until_gone().await;
    // Beside a run that has overdrawn and has yet to reach a safe point, this one would be stopped in its place.
    while node.computing_runs.any() && matches!(node.store.reading(|| memory::check(0)).await, Ok(Err(_))) {
        sleep(ROOM_POLL).await;
    }
    drop(waiting);
    let workers = node.workers.clone();
    let computing = node.computing_runs.enter();
    // The coordinator counts freed memory as free, but a pass's large arrays cannot reuse it from the heap.
    let driver = async move {
        let _computing = computing;
        workers.release_memory_if_much();
        let _afterwards = ReleaseOnDrop(workers);
        work.await
    };
    node.workers.drive_in_spare_memory(precedence, driver).await.unwrap_or_else(|error| {
        let name = &node.config.process.id;
        Err(Fault::OutOfMemory(format!("on {name} {error}; raise --memory or add nodes")))
    })
}

/// Gives freed memory back to the operating system, however the work ends.
struct ReleaseOnDrop(Workers);

impl Drop for ReleaseOnDrop {
    fn drop(&mut self) {
        self.0.release_memory_if_much();
    }
}
