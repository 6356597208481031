//! What clients are told of why their work waits.

use std::collections::BTreeMap;

use phantom_protocol::RunId;

use super::Scheduler;
use super::decision::{Candidate, Obstacle};
use crate::runs::Work;
use crate::tables::records::JobRecord;
use crate::view::View;
use crate::work::Load;

/// Why the latest round passed over some candidates, and why it started nothing on some snapshots.
#[derive(Default)]
pub struct Reasons {
    by_candidate: BTreeMap<Candidate, String>,
    by_snapshot: BTreeMap<RunId, String>,
}

impl Reasons {
    pub fn note(&mut self, view: View, candidate: &Candidate, obstacle: &Obstacle) {
        match obstacle {
            Obstacle::Own(wait) => drop(self.by_candidate.insert(candidate.clone(), wait.reason.clone())),
            Obstacle::Shared(wait, jobs) => {
                self.by_candidate.extend(jobs.iter().map(|&job| (Candidate::Job(job), wait.reason.clone())));
            }
            Obstacle::Snapshot(wait) => {
                self.by_snapshot.extend(candidate.snapshot(view).map(|it| (it, wait.reason.clone())));
            }
            Obstacle::Building | Obstacle::Width(_) | Obstacle::Imminent => {}
        }
    }
}

impl Scheduler {
    /// What keeps a job from starting, if that is more than its turn.
    pub fn obstacle_to(&self, view: View, job: &JobRecord) -> Option<&String> {
        let of_its_pass = self.reasons.by_candidate.iter().find(|(candidate, _)| match candidate {
            Candidate::Pass(id) => {
                view.passes.get(*id).is_some_and(|pass| pass.jobs().any(|other| other == job.id))
            }
            _ => false,
        });
        let own =
            self.reasons.by_candidate.get(&Candidate::Job(job.id)).or(of_its_pass.map(|(_, reason)| reason));
        own.or_else(|| self.reasons.by_snapshot.get(&job.snapshot))
    }

    /// Why a job that is not running has not started.
    pub fn why_job_waits(&self, view: View, job: &JobRecord) -> String {
        if let Some(reason) = self.obstacle_to(view, job) {
            reason.clone()
        } else if view.runs.attempt_at(&Work::Layout(job.snapshot)).is_some() {
            "its snapshot is being laid out".into()
        } else if view.members.is_steady() && !view.tables.jobs.batch_of(job).options.sharing {
            "its batch runs one job at a time".into()
        } else {
            self.why_nothing_starts(view)
        }
    }

    pub fn why_load_waits(&self, view: View, load: &Load) -> String {
        let reason = self.reasons.by_candidate.get(&Candidate::Load(load.key.clone()));
        reason.cloned().unwrap_or_else(|| self.why_nothing_starts(view))
    }

    fn why_nothing_starts(&self, view: View) -> String {
        match &self.first_in_line {
            _ if !view.members.is_steady() => "the cluster is recovering from a failure".into(),
            _ if self.is_holding => "it waits for its turn, after work that has waited longer".into(),
            Some((first, _)) => {
                format!("it waits for its turn, and {first} is first in line for memory")
            }
            None => match view.computing_passes().count() {
                1 => "it waits for its turn, with 1 pass running".into(),
                passes => format!("it waits for its turn, with {passes} passes running"),
            },
        }
    }
}
