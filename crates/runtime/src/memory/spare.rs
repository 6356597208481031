//! Work that runs in memory which nobody promised it, such as a user's request for rows, or that may take more than it was
//! promised, as an export of wide rows does.
//!
//! The limit stops whatever comes to a safe point next, and that is most often a pass that is well within its grant. So
//! before promised work is stopped, all work in spare memory is, and the promised work waits to see whether that makes room.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::budget::{self, OutOfMemory, Reservation};
use super::stop::{Signal, StopSignal};

/// Stopped work may need a lock that a waiting thread holds before it can free its memory. So the wait has an end.
const PATIENCE: Duration = Duration::from_secs(2);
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

static SPARE: Mutex<Spare> = Mutex::new(Spare { work: Vec::new(), waiting: Vec::new() });

struct Spare {
    work: Vec<(Work, Precedence)>,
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
    SPARE.lock().waiting.pop();
    room
}
