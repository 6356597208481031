//! Whether a job may run again, and on which snapshot.

use std::sync::Arc;

use phantom_algorithms::Registry;
use phantom_api::{ErrorKind, JobId, Result};
use phantom_protocol::Snapshot;

use super::presence::Presence;
use super::{jobs, results, users};
use crate::admission::{self, EarlierJobs, Verdict};
use crate::job_line::JobLine;
use crate::rights::{self, Rights};
use crate::tables::records::{JobRecord, Use};
use crate::view::View;

/// A job that is to run again.
pub struct Rerun {
    pub line: JobLine,
    uses: Vec<Use>,
    /// Those of the jobs that it uses which are still there.
    used: EarlierJobs,
    pub snapshot: Arc<Snapshot>,
    /// Whether it has its user's rights, as it has if they ask or once submitted it. Otherwise it has the operator's.
    pub needs_grant: bool,
    pub rights: Rights,
}

impl Rerun {
    /// Takes time in proportion to the job.
    pub fn verdict(&self, algorithms: Registry) -> Verdict {
        let Self { line, uses, used, snapshot, rights, .. } = self;
        admission::check_again(line, uses, used, (snapshot.clone(), rights), algorithms)
    }
}

/// Whether a job's snapshot is lost, and an equal has taken its place. A result can be joined only with its own snapshot's columns.
fn lacks_its_columns(view: View, job: &JobRecord) -> bool {
    let snapshots = &view.tables.snapshots;
    snapshots
        .get(job.snapshot)
        .is_some_and(|own| own.is_superseded && (own.removed || view.is_lost(own.id())))
        && snapshots.standing_for(job, view.tables.jobs.batch_of(job)).is_some()
}

/// The job to check and the snapshot to check it against, if it has ended and may run again. That is its own
/// snapshot, or a later one with the same name, input and loader.
///
/// A request may be a repeat whose first answer was lost. So there is nothing to do, and no error, if the job has its
/// result, or if it has ended again since `ended_at`.
pub fn prepare(view: View, id: JobId, ended_at: Option<u64>, caller: Option<&str>) -> Result<Option<Rerun>> {
    let job = view.tables.jobs.job(id)?;
    let Some((latest_end, _)) = job.end else { return Ok(None) };
    let has_result =
        job.output().is_some() && !results::is_missing(view, job) && !lacks_its_columns(view, job);
    if has_result || ended_at.is_some_and(|seen| seen != latest_end) {
        return Ok(None);
    }
    let batch = view.tables.jobs.batch_of(job);
    let needs_grant = job.needs_grant || caller.is_some();
    let user = job.line.user.as_deref().filter(|_| needs_grant);
    let snapshot = view.tables.snapshots.meant_by(job, batch);
    let granted = snapshot.and_then(|snapshot| Some((snapshot, rights::to_snapshot(view, user, snapshot)?)));
    let is_of_use =
        granted.as_ref().is_some_and(|(snapshot, _)| view.presence_of(snapshot.id()) == Presence::Here);
    let may_be_loading = job.awaits_load && view.loads.may_return(job.snapshot);
    let name = snapshot.map_or(batch.snapshot_name(), |snapshot| snapshot.full_name());
    let is_loading = view.loads.named(name).is_some() && rights::to_load(view, user, name).is_some();
    if !is_of_use && (may_be_loading || is_loading) {
        let reason =
            format!("the snapshot {} is being loaded; rerun the job when that has ended", batch.graph);
        return Err(ErrorKind::Busy.because(reason));
    }
    let (snapshot, rights) = granted.ok_or_else(|| match user {
        Some(user) if caller.is_none() && snapshot.is_some() => ErrorKind::Forbidden
            .because(format!("{user} submitted job {id}, and needs a grant of {} for it", batch.graph)),
        _ => rights::no_snapshot(&batch.graph),
    })?;
    if !snapshot.is_fit_for(job, batch) {
        let difference = snapshot
            .input
            .as_ref()
            .map_or("whose input is not known", |input| input.difference_from(batch.input.as_ref()));
        return Err(ErrorKind::Conflict.because(format!(
            "job {id} belongs to an earlier snapshot named {}, {difference}; \
             submit it again to run it on this one",
            batch.graph
        )));
    }
    rights::check_uses(view, user, job)?;
    // A job with no output can wait for a holder to return, as a new one would. Any other would then have its own back.
    let presence = view.presence_of(snapshot.id());
    let may_wait = job.output().is_none() && (view.members.expects_nodes() || presence <= Presence::Away);
    if presence != Presence::Here && !may_wait {
        return Err(ErrorKind::Lost.because(view.describe_loss(snapshot.id())));
    }
    view.tables.jobs.quotas().allow_rerun(&job.line)?;
    users::allow_results(view, [&job.line])?;
    let snapshot = snapshot.shape.clone();
    let used = jobs::readable(view, &job.uses.iter().map(|used| used.job).collect(), user);
    Ok(Some(Rerun { line: job.line.clone(), uses: job.uses.clone(), used, snapshot, needs_grant, rights }))
}
