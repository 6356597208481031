//! Whether the results that a job uses can be read.

use phantom_format::jobs::UsedResult;
use phantom_protocol::RunId;
use phantom_storage::Object;

use super::presence::Presence;
use super::results;
use crate::replication::Survey;
use crate::sizing;
use crate::tables::records::{End, JobRecord, Use};
use crate::view::View;

/// Why a job cannot be given a result that it uses.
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

/// A [`Lack`] that has not been put into words, since only one of a job's is told. The most final comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Unfinished,
    Unreachable,
    /// With the clause that says why.
    Permanent(&'static str),
}

/// The gravest reason that a job's filters cannot read what it uses, if there is any.
pub fn lack_of(view: View, survey: &mut Survey, job: &JobRecord) -> Option<Lack> {
    let causes =
        job.uses.iter().filter_map(|used| Some((output_of(view, survey, job, used).err()?, used.job)));
    let (cause, id) = causes.max()?;
    let name = match view.tables.jobs.job(id) {
        Ok(used) => format!("job {id} ({:?})", used.line.name),
        Err(_) => format!("job {id}"),
    };
    Some(match cause {
        Cause::Unfinished => Lack::Unfinished(format!("it waits for {name}, whose result it uses")),
        Cause::Unreachable => {
            let used = &view.tables.jobs[id];
            let wait = survey.wait_on(used.snapshot, || view.describe_wait(results::objects(used)));
            let wait = wait.map(|wait| format!("; {wait}")).unwrap_or_default();
            Lack::Unreachable(format!("it waits for a copy of the result of {name}{wait}"))
        }
        Cause::Permanent(clause) => Lack::Permanent(format!("it uses {name}, {clause}")),
    })
}

/// The outputs that a job's filters read, or the gravest reason that they cannot.
pub fn outputs_used_by(view: View, survey: &mut Survey, job: &JobRecord) -> Result<Vec<UsedResult>, Lack> {
    if let Some(lack) = lack_of(view, survey, job) {
        return Err(lack);
    }
    let bind = |used: &Use| {
        let (output, _) = view.tables.jobs[used.job].output().expect("nothing is lacking");
        let shape = shape_of_result(view, &view.tables.jobs[used.job], job.snapshot);
        UsedResult { alias: used.alias.clone(), run: output.run, lane: output.number, ..shape }
    };
    Ok(job.uses.iter().map(bind).collect())
}

/// All that sizing needs to know of a job's result, for a job on the snapshot `reader` that uses it. It names no output.
pub fn shape_of_result(view: View, job: &JobRecord, reader: RunId) -> UsedResult {
    let columns = job.line_of_result().columns(view.algorithms).unwrap_or_default();
    let snapshot = Some(job.snapshot).filter(|&it| it != reader);
    let record = snapshot.and_then(|it| view.tables.snapshots.get(it));
    let shard_bytes = record.map_or(0, |record| sizing::joined_shard(record, columns.len()));
    UsedResult {
        alias: String::new(),
        run: job.id.0,
        lane: 0,
        columns,
        snapshot: snapshot.map(|it| it.0),
        shard_bytes,
    }
}

fn output_of(view: View, survey: &mut Survey, dependant: &JobRecord, used: &Use) -> Result<Object, Cause> {
    let job = view.tables.jobs.job(used.job).or(Err(Cause::Permanent("which has been removed")))?;
    let has_text_ids = |job: &JobRecord| Some(view.tables.snapshots.get(job.snapshot)?.shape.text_ids);
    let has_other_ids =
        has_text_ids(job).zip(has_text_ids(dependant)).is_some_and(|(one, other)| one != other);
    match job.end {
        _ if has_other_ids => {
            Err(Cause::Permanent("whose ids are of another type; load both with --string-ids"))
        }
        None => Err(Cause::Unfinished),
        Some((_, End::Failed(_))) => Err(Cause::Permanent("which failed")),
        Some((_, End::Cancelled)) => Err(Cause::Permanent("which was cancelled")),
        Some(_)
            if view.presence(survey, results::objects(job)) > Presence::Away
                && !view.members.awaits_nodes() =>
        {
            Err(Cause::Permanent("whose result is lost; rerun that job, and then this one"))
        }
        Some((_, End::Done(output, _))) => {
            let ids = (job.snapshot != dependant.snapshot).then(|| job.snapshot.ids());
            let is_reachable = |object| survey.is_reachable(view.replication, object, view.members.roster());
            [output].into_iter().chain(ids).all(is_reachable).then_some(output).ok_or(Cause::Unreachable)
        }
    }
}
