//! Keeps the catalogue's latest writes for the leader, and gives them to a successor whose store has forgotten them.

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_protocol::{Report, RunId};
use phantom_storage::{Note, Result, Store, TailRoom};
use tracing::warn;

use crate::reports::ReportQueue;

/// The name under which the disk remembers the latest stamp whose write is in its tail.
pub const KEPT: &str = "kept";
/// Less room than this is not worth asking for a base.
const LEAST_ROOM: u64 = 1 << 20;

/// The stretches of the catalogue's tail that are on their way to the disk.
#[derive(Default)]
pub struct Keeping {
    /// Each with the stamp that it reaches, and the session that is to hear of it. Bounded by the leader, which sends no more to a node that does not answer.
    waiting: Mutex<Vec<(Note, Option<RunId>, ReportQueue)>>,
    writing: tokio::sync::Mutex<()>,
    /// The session that last sent a stretch, and so relies on the tail.
    latest_session: Mutex<Option<ReportQueue>>,
    shortage: Mutex<Shortage>,
    room: Mutex<TailRoom>,
    /// See [`Note::Reserve`].
    reserve: Mutex<u64>,
}

#[derive(Default)]
struct Shortage {
    /// Whether the disk has failed or given up some of what it was last sent.
    is_lacking: bool,
    /// How much room there was when a base was last asked for in vain.
    too_little: u64,
}

impl Keeping {
    /// How many bytes of new work the tail could take, if that is known.
    pub fn room(&self) -> Option<u64> {
        self.room.lock().for_new_work()
    }

    /// Has the next write put so many bytes by.
    pub fn set_reserve(&self, bytes: u64) {
        *self.reserve.lock() = bytes;
    }

    /// Puts a stretch in line. They reach the disk in this order.
    pub fn take(&self, stretch: Note, stamp: Option<RunId>, reports: ReportQueue) {
        *self.latest_session.lock() = Some(reports.clone());
        self.waiting.lock().push((stretch, stamp, reports));
    }

    /// Writes down all that is in line, and answers for each stretch.
    pub async fn write(&self, store: &Store) {
        let _turn = self.writing.lock().await;
        let (mut stretches, stamps, sessions): (Vec<_>, Vec<_>, Vec<_>) =
            self.waiting.lock().drain(..).collect();
        if stretches.is_empty() {
            return;
        }
        let ends_base = stretches.iter().any(|note| matches!(note, Note::Base { is_last: true, .. }));
        stretches.push(Note::Reserve(*self.reserve.lock()));
        let lacks_base = store.extend_tail(stretches).await;
        match lacks_base {
            Ok(false) if ends_base => *self.shortage.lock() = Shortage::default(),
            Ok(false) => {}
            _ => self.shortage.lock().is_lacking = true,
        }
        let lacks_base = lacks_base.inspect_err(|error| warn!(%error, "cannot keep the catalogue's tail"));
        if let Some(stamp) = stamps.into_iter().flatten().max().filter(|_| lacks_base.is_ok())
            && let Err(error) = store.raise(KEPT, stamp.0).await
        {
            warn!(%error, "cannot write down how far the catalogue's tail reaches");
        }
        if self.room().is_some()
            && let Ok(room) = store.tail_room().await
        {
            *self.room.lock() = room;
        }
        for reports in sessions {
            if let Some(room) = self.room() {
                reports.send(Report::TailRoom(room));
            }
            if let Ok(true) = lacks_base {
                reports.send(Report::LacksBase);
            }
            reports.send(Report::Kept(lacks_base.is_ok()));
        }
    }

    /// Looks for rot in the tail, and has the leader send another base if there is any. A later session begins with one anyway.
    pub async fn scrub(&self, store: &Store, bytes_per_second: u64) {
        if let Ok(true) = store.scrub_tail(bytes_per_second).await {
            warn!("found damage in the catalogue's tail");
            self.ask_for_base();
        }
    }

    /// Notes that so many bytes are `free`. Asks for a base if the tail is lacking, and they are well over what was last too little.
    pub fn note_room(&self, free: u64) {
        self.room.lock().free = Some(free);
        let mut shortage = self.shortage.lock();
        if shortage.is_lacking && free.saturating_sub(LEAST_ROOM) / 2 > shortage.too_little {
            *shortage = Shortage { is_lacking: false, too_little: free };
            self.ask_for_base();
        }
    }

    fn ask_for_base(&self) {
        self.latest_session.lock().iter().for_each(|reports| reports.send(Report::WantsBase));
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
    use phantom_storage::disk::Fault;

    use super::*;

    fn queue_of(workers: &Workers) -> (ReportQueue, tokio::sync::mpsc::UnboundedReceiver<Report>) {
        ReportQueue::new(
            workers,
            &phantom_transport::Network::tcp(phantom_transport::Secret::new(b"a secret for these tests")),
        )
    }

    #[tokio::test]
    async fn a_base_is_asked_for_once_whenever_a_disk_that_lacks_one_has_gained_room() {
        let disk = MemoryDisk::default();
        let workers = Workers::inline();
        let store = Store::open(Arc::new(disk.clone()), workers.clone()).await.unwrap();
        let keeping = Keeping::default();
        let (queue, mut unsent) = queue_of(&workers);
        let full = Some(Fault::Full);
        for (fault, megabytes, asks) in
            [(full, 0, 0), (full, 10, 1), (full, 15, 0), (full, 99, 1), (None, 999, 0), (full, 10, 1)]
        {
            disk.set_fault(fault);
            keeping.take(
                Note::Base { bytes: "all".into(), is_first: true, is_last: true },
                None,
                queue.clone(),
            );
            keeping.write(&store).await;
            (0..2).for_each(|_| keeping.note_room(megabytes << 20));
            let reports = std::iter::from_fn(|| unsent.try_recv().ok());
            assert_eq!(
                reports.filter(|report| matches!(report, Report::WantsBase)).count(),
                asks,
                "{megabytes}"
            );
        }
    }

    #[tokio::test]
    async fn each_session_hears_of_the_failure_of_a_write_that_it_shares_with_another() {
        let disk = MemoryDisk::default();
        let workers = Workers::inline();
        let store = Store::open(Arc::new(disk.clone()), workers.clone()).await.unwrap();
        disk.set_fault(Some(Fault::Full));
        let keeping = Keeping::default();
        let sessions = [queue_of(&workers), queue_of(&workers)];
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
