//! Work that runs in memory which nobody promised it, such as a user's request for rows, or that may take more than it was
//! promised, as an export of wide rows does.
//!
//! The limit stops whatever comes to a safe point next, and that is most often a pass that is well within its grant. So
//! before promised work is stopped, all work in spare memory is, and the promised work waits to see whether that makes room.
//! If it does not, the work that is furthest beyond its promise is stopped in the same way.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::budget::{self, OutOfMemory, Reservation};
use super::signal::{self, Signal, StopSignal};

/// Stopped work may need a lock that a waiting thread holds before it can free its memory. So the wait has an end.
const PATIENCE: Duration = Duration::from_secs(2);
/// A pass may have to finish a long task first.
const PATIENCE_WITH_OVERDRAWN: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(1);

/// Which work gives way to which, the first to all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precedence {
    /// Only a client waits for it.
    ForClient,
    /// It keeps the files that it has staged, so little is lost when it is stopped.
    Export,
    /// A run on another node waits for it.
    ForRun,
    /// Its memory was promised to it.
    Promised,
}

type Work = Weak<Signal>;

static SPARE: Mutex<Spare> =
    Mutex::new(Spare { work: Vec::new(), promises: Vec::new(), waiting: Vec::new() });

struct Spare {
    work: Vec<(Work, Precedence)>,
    /// The bytes that other work was promised, where that is known.
    promises: Vec<(Work, u64)>,
    /// The refusals of the threads that are waiting for room.
    waiting: Vec<OutOfMemory>,
}

/// Lets work with this signal begin. A client's is refused while other work is waiting for room.
pub(crate) fn admit(signal: &StopSignal, precedence: Precedence) -> Result<(), OutOfMemory> {
    let mut spare = SPARE.lock();
    if let (Some(&error), Precedence::ForClient) = (spare.waiting.last(), precedence) {
        return Err(error);
    }
    spare.work.retain(|(work, _)| work.strong_count() > 0);
    spare.work.push((Arc::downgrade(signal), precedence));
    Ok(())
}

/// Has this thread's work give way to other work at the limit, whenever it holds more than so many bytes.
pub fn hold_to_promise(bytes: u64) {
    let Some(signal) = signal::signal() else { return };
    let mut spare = SPARE.lock();
    spare.promises.retain(|(work, _)| work.strong_count() > 0);
    spare.promises.push((Arc::downgrade(&signal), bytes));
}

/// Whether some thread is waiting for stopped work to free its memory.
pub(crate) fn is_awaited() -> bool {
    !SPARE.lock().waiting.is_empty()
}

/// Tries again to reserve `bytes` for the work with this signal, once all that gives way to it has been stopped,
/// and others have filled the room that they keep.
pub(super) fn reclaim(
    signal: &StopSignal,
    bytes: usize,
    error: OutOfMemory,
) -> Result<Reservation, OutOfMemory> {
    let mut spare = SPARE.lock();
    let listed = spare.work.iter().find(|(work, _)| work.as_ptr() == Arc::as_ptr(signal));
    let own = listed.map_or(Precedence::Promised, |&(_, precedence)| precedence);
    if own == Precedence::ForClient {
        return Err(error);
    }
    spare.waiting.push(error);
    drop(spare);

    let giving_way = || {
        let spare = SPARE.lock();
        let lower =
            spare.work.iter().filter(|(work, precedence)| *precedence < own && work.strong_count() > 0);
        Vec::from_iter(lower.map(|(work, _)| work.clone()))
    };
    let deadline = Instant::now() + PATIENCE;
    // Memory is counted twice from when it is touched until its reservation is dropped.
    let is_uncertain = || budget::has_reservations() && signal.stop.borrow().is_none();
    let room = loop {
        let stopped = giving_way();
        stopped.iter().filter_map(Weak::upgrade).for_each(|work| _ = work.stop.send_replace(Some(error)));
        while (stopped.iter().any(|work| work.strong_count() > 0) || is_uncertain())
            && Instant::now() < deadline
        {
            std::thread::sleep(POLL);
        }
        // Even if there was none, some may have ended since the refusal.
        let room = budget::reserve(bytes);
        // Requests that were queued behind the stopped ones may have taken their memory.
        if room.is_ok() || Instant::now() >= deadline || giving_way().is_empty() {
            break room;
        }
    };
    let room = match room {
        Err(error) if own >= Precedence::ForRun => take_from_overdrawn(signal, bytes, error),
        room => room,
    };
    SPARE.lock().waiting.pop();
    room
}

/// Stops other work that is beyond its promise, the furthest first, until there is room or it is this work's own turn.
fn take_from_overdrawn(
    signal: &StopSignal,
    bytes: usize,
    error: OutOfMemory,
) -> Result<Reservation, OutOfMemory> {
    let deadline = Instant::now() + PATIENCE_WITH_OVERDRAWN;
    let may_wait = || Instant::now() < deadline && signal.stop.borrow().is_none();
    while may_wait()
        && let Some(other) = most_overdrawn(signal, bytes).filter(|other| !Arc::ptr_eq(other, signal))
    {
        other.stop.send_replace(Some(error));
        let stopped = Arc::downgrade(&other);
        drop(other);
        loop {
            let is_gone = stopped.strong_count() == 0;
            // It may need this very thread to free the last of its memory.
            match budget::reserve(bytes) {
                Ok(room) => return Ok(room),
                Err(_) if is_gone || !may_wait() => break,
                Err(_) => std::thread::sleep(10 * POLL),
            }
        }
    }
    Err(error)
}

/// The work that would be furthest beyond its promise if the one with this signal had `bytes` more.
fn most_overdrawn(signal: &StopSignal, bytes: usize) -> Option<StopSignal> {
    let promises = SPARE.lock().promises.clone();
    let excesses = promises.into_iter().filter_map(|(work, promised)| {
        let work = work.upgrade()?;
        let wanted = if Arc::ptr_eq(&work, signal) { bytes as u64 } else { 0 };
        let excess = work.account.held().saturating_add(wanted).saturating_sub(promised);
        (excess > 0).then_some((excess, work))
    });
    excesses.max_by_key(|&(excess, _)| excess).map(|(_, work)| work)
}
