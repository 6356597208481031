//! A few rows of a result or of a snapshot, which the nodes pick so that no others travel.

use phantom_api::{EdgesRequest, ErrorKind, JobId, Result, RowsColumn, RowsRequest};
use phantom_format::columns::{Column, Field, Kind, TimeOrder, decimal};
use serde_json::Value;

use super::source::damaged;
use super::table::Table;
use crate::Client;

/// The rows that `request` asks for. A path that the cluster answers in stretches is followed to its source.
pub async fn pick(client: &Client, id: JobId, request: &RowsRequest) -> Result<Table> {
    let Some(end) = &request.path_to else { return table_of(&[client.rows(id, request).await?.columns]) };
    let job = client.job(id).await?;
    if job.algorithm == "cycles" {
        if !request.with.is_empty() {
            return Err(ErrorKind::Invalid.because("a cycle's rows are payments, and take no vertex columns"));
        }
        let mut steps = Vec::from_iter(client.trace(id, end).await?.into_iter().map(|step| step.columns));
        steps.iter_mut().flatten().for_each(|column| column.values.truncate(1));
        return table_of(&steps);
    }
    let mut stretches = vec![client.rows(id, request).await?];
    while let Some(rest) = stretches.last().and_then(|last| last.rest_of_path.clone()) {
        stretches.push(client.rows(id, &RowsRequest { path_to: Some(rest), ..request.clone() }).await?);
    }
    let path = table_of(&Vec::from_iter(stretches.into_iter().rev().map(|rows| rows.columns)))?;
    if job.allows_path(path.columns[0].len().saturating_sub(1)) {
        return Ok(path);
    }
    let steps = client.trace(id, end).await?;
    let ids = steps.first().map(|step| &step.from).into_iter().chain(steps.iter().map(|step| &step.to));
    let request = RowsRequest { ids: Some(ids.cloned().collect()), path_to: None, ..request.clone() };
    let mut columns = client.rows(id, &request).await?.columns;
    let [_, times, parents, ..] = &mut columns[..] else { return Err(damaged("it has no parents")) };
    for ((time, parent), step) in times.values.iter_mut().zip(&mut parents.values).skip(1).zip(steps) {
        *time = step.time.into();
        *parent = step.from;
    }
    table_of(&[columns])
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
            let mut table = table_of(&pages)?;
            if pages.len() > 1 {
                let time = table.fields.iter().position(|field| Some(&field.name) == page.time.as_ref());
                table.columns =
                    TimeOrder { time, is_latest_first: request.latest.is_some() }.sort(&table.columns);
            }
            return Ok((table, page.unknown));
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
