//! The threads that poll futures which compute between their awaits.
//!
//! A future has a thread only while it is polled, so one that waits at a barrier or for a disk has none. A thread is
//! started when a future is ready and all the others are busy, up to a fixed number. Beyond that, futures take turns.
//! No poll may therefore block until another future has been polled. The one exception is the wait for
//! [spare memory](spare), during which every future that is ready has a thread. The number is also [raised](Drivers::extra)
//! while [mounts](crate::mounts) or the node's own disk hang.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_task::{Runnable, ScheduleInfo, WithInfo};
use parking_lot::Mutex;

use crate::memory::spare;
use crate::progress::{Progress, Wait};
use crate::sleepers::Sleepers;

/// A thread that has been idle for so long ends.
const IDLE_LIFE: Duration = Duration::from_secs(10);

pub struct Drivers {
    most_threads: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each counts as computing from when it is ready until its poll ends.
    ready: VecDeque<(Runnable, Wait)>,
    sleepers: Sleepers,
    threads: usize,
    /// How many [`ExtraThread`]s there are.
    extra: usize,
}

/// Leave for one thread beyond the fixed number. Once this is dropped, the next thread that finds no work ends.
pub struct ExtraThread(Arc<Drivers>);

impl Drop for ExtraThread {
    fn drop(&mut self) {
        self.0.state.lock().extra -= 1;
    }
}

impl Drivers {
    pub fn new(most_threads: usize) -> Arc<Self> {
        Arc::new(Self { most_threads, state: Mutex::default() })
    }

    /// Polls a future until it ends. A panic ends only that future.
    pub fn spawn(self: &Arc<Self>, progress: Progress, future: impl Future<Output = ()> + Send + 'static) {
        let drivers = self.clone();
        let schedule = move |runnable, info: ScheduleInfo| {
            drivers.schedule(runnable, progress.computing(), info.woken_while_running)
        };
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(|()| future, WithInfo(schedule));
        task.detach();
        runnable.schedule();
    }

    fn schedule(self: &Arc<Self>, runnable: Runnable, computing: Wait, has_just_run: bool) {
        let mut state = self.state.lock();
        state.ready.push_back((runnable, computing));
        if has_just_run {
            // This is the thread that ran it, which is free now.
            return;
        }
        if let Some(thread) = state.sleepers.take() {
            drop(state);
            thread.unpark();
        } else if state.threads < self.most_threads + state.extra || spare::is_awaited() {
            self.add_thread(&mut state);
        }
    }

    /// Allows one more thread, for a poll that may never return.
    pub fn extra(self: &Arc<Self>) -> ExtraThread {
        let mut state = self.state.lock();
        state.extra += 1;
        if !state.ready.is_empty() && state.threads < self.most_threads + state.extra {
            self.add_thread(&mut state);
        }
        ExtraThread(self.clone())
    }

    /// Starts a thread for each future that is waiting for its turn.
    pub fn poll_all_now(self: &Arc<Self>) {
        let mut state = self.state.lock();
        (0..state.ready.len()).for_each(|_| self.add_thread(&mut state));
    }

    fn add_thread(self: &Arc<Self>, state: &mut State) {
        let drivers = self.clone();
        match std::thread::Builder::new().name("driver".into()).spawn(move || drivers.serve()) {
            Ok(_) => state.threads += 1,
            // If the host has run out of threads, the future waits for one of ours.
            Err(error) => assert!(state.threads > 0, "a thread cannot be started: {error}"),
        }
    }

    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            if let Some((runnable, computing)) = state.ready.pop_front() {
                parking_lot::MutexGuard::unlocked(&mut state, || {
                    runnable.run();
                    drop(computing);
                });
            } else if state.threads > self.most_threads + state.extra
                || !Sleepers::sleep(&mut state, |state| &mut state.sleepers, 0, Some(IDLE_LIFE))
            {
                state.threads -= 1;
                return;
            }
        }
    }
}
