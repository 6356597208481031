//! Stopping a run, and knowing when its memory is free.
//!
//! A run that is stopped goes on computing until its next await. The coordinator has already given its memory to
//! other runs, so those wait here until the stopped one is gone.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::AbortHandle;

/// Held by everything that holds some of a run's memory.
pub type Hold = watch::Receiver<()>;

/// Closes once the last [`Hold`] of a run has been dropped.
pub type Holders = watch::Sender<()>;

/// A run that was started. Dropping the handle stops it.
pub struct RunHandle {
    task: AbortHandle,
    holders: Holders,
    stopped_runs: StoppedRuns,
}

impl RunHandle {
    pub fn new(task: AbortHandle, holders: Holders, stopped_runs: StoppedRuns) -> Self {
        Self { task, holders, stopped_runs }
    }

    pub fn has_ended(&self) -> bool {
        self.task.is_finished() && self.holders.is_closed()
    }
}

impl Drop for RunHandle {
    fn drop(&mut self) {
        self.task.abort();
        let mut stopped = self.stopped_runs.0.lock();
        stopped.push(self.holders.clone());
        stopped.retain(|holders| !holders.is_closed());
    }
}

/// The runs that were stopped and still hold memory.
#[derive(Clone, Default)]
pub struct StoppedRuns(Arc<Mutex<Vec<Holders>>>);

impl StoppedRuns {
    /// Waits until every run that has been stopped so far has let go of its memory.
    pub async fn wait_until_gone(&self) {
        let stopped = self.0.lock().clone();
        for holders in stopped {
            holders.closed().await;
        }
    }

    /// Has `freeing` go on once the runs that were stopped so far are gone. Later runs wait for it as they do for those.
    pub fn followed_by<F: Future<Output = ()>>(&self, freeing: F) -> impl Future<Output = ()> + use<F> {
        let (holders, hold) = watch::channel(());
        let mut stopped = self.0.lock();
        let earlier = Self(Arc::new(Mutex::new(stopped.clone())));
        stopped.push(holders);
        async move {
            earlier.wait_until_gone().await;
            freeing.await;
            drop(hold);
        }
    }
}

/// Counts the runs that are computing, whether or not they have been stopped.
#[derive(Default)]
pub struct ComputingRuns(Arc<()>);

impl ComputingRuns {
    /// Counts one more, until the result is dropped.
    pub fn enter(&self) -> Arc<()> {
        self.0.clone()
    }

    pub fn any(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}
