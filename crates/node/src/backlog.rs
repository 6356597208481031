//! Parts of checkpoints that wait for the disks in memory which nothing else is using, so that their pass can go on.
//!
//! Nobody has promised that memory. If other work comes to need it, the parts are dropped and their checkpoint is given up.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// The backlogs of a node's passes.
#[derive(Default)]
pub struct Backlogs(Mutex<Vec<Weak<Backlog>>>);

impl Backlogs {
    pub fn open(&self) -> Arc<Backlog> {
        let backlog = Arc::default();
        let mut all = self.0.lock();
        all.retain(|backlog| backlog.strong_count() > 0);
        all.push(Arc::downgrade(&backlog));
        backlog
    }

    /// Frees them, because the node is short of memory.
    pub fn shed(&self) {
        for backlog in self.0.lock().iter().filter_map(Weak::upgrade) {
            let mut state = backlog.0.lock();
            if !state.parts.is_empty() {
                *state = State { parts: VecDeque::new(), has_gap: true, is_closed: true };
            }
        }
    }
}

/// One attempt's backlog. It serves one checkpoint at a time.
#[derive(Default)]
pub struct Backlog(Mutex<State>);

#[derive(Default)]
struct State {
    parts: VecDeque<Bytes>,
    /// Whether a part of the present checkpoint has been dropped.
    has_gap: bool,
    /// After that the pass waits for the disks, so that its next checkpoint is sure to be stored.
    is_closed: bool,
}

impl Backlog {
    /// Begins a checkpoint whose parts the engine sends to `source`. `has_room` says whether so many bytes more can be spared.
    pub fn receive(&self, source: mpsc::Receiver<Bytes>, has_room: fn(usize) -> bool) -> Intake<'_> {
        Intake { backlog: self, source, has_room, largest: 0, received_at: Instant::now() }
    }
}

/// The parts of one checkpoint, in order.
pub struct Intake<'a> {
    backlog: &'a Backlog,
    source: mpsc::Receiver<Bytes>,
    has_room: fn(usize) -> bool,
    largest: usize,
    /// When the engine last handed one over.
    pub received_at: Instant,
}

impl Intake<'_> {
    /// The next part, unless it has been dropped or will never come.
    pub async fn next(&mut self) -> Option<Bytes> {
        let waiting = Some(self.backlog.0.lock()).filter(|state| !state.has_gap)?.parts.pop_front();
        if waiting.is_some() { waiting } else { self.receive().await }
    }

    async fn receive(&mut self) -> Option<Bytes> {
        let part = self.source.recv().await?;
        self.received_at = Instant::now();
        self.largest = self.largest.max(part.len());
        Some(part)
    }

    /// Waits for `work`, and meanwhile takes what parts there is room for off the engine.
    pub async fn beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            let has_room = !self.backlog.0.lock().is_closed && (self.has_room)(self.largest);
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                Some(part) = self.receive(), if has_room => self.backlog.0.lock().parts.push_back(part),
            }
        }
    }
}

impl Drop for Intake<'_> {
    fn drop(&mut self) {
        let mut state = self.backlog.0.lock();
        *state = State { is_closed: state.is_closed, ..State::default() };
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    /// The engine sends eight parts, and the disk takes a second for the first. Says whether the engine has gone on by then.
    async fn store_first(backlog: &Backlog, has_room: fn(usize) -> bool) -> (Intake<'_>, bool) {
        let (out, source) = mpsc::channel(1);
        let engine = tokio::spawn(async move {
            for part in 0..8 {
                let _ = out.send(Bytes::from(vec![part])).await;
            }
        });
        let mut intake = backlog.receive(source, has_room);
        assert_eq!(intake.next().await.unwrap()[..], [0]);
        intake.beside(sleep(Duration::from_secs(1))).await;
        (intake, engine.is_finished())
    }

    #[tokio::test(start_paused = true)]
    async fn a_pass_waits_for_the_disk_only_if_there_is_no_room() {
        for has_room in [|_| true, |_| false] as [fn(usize) -> bool; 2] {
            let backlog = Backlog::default();
            let (mut intake, has_gone_on) = store_first(&backlog, has_room).await;
            assert_eq!(has_gone_on, has_room(0));
            for part in 1..8 {
                assert_eq!(intake.next().await.unwrap()[..], [part]);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shortage_of_memory_costs_one_checkpoint_and_not_the_next() {
        let backlogs = Backlogs::default();
        let backlog = backlogs.open();
        for is_kept in [false, true] {
            let (mut intake, _) = store_first(&backlog, |_| true).await;
            backlogs.shed();
            assert_eq!(intake.next().await, is_kept.then(|| Bytes::from(vec![1])));
        }
    }
}
