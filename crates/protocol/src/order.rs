//! What a coordinator tells a node.

use std::sync::Arc;
use std::time::Duration;

use phantom_format::jobs::Job;
use phantom_format::pass::Copies;
use phantom_ingest::{Earlier, Origins, Source};
use phantom_layout::{Census, Mirroring};
use phantom_storage::{Note, Object, Want};
use phantom_transport::{Address, Epoch};
use serde::{Deserialize, Serialize};

use crate::{
    Allowance, ClusterId, Directory, Export, LaneSet, Measurement, Route, RunId, SegmentId, Snapshot,
};

/// A message from the leading coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Accepts a [`Hello`](crate::Hello). The time is the leader's failure timeout, which may be shorter than the node's.
    Welcome(ClusterId, Epoch, Duration),
    /// Turns a [`Hello`](crate::Hello) away, with the reason.
    Refuse(String),
    /// Answers a node's [`Hello`](crate::Hello) from a coordinator that does not lead, and is repeated for each [`Waiting`](crate::Report::Waiting).
    StandBy,
    /// A sign of life.
    Heartbeat,
    /// Whether many nodes have recently been late, so that a peer's silence says less than it would.
    Strained(bool),
    /// Whether to go on waiting, for the earliest [silence](crate::Report::Silent) that has had no answer.
    Bear(bool),
    /// The last epoch is over, and every run with it. Layouts that were built stay.
    Epoch(Epoch),
    /// Load a snapshot, then build its layout under the same run.
    Load(RunId, Load),
    /// Ends a load of which an earlier attempt has stored everything, by making these copies whole.
    CompleteLoad(RunId, EarlierCopies),
    /// Jobs wait for this [load](Load::load).
    Awaited(RunId, Awaited),
    /// A [load](Load::load) has ended, so what its attempts have saved can go.
    ForgetLoad(RunId),
    /// A [load](Load::load) is suspended, so what its attempts have saved must leave the memory to other work.
    SpillLoad(RunId),
    /// Build a layout.
    Build(RunId, Build),
    /// Run a pass.
    Pass(RunId, Pass),
    /// Add up the outputs of a job's pieces.
    Sum(RunId, Sum),
    /// Stage some files of an export.
    Export(RunId, Export),
    /// Store what a pass has not yet had committed on other replicas, and ask other sources. The pass goes on.
    Reroute(RunId, RouteVersion, Vec<Route>),
    /// Nobody wants these lanes of a pass any more: their answers are committed, or their jobs have left. The set only grows.
    Withdraw(RunId, LaneSet),
    /// Have a pass make a checkpoint as soon as it can.
    Checkpoint(RunId),
    /// Abandon a run, and drop its layout if it built one.
    Stop(RunId),
    /// Repair the disk, then report the [stock](crate::Report::Stock).
    Repair(RepairTask),
    /// Delete objects that nothing refers to.
    Delete(Vec<Object>),
    /// Remember that the catalogue has come this far, and past these milestones, and tell any later leader.
    Stamp(RunId, crate::Milestones),
    /// Remember that you have been sent every stamp that was drawn before your [clock](crate::Vitals::clock) read this.
    Lease(Duration),
    /// Keep this stretch of the catalogue's latest writes, or part of its base, and say when it is on the disk. The tail then
    /// has the write of this stamp, if there is one. Put so many bytes by for when the disk is full.
    Keep(Note, Option<RunId>, u64),
    /// Answers a [`Hello`](crate::Hello) while the store lacks writes: send the next part of the [tail](crate::Report::Tail).
    Recall,
    /// The time by the leader's clock, in milliseconds since 1970. The names that it signs expire by that clock.
    Time(u64),
    /// Say whether another node can be reached.
    Probe(Address),
    /// Find out how fast a part of the machine is.
    Measure(Measurement),
    /// These nodes are slow now, and are to be asked last for any blob.
    Avoid(Arc<[Address]>),
    /// These nodes sit out for a cut. A question between one of them and any other goes by way of the leader.
    CutOff(Arc<[Address]>),
    /// The node has been drained, and should exit.
    Retire,
    /// Delete these [rotten packs](phantom_storage::Stock::rotten_packs), since nothing lacks a copy without them.
    Discard(Vec<u64>),
    /// Answers the node's earliest [question](crate::Report::Seek) that is open.
    Found(crate::Found),
    /// Whether the earliest [permit](crate::Report::Permit) that has had no answer still holds.
    Permitted(bool),
    /// Whatever lacked a copy when the node joined has it now, as far as it can be rebuilt. So the next machine may be stopped.
    Ready,
    /// This layout has lost a member. Keep your part while there is room, since its seat may be ordered built again.
    KeepSeat(RunId),
    /// Build and keep a part whose node may soon be given up, unless other work comes first. No epoch ends this.
    PrepareSeat(RunId, Build),
}

/// The group of nodes that shares a load or a layout, as one of them is told of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peers {
    /// By rank. Each has at least one shard.
    pub members: Arc<[Address]>,
    /// For each shard, the rank that computes on it.
    pub ranks: Arc<[u32]>,
    /// The receiver's rank.
    pub rank: usize,
}

impl Peers {
    /// Whether its receiver has the same seat in both, whoever has the others.
    pub fn has_same_seat(&self, other: &Self) -> bool {
        self.rank == other.rank && self.ranks == other.ranks
    }

    /// Of one item for each shard, those of its receiver's shards.
    pub fn own<T: Clone>(&self, by_shard: &[T]) -> Vec<T> {
        let own = by_shard.iter().zip(&*self.ranks).filter(|&(_, &rank)| rank as usize == self.rank);
        own.map(|(item, _)| item.clone()).collect()
    }
}

/// How many times a pass has been rerouted. What was stored counts only if its version is still the latest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteVersion(pub u32);

/// What the jobs that wait for a load want of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Awaited {
    /// Whether they would not win back the time that placing the vertices takes.
    pub is_little_work: bool,
}

/// One node's part in a load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    /// Names the load in all its attempts. A node saves its work under this number, for the next attempt.
    pub load: RunId,
    /// The same for any leader's load of the same splits by the same user, which may go on from that work.
    pub plan: phantom_ingest::Identity,
    /// What it does about the nodes that earlier attempts have lost.
    pub haste: Haste,
    /// What to read.
    pub source: Arc<Source>,
    /// Whether it has far more memory than it needs, so that its steps may overlap.
    pub has_ample_memory: bool,
    /// Which of its splits this node reads, ascending.
    pub splits: Vec<usize>,
    /// Those that another node has too, and that the quicker of the two reads.
    pub shared_splits: Vec<usize>,
    /// False if its machine could not get at the input in an earlier attempt. It then only builds and stores shards.
    pub may_read: bool,
    /// Which remote copies the layout keeps.
    pub mirroring: Mirroring,
    /// Who takes part.
    pub peers: Peers,
    /// For each shard that the node owns, in order.
    pub routes: Vec<Route>,
    /// The most memory that the load may take, if that is limited.
    pub memory: Option<u64>,
    /// What its user's quotas leave it, unless it is the operator's.
    pub allowance: Option<Allowance>,
    /// Where its edges come from.
    pub origins: Arc<Origins>,
    /// The snapshot whose placement it may keep, or whose segments it inherits.
    pub like: Option<Like>,
    /// The earlier attempt that it goes on from, if one has numbered the vertices.
    pub resumed: Option<Resumed>,
    /// Those of its splits that are [stored](crate::StoredSplit) already, ascending.
    pub stored_splits: Vec<crate::HeldSplit>,
    /// Of the stored splits and the inherited segments.
    pub copies: Box<EarlierCopies>,
}

/// What was stored before an attempt at a load, and one member must make sure of before it reports the load done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlierCopies {
    /// Names the load. What is older than that may have rotted unseen, and is read back.
    pub load: RunId,
    /// The shards of which the member must have a sound copy.
    pub own: Vec<Want>,
    /// The shards that it has each of their `holders` read back, since those are not told to themselves.
    pub others: Vec<Want>,
}

/// What a load puts off or gives up while nodes keep failing, so that the steps which cannot be resumed fit between two failures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Haste {
    /// Nothing.
    None,
    /// The lost copies of its splits are replaced only once all else is stored.
    CopiesLast,
    /// Nor does it search for a placement.
    SkipsSearch,
}

/// An earlier snapshot, as one node of a load needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Like {
    /// The run that loaded it.
    pub snapshot: RunId,
    /// Its placement, if that may be kept.
    pub earlier: Option<Earlier>,
    /// All its segments.
    pub segments: Vec<SegmentId>,
    /// Where those of its shards are that the node reads.
    pub routes: Vec<Route>,
}

/// An earlier attempt at a load, as one node of a later one needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resumed {
    /// That attempt.
    pub run: RunId,
    /// Its numbering.
    pub numbered: Arc<phantom_ingest::Numbered>,
    /// Where it has stored the shards that the node builds.
    pub routes: Vec<Route>,
}

/// One node's part in building a layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Build {
    /// What to lay out.
    pub snapshot: Arc<Snapshot>,
    /// Who takes part.
    pub peers: Peers,
    /// For each shard that the node owns, in order.
    pub routes: Vec<Route>,
}

/// A result that a pass joins to its own snapshot, by the users' ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForeignResult {
    /// Its parts.
    pub output: Object,
    /// The snapshot that it is of. Only its ids need still be stored.
    pub snapshot: Snapshot,
    /// Where each of that snapshot's shards has its part and its ids.
    pub routes: Directory,
}

/// One node's part in a pass. Only its directory and its foreign results grow with the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pass {
    /// The run that built the layout.
    pub layout: RunId,
    /// One for each lane.
    pub jobs: Arc<[Job]>,
    /// The lanes that are [withdrawn](Order::Withdraw) from the start.
    pub withdrawn: LaneSet,
    /// Whether mirrors hold values.
    pub copies: Copies,
    /// The most tasks that may run at once.
    pub width: usize,
    /// The most of one job's tasks that do, if it resumes in less memory than its checkpoint was made in. A pass that
    /// resumes also holds nothing of the lanes that are withdrawn.
    pub breadth: usize,
    /// The memory that it was promised on each node.
    pub memory: u64,
    /// What the layout's fullest node holds.
    pub census: Census,
    /// Supersteps between checkpoints, unless the interval is to adapt.
    pub checkpoint_every: Option<u64>,
    /// Whether columns and selections may come from earlier passes, and be kept for later ones.
    pub sharing: bool,
    /// The checkpoint to start from, which also holds what the jobs' filters and sources came to.
    pub resume: Option<Object>,
    /// For filters that read other jobs' results on a snapshot with string ids.
    pub directory: Directory,
    /// The results of other snapshots that its open lanes use, unless it resumes.
    pub foreign: Arc<[ForeignResult]>,
    /// For each shard that the node owns, in order.
    pub routes: Vec<Route>,
}

/// One node's part in adding up a job that was split. The sum is the run's first output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sum {
    /// The output of each piece.
    pub terms: Arc<[Object]>,
    /// For each shard that the node adds up.
    pub routes: Vec<Route>,
}

/// Work that brings one node's disk closer to what it should hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RepairTask {
    /// Shards of objects whose replicas have them whole, and which this node need not keep.
    pub drop: Vec<Want>,
    /// What the node lacks.
    pub fetch: Vec<Want>,
}
