//! The steps of one shortest cycle of a `cycles` job.
//!
//! The job has kept only each cycle's length. So the cluster searches again from the one source, in a job of the caller's
//! that is then removed. For a member, that source is its `origin`, and the cycle must pass the member.

use phantom_api::{ErrorKind, JobId, Result, Rows, RowsRequest};
use serde_json::{Value, json};

use super::search::Search;
use super::{Hop, Tracer, cell, enclosed, literal};

impl Tracer<'_> {
    /// Starts the search with this `key` for the cycle that gave a vertex its row, or follows it.
    pub(super) async fn ring(&self, vertex: &Value, key: String) -> Result<Search> {
        let own = RowsRequest { ids: Some(vec![vertex.clone()]), ..self.rows_request() };
        let own = self.service.rows(self.job.id, own).await?;
        let origin = cell(&own, "origin", 0);
        let has_members = self.spec["members"] == true;
        let may_be_no_source = has_members && origin.is_none();
        let none = || {
            ErrorKind::NotFound.because(match cell(&own, "id", 0) {
                Some(_) if may_be_no_source => format!(
                    "no cycle starts at {vertex}, and an earlier release gave the result no `origin`; run the job again"
                ),
                _ if has_members || self.spec["paths"] == true => format!("the job has found no cycle through {vertex}"),
                _ => format!("the job has found no cycle that starts at {vertex}"),
            })
        };
        let vertex = cell(&own, "id", 0).ok_or_else(none)?;
        if self.spec["paths"] == true {
            let steps = self.steps_of(self.job.id).await?;
            return in_order(&steps, self.start_among(&steps).unwrap_or(vertex))
                .map(Search::Found)
                .ok_or_else(none);
        }
        let source = origin.unwrap_or(vertex);
        let job = self.search_from(source, vertex, may_be_no_source).ok_or_else(none)?;
        let read = |jobs: Vec<JobId>| async move {
            in_order(&self.steps_of(jobs[0]).await?, source).ok_or_else(none)
        };
        self.search(key, vec![job], read).await
    }

    /// All the rows of a job with `paths`.
    async fn steps_of(&self, job: JobId) -> Result<Rows> {
        self.service.rows(job, RowsRequest { top: Some(100), ..self.rows_request() }).await
    }

    /// Where the cycle that is this job's own result starts: at the first source that it lists, or else where its times fall back.
    fn start_among<'a>(&self, steps: &'a Rows) -> Option<&'a Value> {
        let rows = 0..steps.columns[0].values.len();
        let time = |row| cell(steps, "time", row).and_then(Value::as_i64);
        let leaving = |row| rows.clone().find(|&next| cell(steps, "payer", next) == cell(steps, "id", row));
        let falls_back = |&row: &usize| leaving(row).is_some_and(|next| time(next) < time(row));
        match self.spec["sources"].as_array() {
            Some(sources) => {
                sources.iter().find_map(|id| steps.columns[0].values.iter().find(|it| *it == id))
            }
            None => cell(steps, "id", rows.clone().find(falls_back)?),
        }
    }

    /// The job that finds the steps from a source through a vertex, unless the one is known to be none of this job's sources.
    fn search_from(&self, source: &Value, vertex: &Value, may_be_no_source: bool) -> Option<Value> {
        let mut spec = self.spec.clone();
        if may_be_no_source && spec["sources"].as_array().is_some_and(|sources| !sources.contains(source)) {
            return None;
        }
        match spec["sources_where"].take().as_str().filter(|_| may_be_no_source) {
            Some(filter) => {
                spec["sources_where"] = format!("{} AND id = {}", enclosed(filter), literal(source)).into()
            }
            None => spec["sources"] = json!([source, vertex]),
        }
        spec["via"] = (source != vertex).into();
        spec["name"] = "path-to".into();
        spec["members"] = false.into();
        spec["paths"] = true.into();
        Some(spec)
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
