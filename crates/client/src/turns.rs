//! How many blobs a client asks of one holder at once, and so how many connections it keeps there.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// So many go at once to a holder with room, and one to a holder that is crowded.
const MOST_AT_ONCE: u32 = 8;

/// After so many answers in a row without a crowd, twice as many go at once.
const CALM_ANSWERS: u32 = 16;

pub struct Turns {
    /// Whoever holds it is next, and only then learns how many permits a turn takes.
    line: tokio::sync::Mutex<()>,
    permits: Semaphore,
    /// How many more calm answers it takes to be back at the most.
    wary_for: Mutex<u32>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { line: ().into(), permits: Semaphore::new(MOST_AT_ONCE as usize), wary_for: 0.into() }
    }
}

impl Turns {
    pub async fn take(&self) -> SemaphorePermit<'_> {
        let _next = self.line.lock().await;
        self.permits.acquire_many(self.restraint()).await.expect("it is never closed")
    }

    /// How many times fewer than the most go at once.
    pub fn restraint(&self) -> u32 {
        1 << self.wary_for.lock().div_ceil(CALM_ANSWERS)
    }

    pub fn note_answer(&self, is_crowded: bool) {
        let mut wary_for = self.wary_for.lock();
        *wary_for = if is_crowded { CALM_ANSWERS * MOST_AT_ONCE.ilog2() } else { wary_for.saturating_sub(1) };
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_crowded_holder_is_asked_one_thing_at_a_time_until_it_has_long_been_calm() {
        let turns = Turns::default();
        let at_once = || Vec::from_iter(std::iter::from_fn(|| turns.take().now_or_never())).len();
        assert_eq!(at_once(), 8);
        turns.note_answer(true);
        for expected in [1, 2, 4, 8, 8] {
            assert_eq!(at_once(), expected);
            (0..CALM_ANSWERS).for_each(|_| turns.note_answer(false));
        }
    }
}
