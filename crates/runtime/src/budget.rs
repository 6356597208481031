//! Bounds the load that lateness adds, so that a target which is behind is not put further behind.
//!
//! A request that is made only because another is late or has failed is [`extra`]. It takes one of its target's tokens, and gives
//! that back unless it comes to nothing, by being given up or meeting silence. Each request that does not earns a tenth of a token.
//! So a holder that stands in for a frozen one is asked freely, and one that is merely as slow as the first gets a tenth more.
//!
//! No first request waits, and tokens also come with time, so nobody is given up for want of one.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Tokens are counted in the time that brings them back. This brings one.
const TOKEN: Duration = Duration::from_secs(1);
const MOST_TOKENS: u32 = 10;
/// So many requests earn one token.
const REQUESTS_A_TOKEN: u32 = 10;

tokio::task_local! {
    static IS_EXTRA: bool;
}

/// Has the requests that `work` makes count as extra, if `is_extra` or if its caller's do.
pub fn extra<F: Future>(is_extra: bool, work: F) -> impl Future<Output = F::Output> {
    IS_EXTRA.scope(is_extra || is_in_extra(), work)
}

fn is_in_extra() -> bool {
    IS_EXTRA.try_with(|&is_extra| is_extra).unwrap_or(false)
}

/// One caller's tokens for each of its targets.
pub struct Budget<T> {
    /// When each target will have all of its tokens again. One that has them needs no entry.
    full_at: Mutex<BTreeMap<T, Instant>>,
    earned: Notify,
}

impl<T> Default for Budget<T> {
    fn default() -> Self {
        Self { full_at: Mutex::default(), earned: Notify::new() }
    }
}

impl<T: Ord + Clone> Budget<T> {
    /// Makes a `request` of the `target`, after waiting for a token if it is extra.
    pub async fn request<R>(
        &self,
        target: &T,
        request: impl Future<Output = R>,
        came_to_nothing: impl FnOnce(&R) -> bool,
    ) -> R {
        let is_extra = is_in_extra();
        if is_extra {
            self.take(target).await;
        }
        let outcome = request.await;
        if !came_to_nothing(&outcome) {
            self.earn(target, TOKEN / REQUESTS_A_TOKEN + TOKEN * u32::from(is_extra));
        }
        outcome
    }

    async fn take(&self, target: &T) {
        // This is created before the tokens are counted, so that none is earned unnoticed in between.
        while let earned = self.earned.notified()
            && let Err(next_at) = self.try_take(target)
        {
            let _ = timeout_at(next_at, earned).await;
        }
    }

    /// If there is no token, says when time will bring one.
    fn try_take(&self, target: &T) -> Result<(), Instant> {
        let now = Instant::now();
        let mut full_at = self.full_at.lock();
        full_at.retain(|_, at| *at > now);
        let full_at = full_at.entry(target.clone()).or_insert(now);
        let wait = (*full_at - now).saturating_sub(TOKEN * (MOST_TOKENS - 1));
        if !wait.is_zero() {
            return Err(now + wait);
        }
        *full_at += TOKEN;
        Ok(())
    }

    fn earn(&self, target: &T, time: Duration) {
        if let Some(full_at) = self.full_at.lock().get_mut(target) {
            *full_at -= time.min(*full_at - Instant::now());
            self.earned.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::StreamExt;
    use tokio::time::sleep;

    use super::*;
    use crate::holders::first_answer;

    const QUESTIONS: u32 = 10_000;
    const HEAD_START: Duration = Duration::from_millis(500);

    /// Puts the questions to two holders who take these times, 200 at once. Returns how many the second got, and the seconds in all.
    async fn ask_all(times: [Duration; 2]) -> (u32, u32) {
        let began = Instant::now();
        let budget = Budget::default();
        let hedges = Cell::new(0);
        let ask = async |holder: usize| {
            let request = async {
                hedges.set(hedges.get() + holder as u32);
                sleep(times[holder]).await;
                Ok::<_, ()>(())
            };
            budget.request(&holder, request, Result::is_err).await
        };
        // Each holder is the first for some other data.
        let question = async |_| {
            let other = budget.request(&1, async {}, |()| false);
            tokio::join!(other, first_answer(2, ask, |_| sleep(HEAD_START), |()| false)).1.unwrap();
        };
        futures::stream::iter(0..QUESTIONS).for_each_concurrent(200, question).await;
        (hedges.get(), began.elapsed().as_secs() as u32)
    }

    #[tokio::test(start_paused = true)]
    async fn holders_that_are_all_slow_get_a_tenth_more_requests() {
        let (hedges, seconds) = ask_all([10 * HEAD_START; 2]).await;
        assert!(hedges <= QUESTIONS / REQUESTS_A_TOKEN + MOST_TOKENS + seconds, "{hedges} in {seconds} s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_that_stands_in_for_a_frozen_one_is_asked_as_fast_as_it_answers() {
        let (hedges, seconds) = ask_all([Duration::from_secs(1_000_000), Duration::from_millis(10)]).await;
        assert_eq!(hedges, QUESTIONS);
        assert!(seconds < 30, "{seconds} s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_target_that_has_used_up_its_tokens_is_still_asked() {
        let budget = Budget::default();
        let began = Instant::now();
        for _ in 0..MOST_TOKENS + 5 {
            extra(true, budget.request(&"silent", async {}, |()| true)).await;
        }
        budget.request(&"silent", async {}, |()| true).await;
        extra(true, budget.request(&"another", async {}, |()| true)).await;
        assert_eq!(began.elapsed(), 5 * TOKEN);
    }
}
