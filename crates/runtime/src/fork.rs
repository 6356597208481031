//! Runs a borrowed closure on the calling thread and on whichever threads of a pool are free.
//!
//! A scope would wait for every helper to start, and so for other passes' tasks that are ahead in the pool's queue.
//! Here the caller waits only for helpers that have started. One that starts late finds the closure gone.

use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;

use crate::memory::OutOfMemory;
use crate::memory::stop::{self, StopSignal};

type Work = &'static (dyn Fn() + Sync);

/// What the caller shares with its helpers.
struct Shared {
    /// A helper holds the read lock for as long as it runs the closure.
    work: RwLock<Option<Work>>,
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
    let shared =
        Arc::new(Shared { work: RwLock::new(Some(lent)), signal: stop::signal(), failure: OnceLock::new() });
    let loan = Loan(&shared);
    for _ in 0..helpers {
        let shared = shared.clone();
        pool.spawn(move || shared.help());
    }
    work();
    drop(loan);
    if let Some(&error) = shared.failure.get() {
        stop::raise(error);
    }
}

impl Shared {
    fn help(&self) {
        // The failure is recorded under the lock, so that the caller cannot miss it.
        if let Some(lent) = self.work.try_read()
            && let Some(work) = *lent
            && let Err(error) = stop::catching(self.signal.clone(), work)
        {
            self.failure.get_or_init(|| error);
        }
    }
}
