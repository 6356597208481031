//! Downloads results, for `result` and `submit --out`.
//!
//! The client's `results` module turns a manifest's blobs into a table. This adds what a command needs around that:
//! removing an earlier download, renewing the manifest when that is needed, and uploading to an `s3://` destination.

use std::path::Path;

use anyhow::{Context, Result};
use phantom_api::{Blob, JobId, JobStatus, RowsRequest};
use phantom_client::Client;
use phantom_client::results::{Destination, Fetch, Resuming};
use serde_json::json;

/// The text that tells a download from any other, and is stored with it.
/// Two clusters may give the same id, so the time of submission is part of it.
pub fn label(job: &JobStatus, rows: &RowsRequest) -> String {
    let JobStatus { id, name, graph, submitted_at, .. } = job;
    let RowsRequest { top, ids, path_to, with } = rows;
    let mut label = json!({ "job": id, "name": name, "graph": graph, "submitted_at": submitted_at, "with": with, "top": top });
    if ids.is_some() || path_to.is_some() {
        label["ids"] = json!(ids);
        label["path_to"] = json!(path_to);
    }
    label.to_string()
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
        let manifest = client.manifest(id, with).await?;
        let destination = Destination { folder, label };
        phantom_client::results::download(&manifest, with, &blobs_of(client, id, with), destination).await?;
        Ok(manifest.rows)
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

/// Fetches the blobs of a job's manifest, for however long that takes.
pub fn blobs_of<'a>(client: &'a Client, id: JobId, with: &'a [String]) -> impl Fetch + 'a {
    Resuming::new(Nodes(client), move || client.manifest(id, with))
}

/// Lets the readers of results fetch blobs through a client.
struct Nodes<'a>(&'a Client);

impl Fetch for Nodes<'_> {
    async fn fetch(&self, blob: &Blob) -> phantom_api::Result<bytes::Bytes> {
        self.0.blob(blob).await
    }
}
