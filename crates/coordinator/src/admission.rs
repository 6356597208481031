//! Checks submitted jobs before they reach the state machine.
//!
//! Checking takes time in proportion to what a user wrote, so it must not hold the leader's lock or a thread
//! that heartbeats need. The service therefore asks the state machine for the snapshot, runs these functions
//! on a blocking thread, and hands the verdicts back. The state machine accepts them only if the snapshot is
//! still the one that they were checked against.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use phantom_algorithms::Registry;
use phantom_api::{Error, ErrorKind, MAX_BATCH_JOBS, MAX_JOB_BYTES, Result, Submission};
use phantom_format::jobs::{Id, Job, check_name};
use phantom_io::filter::Filter;
use phantom_protocol::{RunId, Snapshot};
use serde_json::Value;

use crate::job_line::JobLine;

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
    pub checkpoint_every: Option<u64>,
    pub no_sharing: bool,
    pub groups: Option<NonZeroU32>,
    pub jobs: Vec<JobLine>,
    /// The snapshot that the jobs were checked against, if there was one.
    pub snapshot: Option<RunId>,
    /// One for each job, if there was a snapshot.
    pub verdicts: Vec<Verdict>,
}

/// Checks a batch. It is refused whole if it is too large, or if its jobs cannot be told apart.
pub fn check_batch(
    submission: Submission,
    snapshot: Option<&Snapshot>,
    algorithms: Registry,
) -> Result<CheckedBatch> {
    let Submission { key, graph, jobs, checkpoint_every, no_sharing, groups } = submission;
    let invalid = |reason: String| ErrorKind::Invalid.because(shorten(reason));
    check_names(&jobs).map_err(invalid)?;
    // Each tree of values is freed as soon as it has become text.
    let mut jobs =
        jobs.into_iter().map(|line| storable(&line)).collect::<Result<Vec<_>, _>>().map_err(invalid)?;
    jobs.iter().try_for_each(check_size).map_err(invalid)?;
    let verdicts = match snapshot {
        Some(snapshot) => {
            let vertices = snapshot.vertices();
            jobs.iter_mut().for_each(|line| line.limit_samples(vertices));
            jobs.iter().map(|line| check_job(line, snapshot, algorithms)).collect()
        }
        None => Vec::new(),
    };
    let snapshot = snapshot.map(|snapshot| snapshot.id);
    Ok(CheckedBatch { key, graph, checkpoint_every, no_sharing, groups, jobs, snapshot, verdicts })
}

/// Reads a line of a batch, and checks all that can be checked without running it.
pub fn check_job(line: &JobLine, snapshot: &Snapshot, algorithms: Registry) -> Verdict {
    let check = || {
        let job = line.parse()?;
        algorithms.check(&job)?;
        if let Some(filter) = &job.filter {
            let checked = Filter::parse(filter).and_then(|filter| filter.check(&snapshot.filterable()));
            checked.map_err(|error| error.to_string())?;
        }
        let is_foreign = |source: &&Id| matches!(source, Id::Text(_)) != snapshot.text_ids;
        if let Some(source) = job.sources.iter().flatten().find(is_foreign) {
            let ids = if snapshot.text_ids { "strings" } else { "integers" };
            return Err(format!("the source {source} is unknown: ids here are {ids}"));
        }
        Ok(job)
    };
    check().map_err(shorten)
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
