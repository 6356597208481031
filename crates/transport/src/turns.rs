//! Keeps work that anybody can cause from delaying the other tasks of its thread.
//!
//! A node answers handshakes on the thread that carries the supersteps' messages, and each message waits for all tasks
//! that were ready before it. So such work goes a step at a time, and the runtime looks at its sockets between steps.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::Instant;

/// A thread that is busy with other tasks still grants one step for each such time, so that members can connect to it.
const LONGEST_BETWEEN_STEPS: Duration = Duration::from_millis(1);

/// Steps that a late thread owes can be taken for so many times as long as it was late.
const OWED_FOR: u32 = 4;

/// Clones are the same line.
#[derive(Clone)]
pub(crate) struct Turns {
    /// Those who wait to take a step. It is as long as there are callers of [`Turns::take`].
    line: mpsc::UnboundedSender<oneshot::Sender<()>>,
    /// The steps that the thread owed beyond those that were waited for, and until when they can be taken. To stand in line takes
    /// three of its rounds, which on a starved thread is longer than a caller waits.
    owed: Arc<Mutex<(usize, Instant)>>,
}

impl Turns {
    /// The future grants the turns, for as long as anybody can ask for one.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (sender, mut line) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        let owed = Arc::new(Mutex::new((0, Instant::now())));
        let turns = Self { line: sender, owed: owed.clone() };
        let grant = async move {
            while let Some(first) = line.recv().await {
                let began = Instant::now();
                yield_now().await;
                let round = began.elapsed();
                let mut overdue = round.div_duration_f64(LONGEST_BETWEEN_STEPS) as usize;
                let _ = first.send(());
                while overdue > 0
                    && let Ok(waiter) = line.try_recv()
                {
                    overdue -= 1;
                    let _ = waiter.send(());
                }
                *owed.lock() = (overdue, Instant::now() + round * OWED_FOR);
            }
        };
        (turns, grant)
    }

    /// Waits for a turn, and returns how many steps the thread owes for that time. It is at least one.
    pub async fn take(&self) -> usize {
        let began = Instant::now();
        if let (steps @ 1.., until) = &mut *self.owed.lock()
            && began < *until
        {
            *steps -= 1;
            return 1;
        }
        let (waiter, turn) = oneshot::channel();
        let _ = self.line.send(waiter);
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
