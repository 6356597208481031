//! A path of `temporal_reach` that keeps to the job's `max_depth`, where the chain of parents does not.
//!
//! A parent's own best time may take more steps than are left. So a job runs for each depth, and each gives the last step of a path
//! that the one before it can complete.

use phantom_api::{ErrorKind, JobId, MAX_BATCH_JOBS, Result, RowsRequest};
use serde_json::Value;

use super::search::Search;
use super::{Hop, Tracer};

impl Tracer<'_> {
    /// Starts the search with this `key`, or follows it.
    pub(super) async fn path_within_depth(&self, mut to: Value, key: String) -> Result<Search> {
        let depth = self.spec["max_depth"].as_u64().unwrap_or(0);
        if depth > MAX_BATCH_JOBS as u64 {
            return Err(ErrorKind::Refused.because(format!(
                "the parents lead past the job's `max_depth`, and no other path of over {MAX_BATCH_JOBS} steps is sought"
            )));
        }
        let to_depth = |depth: u64| {
            let mut spec = self.spec.clone();
            spec["name"] = format!("path-to-{depth}").into();
            spec["max_depth"] = depth.into();
            spec["last_step"] = true.into();
            spec
        };
        let read = |jobs: Vec<JobId>| async move {
            let mut hops = Vec::new();
            for job in jobs.into_iter().rev() {
                let rows = self
                    .service
                    .rows(job, RowsRequest { ids: Some(vec![to]), ..self.rows_request() })
                    .await?;
                let Some(hop) = Hop::reaching(&rows, "parent", 0) else { break };
                to = hop.from.clone();
                hops.push(hop);
            }
            hops.reverse();
            Ok(hops)
        };
        self.search(key, (1..=depth).map(to_depth).collect(), read).await
    }
}
