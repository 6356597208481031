//! Checks a job's filters and measures against the snapshot and the results that the job uses.
//!
//! The types of those results' columns are known only once they are stored, so an expression that reads any has its types
//! checked when it runs.

use phantom_algorithms::Registry;
use phantom_filter::{Filter, Quantity, RowQuery};
use phantom_format::columns::Field;
use phantom_format::jobs::{Job, Measure, Numbers};
use phantom_protocol::{Of, Snapshot};

use super::PlannedUse;

pub fn check(
    job: &Job,
    uses: &[PlannedUse],
    snapshot: &Snapshot,
    algorithms: Registry,
) -> Result<(), String> {
    let fields = snapshot.filterable();
    for text in job.filters() {
        let filter = Filter::parse(text).map_err(|error| error.to_string())?;
        snapshot.refuse_doubtful(Of::Vertex, filter.columns())?;
        if !reads_a_result(filter.columns(), uses, &fields)
            .map_err(|reason| format!("bad filter: {reason}"))?
        {
            filter.check(&fields).map_err(|error| error.to_string())?;
        }
    }
    if let Some(Ok(filter)) = job.edge_where.as_deref().map(Filter::parse) {
        snapshot.refuse_doubtful(Of::Row, filter.columns())?;
    }
    if let Some(query) = algorithms.edge_query(job) {
        let query = RowQuery::bind(&query, &snapshot.row_fields())?;
        snapshot.refuse_doubtful(Of::Row, query.columns().iter().map(String::as_str))?;
    }
    if let Some(rows) = algorithms.rows(job) {
        let names = rows.vertex_columns()?;
        snapshot.refuse_doubtful(Of::Row, rows.names()?.iter().map(String::as_str))?;
        let has_results = reads_a_result(names.iter().map(String::as_str), uses, &fields)?;
        let is_unknown = |name: &str| has_results && fields.iter().all(|field| field.name != name);
        rows.bind(job.edge_where.as_deref(), &snapshot.row_fields(), &fields, is_unknown)?;
    }
    let measures = algorithms.measures(job);
    let parts = Measure::parts(&measures);
    let checked: Vec<_> =
        parts.iter().map(|part| check_measure(part, uses, snapshot, &fields)).collect::<Result<_, _>>()?;
    // A measure over rows has a part for each of its roles, and all of those have one type.
    let mut rest = &checked[..];
    let type_of = |measure: &Measure| {
        let roles = measure.rows.as_ref().map_or(1, |rows| rows.roles.len());
        *rest.split_off(..roles)?.first()?
    };
    algorithms.check_types(job, &Vec::from_iter(measures.iter().map(type_of)))
}

/// Returns its type, unless it reads a result.
fn check_measure(
    measure: &Measure,
    uses: &[PlannedUse],
    snapshot: &Snapshot,
    fields: &[Field],
) -> Result<Option<Numbers>, String> {
    let describe = |error: phantom_filter::Error| error.in_measure(&measure.text);
    let quantity = Quantity::parse(measure).map_err(describe)?;
    let of = if measure.is_of_edges { Of::Row } else { Of::Vertex };
    snapshot.refuse_doubtful(of, quantity.written().iter().map(String::as_str))?;
    if !reads_a_result(quantity.columns(), uses, fields)? {
        let recorder = quantity.bind(fields, &snapshot.edge_fields).map_err(describe)?;
        return Ok(Some(recorder.blank(0).numbers));
    }
    // A node knows no grants, so its refusal would list the closed columns too.
    let is_stored = |name: &String| snapshot.edge_fields.iter().any(|field| field.name == *name);
    match quantity.edge_columns_in(&[]).iter().find(|name| !is_stored(name)) {
        Some(name) => Err(format!(
            "there is no edge column `{name:.200}`; `phantom graphs` lists them, and a vertex's begins with `self.` or `other.`"
        )),
        None => Ok(None),
    }
}

/// Whether any of some names is a column of a used result. If so, all of them are checked to exist.
fn reads_a_result<'a>(
    names: impl IntoIterator<Item = &'a str>,
    uses: &[PlannedUse],
    fields: &[Field],
) -> Result<bool, String> {
    let mut reads_a_result = false;
    let mut unknown = None;
    for name in names {
        let is_property = fields.iter().any(|field| field.name == name && field.is_visible());
        let (alias, column) = name.split_once('.').unwrap_or_default();
        let Some(used) = uses.iter().find(|used| used.alias == alias) else {
            unknown = unknown.or((!is_property).then_some(name));
            continue;
        };
        if is_property {
            return Err(format!("`{name}` is also a column of the snapshot; choose another alias"));
        }
        if column != "id" && !used.columns.iter().any(|name| name == column) {
            let columns: String = used.columns.iter().map(|name| format!(", {name}")).collect();
            return Err(format!("there is no column `{name}`; that result has id{columns}"));
        }
        reads_a_result = true;
    }
    match unknown {
        Some(name) if reads_a_result => Err(format!("there is no column `{name}`")),
        _ => Ok(reads_a_result),
    }
}
