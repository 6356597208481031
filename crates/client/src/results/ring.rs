//! The payments of one shortest cycle of a `cycles` job.
//!
//! The job has kept only each cycle's length. So the cluster searches again from the one source, in a job that is then removed, and
//! the nodes pick one stored row for each step.

use phantom_api::{
    EdgesRequest, ErrorKind, Graph, JobState, JobStatus, Result, Rows, RowsColumn, RowsRequest,
};
use phantom_format::columns::time::{format_date, format_timestamp};
use serde_json::{Value, json};

use super::source::damaged;
use crate::{Client, fresh_key};

/// For each step of a cycle from `source`, in order, the columns of one row.
pub async fn payments(client: &Client, job: &JobStatus, source: &Value) -> Result<Vec<Vec<RowsColumn>>> {
    let none = || ErrorKind::NotFound.because(format!("the job has found no cycle that starts at {source}"));
    let own =
        client.rows(job.id, &RowsRequest { ids: Some(vec![source.clone()]), ..Default::default() }).await?;
    let source = cell(&own, "id", 0).ok_or_else(none)?;
    let is_its_own = |graph: &Graph| graph.name == job.graph && graph.loaded_at <= job.ended_at;
    let graph = client.graphs().await?.into_iter().find(is_its_own).ok_or_else(|| {
        ErrorKind::NotFound
            .because("the job's snapshot has been removed, and its rows with it; load it again")
    })?;
    let spec: Value =
        serde_json::from_str(job.spec.as_ref().map_or("{}", |spec| spec.get())).map_err(damaged)?;
    let search = search_from(client, job, spec.clone(), source).await?.ok_or_else(none)?;
    let steps = run(client, &graph, search).await?;

    let mut payments = Vec::new();
    let mut payer = source;
    while payments.is_empty() || payer != source {
        let step =
            (0..).map_while(|row| cell(&steps, "payer", row)).position(|it| it == payer).ok_or_else(none)?;
        let payee = cell(&steps, "id", step).ok_or_else(none)?;
        let mut conditions = vec![format!("src = {}", literal(payer))];
        conditions.extend(spec["edge_where"].as_str().map(enclosed));
        conditions.extend(spec["time"].as_str().and_then(|column| at_time(&graph, column, &steps, step)));
        let request = EdgesRequest {
            among: Some(vec![payer.clone(), payee.clone()]),
            edge_where: Some(conditions.join(" AND ")),
            limit: Some(u64::MAX),
            ..Default::default()
        };
        let mut columns = client.edges(&graph.name, &request).await?.columns;
        columns.iter_mut().for_each(|column| column.values.truncate(1));
        payments.push(columns);
        payer = payee;
    }
    Ok(payments)
}

/// The job that finds the steps, unless the vertex is known to be none of this job's sources.
async fn search_from(
    client: &Client,
    job: &JobStatus,
    mut spec: Value,
    source: &Value,
) -> Result<Option<Value>> {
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
        let batch = client.batch(job.batch).await?;
        for target in uses.values_mut() {
            *target =
                batch.jobs.iter().find(|it| *target == it.name).map_or(target.take(), |it| json!(it.id));
        }
    }
    spec["name"] = "path-to".into();
    spec["user"].take();
    spec["members"] = false.into();
    spec["paths"] = true.into();
    Ok(Some(spec))
}

/// Runs a job, takes its few rows, and removes it.
async fn run(client: &Client, graph: &Graph, job: Value) -> Result<Rows> {
    let submission = json!({"key": fresh_key(), "graph": graph.name, "loaded_by": graph.user, "jobs": [job]});
    let batch = client.submit(&serde_json::from_value(submission).map_err(damaged)?).await?;
    let job = client.wait(batch, |_| {}).await?.jobs.pop().ok_or_else(|| damaged("a batch has no job"))?;
    let rows = match job.state {
        JobState::Done => client.rows(job.id, &RowsRequest { top: Some(100), ..Default::default() }).await,
        state => {
            let reason = job.error.unwrap_or_else(|| state.to_string());
            Err(ErrorKind::Refused.because(format!("the search for the cycle has not ended well: {reason}")))
        }
    };
    client.remove_job(job.id).await?;
    rows
}

/// The condition that a row has the time of a step.
fn at_time(graph: &Graph, column: &str, steps: &Rows, step: usize) -> Option<String> {
    let times = steps.columns.iter().find(|it| it.name == "time")?;
    let time = times.values[step].as_i64()?;
    let is_unquoted = graph.edge_columns.iter().any(|it| it.name == column);
    let column = if is_unquoted { format!("\"{}\"", column.replace('"', "\"\"")) } else { enclosed(column) };
    Some(match times.kind.as_str() {
        "date" => format!("{column} = DATE '{}'", format_date(time)),
        "timestamp" => format!("{column} = TIMESTAMP '{}'", format_timestamp(time)),
        _ => format!("{column} = {time}"),
    })
}

fn cell<'a>(rows: &'a Rows, column: &str, row: usize) -> Option<&'a Value> {
    rows.columns.iter().find(|it| it.name == column)?.values.get(row)
}

/// A user's expression as an operand. It may end in a comment.
fn enclosed(expression: &str) -> String {
    format!("({expression}\n)")
}

/// An id in SQL.
fn literal(id: &Value) -> String {
    id.as_str().map_or_else(|| id.to_string(), |text| format!("'{}'", text.replace('\'', "''")))
}
