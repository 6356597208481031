//! A load's use of the mounts that its input lies in.
//!
//! A load reads on its driver's thread, so it is polled only with a turn, and there are fewer turns than drivers. No turn is
//! kept across an await. So none is held while another node is waited for, and nodes need not agree on which load is next.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::call::Call;
use super::{MountTable, Mounts, Names, SILENCE};
use crate::progress::Progress;

/// A poll that has had its turn for so long should end if that is wanted.
const SHORTEST_TURN: Duration = Duration::from_millis(20);

/// One attempt's reads. The default takes no turns, and is for input that cannot hang.
#[derive(Clone, Default)]
pub struct Reader(Option<Arc<Reading>>);

struct Reading {
    mounts: Mounts,
    runtime: Handle,
    table: MountTable,
    /// The mount of each path that has been named.
    located: Mutex<BTreeMap<String, String>>,
    /// For each table that it is reading, the mounts that it needs, and when its present turn began if it has one.
    needed: Mutex<Vec<(Arc<Names>, Option<Instant>)>>,
    holds_rows: AtomicBool,
}

impl Reader {
    /// A reader that takes its turns from a node's [`mount_turns`](crate::Workers::mount_turns).
    pub fn new(mounts: Mounts, table: MountTable) -> Self {
        let runtime = Handle::current();
        let reading = Reading {
            mounts,
            runtime,
            table,
            located: Mutex::default(),
            needed: Mutex::default(),
            holds_rows: AtomicBool::default(),
        };
        Self(Some(reading.into()))
    }

    /// Runs `work`, which may call on the mounts of these `paths` whenever it is polled. Several may run side by side, but not nested.
    pub async fn in_turns<T>(&self, paths: Vec<String>, work: impl Future<Output = T>) -> T {
        let Some(reading) = self.0.as_ref().filter(|_| !paths.is_empty()) else { return work.await };
        let as_known = paths.iter().map(|path| reading.mount_of(path)).collect();
        let locate = async { paths.iter().map(|path| reading.locate(path)).collect() };
        let located = reading.poll_in_turns(as_known, locate).await;
        reading.poll_in_turns(located, work).await
    }

    /// Makes a call on the file at `path`, from within [`in_turns`](Self::in_turns), and has it noticed if it hangs.
    pub fn call<T>(&self, path: &str, call: impl FnOnce() -> T) -> T {
        let _call = self.0.as_ref().map(|reading| Call::begin(&reading.mounts, reading.mount_of(path)));
        call()
    }

    /// Drops something that has the file at `path` open. Closing it is a call on its mount too, so that waits for a turn
    /// elsewhere, and any thread may ask for it.
    pub fn close(&self, path: &str, open: impl Send + 'static) {
        let Some(reading) = &self.0 else { return };
        let mount = reading.mount_of(path);
        let mounts = reading.mounts.clone();
        let close = async move {
            let _turn = mounts.turn_at(&mount).await;
            let _call = Call::begin(&mounts, mount);
            drop(open);
        };
        let workers = reading.mounts.workers.clone();
        // Nobody waits for it, so it has a scope of its own.
        reading.runtime.spawn(Progress::default().scope(async move { workers.drive(close).await }));
    }

    /// Whether the present poll should end soon, because other work waits for a turn at one of its mounts.
    pub fn should_give_way(&self) -> bool {
        let Some(reading) = &self.0 else { return false };
        let needed = reading.needed.lock().clone();
        needed.iter().any(|(needed, turn_began)| {
            turn_began.is_some_and(|at| at.elapsed() >= SHORTEST_TURN)
                && reading.mounts.state.lock().waiting.values().any(|names| !names.is_disjoint(needed))
        })
    }

    /// A mount that this attempt needs, and that has been silent for at least some `time`.
    pub fn obstacle(&self, time: Duration) -> Option<String> {
        let reading = self.0.as_ref()?;
        let needed = reading.needed.lock().clone();
        let state = reading.mounts.state.lock();
        state
            .silent_for(time)
            .into_iter()
            .find(|&mount| needed.iter().any(|(names, _)| names.contains(mount)))
            .cloned()
    }

    /// Notes that the attempt may hold rows from now on, which it would keep for as long as a read hangs.
    pub fn note_rows(&self) {
        if let Some(reading) = &self.0 {
            reading.holds_rows.store(true, Relaxed);
        }
    }

    /// Whether the attempt waits for a silent mount, and holds no rows yet. Other work can have its memory at once.
    pub fn is_stuck_at_start(&self) -> bool {
        let is_at_start = self.0.as_ref().is_some_and(|reading| !reading.holds_rows.load(Relaxed));
        is_at_start && self.obstacle(SILENCE).is_some()
    }
}

impl Reading {
    fn mount_of(&self, path: &str) -> String {
        self.located.lock().get(path).cloned().unwrap_or_else(|| self.table.mount_of(path))
    }

    fn locate(&self, path: &str) -> String {
        if !self.located.lock().contains_key(path) {
            let _call = Call::begin(&self.mounts, self.table.mount_of(path));
            let mount = self.table.mount_behind_links(path);
            self.located.lock().insert(path.into(), mount);
        }
        self.mount_of(path)
    }

    async fn poll_in_turns<T>(&self, names: Names, work: impl Future<Output = T>) -> T {
        let names = Arc::new(names);
        self.needed.lock().push((names.clone(), None));
        let note_turn = |began| {
            self.needed.lock().iter_mut().filter(|it| Arc::ptr_eq(&it.0, &names)).for_each(|it| it.1 = began);
        };
        let mut work = pin!(work);
        loop {
            let turn = self.mounts.turn(names.clone()).await;
            note_turn(Some(Instant::now()));
            let poll = poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await;
            note_turn(None);
            if let Poll::Ready(outcome) = poll {
                self.needed.lock().retain(|(other, _)| !Arc::ptr_eq(other, &names));
                return outcome;
            }
            drop(turn);
            // The work has this task's waker.
            let mut is_woken = false;
            poll_fn(|_| if std::mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending })
                .await;
        }
    }
}
