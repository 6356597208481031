//! `result`: downloads one job's result, or prints its leading rows.

use std::path::PathBuf;

use anyhow::Result;
use phantom_api::{JobId, Manifest};
use phantom_client::Client;
use phantom_client::results::{Destination, Table};
use phantom_format::columns::time::{format_date, format_timestamp};
use phantom_format::columns::{Kind, Value};
use serde_json::json;

use super::download::{Nodes, clear, deliver, download, label, read_with_retries};
use crate::console::{Console, table};
use crate::units::count;

#[derive(clap::Args)]
pub struct Args {
    /// The job's id, as `jobs` shows it
    id: JobId,
    /// The folder, or s3://BUCKET/PREFIX, to write Parquet to
    #[arg(long, value_name = "DIR", required_unless_present = "top")]
    out: Option<PathBuf>,
    /// Only the N leading rows, which are printed unless --out is given
    #[arg(long, value_name = "N")]
    top: Option<usize>,
    /// Vertex properties to add, separated by commas
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    with: Vec<String>,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let Some(out) = &self.out else {
            print(&self.leading(client, self.top.unwrap_or_default()).await?, console);
            return Ok(());
        };
        let label = label(&client.job(self.id).await?, &self.with, self.top);
        // An earlier copy of this very download stays until it is replaced, since it may be the last one there is.
        clear(out, Some(&label)).await?;
        let rows = match self.top {
            None => download(client, self.id, &self.with, out, &label).await?,
            Some(top) => {
                let leading = self.leading(client, top).await?;
                let rows = leading.columns[0].len() as u64;
                deliver(out, async |folder| Ok(leading.save(Destination { folder, label: &label }).await?))
                    .await?;
                rows
            }
        };
        let text = format!("Wrote {} rows to {}.", count(rows), out.display());
        console.answer(&json!({ "id": self.id, "rows": rows, "out": out }), text);
        Ok(())
    }

    async fn leading(&self, client: &Client, count: usize) -> Result<Table> {
        let read = async |manifest: &Manifest| {
            phantom_client::results::top(manifest, &self.with, &Nodes(client), count).await
        };
        read_with_retries(client, self.id, &self.with, read).await
    }
}

fn print(rows: &Table, console: &Console) {
    let names = || rows.fields.iter().map(|field| field.name.clone());
    let cells = |row| rows.columns.iter().map(move |column| (column.get(row), column.kind()));
    let numbers = || 0..rows.columns[0].len();
    let objects: Vec<serde_json::Map<_, _>> =
        numbers().map(|row| names().zip(cells(row).map(as_json)).collect()).collect();
    let text = |cell| match as_json(cell) {
        serde_json::Value::String(text) => text,
        other => other.to_string(),
    };
    console.answer(&objects, table(names(), numbers().map(|row| cells(row).map(text))));
}

fn as_json((value, kind): (Value, Kind)) -> serde_json::Value {
    match (value, kind) {
        (Value::Null, _) => json!(null),
        (Value::Int(bit), Kind::Bool) => json!(bit != 0),
        (Value::Int(days), Kind::Date) => json!(format_date(days)),
        (Value::Int(micros), Kind::Timestamp) => json!(format_timestamp(micros)),
        (Value::Int(number), _) => json!(number),
        (Value::Float(number), _) => json!(number),
        (Value::String(bytes), Kind::Bytes) => {
            bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>().into()
        }
        (Value::String(text), _) => json!(String::from_utf8_lossy(text)),
    }
}
