//! Reports on their way to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::Report;
use phantom_runtime::Workers;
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
    /// How much of the process's processor time has been reported, and when it was last read.
    reported: Arc<Mutex<(Duration, Instant)>>,
}

impl ReportQueue {
    /// A queue, and the end from which its session takes the reports.
    pub fn new(workers: &Workers) -> (Self, mpsc::UnboundedReceiver<Report>) {
        let (sender, unsent) = mpsc::unbounded_channel();
        let reported = Arc::new(Mutex::new((workers.processor_time(), Instant::now())));
        (Self { sender, workers: workers.clone(), reported }, unsent)
    }

    /// A report that is sent after the session has ended is dropped. The leader has given up all of its runs by then.
    pub fn send(&self, report: Report) {
        self.report_processor_time();
        let _ = self.sender.send(report);
    }

    /// Every report is preceded by this, and so is every run. The leader thus knows on which side of a batch's start
    /// and end the time was used, though heartbeats are far apart.
    pub fn report_processor_time(&self) {
        let (reported, read_at) = &mut *self.reported.lock();
        let used = self.workers.processor_time().saturating_sub(*reported);
        let period = std::mem::replace(read_at, Instant::now()).elapsed();
        if used >= WORTH_REPORTING {
            *reported += used;
            let _ = self
                .sender
                .send(Report::Processor { used: used.as_secs_f64(), period: period.as_secs_f64() });
        }
    }
}
