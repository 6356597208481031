//! Tells a fault of S3 that may pass from a mistake, and says for how long it is waited out.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::Error;

/// An endpoint that has never answered is probably wrong, so it gets only so many tries and so much time.
const TRIES_AT_A_STRANGER: u32 = 3;
const PATIENCE_WITH_A_STRANGER: Duration = Duration::from_secs(10);

/// A reader waits less long than a writer: a load holds its memory meanwhile, and loses nothing that cannot be read again.
const PATIENCE_OF_A_READER: Duration = Duration::from_secs(120);

/// Whether the endpoint has served a listing or an upload of this process or has answered a node, and so is not a wrong one.
static IS_ENDPOINT_KNOWN: AtomicBool = AtomicBool::new(false);
/// How many requests got no answer before that.
static UNANSWERED_BY_A_STRANGER: AtomicU64 = AtomicU64::new(0);

/// A request to S3 failed, and not by a known mistake. The request may have been served, or may yet be.
///
/// A publisher that has run out of file descriptors is treated alike.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct Outage {
    /// What went wrong.
    pub reason: String,
    /// Whether the endpoint has ever answered this process, or a node that it has asked.
    pub has_answered: bool,
}

impl Outage {
    /// For how long an endpoint that has answered before is waited for.
    pub const PATIENCE: Duration = Duration::from_secs(300);
    /// The pause between two tries.
    pub const PAUSE: Duration = Duration::from_secs(1);

    /// One in which the request `was_answered` in part or with an error, or was not.
    pub fn new(reason: String, was_answered: bool) -> Self {
        let has_answered = was_answered || Self::is_endpoint_known();
        UNANSWERED_BY_A_STRANGER.fetch_add(u64::from(!has_answered), Relaxed);
        Self { reason, has_answered }
    }

    /// Whether this process waits outages out, because the endpoint is known to be no wrong one.
    pub fn is_endpoint_known() -> bool {
        IS_ENDPOINT_KNOWN.load(Relaxed)
    }

    /// Has it do so from now on.
    pub fn note_endpoint_known() {
        IS_ENDPOINT_KNOWN.store(true, Relaxed);
    }

    /// How many of this process's requests have failed with no answer while the endpoint was not known.
    pub fn unanswered_by_a_stranger() -> u64 {
        UNANSWERED_BY_A_STRANGER.load(Relaxed)
    }

    /// The outage that caused `error`, if one did.
    pub fn behind(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    /// Repeats a `request` that changes nothing, for as long as it meets an outage that may pass. If it is for an object that
    /// `was_listed`, even by another process, the endpoint is taken to be the right one.
    pub async fn ride_out<T, F>(was_listed: bool, request: impl Fn() -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let start = Instant::now();
        loop {
            let outcome = request().await;
            let outage = outcome.as_ref().err().and_then(Self::behind);
            let may_pass = outage.is_some_and(|outage| outage.has_answered || was_listed);
            if !may_pass || start.elapsed() >= PATIENCE_OF_A_READER {
                return outcome;
            }
            tokio::time::sleep(Self::PAUSE).await;
        }
    }

    /// Repeats a `call` that sends no request, for as long as an endpoint that has never answered is waited for.
    pub fn try_briefly<T>(call: impl Fn() -> io::Result<T>) -> io::Result<T> {
        repeat(PATIENCE_WITH_A_STRANGER, call, |error| Self::behind(error).is_some())
    }

    /// Repeats a `step` of a download, for as long as it meets an outage of an endpoint that has answered.
    pub fn wait_out<T>(step: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
        static WAITS: Waits = Waits { patience: Outage::PATIENCE, gave_up_at: Mutex::new(None) };
        WAITS.wait_out(step)
    }

    /// Whether to try again, after so many `tries` of which the first failed so long `ago`.
    pub fn may_pass(&self, tries: u32, ago: Duration) -> bool {
        match self.has_answered {
            true => ago < Self::PATIENCE,
            false => tries < TRIES_AT_A_STRANGER || ago < PATIENCE_WITH_A_STRANGER,
        }
    }
}

/// What the steps of one command share. It may have hundreds of folders, and must not wait out one outage for each in turn.
struct Waits {
    patience: Duration,
    /// When a step last gave up. For [`Outage::PATIENCE`] from then on, no step waits.
    gave_up_at: Mutex<Option<Instant>>,
}

impl Waits {
    fn wait_out<T>(&self, step: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
        let is_outage = |error: &Error| matches!(error, Error::Outage(_, it) if it.has_answered);
        let may_wait = || self.gave_up_at.lock().is_none_or(|at| at.elapsed() >= Outage::PATIENCE);
        let outcome = repeat(self.patience, step, |error| is_outage(error) && may_wait());
        if outcome.as_ref().is_err_and(is_outage) && may_wait() {
            *self.gave_up_at.lock() = Some(Instant::now());
        }
        outcome
    }
}

/// How often the process has had no descriptor for some input. The decoders reduce an error to its text, on several
/// threads, and a user's file can put any text there.
static WANTS_OF_DESCRIPTORS: AtomicU64 = AtomicU64::new(0);

/// Takes note of the error of opening a file or a folder of the input.
pub fn note_want(error: &io::Error) {
    if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) {
        WANTS_OF_DESCRIPTORS.fetch_add(1, Relaxed);
    }
}

/// Repeats a `survey` for as long as it fails while the process has no descriptors.
pub fn await_descriptors<T>(survey: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    let wants = Cell::new(0);
    let watched = || {
        wants.set(WANTS_OF_DESCRIPTORS.load(Relaxed));
        survey()
    };
    repeat(PATIENCE_OF_A_READER, watched, |_| WANTS_OF_DESCRIPTORS.load(Relaxed) > wants.get())
}

/// The `patience` counts from the first failure.
fn repeat<T, E>(
    patience: Duration,
    call: impl Fn() -> Result<T, E>,
    may_pass: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let mut failed_at = None;
    loop {
        match call() {
            Err(error)
                if may_pass(&error) && failed_at.get_or_insert_with(Instant::now).elapsed() < patience =>
            {
                thread::sleep(Outage::PAUSE);
            }
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_that_one_step_has_given_up_on_is_not_waited_out_again() {
        let waits = Waits { patience: Outage::PAUSE, gave_up_at: Mutex::default() };
        let tries = Cell::new(0);
        let step = || {
            tries.set(tries.get() + 1);
            Err::<(), _>(Error::Outage("folder".into(), Outage { reason: "busy".into(), has_answered: true }))
        };
        waits.wait_out(step).unwrap_err();
        tries.set(0);
        waits.wait_out(step).unwrap_err();
        assert_eq!(tries.get(), 1);
    }
}
