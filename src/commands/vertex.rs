//! `vertex`: prints one vertex's properties, and its rows in a batch's results.

use anyhow::Result;
use phantom_api::{BatchId, RowsColumn, VertexRequest};
use phantom_client::Client;
use phantom_client::results::table_of;
use phantom_format::columns::time::format_timestamp;
use serde_json::{Map, Value, json};

use super::result::{cells, plainly};
use crate::console::{Console, table};

#[derive(clap::Args)]
pub struct Args {
    /// The snapshot's name
    graph: String,
    /// The vertex's id
    #[arg(allow_hyphen_values = true)]
    id: String,
    /// Also show its row in each of your results in this batch
    #[arg(long, value_name = "ID")]
    batch: Option<BatchId>,
    /// Whose snapshot it is: a user, or .operator [default: your own, or else the operator's]
    #[arg(long, value_name = "USER")]
    loaded_by: Option<String>,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let Self { graph, id, batch, loaded_by } = self;
        let vertex = client.vertex(&graph, &VertexRequest { id: id.into(), batch, loaded_by }).await?;
        let own_id = || ("id".to_owned(), vertex.id.clone());
        let line = |(name, value): (String, Value)| [name, plainly(value)];
        let properties = values_of(vertex.properties)?;
        let mut text =
            table(["PROPERTY", "VALUE"], [own_id()].into_iter().chain(properties.clone()).map(line));

        let mut results = Map::new();
        let mut lines = Vec::new();
        for result in vertex.results {
            let row = result.row.map(values_of).transpose()?;
            let pairs = |row: &Vec<_>| Vec::from_iter(row.iter().cloned().map(|cell| line(cell).join(" = ")));
            let shown = match &row {
                None => "no row".into(),
                Some(row) if row.is_empty() => "has a row".into(),
                Some(row) => pairs(row).join(", "),
            };
            lines.push([result.name.clone(), shown]);
            results
                .insert(result.name, json!(row.map(|row| Map::from_iter([own_id()].into_iter().chain(row)))));
        }
        match batch {
            Some(batch) if lines.is_empty() => {
                console.note(format!("Batch {batch} has no result that you can read."))
            }
            Some(_) => text += &format!("\n{}", table(["JOB", "ROW"], lines)),
            None => {}
        }
        for name in vertex.lost {
            console.note(format!("warning: the result of job {name:?} is lost or down, and is left out"));
        }
        console.answer(
            &json!({ "id": vertex.id, "properties": Map::from_iter(properties), "results": results }),
            text,
        );
        Ok(())
    }
}

/// The name and the value of each column of one row, as `result` prints them.
fn values_of(row: Vec<RowsColumn>) -> Result<Vec<(String, Value)>> {
    Ok(cells(&table_of(&[row])?, 0, format_timestamp).collect())
}
