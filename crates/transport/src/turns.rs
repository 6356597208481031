//! Keeps work that anybody can cause from delaying the other tasks of its thread.
//!
//! A node answers handshakes on the thread that carries the supersteps' messages, and each message waits for all tasks
//! that were ready before it. So such work goes a step at a time, and the runtime looks at its sockets between steps.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::Instant;

/// A thread that is busy with other tasks still grants one step for each such time, so that members can connect to it.
const LONGEST_BETWEEN_STEPS: Duration = Duration::from_millis(1);

/// The line of those who wait to take a step. It is as long as there are callers of [`Turns::take`].
#[derive(Clone)]
pub(crate) struct Turns(mpsc::UnboundedSender<oneshot::Sender<()>>);

impl Turns {
    /// The future grants the turns, for as long as anybody can ask for one.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (turns, mut line) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        let grant = async move {
            while let Some(first) = line.recv().await {
                let began = Instant::now();
                yield_now().await;
                let overdue = began.elapsed().div_duration_f64(LONGEST_BETWEEN_STEPS) as usize;
                let others = std::iter::from_fn(|| line.try_recv().ok()).take(overdue);
                std::iter::once(first).chain(others).for_each(|waiter| _ = waiter.send(()));
            }
        };
        (Self(turns), grant)
    }

    /// Waits for a turn, and returns how many steps the thread owes for that time. It is at least one.
    pub async fn take(&self) -> usize {
        let began = Instant::now();
        let (waiter, turn) = oneshot::channel();
        let _ = self.0.send(waiter);
        let _ = turn.await;
        1 + began.elapsed().div_duration_f64(LONGEST_BETWEEN_STEPS) as usize
    }

    /// Runs `work`, with a turn for each time that it is polled. It is dropped at the first turn at which it `is_in_vain`.
    pub async fn step_through<T>(
        &self,
        work: impl Future<Output = T>,
        is_in_vain: impl Fn() -> bool,
    ) -> Option<T> {
        let mut work = pin!(work);
        loop {
            self.take().await;
            if is_in_vain() {
                return None;
            }
            match futures::poll!(&mut work) {
                Poll::Ready(outcome) => return Some(outcome),
                Poll::Pending => futures::pending!(),
            }
        }
    }
}
