//! Runs a borrowed closure on the calling thread and on whichever threads of a pool are free.
//!
//! A scope would wait for every helper to start, and so for other passes' tasks that are ahead in the pool's queue.
//! Here the caller waits only for helpers that have started. One that starts late finds the closure gone.
//!
//! Waking a thread takes microseconds, so the caller wakes only a few, and each that finds the closure still there
//! wakes a few more. Short work thus disturbs few threads, and the caller of long work soon joins in.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;

use crate::memory::OutOfMemory;
use crate::memory::stop::{self, StopSignal};

type Work = &'static (dyn Fn() + Sync);

/// How many helpers each thread calls.
const FAN_OUT: usize = 4;

/// What the caller shares with its helpers.
struct Shared {
    /// A helper holds the read lock for as long as it runs the closure.
    work: RwLock<Option<Work>>,
    /// How many helpers have yet to be called.
    uncalled: AtomicUsize,
    signal: Option<StopSignal>,
    /// Set if a helper was stopped at the memory limit, which leaves its part of the work undone.
    failure: OnceLock<OutOfMemory>,
}

/// Takes the closure back when it is dropped, once the helpers that are running it have finished.
struct Loan<'a>(&'a Shared);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        *self.0.work.write() = None;
    }
}

/// Runs `work` here, and on up to `helpers` threads of the pool.
pub fn run(pool: &rayon::ThreadPool, helpers: usize, work: &(dyn Fn() + Sync)) {
    // SAFETY: helpers use the reference only under the read lock, and the loan takes it back under the write lock
    // before this function returns or unwinds.
    let lent = unsafe { std::mem::transmute::<&(dyn Fn() + Sync), Work>(work) };
    let shared = Arc::new(Shared {
        work: RwLock::new(Some(lent)),
        uncalled: AtomicUsize::new(helpers),
        signal: stop::signal(),
        failure: OnceLock::new(),
    });
    let loan = Loan(&shared);
    for helper in shared.next_helpers() {
        pool.spawn(move || helper.help());
    }
    work();
    drop(loan);
    if let Some(&error) = shared.failure.get() {
        stop::raise(error);
    }
}

impl Shared {
    fn next_helpers(self: &Arc<Self>) -> impl Iterator<Item = Arc<Self>> {
        let uncalled = self.uncalled.update(Relaxed, Relaxed, |uncalled| uncalled.saturating_sub(FAN_OUT));
        (0..uncalled.min(FAN_OUT)).map(|_| self.clone())
    }

    fn help(self: Arc<Self>) {
        let Some(lent) = self.work.try_read() else { return };
        let Some(work) = *lent else { return };
        for helper in self.next_helpers() {
            // This thread is of the pool, so that is where the helper goes.
            rayon::spawn(move || helper.help());
        }
        // The failure is recorded under the lock, so that the caller cannot miss it.
        if let Err(error) = stop::catching(self.signal.clone(), work) {
            self.failure.get_or_init(|| error);
        }
    }
}
