//! Users' quotas: the limits that the operator has set, and a running count of what each user's jobs take.
//!
//! A job counts against the user whom it names, whoever submitted it. A job that names no user and a snapshot
//! that the operator loaded count against nobody. All jobs together are limited too, because the leader keeps them in
//! its memory.

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::{Error, ErrorKind, Quota, QuotaChange, Resource, Result};
use phantom_catalogue::Room;
use phantom_format::jobs::Id;
use phantom_protocol::{Answer, check_sampled_ids};

use super::records::{End, JobRecord, QuotaRecord, Record};
use crate::context::Context;
use crate::job_line::JobLine;

/// The key of the limits for all users. No user can have this name.
const ALL_USERS: &str = "*";

/// The most jobs that the catalogue keeps, and the most text that they may have, whoever they belong to.
const MOST_JOBS: u64 = 1_000_000;
const MOST_JOB_BYTES: u64 = 4 << 30;

/// About what the catalogue keeps for a job besides its text.
const RECORD_BYTES: u64 = 256;
/// The least that a row of a result counts as. The size of a sum is not measured, and earlier releases measured none.
const ROW_BYTES: u64 = 8;
/// So many bytes of the reason why a job has failed are kept for any user.
const SHORT_REASON: usize = 256;

/// About the size of a write that has the records of these jobs, and one other.
pub fn bytes_of_write<'a>(lines: impl IntoIterator<Item = &'a JobLine>) -> u64 {
    RECORD_BYTES + lines.into_iter().map(|line| line.bytes() + RECORD_BYTES).sum::<u64>()
}

/// The refusal of new work by a catalogue whose store is nearly full.
pub fn no_room() -> Error {
    ErrorKind::OverQuota.because(
        "the catalogue's disk or etcd is too full for this; remove old jobs or snapshots with `phantom rm`, or have the \
         operator free the disk or raise etcd's --quota-backend-bytes",
    )
}

/// How much of each resource some jobs take.
type Usage = BTreeMap<Resource, u64>;

pub struct Quotas {
    records: BTreeMap<String, QuotaRecord>,
    /// By user. It is kept up to date job by job, so that a submission does not have to count all jobs.
    usage: BTreeMap<String, Usage>,
    /// What one copy of each user's results takes, for those who have a job.
    result_bytes: BTreeMap<String, u64>,
    /// The users whose results have grown since that was last asked.
    grown: BTreeSet<String>,
    all_jobs: u64,
    all_job_bytes: u64,
}

/// What a job takes while it is queued or running.
fn cost_when_queued(line: &JobLine) -> [(Resource, u64); 4] {
    [
        (Resource::QueuedJobs, 1),
        (Resource::KeptJobs, 1),
        (Resource::JobBytes, line.bytes()),
        (Resource::ResultRows, 0),
    ]
}

/// What a job takes in its present state.
fn cost(job: &JobRecord) -> [(Resource, u64); 4] {
    [
        (Resource::QueuedJobs, job.end.is_none().into()),
        (Resource::KeptJobs, 1),
        (Resource::JobBytes, bytes_of(job)),
        (
            Resource::ResultRows,
            job.with_former().filter_map(JobRecord::output).map(|(_, answer)| answer.rows).sum(),
        ),
    ]
}

fn bytes_of(job: &JobRecord) -> u64 {
    let own = |job: &JobRecord| {
        let reason = if let Some((_, End::Failed(reason))) = &job.end {
            Some(reason)
        } else {
            job.failed_rerun.as_ref()
        };
        job.line.bytes()
            + reason.map_or(0, String::len) as u64
            + job.answers().map(long_id_bytes).sum::<u64>()
    };
    job.with_former().map(own).sum()
}

fn result_bytes_of(job: &JobRecord) -> u64 {
    let answers = job.with_former().filter_map(JobRecord::output).map(|(_, answer)| answer);
    answers.map(|answer| answer.bytes.max(answer.rows * ROW_BYTES)).sum()
}

/// What an answer's sampled ids take beyond what their job was charged for them when it was accepted.
fn long_id_bytes(answer: &Answer) -> u64 {
    answer.lengths_of_ids().map(|length| length.saturating_sub(size_of::<Id>()) as u64).sum()
}

impl Quotas {
    /// The stored limits, with no job counted yet.
    pub(super) fn new(records: BTreeMap<String, QuotaRecord>) -> Self {
        Self {
            records,
            usage: BTreeMap::new(),
            result_bytes: BTreeMap::new(),
            grown: BTreeSet::new(),
            all_jobs: 0,
            all_job_bytes: 0,
        }
    }

    /// Counts a job. Before it changes or is removed, it must be [released](Self::release).
    pub(super) fn charge(&mut self, job: &JobRecord) {
        self.all_jobs += 1;
        self.all_job_bytes += bytes_of(job);
        let Some(user) = &job.line.user else { return };
        if job.output().is_some() {
            self.grown.insert(user.clone());
        }
        *self.result_bytes.entry(user.clone()).or_default() += result_bytes_of(job);
        let usage = self.usage.entry(user.clone()).or_default();
        for (resource, amount) in cost(job) {
            *usage.entry(resource).or_default() += amount;
        }
    }

    /// Stops counting a job.
    pub(super) fn release(&mut self, job: &JobRecord) {
        self.all_jobs -= 1;
        self.all_job_bytes -= bytes_of(job);
        let Some(user) = &job.line.user else { return };
        let Some(usage) = self.usage.get_mut(user) else { return };
        for (resource, amount) in cost(job) {
            usage.entry(resource).and_modify(|used| *used = used.saturating_sub(amount));
        }
        self.result_bytes.entry(user.clone()).and_modify(|bytes| *bytes -= result_bytes_of(job));
        if usage[&Resource::KeptJobs] == 0 && usage[&Resource::JobBytes] == 0 {
            self.result_bytes.remove(user);
            self.usage.remove(user);
        }
    }

    /// Counts something that a user's jobs keep at another size. The user must have a job that is counted.
    pub(super) fn change_job_bytes(&mut self, user: &Option<String>, before: u64, after: u64) {
        self.all_job_bytes = self.all_job_bytes + after - before;
        if let Some(usage) = user.as_ref().and_then(|user| self.usage.get_mut(user)) {
            usage.entry(Resource::JobBytes).and_modify(|used| *used = (*used + after).saturating_sub(before));
        }
    }

    pub(super) fn take_grown(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.grown)
    }

    /// The limit that the operator has set for a user, or else for all. With `None` it is the one for all.
    pub fn chosen_limit(&self, user: Option<&str>, resource: Resource) -> Option<u64> {
        let set_for = |user| self.records.get(user)?.limits.get(&resource).copied();
        user.and_then(set_for).or_else(|| set_for(ALL_USERS))
    }

    pub fn limit(&self, user: &str, resource: Resource) -> u64 {
        self.chosen_limit(Some(user), resource).unwrap_or(resource.default_limit())
    }

    /// Refuses to let a user have `wanted` of a resource in all, if that is over their limit.
    pub fn allow(&self, user: &str, resource: Resource, wanted: u64) -> Result<()> {
        let limit = self.limit(user, resource);
        if wanted > limit { Err(resource.refusal(user, wanted, limit)) } else { Ok(()) }
    }

    /// Refuses new jobs that would take any of their users over a limit, or the whole catalogue.
    pub fn allow_jobs<'a>(&self, lines: impl IntoIterator<Item = &'a JobLine>) -> Result<()> {
        let mut added = BTreeMap::<(&str, Resource), u64>::new();
        let mut all_jobs = self.all_jobs;
        let mut all_job_bytes = self.all_job_bytes;
        for line in lines {
            all_jobs += 1;
            all_job_bytes += line.bytes();
            let Some(user) = &line.user else { continue };
            for (resource, amount) in cost_when_queued(line) {
                *added.entry((user, resource)).or_default() += amount;
            }
        }
        for ((user, resource), amount) in added {
            self.allow(user, resource, self.used(user, resource) + amount)?;
        }
        if all_jobs > MOST_JOBS || all_job_bytes > MOST_JOB_BYTES {
            return Err(ErrorKind::OverQuota.because(format!(
                "the cluster keeps at most {MOST_JOBS} jobs, with {} GiB of text; remove old ones with `phantom rm`, or \
                 give the coordinator --keep-results",
                MOST_JOB_BYTES >> 30
            )));
        }
        Ok(())
    }

    /// Refuses new jobs for which the catalogue's store has no `room`. No user may hold more than they leave free, so
    /// however many come before, those who hold little are still served.
    pub fn allow_in_store<'a>(&self, lines: impl IntoIterator<Item = &'a JobLine>, room: Room) -> Result<()> {
        let mut added = BTreeMap::<Option<&str>, u64>::new();
        for line in lines {
            *added.entry(line.user.as_deref()).or_default() += line.bytes() + RECORD_BYTES;
        }
        let largest =
            added.iter().filter_map(|(&user, bytes)| Some(self.held(user?) + bytes)).max().unwrap_or(0);
        if added.values().sum::<u64>() + largest > room.bytes {
            return Err(no_room());
        }
        Ok(())
    }

    /// Refuses to keep `added` bytes more for a user who keeps `other` bytes beside their jobs, by the same rule and by their
    /// limit on the text of those.
    pub fn allow_text(&self, user: &str, other: u64, added: u64, room: Room) -> Result<()> {
        self.allow(user, Resource::JobBytes, self.used(user, Resource::JobBytes) + other + added)?;
        if self.held(user) + other + 2 * added > room.bytes { Err(no_room()) } else { Ok(()) }
    }

    /// What the catalogue keeps for a user's jobs.
    fn held(&self, user: &str) -> u64 {
        self.used(user, Resource::JobBytes) + self.used(user, Resource::KeptJobs) * RECORD_BYTES
    }

    /// Cuts the `reason` why a job has failed to its start, if its user has no room for all of it.
    pub fn fit_reason(&self, job: &JobRecord, reason: String, room: Room) -> String {
        let Some(user) = job.line.user.as_deref().filter(|_| reason.len() > SHORT_REASON) else {
            return reason;
        };
        // Thousands may fail before the room is measured again, so it is taken to have shrunk by all that the user holds.
        let room = Room { bytes: room.bytes.saturating_sub(self.held(user)), ..room };
        match self.allow_text(user, 0, reason.len() as u64, room) {
            Ok(()) => reason,
            Err(_) => format!("{}…", &reason[..reason.floor_char_boundary(SHORT_REASON)]),
        }
    }

    /// Refuses an answer to a job or to one of its pieces, if there is no room to keep the ids that it sampled.
    pub fn allow_answer(&self, job: &JobRecord, answer: &Answer, room: Room) -> Result<(), String> {
        check_sampled_ids(job.answers().chain([answer]).flat_map(Answer::lengths_of_ids).sum())?;
        let added @ 1.. = long_id_bytes(answer) else { return Ok(()) };
        let refusal =
            |error: Error| format!("the ids of its sampled sources cannot be kept: {}", error.message);
        if let Some(user) = &job.line.user {
            self.allow(user, Resource::JobBytes, self.used(user, Resource::JobBytes) + added)
                .map_err(refusal)?;
        }
        if added > room.bytes || self.all_job_bytes + added > MOST_JOB_BYTES {
            return Err(refusal(no_room()));
        }
        Ok(())
    }

    /// Refuses to queue a kept job again if its user's queue is full.
    pub fn allow_rerun(&self, line: &JobLine) -> Result<()> {
        let Some(user) = &line.user else { return Ok(()) };
        self.allow(user, Resource::QueuedJobs, self.used(user, Resource::QueuedJobs) + 1)
    }

    /// One user's limits and what their jobs use, or with `None` the limits of every user who has none of their own.
    pub fn of(&self, user: Option<&str>) -> Quota {
        let limit = |resource| (resource, self.limit(user.unwrap_or(ALL_USERS), resource));
        let mut used = BTreeMap::new();
        if let Some(user) = user {
            let of_jobs =
                [Resource::QueuedJobs, Resource::KeptJobs, Resource::JobBytes, Resource::ResultRows];
            used.extend(of_jobs.map(|resource| (resource, self.used(user, resource))));
        }
        Quota { user: user.map(str::to_owned), limits: Resource::ALL.map(limit).into(), used }
    }

    /// The users who have a limit of their own or a job. One may come twice.
    pub fn users(&self) -> impl Iterator<Item = &str> {
        self.records.keys().chain(self.usage.keys()).map(String::as_str).filter(|&user| user != ALL_USERS)
    }

    pub(super) fn set(&mut self, change: &QuotaChange, cx: &mut Context) {
        let user = change.user.as_deref().unwrap_or(ALL_USERS);
        let blank = || QuotaRecord { user: user.to_owned(), limits: BTreeMap::new() };
        let mut record = self.records.remove(user).unwrap_or_else(blank);
        for (&resource, &limit) in &change.limits {
            match limit {
                Some(limit) => record.limits.insert(resource, limit),
                None => record.limits.remove(&resource),
            };
        }
        if record.limits.is_empty() {
            cx.write(record.delete());
        } else {
            cx.write(record.put());
            self.records.insert(user.to_owned(), record);
        }
    }

    /// What a user's results count against their limit on what they store.
    pub fn result_bytes(&self, user: &str) -> u64 {
        self.result_bytes.get(user).copied().unwrap_or(0)
    }

    /// How much of a resource a user's jobs take.
    pub fn used(&self, user: &str, resource: Resource) -> u64 {
        self.usage.get(user).and_then(|usage| usage.get(&resource)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use phantom_api::{BatchId, JobId};
    use phantom_protocol::RunId;
    use serde_json::json;

    use super::*;

    #[test]
    fn jobs_that_name_no_user_cannot_fill_the_leader_either() {
        let line: JobLine = serde_json::from_value(json!({"name": "nobody's", "algorithm": "cc"})).unwrap();
        let job = JobRecord::new(JobId(1), BatchId(1), RunId(1), line, Vec::new());
        let mut quotas = Quotas::new(BTreeMap::new());
        (0..MOST_JOBS).for_each(|_| quotas.charge(&job));
        assert_eq!(quotas.allow_jobs([&job.line]).unwrap_err().kind, ErrorKind::OverQuota);
        quotas.release(&job);
        assert!(quotas.allow_jobs([&job.line]).is_ok());
    }
}
