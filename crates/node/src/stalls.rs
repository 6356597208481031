//! Watches the [progress](phantom_runtime::progress) of all that a node is asked to do.
//!
//! A request or a repair that stalls is dropped and fails. Of a run only the leader can tell, since it hears all the members.

use std::sync::atomic::Ordering::Relaxed;

use phantom_protocol::{Event, Fault, STILL_REPORTED_EVERY};
use phantom_runtime::progress::{PATIENCE, TICK, Watch};

use crate::context::Context;

/// Runs some `work` unless it stalls. The fault then says `what` it was.
pub fn watched<T, F: Future<Output = Result<T, Fault>>>(
    node: &Context,
    what: &str,
    work: F,
) -> impl Future<Output = Result<T, Fault>> {
    let watched = node.workers.watched(work);
    async move {
        watched.await.map_err(|stalled| {
            node.has_stalled.store(true, Relaxed);
            let reason = format!("on {} {what} {stalled}", node.config.process.id);
            Fault::Stalled(Some(node.config.address.clone()), reason)
        })?
    }
}

/// Reports that a run's part stands still for as long as it does, and then that it has made a step.
pub async fn report_standstills(node: &Context, mut watch: Watch, report: impl Fn(Event)) -> ! {
    let mut reported = None;
    loop {
        let standstill = watch.tick().await;
        node.has_stalled.fetch_or(standstill.awaited.is_none() && standstill.stuck_for >= PATIENCE, Relaxed);
        if standstill.time < TICK {
            reported.take().inspect(|_| report(Event::Still(None)));
        } else if standstill.time >= reported.unwrap_or(2 * STILL_REPORTED_EVERY) + STILL_REPORTED_EVERY {
            reported = Some(standstill.time);
            report(Event::Still(Some(standstill.clone())));
        }
    }
}
