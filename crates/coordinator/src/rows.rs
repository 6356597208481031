//! Has one node pick a few rows of a result, and hands them on as JSON. Their size is bounded, so this is no bulk data.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use phantom_api::{ErrorKind, MAX_ROWS, Result, Rows, RowsColumn, RowsRequest};
use phantom_format::columns::decimal::Precision;
use phantom_format::columns::{Column, Field, Kind, decimal};
use phantom_format::graph::Ranking;
use phantom_format::jobs::{Id, restore_integers};
use phantom_protocol::{Fault, PARENT_COLUMN, Pick, PickRows, Route, StoredResult};
use phantom_runtime::holders::first_answer;
use phantom_transport::{Client, Request};
use serde_json::Value;
use tokio::time::sleep;

/// How long the first node has before a second is asked too. It may be frozen, or only following a long path.
const HEAD_START: Duration = Duration::from_secs(3);

/// What a request asks of a result, or why it cannot.
pub fn pick_of(request: &RowsRequest, result: &StoredResult) -> Result<Pick> {
    let invalid = |reason: String| Err(ErrorKind::Invalid.because(reason));
    let id = |value: &Value| id_of(value, result.snapshot.text_ids);
    let has = |column: &str| !result.has_chosen_columns && result.columns.iter().any(|name| name == column);
    if request.by.is_some() && request.top.is_none() {
        return invalid("`by` orders the leading rows, so it needs `top`".into());
    }
    match (request.top, &request.ids, &request.path_to) {
        (Some(count), None, None) if count <= MAX_ROWS => {
            let by = request.by.as_deref().or(result.first_value.as_deref());
            let ranking = Ranking::new(&result.columns, result.has_chosen_columns, by);
            ranking.map(|ranking| Pick::Top(count, ranking)).or_else(invalid)
        }
        (None, Some(ids), None) if ids.len() <= MAX_ROWS => {
            let mut ids = ids.iter().map(id).collect::<Result<Vec<_>>>()?;
            let mut seen = BTreeSet::new();
            ids.retain(|id| seen.insert(id.clone()));
            Ok(Pick::Ids(ids))
        }
        (None, None, Some(end)) if has(PARENT_COLUMN) => Ok(Pick::PathTo(id(end)?)),
        (None, None, Some(_)) if has("length") => {
            invalid(r#"for the steps of a cycle, run the job from its one source with "paths": true"#.into())
        }
        (None, None, Some(_)) => {
            invalid(r#"the result has no `parent` to follow; run the job with "paths": true"#.into())
        }
        (Some(_), None, None) | (None, Some(_), None) => {
            invalid(format!("at most {MAX_ROWS} rows can be asked for at once"))
        }
        _ => invalid("give exactly one of `top`, `ids` and `path_to`".into()),
    }
}

/// A command line cannot tell a number from a string, so either is taken for what the snapshot has. A whole float is an integer, as
/// among a job's sources.
pub fn id_of(value: &Value, is_text: bool) -> Result<Id> {
    let mut read = match value {
        Value::String(text) if is_text => return Ok(Id::Text(text.clone())),
        Value::String(text) => {
            let text = text.trim();
            text.parse::<i64>().map(Value::from).or(text.parse::<f64>().map(Value::from)).unwrap_or_default()
        }
        Value::Number(_) => value.clone(),
        _ => Value::Null,
    };
    restore_integers(&mut read);
    let id = match is_text {
        true => read.as_number().map(|number| Id::Text(number.to_string())),
        false => read.as_i64().map(Id::Int),
    };
    let ids = if is_text { "strings" } else { "integers" };
    id.ok_or_else(|| {
        ErrorKind::Invalid.because(format!("{:.100} is no id: ids here are {ids}", value.to_string()))
    })
}

/// The precision of each column that is a computed decimal, and all the encoded columns.
type Picked = (Vec<Option<Precision>>, Vec<Bytes>);

/// Asks the holders of one shard in turn, and returns the encoded columns. Each result has another shard, so that the
/// work is spread.
pub async fn ask(nodes: &Client, request: &PickRows) -> Result<Picked> {
    let output = request.result.output;
    ask_at(nodes, &request.routes, output.run.wrapping_add(output.number), request).await
}

/// Asks the holders of the shard that `turn` picks, and returns the answer with its bulk.
pub async fn ask_at<T>(
    nodes: &Client,
    routes: &[Route],
    turn: u64,
    request: &impl Request<Response = Result<T, Fault>>,
) -> Result<(T, Vec<Bytes>)> {
    let route = &routes[(turn % routes.len() as u64) as usize];
    let ask = |place: usize| async move {
        let reply = nodes.call_bulk(&route.sources[place], request, &[]).await;
        let (answer, bulk) = reply.map_err(|error| Fault::Network(None, error.to_string()))?;
        Ok((answer?, bulk))
    };
    let is_final = |fault: &Fault| matches!(fault, Fault::Input(_) | Fault::OutOfMemory(_));
    match first_answer(route.sources.len().min(2), ask, |_| sleep(HEAD_START), is_final).await {
        Ok((_, answer)) => Ok(answer),
        Err(mut faults) => Err(match faults.pop() {
            Some(fault) if is_final(&fault) => ErrorKind::Refused.because(fault),
            Some(fault) => ErrorKind::Unavailable.because(format!("the rows cannot be read: {fault}")),
            None => ErrorKind::Unavailable.because("the rows cannot be read: no node has them"),
        }),
    }
}

/// A node's answer, as a client is given it.
pub fn describe(request: &PickRows, (precisions, encoded): &Picked) -> Result<Rows> {
    let StoredResult { snapshot, columns, properties, .. } = &request.result;
    let computed =
        precisions.get(1..precisions.len().saturating_sub(properties.len())).ok_or_else(malformed)?;
    let mut fields = vec![Field::new("id", Kind::Int)];
    fields.extend(computed_fields(columns, computed));
    fields.extend(properties.iter().map(|&field| snapshot.fields[field].clone()));
    let columns = describe_columns(&fields, encoded)?;

    let Pick::PathTo(end) = &request.pick else { return Ok(Rows { columns, rest_of_path: None }) };
    let parents = columns.iter().find(|column| column.name == PARENT_COLUMN);
    let Some(first_parent) = parents.and_then(|parents| parents.values.first()).cloned() else {
        return Err(
            ErrorKind::NotFound.because(format!("the job did not reach {end}, so there is no path to it"))
        );
    };
    Ok(Rows { columns, rest_of_path: Some(first_parent).filter(|parent| !parent.is_null()) })
}

/// Those of a job's columns that its result has, which are as many as it has `precisions`. One of an earlier release may lack the last ones.
pub fn computed_fields(names: &[String], precisions: &[Option<Precision>]) -> Vec<Field> {
    // The kinds of these do not matter.
    let field = |(name, &precision)| Field { precision, ..Field::new(name, Kind::Int) };
    names.iter().zip(precisions).map(field).collect()
}

pub fn malformed() -> phantom_api::Error {
    ErrorKind::Unavailable.because("a node's rows are malformed")
}

/// The encoded columns of a node's answer, as a client is given them. A decimal and its digits are one.
pub fn describe_columns(fields: &[Field], encoded: &[Bytes]) -> Result<Vec<RowsColumn>> {
    let decode = |bytes: &Bytes| Column::decode(bytes).map_err(|_| malformed());
    let describe = |(field, column, digits): (&Field, _, Option<_>)| {
        let (column, digits) = match (decode(column)?, field.precision) {
            (Column::Text(merged), Some(_)) => {
                let [floats, digits] = decimal::split(&merged);
                (floats, Some(digits))
            }
            (column, _) => (column, digits.map(decode).transpose()?),
        };
        let mut described = RowsColumn {
            name: field.name.clone(),
            kind: column.kind().to_string(),
            values: column.to_json(),
            decimal: None,
        };
        let Some(digits) = digits else { return Ok(described) };
        for (row, value) in described.values.iter_mut().enumerate() {
            if let Some(digits) = decimal::lost_digits(&digits, row) {
                *value = digits.into();
            }
        }
        Ok(RowsColumn { decimal: field.precision, ..described })
    };
    decimal::paired(fields, encoded).map(describe).collect()
}
