//! Checks submitted jobs before they reach the state machine.
//!
//! Checking takes time in proportion to what a user wrote, so it must not hold the leader's lock or a thread
//! that heartbeats need. The service therefore asks the state machine for the snapshot, runs these functions
//! on a blocking thread, and hands the verdicts back. The state machine accepts them only if the snapshot is
//! still the one that they were checked against.

mod expressions;
mod rehearsal;
mod uses;

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use phantom_algorithms::Registry;
use phantom_api::{Error, ErrorKind, MAX_BATCH_JOBS, MAX_JOB_BYTES, Mention, Result, Submission};
use phantom_format::jobs::{Id, Job, check_name};
use phantom_protocol::{RunId, Snapshot};
use serde_json::Value;

pub use self::rehearsal::rehearse;
pub use self::uses::{EarlierJobs, PlannedUse, ids_used_by};
use self::uses::{Resolver, refuse_circles};
use crate::job_line::JobLine;
use crate::rights::Rights;
use crate::tables::records::Use;

/// A reason may quote its job, and is stored and listed with it. So it is cut to this many characters.
const LONGEST_REASON: usize = 2000;

/// The longest name of a user that a job may give.
const LONGEST_USER: usize = 128;

/// A job that can be queued, or the reason that it fails.
pub type Verdict = Result<Job, String>;

/// A submission whose jobs have been checked.
pub struct CheckedBatch {
    pub key: String,
    pub graph: String,
    /// The user whose snapshot it asks for, if it names one.
    pub loaded_by: Option<String>,
    /// How lately that snapshot must have been loaded, if that matters.
    pub loaded_within: Option<Duration>,
    /// The rights that its jobs keep within.
    pub rights: Rights,
    /// Who submits it, unless the operator does.
    pub user: Option<String>,
    pub checkpoint_every: Option<u64>,
    pub no_sharing: bool,
    pub groups: Option<NonZeroU32>,
    pub jobs: Vec<JobLine>,
    /// The snapshot that the jobs were checked against, if there was one.
    pub snapshot: Option<RunId>,
    /// One for each job, if there was a snapshot.
    pub verdicts: Vec<Verdict>,
    /// What each of those jobs uses.
    pub uses: Vec<Vec<PlannedUse>>,
}

impl CheckedBatch {
    pub fn mention(&self) -> Mention<'_> {
        Mention { name: &self.graph, loaded_by: self.loaded_by.as_deref() }
    }
}

/// Checks a batch against a snapshot, and its submitter's rights to that. It is refused whole if it is too large, if its
/// jobs cannot be told apart, or if some of them wait for each other.
pub fn check_granted_batch(
    submission: Submission,
    granted: Option<(Arc<Snapshot>, Rights)>,
    earlier: &EarlierJobs,
    algorithms: Registry,
) -> Result<CheckedBatch> {
    let (snapshot, rights) =
        granted.map_or((None, Rights::ALL), |(it, rights)| (Some(rights.conceal(it)), rights));
    let Submission {
        key,
        graph,
        loaded_by,
        loaded_within,
        jobs,
        checkpoint_every,
        no_sharing,
        groups,
        user,
        ..
    } = submission;
    let invalid = |reason: String| ErrorKind::Invalid.because(shorten(reason));
    check_names(&jobs).map_err(invalid)?;
    // Each tree of values is freed as soon as it has become text.
    let mut jobs =
        jobs.into_iter().map(|line| storable(&line)).collect::<Result<Vec<_>, _>>().map_err(invalid)?;
    jobs.iter().try_for_each(check_size).map_err(invalid)?;
    // A grant may be narrowed while they wait.
    jobs.iter().filter(|_| user.is_some()).for_each(|line| _ = crate::rights::names_of(line));
    let mut verdicts = Vec::new();
    let mut uses = Vec::new();
    if let Some(snapshot) = &snapshot {
        let vertices = snapshot.vertices();
        jobs.iter_mut().for_each(|line| line.limit_samples(vertices));
        let parsed: Vec<_> = jobs.iter().map(|line| read_job(line, algorithms)).collect();
        refuse_circles(&parsed).map_err(invalid)?;
        let resolver = Resolver::new(&jobs, &parsed, earlier, algorithms);
        for (line, job) in jobs.iter().zip(parsed) {
            let planned = job.as_ref().map_err(String::clone).and_then(|job| resolver.resolve(job));
            let resolved = job.and_then(|job| Ok((job, planned.as_deref()?)));
            verdicts.push(admit(line, resolved, snapshot, &rights, algorithms));
            uses.push(planned.unwrap_or_default());
        }
    }
    let snapshot = snapshot.map(|snapshot| snapshot.id);
    Ok(CheckedBatch {
        key,
        user,
        graph,
        loaded_by,
        loaded_within: loaded_within.map(Duration::from_millis),
        rights,
        checkpoint_every,
        no_sharing,
        groups,
        jobs,
        snapshot,
        verdicts,
        uses,
    })
}

/// Checks a job that has been accepted before, and so already has its `uses`.
pub fn check_again(
    line: &JobLine,
    uses: &[Use],
    earlier: &EarlierJobs,
    (snapshot, rights): (Arc<Snapshot>, &Rights),
    algorithms: Registry,
) -> Verdict {
    let planned: Result<Vec<_>, _> =
        uses.iter().map(|used| PlannedUse::again(used, earlier, algorithms)).collect();
    let resolved = read_job(line, algorithms).and_then(|job| Ok((job, planned.as_deref()?)));
    admit(line, resolved, &rights.conceal(snapshot), rights, algorithms)
}

/// Checks all that can be checked of a job without running it, given how its `line` was read and its `uses` were resolved.
/// Every job that is queued has come through here. The snapshot must be [concealed](Rights::conceal).
fn admit(
    line: &JobLine,
    resolved: Result<(Job, &[PlannedUse]), String>,
    snapshot: &Snapshot,
    rights: &Rights,
    algorithms: Registry,
) -> Verdict {
    let allowed = rights.check_job(line).map_err(|refusal| refusal.message);
    allowed
        .and(resolved)
        .and_then(|(job, uses)| check_parsed(job, uses, snapshot, algorithms))
        .map_err(shorten)
}

/// Reads a line as a job that is safe to plan, though it may be wrong.
pub fn read_job(line: &JobLine, algorithms: Registry) -> Verdict {
    let job = line.parse()?;
    rehearse(&job, algorithms)?;
    Ok(job)
}

fn check_parsed(mut job: Job, uses: &[PlannedUse], snapshot: &Snapshot, algorithms: Registry) -> Verdict {
    algorithms.check(&job)?;
    job.reads_stored_rows = algorithms.needs_stored_rows(&job, !snapshot.edge_fields.is_empty());
    if uses.len() < job.uses.len() {
        return Err("its `uses` was refused when it was submitted; correct that, and submit it again".into());
    }
    expressions::check(&job, uses, snapshot, algorithms)?;
    let is_foreign = |source: &&Id| matches!(source, Id::Text(_)) != snapshot.text_ids;
    if let Some(source) = job.sources.iter().flatten().find(is_foreign)
        && !job.skips_missing_sources()
    {
        let ids = if snapshot.text_ids { "strings" } else { "integers" };
        return Err(format!("the source {source} is unknown: ids here are {ids}"));
    }
    Ok(job)
}

/// The error for verdicts that no longer apply. Clients repeat the request, which is then checked afresh.
pub fn outdated(graph: &str) -> Error {
    ErrorKind::Unavailable
        .because(format!("snapshot {graph} changed while the request was checked; repeat it"))
}

fn check_names(lines: &[Value]) -> Result<(), String> {
    if lines.is_empty() {
        // A batch is removed with its last job, and only jobs count against a quota.
        return Err("a batch needs at least one job".into());
    }
    if lines.len() > MAX_BATCH_JOBS {
        let count = lines.len();
        return Err(format!("a batch has at most {MAX_BATCH_JOBS} jobs, and this has {count}; split it"));
    }
    let mut names = BTreeSet::new();
    for line in lines {
        let name = line["name"].as_str().ok_or("each job must be a JSON object with a \"name\" string")?;
        check_name(name)?;
        if !names.insert(name) {
            return Err(format!("two jobs are named {name:?}"));
        }
    }
    Ok(())
}

/// The line as the leader keeps it, if the next leader would read exactly the same line from the catalogue.
/// JSON parsers have limits and reserved keys, so that is tried and not assumed.
fn storable(line: &Value) -> Result<JobLine, String> {
    let reads_back = |kept: &JobLine| {
        // Records and orders hold a line a few levels down, which counts against the parser's limit on depth.
        let stored = format!("[[[[{}]]]]", kept.json());
        serde_json::from_str::<Value>(&stored).is_ok_and(|read| read[0][0][0][0] == *line)
    };
    JobLine::new(line).ok().filter(reads_back).ok_or_else(|| {
        format!("job {} cannot be stored: it is nested too deeply, or has a reserved key", line["name"])
    })
}

fn check_size(line: &JobLine) -> Result<(), String> {
    let name = &line.name;
    let bytes = line.json().len();
    if bytes > MAX_JOB_BYTES {
        return Err(format!("job {name:?} has {bytes} bytes, and a job may have {MAX_JOB_BYTES}"));
    }
    if line.user.as_ref().is_some_and(|user| user.len() > LONGEST_USER) {
        return Err(format!("job {name:?} names a user of more than {LONGEST_USER} bytes"));
    }
    Ok(())
}

/// Cuts a reason to the length that may be stored.
pub fn shorten(reason: String) -> String {
    match reason.char_indices().nth(LONGEST_REASON) {
        Some((end, _)) => format!("{}…", &reason[..end]),
        None => reason,
    }
}
