//! Counts that only work raises, by which a waiter tells slow work from stuck work.
//!
//! Each request, run and repair has a [`Progress`], and runs in its [scope](Progress::scope). [`Workers`](crate::Workers) carry
//! the scope to their threads. A *step* is a second of computing, or whatever is [raised](raise): a disk call that returns, or
//! bytes that move. No timer may raise one. Work that waits for other work of its process [follows](follow) that, and shares its steps.
//!
//! A wait for something outside says what it [awaits](awaiting), and is left to whoever judges that. So work is judged only
//! on the node where it runs, by a [`Watch`], and no slow link can make it look stuck.

mod queue;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::queue::Queue;
pub use self::watch::{PATIENCE, Stalled, Standstill, TICK, Watch};

/// Computing for so long is a step. The polls of a loop that only sleeps take days to add up to it.
const COMPUTING_STEP: Duration = Duration::from_secs(1);

/// Puts all steps in one order. A follower takes over the latest, so no step can echo round a circle of followers.
static LAST_STEP: AtomicU64 = AtomicU64::new(0);

tokio::task_local! {
    static CURRENT: Progress;
}

/// What work may rightly wait for, since something else judges it. The likelier causes of a standstill come first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Awaited {
    /// The node's own, which its watchdog judges.
    Disk,
    /// A mount or a bucket, whose silence the leader is told of.
    Mount(String),
    /// The node at this address. It watches its handler, and the connection finds it if it falls silent.
    Peer(String),
    /// Something that is held by other work on this node, which is watched or is being stopped.
    OtherWork,
    /// An order from the leader.
    Leader,
    /// The other members of a run. The leader finds out if all of them say so.
    Members,
}

impl std::fmt::Display for Awaited {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Disk => f.write_str("its disk"),
            Self::Mount(name) => f.write_str(name),
            Self::Peer(address) => write!(f, "the node at {address}"),
            Self::OtherWork => f.write_str("other work on that node"),
            Self::Leader => f.write_str("the leader"),
            Self::Members => f.write_str("messages from other nodes"),
        }
    }
}

/// How far one request or run has come. Only a change means anything. Clones are the same count.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    count: u64,
    /// The latest step that has been counted.
    step: u64,
    /// How many threads compute for it, less those that are blocked. It is negative if a fork's helper is, and its caller too.
    computing: i32,
    /// If that is above zero, until when their time has been added up.
    timed_until: Option<Instant>,
    /// What they have computed since that last made a step.
    computed: Duration,
    waits: BTreeMap<u64, Object>,
    waits_begun: u64,
    is_watched: bool,
}

#[derive(Clone)]
enum Object {
    Outside(Awaited),
    Work(Progress),
}

impl State {
    fn raise(&mut self) {
        self.count += 1;
        self.step = LAST_STEP.fetch_add(1, Relaxed) + 1;
    }

    fn inherit(&mut self, step: u64) {
        self.count += u64::from(step > self.step);
        self.step = self.step.max(step);
    }

    fn add_threads(&mut self, threads: i32) {
        self.computing += threads;
        if self.computing <= 0 && self.timed_until.is_none() {
            return;
        }
        let now = Instant::now();
        self.computed += self.timed_until.map_or(Duration::ZERO, |until| now - until);
        self.timed_until = (self.computing > 0).then_some(now);
        if self.computed >= COMPUTING_STEP {
            self.computed = Duration::ZERO;
            self.raise();
        }
    }
}

impl Progress {
    /// That of the work which this thread is doing, if it has any.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Runs `work`, so that its steps raise this count.
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// The same for a `call` on this thread.
    pub fn enter<T>(&self, call: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self.clone(), call)
    }

    /// The steps so far.
    pub fn count(&self) -> u64 {
        self.look().0
    }

    pub(crate) fn is_watched(&self) -> bool {
        self.0.lock().is_watched
    }

    /// The count, and the first of all that it awaits. Both take in the work that it follows.
    fn look(&self) -> (u64, Option<Awaited>) {
        let mut step = 0;
        let mut awaited = Vec::new();
        let mut seen = BTreeSet::from([Arc::as_ptr(&self.0)]);
        let mut unread = vec![self.clone()];
        while let Some(progress) = unread.pop() {
            let mut state = progress.0.lock();
            state.add_threads(0);
            step = step.max(state.step);
            for object in state.waits.values() {
                match object {
                    Object::Outside(it) => awaited.push(it.clone()),
                    Object::Work(it) if seen.insert(Arc::as_ptr(&it.0)) => unread.push(it.clone()),
                    Object::Work(_) => {}
                }
            }
        }
        let mut state = self.0.lock();
        state.inherit(step);
        (state.count, awaited.into_iter().min())
    }

    /// Shares the steps and the waits of `other`, until the result is dropped.
    pub fn follow(&self, other: &Self) -> Wait {
        self.begin(Some(Object::Work(other.clone())), 0)
    }

    /// Counts the time until the result is dropped as computing, however starved its thread may be.
    pub(crate) fn computing(&self) -> Wait {
        self.begin(None, 1)
    }

    fn begin(&self, object: Option<Object>, threads: i32) -> Wait {
        let mut state = self.0.lock();
        state.add_threads(threads);
        state.waits_begun += 1;
        let number = state.waits_begun;
        state.waits.extend(object.map(|object| (number, object)));
        Wait(Some((self.clone(), number, threads)))
    }
}

/// Lasts until it is dropped.
#[must_use]
pub struct Wait(Option<(Progress, u64, i32)>);

impl Drop for Wait {
    fn drop(&mut self) {
        let Some((progress, number, threads)) = &self.0 else { return };
        let mut state = progress.0.lock();
        state.add_threads(-threads);
        let object = state.waits.remove(number);
        // A blocked thread's call has returned.
        if *threads < 0 {
            state.raise();
        }
        drop(state);
        if let Some(Object::Work(other)) = object {
            let step = other.0.lock().step;
            progress.0.lock().inherit(step);
        }
    }
}

fn begin_here(object: Object, threads: i32) -> Wait {
    CURRENT.try_with(|progress| progress.begin(Some(object), threads)).unwrap_or(Wait(None))
}

/// Notes a step of the work that this thread is doing. Like all that follows, it does nothing outside a scope.
pub fn raise() {
    let _ = CURRENT.try_with(|progress| progress.0.lock().raise());
}

/// Says what the work is about to await.
pub fn awaiting(awaited: Awaited) -> Wait {
    begin_here(Object::Outside(awaited), 0)
}

/// The same for a call that blocks this thread. Its time is no computing, and its return is a step.
pub fn blocked_on(awaited: Awaited) -> Wait {
    begin_here(Object::Outside(awaited), -1)
}

/// As [`Progress::follow`].
pub fn follow(other: &Progress) -> Wait {
    begin_here(Object::Work(other.clone()), 0)
}

/// Awaits something that is [judged elsewhere](Awaited).
pub async fn wait_for<F: Future>(awaited: Awaited, wait: F) -> F::Output {
    let _wait = awaiting(awaited);
    wait.await
}

/// Keeps a `task` that is about to be spawned a part of the present work.
pub fn carry<F: Future>(task: F) -> impl Future<Output = F::Output> + use<F> {
    Progress::current().unwrap_or_default().scope(task)
}
