//! Holders that are asked for the same blob, because the first was late.
//!
//! A large blob takes seconds from the best of holders. So lateness goes by slices, and only the holder that is ahead
//! goes on sending, for as long as it keeps up.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// How long a holder has for each [`FETCHED_AT_ONCE`] before the read is hedged by asking the next as well.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How much is asked for at a time by a node that wants all of a blob in memory.
pub(crate) const FETCHED_AT_ONCE: usize = 4 << 20;

/// How many times [`FETCHED_AT_ONCE`] the holder that is ahead has delivered.
#[derive(Default)]
pub(crate) struct Race(AtomicUsize);

impl Race {
    /// Waits for `answer`, unless a [`HEDGE_DELAY`] passes in which no holder gets any further.
    pub async fn unless_stalled<T>(&self, answer: impl Future<Output = T>) -> Option<T> {
        let mut answer = std::pin::pin!(answer);
        loop {
            let before = self.0.load(Relaxed);
            let outcome = tokio::time::timeout(HEDGE_DELAY, &mut answer).await.ok();
            if outcome.is_some() || self.0.load(Relaxed) == before {
                return outcome;
            }
        }
    }

    /// Notes that a holder has delivered so many `bytes`. If it is behind at the start, this waits until the other stalls.
    pub async fn note(&self, bytes: usize) {
        let lead = self.0.fetch_max(bytes / FETCHED_AT_ONCE, Relaxed);
        if bytes == FETCHED_AT_ONCE && lead > 0 {
            self.unless_stalled(std::future::pending::<()>()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    /// How many slices of twenty each of two holders sends. The first is late by `delay`, and hangs after so many.
    async fn slices_sent(delay: Duration, hangs_after: usize) -> [usize; 2] {
        let race = Race::default();
        let sent = [Cell::new(0), Cell::new(0)];
        let send = async |holder: usize, delay| {
            sleep(delay).await;
            for slice in 1..=20 {
                sleep(if holder == 0 && slice > hangs_after { 1000 * HEDGE_DELAY } else { HEDGE_DELAY / 3 })
                    .await;
                sent[holder].set(slice);
                race.note(slice * FETCHED_AT_ONCE).await;
            }
        };
        let mut first = std::pin::pin!(send(0, delay));
        if race.unless_stalled(&mut first).await.is_none() {
            tokio::select! { () = first => {}, () = send(1, delay) => {} }
        }
        sent.each_ref().map(Cell::get)
    }

    #[tokio::test(start_paused = true)]
    async fn a_blob_that_takes_seconds_is_sent_twice_only_if_its_holder_stalls() {
        assert_eq!(slices_sent(Duration::ZERO, 20).await, [20, 0]);
        assert_eq!(slices_sent(2 * HEDGE_DELAY, 20).await, [20, 1]);
        assert_eq!(slices_sent(Duration::ZERO, 5).await, [5, 20]);
        assert_eq!(slices_sent(2 * HEDGE_DELAY, 10).await, [10, 20]);
    }
}
