//! What clients are told of why their work waits.

use super::Scheduler;
use super::decision::Candidate;
use crate::runs::Work;
use crate::tables::records::JobRecord;
use crate::view::View;
use crate::work::Load;

impl Scheduler {
    /// What keeps a job from starting, if that is more than its turn.
    pub fn obstacle_to(&self, view: View, job: &JobRecord) -> Option<&String> {
        let of_its_pass = self.reasons.iter().find(|(candidate, _)| match candidate {
            Candidate::Pass(id) => {
                view.passes.get(*id).is_some_and(|pass| pass.jobs().any(|other| other == job.id))
            }
            _ => false,
        });
        let own = self.reasons.get(&Candidate::Job(job.id)).or(of_its_pass.map(|(_, reason)| reason));
        own.or_else(|| self.snapshot_reasons.get(&job.snapshot))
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
        let reason = self.reasons.get(&Candidate::Load(load.key.clone()));
        reason.cloned().unwrap_or_else(|| self.why_nothing_starts(view))
    }

    fn why_nothing_starts(&self, view: View) -> String {
        match &self.reservation {
            _ if !view.members.is_steady() => "the cluster is recovering from a failure".into(),
            _ if self.claims.first.is_some() => {
                "it waits for its turn, after work that has waited longer".into()
            }
            Some(reservation) => {
                format!("it waits for its turn, and {} is first in line for memory", reservation.holder)
            }
            None => format!("it waits for its turn, with {} passes running", view.computing_passes().count()),
        }
    }
}
