//! Counts that only work raises, by which a waiter tells slow work from stuck work.
//!
//! A future runs in the [scope](Progress::scope) of one count, and whatever it calls can [`raise`] that. No timer may.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

tokio::task_local! {
    static CURRENT: Progress;
}

/// How far one request or run has come. Only a change means anything. Clones are the same count.
#[derive(Clone, Default)]
pub struct Progress(Arc<AtomicU64>);

impl Progress {
    /// Runs `work`, so that its steps raise this count.
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// The steps so far.
    pub fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Notes a step of the work that is being polled. It does nothing outside a scope.
pub fn raise() {
    let _ = CURRENT.try_with(|progress| progress.0.fetch_add(1, Relaxed));
}
