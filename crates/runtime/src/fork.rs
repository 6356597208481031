//! Runs a borrowed closure on the calling thread and on whichever threads of a pool are free.
//!
//! The caller waits only for helpers that have started, so it never waits for another pass's work. A helper that comes
//! late finds the closure gone. A helper with nothing to do sleeps at once, and never spins.
//!
//! Waking a thread takes microseconds, so the caller wakes only a few, and each that joins wakes a few more. Short work
//! thus disturbs few threads, and the caller of long work soon joins in.
//!
//! Forks that are open at once share the helpers evenly, as far as their work [gives way](Turn::should_end). A short
//! fork of one pass is thus helped within a task's time, however long another pass's fork lasts.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::memory::signal::{self, StopSignal};
use crate::memory::{OutOfMemory, stop};
use crate::progress::Progress;
use crate::sleepers::Sleepers;

type Work = &'static (dyn Fn(&Turn) + Sync);

/// How many helpers each thread wakes.
const FAN_OUT: usize = 4;

/// Threads that help the callers of forks. They end when this is dropped.
pub struct Pool {
    board: Arc<Mutex<Board>>,
    helpers: usize,
}

/// The forks that helpers may join, and the helpers that have none.
#[derive(Default)]
struct Board {
    open: Vec<Posting>,
    sleepers: Sleepers,
    is_closed: bool,
}

struct Posting {
    fork: Arc<Fork>,
    helpers: usize,
    most_helpers: usize,
    /// Only helpers with lower numbers may join.
    reach: usize,
    /// How many more helpers may be woken for it.
    unwoken: usize,
}

/// What the caller shares with its helpers.
struct Fork {
    /// A helper holds the read lock for as long as it runs the closure.
    work: RwLock<Option<Work>>,
    /// Whether another fork that has at least two helpers fewer wants one, and no helper is asleep.
    has_too_many: AtomicBool,
    signal: Option<StopSignal>,
    progress: Progress,
    /// Set if a helper was stopped at the memory limit, which leaves its part of the work undone.
    failure: OnceLock<OutOfMemory>,
}

/// One thread's run of a fork's work.
#[derive(Default)]
pub struct Turn<'a> {
    /// The caller has none, because it stays until all the work is done.
    has_too_many: Option<&'a AtomicBool>,
    has_given_way: Cell<bool>,
}

impl Turn<'_> {
    /// Whether this thread is wanted by another fork. If so the run must return, and leave the rest to the others.
    #[inline]
    pub fn should_end(&self) -> bool {
        // One helper goes at a time, and the board then sets the flag again if another should.
        if self.has_too_many.is_some_and(|flag| flag.load(Relaxed) && flag.swap(false, Relaxed)) {
            self.has_given_way.set(true);
        }
        self.has_given_way.get()
    }
}

/// Takes the closure back when it is dropped, once the helpers that are running it have finished.
struct Loan<'a>(&'a Pool, &'a Arc<Fork>);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.0.board.lock().close(self.1);
        *self.1.work.write() = None;
    }
}

impl Pool {
    pub fn new(helpers: usize) -> Self {
        let board = Arc::<Mutex<Board>>::default();
        for number in 0..helpers {
            let board = board.clone();
            // A helper that has panicked has left work undone, which its caller would take for done.
            let run = move || {
                catch_unwind(AssertUnwindSafe(|| help(&board, number)))
                    .unwrap_or_else(|_| std::process::abort())
            };
            std::thread::Builder::new()
                .name(format!("worker-{number}"))
                .spawn(run)
                .expect("a thread can be started");
        }
        Self { board, helpers }
    }

    /// Runs `work` here, and on up to `helpers` at once of the pool's first `reach` threads.
    pub fn run(&self, helpers: usize, reach: usize, work: &(dyn Fn(&Turn) + Sync)) {
        // SAFETY: helpers use the reference only under the read lock, and the loan takes it back under the write lock
        // before this function returns or unwinds.
        let lent = unsafe { std::mem::transmute::<&(dyn Fn(&Turn) + Sync), Work>(work) };
        let fork = Arc::new(Fork {
            work: RwLock::new(Some(lent)),
            has_too_many: AtomicBool::new(false),
            signal: signal::signal(),
            progress: Progress::current().unwrap_or_default(),
            failure: OnceLock::new(),
        });
        let loan = Loan(self, &fork);
        let mut board = self.board.lock();
        let index = board.open.len();
        let reach = if reach < self.helpers { reach } else { usize::MAX };
        board.open.push(Posting {
            fork: fork.clone(),
            helpers: 0,
            most_helpers: helpers,
            reach,
            unwoken: helpers,
        });
        wake_helpers(board, index);
        work(&Turn::default());
        drop(loan);
        if let Some(&error) = fork.failure.get() {
            stop::raise(error);
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let mut board = self.board.lock();
        board.is_closed = true;
        std::iter::from_fn(|| board.sleepers.take()).for_each(|helper| helper.unpark());
    }
}

impl Board {
    /// The fork with the fewest helpers, of those that want the helper of this number.
    fn neediest(&self, number: usize) -> Option<usize> {
        let wants = |posting: &Posting| posting.helpers < posting.most_helpers && number < posting.reach;
        let wanting = self.open.iter().enumerate().filter(|(_, posting)| wants(posting));
        wanting.min_by_key(|(_, posting)| posting.helpers).map(|(index, _)| index)
    }

    fn mark_forks_with_too_many(&self) {
        // Helpers give way only to a fork that any of them may join.
        let fewest = self
            .neediest(usize::MAX - 1)
            .filter(|_| self.sleepers.is_empty())
            .map(|index| self.open[index].helpers);
        for posting in &self.open {
            let has_too_many = fewest.is_some_and(|fewest| posting.helpers > fewest + 1);
            posting.fork.has_too_many.store(has_too_many, Relaxed);
        }
    }

    /// Lets no more helpers join a fork.
    fn close(&mut self, fork: &Arc<Fork>) {
        self.open.retain(|posting| !Arc::ptr_eq(&posting.fork, fork));
        self.mark_forks_with_too_many();
    }
}

/// Wakes the next few helpers for the fork that is posted at `index`, once the board is unlocked.
fn wake_helpers(mut board: MutexGuard<Board>, index: usize) {
    let count = board.open[index].unwoken.min(FAN_OUT);
    board.open[index].unwoken -= count;
    let reach = board.open[index].reach;
    let woken: [_; FAN_OUT] =
        std::array::from_fn(|i| if i < count { board.sleepers.take_below(reach) } else { None });
    board.mark_forks_with_too_many();
    drop(board);
    woken.into_iter().flatten().for_each(|helper| helper.unpark());
}

/// A helper's life.
fn help(shared: &Mutex<Board>, number: usize) {
    let mut board = shared.lock();
    while !board.is_closed {
        let Some(index) = board.neediest(number) else {
            Sleepers::sleep(&mut board, |board| &mut board.sleepers, number, None);
            continue;
        };
        board.open[index].helpers += 1;
        let fork = board.open[index].fork.clone();
        wake_helpers(board, index);
        let has_given_way = fork.take_turn();
        board = shared.lock();
        if !has_given_way {
            // The run has found nothing more to begin, and so would any other.
            board.close(&fork);
        } else if let Some(posting) = board.open.iter_mut().find(|posting| Arc::ptr_eq(&posting.fork, &fork))
        {
            posting.helpers -= 1;
        }
    }
}

impl Fork {
    /// Runs the closure if it is still there, and says whether the run ended only because it gave way.
    fn take_turn(&self) -> bool {
        let Some(lent) = self.work.try_read() else { return false };
        let Some(work) = *lent else { return false };
        let turn = Turn { has_too_many: Some(&self.has_too_many), has_given_way: Cell::new(false) };
        // The failure is recorded under the lock, so that the caller cannot miss it.
        if let Err(error) = stop::catching(self.signal.clone(), || self.progress.enter(|| work(&turn))) {
            self.failure.get_or_init(|| error);
        }
        turn.has_given_way.get()
    }
}
