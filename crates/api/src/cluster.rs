//! The cluster's processes and their health, as `status` reports them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::BatchId;

/// How many batches [`Losses`] lists.
pub const MAX_BATCHES_IN_LOSSES: usize = 100;

/// What a leader beyond loopback waits for while its catalogue is blank.
pub const AWAITS_INIT: &str = "the catalogue is blank: if this cluster is new, run `phantom catalogue init` once; if its \
    coordinator has lost its disk, start the old nodes instead, which give the catalogue back";

/// The cluster as its leading coordinator sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Every node that has joined and has not left.
    pub nodes: Vec<NodeStatus>,
    /// The ids of the nodes that have been drained. They hold nothing that is needed, and can be switched off.
    #[serde(default)]
    pub drained: Vec<String>,
    /// The ids of the nodes that have been given up. Their disks may have the last copy of something.
    #[serde(default)]
    pub given_up: Vec<String>,
    /// Every coordinator that has ever stood for leader.
    pub coordinators: Vec<CoordinatorStatus>,
    /// How many shards and parts of outputs have fewer than two copies on machines that are up, or have both in one
    /// rack while two racks are up.
    pub under_replicated: u64,
    /// The racks that hold both copies of something, which would be lost with them.
    #[serde(default)]
    pub racks_with_both_copies: Vec<String>,
    /// Rises with every new leader, and whenever a node that has been given work fails.
    pub epoch: u64,
    /// Names this leader's term, and no other of any cluster.
    #[serde(default)]
    pub term_id: String,
    /// Records of the catalogue that cannot be read, up to 100 of them. All else is served without them.
    #[serde(default)]
    pub set_aside: Vec<SetAside>,
    /// Which machines the leader waits for before it answers or writes, and why, if it waits.
    #[serde(default)]
    pub waiting: Option<String>,
    /// The nodes whose word shows that the catalogue has lost no write.
    #[serde(default)]
    pub voters: Vec<String>,
    /// When the jobs that are queued or running are expected to have ended, in milliseconds since 1970. It follows from
    /// what the passes on their snapshots have cost so far, and leaves out jobs that wait for another's result.
    #[serde(default)]
    pub expected_finish: Option<u64>,
    /// The work whose nodes have all done nothing for it but wait for about 20 s or more, up to 100 pieces of it.
    #[serde(default)]
    pub stalled: Vec<StalledWork>,
}

/// Work that stands still.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StalledWork {
    /// Such as `the load of payments`.
    pub work: String,
    /// For how long.
    pub seconds: u64,
    /// The node whose wait is the likeliest cause.
    pub node: String,
    /// What that node waits for, such as `its disk`, if it knows.
    pub waits_for: Option<String>,
}

/// A record of the catalogue that cannot be used. It is kept, and so is the data that it may refer to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SetAside {
    /// Its name in the catalogue, such as `job/7`.
    pub record: String,
    /// What is wrong with it.
    pub reason: String,
}

/// What a process says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Process {
    /// Its name, which it keeps when it is started again.
    pub id: String,
    /// Its failure domain.
    pub machine: String,
    /// The rack or zone of that machine, if it was given one.
    #[serde(default)]
    pub rack: Option<String>,
    /// Whether the machine may be taken away at any time, with all of its kind.
    #[serde(default)]
    pub spot: bool,
    /// Its process id on that machine.
    pub pid: u32,
    /// Its folder.
    pub dir: String,
    /// The argv that starts it again, from any folder.
    pub command: Vec<String>,
    /// Where clients reach it.
    pub url: String,
}

/// Whether a process is serving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    /// It is serving; a coordinator may be a standby.
    Up,
    /// It is catching up, and answers nothing yet.
    Joining,
    /// Its copies are being moved elsewhere.
    Draining,
    /// It is silent or cut off.
    Down,
}

/// A node and its health.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// Who it is.
    #[serde(flatten)]
    pub process: Process,
    /// Whether it is serving.
    pub state: ProcessState,
    /// Why work is being kept from it, if it is far slower than the nodes on other machines or its disk hangs.
    #[serde(default)]
    pub slow: Option<String>,
    /// Why it is given no work, if that is for its links, for a disk that cannot store, or for failing again and again.
    #[serde(default)]
    pub left_out: Option<String>,
    /// Its resident memory at its latest heartbeat, in bytes.
    pub memory: u64,
    /// What it had allocated at that heartbeat by its own count, in bytes. That leaves out the program's code, and
    /// includes arrays that are not yet resident.
    #[serde(default)]
    pub allocated_memory: u64,
    /// The most resident memory that it has had, in bytes.
    pub peak_memory: u64,
    /// Its memory limit, in bytes.
    pub memory_limit: Option<u64>,
    /// How many times it has been counted as failed.
    pub failures: u32,
}

/// A coordinator and its role.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CoordinatorStatus {
    /// Who it is.
    #[serde(flatten)]
    pub process: Process,
    /// Whether it is serving.
    pub state: ProcessState,
    /// Whether it leads.
    pub leader: bool,
}

/// Some of the nodes that are down.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Absentees {
    /// Their names, or those of their machines or racks. An empty list means all that are down.
    pub names: Vec<String>,
}

/// What is missing, and is not known to be anywhere once some nodes are given up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Losses {
    /// Those nodes.
    pub nodes: Vec<String>,
    /// The snapshots that must then be loaded again.
    pub snapshots: Vec<String>,
    /// How many jobs that are done lose their results.
    pub results: u64,
    /// How many jobs that have not ended fail.
    pub jobs: u64,
    /// The batches of those jobs and results, the newest first, up to 100 of them.
    pub batches: Vec<BatchId>,
    /// Other machines that are down and may have some of all that. The leader cannot tell, so it does not count on them.
    #[serde(default)]
    pub unless_on: Vec<String>,
    /// Whether those nodes may also have the last copy of data that is kept for a newer backup, or for a record that is set aside.
    #[serde(default)]
    pub may_lose_unlisted: bool,
}
