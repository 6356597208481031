//! Receiving a report that may take longer to arrive than a silence may last.

use std::time::Duration;

use phantom_protocol::{Order, Report, Silence, heartbeat};
use phantom_transport::{Receiver, Sender};
use tokio::sync::Notify;
use tokio::time::Instant;

/// The next report, unless its sender falls silent. While one is arriving, `on_progress` is called about once in each `interval`.
pub async fn receive(
    reports: &mut Receiver<Report>,
    silence: Silence,
    interval: Duration,
    on_progress: impl Fn(),
) -> Option<Report> {
    let mut noted_at = Instant::now();
    let patience = || {
        if noted_at.elapsed() >= interval {
            noted_at = Instant::now();
            on_progress();
        }
        silence.elapse()
    };
    reports.receive_unless(patience).await.ok()?.ok()
}

/// The next report of a node that waits for the answer, and is sent heartbeats for as long as the report is arriving.
pub async fn receive_long(
    reports: &mut Receiver<Report>,
    orders: &mut Sender<Order>,
    silence: Silence,
) -> Option<Report> {
    let progress = Notify::new();
    let tell = async {
        progress.notified().await;
        while orders.send(&Order::Heartbeat).await.is_ok() {
            progress.notified().await;
        }
    };
    let report = receive(reports, silence, heartbeat(silence.0), || progress.notify_one());
    tokio::select! { biased; report = report => report, () = tell => None }
}
