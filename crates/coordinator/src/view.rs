//! A read-only view of all the state, for the scheduler and for answering clients.

use std::collections::BTreeSet;

use phantom_algorithms::Registry;
use phantom_api::{BatchId, JobId};
use phantom_format::jobs::Job;
use phantom_protocol::RunId;

use crate::context::Context;
use crate::membership::Membership;
use crate::replication::Replication;
use crate::runs::{Attempt, Runs, Work};
use crate::tables::{MOST_PIECES, Tables, Ticket};
use crate::work::{Exports, Load, Loads, Pass, Passes};

/// Each piece of a job carries the job's whole text, in its orders and in its pass's record. A long job has so few pieces
/// that they carry this much in all.
const MOST_BYTES_IN_PIECES: usize = 16 << 20;

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub algorithms: Registry,
    pub cx: &'a Context,
    pub tables: &'a Tables,
    pub members: &'a Membership,
    pub replication: &'a Replication,
    pub loads: &'a Loads,
    pub passes: &'a Passes,
    pub exports: &'a Exports,
    pub runs: &'a Runs,
}

/// Questions that span several parts.
impl<'a> View<'a> {
    /// How the command with this ticket came out, if it has.
    pub fn outcome_of(self, ticket: Option<&Ticket>) -> Option<phantom_api::Result<String>> {
        self.tables.receipts.outcome(ticket?)
    }

    /// Refuses a try that has found no outcome, if that may only have been forgotten.
    pub fn check_is_new(self, ticket: Option<&Ticket>) -> phantom_api::Result<()> {
        ticket.map_or(Ok(()), |ticket| self.tables.receipts.check_is_new(ticket, self.cx))
    }

    /// The passes that have an attempt, each with that attempt.
    pub fn running_passes(self) -> impl Iterator<Item = (&'a Pass, &'a Attempt)> + Clone {
        self.runs.attempts().filter_map(move |attempt| Some((&self.passes[attempt.pass()?.0], attempt)))
    }

    /// Those of them that are not just storing their outputs.
    pub fn computing_passes(self) -> impl Iterator<Item = (&'a Pass, &'a Attempt)> + Clone {
        self.running_passes().filter(|(_, attempt)| attempt.is_computing())
    }

    /// The passes that were interrupted, and have no attempt.
    pub fn waiting_passes(self) -> impl Iterator<Item = &'a Pass> {
        self.passes.iter().filter(move |pass| self.runs.attempt_at(&Work::Pass(pass.record.id)).is_none())
    }

    /// The batches that run one job at a time, and have one in a pass.
    pub fn batches_with_their_one_pass(self) -> BTreeSet<BatchId> {
        let passes = self.passes.iter().filter(|pass| !pass.record.options.sharing);
        passes.flat_map(|pass| pass.jobs()).map(|job| self.tables.jobs[job].batch).collect()
    }

    pub fn attempt_at_load(self, load: &Load) -> Option<&'a Attempt> {
        self.runs.attempt_at(&Work::Load(load.key.clone()))
    }

    /// The mount that may keep an attempt at a load from ever ending. Silence before the first rows is enough, since the load
    /// loses nothing by yielding then. That holds only until it has yielded once, so one whose mount is merely slow gets through.
    /// After the first rows a long silence is enough, and likewise only once.
    pub fn mount_holding_up(self, attempt: &Attempt) -> Option<&str> {
        let Work::Load(key) = &attempt.work else { return None };
        let load = self.loads.get(key);
        let from_start =
            attempt.mount_silent_from_start().filter(|_| load.is_some_and(|load| !load.was_suspended));
        let after_rows =
            attempt.mount_silent_after_rows().filter(|_| load.is_some_and(|load| !load.has_yielded_rows));
        attempt.hung_mount().or(from_start).or(after_rows)
    }

    /// Whether both copies of some shard of a snapshot have been missing for long enough to say so.
    pub fn is_lost(self, snapshot: RunId) -> bool {
        self.replication.missing_of(snapshot).any(|object| self.replication.is_lost(object, self.members))
    }

    /// The jobs on a snapshot that have not ended.
    pub fn open_jobs_on(self, snapshot: RunId) -> Vec<JobId> {
        self.tables.jobs.open().filter(|job| job.snapshot == snapshot).map(|job| job.id).collect()
    }

    /// Into how many pieces a queued share of a job may be split. It is 1 if the job's answer is no sum over its sources.
    pub fn most_ways_to_split(self, id: JobId, job: &Job) -> u32 {
        let record = &self.tables.jobs[id];
        let pieces = record.split.as_ref().map_or(1, |split| split.pieces().len());
        let most = MOST_PIECES.min(MOST_BYTES_IN_PIECES / record.line.json().len());
        let room = (most + 1).saturating_sub(pieces) as u64;
        let numberable = u64::from(u32::MAX / job.share.count);
        self.algorithms.summed_sources(job).unwrap_or(1).min(room).min(numberable).max(1) as u32
    }
}
