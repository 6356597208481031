//! Gives work turns during a rolling restart.
//!
//! Each stop costs at least the node's part of its layouts. If the next comes before that is built again, nothing advances until the
//! last machine has been restarted. A stop cannot be put off, but whoever restarts the machines waits for each to be up. So once
//! stops have stalled the work for a while, a node that returns is *held back*: it works like any other, but shows as joining until
//! the passes have computed and saved.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::info;

use super::Cluster;
use crate::ids::NodeId;
use crate::runs::Work;

/// For so long machines are restarted at their own pace. A shorter time would cost more layouts.
const LONGEST_STALL: Duration = Duration::from_secs(6);
/// Meanwhile nothing starts for so long after a node has returned, since the next stop would throw it away.
const NEXT_STOP: Duration = Duration::from_secs(1);
/// Passes then compute for as long as it took to start them again, within these bounds.
const SHORTEST_TURN: Duration = Duration::from_secs(3);
const LONGEST_TURN: Duration = Duration::from_secs(15);
/// No node is held back for longer after the last stop. That is also all the time that a load gets.
const LONGEST_HOLD: Duration = Duration::from_secs(60);
/// Work that has not started so long after a stop or a return, and keeps no seat for the node, is waiting for something else.
const STARTING: Duration = Duration::from_secs(2);

/// Stops that were announced, between which some work has got nowhere.
pub(super) struct Stall {
    began_at: Duration,
    stopped: BTreeSet<NodeId>,
    /// The work that they have interrupted.
    victims: BTreeSet<Work>,
    last_stop_at: Duration,
    /// When the latest node stopped or returned.
    last_change_at: Duration,
    /// Whether a node has stopped after another had returned. Machines that are stopped together are not held back.
    is_rolling: bool,
    turn: Turn,
}

/// How far the work has come since the last stop.
#[derive(Clone, Copy)]
enum Turn {
    Preparing,
    Computing { until: Duration },
    Saving { since: Duration },
}

impl Cluster {
    /// Notes that a node which was told to stop is about to go.
    pub(super) fn note_announced_stop(&mut self, node: NodeId) {
        let now = self.cx.now();
        let earlier = self.stall.take().filter(|stall| !self.has_advanced(stall));
        // Whoever stops this node has not waited for them.
        self.members.end_holding_back();
        let (began_at, mut stopped, mut victims) = earlier
            .map_or((now, BTreeSet::new(), BTreeSet::new()), |it| (it.began_at, it.stopped, it.victims));
        let interrupted = self.runs.attempts().filter(|attempt| attempt.group.overlaps(&[node]));
        victims.extend(interrupted.map(|attempt| attempt.work.clone()));
        let is_rolling = self.members.roster().up().any(|other| stopped.contains(&other));
        stopped.insert(node);
        self.stall = Some(Stall {
            began_at,
            stopped,
            victims,
            last_stop_at: now,
            last_change_at: now,
            is_rolling,
            turn: Turn::Preparing,
        });
    }

    /// Whether something has been committed since the last stop, and none of the work that was interrupted stands still.
    fn has_advanced(&self, stall: &Stall) -> bool {
        let has_advanced = |work: &Work| match work {
            Work::Pass(id) => self.passes.get(*id).is_none_or(|pass| pass.saved_at > stall.last_stop_at),
            Work::Load(key) => self.loads.get(key).is_none(),
            _ => !self.lacks_layout(work),
        };
        self.members.committed_at() > stall.last_stop_at && stall.victims.iter().all(has_advanced)
    }

    /// Whether some work is a pass or a build whose snapshot has jobs, and nothing to run them on.
    fn lacks_layout(&self, work: &Work) -> bool {
        let snapshot = match *work {
            Work::Pass(id) => self.passes.get(id).map(|pass| pass.record.snapshot),
            Work::Layout(snapshot) => Some(snapshot),
            _ => None,
        };
        snapshot.is_some_and(|id| {
            self.runs.layouts_of(id).next().is_none() && !self.view().open_jobs_on(id).is_empty()
        })
    }

    /// Holds back a node that has just joined, if it is the work's turn. If not, the next stop is probably about to come.
    pub(super) fn consider_holding_back(&mut self, node: NodeId) {
        let is_of_roll = |it: &Stall| it.is_rolling && !self.has_advanced(it) && it.stopped.contains(&node);
        let is_of_roll = self.stall.as_ref().is_some_and(is_of_roll);
        let Some(stall) = self.stall.as_mut().filter(|_| is_of_roll) else { return };
        stall.last_change_at = self.cx.now();
        if self.cx.now() < stall.began_at + LONGEST_STALL {
            return self.members.pause(NEXT_STOP);
        }
        info!(node = self.members.roster().process(node).id, "a node is held back, so that work gets a turn");
        self.members.hold_back(node);
    }

    /// Ends the stall once the work has had its turn, or cannot use one.
    pub(super) fn review_stall(&mut self) {
        let Some(&Stall { last_stop_at, last_change_at, turn, ref victims, .. }) = self.stall.as_ref() else {
            return;
        };
        let now = self.cx.now();
        let is_prepared = || {
            self.view().running_passes().next().is_some() && !victims.iter().any(|it| self.lacks_layout(it))
        };
        let turn = match turn {
            Turn::Preparing if is_prepared() => {
                Turn::Computing { until: now + (now - last_stop_at).clamp(SHORTEST_TURN, LONGEST_TURN) }
            }
            // Otherwise the next stop shows whether the passes could keep what they have computed.
            Turn::Computing { until } if now >= until && self.members.holds_back() => {
                Turn::Saving { since: self.ask_all_to_save() }
            }
            _ => turn,
        };
        let has_work = self.tables.jobs.open().next().is_some() || self.loads.iter().next().is_some();
        let is_stuck = self.runs.attempts().next().is_none()
            && !self.members.awaits_silent_nodes()
            && now >= last_change_at + STARTING;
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
