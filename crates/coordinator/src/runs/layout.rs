//! A layout that a group of nodes has built and keeps in memory.

use std::sync::Arc;
use std::time::Duration;

use phantom_layout::Census;
use phantom_protocol::RunId;

use super::group::Group;
use crate::ids::LayoutId;

pub struct Layout {
    pub id: LayoutId,
    pub snapshot: RunId,
    pub group: Arc<Group>,
    pub censuses: Censuses,
    /// When it was built, or when a pass last started on it.
    pub used_at: Duration,
    /// Whether a member is silent, so that nothing starts on it.
    pub(super) is_stalled: bool,
}

impl Layout {
    /// What it is promised on each member.
    pub fn memory(&self) -> u64 {
        self.censuses.most.bytes
    }
}

/// What the members' parts of a layout hold.
#[derive(Clone, Copy, Default)]
pub struct Censuses {
    pub total: Census,
    /// The most that any member has of each thing.
    pub most: Census,
}

impl Censuses {
    pub(super) fn add(&mut self, census: Census) {
        self.total = self.total.combine(census, |a, b| a + b);
        self.most = self.most.combine(census, u64::max);
    }
}
