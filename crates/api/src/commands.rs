//! What a request says of its command, so that this takes effect at most once however its tries are lost or delayed.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use crate::{ErrorKind, JobId};

/// The header that has the same value on every try of one command.
pub const COMMAND_HEADER: &str = "idempotency-key";
/// The header in which a leader's `/readyz` gives the present [`Moment`], and in which a try hands that back.
pub const MOMENT_HEADER: &str = "phantom-moment";
/// The header for [`Timing::in_doubt_since`].
pub const DOUBT_HEADER: &str = "phantom-in-doubt-since";
/// The header that has a random name for one try of any request.
pub const TRY_HEADER: &str = "phantom-try";
/// The header in which a request to `/readyz` asks after a try by its name. The answer has it too if that try is making progress.
pub const AT_WORK_HEADER: &str = "phantom-at-work";
/// An answer has this header while its port is short of places, and a client had better keep only one connection to it.
pub const CROWDED_HEADER: &str = "phantom-crowded";

/// Something that a client asks for once, though it may have to send the request several times.
#[derive(Clone, Debug)]
pub struct Command {
    /// A user's name, or nothing for the operator.
    pub caller: String,
    /// What tells it from the caller's other commands.
    pub key: String,
    /// A try without it counts as a new command once the outcome of the others has been forgotten.
    pub timing: Option<Timing>,
}

/// What a command is aimed at.
pub enum Target {
    /// The job with this id.
    Job(JobId),
    /// The load whose request has this key, and this name for its snapshot.
    Load(String, String),
    /// The export whose request has this key.
    Export(String),
}

/// When the tries of a command were sent.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// What the leader said just before this one.
    pub sent_at: Moment,
    /// No try can have decided the command before this.
    pub in_doubt_since: Moment,
}

/// A reading of a leader's own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    /// Names one leader's term. No other has this number, even after a catalogue has been restored.
    pub term: u64,
    /// For how many milliseconds the cluster has had a leader. A new one goes on from the last figure that was committed.
    pub uptime: u64,
}

impl Moment {
    /// The moment from which a command is in doubt, once a `later` try is unanswered too.
    pub fn covering(self, later: Self) -> Self {
        Self { uptime: self.uptime.min(later.uptime), ..self }
    }
}

/// What a client keeps between the tries of one command, to work out their [`Timing`].
///
/// Its methods take a reading of the client's own `clock`, which may run fast but must not stand still.
#[derive(Clone, Copy, Debug, Default)]
pub struct Doubt {
    /// No try can have decided the command before this moment, nor before this reading. With none, no try can have at all.
    since: Option<(Moment, Duration)>,
}

impl Doubt {
    /// The moment since which the command is in doubt, for a try that quotes the leader's present one.
    ///
    /// An earlier try may have met a leader on a blank or old catalogue, whose uptime was far behind the cluster's. But uptime
    /// never gains on real time, so no receipt is older by it than the doubt is by the clock.
    pub fn since(&self, now: Moment, clock: Duration) -> Option<Moment> {
        let (moment, reading) = self.since?;
        // This allows for clocks that run at different rates.
        let longest = 2 * clock.saturating_sub(reading) + Duration::from_secs(1);
        let earliest = now.uptime.saturating_sub(longest.as_millis() as u64);
        Some(Moment { uptime: moment.uptime.max(earliest), ..moment })
    }

    /// Takes in a try that quoted the moment `sent_at`, given the clock from before it was sent and how it `failed`, if it did.
    pub fn note(&mut self, sent_at: Moment, clock: Duration, failed: Option<ErrorKind>) {
        self.since = match (failed, self.since) {
            (Some(ErrorKind::Busy), since) => since,
            (Some(_), Some((moment, reading))) => Some((moment.covering(sent_at), reading)),
            // After an answer, only a load or an export that has not ended is asked for again.
            (None, _) | (Some(_), None) => Some((sent_at, clock)),
        };
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.term, self.uptime)
    }
}

impl FromStr for Moment {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (term, uptime) = text.split_once('-').unwrap_or((text, ""));
        Ok(Self { term: term.parse()?, uptime: uptime.parse()? })
    }
}
