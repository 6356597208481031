//! Jobs from their submission to their removal.

use std::collections::{BTreeMap, BTreeSet};

use phantom_algorithms::Registry;
use phantom_api::{BatchId, ErrorKind, JobId, Result, Submission};
use phantom_format::jobs::{Id, Job};
use phantom_io::filter::Filter;
use phantom_protocol::{RunId, Snapshot};
use serde_json::Value;

use super::Cluster;
use super::crashes::Suspect;
use super::records::{BatchRecord, End, JobRecord, Options, Record};

/// The jobs that are in no pass and have not ended, by user.
#[derive(Default)]
pub struct Queue {
    users: BTreeMap<Option<String>, Line>,
    turns: u64,
}

#[derive(Default)]
pub struct Line {
    pub jobs: BTreeMap<JobId, Job>,
    /// When the user last had the first pick of a pass.
    pub turn: u64,
}

impl Queue {
    pub fn push(&mut self, id: JobId, job: Job) {
        self.users.entry(job.user.clone()).or_default().jobs.insert(id, job);
    }

    pub fn remove(&mut self, job: &JobRecord) -> Option<Job> {
        self.users.get_mut(&job.text("user"))?.jobs.remove(&job.id)
    }

    pub fn lines(&self) -> impl Iterator<Item = (&Option<String>, &Line)> {
        self.users.iter().filter(|(_, line)| !line.jobs.is_empty())
    }

    /// Sends a user to the back.
    pub fn take_turn(&mut self, user: &Option<String>) {
        self.turns += 1;
        self.users.entry(user.clone()).or_default().turn = self.turns;
    }
}

/// Reads a line of a batch, and checks all that can be checked without running it.
fn admit(line: &Value, snapshot: &Snapshot, algorithms: Registry) -> Result<Job, String> {
    let job = phantom_format::jobs::parse_job(line)?;
    algorithms.check(&job)?;
    if let Some(filter) = &job.filter {
        let checked = Filter::parse(filter).and_then(|filter| filter.check(&snapshot.filterable()));
        checked.map_err(|error| error.to_string())?;
    }
    match job.sources.iter().flatten().find(|source| matches!(source, Id::Text(_)) != snapshot.text_ids) {
        Some(source) if snapshot.text_ids => {
            Err(format!("the source {source} is unknown: ids here are strings"))
        }
        Some(source) => Err(format!("the source {source} is unknown: ids here are integers")),
        None => Ok(job),
    }
}

fn check_names(lines: &[Value]) -> Result<(), String> {
    let mut names = BTreeSet::new();
    lines.iter().try_for_each(|line| {
        let name = line["name"].as_str().ok_or("each job must be a JSON object with a \"name\" string")?;
        phantom_format::jobs::check_name(name)?;
        names.insert(name).then_some(()).ok_or_else(|| format!("two jobs are named {name:?}"))
    })
}

impl Cluster {
    pub fn submit(&mut self, submission: Submission) -> Result<BatchId> {
        let Submission { key, graph, jobs, checkpoint_every, no_sharing } = submission;
        if let Some(batch) = self.batches.values().find(|batch| batch.key == key) {
            let mut kept = self.jobs.range(batch.jobs.clone());
            let is_repeat = batch.graph == graph
                && batch.jobs.end.0 - batch.jobs.start.0 == jobs.len() as u64
                && kept.all(|(id, job)| job.line == jobs[(id.0 - batch.jobs.start.0) as usize]);
            // Joining it regardless would hand out answers to other questions under these jobs' names.
            let reason = || {
                format!(
                    "the key is that of batch {}, which has other jobs or another snapshot; choose a new key",
                    batch.id
                )
            };
            return is_repeat.then_some(batch.id).ok_or_else(|| ErrorKind::Conflict.because(reason()));
        }
        let snapshot = self.snapshot_named(&graph)?;
        check_names(&jobs).map_err(|reason| ErrorKind::Invalid.because(reason))?;
        let (first, batch) = (self.root.jobs + 1, BatchId(self.root.batches + 1));
        (self.root.jobs, self.root.batches) = (self.root.jobs + jobs.len() as u64, batch.0);
        let record = BatchRecord {
            id: batch,
            key,
            graph,
            jobs: JobId(first)..JobId(self.root.jobs + 1),
            options: Options { checkpoint_every, sharing: !no_sharing },
            submitted_at: self.timestamp(),
        };
        self.effects.changes.extend([self.root.put(), record.put()]);
        self.stamp();
        self.batches.insert(batch, record);
        (first..).zip(jobs).for_each(|(id, line)| self.enqueue(JobId(id), batch, snapshot, line));
        Ok(batch)
    }

    pub fn cancel(&mut self, id: JobId) -> Result<()> {
        if self.job(id)?.end.is_none() {
            self.withdraw(id, End::Cancelled);
        }
        Ok(())
    }

    /// Queues a job afresh, on the snapshot that has its batch's name now.
    pub fn rerun(&mut self, id: JobId) -> Result<()> {
        let job = self.job(id)?;
        if job.end.is_none() {
            return Ok(());
        }
        if job.output().is_some() && !self.has_lost_output(job) {
            return Err(ErrorKind::Conflict.because(format!("job {id} is done, and its output is intact")));
        }
        let snapshot = self.snapshot_named(&self.batches[&job.batch].graph)?;
        // A job with no output to give up can wait for a holder to return, as a new one would.
        let may_wait = job.output().is_none() && (self.expects_nodes() || self.is_mending(snapshot));
        if self.lacks_shards(snapshot) && !may_wait {
            return Err(ErrorKind::Lost.because(self.loss_of(snapshot)));
        }
        let JobRecord { batch, line, .. } = self.take_job(id);
        self.enqueue(id, batch, snapshot, line);
        Ok(())
    }

    pub fn remove_job(&mut self, id: JobId) -> Result<()> {
        if self.job(id)?.end.is_none() {
            return Err(ErrorKind::Conflict.because(format!("job {id} has not ended; cancel it first")));
        }
        let job = self.take_job(id);
        self.effects.changes.push(job.delete());
        if self.jobs.range(self.batches[&job.batch].jobs.clone()).next().is_none() {
            self.effects.changes.extend(self.batches.remove(&job.batch).map(|batch| batch.delete()));
        }
        Ok(())
    }

    pub(super) fn job(&self, id: JobId) -> Result<&JobRecord> {
        let unknown =
            || ErrorKind::NotFound.because(format!("there is no job {id}; `phantom jobs` lists them"));
        self.jobs.get(&id).ok_or_else(unknown)
    }

    /// Changes a job, in the catalogue too.
    pub(super) fn update_job(&mut self, id: JobId, change: impl FnOnce(&mut JobRecord)) {
        let job = self.jobs.get_mut(&id).expect("a job stays until it has ended");
        change(job);
        self.effects.changes.push(job.put());
    }

    pub(super) fn end_job(&mut self, id: JobId, end: End) {
        let at = self.timestamp();
        self.update_job(id, |job| job.end = Some((at, end)));
        self.acquit(Suspect::Job(id));
        (self.effects.ended, self.stirred) = (true, true);
    }

    /// Ends a job that is queued or running.
    pub(super) fn withdraw(&mut self, id: JobId, end: End) {
        if self.queue.remove(&self.jobs[&id]).is_none() {
            self.leave_pass(id);
        }
        self.end_job(id, end);
    }

    pub(super) fn requeue(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        match admit(&job.line, &self.snapshots[&job.snapshot].record.shape, self.config.algorithms) {
            Ok(job) => self.queue.push(id, job),
            Err(reason) => self.end_job(id, End::Failed(reason)),
        }
        self.stirred = true;
    }

    /// Finds, among the jobs of the catalogue, the outputs and those that are still to run.
    pub(super) fn adopt_jobs(&mut self) {
        let riding: BTreeSet<_> = self.passes.values().flat_map(|pass| pass.jobs()).collect();
        for id in self.jobs.keys().copied().collect::<Vec<_>>() {
            let job = &self.jobs[&id];
            if let Some((output, _)) = job.output() {
                self.adopt_object(output, job.snapshot, &[]);
            } else if job.end.is_none() && !riding.contains(&id) {
                self.requeue(id);
            }
        }
    }

    pub(super) fn has_lost_output(&self, job: &JobRecord) -> bool {
        let is_missing = |object| self.inventory.is_missing(object);
        job.output().is_some_and(|(output, _)| is_missing(output) || is_missing(job.snapshot.ids()))
    }

    fn enqueue(&mut self, id: JobId, batch: BatchId, snapshot: RunId, line: Value) {
        let job = JobRecord {
            id,
            batch,
            snapshot,
            line,
            started_at: None,
            superstep: 0,
            checkpointed_superstep: None,
            resumed_from: Vec::new(),
            end: None,
        };
        self.effects.changes.push(job.put());
        self.jobs.insert(id, job);
        self.requeue(id);
    }

    /// Takes out a job that has ended, and lets go of whatever only it needed.
    fn take_job(&mut self, id: JobId) -> JobRecord {
        let job = self.jobs.remove(&id).expect("the job was just found");
        let Some((output, _)) = job.output() else { return job };
        let of_its_pass =
            self.jobs.values().filter_map(|job| job.output()).filter(|(it, _)| it.run == output.run);
        let of_its_pass: Vec<_> = of_its_pass.map(|(object, _)| object).collect();
        if of_its_pass.is_empty() {
            self.effects
                .changes
                .extend(self.reports.remove(&RunId(output.run)).map(|report| report.delete()));
        }
        if !of_its_pass.contains(&output) {
            self.discard(output);
        }
        self.release_ids(job.snapshot);
        job
    }
}
