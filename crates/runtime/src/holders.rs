//! Asks the holders of some data until one of them answers. Clients, the leader and nodes all do that in this one way.
//!
//! A holder that is stuck cannot be told from one that is slow, and one that has failed may be back in a moment. So no question
//! is withdrawn while another is put, and a holder that has failed is asked again for as long as another keeps the caller waiting.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::Fuse;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use crate::budget::extra;

/// A holder that has failed rests for this long, and then for twice as long each time.
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(8);

/// Returns the first answer of so many `holders`, with the place of the one that gave it.
///
/// Each is asked once the one before has failed, or its `head_start` has ended. The error has each holder's latest
/// failure, in their order. A failure that `is_final`, since every holder would give it, is returned at once and alone.
pub async fn first_answer<T, E, A: Future<Output = Result<T, E>>, H: Future<Output = ()>>(
    holders: usize,
    ask: impl Fn(usize) -> A,
    head_start: impl Fn(usize) -> H,
    is_final: impl Fn(&E) -> bool,
) -> Result<(usize, T), Vec<E>> {
    let ask = &ask;
    let repeats_under_way = &AtomicUsize::new(0);
    let ask_after = |place: usize, rest: Option<Duration>, is_extra: bool| async move {
        if let Some(rest) = rest {
            sleep(rest).await;
            repeats_under_way.fetch_add(1, Relaxed);
        }
        (place, rest, extra(is_extra, async { ask(place).await }).await)
    };
    let mut questions = FuturesUnordered::new();
    let mut failures = BTreeMap::new();
    let mut unasked = 0..holders;
    let mut latest_head_start = pin!(Fuse::terminated());
    let mut is_next_due = true;
    // Only a holder that has never failed is a reason to repeat a question, or two could keep each other going for ever.
    while failures.len() < holders || repeats_under_way.load(Relaxed) > 0 {
        if std::mem::take(&mut is_next_due)
            && let Some(place) = unasked.next()
        {
            questions.push(ask_after(place, None, failures.len() < place));
            latest_head_start.set(head_start(place).fuse());
        }
        let (place, rest, outcome) = tokio::select! {
            biased;
            Some(ended) = questions.next() => ended,
            () = &mut latest_head_start => {
                is_next_due = true;
                continue;
            }
        };
        match outcome {
            Ok(answer) => return Ok((place, answer)),
            Err(failure) if is_final(&failure) => return Err(vec![failure]),
            Err(failure) => failures.insert(place, failure),
        };
        repeats_under_way.fetch_sub(usize::from(rest.is_some()), Relaxed);
        is_next_due = rest.is_none();
        if failures.len() < holders {
            questions.push(ask_after(
                place,
                Some(rest.map_or(FIRST_REST, |rest| LONGEST_REST.min(2 * rest))),
                true,
            ));
        }
    }
    Err(failures.into_values().collect())
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::time::Instant;

    use super::*;

    const HEAD_START: Duration = Duration::from_millis(500);
    const NEVER: u64 = 1_000_000;

    /// After how many seconds a holder replies, and what.
    type Reply = (u64, Result<(), &'static str>);

    /// Two holders give these replies in turn, and then repeat the last. Returns the outcome, the whole seconds that it took, and
    /// who was asked.
    async fn run(replies: [&[Reply]; 2]) -> (Result<usize, Vec<&'static str>>, u64, Vec<usize>) {
        let began = Instant::now();
        let asked = Mutex::new(Vec::new());
        let ask = |place: usize| {
            let before = asked.lock().iter().filter(|&&other| other == place).count();
            asked.lock().push(place);
            let (seconds, reply) = replies[place][before.min(replies[place].len() - 1)];
            sleep(Duration::from_secs(seconds)).map(move |()| reply)
        };
        let outcome = first_answer(2, ask, |_| sleep(HEAD_START), |&failure| failure == "refused").await;
        (outcome.map(|(place, ())| place), began.elapsed().as_secs(), asked.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn the_second_holder_is_asked_only_if_the_first_is_late_or_fails() {
        assert_eq!(run([&[(0, Ok(()))], &[]]).await, (Ok(0), 0, vec![0]));
        assert_eq!(run([&[(0, Err("down"))], &[(0, Ok(()))]]).await, (Ok(1), 0, vec![0, 1]));
        assert_eq!(run([&[(NEVER, Ok(()))], &[(0, Ok(()))]]).await, (Ok(1), 0, vec![0, 1]));
        assert_eq!(run([&[(60, Ok(()))], &[(NEVER, Ok(()))]]).await, (Ok(0), 60, vec![0, 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_that_restarts_is_asked_again_while_the_other_is_stuck() {
        let restarts = &[(0, Err("down")), (0, Err("down")), (0, Ok(()))];
        let stuck = &[(NEVER, Ok(()))];
        assert_eq!(run([stuck, restarts]).await, (Ok(1), 3, vec![0, 1, 1, 1]));
        assert_eq!(run([restarts, stuck]).await, (Ok(0), 3, vec![0, 1, 0, 0]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_that_is_back_and_at_work_is_not_given_up_when_the_other_fails() {
        let outcome = run([&[(30, Err("hung"))], &[(0, Err("down")), (60, Ok(()))]]).await;
        assert_eq!(outcome, (Ok(1), 61, vec![0, 1, 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_final_refusal_does_not_wait_for_a_holder_that_is_stuck() {
        assert_eq!(
            run([&[(NEVER, Ok(()))], &[(0, Err("refused"))]]).await,
            (Err(vec!["refused"]), 0, vec![0, 1])
        );
    }

    #[tokio::test(start_paused = true)]
    async fn holders_that_all_fail_do_not_keep_each_other_going() {
        assert_eq!(run([&[(0, Err("a"))], &[(0, Err("b"))]]).await, (Err(vec!["a", "b"]), 0, vec![0, 1]));
        assert_eq!(
            run([&[(20, Err("a"))], &[(30, Err("b"))]]).await,
            (Err(vec!["a", "b"]), 41, vec![0, 1, 0])
        );
    }
}
