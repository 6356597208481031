//! The jobs that are in no pass and have not ended, with one queue for each user.

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::{BatchId, JobId};
use phantom_format::jobs::{Job, Share};
use phantom_protocol::RunId;

use crate::effort::Demand;
use crate::tables::records::{BatchRecord, JobRecord, Options};
use crate::view::View;

/// How far into each user's queue to look, so that a decision does not slow down as the queues grow.
const HORIZON: usize = 1024;

/// A job is an *express* if it is at most this much work, in a batch of at most so many jobs: somebody is waiting for it.
const EXPRESS_SWEEPS: f64 = 0.25;
const EXPRESS_BATCH: u64 = 4;

/// Batches that are submitted within so many milliseconds of each other are planned as one night.
const TOGETHER: u64 = 30_000;

/// A job's user. Jobs that name none share one queue.
pub type User = Option<String>;

/// A job, or a share of its sources if it has been split.
pub type JobPieceId = (JobId, Share);

/// A piece of a job, with all that the scheduler needs to know of it.
pub struct Queued {
    pub id: JobId,
    pub job: Job,
    /// Equal for jobs that ask the same, and cheaper to compare than they are.
    pub question: u64,
    pub snapshot: RunId,
    pub batch: BatchId,
    pub options: Options,
    pub demand: Demand,
}

impl Queued {
    pub fn piece(&self) -> JobPieceId {
        (self.id, self.job.share)
    }
}

#[derive(Default)]
pub struct Queue {
    by_user: BTreeMap<User, UserQueue>,
    /// The expresses, which are in their users' queues too.
    expresses: BTreeMap<JobPieceId, User>,
    /// How many pieces each snapshot has in all the queues.
    lengths: BTreeMap<RunId, usize>,
    turns: u64,
}

#[derive(Default)]
pub struct UserQueue {
    jobs: BTreeMap<JobPieceId, Queued>,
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
    pub fn push(&mut self, record: &JobRecord, batch: &BatchRecord, job: Job, demand: Demand) {
        let JobRecord { id, snapshot, .. } = *record;
        let options = batch.options;
        let is_small_batch = batch.jobs.end.0 - batch.jobs.start.0 <= EXPRESS_BATCH;
        if is_small_batch && demand.sweeps <= EXPRESS_SWEEPS && options.required_groups().is_none() {
            self.expresses.insert((id, job.share), record.line.user.clone());
        }
        let queued =
            Queued { id, job, question: record.line.question, snapshot, batch: batch.id, options, demand };
        let jobs = &mut self.by_user.entry(record.line.user.clone()).or_default().jobs;
        if jobs.insert(queued.piece(), queued).is_none() {
            *self.lengths.entry(snapshot).or_default() += 1;
        }
    }

    /// The first of a job's queued pieces.
    pub fn get(&self, record: &JobRecord) -> Option<&Queued> {
        let pieces =
            self.by_user.get(&record.line.user)?.jobs.range((record.id, Share { index: 0, count: 0 })..);
        pieces.map(|(_, queued)| queued).next().filter(|queued| queued.id == record.id)
    }

    pub fn piece(&self, view: View, piece: JobPieceId) -> Option<&Queued> {
        self.by_user.get(&view.tables.jobs.job(piece.0).ok()?.line.user)?.jobs.get(&piece)
    }

    pub fn remove(&mut self, record: &JobRecord, share: Share) -> Option<Queued> {
        self.expresses.remove(&(record.id, share));
        let queued = self.by_user.get_mut(&record.line.user)?.jobs.remove(&(record.id, share))?;
        let length = self.lengths.get_mut(&queued.snapshot).expect("it was counted");
        *length -= 1;
        if *length == 0 {
            self.lengths.remove(&queued.snapshot);
        }
        Some(queued)
    }

    /// How many pieces wait on a snapshot, including those that the scheduler does not look at yet.
    pub fn len_on(&self, snapshot: RunId) -> usize {
        self.lengths.get(&snapshot).copied().unwrap_or(0)
    }

    /// The jobs on a snapshot that the scheduler looks at, user by user.
    pub fn on(&self, snapshot: RunId) -> impl Iterator<Item = &Queued> {
        self.by_user.values().flat_map(UserQueue::front).filter(move |queued| queued.snapshot == snapshot)
    }

    pub fn oldest_on(&self, snapshot: RunId) -> Option<&Queued> {
        let users = self.by_user.values();
        let oldest = users.filter_map(|jobs| jobs.front().find(|queued| queued.snapshot == snapshot));
        oldest.min_by_key(|queued| queued.id)
    }

    /// The oldest first.
    pub fn expresses(&self) -> impl Iterator<Item = &Queued> {
        self.expresses.iter().take(HORIZON).map(|(piece, user)| &self.by_user[user].jobs[piece])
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

/// Whether two jobs are of one batch, or of several users' batches that make one night.
pub fn came_together(view: View, one: JobId, other: JobId) -> bool {
    let [one, other] = [one, other].map(|id| &view.tables.jobs[id]);
    let submitted_at = |job| view.tables.jobs.batch_of(job).submitted_at;
    one.batch == other.batch
        || (one.line.user != other.line.user && submitted_at(one).abs_diff(submitted_at(other)) <= TOGETHER)
}
