//! Reports on their way to the coordinator.

use phantom_protocol::Report;
use tokio::sync::mpsc;

/// Lets any task or thread of a session send a report without waiting. The protocol bounds its length: each order
/// causes only a few reports.
#[derive(Clone)]
pub struct ReportQueue(mpsc::UnboundedSender<Report>);

impl ReportQueue {
    /// A queue, and the end from which its session takes the reports.
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Report>) {
        let (sender, unsent) = mpsc::unbounded_channel();
        (Self(sender), unsent)
    }

    /// A report that is sent after the session has ended is dropped. The leader has given up all of its runs by then.
    pub fn send(&self, report: Report) {
        let _ = self.0.send(report);
    }
}
