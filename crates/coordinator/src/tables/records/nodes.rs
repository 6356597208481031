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
    /// Whether it has joined blank, perhaps in the place of a node that had data, and has not been called ready since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_repair: bool,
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
    /// Its drain ended while its disk failed to read something that may be needed. It is listed as given up.
    Withholding,
}
