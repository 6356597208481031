//! What the leader learns of how fast a node's machine is.
//!
//! Every heartbeat carries [`Vitals`], which cost nothing to collect and can only raise a suspicion. To settle one,
//! the leader orders a [`Measurement`] of the suspect and of a few of its peers, and each answers with a [`Speed`].

use phantom_runtime::memory::Usage;
use phantom_storage::FreeSpace;
use phantom_transport::Address;
use serde::{Deserialize, Serialize};

/// A part of a machine that can be slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// Its speed is in cores.
    Processor,
    /// Its speed is in bytes a second, in the slower direction.
    Link,
    /// Its speed is in bytes a second that are written and synced.
    Disk,
}

/// What a node has observed of itself since its last heartbeat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    /// The memory of the process.
    pub memory: Usage,
    /// The room on its disk, if that is known.
    pub free_space: Option<FreeSpace>,
    /// The bytes of columns that it had there when that was measured, and that give way to anything else.
    pub shelved_bytes: u64,
    /// How many bytes of new work the catalogue's tail could take there, if that is known.
    #[serde(default)]
    pub tail_room: Option<u64>,
    /// How many of its compute threads its affinity and its quota let it run at once.
    pub cores: usize,
    /// How many cores its host has for all the nodes on it, or 0 if that is not known.
    #[serde(default)]
    pub host_cores: usize,
    /// The share of the time that its cores wanted which their host gave to others, if they wanted enough to tell.
    #[serde(default)]
    pub stolen: Option<f64>,
    /// Whether one of its timers was late, for whatever reason.
    pub was_stalled: bool,
    /// The longest that work for its sockets has waited for their thread. Others may take that for silence.
    #[serde(default)]
    pub lag: std::time::Duration,
    /// For how long the process has run.
    pub clock: std::time::Duration,
    /// How long the period was, in seconds.
    pub seconds: f64,
    /// The bytes that it received from other processes of the cluster.
    pub received: u64,
    /// The bytes that it sent to them.
    pub sent: u64,
    /// The bytes that its disk made durable.
    pub synced: u64,
    /// For how many seconds something was waiting for its disk to write.
    pub disk_wait: f64,
    /// Whether its disk answers.
    #[serde(default)]
    pub disk: DiskState,
}

/// How long the oldest call to a node's disk has been under way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskState {
    /// Not for long, if there is one.
    #[default]
    Answering,
    /// For seconds, as happens to a sound disk on a starved host.
    Stalling,
    /// For longer than its deadline.
    Hung,
}

/// An order to measure a resource. It is answered within about half a second, however slow the resource is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measurement {
    /// What to measure.
    pub resource: Resource,
    /// Tells the answer from a late one to an earlier order.
    pub round: u64,
    /// A speed at which the node may stop early, if the leader only wants to know that it is reached.
    pub enough: Option<f64>,
    /// The nodes to exchange bytes with, for a link.
    pub partners: Vec<Address>,
}

/// Bounds on a resource's speed. They lie apart where the node's own work makes the measurement uncertain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    /// What the resource has been seen to do.
    pub at_least: f64,
    /// What it could have done, with every doubt in its favour.
    pub at_most: f64,
}

impl Speed {
    /// A speed of which there is no doubt.
    pub fn exactly(speed: f64) -> Self {
        Self { at_least: speed, at_most: speed }
    }
}
