//! Where each batch's time went: how busy the cluster was, and which group ran what when.
//!
//! This only watches, and nothing is decided by it. [`usage`] adds up the processor time that the nodes report, and
//! [`rows`] holds the attempts that have worked for a batch. Both are in memory until the batch ends, when one write
//! keeps them in its record. A leader that takes over in the middle of a batch thus knows only the rest of it.

mod rows;
mod usage;

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::{BatchId, Span, SpanState};
use phantom_protocol::RunId;

use self::usage::Usage;
use crate::runs::{Attempt, Work};
use crate::tables::records::{ActivityRecord, BatchRecord};
use crate::view::View;

/// Into how many parts a batch's time is cut at most, and the shortest part in milliseconds.
const MOST_PARTS: u64 = 120;
const SHORTEST_PART: u64 = 50;
/// A layout is shown in the timelines of so many of the batches that wait for it, the oldest first.
const MOST_BATCHES_OF_A_LAYOUT: usize = 16;

pub struct Activity {
    pub usage: Usage,
    running: BTreeMap<RunId, Watched>,
    /// The attempts that have ended, for each batch that has had one since its record was last written.
    ended: BTreeMap<BatchId, ActivityRecord>,
    /// The batches that every running attempt was for when they were last looked at, and what the nodes have sent since.
    served_alone: Vec<BatchId>,
    sent: u64,
}

/// An attempt that was running when the attempts were last looked at.
struct Watched {
    work: String,
    first_node: String,
    nodes: u32,
    started_at: u64,
    /// How many jobs of each batch it began with.
    jobs: BTreeMap<BatchId, u32>,
    /// Its supersteps, once it is complete.
    completed_in: Option<u64>,
    was_suspended: bool,
    checkpoint_bytes: u64,
}

impl Activity {
    pub fn new(now: u64) -> Self {
        let (running, ended, served_alone) = Default::default();
        Self { usage: Usage::new(now), running, ended, served_alone, sent: 0 }
    }

    pub fn note_sent(&mut self, bytes: u64) {
        self.sent += bytes;
    }

    /// Notes that an attempt has run to its end. One that vanishes without this was stopped.
    pub fn note_complete(&mut self, run: RunId, supersteps: u64) {
        if let Some(watched) = self.running.get_mut(&run) {
            watched.completed_in = Some(supersteps);
        }
    }

    pub fn note_suspension(&mut self, run: RunId) {
        self.running.entry(run).and_modify(|watched| watched.was_suspended = true);
    }

    /// Notes that a member of an attempt has stored its part of a checkpoint.
    pub fn note_saved(&mut self, run: RunId, bytes: u64) {
        self.running.entry(run).and_modify(|watched| watched.checkpoint_bytes += bytes);
    }

    /// Finds the attempts that have begun or ended since the last call.
    pub fn observe(&mut self, view: View) {
        let sent = std::mem::take(&mut self.sent);
        for batch in self.served_alone.iter().filter_map(|&id| view.tables.jobs.batch(id).ok()) {
            self.ended.entry(batch.id).or_insert_with(|| stored(batch)).bytes_sent += sent;
        }
        for (_, watched) in self.running.extract_if(.., |&run, _| view.runs.get(run).is_none()) {
            let state = if watched.completed_in.is_some() { SpanState::Complete } else { SpanState::Stopped };
            for batch in watched.jobs.keys().filter_map(|&id| view.tables.jobs.batch(id).ok()) {
                let record = self.ended.entry(batch.id).or_insert_with(|| stored(batch));
                watched.add_to(record, batch, state, view.cx.timestamp());
            }
        }
        let mut waiting = BTreeMap::new();
        for attempt in view.runs.attempts() {
            if self.running.contains_key(&attempt.run) {
                continue;
            }
            let mut jobs = BTreeMap::new();
            let work = match attempt.work {
                Work::Pass(id) => {
                    let pass = &view.passes[id];
                    pass.jobs().for_each(|job| *jobs.entry(view.tables.jobs[job].batch).or_default() += 1);
                    &pass.record.lanes[0].algorithm
                }
                Work::Layout(snapshot) => {
                    let batches = waiting.entry(snapshot).or_insert_with(|| batches_on(view, snapshot));
                    jobs.extend(batches.iter().map(|&batch| (batch, 0)));
                    "layout"
                }
                Work::Sum(job) => {
                    jobs.insert(view.tables.jobs[job].batch, 1);
                    "sum"
                }
                Work::Load(_) | Work::Export(_) => continue,
            };
            self.running.insert(attempt.run, Watched::new(view, attempt, work, jobs));
        }
        let is_for = |batch, attempt: &Attempt| {
            self.running.get(&attempt.run).is_some_and(|it| it.jobs.contains_key(batch))
        };
        let batches = self.running.values().take(1).flat_map(|watched| watched.jobs.keys());
        let alone = batches.filter(|&batch| view.runs.attempts().all(|attempt| is_for(batch, attempt)));
        self.served_alone = alone.copied().collect();
    }

    /// Takes out what is to be written for the batches that have ended.
    pub fn take_ended_batches(&mut self, view: View) -> Vec<(BatchId, ActivityRecord)> {
        let jobs = &view.tables.jobs;
        self.ended.retain(|&id, _| jobs.batch(id).is_ok());
        let batches = self.ended.keys().filter_map(|&id| jobs.batch(id).ok());
        let ended = batches.filter(|batch| !jobs.has_open_jobs(batch));
        let records: Vec<_> = ended.map(|batch| (batch.id, self.measure(view, batch))).collect();
        records.iter().for_each(|(id, _)| drop(self.ended.remove(id)));
        records
    }

    /// Where a batch's time has gone so far.
    pub fn of_batch(&self, view: View, batch: &BatchRecord) -> ActivityRecord {
        let is_settled = !self.ended.contains_key(&batch.id) && !view.tables.jobs.has_open_jobs(batch);
        match &batch.activity {
            Some(stored) if is_settled => stored.clone(),
            _ => self.measure(view, batch),
        }
    }

    fn measure(&self, view: View, batch: &BatchRecord) -> ActivityRecord {
        let now = view.cx.timestamp();
        let mut record = self.ended.get(&batch.id).cloned().unwrap_or_else(|| stored(batch));
        if view.tables.jobs.has_open_jobs(batch) {
            let running = self.running.values().filter(|watched| watched.jobs.contains_key(&batch.id));
            running.for_each(|watched| watched.add_to(&mut record, batch, SpanState::Running, now));
        }
        let length = view.tables.jobs.end_of(batch, now).saturating_sub(batch.submitted_at);
        let parts = (length / SHORTEST_PART).clamp(1, MOST_PARTS);
        let edge = |part: u64| batch.submitted_at + length * part / parts;
        record.timeline.busy = (0..parts).map(|part| self.usage.busy(edge(part)..edge(part + 1))).collect();
        record.busy = self.usage.busy(edge(0)..edge(parts));
        record
    }
}

impl Watched {
    fn new(view: View, attempt: &Attempt, work: &str, jobs: BTreeMap<BatchId, u32>) -> Self {
        let nodes = attempt.group.nodes();
        Self {
            work: work.to_owned(),
            first_node: view.members.roster().process(nodes[0]).id.clone(),
            nodes: nodes.len() as u32,
            started_at: view.cx.timestamp_of(attempt.started_at),
            jobs,
            completed_in: None,
            was_suspended: false,
            checkpoint_bytes: 0,
        }
    }

    fn add_to(&self, record: &mut ActivityRecord, batch: &BatchRecord, state: SpanState, until: u64) {
        let since_submission = |at: u64| at.saturating_sub(batch.submitted_at) as f64 / 1e3;
        let span = Span {
            work: self.work.clone(),
            start: since_submission(self.started_at),
            end: since_submission(until),
            state,
            attempts: 1,
            jobs: self.jobs[&batch.id],
            supersteps: self.completed_in.unwrap_or(0),
        };
        rows::insert(&mut record.timeline.groups, &self.first_node, self.nodes, span);
        record.suspensions += u64::from(self.was_suspended);
        record.checkpoint_bytes += self.checkpoint_bytes;
    }
}

/// A batch has some already if one of its jobs is run again.
fn stored(batch: &BatchRecord) -> ActivityRecord {
    batch.activity.clone().unwrap_or_default()
}

fn batches_on(view: View, snapshot: RunId) -> BTreeSet<BatchId> {
    let mut batches = BTreeSet::new();
    for job in view.tables.jobs.open().filter(|job| job.snapshot == snapshot) {
        batches.insert(job.batch);
        if batches.len() == MOST_BATCHES_OF_A_LAYOUT {
            break;
        }
    }
    batches
}
