//! Downloads results, for `result` and `submit --out`.
//!
//! The client's `results` module turns a manifest's blobs into a table. This adds what a command needs around that:
//! checking the destination, removing a table that is stale, and renewing the manifest when that is needed.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use phantom_api::{Blob, JobId, JobStatus, RowsRequest};
use phantom_client::Client;
use phantom_client::results::{Destination, Fetch, Resuming};
use phantom_publish::output::{self, Origin};
use serde_json::json;

/// Parses the folder that a command writes to.
pub fn destination(text: &str) -> Result<PathBuf> {
    anyhow::ensure!(!text.is_empty(), "give a folder, or s3://BUCKET/PREFIX");
    output::check_destination(text)?;
    Ok(text.into())
}

/// Parses the folder of a command that cannot write to S3.
pub fn local_destination(text: &str) -> Result<PathBuf> {
    let is_url = text.starts_with("s3://") || output::check_destination(text).is_err();
    anyhow::ensure!(!is_url, "this command writes only to a folder on a disk");
    Ok(text.into())
}

/// The text that tells a download from any other, and is stored with it.
/// Two clusters may give the same id, so the time of submission is part of it. Every download of the same rows
/// has the same bytes, so nothing of the command may be.
pub fn label(job: &JobStatus, rows: &RowsRequest) -> String {
    let JobStatus { id, name, graph, submitted_at, .. } = job;
    let RowsRequest { top, ids, path_to, with, user: _ } = rows;
    let mut label = json!({ "job": id, "name": name, "graph": graph, "submitted_at": submitted_at, "with": with, "top": top });
    if ids.is_some() || path_to.is_some() {
        label["ids"] = json!(ids);
        label["path_to"] = json!(path_to);
    }
    label.to_string()
}

/// Makes a call on the folder `out` that blocks.
pub async fn in_folder<T: Send + 'static>(
    out: &Path,
    call: impl FnOnce(&str) -> Result<T, phantom_tables::Error> + Send + 'static,
) -> Result<T> {
    let folder = out.to_str().with_context(|| format!("the path {} is not UTF-8", out.display()))?.to_owned();
    Ok(tokio::task::spawn_blocking(move || call(&folder)).await??)
}

/// Tells the tables of all other jobs from those of `job`. A copy of its own result may be the last one there is.
pub fn is_of_another(job: &JobStatus) -> impl Fn(&Origin) -> bool + Send + use<> {
    let own = Some((job.id.0, job.submitted_at));
    move |origin| origin.job != own
}

/// Writes a job's result to `out`, whole or not at all, in the place of an earlier one. Returns its number of rows.
pub async fn download(
    client: &Client,
    job: &JobStatus,
    with: &[String],
    out: &Path,
    label: &str,
) -> Result<u64> {
    let manifest = client.manifest(job.id, with).await?;
    client.check_identity(job).await?;
    let destination = Destination { folder: out, label };
    phantom_client::results::download(&manifest, with, &blobs_of(client, job.id, with), destination).await?;
    Ok(manifest.rows)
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
