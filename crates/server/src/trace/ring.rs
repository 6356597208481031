//! The steps of one shortest cycle of a `cycles` job.
//!
//! The job has kept only each cycle's length. So the cluster searches again from the one source, in a job of the caller's
//! that is then removed.

use std::time::Duration;

use phantom_api::{BatchId, ErrorKind, Graph, JobState, Result, Rows, RowsRequest, Submission};
use serde_json::{Value, json};

use super::{Hop, Tracer, cell, enclosed, literal};

/// How far the search has come.
pub(super) enum Search {
    /// With its batch, and the reason that it waits, if it does.
    Open(BatchId, Option<String>),
    Found(Vec<Hop>),
}

impl Tracer<'_> {
    /// Starts the search with this `key` or follows it.
    pub(super) async fn ring(&self, source: &Value, key: String) -> Result<Search> {
        let none =
            || ErrorKind::NotFound.because(format!("the job has found no cycle that starts at {source}"));
        let own = RowsRequest { ids: Some(vec![source.clone()]), ..self.rows_request() };
        let own = self.service.rows(self.job.id, own).await?;
        let source = cell(&own, "id", 0).ok_or_else(none)?;
        let Graph { name: graph, user: loaded_by, .. } = self.snapshot().await?;
        let submission = Submission {
            key,
            graph,
            loaded_by,
            loaded_within: None,
            jobs: vec![self.search_from(source).await?.ok_or_else(none)?],
            checkpoint_every: None,
            no_sharing: false,
            repeat_only: false,
            groups: None,
            user: self.user.map(str::to_owned),
        };
        let mut batch = self.service.submit(submission).await?;
        let search = batch.jobs.pop().ok_or_else(none)?;
        let steps = match search.state {
            JobState::Queued | JobState::Running => return Ok(Search::Open(batch.id, search.waiting)),
            JobState::Done => {
                self.service.rows(search.id, RowsRequest { top: Some(100), ..self.rows_request() }).await
            }
            state => {
                let reason = search.error.unwrap_or_else(|| state.to_string());
                Err(ErrorKind::Refused
                    .because(format!("the search for the cycle has not ended well: {reason}")))
            }
        };
        // The request will be repeated after a passing failure, and need not search again.
        if !steps.as_ref().is_err_and(|error| error.kind.is_passing()) {
            self.service.remove_job(search.id).await?;
        }
        in_order(&steps?, source).map(Search::Found).ok_or_else(none)
    }

    /// The job that finds the steps, unless the vertex is known to be none of this job's sources.
    async fn search_from(&self, source: &Value) -> Result<Option<Value>> {
        let mut spec = self.spec.clone();
        if spec["sources"].as_array().is_some_and(|sources| !sources.contains(source)) {
            return Ok(None);
        }
        match spec["sources_where"].take().as_str().filter(|_| spec["members"] == true) {
            Some(filter) => {
                spec["sources_where"] = format!("{} AND id = {}", enclosed(filter), literal(source)).into()
            }
            None => spec["sources"] = json!([source]),
        }
        if spec["where"].is_null() && spec["sources_where"].is_null() {
            spec["uses"].take();
        }
        if let Some(uses) = spec["uses"].as_object_mut() {
            let batch = self.service.batch(self.job.batch, 0, Duration::ZERO).await?;
            for target in uses.values_mut() {
                *target =
                    batch.jobs.iter().find(|it| *target == it.name).map_or(target.take(), |it| json!(it.id));
            }
        }
        spec["name"] = "path-to".into();
        spec["user"] = self.user.into();
        spec["members"] = false.into();
        spec["paths"] = true.into();
        Ok(Some(spec))
    }
}

/// Follows each row's `payer` from the source and back to it.
fn in_order(steps: &Rows, source: &Value) -> Option<Vec<Hop>> {
    let payers = &steps.columns.iter().find(|column| column.name == "payer")?.values;
    let mut payer = source;
    let next = |_| {
        let row = payers.iter().position(|it| it == payer)?;
        payer = cell(steps, "id", row)?;
        Hop::reaching(steps, "payer", row)
    };
    payers.iter().map(next).collect::<Option<Vec<_>>>().filter(|hops| !hops.is_empty())
}
