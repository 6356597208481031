//! Supersteps whose messages have any size, whose number of tasks is not known beforehand, and which may fail.
//!
//! [`Rounds`] presents a [`Round`] to the superstep loop as a [`Traffic`]. It interrupts the loop for three things:
//! to let the [`Host`] write what the round has finished, to find out whether the round has run out of tasks, and to
//! stop at a failure or because the work has been abandoned.
//!
//! A node that fails tells the others to stop, and gives its error to the barrier in place of a value. Every node then
//! leaves that barrier with the same error.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_runtime::Workers;
use phantom_runtime::memory::is_abandoned;
use phantom_transport::Exchange;

use crate::error::{Error, Result};
use crate::fragments::{self, Arrival, Fragments};
use crate::frame::{Frame, FrameReader};
use crate::reduce::{self, Reduce, Sums};
use crate::superstep::{Driver, Superstep, Traffic};

/// One node's work in one superstep. Any thread may call any method, and none may wait for another node.
pub trait Round: Sync {
    /// What the barrier combines over all nodes.
    type Total: Reduce;

    /// Does one task's worth of sending. Returns false if there was no task to start. That may be because other
    /// threads are at work on what is left, so it is asked again until no thread finds any.
    fn produce(&self, outbox: &Outbox) -> Result<bool>;

    /// Handles one message, which may be from this node.
    fn consume(&self, from: usize, message: &mut FrameReader) -> Result<()>;

    /// This node's part of the total. It is asked for once the node has produced everything, and before the node has
    /// consumed everything.
    fn contribution(&self) -> Self::Total {
        Self::Total::default()
    }
}

/// Takes the output that rounds finish along the way. Threads may not wait, so they leave it for the driver to write.
pub trait Host: Send + Sync {
    /// Whether so much output is waiting that the threads should stop until it has been written.
    fn is_backlogged(&self) -> bool;

    /// Writes all output that is waiting.
    fn flush(&self) -> impl Future<Output = Result<()>> + Send;
}

/// The host of rounds that leave no output behind.
impl Host for () {
    fn is_backlogged(&self) -> bool {
        false
    }

    async fn flush(&self) -> Result<()> {
        Ok(())
    }
}

impl<H: Host> Host for Arc<H> {
    fn is_backlogged(&self) -> bool {
        H::is_backlogged(self)
    }

    async fn flush(&self) -> Result<()> {
        H::flush(self).await
    }
}

/// Where a task's messages go.
pub struct Outbox<'a> {
    /// Absent in rounds that a node runs alone.
    others: Option<(&'a Exchange, &'a Fragments)>,
    consume_here: &'a dyn Fn(&[u8]) -> Result<()>,
}

impl Outbox<'_> {
    /// Sends a message to a rank. One to this node is consumed before this returns, so hold no lock across it.
    pub fn send(&self, to: usize, message: &Frame) -> Result<()> {
        match self.others {
            Some((exchange, fragments)) if to != exchange.rank() => fragments.send(exchange, to, message),
            _ => (self.consume_here)(message)?,
        }
        Ok(())
    }

    /// Sends every other node a message that means nothing, and that does not wait for others to travel with.
    pub fn alert_others(&self) {
        self.others.iter().for_each(|(exchange, _)| fragments::send_alert(exchange));
    }
}

/// Runs one node's side of a series of rounds. All nodes must make the same calls in the same order, and a node that
/// gets an error from anywhere must pass it to [`abort`](Self::abort).
pub struct Rounds<H> {
    driver: Driver,
    host: H,
    /// Whether the other nodes need not be told of a failure, because they know of one or cannot be reached.
    has_ended: bool,
    workers: Workers,
    is_alone: bool,
}

impl<H: Host> Rounds<H> {
    /// Rounds over an exchange that is used for nothing else.
    pub fn new(exchange: Exchange, workers: Workers, host: H) -> Self {
        Self {
            driver: Driver::new(exchange, workers.clone()),
            host,
            has_ended: false,
            workers,
            is_alone: false,
        }
    }

    /// While `is_alone` holds, this node runs rounds as if it were rank 0 and the only one. The others see nothing of
    /// them. That is quicker for work so small that barriers would take most of its time.
    pub fn set_alone(&mut self, is_alone: bool) {
        self.is_alone = is_alone;
    }

    fn run_alone<R: Round>(&self, round: &R) -> Result<R::Total> {
        let consume_here = |message: &[u8]| round.consume(0, &mut FrameReader::new(message));
        let produce_all = |_| {
            while round.produce(&Outbox { others: None, consume_here: &consume_here })? {}
            Ok(())
        };
        // The thread that does a task looks for another afterwards, so none that it leaves behind is missed.
        self.workers.map(0..self.workers.threads(), produce_all).into_iter().collect::<Result<()>>()?;
        Ok(round.contribution())
    }

    /// Runs a round until every node has produced everything and this one has consumed its share.
    pub async fn run<R: Round>(&mut self, round: &R) -> Result<R::Total> {
        Ok(self.run_unless(round, || false).await?.expect("it is never left"))
    }

    /// The same, but it returns nothing if the round finds no task and then `should_leave` holds. The superstep stays open, and
    /// the next round goes on with it. Its messages must each fit in one batch.
    pub async fn run_unless<R: Round>(
        &mut self,
        round: &R,
        should_leave: impl Fn() -> bool,
    ) -> Result<Option<R::Total>> {
        if self.is_alone {
            return self.run_alone(round).map(Some);
        }
        let traffic = RoundTraffic::new(round);
        let host = &self.host;
        let superstep = Superstep::new(&traffic, || traffic.needs_driver() || host.is_backlogged());
        let total = loop {
            halt_if_abandoned().await;
            let contribute = || reduce::encode(Ok(round.contribution()));
            let outcome = self.driver.advance(&superstep, contribute, reduce::merge::<R::Total>).await;
            if let Some(total) = outcome.inspect_err(|_| self.has_ended = true)? {
                break total;
            }
            if let Some(error) = traffic.failure.lock().take() {
                return Err(error);
            }
            if traffic.was_told_to_stop.load(Relaxed) {
                // The barrier brings the other node's error. Without one, this round must not pass for complete.
                self.reduce(()).await?;
                return Err(Error::malformed());
            }
            if traffic.found_no_task.load(Relaxed) && should_leave() {
                return Ok(None);
            }
            traffic.end_burst();
            host.flush().await?;
            // The work can be cancelled only at an await, and a busy node might reach no other.
            tokio::task::yield_now().await;
        };
        let total = reduce::decode(&total).inspect_err(|_| self.has_ended = true)?;
        self.host.flush().await?;
        Ok(Some(total))
    }

    /// Runs a round in which `send` does each of `tasks`, and `receive` handles a message from a rank.
    pub async fn exchange<T: Reduce>(
        &mut self,
        tasks: usize,
        contribution: T,
        send: impl Fn(usize, &Outbox) -> Result<()> + Sync,
        receive: impl Fn(usize, &mut FrameReader) -> Result<()> + Sync,
    ) -> Result<T> {
        let contribution = Mutex::new(contribution);
        self.run(&FromClosures { tasks: Tasks::new(tasks), contribution, send, receive }).await
    }

    /// Combines a value over all nodes, in a round with no messages.
    pub async fn reduce<T: Reduce>(&mut self, contribution: T) -> Result<T> {
        if self.is_alone { Ok(contribution) } else { self.barrier(Ok(contribution)).await }
    }

    /// Adds up some numbers over all nodes.
    pub async fn sum<const N: usize>(&mut self, numbers: [u64; N]) -> Result<[u64; N]> {
        let Sums(sums) = self.reduce(Sums(numbers.into())).await?;
        sums.try_into().map_err(|_| Error::malformed())
    }

    /// Ends the series on all nodes, and returns the error that they agree on.
    pub async fn abort(&mut self, error: Error) -> Error {
        // Abandoned work fails for that reason alone, which the others must not take for a mistake in their input.
        halt_if_abandoned().await;
        // If this node has already arrived, its failure can only travel with the barrier after that one.
        while !self.has_ended {
            if !self.driver.has_arrived() {
                fragments::send_stop(self.driver.exchange());
            }
            if let Err(agreed) = self.barrier::<()>(Err(error.clone())).await {
                return agreed;
            }
        }
        error
    }

    /// Ends the current superstep, dropping whatever else arrives in it.
    async fn barrier<T: Reduce>(&mut self, contribution: Result<T>) -> Result<T> {
        let total = self.driver.superstep(&Discard, reduce::encode(contribution), reduce::merge::<T>).await;
        let total = total.map_err(Error::from).and_then(|total| reduce::decode(&total));
        self.has_ended = total.is_err();
        total
    }
}

/// Waits to be dropped, if nobody wants the work any more.
async fn halt_if_abandoned() {
    if is_abandoned() {
        std::future::pending().await
    }
}

/// A round as the superstep loop sees it.
struct RoundTraffic<'a, R> {
    round: &'a R,
    fragments: Fragments,
    /// Whether, during this burst, some thread did a task.
    found_a_task: AtomicBool,
    /// Whether, during this burst, some thread looked for a task in vain.
    found_no_task: AtomicBool,
    is_exhausted: AtomicBool,
    was_told_to_stop: AtomicBool,
    has_failed: AtomicBool,
    /// The first error on this node.
    failure: Mutex<Option<Error>>,
}

impl<'a, R: Round> RoundTraffic<'a, R> {
    fn new(round: &'a R) -> Self {
        Self {
            round,
            fragments: Fragments::default(),
            found_a_task: AtomicBool::new(false),
            found_no_task: AtomicBool::new(false),
            is_exhausted: AtomicBool::new(false),
            was_told_to_stop: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
            failure: Mutex::new(None),
        }
    }

    fn needs_driver(&self) -> bool {
        self.found_no_task.load(Relaxed) || self.is_doomed() || is_abandoned()
    }

    fn is_doomed(&self) -> bool {
        self.has_failed.load(Relaxed) || self.was_told_to_stop.load(Relaxed)
    }

    /// A task may leave another behind it, so finding none is final only in a burst in which no task ran.
    fn end_burst(&self) {
        let found_a_task = self.found_a_task.swap(false, Relaxed);
        let found_no_task = self.found_no_task.swap(false, Relaxed);
        if found_no_task && !found_a_task {
            self.is_exhausted.store(true, Relaxed);
        }
    }

    fn fail(&self, error: Error) {
        self.failure.lock().get_or_insert(error);
        self.has_failed.store(true, Relaxed);
    }

    fn receive(&self, from: usize, batch: &[u8]) -> Result<()> {
        match self.fragments.receive(from, batch)? {
            Arrival::Message(message) => self.round.consume(from, &mut FrameReader::new(&message))?,
            Arrival::Fragment => {}
            Arrival::Stop => self.was_told_to_stop.store(true, Relaxed),
        }
        Ok(())
    }
}

impl<R: Round> Traffic for RoundTraffic<'_, R> {
    type Scratch = ();

    /// A message's size says little of the work that it causes.
    const LARGE_BATCH: usize = 0;

    fn tasks(&self) -> usize {
        if self.is_exhausted.load(Relaxed) { 0 } else { usize::MAX }
    }

    fn heavy(&self) -> bool {
        true
    }

    fn produce(&self, _: usize, (): &mut (), exchange: &Exchange) {
        let consume_here =
            |message: &[u8]| self.round.consume(exchange.rank(), &mut FrameReader::new(message));
        let outbox = Outbox { others: Some((exchange, &self.fragments)), consume_here: &consume_here };
        match self.round.produce(&outbox) {
            Ok(true) => self.found_a_task.store(true, Relaxed),
            Ok(false) => self.found_no_task.store(true, Relaxed),
            Err(error) => self.fail(error),
        }
    }

    fn consume(&self, from: usize, batch: &[u8], (): &mut (), _: bool) {
        if !self.is_doomed()
            && let Err(error) = self.receive(from, batch)
        {
            self.fail(error);
        }
    }
}

/// Sends nothing, and drops what it receives.
struct Discard;

impl Traffic for Discard {
    type Scratch = ();

    const LARGE_BATCH: usize = usize::MAX;

    fn tasks(&self) -> usize {
        0
    }

    fn heavy(&self) -> bool {
        false
    }

    fn produce(&self, _: usize, (): &mut (), _: &Exchange) {}

    fn consume(&self, _: usize, _: &[u8], (): &mut (), _: bool) {}
}

struct FromClosures<T, S, R> {
    tasks: Tasks,
    contribution: Mutex<T>,
    send: S,
    receive: R,
}

impl<T, S, R> Round for FromClosures<T, S, R>
where
    T: Reduce,
    S: Fn(usize, &Outbox) -> Result<()> + Sync,
    R: Fn(usize, &mut FrameReader) -> Result<()> + Sync,
{
    type Total = T;

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some(task) = self.tasks.next() else { return Ok(false) };
        (self.send)(task, outbox)?;
        Ok(true)
    }

    fn consume(&self, from: usize, message: &mut FrameReader) -> Result<()> {
        (self.receive)(from, message)
    }

    fn contribution(&self) -> T {
        std::mem::take(&mut self.contribution.lock())
    }
}

/// Hands out the numbers of a round's tasks to its threads, each once.
pub struct Tasks {
    next: AtomicUsize,
    count: usize,
}

impl Tasks {
    /// The tasks from 0 to `count - 1`.
    pub fn new(count: usize) -> Self {
        Self { next: AtomicUsize::new(0), count }
    }

    /// A task that no thread has had, if any is left.
    pub fn next(&self) -> Option<usize> {
        Some(self.next.fetch_add(1, Relaxed)).filter(|&task| task < self.count)
    }

    /// How many of the tasks have been handed out, from 0 to 1.
    pub fn progress(&self) -> f64 {
        self.next.load(Relaxed).min(self.count) as f64 / self.count.max(1) as f64
    }
}
