//! A node's threads.
//!
//! Each load or pass has a *driver*: a future that may compute between its awaits, and so is polled by the
//! [`drivers`](crate::drivers)' threads and not by the one that serves sockets. For parallel work a driver
//! [borrows](crate::fork) helpers from one pool that all drivers share, and works beside them.
//!
//! Each kind of thread has a fixed limit, however many peers, passes and requests there are. Only
//! [mounts](crate::mounts) and disks that hang can add to them.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicUsize};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::Instant;

use crate::drivers::{Drivers, ExtraThread};
use crate::fork::{Pool, Turn};
use crate::memory::signal::{self, StopSignal};
use crate::memory::{self, OutOfMemory, Precedence, stop};
use crate::mounts::Mounts;
use crate::progress::{self, Awaited, Progress, Stalled, Watch};

/// A node polls so many more drivers at once than it has compute threads, and makes so many more blocking calls. A
/// few long ones then do not keep a short one waiting.
const SPARE_THREADS: usize = 2;

/// A node's compute threads, shared by all of its passes and loads.
#[derive(Clone)]
pub struct Workers {
    threads: usize,
    /// The threads that help a caller, which works too. Absent when there is one thread.
    pool: Option<Arc<Pool>>,
    /// Absent in a simulation.
    drivers: Option<Arc<Drivers>>,
    /// One for each blocking call that may be under way, if those are limited.
    blocking_turns: Option<Arc<Semaphore>>,
    /// One more, for [`without_queueing`](Self::without_queueing).
    reserved_turn: Option<Arc<Semaphore>>,
    /// One for each of those calls that may be [writing](Self::writing).
    writing_turns: Option<Arc<Semaphore>>,
    /// Follows every driver.
    all: Progress,
    /// Follows the drivers that belong to no request or run, such as one that makes a column for whoever needs it.
    shared: Progress,
    /// In a simulation, how many waits of requests and runs are left before the one that never ends.
    frozen_wait: Option<Arc<AtomicI64>>,
}

impl Workers {
    /// Starts `threads` compute threads.
    pub fn new(threads: usize) -> Self {
        let threads = threads.max(1);
        let pool = (threads > 1).then(|| Arc::new(Pool::new(threads - 1)));
        Self { threads, pool, drivers: Some(Drivers::new(threads + SPARE_THREADS)), ..Self::inline() }
    }

    /// The workers of a node, which also limit their [blocking](Self::blocking) calls. They belong on a runtime from
    /// [`node_runtime`](Self::node_runtime).
    pub fn of_node(threads: usize) -> Self {
        let turns = |count| Some(Arc::new(Semaphore::new(count)));
        Self {
            blocking_turns: turns(threads + SPARE_THREADS),
            reserved_turn: turns(1),
            writing_turns: turns(threads + SPARE_THREADS - 1),
            ..Self::new(threads)
        }
    }

    /// The runtime of a node with so many compute threads. One thread serves its calls. Tokio looks up hosts' names
    /// on its blocking threads, so there is one more of those than a disk that hangs can hold.
    pub fn node_runtime(threads: usize) -> tokio::runtime::Builder {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.max_blocking_threads(threads + SPARE_THREADS + 2).thread_name("disk");
        builder
    }

    /// Workers that start no thread at all: everything runs on the caller's Tokio runtime.
    pub fn inline() -> Self {
        Self {
            threads: 1,
            pool: None,
            drivers: None,
            blocking_turns: None,
            reserved_turn: None,
            writing_turns: None,
            all: Progress::default(),
            shared: Progress::default(),
            frozen_wait: None,
        }
    }

    /// As [`inline`](Self::inline), but a blocking call waits while `gate` has no permit, as it would for a disk that hangs.
    pub fn inline_behind(gate: Arc<Semaphore>) -> Self {
        Self { blocking_turns: Some(gate.clone()), reserved_turn: Some(gate), ..Self::inline() }
    }

    /// For a simulation. Each wait of a request or a run for these workers lowers the `countdown`, and the one that finds it at zero never ends.
    pub fn freezing_at(self, countdown: Arc<AtomicI64>) -> Self {
        Self { frozen_wait: Some(countdown), ..self }
    }

    async fn maybe_freeze(&self) {
        let countdown =
            self.frozen_wait.as_ref().filter(|_| Progress::current().is_some_and(|it| it.is_watched()));
        if countdown.is_some_and(|left| left.fetch_sub(1, Relaxed) == 0) {
            std::future::pending().await
        }
    }

    /// Watches some `work` that these workers do.
    pub fn watch(&self, work: &Progress) -> Watch {
        Watch::new(work.clone(), &self.shared, self.all.clone())
    }

    /// Runs a request, and drops it if it stalls. Whoever has asked shares its progress.
    pub fn watched<F: Future>(&self, work: F) -> impl Future<Output = Result<F::Output, Stalled>> + use<F> {
        self.watched_beside(self.shared.clone(), work)
    }

    fn watched_beside<F: Future>(
        &self,
        shared: Progress,
        work: F,
    ) -> impl Future<Output = Result<F::Output, Stalled>> + use<F> {
        let all = self.all.clone();
        // Each layer would hold another copy of it.
        let work = Box::pin(work);
        async move {
            let own = Progress::default();
            let _caller = progress::follow(&own);
            Watch::new(own, &shared, all).run(work).await
        }
    }

    /// As [`watched`](Self::watched), for a task that belongs to no request. All of them share its progress, since any may wait for it.
    /// It shares that of no other such task, or one that is stuck would be hidden by those that ask for it.
    pub fn watched_for_all<F: Future>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<F::Output, Stalled>> + use<F> {
        self.shared.scope(self.watched_beside(Progress::default(), work))
    }

    /// The same workers, except that forks use only the first so many threads.
    pub fn at_most(&self, threads: usize) -> Self {
        Self { threads: threads.clamp(1, self.threads), ..self.clone() }
    }

    /// The same workers, except that their blocking calls wait only for each other. They are for timing the disk, which
    /// must not be blamed for the queue in front of it.
    pub fn without_queueing(&self) -> Self {
        Self { blocking_turns: self.reserved_turn.clone(), ..self.clone() }
    }

    pub(crate) fn is_simulated(&self) -> bool {
        self.drivers.is_none()
    }

    /// A new set of turns, either for the loads that read on drivers or for the exports that make blocking calls. One thread
    /// of that kind is left to other work, whatever hangs.
    pub fn mount_turns(&self) -> Mounts {
        Mounts::new(self.threads + SPARE_THREADS - 1, self.clone())
    }

    pub(crate) fn extra_driver(&self) -> Option<ExtraThread> {
        self.drivers.as_ref().map(Drivers::extra)
    }

    /// As many threads for drivers again, until the result is dropped. It is for when all the others may be stuck on a disk.
    pub fn relieve_drivers(&self) -> Vec<ExtraThread> {
        (0..self.threads + SPARE_THREADS).filter_map(|_| self.extra_driver()).collect()
    }

    /// How many tasks can run at once.
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Runs `work` on this thread and on free ones, up to `copies` at once, and waits for them. One run of `work`
    /// must be able to do it all, and must never wait for the network or for another run.
    /// Call it from a [driver](Self::drive), not from the thread that serves sockets.
    pub fn fork(&self, copies: usize, work: impl Fn() + Sync) {
        self.fork_in_turns(copies, |_| work());
    }

    /// As [`fork`](Self::fork), for long work that asks between its tasks whether its turn [should end](Turn::should_end).
    /// A helper that has left may come back, so there can be more runs than `copies`, though never at once.
    pub fn fork_in_turns(&self, copies: usize, work: impl Fn(&Turn) + Sync) {
        stop::safe_point();
        match (&self.pool, copies.min(self.threads)) {
            (Some(pool), copies @ 2..) => pool.run(copies - 1, self.threads - 1, &work),
            _ => work(&Turn::default()),
        }
    }

    /// Calls `task(0)` to `task(count - 1)` in parallel, handing them out in order.
    pub fn for_each(&self, count: usize, task: impl Fn(usize) + Sync) {
        let next = AtomicUsize::new(0);
        self.fork_in_turns(count, |turn| {
            while !turn.should_end()
                && let index = next.fetch_add(1, Relaxed)
                && index < count
            {
                task(index);
                stop::safe_point();
            }
        });
    }

    /// Turns each item into a result in parallel, keeping their order.
    pub fn map<T: Send, R: Send>(
        &self,
        items: impl IntoIterator<Item = T>,
        transform: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        let items: Vec<_> = items.into_iter().map(|item| Mutex::new(Some(item))).collect();
        let results: Vec<_> = items.iter().map(|_| Mutex::new(None)).collect();
        self.for_each(items.len(), |index| {
            let item = items[index].lock().take();
            *results[index].lock() = item.map(&transform);
        });
        results.into_iter().map(|result| result.into_inner().expect("every task ran")).collect()
    }

    /// Runs a future that computes between its awaits, on another thread so that it cannot delay heartbeats.
    /// Dropping the returned future stops it at its next await.
    ///
    /// If the caller runs [within the budget](Self::drive_within_budget), so does the future, and both stop together.
    pub async fn drive<T: Send + 'static>(&self, driver: impl Future<Output = T> + Send + 'static) -> T {
        self.on_driver_thread(signal::signal(), driver).await.unwrap_or_else(|error| stop::raise(error))
    }

    /// As [`drive`](Self::drive), but if the process reaches its [memory limit](memory::set_limit), the future is
    /// dropped at its next safe point, with all that it holds.
    ///
    /// The error is returned at once, while the future is still being dropped. The caller can thus report the cause
    /// before other nodes notice that its exchanges have closed, and report that instead.
    pub async fn drive_within_budget<T: Send + 'static>(
        &self,
        driver: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, OutOfMemory> {
        self.drive_until_stopped(StopSignal::default(), driver).await
    }

    /// As [`drive_within_budget`](Self::drive_within_budget), for work that has been promised no memory. If work of a higher
    /// precedence finds no room, this is stopped first, and the other only if that does not help.
    pub async fn drive_in_spare_memory<T: Send + 'static>(
        &self,
        precedence: Precedence,
        driver: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, OutOfMemory> {
        let signal = StopSignal::default();
        if precedence < Precedence::Promised && !self.is_simulated() {
            memory::spare::admit(&signal, precedence)?;
        }
        let outcome = self.drive_until_stopped(signal, driver).await;
        // Its memory is freed by its next poll, and every thread may be waiting for that.
        if let (Err(_), Some(drivers)) = (&outcome, &self.drivers)
            && memory::spare::is_awaited()
        {
            drivers.poll_all_now();
        }
        outcome
    }

    async fn drive_until_stopped<T: Send + 'static>(
        &self,
        signal: StopSignal,
        driver: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, OutOfMemory> {
        let mut stopped = signal.stop.subscribe();
        tokio::select! {
            biased;
            outcome = self.on_driver_thread(Some(signal.clone()), driver) => outcome,
            Ok(error) = stopped.wait_for(Option::is_some) => Err(error.expect("it was waited for")),
        }
    }

    async fn on_driver_thread<T: Send + 'static>(
        &self,
        signal: Option<StopSignal>,
        driver: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, OutOfMemory> {
        self.maybe_freeze().await;
        let caller = Progress::current();
        let progress = caller.clone().unwrap_or_default();
        let _followers =
            (self.all.follow(&progress), caller.is_none().then(|| self.shared.follow(&progress)));
        let Some(drivers) = &self.drivers else { return Ok(progress.scope(taking_time(driver)).await) };
        let (mut done, result) = oneshot::channel();
        let runtime = tokio::runtime::Handle::current();
        drivers.spawn(progress.clone(), async move {
            // The future is gone, with all that it held, before its outcome is sent.
            let mut driver = Some(Box::pin(driver));
            let outcome = poll_fn(|context| {
                let _entered = runtime.enter();
                let poll = || {
                    let mut future = driver.take().expect("it has not ended");
                    if done.poll_closed(context).is_ready() {
                        return Poll::Ready(None);
                    }
                    stop::safe_point();
                    let poll = future.as_mut().poll(context);
                    driver = poll.is_pending().then_some(future);
                    poll.map(Some)
                };
                match progress.enter(|| stop::catching(signal.clone(), poll)) {
                    Ok(poll) => poll.map(|value| value.map(Ok)),
                    Err(error) => Poll::Ready(Some(Err(error))),
                }
            });
            if let Some(outcome) = outcome.await {
                let _ = done.send(outcome);
            }
        });
        result.await.expect("a driver does not panic")
    }

    /// The memory of the process. A simulated one has none, since that of the real one differs from run to run.
    pub fn memory_usage(&self) -> memory::Usage {
        if self.is_simulated() { memory::Usage::default() } else { memory::usage() }
    }

    /// Gives the heap's free pages back to the operating system. Call it when much has just been freed:
    /// [`Pages`](crate::Pages) and other large arrays cannot reuse them, so the two would add up.
    pub fn release_memory(&self) {
        if !self.is_simulated() {
            memory::trim();
        }
    }

    /// As [`release_memory`](Self::release_memory), for a caller that may have freed little.
    pub fn release_memory_if_much(&self) {
        if !self.is_simulated() {
            memory::trim_if_worthwhile();
        }
    }

    /// Gives back the pages of the large arrays that were freed at least so long ago, and that no new array has wanted.
    pub async fn release_freed(&self, age: std::time::Duration) {
        if !self.is_simulated() && memory::freed::bytes() > 0 {
            self.blocking(move || memory::freed::release_older(age)).await;
        }
    }

    /// Runs a call that blocks on a disk.
    pub async fn blocking<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        if self.is_simulated() {
            self.maybe_freeze().await;
            let Some(gate) = self.blocking_turns.clone().filter(|gate| gate.available_permits() == 0) else {
                return call();
            };
            // Like a real call, it is made even if its caller has gone by then.
            let behind_gate = async move {
                drop(gate.acquire().await);
                call()
            };
            return progress::wait_for(Awaited::Disk, outcome_of(tokio::spawn(behind_gate))).await;
        }
        let progress = Progress::current().unwrap_or_default();
        // Its thread may be one that the disk holds.
        let queueing = progress::awaiting(Awaited::Disk);
        let call = move || {
            let _computing = progress.computing();
            drop(queueing);
            // Such a call is never refused, but on a node that runs nothing it is what sheds the caches.
            memory::shed_if_short();
            progress.enter(call)
        };
        let Some(turns) = self.blocking_turns.clone() else { return outcome_of(spawn_blocking(call)).await };
        // The turn is awaited in a task of its own, or a caller that is busy elsewhere could sit on one.
        let in_turn = async move {
            let _turn = turns.acquire().await;
            outcome_of(spawn_blocking(call)).await
        };
        outcome_of(tokio::spawn(in_turn)).await
    }

    /// As [`blocking`](Self::blocking), on a driver's thread. The caller must have added one until the call returns.
    pub(crate) async fn blocking_a_driver<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // In a task of its own it is no part of the caller's work, which can then be stopped without it.
        let workers = self.clone();
        outcome_of(tokio::spawn(progress::carry(async move { workers.drive(async { call() }).await }))).await
    }

    /// As [`blocking`](Self::blocking), for a call that may write to the disk. Such calls leave one thread to the others,
    /// so that a disk whose writes hang can still be read.
    pub async fn writing<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(turns) = self.writing_turns.clone() else { return self.blocking(call).await };
        let workers = self.clone();
        let in_turn = async move {
            let _turn = progress::wait_for(Awaited::Disk, turns.acquire()).await;
            workers.blocking(call).await
        };
        outcome_of(tokio::spawn(progress::carry(in_turn))).await
    }

    /// Drops a file, which may wait for its disk, without holding up the caller's runtime.
    pub fn close<T: Send + 'static>(&self, file: T) {
        if let (false, Ok(runtime)) = (self.is_simulated(), tokio::runtime::Handle::try_current()) {
            let workers = self.clone();
            runtime.spawn(async move { workers.writing(move || drop(file)).await });
        }
    }
}

/// A task is cancelled only when the process is about to exit, and its caller then has nothing more to do.
async fn outcome_of<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Err(error) if error.is_cancelled() => std::future::pending().await,
        outcome => outcome.expect("a blocking call does not panic"),
    }
}

/// A paused clock moves only when every task waits, so a driver that never does would stop it. After many polls at one
/// instant, this charges a millisecond for each.
async fn taking_time<T>(driver: impl Future<Output = T>) -> T {
    const POLLS: u32 = 64;
    let mut driver = pin!(driver);
    loop {
        let mut since = Instant::now();
        let mut polls = 0;
        let turn = poll_fn(|context| {
            polls = if since == Instant::now() { polls + 1 } else { 0 };
            since = Instant::now();
            if polls == POLLS { Poll::Ready(None) } else { driver.as_mut().poll(context).map(Some) }
        });
        match turn.await {
            Some(value) => return value,
            None => tokio::time::sleep(POLLS * Duration::from_millis(1)).await,
        }
        progress::raise();
    }
}
