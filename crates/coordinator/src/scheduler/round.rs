//! What a round remembers from one decision to the next, and what keeps candidates from dropping each other's layouts for ever.
//!
//! Once a layout has been dropped that other work waits to use, memory is *contested*. Then nothing is built or dropped
//! behind a candidate that only waits for a build to end, or for a layout to be no longer new. Both soon happen, so that
//! candidate starts, which ends the contest. Work ages meanwhile, in case others keep coming in front of it.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::RunId;

use super::ages::Waiter;
use super::decision::{Candidate, Decision, Lack, Need, Obstacle, Verdict, Wait};
use super::queue::{Queue, User};
use super::{loads, snapshot_of};
use crate::runs::{Layout, Work};
use crate::view::View;

/// For so long a layout that has been built is kept for the work that it was built for.
const NEW: Duration = Duration::from_secs(1);

/// What has been found unable to start so far.
#[derive(Default)]
pub struct Round {
    pub(super) has_begun: bool,
    pub(super) claims: BTreeSet<Waiter>,
    pub(super) passed_over: BTreeSet<Candidate>,
    pub(super) snapshots: BTreeSet<RunId>,
    /// A user's jobs of one algorithm.
    pub(super) kinds: BTreeSet<(User, String)>,
    /// The snapshots on whose layouts any of those wait for running work.
    awaited: BTreeSet<RunId>,
    /// Whether any of those waits for a layout that is being built, or is new.
    pub(super) awaits_layouts: bool,
}

impl Round {
    /// Takes in what the policies have concluded about a candidate. It may not drop a layout that other work is about to
    /// use, or the two would build and drop each other's for as long as neither can start.
    pub(super) fn settle(
        &mut self,
        view: View,
        queue: &Queue,
        is_contested: &mut bool,
        candidate: &Candidate,
        has_claim: bool,
        outcome: Result<Decision, Verdict>,
    ) -> Result<Decision, Obstacle> {
        let own =
            matches!(candidate, Candidate::Job(_) | Candidate::Pass(_)).then(|| snapshot_of(view, candidate));
        let refusal = || Obstacle::Own(Wait::for_time("it waits for memory that other work is about to use"));
        match loads::unless_premature(view, outcome) {
            Ok(decision) | Err(Verdict::Do(decision)) => {
                match decision {
                    Decision::BuildLayout { .. } | Decision::DropLayout(_)
                        if *is_contested && self.awaits_layouts =>
                    {
                        return Err(refusal());
                    }
                    Decision::DropLayout(id) if own != Some(view.runs.layout(id).snapshot) => {
                        let layout = view.runs.layout(id);
                        if self.awaited.contains(&layout.snapshot) {
                            return Err(refusal());
                        }
                        if is_new(view, layout) && !has_claim {
                            self.awaits_layouts = true;
                            return Err(refusal());
                        }
                        *is_contested |= has_waiting_work(view, queue, layout.snapshot);
                    }
                    _ if decision.begins_a_turn() => *is_contested &= self.awaits_layouts,
                    _ => {}
                }
                Ok(decision)
            }
            Err(Verdict::Wait(obstacle)) if let Some(run) = loads::hung_in_the_way(view, &obstacle, own) => {
                // A load takes its preview with it, on which the round may have planned.
                *self = Self::default();
                Ok(Decision::Suspend(run))
            }
            Err(Verdict::Wait(obstacle)) => {
                let is_for_running_work =
                    !matches!(obstacle, Obstacle::Own(Wait { need: None, .. }) | Obstacle::Snapshot(_));
                self.awaited.extend(own.filter(|_| is_for_running_work));
                self.awaits_layouts |= is_for_a_build(view, &obstacle);
                Err(obstacle)
            }
        }
    }
}

fn is_new(view: View, layout: &Layout) -> bool {
    // One that a load has left was not built for any work.
    layout.id.0 != layout.snapshot && view.cx.now() < layout.built_at + NEW
}

/// Whether a snapshot has a queued job or an interrupted pass.
pub fn has_waiting_work(view: View, queue: &Queue, snapshot: RunId) -> bool {
    queue.len_on(snapshot) > 0 || view.waiting_passes().any(|pass| pass.record.snapshot == snapshot)
}

/// Whether an obstacle is a layout that is being built, or may be the memory that one takes.
fn is_for_a_build(view: View, obstacle: &Obstacle) -> bool {
    match obstacle {
        Obstacle::Building => true,
        Obstacle::Own(wait) | Obstacle::Snapshot(wait) => {
            matches!(wait.need, Some(Need { lack: Lack::Memory(_), .. }))
                && view.runs.attempts().any(|attempt| matches!(attempt.work, Work::Layout(_)))
        }
        Obstacle::Imminent | Obstacle::Width(_) => false,
    }
}
