//! Finds the steps that a result does not hold, in small jobs of the caller's that are then removed.

use std::time::Duration;

use phantom_api::{BatchId, ErrorKind, JobId, JobState, Result, Submission};
use serde_json::{Value, json};

use super::{Hop, Tracer};

/// How far the search has come.
pub(super) enum Search {
    /// With its batch, and the reason that it waits, if it does.
    Open(BatchId, Option<String>),
    Found(Vec<Hop>),
}

impl Tracer<'_> {
    /// Starts the search with this `key`, or follows it. Its `jobs` are variants of the traced one. Once all are done, it has their
    /// results `read`.
    pub(super) async fn search<Read: Future<Output = Result<Vec<Hop>>>>(
        &self,
        key: String,
        mut jobs: Vec<Value>,
        read: impl FnOnce(Vec<JobId>) -> Read,
    ) -> Result<Search> {
        for spec in &mut jobs {
            self.detach(spec).await?;
        }
        let count = jobs.len();
        let graph = self.snapshot().await?;
        let submission = Submission {
            key,
            loaded_by: Some(graph.loaded_by()),
            graph: graph.name,
            loaded_within: None,
            jobs,
            checkpoint_every: None,
            no_sharing: false,
            repeat_only: false,
            groups: None,
            user: self.user.map(str::to_owned),
        };
        let batch = self.service.submit(submission).await?;
        if let Some(open) =
            batch.jobs.iter().find(|job| matches!(job.state, JobState::Queued | JobState::Running))
        {
            return Ok(Search::Open(batch.id, open.waiting.clone()));
        }
        let failed = batch.jobs.iter().find(|job| job.state != JobState::Done);
        let failure = failed.map(|job| job.error.clone().unwrap_or_else(|| job.state.to_string()));
        let ids = Vec::from_iter(batch.jobs.iter().map(|job| job.id));
        let hops =
            match failure.or((ids.len() != count).then(|| "it was removed".into())) {
                None => read(ids.clone()).await,
                Some(reason) => Err(ErrorKind::Refused
                    .because(format!("the search for the steps has not ended well: {reason}"))),
            };
        // The request will be repeated after a passing failure, and need not search again.
        if !hops.as_ref().is_err_and(|error| error.kind.is_passing()) {
            for id in ids {
                self.service.remove_job(id).await?;
            }
        }
        hops.map(Search::Found)
    }

    /// Makes a variant of the traced job fit for a batch of its own.
    async fn detach(&self, spec: &mut Value) -> Result<()> {
        if ["where", "sources_where", "stop_where"].iter().all(|&field| spec[field].is_null()) {
            spec["uses"].take();
        }
        if let Some(uses) = spec["uses"].as_object_mut() {
            let batch = self.service.batch(self.job.batch, 0, Duration::ZERO).await?;
            for target in uses.values_mut() {
                *target =
                    batch.jobs.iter().find(|it| *target == it.name).map_or(target.take(), |it| json!(it.id));
            }
        }
        spec["user"] = self.user.into();
        Ok(())
    }
}
