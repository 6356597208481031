//! The jobs that are in no pass and have not ended, with one queue for each user.

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::{BatchId, JobId};
use phantom_format::jobs::Job;
use phantom_protocol::RunId;

use crate::tables::records::{JobRecord, Options};

/// How far into each user's queue to look, so that a decision does not slow down as the queues grow.
const HORIZON: usize = 1024;

/// A job's user. Jobs that name none share one queue.
pub type User = Option<String>;

/// A job, with all that the scheduler needs to know of it.
pub struct Queued {
    pub id: JobId,
    pub job: Job,
    /// Equal for jobs that ask the same, and cheaper to compare than they are.
    pub question: u64,
    pub snapshot: RunId,
    pub batch: BatchId,
    pub options: Options,
}

#[derive(Default)]
pub struct Queue {
    by_user: BTreeMap<User, UserQueue>,
    turns: u64,
}

#[derive(Default)]
pub struct UserQueue {
    jobs: BTreeMap<JobId, Queued>,
    /// When the user last had the first job of a pass, counted in turns.
    last_turn: u64,
}

impl UserQueue {
    /// The jobs that the scheduler looks at, oldest first.
    pub fn front(&self) -> impl Iterator<Item = &Queued> {
        self.jobs.values().take(HORIZON)
    }
}

impl Queue {
    pub fn push(&mut self, record: &JobRecord, options: Options, job: Job) {
        let JobRecord { id, snapshot, batch, .. } = *record;
        let queued = Queued { id, job, question: record.line.question, snapshot, batch, options };
        self.by_user.entry(record.line.user.clone()).or_default().jobs.insert(id, queued);
    }

    pub fn get(&self, record: &JobRecord) -> Option<&Queued> {
        self.by_user.get(&record.line.user)?.jobs.get(&record.id)
    }

    pub fn remove(&mut self, record: &JobRecord) -> Option<Queued> {
        self.by_user.get_mut(&record.line.user)?.jobs.remove(&record.id)
    }

    /// The users who have jobs queued, in turn: those who are not `busy` first, and then whoever has waited longest.
    pub fn in_turn(&self, busy: &BTreeSet<&User>) -> Vec<(&User, &UserQueue)> {
        let mut users: Vec<_> = self.by_user.iter().filter(|(_, queue)| !queue.jobs.is_empty()).collect();
        users.sort_by_cached_key(|(user, queue)| {
            (busy.contains(user), queue.last_turn, queue.jobs.keys().next())
        });
        users
    }

    /// Sends a user to the back.
    pub fn take_turn(&mut self, user: &User) {
        self.turns += 1;
        self.by_user.entry(user.clone()).or_default().last_turn = self.turns;
    }
}
