//! What the catalogue keeps, as JSON: little, and nothing that grows with both jobs and shards.
//!
//! Later builds must read what this one writes, so a field is never renamed on disk, and a new one has a default.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::num::NonZeroU32;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use phantom_algorithms::Registry;
use phantom_api::{BatchId, BatchTimeline, Cost, Grant, Graph, JobId, Process, Resource, Superstep, Token};
use phantom_catalogue::{Change, Contents};
use phantom_format::jobs::{Job, Share};
use phantom_ingest::{Identity, OriginRecord};
use phantom_layout::Census;
use phantom_protocol::{Answer, ClusterId, LaneSet, RunId, Snapshot, StoredSplit, Term};
use phantom_storage::Object;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::split::JobPieces;
use crate::fingerprint::Fingerprint;
use crate::ids::PassId;
use crate::job_line::JobLine;
use crate::origin::Origin;

/// A value that is stored under `{TABLE}/{key}`.
pub trait Record: Serialize + DeserializeOwned {
    const TABLE: &str;
    type Key: Display + Ord;

    fn key(&self) -> Self::Key;

    /// Whether the nodes may hold data that only a record of this table accounts for.
    const REFERS_TO_DATA: bool = matches!(Self::TABLE.as_bytes(), b"snapshot" | b"batch" | b"job" | b"pass");

    /// Its name in the catalogue.
    fn name(&self) -> String {
        format!("{}/{}", Self::TABLE, self.key())
    }

    fn put(&self) -> Change {
        let value = serde_json::to_vec(self).expect("a record is JSON");
        // The catalogue keeps these bytes, and would keep the room that they had to grow in too.
        Change::Put(self.name(), value.into_boxed_slice().into())
    }

    fn delete(&self) -> Change {
        Change::Delete(self.name())
    }

    /// Every name in this table, with its record or the reason that it cannot be read.
    fn rows(contents: &Contents) -> impl Iterator<Item = (&String, Result<Self, String>)> {
        let prefix = format!("{}/", Self::TABLE);
        let rows = contents.range(prefix.clone()..).take_while(move |(name, _)| name.starts_with(&prefix));
        rows.map(|(name, value)| match serde_json::from_slice::<Self>(value) {
            Ok(record) if record.name() == *name => (name, Ok(record)),
            Ok(record) => (name, Err(format!("it calls itself {}", record.name()))),
            Err(error) => (name, Err(error.to_string())),
        })
    }
}

macro_rules! tables {
    ($($record:ty => $table:literal, $key:ty, |$this:ident| $find:expr;)*) => {$(
        impl Record for $record {
            const TABLE: &str = $table;
            type Key = $key;

            fn key(&self) -> $key {
                let $this = self;
                $find
            }
        }
    )*};
}

tables! {
    RootRecord => "cluster", u64, |root| root.cluster.0;
    PastStamps => "stamps", RunId, |past| *past.0.end();
    VotersRecord => "voters", &'static str, |_voters| "all";
    NodeRecord => "node", String, |node| node.process.id.clone();
    Process => "coordinator", String, |process| process.id.clone();
    TokenRecord => "token", String, |record| record.token.user.clone();
    Grant => "grant", String, |grant| Fingerprint::of(&(&grant.granted_by, &grant.user, &grant.pattern)).as_str().into();
    QuotaRecord => "quota", String, |quota| quota.user.clone();
    SnapshotRecord => "snapshot", RunId, |snapshot| snapshot.shape.id;
    SplitsRecord => "splits", RunId, |record| record.id;
    BatchRecord => "batch", BatchId, |batch| batch.id;
    JobRecord => "job", JobId, |job| job.id;
    PassRecord => "pass", PassId, |pass| pass.id;
    CheckpointRecord => "checkpoint", PassId, |checkpoint| checkpoint.pass;
    ReportRecord => "report", RunId, |report| report.run;
    ReceiptRecord => "receipt", String, |receipt| receipt.key.clone();
}

#[derive(Serialize, Deserialize)]
pub struct RootRecord {
    pub cluster: ClusterId,
    pub batches: u64,
    pub jobs: u64,
    #[serde(default)]
    pub history: History,
    /// The cluster's [uptime](crate::context::Context::uptime) when this was last noted.
    #[serde(default)]
    pub uptime: u64,
}

/// The stamps that this catalogue has drawn. See [`Root`](super::Root).
#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// Stamps of this term and earlier ones are not questioned.
    pub closed: Term,
    /// The first and the last of each later term.
    pub stamps: VecDeque<RangeInclusive<RunId>>,
    /// The stamp of the last write that revoked or replaced a token or a grant.
    #[serde(default)]
    pub revocation: Option<RunId>,
}

impl History {
    pub fn has_drawn(&self, stamp: RunId) -> bool {
        self.stamps.iter().any(|drawn| drawn.contains(&stamp))
    }

    pub fn knows(&self, stamp: RunId) -> bool {
        stamp.term() <= self.closed || self.has_drawn(stamp)
    }
}

/// The first and the last stamp of a term that [`History`] has no room for, or whose writes a restore has replaced.
#[derive(Serialize, Deserialize)]
pub struct PastStamps(pub RangeInclusive<RunId>);

/// The nodes that must have a write's stamp before it is acknowledged. While they change there are several sets, the oldest first.
#[derive(Serialize, Deserialize)]
pub struct VotersRecord {
    pub sets: Vec<Vec<Voter>>,
}

/// A node, and where it was when it was given its vote.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voter {
    pub node: String,
    pub machine: String,
    pub rack: Option<String>,
}

impl Voter {
    pub fn of(process: &Process) -> Self {
        Self { node: process.id.clone(), machine: process.machine.clone(), rack: process.rack.clone() }
    }
}

/// What a command is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Its receipts go with it, since its id never names another.
    Job(JobId),
    Submission,
    Load,
    /// Of a snapshot or a load.
    Removal,
    Export,
    Administration,
}

/// How a command came out. See [`Receipts`](super::Receipts).
#[derive(Serialize, Deserialize)]
pub struct ReceiptRecord {
    pub key: String,
    pub caller: String,
    pub subject: Subject,
    /// A later receipt has a higher one.
    pub number: u64,
    /// The cluster's [uptime](crate::context::Context::uptime) then.
    pub uptime: u64,
    /// What is needed to answer another try.
    pub outcome: phantom_api::Result<String>,
    #[serde(skip)]
    pub is_only_in_memory: bool,
}

#[derive(Serialize, Deserialize)]
pub struct TokenRecord {
    #[serde(flatten)]
    pub token: Token,
    /// Releases without grants did not write this. Their users could use every snapshot.
    #[serde(default)]
    pub is_bound_by_grants: bool,
}

/// The limits that the operator has set for one user, or for all.
#[derive(Serialize, Deserialize)]
pub struct QuotaRecord {
    pub user: String,
    pub limits: BTreeMap<Resource, u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub process: Process,
    pub memory: Option<u64>,
    pub draining: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotRecord {
    pub shape: Arc<Snapshot>,
    /// The idempotency key of its load.
    pub key: String,
    /// Of the request that loaded it.
    #[serde(default)]
    pub request: Option<Fingerprint>,
    /// Of what was read: the generator's settings, or the files with their sizes and versions.
    #[serde(default)]
    pub input: Option<Fingerprint>,
    #[serde(default)]
    pub origin: Origin,
    pub graph: Graph,
    /// The names that it has had to give up to the operator's loads.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_names: Vec<String>,
    /// Only its ids are left, for the results that need them.
    pub removed: bool,
    /// By shard, how many linked pairs of vertices have an end in it. Earlier builds did not write this.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<u64>,
    /// The most that the string ids of one shard take.
    #[serde(default)]
    pub id_bytes: u64,
    /// The layout that its load built, if it built one: on how many nodes, and the most that any had of each thing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_layout: Option<(usize, Census)>,
    /// What a later load needs to keep its placement, if it has one.
    #[serde(default)]
    pub placement: Option<phantom_ingest::PlacementRecord>,
    /// What is stored of the splits of its vertex table, ascending. Other snapshots may list the same objects.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splits: Vec<StoredSplit>,
    /// That of each of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub split_identities: Vec<Option<Identity>>,
    /// The origins of its rows, and by shard how many pieces say which row has which.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origins: Vec<OriginRecord>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origin_pieces: Vec<u32>,
}

/// Some splits that a load has stored, so that it need not store them again under the next leader.
#[derive(Serialize, Deserialize)]
pub struct SplitsRecord {
    pub id: RunId,
    /// That of the load.
    pub input: Fingerprint,
    pub splits: Vec<(Identity, StoredSplit)>,
}

impl SnapshotRecord {
    pub fn id(&self) -> RunId {
        self.shape.id
    }

    /// The series that its shards are stored as, each with the number of pieces in every shard.
    pub fn series(&self) -> impl Iterator<Item = (Object, Vec<u32>)> {
        let origins =
            (!self.origin_pieces.is_empty()).then(|| (self.id().origins(), self.origin_pieces.clone()));
        self.shape.objects().chain(origins)
    }

    /// Whether it is this user's own. With no user it is the operator who asks.
    pub fn may_be_removed_by(&self, user: Option<&str>) -> bool {
        user.is_none() || self.graph.user.as_deref() == user
    }
}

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
    /// Its jobs were given these ids, though some may have been removed since.
    pub jobs: Range<JobId>,
    pub options: Options,
    pub submitted_at: u64,
    /// It is written when the last of its jobs ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub activity: Option<ActivityRecord>,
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
    /// Whether it runs with its user's rights. Otherwise the operator submitted it, or a release without grants took it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_grant: bool,
    /// As it was submitted, so that even a bad job has a name and a user.
    pub line: JobLine,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uses: Vec<Use>,
    /// Its pieces, if its sources have been divided. Its progress is then that of the least advanced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub split: Option<JobPieces>,
    /// How many of its restarts the scheduler chose, to run it elsewhere.
    #[serde(default)]
    pub moves: u32,
    /// How many it chose in order to make room for other work.
    #[serde(default)]
    pub suspensions: u32,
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
    /// The cluster's [uptime](crate::context::Context::uptime) then, from which its result's age is counted.
    #[serde(default)]
    pub uptime_at_end: u64,
}

/// Another job whose result a job reads. Its user was allowed to when the job was submitted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Use {
    /// What the job's filters call it.
    pub alias: String,
    pub job: JobId,
    /// The names of its columns beside `id`.
    pub columns: Vec<String>,
}

impl JobRecord {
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
            started_at: None,
            turn_at: None,
            superstep: 0,
            progress: None,
            checkpointed_superstep: None,
            resumed_from: Vec::new(),
            end: None,
            uptime_at_end: 0,
        }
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
        self.split.iter().filter(|_| self.end.is_none()).flat_map(JobPieces::outputs)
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
        let pieces = self.split.iter().flat_map(JobPieces::pieces).filter_map(|piece| piece.output.as_ref());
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

/// Jobs that run together. It is stored once, with its first checkpoint, which fits exactly these lanes.
#[derive(Serialize, Deserialize)]
pub struct PassRecord {
    pub id: PassId,
    pub snapshot: RunId,
    pub options: Options,
    /// What each lane computes.
    #[serde(rename = "work")]
    pub lanes: Arc<[Job]>,
    /// The jobs that want each lane's answer. Identical jobs share a lane, and a lane that has none left is
    /// closed.
    #[serde(rename = "riders")]
    pub jobs_by_lane: Vec<Vec<JobId>>,
    /// The width of the attempt that made its checkpoint, which resumes at no other.
    #[serde(default)]
    pub width: Option<usize>,
    pub checkpoint: Option<Object>,
}

/// A pass's latest checkpoint, which takes the place of the one in its [`PassRecord`].
///
/// Lanes can take megabytes and a checkpoint can follow every superstep, so the two are written apart.
#[derive(Serialize, Deserialize)]
pub struct CheckpointRecord {
    pub pass: PassId,
    pub checkpoint: Object,
    /// The width of the attempt that made it. Builds that did not write this kept one width for the pass.
    #[serde(default)]
    pub width: Option<usize>,
    /// The lanes that were closed when it was committed. A pass that resumes from it may never answer them.
    #[serde(default)]
    pub closed: LaneSet,
}

impl PassRecord {
    /// The lanes whose answers somebody still wants, with what each computes.
    pub fn open_lanes(&self) -> impl Iterator<Item = (usize, &Job)> + Clone {
        self.lanes.iter().enumerate().filter(|&(lane, _)| !self.jobs_by_lane[lane].is_empty())
    }

    pub fn closed_lanes(&self) -> LaneSet {
        (0..self.lanes.len()).filter(|&lane| self.jobs_by_lane[lane].is_empty()).collect()
    }

    /// The width at which it must resume, if it has a checkpoint.
    pub fn saved_width(&self) -> Option<usize> {
        self.checkpoint.and(self.width)
    }

    /// How many of its lanes an attempt that starts now would do anything for. One that resumes leaves out the closed ones,
    /// if its algorithm can.
    pub fn lanes_at_work(&self, algorithms: Registry) -> usize {
        match self.checkpoint.is_some() && algorithms.can_narrow(&Vec::from_iter(self.lanes.iter())) {
            true => self.open_lanes().count(),
            false => self.lanes.len(),
        }
    }

    /// Takes a later checkpoint in place of its own.
    pub fn advance_to(&mut self, latest: &CheckpointRecord) {
        self.checkpoint = Some(latest.checkpoint);
        self.width = latest.width.or(self.width);
        let lanes = self.jobs_by_lane.iter_mut().enumerate();
        lanes.filter(|&(lane, _)| latest.closed.contains(lane)).for_each(|(_, jobs)| jobs.clear());
    }

    /// The changes that take it out of the catalogue, with its latest checkpoint.
    pub fn deletions(&self) -> [Change; 2] {
        [self.delete(), Change::Delete(format!("{}/{}", CheckpointRecord::TABLE, self.id))]
    }
}

/// What an attempt at a pass had cost when it last answered a job, or when it ended.
#[derive(Serialize, Deserialize)]
pub struct ReportRecord {
    pub run: RunId,
    pub cost: Cost,
    pub compute_seconds: f64,
    pub checkpoints: u64,
    pub jobs: u32,
    pub started_at: u64,
    pub ended_at: u64,
    pub timeline: Vec<Superstep>,
    #[serde(default)]
    pub group: GroupReport,
    /// The checkpoint at which it began. Its cost counts the supersteps before that too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumed_from: Option<Object>,
}

/// Which of its snapshot's groups a pass ran in.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct GroupReport {
    /// The run that built the group's layout.
    pub layout: Option<RunId>,
    /// How many groups there were when the pass ended, but no more than were planned when it began.
    pub among: u32,
    /// What forming groups has sent since the pass that ended before it.
    pub forming_bytes: u64,
}
