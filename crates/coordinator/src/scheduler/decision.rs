//! What the scheduler decides, and what its policies conclude about one piece of waiting work.

use std::fmt;

use phantom_algorithms::Copies;
use phantom_api::{Error, JobId};
use phantom_format::jobs::{Job, Share};
use phantom_protocol::RunId;

use crate::ids::{ExportKey, LayoutId, LoadKey, NodeId, PassId};
use crate::placement::ByShard;
use crate::runs::Work;
use crate::runs::misfits::Refit;
use crate::tables::records::Options;
use crate::view::View;

/// One step that the cluster must take before it asks the scheduler for the next.
pub enum Decision {
    StartLoad {
        load: LoadKey,
        /// Where each shard is to be stored. Its first replica builds it.
        replicas: ByShard,
        /// The most that it may take on each node, if their memory is limited.
        memory: Option<u64>,
    },
    BuildLayout {
        snapshot: RunId,
        /// The node that is to compute on each shard.
        assignment: Vec<NodeId>,
        /// On each of them, at the peak.
        memory: u64,
        /// Whether it is for all of the snapshot's work, instead of for one of several groups.
        spans_ring: bool,
    },
    /// Starts an export that is overdue. Each shard is written by its node of the `assignment`.
    StartExport {
        export: ExportKey,
        assignment: Vec<NodeId>,
        writers: usize,
        memory: u64,
    },
    DropLayout(LayoutId),
    /// Has the passes on a layout save, and drops it when they have.
    VacateLayout(LayoutId),
    /// A job has not fitted in a group of so many nodes, so this snapshot's groups must be larger.
    EnlargeGroups(RunId, usize),
    /// These jobs do not fit on the ring, so the nodes that were left out for being slow or for their faults must join it again.
    RecallNodes(Vec<JobId>),
    /// A job does not fit on the nodes of its snapshot's layout, and may on others of the ring.
    Refit(Refit),
    /// Starts a new pass, whose jobs have been taken from the queue.
    StartPass(NewPass, Grant),
    /// Starts another attempt at a pass, from its checkpoint if it has one.
    ResumePass(PassId, Grant),
    /// Asks a running pass for a checkpoint, so that it can be suspended.
    AskToSave(PassId),
    /// Stops this attempt at a pass, a load or an export to make room. The work goes on later from what it has kept.
    Suspend(RunId),
    DropCheckpoint(PassId),
    /// Makes these lanes of an interrupted pass a pass of their own. Both resume from the same checkpoint.
    DividePass(PassId, Vec<usize>),
    /// Gives a pass's jobs back to the queue, to start afresh.
    SplitPass(PassId),
    /// Replaces a queued share of a job by so many smaller ones, up to [`View::most_ways_to_split`](crate::view::View).
    SplitJob(JobId, Share, u32),
    /// Takes these lanes from a pass, whose other lanes go on. Their jobs are queued again, or if the pass has a
    /// checkpoint, they wait as a second pass that resumes from it.
    TakeBack(PassId, Vec<usize>),
    /// Stops a running pass at a recent checkpoint, asking for one if need be, so that it can resume on this layout.
    MovePass(PassId, LayoutId),
    FailJob(JobId, String),
    /// Fails every job on this snapshot that has not ended.
    FailJobsOn(RunId, String),
    FailLoad(LoadKey, Error),
}

impl Decision {
    /// The jobs, the interrupted pass, the load or the export that it starts an attempt at.
    pub(super) fn started(&self) -> Vec<Candidate> {
        match self {
            Self::StartPass(pass, _) => {
                pass.jobs_by_lane.iter().flatten().copied().map(Candidate::Job).collect()
            }
            Self::ResumePass(id, _) => vec![Candidate::Pass(*id)],
            Self::StartLoad { load, .. } => vec![Candidate::Load(load.clone())],
            Self::StartExport { export, .. } => vec![Candidate::Export(export.clone())],
            _ => Vec::new(),
        }
    }
}

pub struct NewPass {
    pub snapshot: RunId,
    pub options: Options,
    pub lanes: Vec<Job>,
    pub jobs_by_lane: Vec<Vec<JobId>>,
}

/// Where a pass runs, and what it is promised on each node there.
#[derive(Clone, Copy)]
pub struct Grant {
    pub layout: LayoutId,
    pub copies: Copies,
    /// The most of its tasks that run at once.
    pub width: usize,
    /// The most of one job's tasks that do. It is less than the width only for a pass that resumes in less memory.
    pub breadth: usize,
    pub bytes: u64,
    /// Whether it is let in ahead of the queue.
    pub is_express: bool,
}

/// A piece of work that is waiting to start.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Candidate {
    Load(LoadKey),
    /// A pass that was interrupted.
    Pass(PassId),
    /// A queued job, which would be the first of a new pass.
    Job(JobId),
    /// An export, which is a candidate only once it is overdue.
    Export(ExportKey),
}

impl Candidate {
    /// What running work would be if it waited.
    pub fn of(work: &Work) -> Option<Self> {
        match work {
            Work::Load(key) => Some(Self::Load(key.clone())),
            Work::Pass(id) => Some(Self::Pass(*id)),
            Work::Export(key) => Some(Self::Export(key.clone())),
            Work::Layout(_) | Work::Sum(_) => None,
        }
    }

    pub fn jobs(&self, view: View) -> Vec<JobId> {
        match *self {
            Self::Job(id) => vec![id],
            Self::Pass(id) => view.passes[id].jobs().collect(),
            Self::Load(_) | Self::Export(_) => Vec::new(),
        }
    }

    /// The snapshot whose layout it needs, if it needs one.
    pub fn snapshot(&self, view: View) -> Option<RunId> {
        match *self {
            Self::Job(id) => Some(view.tables.jobs[id].snapshot),
            Self::Pass(id) => Some(view.passes[id].record.snapshot),
            Self::Load(_) | Self::Export(_) => None,
        }
    }
}

impl fmt::Display for Candidate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Load(_) => f.write_str("a load"),
            Self::Export(_) => f.write_str("an export"),
            Self::Pass(_) => f.write_str("an interrupted pass"),
            Self::Job(id) => write!(f, "job {id}"),
        }
    }
}

/// Why a candidate cannot start yet.
pub enum Obstacle {
    /// Its snapshot's layout is being built.
    Building,
    /// Nothing can start on its snapshot.
    Snapshot(Wait),
    /// It cannot start, but other work on its snapshot may.
    Own(Wait),
    /// The same, and these jobs would share its pass. Any pass around one of them would be the same, or a thinner one.
    Shared(Wait, Vec<JobId>),
    /// There is no slot for a pass of its width. That goes for the same users' and batches' other jobs of the same algorithms.
    Width(Vec<JobId>),
    /// It can soon start on better terms, which anything that started now would spoil.
    Imminent,
}

impl Obstacle {
    /// What running work would have to give up, unless only time can help.
    pub fn need(&self) -> Option<&Need> {
        match self {
            Self::Own(wait) | Self::Shared(wait, _) | Self::Snapshot(wait) => wait.need.as_ref(),
            Self::Building | Self::Width(_) | Self::Imminent => None,
        }
    }
}

/// A reason to wait, for the user.
pub struct Wait {
    pub reason: String,
    /// What running work would have to give up, unless only time can help.
    pub need: Option<Need>,
}

impl Wait {
    pub fn for_time(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), need: None }
    }
}

/// What a candidate lacks because of running work.
pub struct Need {
    pub nodes: Vec<NodeId>,
    pub lack: Lack,
    /// The layout that it will run on, which cannot be dropped to make room.
    pub layout: Option<LayoutId>,
}

/// What a candidate needs on each of some nodes.
#[derive(Clone, Copy, PartialEq)]
pub enum Lack {
    /// So many free bytes.
    Memory(u64),
    /// That no pass runs there at all.
    Solitude,
    /// That neither a pass which must run alone is there, nor the most passes that a node takes.
    Place,
}

/// What a policy says instead of giving what it was asked for.
pub enum Verdict {
    /// This comes first, and then the candidate is considered again.
    Do(Decision),
    Wait(Obstacle),
}

impl From<Decision> for Verdict {
    fn from(decision: Decision) -> Self {
        Self::Do(decision)
    }
}

impl From<Obstacle> for Verdict {
    fn from(obstacle: Obstacle) -> Self {
        Self::Wait(obstacle)
    }
}
