//! Keeps the catalogue's latest writes for the leader, and gives them to a successor whose store has forgotten them.

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_protocol::{Report, RunId};
use phantom_storage::{Note, Result, Store};
use tracing::warn;

use crate::reports::ReportQueue;

/// The name under which the disk remembers the latest stamp whose write is in its tail.
pub const KEPT: &str = "kept";

/// The stretches of the catalogue's tail that are on their way to the disk.
#[derive(Default)]
pub struct Keeping {
    /// Each with the stamp that it reaches, and the session that is to hear of it. Bounded by the leader, which sends no more to a node that does not answer.
    waiting: Mutex<Vec<(Note, Option<RunId>, ReportQueue)>>,
    writing: tokio::sync::Mutex<()>,
}

impl Keeping {
    /// Puts a stretch in line. They reach the disk in this order.
    pub fn take(&self, stretch: Note, stamp: Option<RunId>, reports: ReportQueue) {
        self.waiting.lock().push((stretch, stamp, reports));
    }

    /// Writes down all that is in line, and answers for each stretch.
    pub async fn write(&self, store: &Store) {
        let _turn = self.writing.lock().await;
        let (stretches, stamps, sessions): (Vec<_>, Vec<_>, Vec<_>) = self.waiting.lock().drain(..).collect();
        if stretches.is_empty() {
            return;
        }
        let lacks_base = store.extend_tail(stretches).await;
        let lacks_base = lacks_base.inspect_err(|error| warn!(%error, "cannot keep the catalogue's tail"));
        if let Some(stamp) = stamps.into_iter().flatten().max().filter(|_| lacks_base.is_ok())
            && let Err(error) = store.raise(KEPT, stamp.0).await
        {
            warn!(%error, "cannot write down how far the catalogue's tail reaches");
        }
        for reports in sessions {
            if let Ok(true) = lacks_base {
                reports.send(Report::LacksBase);
            }
            reports.send(Report::Kept(lacks_base.is_ok()));
        }
    }

    /// The next part of what is kept, going back from the latest, or nothing once all has been `given`.
    pub async fn recall(&self, store: &Store, given: &mut usize) -> Result<Vec<Bytes>> {
        // The writes that are under way come first.
        drop(self.writing.lock().await);
        while let Some(part) = store.tail(*given).await? {
            *given += 1;
            if !part.is_empty() {
                return Ok(part);
            }
        }
        Ok(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use phantom_runtime::Workers;
    use phantom_storage::MemoryDisk;
    use phantom_storage::disk::DiskFault;

    use super::*;

    #[tokio::test]
    async fn each_session_hears_of_the_failure_of_a_write_that_it_shares_with_another() {
        let disk = MemoryDisk::default();
        let workers = Workers::inline();
        let store = Store::open(Arc::new(disk.clone()), workers.clone()).await.unwrap();
        disk.set_fault(Some(DiskFault::Full));
        let keeping = Keeping::default();
        let sessions = [ReportQueue::new(&workers), ReportQueue::new(&workers)];
        sessions
            .iter()
            .for_each(|(queue, _)| keeping.take(Note::Latest("write".into()), None, queue.clone()));
        keeping.write(&store).await;
        keeping.write(&store).await;
        for (_, mut unsent) in sessions {
            let mut reports = std::iter::from_fn(|| unsent.try_recv().ok());
            assert!(reports.any(|report| matches!(report, Report::Kept(false))));
        }
    }
}
