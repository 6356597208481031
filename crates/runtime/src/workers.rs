//! A node's threads.
//!
//! Each load or pass has a *driver*: a thread of its own, which runs its future and so may compute between awaits.
//! For parallel work a driver borrows threads from one pool that all drivers share, and works beside them.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::fork;
use crate::memory::stop::{self, StopSignal};
use crate::memory::{self, OutOfMemory};

/// A node's compute threads, shared by all of its passes and loads.
#[derive(Clone)]
pub struct Workers {
    /// The threads that help a caller, which works too. Absent when there is one thread.
    pool: Option<Arc<rayon::ThreadPool>>,
    simulated: bool,
}

impl Workers {
    /// Starts `threads` compute threads.
    pub fn new(threads: usize) -> Self {
        let pool = (threads > 1).then(|| {
            let builder = rayon::ThreadPoolBuilder::new().num_threads(threads - 1);
            Arc::new(builder.thread_name(|i| format!("worker-{i}")).build().expect("threads can be started"))
        });
        Self { pool, simulated: false }
    }

    /// Workers that start no thread at all: everything runs on the caller's Tokio runtime.
    pub fn inline() -> Self {
        Self { pool: None, simulated: true }
    }

    pub(crate) fn is_simulated(&self) -> bool {
        self.simulated
    }

    /// How many tasks can run at once.
    pub fn threads(&self) -> usize {
        self.pool.as_ref().map_or(1, |pool| pool.current_num_threads() + 1)
    }

    /// Runs `work` on this thread and on free ones, up to `copies` at once, and waits for them. One run of `work`
    /// must be able to do it all, and must never wait for the network or for another run.
    /// Call it from a [driver](Self::drive), not from the thread that serves sockets.
    pub fn fork(&self, copies: usize, work: impl Fn() + Sync) {
        stop::safe_point();
        match &self.pool {
            Some(pool) if copies > 1 => fork::run(pool, copies.min(self.threads()) - 1, &work),
            _ => work(),
        }
    }

    /// Calls `task(0)` to `task(count - 1)` in parallel, handing them out in order.
    pub fn for_each(&self, count: usize, task: impl Fn(usize) + Sync) {
        let next = AtomicUsize::new(0);
        self.fork(count, || {
            while let index = next.fetch_add(1, Relaxed)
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

    /// Runs a future that computes between its awaits, on a thread of its own so that it cannot delay
    /// heartbeats. Dropping the returned future stops it at its next await.
    ///
    /// If the caller runs [within the budget](Self::drive_within_budget), so does the future, and both stop together.
    pub async fn drive<T: Send + 'static>(&self, driver: impl Future<Output = T> + Send + 'static) -> T {
        self.on_own_thread(stop::signal(), driver).await.unwrap_or_else(|error| stop::raise(error))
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
        let signal = StopSignal::default();
        let mut stopped = signal.subscribe();
        tokio::select! {
            biased;
            outcome = self.on_own_thread(Some(signal.clone()), driver) => outcome,
            Ok(error) = stopped.wait_for(Option::is_some) => Err(error.expect("it was waited for")),
        }
    }

    async fn on_own_thread<T: Send + 'static>(
        &self,
        signal: Option<StopSignal>,
        driver: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, OutOfMemory> {
        if self.simulated {
            return Ok(taking_time(driver).await);
        }
        let (mut done, result) = oneshot::channel();
        let runtime = tokio::runtime::Handle::current();
        let run = move || {
            let until_abandoned = async {
                tokio::select! {
                    biased;
                    () = done.closed() => None,
                    value = with_safe_points(driver) => Some(value),
                }
            };
            if let Some(outcome) = stop::catching(signal, || runtime.block_on(until_abandoned)).transpose() {
                let _ = done.send(outcome);
            }
        };
        std::thread::Builder::new().name("driver".into()).spawn(run).expect("a thread can be started");
        result.await.expect("a driver does not panic")
    }

    /// Gives the heap's free pages back to the operating system. Call it when much has just been freed:
    /// [`Pages`](crate::Pages) and other large arrays cannot reuse them, so the two would add up.
    pub fn release_memory(&self) {
        if !self.simulated {
            memory::trim();
        }
    }

    /// Runs a call that blocks on a disk.
    pub async fn blocking<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        if self.simulated {
            return call();
        }
        let call = move || {
            // Such a call is never refused, but on a node that runs nothing it is what sheds the caches.
            let _ = memory::check(0);
            call()
        };
        tokio::task::spawn_blocking(call).await.expect("a blocking call does not panic")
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
    }
}

/// Makes each poll of a future a safe point.
async fn with_safe_points<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    poll_fn(|context| {
        stop::safe_point();
        future.as_mut().poll(context)
    })
    .await
}
