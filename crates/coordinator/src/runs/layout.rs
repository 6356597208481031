//! A layout that a group of nodes has built and keeps in memory.

use std::sync::Arc;
use std::time::Duration;

use phantom_layout::Census;
use phantom_protocol::{Order, RunId};

use super::Runs;
use super::group::Group;
use crate::context::Context;
use crate::ids::LayoutId;
use crate::membership::Roster;

pub struct Layout {
    pub id: LayoutId,
    pub snapshot: RunId,
    pub group: Arc<Group>,
    pub censuses: Censuses,
    /// When it was built, or when a pass last started on it.
    pub used_at: Duration,
    pub built_at: Duration,
    /// How long it took to build, unless a load left it.
    pub building: Duration,
    /// When its passes were asked to save, so that it can be dropped.
    pub vacated_since: Option<Duration>,
    /// Whether it is kept only for the passes that wait for a member, while other work goes on without that.
    pub is_set_aside: bool,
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
        tracing::debug!(?census, "a member has built its part of a layout");
        self.total = self.total.combine(census, |a, b| a + b);
        self.most = self.most.combine(census, u64::max);
    }
}

/// What is kept of layouts, and dropping them.
impl Runs {
    /// How many members a snapshot's latest layout on several nodes had, and what they held in all.
    pub fn latest_cut(&self, snapshot: RunId) -> Option<(usize, Census)> {
        self.cuts.get(&snapshot).copied()
    }

    /// What forming a snapshot's groups has sent since this was last asked.
    pub fn take_forming_bytes(&mut self, snapshot: RunId) -> u64 {
        self.forming_bytes.remove(&snapshot).unwrap_or(0)
    }

    pub fn set_vacated_since(&mut self, id: LayoutId, since: Option<Duration>) {
        self.layouts.get_mut(&id).expect("the layout exists").vacated_since = since;
    }

    /// Gives a layout no further work until all its members are back in the ring.
    pub fn set_aside(&mut self, id: LayoutId) {
        self.layouts.get_mut(&id).expect("the layout exists").is_set_aside = true;
    }

    /// Drops the layouts of a snapshot that is gone, and what is known of them.
    pub fn forget_snapshot(&mut self, snapshot: RunId, roster: &Roster, cx: &mut Context) {
        self.drop_layouts_where(|layout| layout.snapshot == snapshot, roster, cx);
        self.forget_seatings_of(snapshot);
        self.forming_bytes.remove(&snapshot);
        self.cuts.remove(&snapshot);
    }

    /// Drops the layouts for which `is_doomed` holds, and stops the passes that run on them.
    pub fn drop_layouts_where(
        &mut self,
        is_doomed: impl Fn(&Layout) -> bool,
        roster: &Roster,
        cx: &mut Context,
    ) {
        let doomed: Vec<_> = self.layouts.extract_if(.., |_, layout| is_doomed(layout)).collect();
        for (id, layout) in doomed {
            self.stop_where(|attempt| attempt.layout() == Some(id), roster, cx);
            layout.group.nodes().iter().for_each(|&node| roster.send(node, Order::Stop(id.0), cx));
            self.ledger.release(&layout.group, layout.memory());
            cx.wake_scheduler();
        }
    }
}
