//! Tells a fault of an object store that may pass from a mistake, and says for how long it is waited out.

use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::Error;

/// An endpoint that has never answered is probably wrong, so it gets only so many tries and so much time.
const TRIES_AT_A_STRANGER: u32 = 3;
const PATIENCE_WITH_A_STRANGER: Duration = Duration::from_secs(10);

/// A reader waits less long than a writer: a load holds its memory meanwhile, and loses nothing that cannot be read again.
const PATIENCE_OF_A_READER: Duration = Duration::from_secs(120);

/// A request to an object store failed, and not by a known mistake. The request may have been served, or may yet be.
///
/// A process that has run out of file descriptors is treated alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Outage {
    reason: String,
    /// Whether the endpoint has ever answered this process.
    pub has_answered: bool,
    lacks_descriptors: bool,
}

impl Outage {
    /// For how long an endpoint that has answered before is waited for.
    pub const PATIENCE: Duration = Duration::from_secs(300);
    /// The pause between two tries.
    pub const PAUSE: Duration = Duration::from_secs(1);

    /// One of an endpoint that `has_answered` this request or an earlier one, if only in part, or has not.
    pub(crate) fn new(reason: String, has_answered: bool) -> Self {
        Self { reason, has_answered, lacks_descriptors: false }
    }

    /// The error of an outage at `place` that was seen from outside the call, and is waited out.
    pub fn error_at(place: &str, reason: impl ToString) -> Error {
        Error::at(place, io::Error::other(Self::new(reason.to_string(), true)))
    }

    /// The outage that caused `error`, if one did.
    pub fn behind(error: &io::Error) -> Option<Self> {
        // Other connections and files have the process's descriptors for now.
        if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) {
            return Some(Self { reason: error.to_string(), has_answered: true, lacks_descriptors: true });
        }
        error.get_ref()?.downcast_ref().cloned()
    }

    /// Repeats a `request` that changes nothing, for as long as it meets an outage that may pass. If it is for an object that
    /// `was_listed`, even by another process, the endpoint is taken to be the right one.
    pub(crate) async fn ride_out<T, F>(was_listed: bool, request: impl Fn() -> F) -> io::Result<T>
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
    pub(crate) fn try_briefly<T>(call: impl Fn() -> io::Result<T>) -> io::Result<T> {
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
        let is_outage = |error: &Error| error.outage().is_some_and(|it| it.has_answered);
        let may_wait = || self.gave_up_at.lock().is_none_or(|at| at.elapsed() >= Outage::PATIENCE);
        let outcome = repeat(self.patience, step, |error| is_outage(error) && may_wait());
        if outcome.as_ref().is_err_and(is_outage) && may_wait() {
            *self.gave_up_at.lock() = Some(Instant::now());
        }
        outcome
    }
}

/// Repeats a `survey` for as long as it fails because the process has no descriptors.
pub fn await_descriptors<T>(survey: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    repeat(PATIENCE_OF_A_READER, survey, |error| error.outage().is_some_and(|it| it.lacks_descriptors))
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
    use std::cell::Cell;

    use super::*;

    #[test]
    fn an_outage_that_one_step_has_given_up_on_is_not_waited_out_again() {
        let waits = Waits { patience: Outage::PAUSE, gave_up_at: Mutex::default() };
        let tries = Cell::new(0);
        let step = || {
            tries.set(tries.get() + 1);
            Err::<(), _>(Error::at("folder", io::Error::other(Outage::new("busy".into(), true))))
        };
        waits.wait_out(step).unwrap_err();
        tries.set(0);
        waits.wait_out(step).unwrap_err();
        assert_eq!(tries.get(), 1);
    }
}
