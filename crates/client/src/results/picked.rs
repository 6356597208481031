//! A few rows of a result, which the nodes pick so that no others travel.

use phantom_api::{JobId, Result, RowsRequest};
use phantom_format::columns::{Column, Field};

use super::source::damaged;
use super::table::Table;
use crate::Client;

/// The rows that `request` asks for. A path that the cluster answers in stretches is followed to its source.
pub async fn pick(client: &Client, id: JobId, request: &RowsRequest) -> Result<Table> {
    let mut stretches = vec![client.rows(id, request).await?];
    while let Some(rest) = stretches.last().and_then(|last| last.rest_of_path.clone()) {
        stretches.push(client.rows(id, &RowsRequest { path_to: Some(rest), ..request.clone() }).await?);
    }

    let mut table = Table { fields: Vec::new(), columns: Vec::new() };
    for (position, first) in stretches[0].columns.iter().enumerate() {
        let kind = first.kind.parse().map_err(damaged)?;
        let pieces =
            stretches.iter().rev().map(|rows| Column::from_json(kind, &rows.columns.get(position)?.values));
        let pieces = pieces
            .collect::<Option<Vec<_>>>()
            .ok_or_else(|| damaged("its values do not suit their column"))?;
        table.fields.push(Field::new(&first.name, kind));
        table.columns.push(Column::concat(kind, &pieces));
    }
    Ok(table)
}
