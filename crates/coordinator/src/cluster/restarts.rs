//! Gives work turns during a rolling restart.
//!
//! Each stop costs the layouts that the node was in. If the next comes before they are built again, nothing advances until the
//! last machine has been restarted. A stop cannot be put off, but whoever restarts the machines waits for each to be back. So
//! once stops have stalled the work for a while, a node that returns is [held back](Standing::HeldBack)
//! until the others have worked without it and have saved.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::info;

use super::Cluster;
use crate::ids::NodeId;
use crate::membership::Standing;

/// For so long machines are restarted at their own pace. A shorter time would cost more layouts.
const LONGEST_STALL: Duration = Duration::from_secs(6);
/// For so long passes then compute.
const TURN: Duration = Duration::from_secs(15);
/// No node is held back for longer after the last stop. That is also all the time that a load gets.
const LONGEST_HOLD: Duration = Duration::from_secs(60);
/// Work that has not started so long after a stop is waiting for something else, such as that node's memory.
const STARTING: Duration = Duration::from_secs(2);

/// Stops that were announced, with no commit between them.
pub(super) struct Stall {
    began_at: Duration,
    stopped: BTreeSet<NodeId>,
    last_stop_at: Duration,
    /// Whether a node has stopped after another had returned. Machines that are stopped together are not held back.
    is_rolling: bool,
    turn: Turn,
}

/// How far the work has come since the last stop.
#[derive(Clone, Copy)]
enum Turn {
    Preparing,
    Computing { since: Duration },
    Saving { since: Duration },
}

impl Cluster {
    /// Notes that a node which was told to stop is about to go.
    pub(super) fn note_announced_stop(&mut self, node: NodeId) {
        let now = self.cx.now();
        self.stall.take_if(|stall| self.members.committed_at() > stall.last_stop_at);
        // Whoever stops this node has not waited for them.
        self.members.end_holding_back();
        let (began_at, mut stopped) =
            self.stall.take().map_or((now, BTreeSet::new()), |stall| (stall.began_at, stall.stopped));
        let is_rolling = self.members.roster().up().any(|other| stopped.contains(&other));
        stopped.insert(node);
        self.stall = Some(Stall { began_at, stopped, last_stop_at: now, is_rolling, turn: Turn::Preparing });
    }

    /// Holds back a node that has just joined, if it is the work's turn.
    pub(super) fn consider_holding_back(&mut self, node: NodeId) {
        let is_due = |stall: &Stall| {
            stall.is_rolling
                && self.members.committed_at() <= stall.last_stop_at
                && stall.stopped.contains(&node)
                && self.cx.now() >= stall.began_at + LONGEST_STALL
        };
        if self.stall.as_ref().is_some_and(is_due) {
            info!(
                node = self.members.roster().process(node).id,
                "a node is held back, so that work gets a turn"
            );
            self.members.hold_back(node);
        }
    }

    /// Ends the stall once the work has had its turn, or cannot use one.
    pub(super) fn review_stall(&mut self) {
        let Some(&Stall { last_stop_at, turn, .. }) = self.stall.as_ref() else { return };
        let now = self.cx.now();
        let turn = match turn {
            Turn::Preparing if self.view().running_passes().next().is_some() => {
                Turn::Computing { since: now }
            }
            Turn::Computing { since } if now >= since + TURN => {
                if self.members.roster().whose(|standing| standing == Standing::HeldBack).next().is_none() {
                    return self.end_stall();
                }
                Turn::Saving { since: self.ask_all_to_save() }
            }
            _ => turn,
        };
        let has_work = self.tables.jobs.open().next().is_some() || self.loads.iter().next().is_some();
        let is_stuck = self.runs.attempts().next().is_none() && now >= last_stop_at + STARTING;
        let is_over = matches!(turn, Turn::Saving { since } if self.has_saved(since));
        if !has_work || is_stuck || is_over || now >= last_stop_at + LONGEST_HOLD {
            self.end_stall();
        } else if let Some(stall) = &mut self.stall {
            stall.turn = turn;
        }
    }

    fn end_stall(&mut self) {
        self.stall = None;
        self.members.end_holding_back();
    }
}
