//! The state as clients see it.

use std::collections::BTreeSet;
use std::ops::Bound;

use phantom_api::{
    Batch, BatchId, Blob, CoordinatorStatus, ErrorKind, Graph, JobId, JobPage, JobState, JobStatus, Manifest,
    ManifestPart, NodeStatus, ProcessState, Result, Status,
};
use phantom_format::graph::Piece;
use phantom_protocol::{Snapshot, blob_name};
use phantom_storage::{BlobId, Object};

use super::Cluster;
use super::members::Node;
use super::records::{BatchRecord, End, JobRecord};
use crate::job_line::JobLine;
use crate::placement::ByShard;

/// How many jobs a listing looks at each time that it holds the leader's lock.
const JOBS_PER_PAGE: usize = 2000;

const LOST_OUTPUT: &str =
    "both copies of a part of its output are lost or down; unless one returns, rerun the job";

/// How to tell a client that something has no whole copy.
fn absence(is_gone: bool) -> ErrorKind {
    if is_gone { ErrorKind::Lost } else { ErrorKind::Unavailable }
}

impl Cluster {
    pub fn status(&self) -> Status {
        let node = |node: &Node| NodeStatus {
            process: node.record.process.clone(),
            state: match node.address() {
                None => ProcessState::Down,
                Some(_) if node.record.draining => ProcessState::Draining,
                Some(_) => ProcessState::Up,
            },
            memory: node.memory.resident,
            allocated_memory: node.memory.allocated,
            peak_memory: node.memory.peak_resident,
            memory_limit: node.record.memory,
            failures: node.failures,
        };
        let mut nodes: Vec<_> = self.nodes.values().map(node).collect();
        nodes.sort_by_cached_key(|node| (node.process.id.len(), node.process.id.clone()));
        let coordinators = self.coordinators.values().map(|process| {
            let leader = process.id == self.config.process.id;
            let up = leader || self.standbys.values().any(|name| *name == process.id);
            let state = if up { ProcessState::Up } else { ProcessState::Down };
            CoordinatorStatus { process: process.clone(), state, leader }
        });
        let (coordinators, under_replicated) = (coordinators.collect(), self.under_replicated());
        Status {
            nodes,
            coordinators,
            under_replicated,
            epoch: self.epoch.0,
            set_aside: self.set_aside.report(),
        }
    }

    /// How many nodes would share a graph, and the snapshot with this name.
    pub fn sizing_of(&self, name: Option<&str>) -> Result<(usize, Option<Graph>)> {
        let snapshot = name.map(|name| self.snapshot_named(name)).transpose()?;
        Ok((self.ring.nodes().len(), snapshot.map(|id| self.snapshots[&id].record.graph.clone())))
    }

    /// Those of the next [`JOBS_PER_PAGE`] jobs after `after` that are `user`'s, or all of them.
    pub fn job_page(&self, user: Option<&str>, after: JobId) -> JobPage {
        let mut rest = self.jobs.range((Bound::Excluded(after), Bound::Unbounded)).map(|(_, job)| job);
        let page: Vec<_> = rest.by_ref().take(JOBS_PER_PAGE).collect();
        let next = rest.next().and(page.last()).map(|job| job.id);
        let listed = page.into_iter().filter(|job| user.is_none() || job.line.user.as_deref() == user);
        JobPage { jobs: self.statuses(listed), next }
    }

    pub fn job_line(&self, id: JobId) -> Result<JobLine> {
        Ok(self.job(id)?.line.clone())
    }

    pub fn job_status(&self, id: JobId) -> Result<JobStatus> {
        Ok(self.statuses([self.job(id)?].into_iter()).remove(0))
    }

    pub fn batch_status(&self, id: BatchId) -> Result<Batch> {
        let batch = self.batch(id)?;
        Ok(Batch { id, graph: batch.graph.clone(), jobs: self.statuses(self.jobs_of(batch)) })
    }

    /// Whether at least `count` of a batch's jobs have ended, or all have.
    pub fn has_ended(&self, id: BatchId, count: usize) -> Result<bool> {
        let jobs = self.jobs_of(self.batch(id)?);
        Ok(jobs.clone().filter(|job| job.end.is_some()).count() >= count.min(jobs.count()))
    }

    /// Where a job's output is. `column` is the name that its algorithm gives that output.
    pub fn manifest(&self, id: JobId, column: Option<&str>, with: &[String]) -> Result<Manifest> {
        let job = self.job(id)?;
        let (output, answer) = self.output_of(job)?;
        if self.has_lost_output(job) {
            return Err(absence(self.is_output_gone(job)).because(format!("job {id}: {LOST_OUTPUT}")));
        }
        let snapshot = &self.snapshots[&job.snapshot].record.shape;
        let mut names = BTreeSet::from_iter(["id"].into_iter().chain(column));
        if let Some(name) = with.iter().find(|name| !names.insert(name.as_str())) {
            return Err(
                ErrorKind::Invalid.because(format!("the result already has a column {name}; leave it out"))
            );
        }
        let columns = with.iter().map(|name| self.column_of(snapshot, name)).collect::<Result<Vec<_>>>()?;
        let holders = |object| self.inventory.get(object).map(|entry| entry.whole()).unwrap_or_default();
        let (outputs, ids, body) = (holders(output), holders(snapshot.id.ids()), holders(snapshot.id.body()));
        let part = |shard| {
            let id_piece = |piece| self.blob(Snapshot::blob(snapshot.id, shard, piece), &ids);
            let column = |&column| snapshot.column(shard, column).map(|id| self.blob(id, &body)).collect();
            ManifestPart {
                output: self.blob(output.blob(shard, 0), &outputs),
                keys: id_piece(Piece::KEYS),
                ids: snapshot.text_ids.then(|| vec![id_piece(Piece::IDS)]),
                with: columns.iter().map(column).collect(),
            }
        };
        let parts = (0..snapshot.shards.len() as u32).map(part).collect();
        Ok(Manifest { column: column.map(String::from), rows: answer.rows, parts })
    }

    pub(super) fn batch(&self, id: BatchId) -> Result<&BatchRecord> {
        self.batches.get(&id).ok_or_else(|| ErrorKind::NotFound.because(format!("there is no batch {id}")))
    }

    pub(super) fn jobs_of(&self, batch: &BatchRecord) -> impl Iterator<Item = &JobRecord> + Clone {
        self.jobs.range(batch.jobs.clone()).map(|(_, job)| job)
    }

    pub(super) fn output_of<'a>(&self, job: &'a JobRecord) -> Result<(Object, &'a phantom_protocol::Answer)> {
        job.output().ok_or_else(|| {
            let state = match &job.end {
                None => "has not ended; wait for it".to_owned(),
                Some((_, End::Failed(reason))) => format!("failed: {reason}"),
                Some(_) => "was cancelled".to_owned(),
            };
            ErrorKind::Conflict.because(format!("job {} {state}", job.id))
        })
    }

    fn is_output_gone(&self, job: &JobRecord) -> bool {
        job.output().is_some_and(|(output, _)| self.is_gone(output) || self.is_gone(job.snapshot.ids()))
    }

    fn column_of(&self, snapshot: &Snapshot, name: &str) -> Result<usize> {
        if self.snapshots[&snapshot.id].record.removed {
            return Err(
                ErrorKind::Conflict.because("the job's snapshot was removed, and its columns with it")
            );
        }
        if self.lacks_shards(snapshot.id) {
            return Err(absence(self.is_lost(snapshot.id)).because(self.loss_of(snapshot.id)));
        }
        let found = snapshot.fields.iter().position(|field| field.name == name);
        found.ok_or_else(|| {
            ErrorKind::Invalid
                .because(format!("the snapshot has no column `{name}`; `phantom graphs` lists them"))
        })
    }

    fn blob(&self, id: BlobId, holders: &ByShard) -> Blob {
        let urls = holders[id.shard as usize].iter().map(|node| self.nodes[node].record.process.url.clone());
        Blob { name: blob_name(id), holders: urls.collect() }
    }

    /// The machines that have an output. One that may only be reconnecting is among them until its copies
    /// have been rebuilt elsewhere.
    fn stored_on(&self, output: Object) -> Vec<String> {
        let Some(entry) = self.inventory.get(output) else { return Vec::new() };
        let mut departed = self.inventory.departed_holders(output).peekable();
        let still_count = departed.peek().is_some() && self.short_shards(entry) > 0;
        let holders = entry.holders().chain(departed.filter(|_| still_count));
        let machines: BTreeSet<_> =
            holders.filter_map(|node| Some(self.nodes.get(&node)?.machine())).collect();
        machines.into_iter().map(String::from).collect()
    }

    fn statuses<'a>(&self, jobs: impl Iterator<Item = &'a JobRecord>) -> Vec<JobStatus> {
        let attempted =
            self.passes.values().filter(|pass| pass.attempt.is_some() || self.is_set_aside(pass.record.id));
        let running: BTreeSet<_> = attempted.flat_map(|pass| pass.jobs()).collect();
        let status = |job: &JobRecord| {
            let (state, error) = match &job.end {
                None if running.contains(&job.id) => (JobState::Running, None),
                None => {
                    let obstacle =
                        self.waits.get(&job.id).or(self.snapshots[&job.snapshot].obstacle.as_ref());
                    (JobState::Queued, obstacle.cloned())
                }
                Some((_, End::Done(..))) => {
                    (JobState::Done, self.is_output_gone(job).then(|| LOST_OUTPUT.into()))
                }
                Some((_, End::Failed(reason))) => (JobState::Failed, Some(reason.clone())),
                Some((_, End::Cancelled)) => (JobState::Cancelled, None),
            };
            let batch = &self.batches[&job.batch];
            JobStatus {
                id: job.id,
                name: job.line.name.clone(),
                state,
                superstep: job.superstep,
                checkpointed_superstep: job.checkpointed_superstep,
                resumed_from: job.resumed_from.clone(),
                stored_on: job.output().map(|(output, _)| self.stored_on(output)).unwrap_or_default(),
                error,
                waiting: (state == JobState::Queued).then(|| self.why_waiting(job)),
                batch: batch.id,
                graph: batch.graph.clone(),
                user: job.line.user.clone(),
                algorithm: job.line.algorithm.clone(),
                rows: job.output().map(|(_, answer)| answer.rows),
                submitted_at: batch.submitted_at,
                started_at: job.started_at,
                ended_at: job.end.as_ref().map(|&(at, _)| at),
            }
        };
        jobs.map(status).collect()
    }
}
