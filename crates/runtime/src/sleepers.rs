//! The threads of a pool that have nothing to do.

use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

/// The latest to fall asleep is the first to be woken. Its caches are warm, and those that are not needed stay asleep.
#[derive(Default)]
pub struct Sleepers(Vec<(usize, Thread)>);

impl Sleepers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes out a thread, which the caller must unpark.
    pub fn take(&mut self) -> Option<Thread> {
        self.take_below(usize::MAX)
    }

    /// The same, among those whose number is below `limit`.
    pub fn take_below(&mut self, limit: usize) -> Option<Thread> {
        let place = self.0.iter().rposition(|&(number, _)| number < limit)?;
        Some(self.0.remove(place).1)
    }

    /// Unlocks a pool and sleeps among its `sleepers`. Returns true once it is taken out, or false after `patience`.
    pub fn sleep<P>(
        pool: &mut MutexGuard<P>,
        sleepers: fn(&mut P) -> &mut Self,
        number: usize,
        patience: Option<Duration>,
    ) -> bool {
        let me = thread::current();
        let since = Instant::now();
        sleepers(pool).0.push((number, me.clone()));
        loop {
            MutexGuard::unlocked(pool, || patience.map_or_else(thread::park, thread::park_timeout));
            let threads = &mut sleepers(pool).0;
            let Some(place) = threads.iter().position(|(_, thread)| thread.id() == me.id()) else {
                return true;
            };
            if patience.is_some_and(|patience| since.elapsed() >= patience) {
                threads.remove(place);
                return false;
            }
        }
    }
}
