//! Whether the results that a job uses can be read.

use phantom_format::jobs::UsedResult;

use super::results;
use crate::tables::records::{End, JobRecord, Use};
use crate::view::View;

/// Why a job cannot be given a result that it uses. The most final comes last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    /// That job has not ended.
    Unfinished(String),
    /// No node that is up has some part of it.
    Unreachable(String),
    /// There will be no such result.
    Permanent(String),
}

impl Lack {
    pub fn into_reason(self) -> String {
        let (Self::Unfinished(reason) | Self::Unreachable(reason) | Self::Permanent(reason)) = self;
        reason
    }
}

/// The outputs that a job's filters read, or the gravest reason that they cannot.
pub fn outputs_used_by(view: View, job: &JobRecord) -> Result<Vec<UsedResult>, Lack> {
    let mut outputs = Vec::new();
    let mut gravest = None;
    for used in &job.uses {
        match output_of(view, job, used) {
            Ok(output) => outputs.push(output),
            Err(lack) => gravest = gravest.max(Some(lack)),
        }
    }
    gravest.map_or(Ok(outputs), Err)
}

fn output_of(view: View, dependant: &JobRecord, used: &Use) -> Result<UsedResult, Lack> {
    let Ok(job) = view.tables.jobs.job(used.job) else {
        return Err(Lack::Permanent(format!("it uses job {}, which has been removed", used.job)));
    };
    let name = || format!("job {} ({:?})", job.id, job.line.name);
    let permanent = |clause: &str| Err(Lack::Permanent(format!("it uses {}, {clause}", name())));
    match &job.end {
        _ if job.snapshot != dependant.snapshot => permanent("which is on another snapshot"),
        None => Err(Lack::Unfinished(format!("it waits for {}, whose result it uses", name()))),
        Some((_, End::Failed(_))) => permanent("which failed"),
        Some((_, End::Cancelled)) => permanent("which was cancelled"),
        Some(_) if results::is_lost(view, job) && !view.members.expects_nodes() => {
            permanent("whose result is lost; rerun that job, and then this one")
        }
        Some((_, End::Done(output, _))) if !view.replication.is_reachable(*output, view.members.roster()) => {
            Err(Lack::Unreachable(format!("it waits for a copy of the result of {}", name())))
        }
        Some((_, End::Done(output, _))) => {
            let Use { alias, columns, .. } = used.clone();
            Ok(UsedResult { alias, run: output.run, lane: output.number, columns })
        }
    }
}
