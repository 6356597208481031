//! A batch file, as the command line reads it.
//!
//! It is only split into jobs here. The cluster checks each, and this remembers their line numbers, so that a
//! failure can be reported at its line.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use phantom_api::{Batch, JobState, JobStatus};
use serde_json::Value;

use crate::files::read;

const MOST_FAILURES_LISTED: usize = 50;

pub struct BatchFile {
    /// Its path, as the user gave it.
    path: String,
    lines: Vec<Line>,
}

struct Line {
    /// Counted from 1.
    number: usize,
    name: String,
    job: Value,
}

/// Whether a job has ended without a result.
pub fn has_no_result(job: &JobStatus) -> bool {
    matches!(job.state, JobState::Failed | JobState::Cancelled)
}

/// The same, or that it has lost its result.
pub fn is_unsuccessful(job: &JobStatus) -> bool {
    has_no_result(job) || (job.state == JobState::Done && job.error.is_some())
}

impl BatchFile {
    pub fn read(path: &Path) -> Result<Self> {
        let text = read(path)?;
        let path = path.display().to_string();
        let texts: Vec<_> = text.trim_start_matches('\u{feff}').lines().collect();
        let mut lines = Vec::new();
        for parsed in phantom_format::jobs::parse_batch(&path, &text)? {
            // The job is sent as it was written, even if it is bad, so that the cluster records its failure.
            let job = phantom_api::read_job(texts[parsed.number - 1])?;
            lines.push(Line { number: parsed.number, name: parsed.name, job });
        }
        ensure!(!lines.is_empty(), "{path} holds no job; write one JSON object a line");
        Ok(Self { path, lines })
    }

    pub fn jobs(&self) -> Vec<Value> {
        self.lines.iter().map(|line| line.job.clone()).collect()
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.lines.iter().map(|line| line.name.as_str())
    }

    /// Fails, naming the file, the line and the job, if any job has failed or was cancelled.
    pub fn report_failures(&self, batch: &Batch) -> Result<()> {
        let failed: Vec<_> = batch.jobs.iter().filter(|job| is_unsuccessful(job)).collect();
        if failed.is_empty() {
            return Ok(());
        }
        let list: String =
            failed.iter().take(MOST_FAILURES_LISTED).map(|job| self.describe_failure(job)).collect();
        let count = failed.len();
        let total = batch.jobs.len();
        bail!("{count} of {total} jobs gave no result; `phantom jobs --batch {}` lists all{list}", batch.id)
    }

    fn describe_failure(&self, job: &JobStatus) -> String {
        let number = self.lines.iter().find(|line| line.name == job.name).map_or(0, |line| line.number);
        let reason = job.error.clone().unwrap_or_else(|| job.state.to_string());
        format!("\n  {}, line {number}: job {:?}: {reason}", self.path, job.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_has_lost_its_result_fails_the_wait() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, r#"{"name": "parts", "algorithm": "cc"}"#).unwrap();
        let job =
            JobStatus { state: JobState::Done, error: Some("it is lost".into()), ..JobStatus::default() };
        let batch = Batch { id: job.batch, graph: "g".into(), jobs: vec![job], removed: 0 };
        let failure = BatchFile::read(file.path()).unwrap().report_failures(&batch).unwrap_err();
        assert!(failure.to_string().contains("it is lost"), "{failure}");
    }
}
