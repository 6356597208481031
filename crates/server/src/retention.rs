//! `--keep-results`: removes old jobs and their results, through the same calls that a client would make.

use std::sync::Arc;
use std::time::Duration;

use phantom_api::{ErrorKind, JobId, JobStatus, Result, Service};

use crate::since_1970;

/// Removes each job, and its output, once it has been over for `keep`. Runs until it is dropped.
pub async fn expire_results(service: Arc<dyn Service>, keep: Duration) {
    loop {
        tokio::time::sleep((keep / 10).clamp(Duration::from_secs(1), Duration::from_secs(600))).await;
        // A standby is refused every time, and a leader tries again soon enough.
        if let Err(error) = sweep(&*service, keep).await {
            tracing::debug!(%error, "old results were not removed");
        }
    }
}

async fn sweep(service: &dyn Service, keep: Duration) -> Result<()> {
    let cutoff = since_1970().saturating_sub(keep);
    let expired = |job: &JobStatus| job.ended_at.is_some_and(|at| Duration::from_millis(at) < cutoff);
    let mut next = Some(JobId::default());
    while let Some(after) = next {
        let page = service.job_page(None, after).await?;
        for listed in page.jobs.iter().filter(|job| expired(job)) {
            // The job may have been run again since it was listed.
            if expired(&service.job(listed.id).await?) {
                match service.remove_job(listed.id).await {
                    Ok(()) => tracing::info!(job = %listed.id, "removed an old result"),
                    // It is in use, and goes in a later sweep.
                    Err(error) if error.kind == ErrorKind::Conflict => {}
                    Err(error) => return Err(error),
                }
            }
        }
        next = page.next;
    }
    Ok(())
}
