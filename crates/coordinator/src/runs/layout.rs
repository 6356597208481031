//! A layout that a group of nodes has built and keeps in memory.

use std::sync::Arc;
use std::time::Duration;

use phantom_format::pass::PassReport;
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
    pub(super) recent: RecentPasses,
}

/// Where the time of a layout's latest passes went, in microseconds. Each pass counts for more than the one before.
#[derive(Default)]
pub(super) struct RecentPasses {
    working: u64,
    waiting: u64,
}

impl RecentPasses {
    pub fn add(&mut self, report: &PassReport) {
        let steps = || report.timeline.iter();
        let working: u64 = steps().map(|step| step.compute_micros + step.transfer_micros).sum();
        let waiting: u64 = steps().map(|step| step.barrier_micros).sum();
        self.working = self.working / 4 * 3 + working;
        self.waiting = self.waiting / 4 * 3 + waiting;
    }
}

impl Layout {
    /// Whether its latest passes spent most of their time waiting at barriers.
    pub fn is_bound_by_barriers(&self) -> bool {
        self.recent.waiting > 2 * self.recent.working
    }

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
