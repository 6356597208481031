//! The record of a node.

use phantom_api::Process;
use phantom_protocol::RunId;
use phantom_storage::FreeSpace;
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub process: Process,
    /// Tells it from another node that has the same name by default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spare_name: Option<String>,
    pub memory: Option<u64>,
    /// Its host, and roughly the room on its disk, for a leader that has yet to hear it. That is rounded up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub room: Option<(String, FreeSpace)>,
    pub draining: bool,
    /// Whether it has joined with a blank or old folder, perhaps in the place of one that had data, and has not been called ready since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_repair: bool,
    /// Whether it has joined with an older folder than it had, and something has lacked a copy ever since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_stand_in: bool,
    /// A stamp that its folder had when it went down, unless it has joined since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp_when_lost: Option<RunId>,
    /// Whether the cluster has gone on without its vote and its copies, since it last joined.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_replaced: bool,
    /// How it has left the cluster, if it has, and when, in milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left: Option<(Departure, u64)>,
    /// The catalogue's latest stamp when it left, or else when the last node of its name was drained. A folder with a
    /// later one has been in the cluster since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_stamp: Option<RunId>,
}

/// How a node has left the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Departure {
    /// It held nothing that was needed.
    Drained,
    /// The operator stopped waiting for it, whatever it held.
    GivenUp,
    /// Its drain ended while it could not show all that it had held, some of which may be needed. It is listed as given up.
    Withholding,
}
