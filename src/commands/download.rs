//! Downloads results, for `result` and `submit --out`.
//!
//! The client's `results` module turns a manifest's blobs into a table. This adds what a command needs around that:
//! removing an earlier download, starting again if a node is restarting, and uploading to an `s3://` destination.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use phantom_api::{Blob, ErrorKind, JobId, JobStatus, Manifest};
use phantom_client::Client;
use phantom_client::results::{Destination, Fetch};
use serde_json::json;

/// How long to go on when no holder of some part answers. They may be restarting, at new addresses.
const RETRY_FOR: Duration = Duration::from_secs(10);

/// The text that tells a download from any other, and is stored with it.
/// Two clusters may give the same id, so the time of submission is part of it.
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
        read_with_retries(client, id, with, read).await
    })
    .await
}

/// Has `write` fill the folder `out`, or, if that is an `s3://` prefix, a temporary one that is then uploaded.
pub async fn deliver<T>(out: &Path, write: impl AsyncFnOnce(&Path) -> Result<T>) -> Result<T> {
    let url = out.display().to_string();
    if !phantom_io::tables::is_s3(&url) {
        return write(out).await;
    }
    let staging = tempfile::tempdir()?;
    let written = write(staging.path()).await?;
    tokio::task::spawn_blocking(move || phantom_io::tables::export(staging.path(), &url)).await??;
    Ok(written)
}

/// Reads a result with `read`. Each try starts from a fresh manifest, so that parts of different runs of a job are never mixed.
pub async fn read_with_retries<T>(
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
                    && first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_FOR =>
            {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// Lets the readers of results fetch blobs through a client.
pub struct Nodes<'a>(pub &'a Client);

impl Fetch for Nodes<'_> {
    async fn fetch(&self, blob: &Blob) -> phantom_api::Result<bytes::Bytes> {
        self.0.blob(blob).await
    }
}
