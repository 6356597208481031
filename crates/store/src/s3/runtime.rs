//! Waits for requests from threads that block.

use std::io;
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use phantom_runtime::memory::is_overdue;
use tokio::task::JoinHandle;

use crate::file::STOPPED;

pub fn wait<T: Send + 'static>(request: impl Future<Output = T> + Send + 'static) -> T {
    let (_, outcome) = start(request);
    outcome.recv().expect("a request does not panic")
}

/// As [`wait`], for a request that changes nothing. Later work waits for the memory of work that has been stopped, so
/// that must not wait for a slow server.
pub fn wait_unless_stopped<T: Send + 'static>(
    request: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    const POLL: Duration = Duration::from_millis(100);
    let (task, outcome) = start(request);
    while !is_overdue() {
        match outcome.recv_timeout(POLL) {
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            outcome => return outcome.expect("a request does not panic"),
        }
    }
    task.abort();
    Err(io::Error::other(STOPPED))
}

/// Runs `request` on a runtime of our own, since the caller may be inside another or none.
fn start<T: Send + 'static>(
    request: impl Future<Output = T> + Send + 'static,
) -> (JoinHandle<bool>, mpsc::Receiver<T>) {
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
    (RUNTIME.spawn(async move { reply.send(request.await).is_ok() }), outcome)
}
