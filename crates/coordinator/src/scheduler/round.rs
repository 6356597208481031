//! What a round remembers from one decision to the next: what has been found unable to start, and what that forbids.
//!
//! Candidates keep their order until one starts. So if none takes the layout that an earlier one waits on, or the memory
//! that it will need when its layout is built, the first starts in the end, and they do not drop each other's layouts for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::{BatchId, JobId};
use phantom_protocol::RunId;

use super::decision::{Candidate, Decision, Lack, Need, Obstacle, Verdict, Wait};
use super::loads;
use super::queue::{Queued, User};
use crate::runs::Work;
use crate::view::View;

/// For so long a layout that has been built is kept for the work that it was built for.
const NEW: Duration = Duration::from_secs(1);
/// With so many times its memory free, a build is unlikely to take what other work needs.
const TIMES_THE_BUILD: u64 = 4;

#[derive(Default)]
pub struct Round {
    pub(super) has_begun: bool,
    /// The overdue candidates that have been considered as such.
    pub(super) overdue: BTreeSet<Candidate>,
    pub(super) passed_over: BTreeSet<Candidate>,
    pub(super) snapshots: BTreeSet<RunId>,
    /// By algorithm, whose jobs are all passed over.
    pub(super) kinds: BTreeMap<String, Kinds>,
    /// How many candidates have been considered in their turn, and could not start.
    pub(super) vain_tries: usize,
    /// Whether overdue work waits for memory that a load may hold. A further load could keep it waiting for ever.
    pub(super) awaits_a_load: bool,
    /// The snapshots on whose layouts any of those wait for running work.
    awaited: BTreeSet<RunId>,
    /// Whether any of those waits for a layout that is being built, or is new.
    awaits_a_build: bool,
}

#[derive(Default)]
pub(super) struct Kinds {
    pub users: BTreeSet<User>,
    pub batches: BTreeSet<BatchId>,
    /// For each snapshot, the job from which on all are passed over.
    pub snapshots: BTreeMap<RunId, JobId>,
}

impl Round {
    /// Whether a job is left out of the rest of the round, because another like it could not start.
    pub(super) fn passes_over_kind_of(&self, queued: &Queued) -> bool {
        self.kinds.get(&queued.job.algorithm).is_some_and(|kinds| {
            kinds.snapshots.get(&queued.snapshot).is_some_and(|&first| queued.id >= first)
                || kinds.batches.contains(&queued.batch)
                || kinds.users.contains(&queued.job.user)
        })
    }

    /// Takes in what the policies have concluded about a candidate, and refuses what would harm an earlier one.
    pub(super) fn settle(
        &mut self,
        view: View,
        candidate: &Candidate,
        outcome: Result<Decision, Verdict>,
    ) -> Result<Decision, Obstacle> {
        let own = candidate.snapshot(view);
        match loads::unless_premature(view, outcome) {
            Ok(decision) | Err(Verdict::Do(decision)) => match self.forbids(view, candidate, &decision) {
                true => {
                    Err(Obstacle::Own(Wait::for_time("it waits for memory that other work is about to use")))
                }
                false => Ok(decision),
            },
            Err(Verdict::Wait(obstacle)) if let Some(run) = loads::hung_in_the_way(view, &obstacle, own) => {
                // A load takes its preview with it, on which the round may have planned.
                *self = Self::default();
                Ok(Decision::Suspend(run))
            }
            Err(Verdict::Wait(obstacle)) => {
                let is_for_running_work =
                    !matches!(obstacle, Obstacle::Own(Wait { need: None, .. }) | Obstacle::Snapshot(_));
                self.awaited.extend(own.filter(|_| is_for_running_work));
                self.awaits_a_build |= is_for_a_build(view, &obstacle);
                Err(obstacle)
            }
        }
    }

    fn forbids(&mut self, view: View, candidate: &Candidate, decision: &Decision) -> bool {
        match decision {
            Decision::FailLoad(..) => false,
            _ if self.awaits_a_load && matches!(candidate, Candidate::Load(_)) => true,
            Decision::BuildLayout { assignment, memory, .. } => {
                let free = view.runs.ledger().free(assignment, view.members.roster());
                self.awaits_a_build && *memory > free / TIMES_THE_BUILD
            }
            Decision::DropLayout(id) if candidate.snapshot(view) != Some(view.runs.layout(*id).snapshot) => {
                let layout = view.runs.layout(*id);
                // One that a load has left was not built for any work.
                let is_new = layout.id.0 != layout.snapshot && view.cx.now() < layout.built_at + NEW;
                self.awaits_a_build |= is_new;
                is_new || self.awaited.contains(&layout.snapshot)
            }
            _ => false,
        }
    }
}

/// Whether an obstacle is a layout that is being built, or may be the memory that one takes.
fn is_for_a_build(view: View, obstacle: &Obstacle) -> bool {
    let is_building = || view.runs.attempts().any(|attempt| matches!(attempt.work, Work::Layout(_)));
    matches!(obstacle, Obstacle::Building)
        || (matches!(obstacle.need(), Some(Need { lack: Lack::Memory(_), .. })) && is_building())
}
