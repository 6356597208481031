//! `--keep-results`: removes old jobs and their results.
//!
//! No time of day can be trusted with that, since a clock may step and coordinators' clocks may differ. A result's age
//! is counted in the cluster's [uptime](crate::context::Context::uptime), which never runs faster than real time.

use std::time::Duration;

use phantom_api::{JobId, Result};

use crate::Coordinator;

impl Coordinator {
    /// Removes each job, and its output, once it has been over for `keep`. Runs until it is dropped.
    pub async fn expire_results(self, keep: Duration) {
        loop {
            tokio::time::sleep((keep / 10).clamp(Duration::from_secs(1), Duration::from_secs(600))).await;
            // A standby is refused every time, and a leader tries again soon enough.
            if let Err(error) = self.sweep(keep).await {
                tracing::debug!(%error, "old results were not removed");
            }
        }
    }

    async fn sweep(&self, keep: Duration) -> Result<()> {
        let leadership = self.leadership()?;
        let mut next = Some(JobId::default());
        while let Some(after) = next {
            next = leadership.write(|cluster| Ok(cluster.expire_results(keep, after))).await?;
        }
        Ok(())
    }
}
