//! Checking many jobs at once.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow};
use phantom_format::jobs::{Job, Line, parse_batch};

use crate::Graph;

/// What the hungriest job, betweenness, holds for each vertex of the whole graph.
const JOB_BYTES_A_VERTEX: usize = 48;
/// What the jobs that run at once may hold together.
const BYTES_FOR_JOBS: usize = 6 << 30;

/// The jobs of a batch file, all of which must be well formed.
pub fn read_jobs(path: &Path) -> Result<Vec<Job>> {
    let file = path.display().to_string();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
    let job = |Line { number, job, .. }| job.map_err(|reason| anyhow!("{file}, line {number}: {reason}"));
    parse_batch(&file, &text)?.into_iter().map(job).collect()
}

/// Runs `check` on each of `jobs`, with one job on each core at a time, or fewer if `graph` is large. Verdicts come
/// in the order of the jobs.
pub fn check_each<T: Send>(
    graph: &Graph,
    jobs: &[Job],
    check: impl Fn(&Job) -> Result<T> + Sync,
) -> Vec<Result<T>> {
    let job_bytes = JOB_BYTES_A_VERTEX * graph.ids().len().max(1);
    let at_once = (BYTES_FOR_JOBS / job_bytes).clamp(1, rayon::current_num_threads());
    let next = AtomicUsize::new(0);
    let work = || {
        let claimed = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        claimed.map_while(|n| Some((n, check(jobs.get(n)?)))).collect::<Vec<_>>()
    };
    // A rayon thread that waits inside one job would start another, and memory would have no bound.
    let mut verdicts: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..at_once).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a check panicked")).collect()
    });
    verdicts.sort_by_key(|&(n, _)| n);
    verdicts.into_iter().map(|(_, verdict)| verdict).collect()
}
