//! Traces a path or a ring of a result, and finds the stored rows of each step.
//!
//! A path's steps are in the result, but for one that must be found `within_depth`, and `ring` searches for a cycle's. The nodes then pick each step's rows. Every call
//! is made in the caller's name, so a trace shows nothing that they could not have asked for themselves.

mod ring;
mod search;
mod within_depth;

use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{
    EdgesRequest, ErrorKind, Graph, JobStatus, MAX_STEP_ROWS, MAX_TRACE_STEPS, Result, Rows, RowsRequest,
    Service, Trace, TraceRequest, TraceStep,
};
use phantom_format::columns::time::{CALENDAR, DAY, format_date, format_timestamp};
use phantom_format::jobs::restore_integers;
use serde_json::Value;

use search::Search;

/// How many steps' rows the nodes pick at once.
const STEPS_AT_ONCE: usize = 4;

/// Traces one job's result for one caller.
pub(crate) struct Tracer<'a> {
    service: &'a dyn Service,
    user: Option<&'a str>,
    job: &'a JobStatus,
    spec: Value,
}

/// A step before its rows are known.
#[derive(Clone)]
struct Hop {
    from: Value,
    to: Value,
    /// The time of its rows, and the same as the end of a comparison in SQL.
    time: Option<(i64, String)>,
}

impl Hop {
    /// The step to a row's vertex from the one in the column `from`, unless that is NULL.
    fn reaching(rows: &Rows, from: &str, row: usize) -> Option<Self> {
        let time = rows.columns.iter().find(|it| it.name == "time").and_then(|times| {
            let time = times.values.get(row)?.as_i64()?;
            let comparison = match times.kind.as_str() {
                "date" => equal_to("DATE", time, &format_date(time)),
                "timestamp" => equal_to("TIMESTAMP", time.div_euclid(DAY), &format_timestamp(time)),
                _ => format!("= {time}"),
            };
            Some((time, comparison))
        });
        let from = cell(rows, from, row).filter(|id| !id.is_null())?.clone();
        Some(Self { from, to: cell(rows, "id", row)?.clone(), time })
    }

    fn without_rows(self) -> TraceStep {
        TraceStep {
            from: self.from,
            to: self.to,
            time: self.time.map(|(time, _)| time),
            columns: Vec::new(),
            has_more: false,
        }
    }
}

/// The end of a comparison with a `time` of some `kind` on this `day`. No literal spells one beyond the calendar.
fn equal_to(kind: &str, day: i64, time: &str) -> String {
    match CALENDAR {
        [first, _] if day < first => format!("< {kind} '{}'", format_date(first)),
        [_, last] if day > last => format!("> {kind} '{}'", format_date(last)),
        _ => format!("= {kind} '{time}'"),
    }
}

impl<'a> Tracer<'a> {
    pub fn new(service: &'a dyn Service, user: Option<&'a str>, job: &'a JobStatus) -> Result<Self> {
        let spec = serde_json::from_str(job.spec.as_ref().map_or("{}", |spec| spec.get()));
        let mut spec = spec.map_err(|error| ErrorKind::Invalid.because(error))?;
        restore_integers(&mut spec);
        Ok(Self { service, user, job, spec })
    }

    /// Goes as far as it can without waiting for a search.
    pub async fn trace(&self, TraceRequest { key, to }: TraceRequest) -> Result<Trace> {
        let search = if self.job.algorithm == "cycles" {
            self.ring(&to, key).await?
        } else {
            let hops = self.follow_parents(to.clone()).await?;
            if self.job.allows_path(hops.len()) {
                return self.path(hops).await;
            }
            self.path_within_depth(to, key).await?
        };
        Ok(match search {
            Search::Open(batch, waiting) => Trace::Searching { batch, waiting },
            Search::Found(hops) => {
                Trace::Done { steps: self.steps(hops).await?, is_cut: false, no_rows: None }
            }
        })
    }

    /// Enough of the last steps to show the path, and to tell whether it keeps to the job's depth.
    async fn follow_parents(&self, to: Value) -> Result<Vec<Hop>> {
        let depth = self.spec["max_depth"].as_u64().filter(|_| self.job.algorithm == "temporal_reach");
        let most = MAX_TRACE_STEPS.max(depth.unwrap_or(0) as usize);
        let mut earlier = Vec::new();
        let mut rest = Some(to);
        // Nodes that are slow to answer give only the end of even a short path.
        while let Some(to) = rest.take_if(|_| earlier.len() <= most) {
            let request = RowsRequest { path_to: Some(to), ..self.rows_request() };
            let rows = self.service.rows(self.job.id, request).await?;
            let numbers = 0..rows.columns[0].values.len();
            earlier.splice(..0, numbers.filter_map(|row| Hop::reaching(&rows, "parent", row)));
            rest = rows.rest_of_path;
        }
        Ok(earlier)
    }

    async fn path(&self, mut earlier: Vec<Hop>) -> Result<Trace> {
        let hops = earlier.split_off(earlier.len().saturating_sub(MAX_TRACE_STEPS));
        let is_cut = !earlier.is_empty();
        match self.steps(hops.clone()).await {
            Ok(steps) => Ok(Trace::Done { steps, is_cut, no_rows: None }),
            Err(error) if error.kind.is_passing() => Err(error),
            // The path itself is part of the result, which outlives the snapshot and needs no grant.
            Err(error) => {
                let steps = hops.into_iter().map(Hop::without_rows).collect();
                Ok(Trace::Done { steps, is_cut, no_rows: Some(error.message) })
            }
        }
    }

    async fn steps(&self, hops: Vec<Hop>) -> Result<Vec<TraceStep>> {
        let graph = self.snapshot().await?;
        stream::iter(hops).map(|hop| self.step(&graph, hop)).buffered(STEPS_AT_ONCE).try_collect().await
    }

    async fn step(&self, graph: &Graph, Hop { from, to, time }: Hop) -> Result<TraceStep> {
        let mut conditions = match self.spec["direction"].as_str() {
            Some("both") => Vec::new(),
            Some("in") => vec![format!("dst = {}", literal(&from))],
            _ => vec![format!("src = {}", literal(&from))],
        };
        conditions.extend(self.spec["edge_where"].as_str().map(enclosed));
        if let Some((column, (_, time))) = self.spec["time"].as_str().zip(time.as_ref()) {
            let is_unquoted = graph.edge_columns.iter().any(|it| it.name == column);
            let column =
                if is_unquoted { format!("\"{}\"", column.replace('"', "\"\"")) } else { enclosed(column) };
            conditions.push(format!("{column} {time}"));
        }
        let request = EdgesRequest {
            loaded_by: Some(graph.loaded_by()),
            among: Some(vec![from.clone(), to.clone()]),
            edge_where: (!conditions.is_empty()).then(|| conditions.join(" AND ")),
            limit: Some(u64::MAX),
            means_ends: true,
            ..Default::default()
        };
        let mut rows = self.service.edges(&graph.name, request, self.user).await?;
        let has_more = rows.next.is_some() || rows.columns[0].values.len() > MAX_STEP_ROWS;
        for column in &mut rows.columns {
            column.values.truncate(MAX_STEP_ROWS);
            column.values.shrink_to_fit();
        }
        Ok(TraceStep { from, to, time: time.map(|(time, _)| time), columns: rows.columns, has_more })
    }

    /// The snapshot that the job ran on, and no later one of its name.
    async fn snapshot(&self) -> Result<Graph> {
        self.service.graph_of_job(self.job.id, self.user).await?.ok_or_else(|| {
            let or_closed = if self.user.is_some() { ", or you have no grant of it" } else { "" };
            ErrorKind::NotFound.because(format!(
                "the snapshot that the job ran on has been removed, and its rows with it{or_closed}; \
                 run the job again on a snapshot that you may use"
            ))
        })
    }

    fn rows_request(&self) -> RowsRequest {
        RowsRequest { user: self.user.map(str::to_owned), ..RowsRequest::default() }
    }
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
