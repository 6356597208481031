//! Holders that are asked for the same blob, because the first was late.
//!
//! A large blob takes seconds from the best of holders. So lateness goes by slices, and only the holder that is ahead
//! goes on sending, for as long as it keeps up. Where all holders are slow, asking twice only adds to the congestion, so what is
//! late depends on the [`Pace`] of the latest answers.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The least time that a holder has for each [`FETCHED_AT_ONCE`] before the read is hedged by asking the next as well.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How much is asked for at a time by a node that wants all of a blob in memory.
pub(crate) const FETCHED_AT_ONCE: usize = 4 << 20;

/// The pace is that of so many answers, and at least of three, if they are no older than this. A slow one counts for longer, or
/// the narrowest links would never have three.
const PACE_ANSWERS: usize = 16;
const PACE_MEMORY: Duration = Duration::from_secs(30);
/// A holder is late once it has taken so many times as long as most.
const LATENESS: u32 = 4;

/// When this node's latest fetches were answered, and how long each took.
#[derive(Default)]
pub struct Pace(Mutex<VecDeque<(Instant, Duration)>>);

impl Pace {
    /// Notes an answer that was `asked_at` this time.
    pub fn note_answer(&self, asked_at: Instant) {
        let mut answers = self.0.lock();
        answers.push_front((Instant::now(), asked_at.elapsed()));
        answers.truncate(PACE_ANSWERS);
    }

    /// How long a holder has before the next is asked as well.
    pub fn hedge_delay(&self) -> Duration {
        let answers = self.0.lock();
        let recent = answers.iter().filter(|&&(at, time)| at.elapsed() < PACE_MEMORY.max(LATENESS * time));
        let mut times = Vec::from_iter(recent.map(|&(_, time)| time));
        times.sort_unstable();
        if times.len() < 3 { HEDGE_DELAY } else { HEDGE_DELAY.max(LATENESS * times[times.len() / 2]) }
    }
}

/// One blob's race.
pub(crate) struct Race<'a> {
    /// How many times [`FETCHED_AT_ONCE`] the holder that is ahead has delivered.
    lead: AtomicUsize,
    pace: &'a Pace,
}

impl<'a> Race<'a> {
    pub fn new(pace: &'a Pace) -> Self {
        Self { lead: AtomicUsize::new(0), pace }
    }

    /// Waits for `answer`, unless a [delay](Pace::hedge_delay) passes in which no holder gets any further.
    pub async fn unless_stalled<T>(&self, answer: impl Future<Output = T>) -> Option<T> {
        let mut answer = std::pin::pin!(answer);
        loop {
            let before = self.lead.load(Relaxed);
            let outcome = tokio::time::timeout(self.pace.hedge_delay(), &mut answer).await.ok();
            if outcome.is_some() || self.lead.load(Relaxed) == before {
                return outcome;
            }
        }
    }

    /// Notes that a holder has delivered so many `bytes`. If it is behind at the start, this waits until the other stalls.
    pub async fn note(&self, bytes: usize) {
        let lead = self.lead.fetch_max(bytes / FETCHED_AT_ONCE, Relaxed);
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
        let pace = Pace::default();
        let race = Race::new(&pace);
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
    async fn a_holder_that_is_no_slower_than_the_others_have_just_been_is_not_late() {
        let pace = Pace::default();
        let is_late = async || Race::new(&pace).unless_stalled(sleep(5 * HEDGE_DELAY)).await.is_none();
        let asked_at = Instant::now();
        sleep(5 * HEDGE_DELAY).await;
        (0..3).for_each(|_| pace.note_answer(asked_at));
        assert!(!is_late().await);
        sleep(PACE_MEMORY).await;
        assert!(is_late().await);
    }

    #[tokio::test(start_paused = true)]
    async fn answers_that_each_take_minutes_set_a_pace_too() {
        let pace = Pace::default();
        for _ in 0..3 {
            let asked_at = Instant::now();
            sleep(4 * PACE_MEMORY).await;
            pace.note_answer(asked_at);
        }
        assert!(pace.hedge_delay() > 4 * PACE_MEMORY);
    }

    #[tokio::test(start_paused = true)]
    async fn a_blob_that_takes_seconds_is_sent_twice_only_if_its_holder_stalls() {
        assert_eq!(slices_sent(Duration::ZERO, 20).await, [20, 0]);
        assert_eq!(slices_sent(2 * HEDGE_DELAY, 20).await, [20, 1]);
        assert_eq!(slices_sent(Duration::ZERO, 5).await, [5, 20]);
        assert_eq!(slices_sent(2 * HEDGE_DELAY, 10).await, [10, 20]);
    }
}
