//! How long work had waited when this leader took over, so that changes of leader do not make a wait endless.
//!
//! The catalogue says when each batch came and when each job last had a turn. Those times are by other leaders' clocks,
//! and one that is wrong only makes a claim early, or as late as if this leader counted from zero.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::JobId;

use super::ages::Waiter;
use super::decision::Candidate;
use super::queue::User;
use crate::view::View;

/// A load or an export is in no catalogue. One that is asked for so soon is taken to have waited under the last leader.
const ASKED_AGAIN_WITHIN: Duration = Duration::from_secs(10);

pub struct Inheritance {
    /// When this leader could first start work.
    since: Duration,
    /// Of the users who had open jobs then.
    users: BTreeMap<User, Served>,
}

/// When a user's jobs last got something, in milliseconds since 1970.
#[derive(Default)]
struct Served {
    any_turn: u64,
    first_turn: u64,
}

impl Inheritance {
    pub fn new(view: View) -> Self {
        let jobs = &view.tables.jobs;
        let batches = BTreeSet::from_iter(jobs.open().map(|job| job.batch));
        let mut users = BTreeMap::<User, Served>::new();
        for job in batches.into_iter().flat_map(|id| jobs.batch(id)).flat_map(|batch| jobs.of_batch(batch)) {
            let served = users.entry(job.line.user.clone()).or_default();
            let ended_at = job.end.as_ref().map(|&(at, _)| at).filter(|_| job.started_at.is_some());
            served.any_turn = served.any_turn.max(job.turn_at.max(ended_at).unwrap_or(0));
            served.first_turn = served.first_turn.max(job.started_at.unwrap_or(0));
        }
        Self { since: view.cx.now(), users }
    }

    /// How long a waiter has waited already that this leader sees for the first time.
    pub fn of(&self, view: View, waiter: &Waiter, candidate: &Candidate) -> Duration {
        let jobs = &view.tables.jobs;
        let served = |id: JobId| self.users.get(&jobs[id].line.user);
        let submitted_at = |id: JobId| jobs.batch_of(&jobs[id]).submitted_at;
        let is_first_look = view.cx.now() == self.since;
        let since = match (waiter, candidate) {
            (_, Candidate::Load(_) | Candidate::Export(_)) => {
                let is_asked_again =
                    !self.users.is_empty() && view.cx.now() < self.since + ASKED_AGAIN_WITHIN;
                return if is_asked_again { Duration::MAX } else { Duration::ZERO };
            }
            _ if !is_first_look => None,
            (Waiter::User(..), &Candidate::Job(id)) => served(id).map(|it| it.any_turn.max(submitted_at(id))),
            (_, &Candidate::Job(id)) => served(id).map(|it| it.first_turn.max(submitted_at(id))),
            (_, &Candidate::Pass(id)) => view.passes[id].jobs().filter_map(|job| jobs[job].turn_at).min(),
        };
        Duration::from_millis(since.map_or(0, |since| view.cx.timestamp().saturating_sub(since)))
    }
}
