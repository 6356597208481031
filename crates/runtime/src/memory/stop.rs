//! Stops work that has reached the limit, by unwinding its stack to the driver that started it.
//!
//! Unwinding frees all that the work holds, and no code in between has to pass an error up. It is not a panic: no
//! hook runs, and nothing is printed. Only a thread that runs under [`catching`] is ever unwound, so the threads
//! that serve sockets and disks are not.
//!
//! The same signal shows the work whether anybody still waits for it.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::{Duration, Instant};

use super::budget::{self, OutOfMemory, Reservation};
use super::signal::{SIGNAL, StopSignal, signal};
use super::{account, spare};

/// How long abandoned work may take to finish the task that it is in, so that a later attempt can go on from there.
const GRACE: Duration = Duration::from_secs(2);

thread_local! {
    /// When this thread first found that its present work is abandoned.
    static ABANDONED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Drops `token` once this thread's work has freed all its memory. The drivers that the work has started may do so
/// well after the work itself has been dropped. Work that cannot be stopped keeps nothing.
pub fn keep_until_freed(token: impl Send + 'static) {
    if let Some(signal) = signal() {
        signal.kept.lock().push(Box::new(token));
    }
}

/// Whether nobody waits for this thread's work any more, so that it will be dropped at its next await.
pub fn is_abandoned() -> bool {
    SIGNAL.with_borrow(|signal| signal.as_ref().is_some_and(|signal| signal.stop.is_closed()))
}

/// Whether this thread's work is [abandoned](is_abandoned), and has had its time to finish a task. A task that may wait
/// for long asks this often, and then fails.
pub fn is_overdue() -> bool {
    if !is_abandoned() {
        return false;
    }
    let since = ABANDONED_AT.get().unwrap_or_else(Instant::now);
    ABANDONED_AT.set(Some(since));
    since.elapsed() >= GRACE
}

/// Runs `work`. Given a signal, it ends with an error at the first safe point that finds no room.
pub fn catching<T>(signal: Option<StopSignal>, work: impl FnOnce() -> T) -> Result<T, OutOfMemory> {
    let account = account::switch_to(signal.as_ref().map(|signal| signal.account.clone()));
    let before = SIGNAL.replace(signal);
    ABANDONED_AT.set(None);
    // Stopped work is abandoned together with all its state, so nobody sees what it left half done.
    let outcome = catch_unwind(AssertUnwindSafe(work));
    SIGNAL.set(before);
    account::switch_to(account);
    outcome.map_err(|payload| *payload.downcast::<OutOfMemory>().unwrap_or_else(|panic| resume_unwind(panic)))
}

/// Stops the work on this thread, which must have a signal.
pub fn raise(error: OutOfMemory) -> ! {
    signal().expect("only stoppable work is stopped").stop.send_replace(Some(error));
    resume_unwind(Box::new(error))
}

/// Stops this thread's work if the process has reached its limit. A loop that allocates for each of many things,
/// such as the columns of a table, calls it for each.
#[inline]
pub fn safe_point() {
    reserve(0);
}

/// Runs `work`, which passes no safe point and allocates up to `bytes`, or stops this thread's work if those do not fit.
/// Unlike a [check](super::check), it keeps the room from other threads meanwhile.
pub fn with_room<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    let _room = reserve(bytes);
    work()
}

/// As [`with_room`], for a task that is to be given to another thread. The size is asked for only if this thread's work
/// can be stopped. The task itself must drop the reservation, or its memory is counted twice until this thread does.
pub async fn room_for_task(bytes: impl Future<Output = usize>) -> Option<Reservation> {
    if SIGNAL.with_borrow(Option::is_some) { reserve(bytes.await) } else { None }
}

#[cold]
fn reclaim_or_stop(bytes: usize, error: OutOfMemory) -> Reservation {
    let signal = signal().expect("only stoppable work is refused");
    spare::reclaim(&signal, bytes, error).unwrap_or_else(|error| raise(error))
}

/// Reserves room for `bytes`, or stops this thread's work. Work that cannot be stopped goes on without room.
#[inline]
pub(super) fn reserve(bytes: usize) -> Option<Reservation> {
    let is_stoppable = SIGNAL.with_borrow(Option::is_some);
    is_stoppable.then(|| budget::reserve(bytes).unwrap_or_else(|error| reclaim_or_stop(bytes, error)))
}
