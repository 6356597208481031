//! A few rows of a result or of a snapshot, which the nodes pick so that no others travel.

use phantom_api::{EdgesRequest, ErrorKind, JobId, Result, RowsColumn, RowsRequest};
use phantom_format::columns::{Column, Field, Kind, decimal};
use serde_json::Value;

use super::source::damaged;
use super::table::Table;
use crate::Client;

/// The rows that `request` asks for. A path that the cluster answers in stretches is followed to its source.
pub async fn pick(client: &Client, id: JobId, request: &RowsRequest) -> Result<Table> {
    if let Some(source) = &request.path_to
        && client.job(id).await?.algorithm == "cycles"
    {
        if !request.with.is_empty() {
            return Err(ErrorKind::Invalid.because("a cycle's rows are payments, and take no vertex columns"));
        }
        let mut steps = Vec::from_iter(client.trace(id, source).await?.into_iter().map(|step| step.columns));
        steps.iter_mut().flatten().for_each(|column| column.values.truncate(1));
        return table_of(&steps);
    }
    let mut stretches = vec![client.rows(id, request).await?];
    while let Some(rest) = stretches.last().and_then(|last| last.rest_of_path.clone()) {
        stretches.push(client.rows(id, &RowsRequest { path_to: Some(rest), ..request.clone() }).await?);
    }
    table_of(&Vec::from_iter(stretches.into_iter().rev().map(|rows| rows.columns)))
}

/// All the rows of a snapshot that `request` asks for, however many pages they take, and those of its ids that are unknown.
pub async fn pick_edges(client: &Client, graph: &str, request: &EdgesRequest) -> Result<(Table, Vec<Value>)> {
    let mut request = request.clone();
    let mut pages = Vec::new();
    loop {
        let page = client.edges(graph, &request).await?;
        pages.push(page.columns);
        request.after = page.next;
        if request.after.is_none() {
            return Ok((table_of(&pages)?, page.unknown));
        }
    }
}

/// The rows of one answer or of several, which have the same columns.
pub fn table_of(stretches: &[Vec<RowsColumn>]) -> Result<Table> {
    let mut table = Table { fields: Vec::new(), columns: Vec::new() };
    for (position, first) in stretches[0].iter().enumerate() {
        let values = stretches.iter().filter_map(|columns| columns.get(position)).flat_map(|it| &it.values);
        let is_digits = |value: &Value| value.as_str().and_then(decimal::plain).is_some();
        if first.decimal.is_some() || (first.kind.parse() == Ok(Kind::Float) && values.clone().any(is_digits))
        {
            let text =
                |value: &Value| value.as_str().map(str::to_owned).or(value.as_f64().map(decimal::spelling));
            let texts = Vec::from_iter(values.map(text));
            let needed = texts.iter().flatten().map(|text| decimal::precision_of(text));
            let precision = first.decimal.or_else(|| decimal::covering(needed));
            table.fields.push(Field { precision, ..Field::new(&first.name, Kind::Text) });
            table.columns.push(Column::Text(texts.into_iter().collect()));
            continue;
        }
        let kind = first.kind.parse().map_err(damaged)?;
        let pieces = stretches.iter().map(|columns| Column::from_json(kind, &columns.get(position)?.values));
        let pieces = pieces
            .collect::<Option<Vec<_>>>()
            .ok_or_else(|| damaged("its values do not suit their column"))?;
        table.fields.push(Field::new(&first.name, kind));
        table.columns.push(Column::concat(kind, &pieces));
    }
    Ok(table)
}
