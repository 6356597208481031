//! What a node tells its coordinator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use phantom_api::{MAX_SAMPLED_ID_BYTES, Process};
use phantom_format::jobs::Id;
use phantom_format::pass::PassReport;
use phantom_ingest::Summary;
use phantom_layout::Census;
use phantom_runtime::progress::Standstill;
use phantom_storage::{Error, Failure, Object, Stock, Synced};
use phantom_transport::{Address, Broken, Epoch};
use serde::{Deserialize, Serialize};

use crate::{ClusterId, ExportFile, LaneSet, Resource, RouteVersion, RunId, Speed, Usage, Vitals};

/// The first message of a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "there is one for each connection")]
pub enum Hello {
    /// From a node.
    Node(NodeHello),
    /// From a standby coordinator. It sends nothing else but [`Report::Callers`], as its heartbeats.
    Standby(Process),
    /// From a coordinator that has taken over this cluster's embedded catalogue, to the one that led it last. It says only
    /// whether the voters have vouched for it.
    Successor(ClusterId, bool),
}

/// Who a node is, and what it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeHello {
    /// What it says of itself.
    pub process: Process,
    /// A name that also depends on its host and its whole path, if hosts that share a `--machine` may share the first.
    pub spare_name: Option<String>,
    /// Where other nodes reach it.
    pub address: Address,
    /// Its memory limit.
    pub memory: Option<u64>,
    /// Its compute threads.
    pub threads: usize,
    /// The cluster that its disk belongs to, unless the disk is new.
    pub cluster: Option<ClusterId>,
    /// The highest epoch that it has seen.
    pub epoch: Epoch,
    /// The highest [stamp](crate::Order::Stamp) that it was given.
    pub stamp: Option<RunId>,
    /// The highest stamp whose write it has [kept](crate::Order::Keep). No client need have been told of that.
    pub kept: Option<RunId>,
    /// See [`Vitals::tail_room`].
    pub tail_room: Option<u64>,
    /// For how long its process has run.
    pub clock: Duration,
    /// Its latest [lease](crate::Order::Lease), unless it has had none since it started.
    pub leased_at: Option<Duration>,
    /// Whether it still has a session with another leader, which is silent. It may yet vote there.
    pub has_leader: bool,
    /// The furthest that came with a stamp.
    pub milestones: Milestones,
    /// Its highest stamp when it was first told that it had been drained, unless it has joined under another name since.
    pub drained_at: Option<RunId>,
    /// How its last process crashed. A kill or a loss of power is no crash.
    pub crash: Option<String>,
    /// Whether its disk hangs. It then lists nothing, and asks only for that to be known.
    #[serde(default)]
    pub is_disk_hung: bool,
    /// The parts of layouts that it has in memory.
    pub seats: Vec<Seat>,
    /// All that is on its disk.
    pub stock: Stock,
}

/// A node's place in a layout. Its part follows from that alone, whichever nodes have the other seats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seat {
    /// The run that built it.
    pub layout: RunId,
    /// What is laid out.
    pub snapshot: RunId,
    /// For each shard, the rank that computes on it.
    pub ranks: Arc<[u32]>,
    /// The node's rank.
    pub rank: usize,
}

impl NodeHello {
    /// Whether the node has nothing that a client could miss, and so may join any cluster.
    pub fn is_unbound(&self) -> bool {
        self.milestones.first_use.is_none() && !self.is_disk_hung && self.stock == Stock::default()
    }
}

/// What nodes remember beside a stamp, since it must outlast even a restore of the catalogue. Each only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Milestones {
    /// When the cluster first wrote something for a client, in milliseconds since 1970.
    pub first_use: Option<u64>,
    /// The latest revocation of a token or a grant.
    pub revocation: Option<RunId>,
    /// The highest id of a job or a batch.
    pub last_id: u64,
    /// The latest count of the nodes.
    pub roll: Roll,
    /// The last stamp before the latest drain ended.
    pub drain: Option<RunId>,
}

/// How many nodes could vote, as of some change of those nodes or of the voters. A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Roll(pub u64);

impl Roll {
    /// The one after this, with so many nodes.
    pub fn next(self, nodes: u32) -> Self {
        Self(((self.0 >> 32) + 1) << 32 | u64::from(nodes))
    }

    /// How many it counts.
    pub fn nodes(self) -> u32 {
        self.0 as u32
    }
}

impl Milestones {
    /// The first use of a cluster that is from before that was noted.
    pub const LONG_AGO: u64 = 1;
}

/// A message from a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// Opens the session.
    Hello(Box<Hello>),
    /// Answers [`StandBy`](crate::Order::StandBy): the node still looks for a leader.
    Waiting,
    /// A sign of life, with what the node has observed of itself.
    Heartbeat(Vitals),
    /// It has been told to stop, and will when its session ends or in a few seconds.
    Leaving,
    /// The processor time that the node has used since it last said, and what it has sent, for whatever work.
    Processor {
        /// In core-seconds.
        used: f64,
        /// The bytes that it has written to other processes of the cluster.
        #[serde(default)]
        sent: u64,
        /// Within how many of the last seconds.
        period: f64,
    },
    /// Asks whether the [permit](phantom_api::Service::permit) of a download link still holds.
    Permit(String),
    /// Asks whether its work should go on waiting for a node that has been silent to it for so long.
    Silent(Address, Duration),
    /// News of a run.
    Run(RunId, Event),
    /// Ends a [repair task](crate::RepairTask): all that is on the disk now, and what went wrong, if anything did.
    Stock(Stock, Option<Fault>),
    /// Something on the disk failed its checksum, so the last stock is out of date.
    Damage,
    /// The objects that have that damage. A stock says nothing of those that have yet to be committed.
    Spoilt(BTreeSet<Object>),
    /// This [stamp](crate::Order::Stamp) is on the disk.
    Witnessed(RunId),
    /// Whether one more of the stretches that it was told to [keep](crate::Order::Keep) is on the disk.
    Kept(bool),
    /// Answers a [recall](crate::Order::Recall) with the latest stretches that it has yet to give, the oldest first, or with none.
    Tail(Vec<Bytes>),
    /// From a standby: the names of the nodes that have lately called it in search of a leader.
    Callers(Vec<String>),
    /// Whether another node answered a probe.
    Probed(Address, bool),
    /// Answers the [measurement](crate::Measurement) of this round, with the speed if one could be found.
    Measured(Resource, u64, Option<Speed>),
    /// Its disk has not taken its base, or has dropped writes since. It comes before the [answer](Self::Kept) for that stretch.
    LacksBase,
    /// The [room](Vitals::tail_room) that its tail has left. It too comes before the answer for a stretch.
    TailRoom(u64),
    /// Its tail has rotted, or lacks something for which its disk now has room.
    WantsBase,
    /// Asks where some of a vertex table is.
    Seek(crate::Sought),
}

/// A step in one node's part of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// How far a load has come, from 0 to 1. Only rank 0 says.
    Loading(f64),
    /// The node's keys and ids are fsynced at all their replicas, and a later attempt could go on from them. Rank 0 says how.
    Numbered(Option<Arc<phantom_ingest::Numbered>>),
    /// The node's keys, ids and topologies are fsynced at all their replicas. It says how much memory the rest of the
    /// load needs, unless that is all that it was given. Rank 0 adds the summary so far.
    TopologyStored(Option<u64>, Option<Summary>),
    /// So is its share of the vertex table.
    ColumnsStored,
    /// All that the node stores is fsynced at all its replicas, and only the layout is left. Rank 0 adds the summary.
    AllStored(Option<Summary>),
    /// The node's shards are fsynced at all their replicas, and its layout is built, unless that was left to the jobs.
    /// Rank 0 adds the summary.
    Loaded(Option<Census>, Option<Summary>),
    /// The node's layout is built, from so many bytes that it fetched from other nodes.
    Built(Census, u64),
    /// How many of the node's vertices the filter of each lane of a pass keeps, and how many it has in all.
    Selected(Vec<u64>, u64),
    /// For what share of the last moment the node's cores were busy, with whatever work. Only rank 0 of a pass says.
    Busy(f64),
    /// The superstep that a pass has reached. Only rank 0 says.
    Reached(u64),
    /// The program of a pass has done this share of its work. Few programs can tell.
    Advanced(f64),
    /// The node's parts of this superstep's checkpoint are fsynced at all their replicas. These lanes had been
    /// answered by then, so a pass that resumes from it will not answer them again.
    Checkpointed(u64, LaneSet, RouteVersion),
    /// These lanes have ended while the pass goes on, and the node's parts of their outputs are fsynced at all their
    /// replicas. It keeps them until the lanes are withdrawn, in case the pass is rerouted first. The report is of the
    /// pass so far.
    Answered(Answers, PassReport, RouteVersion),
    /// A pass has begun to store a checkpoint after this superstep. Only rank 0 says.
    Saving(u64),
    /// A member has stored so many bytes as its part of a checkpoint, counting one copy.
    Saved(u64),
    /// A lane has its answer after this superstep, though that has yet to be stored. Only rank 0 says.
    LaneEnded(usize, u64),
    /// The last superstep is over, and only the outputs remain to be stored. Only rank 0 says.
    Computed,
    /// As [`Answered`](Self::Answered), for the last lanes of a pass that has ended.
    Finished(Answers, PassReport, RouteVersion),
    /// A node outside the group has let a pass down, which now waits to be [rerouted](crate::Order::Reroute).
    Hindered(Fault, RouteVersion),
    /// The node's parts of a sum are fsynced at all their replicas.
    Summed,
    /// A file of an export is staged.
    Staged(ExportFile),
    /// The node has staged all its files.
    Exported,
    /// The node has given up its part.
    Failed(Fault),
    /// The node's part in a load or an export waits for a mount that does not answer, or no longer does. It is repeated while one hangs.
    HeldUp(Option<SilentMount>),
    /// What a user's load has taken on this node, [rounded down](crate::Allowance::round_down).
    Used(Usage),
    /// The splits of one object, which the node has read, are fsynced at these nodes.
    SplitsStored(Vec<crate::StoredSplit>, Vec<Address>),
    /// From now on a pass takes no more than so many bytes on any member, and all have freed the rest. Only rank 0 says.
    Needs(u64),
    /// Some replicas have synced more of what the node stores. It comes before the event that lets that be committed.
    Synced(Synced, RouteVersion),
    /// Another node has failed to read back its copy of something that a load inherits.
    Unsound(Address, Object),
    /// The node's part has long made no step, or has made one again. It is repeated while that lasts.
    Still(Option<Standstill>),
}

/// A mount or a bucket that has left a call unanswered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SilentMount {
    /// Its mount point or its URL.
    pub name: String,
    /// Whether that has lasted so long that a load which holds rows must begin to yield, if other work is to get its turn in time.
    pub is_long_silent: bool,
    /// Whether it has lasted too long for the mount to be only slow.
    pub hangs: bool,
    /// Whether the node's part in a load holds no rows yet, so that it takes little memory and has nothing to lose.
    pub is_at_start: bool,
}

/// Lanes, each with its answer or the reason that it has none. The reason is empty if only another node knows it.
pub type Answers = Vec<(usize, Result<Answer, String>)>;

/// What one node, or all, know of one lane's output.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// How many rows it has.
    pub rows: u64,
    /// What one copy of them takes. Earlier releases did not record this.
    #[serde(default)]
    pub bytes: u64,
    /// The sources that the algorithm sampled.
    pub sampled: Vec<Id>,
    /// The sources that the job left out, because they are unknown or filtered out.
    #[serde(default)]
    pub skipped: Vec<Id>,
    /// How many iterations ran, if the job left that open. Every node says the same.
    #[serde(default)]
    pub iterations: Option<u64>,
    /// Whether it reached its tolerance, if it has one. Every node says the same.
    #[serde(default)]
    pub converged: Option<bool>,
    /// By shard, how many pieces it is stored as, unless it is keyed by vertex and so has one part for each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pieces: Vec<u32>,
}

impl Answer {
    /// The length of each sampled or skipped id that is a string.
    pub fn lengths_of_ids(&self) -> impl Iterator<Item = usize> {
        self.sampled
            .iter()
            .chain(&self.skipped)
            .filter_map(|id| if let Id::Text(text) = id { Some(text.len()) } else { None })
    }
}

/// Fails a job whose sampled ids have so many bytes of text, if that is too many to send and keep.
pub fn check_sampled_ids(bytes: usize) -> Result<(), String> {
    if bytes <= MAX_SAMPLED_ID_BYTES {
        return Ok(());
    }
    let most = MAX_SAMPLED_ID_BYTES >> 20;
    Err(format!(
        "the ids of its sampled sources take more than the {most} MiB that a report may list; ask for fewer `samples`, or \
         pick the sources with `sources_where`"
    ))
}

/// Why a node gave up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fault {
    /// A connection broke or fell silent. The node goes on to probe the peer, if it knows which.
    Network(Option<Address>, String),
    /// The disk of this node, which may be another, is full or failing.
    Disk(Address, String),
    /// No source could supply a blob.
    Unreadable(String),
    /// The input is bad. Another attempt would fare no better.
    Input(String),
    /// This node, which may be another, cannot get at a load's input. Another machine might.
    Inaccessible(Address, String),
    /// A load has stored more than its user's quotas allow.
    OverQuota(String),
    /// The work does not fit in the node's memory.
    NoRoom(String),
    /// The node reached its memory limit, and stopped this work. With less beside it, the work may fit.
    OutOfMemory(String),
    /// The checkpoint is another build's, or does not match its pass. The pass must start again without it.
    RefusedCheckpoint(String),
    /// The work was stuck on this node, which may be another, or between all its members.
    Stalled(Option<Address>, String),
}

impl Fault {
    /// Whether a disk had no room.
    pub fn is_full_disk(&self) -> bool {
        matches!(self, Self::Disk(_, reason) if *reason == Error::Full.to_string())
    }

    /// The node whose link or disk is to blame, if that is known.
    pub fn culprit(&self) -> Option<&Address> {
        match self {
            Self::Network(peer, _) | Self::Stalled(peer, _) => peer.as_ref(),
            Self::Disk(node, _) => Some(node),
            _ => None,
        }
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Disk(node, reason) => write!(f, "the node at {node} cannot store data: {reason}"),
            Self::RefusedCheckpoint(reason) => write!(f, "the checkpoint is refused: {reason}"),
            Self::Network(_, reason)
            | Self::Unreadable(reason)
            | Self::Input(reason)
            | Self::Inaccessible(_, reason)
            | Self::OverQuota(reason)
            | Self::OutOfMemory(reason)
            | Self::Stalled(_, reason)
            | Self::NoRoom(reason) => f.write_str(reason),
        }
    }
}

impl From<Broken> for Fault {
    fn from(broken: Broken) -> Self {
        Self::Network(broken.peer.clone(), broken.to_string())
    }
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Self {
        match &failure.error {
            Error::Full | Error::Disk(_) | Error::Unsupported(_) => {
                Self::Disk(failure.node, failure.error.to_string())
            }
            // A lack of descriptors usually passes, so it is held against the node only if it stops work again and again.
            Error::Unreachable(_) | Error::Exhausted(_) => {
                Self::Network(Some(failure.node.clone()), failure.to_string())
            }
            Error::Stalled(_) => Self::Stalled(Some(failure.node.clone()), failure.to_string()),
            Error::OutOfMemory(_) => Self::OutOfMemory(failure.to_string()),
            Error::Fenced { .. } => Self::Network(None, failure.to_string()),
            Error::Missing(_) | Error::Damaged(_) | Error::Incomplete(..) => {
                Self::Unreadable(failure.to_string())
            }
        }
    }
}

impl From<phantom_format::graph::Malformed> for Fault {
    fn from(error: phantom_format::graph::Malformed) -> Self {
        Self::Unreadable(error.to_string())
    }
}
