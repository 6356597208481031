//! Waits for requests from threads that block.

use std::io;
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use phantom_runtime::memory::is_overdue;
use phantom_runtime::mounts::note_answer;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::file::STOPPED;

tokio::task_local! {
    static PROGRESS: Progress;
}

/// Shows that the bytes of one request are moving. Clones share it.
#[derive(Clone, Default)]
pub struct Progress(watch::Sender<()>);

impl Progress {
    pub fn of_this_request() -> Self {
        PROGRESS.try_with(Self::clone).unwrap_or_default()
    }

    pub fn note(&self) {
        self.0.send_replace(());
    }

    /// Returns once nothing has moved for so long.
    pub async fn pauses_for(&self, time: Duration) {
        let mut moves = self.0.subscribe();
        while timeout(time, moves.changed()).await.is_ok() {}
    }
}

pub fn wait<T: Send + 'static>(request: impl Future<Output = T> + Send + 'static) -> T {
    Pending::start(request).wait()
}

/// As [`wait`], for a request that changes nothing. Later work waits for the memory of work that has been stopped, so
/// that must not wait for a slow server.
pub fn wait_unless_stopped<T: Send + 'static>(
    request: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let mut request = Pending::start(request);
    while !is_overdue() {
        if let Some(outcome) = request.wait_briefly() {
            return outcome;
        }
    }
    Err(io::Error::other(STOPPED))
}

/// A request that is under way. Dropping it gives it up.
pub struct Pending<T> {
    task: JoinHandle<bool>,
    outcome: mpsc::Receiver<T>,
    moves: watch::Receiver<()>,
}

impl<T: Send + 'static> Pending<T> {
    /// Runs `request` on a runtime of our own, since the caller may be inside another or none.
    pub fn start(request: impl Future<Output = T> + Send + 'static) -> Self {
        static RUNTIME: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder
                .worker_threads(2)
                .max_blocking_threads(2)
                .thread_name("s3")
                .enable_all()
                .build()
                .expect("threads can be started")
        });
        let (reply, outcome) = mpsc::sync_channel(1);
        let (progress, moves) = watch::channel(());
        let request = PROGRESS.scope(Progress(progress), request);
        Self { task: RUNTIME.spawn(async move { reply.send(request.await).is_ok() }), outcome, moves }
    }

    pub fn wait(mut self) -> T {
        loop {
            if let Some(outcome) = self.wait_briefly() {
                return outcome;
            }
        }
    }

    /// A bucket whose bytes move is not taken for one that hangs.
    fn wait_briefly(&mut self) -> Option<T> {
        const POLL: Duration = Duration::from_millis(100);
        if self.moves.borrow_and_update().has_changed() {
            note_answer();
        }
        match self.outcome.recv_timeout(POLL) {
            Err(mpsc::RecvTimeoutError::Timeout) => None,
            outcome => Some(outcome.expect("a request does not panic")),
        }
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}
