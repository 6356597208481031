//! `result`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use phantom_api::{Blob, ErrorKind, JobId, JobStatus, Manifest};
use phantom_client::Client;
use phantom_client::results::{Destination, Fetch, Table};
use phantom_format::columns::time::{format_date, format_timestamp};
use phantom_format::columns::{Kind, Value};
use serde_json::json;

use crate::console::{Console, table};
use crate::units::count;

/// How long to go on when no holder of some part answers. They may be restarting, at new addresses.
const PATIENCE: Duration = Duration::from_secs(10);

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
        persist(client, self.id, &self.with, read).await
    }
}

/// Tells a download from any other. Two clusters may give the same id, so the time of submission is part of it.
pub fn label(job: &JobStatus, with: &[String], top: Option<usize>) -> String {
    let JobStatus { id, name, graph, submitted_at, .. } = job;
    json!({ "job": id, "name": name, "graph": graph, "submitted_at": submitted_at, "with": with, "top": top })
        .to_string()
}

/// Removes an earlier download from `out`, unless its label is `keep`.
pub async fn clear(out: &Path, keep: Option<&str>) -> Result<()> {
    let folder = out.to_str().with_context(|| format!("the path {} is not UTF-8", out.display()))?.to_owned();
    let keep = keep.map(str::to_owned);
    Ok(tokio::task::spawn_blocking(move || phantom_io::tables::output::clear(&folder, keep.as_deref()))
        .await??)
}

/// Writes a job's result to `out`, which has been [cleared](clear), whole or not at all. Returns its number of rows.
pub async fn download(client: &Client, id: JobId, with: &[String], out: &Path, label: &str) -> Result<u64> {
    deliver(out, async |folder| {
        let read = async |manifest: &Manifest| {
            phantom_client::results::download(manifest, with, &Nodes(client), Destination { folder, label })
                .await
                .map(|()| manifest.rows)
        };
        persist(client, id, with, read).await
    })
    .await
}

/// Has `write` fill the folder `out`, or, if that is an `s3://` prefix, a temporary one that is then uploaded.
async fn deliver<T>(out: &Path, write: impl AsyncFnOnce(&Path) -> Result<T>) -> Result<T> {
    let url = out.display().to_string();
    if !phantom_io::tables::is_s3(&url) {
        return write(out).await;
    }
    let staging = tempfile::tempdir()?;
    let written = write(staging.path()).await?;
    tokio::task::spawn_blocking(move || phantom_io::tables::export(staging.path(), &url)).await??;
    Ok(written)
}

/// Starts again from a fresh manifest, so that parts of different runs of a job are never mixed.
async fn persist<T>(
    client: &Client,
    id: JobId,
    with: &[String],
    read: impl AsyncFn(&Manifest) -> phantom_api::Result<T>,
) -> Result<T> {
    let mut first_failure = None;
    loop {
        match read(&client.manifest(id, with).await?).await {
            Err(error)
                if error.kind == ErrorKind::Unavailable
                    && first_failure.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
            {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            outcome => return Ok(outcome?),
        }
    }
}

struct Nodes<'a>(&'a Client);

impl Fetch for Nodes<'_> {
    async fn fetch(&self, blob: &Blob) -> phantom_api::Result<bytes::Bytes> {
        self.0.blob(blob).await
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
