//! Which of a node's timelines may be built now.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_protocol::RunId;
use tokio::time::Instant;

/// A node's record of building timelines.
#[derive(Default)]
pub struct TimelineBuilds {
    /// Held by the one build that is under way.
    pub(super) turn: Arc<tokio::sync::Mutex<()>>,
    /// By snapshot and shard.
    pub(super) not_before: Mutex<BTreeMap<(RunId, u32), Instant>>,
}
