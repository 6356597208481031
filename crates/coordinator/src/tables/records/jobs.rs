//! The records of batches and of their jobs.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use phantom_api::{BatchId, BatchTimeline, JobId};
use phantom_format::jobs::Share;
use phantom_protocol::{Answer, RunId};
use phantom_storage::Object;
use serde::{Deserialize, Serialize};

use crate::fingerprint::Fingerprint;
use crate::ids::Name;
use crate::job_line::JobLine;
use crate::tables::split::Split;

#[derive(Serialize, Deserialize)]
pub struct BatchRecord {
    pub id: BatchId,
    /// The idempotency key of its submission.
    pub key: String,
    pub graph: String,
    /// The user who loaded that snapshot, unless the operator did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loader: Option<String>,
    /// Of the input of the snapshot that it was submitted to. Its jobs run only on that data.
    #[serde(default)]
    pub input: Option<Fingerprint>,
    /// That of the files of that input.
    #[serde(default)]
    pub proof: Option<phantom_tables::Proof>,
    /// Its jobs were given these ids, though some may have been removed since.
    pub jobs: Range<JobId>,
    pub options: Options,
    pub submitted_at: u64,
    /// For how long in all none of its jobs was open before one was rerun.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idle: Option<u64>,
    /// It is written when the last of its jobs ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub activity: Option<ActivityRecord>,
    /// Whether a release without grants took it from its user, so that each job needs one whatever its own record says.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub predates_grants: bool,
}

impl BatchRecord {
    pub fn snapshot_name(&self) -> Name<'_> {
        Name { loader: self.loader.as_deref(), text: &self.graph }
    }
}

/// How those of one user's jobs in a batch had ended that have been removed. It goes with the batch.
#[derive(Serialize, Deserialize)]
pub struct RemovalsRecord {
    pub batch: BatchId,
    pub user: Option<String>,
    pub with_result: u32,
    pub without_result: u32,
}

/// Where a batch's time went.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ActivityRecord {
    pub busy: Option<f64>,
    pub timeline: BatchTimeline,
    #[serde(default)]
    pub suspensions: u64,
    #[serde(default)]
    pub checkpoint_bytes: u64,
    /// What the nodes sent while all that ran was for this batch.
    #[serde(default)]
    pub bytes_sent: u64,
}

/// How a batch asked for its jobs to be run.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Options {
    pub checkpoint_every: Option<u64>,
    pub sharing: bool,
    #[serde(default)]
    pub groups: Option<NonZeroU32>,
}

impl Options {
    /// How many groups the jobs must run in, unless the scheduler may choose. Jobs that run one by one need just one.
    pub fn required_groups(self) -> Option<usize> {
        self.groups.map(|groups| groups.get() as usize).or((!self.sharing).then_some(1))
    }
}

#[derive(Serialize, Deserialize)]
pub struct JobRecord {
    pub id: JobId,
    pub batch: BatchId,
    pub snapshot: RunId,
    /// Whether it was submitted to a load that has not been committed. Its snapshot is then in no catalogue, and its
    /// batch's `graph` and `input` say which load it waits for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_load: bool,
    /// Whether it runs with its user's rights. Otherwise the operator submitted it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_grant: bool,
    /// As it was submitted, so that even a bad job has a name and a user.
    pub line: JobLine,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uses: Vec<Use>,
    /// Its pieces, if its sources have been divided. Its progress is then that of the least advanced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub split: Option<Split>,
    /// How many of its restarts the scheduler chose, to run it elsewhere.
    #[serde(default)]
    pub moves: u32,
    /// How many it chose in order to make room for other work.
    #[serde(default)]
    pub suspensions: u32,
    /// When it was last queued again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rerun_at: Option<u64>,
    pub started_at: Option<u64>,
    /// When its latest attempt began. A new leader tells by this how long it has waited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn_at: Option<u64>,
    pub superstep: u64,
    /// The share of its work that it last said it had done.
    #[serde(skip)]
    pub progress: Option<f64>,
    pub checkpointed_superstep: Option<u64>,
    pub resumed_from: Vec<u64>,
    /// When and how it ended.
    pub end: Option<(u64, End)>,
    /// The names of its result's columns beside `id`, if it is done. They are those of the build that computed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub columns: Option<Arc<[String]>>,
    /// The cluster's [uptime](crate::context::Context::uptime) then, from which its result's age is counted.
    #[serde(default)]
    pub uptime_at_end: u64,
    /// What it was before it was rerun, if it was done. That result may come back, so it is kept until there is another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former: Option<Box<JobRecord>>,
    /// Why its last rerun gave no result, so that it has its former one again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_rerun: Option<String>,
    /// When it got that result, which is then earlier than its `end`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answered_at: Option<u64>,
}

/// Another job whose result a job reads. Its user was allowed to when the job was submitted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Use {
    /// What the job's filters call it.
    pub alias: String,
    pub job: JobId,
}

impl JobRecord {
    /// When it ended, leaving aside the reruns that gave no result.
    pub fn ended_at(&self) -> Option<u64> {
        self.end
            .as_ref()
            .map(|&(at, _)| self.answered_at.filter(|_| self.failed_rerun.is_some()).unwrap_or(at))
    }

    /// A job that has not started.
    pub fn new(id: JobId, batch: BatchId, snapshot: RunId, line: JobLine, uses: Vec<Use>) -> Self {
        Self {
            id,
            batch,
            snapshot,
            awaits_load: false,
            needs_grant: false,
            line,
            uses,
            split: None,
            moves: 0,
            suspensions: 0,
            rerun_at: None,
            started_at: None,
            turn_at: None,
            superstep: 0,
            progress: None,
            checkpointed_superstep: None,
            resumed_from: Vec::new(),
            end: None,
            columns: None,
            uptime_at_end: 0,
            former: None,
            failed_rerun: None,
            answered_at: None,
        }
    }

    /// Its line for whoever reads its result. If it is done, that has the stored [columns](JobLine::columns), and is not judged again.
    pub fn line_of_result(&self) -> JobLine {
        self.columns.clone().map_or_else(|| self.line.clone(), |columns| self.line.with_columns(columns))
    }

    /// Itself and its [former](Self::former) self, each of which keeps data and counts in quotas.
    pub fn with_former(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.former.as_deref())
    }

    /// The user with whose rights it runs, unless it has the operator's.
    pub fn acting_user(&self) -> Option<&str> {
        self.line.user.as_deref().filter(|_| self.needs_grant)
    }

    /// The shares of its sources that have yet to be computed, if it has not ended.
    pub fn unfinished_shares(&self) -> Vec<Share> {
        match &self.split {
            Some(split) => split.unfinished().map(|piece| piece.share).collect(),
            None => vec![Share::WHOLE],
        }
    }

    /// The outputs of its pieces, which it keeps until it ends.
    pub fn terms(&self) -> impl Iterator<Item = Object> {
        self.split.iter().filter(|_| self.end.is_none()).flat_map(Split::outputs)
    }

    /// Its result, or what it has of it so far.
    pub fn stored_objects(&self) -> impl Iterator<Item = Object> {
        self.output().map(|(output, _)| output).into_iter().chain(self.terms())
    }

    /// The attempts at passes that have answered it, or any of its pieces.
    pub fn runs(&self) -> BTreeSet<RunId> {
        match &self.split {
            Some(split) => split.outputs().map(|output| RunId(output.run)).collect(),
            None => self.output().map(|(output, _)| RunId(output.run)).into_iter().collect(),
        }
    }

    /// Its answer, and those of its pieces. A sampled source is in only one of them.
    pub fn answers(&self) -> impl Iterator<Item = &Answer> {
        let pieces = self.split.iter().flat_map(Split::pieces).filter_map(|piece| piece.output.as_ref());
        pieces.map(|(_, answer)| answer).chain(self.output().map(|(_, answer)| answer))
    }

    /// Its output, if it is done.
    pub fn output(&self) -> Option<(Object, &Answer)> {
        match &self.end {
            Some((_, End::Done(object, answer))) => Some((*object, answer)),
            _ => None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum End {
    Done(Object, Answer),
    Failed(String),
    Cancelled,
}
