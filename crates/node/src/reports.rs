//! Reports on their way to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::Report;
use phantom_runtime::Workers;
use phantom_transport::Network;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// Less processor time than this is left for the next report of it, so an idle node seldom sends one.
const WORTH_REPORTING: Duration = Duration::from_millis(5);

/// Lets any task or thread of a session send a report without waiting. The protocol bounds its length: each order
/// causes only a few reports.
#[derive(Clone)]
pub struct ReportQueue {
    sender: mpsc::UnboundedSender<Report>,
    workers: Workers,
    network: Network,
    reported: Arc<Mutex<Reported>>,
}

/// How much of the process's processor time and of its traffic has been reported, and when they were last read.
struct Reported {
    used: Duration,
    sent: u64,
    read_at: Instant,
}

impl ReportQueue {
    /// A queue, and the end from which its session takes the reports.
    pub fn new(workers: &Workers, network: &Network) -> (Self, mpsc::UnboundedReceiver<Report>) {
        let (sender, unsent) = mpsc::unbounded_channel();
        let reported = Reported {
            used: workers.processor_time(),
            sent: network.traffic().sent(),
            read_at: Instant::now(),
        };
        let reported = Arc::new(Mutex::new(reported));
        (Self { sender, workers: workers.clone(), network: network.clone(), reported }, unsent)
    }

    /// A report that is sent after the session has ended is dropped. The leader has given up all of its runs by then.
    pub fn send(&self, report: Report) {
        self.report_processor_time();
        let _ = self.sender.send(report);
    }

    /// Every report is preceded by this, and so is every run. The leader thus knows on which side of a batch's start
    /// and end the time was used, though heartbeats are far apart.
    pub fn report_processor_time(&self) {
        let reported = &mut *self.reported.lock();
        let used = self.workers.processor_time().saturating_sub(reported.used);
        let sent = self.network.traffic().sent() - reported.sent;
        let period = std::mem::replace(&mut reported.read_at, Instant::now()).elapsed().as_secs_f64();
        if used >= WORTH_REPORTING {
            reported.used += used;
            reported.sent += sent;
            let _ = self.sender.send(Report::Processor { used: used.as_secs_f64(), sent, period });
        }
    }
}
