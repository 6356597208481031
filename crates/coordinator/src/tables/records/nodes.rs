//! The record of a node.

use phantom_api::Process;
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub process: Process,
    pub memory: Option<u64>,
    pub draining: bool,
}
