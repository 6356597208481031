//! What a round remembers from one decision to the next.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::RunId;

use super::ages::Waiter;
use super::decision::{Candidate, Decision, Obstacle, Verdict, Wait};
use super::queue::User;
use super::{loads, snapshot_of};
use crate::runs::Layout;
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
}

impl Round {
    /// Takes in what the policies have concluded about a candidate. It may not drop a layout that other work is about to
    /// use, or the two would build and drop each other's for as long as neither can start.
    pub(super) fn settle(
        &mut self,
        view: View,
        candidate: &Candidate,
        has_claim: bool,
        outcome: Result<Decision, Verdict>,
    ) -> Result<Decision, Obstacle> {
        let own =
            matches!(candidate, Candidate::Job(_) | Candidate::Pass(_)).then(|| snapshot_of(view, candidate));
        let is_kept = |layout: &Layout| {
            // One that a load has left was not built for any work.
            let is_new = layout.id.0 != layout.snapshot && view.cx.now() < layout.built_at + NEW;
            own != Some(layout.snapshot)
                && (self.awaited.contains(&layout.snapshot) || (is_new && !has_claim))
        };
        match loads::unless_premature(view, outcome) {
            Ok(Decision::DropLayout(id)) | Err(Verdict::Do(Decision::DropLayout(id)))
                if is_kept(view.runs.layout(id)) =>
            {
                Err(Obstacle::Own(Wait::for_time("it waits for memory that other work is about to use")))
            }
            Ok(decision) | Err(Verdict::Do(decision)) => Ok(decision),
            Err(Verdict::Wait(obstacle)) if let Some(run) = loads::hung_in_the_way(view, &obstacle, own) => {
                // A load takes its preview with it, on which the round may have planned.
                *self = Self::default();
                Ok(Decision::Suspend(run))
            }
            Err(Verdict::Wait(obstacle)) => {
                let is_for_running_work =
                    !matches!(obstacle, Obstacle::Own(Wait { need: None, .. }) | Obstacle::Snapshot(_));
                self.awaited.extend(own.filter(|_| is_for_running_work));
                Err(obstacle)
            }
        }
    }
}
