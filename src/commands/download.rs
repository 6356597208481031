//! Downloads results, for `result` and `submit --out`.
//!
//! The client's `results` module turns a manifest's blobs into a table. This adds what a command needs around that:
//! checking the destination, and renewing the manifest when that is needed.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use phantom_api::{Blob, ErrorKind, JobId, JobStatus, RowsRequest};
use phantom_client::Client;
use phantom_client::results::{Destination, Fetch, Resuming, label};
use phantom_publish::output::{self, Origin, Publisher};

/// The flag of every command that writes tables.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Replace {
    /// Delete the tables that earlier downloads or exports have left where the new ones go
    #[arg(long, env = "PHANTOM_REPLACE", value_parser = yes_or_no)]
    pub replace: bool,
}

/// A value that may be a slip deletes nothing.
fn yes_or_no(text: &str) -> Result<bool, &'static str> {
    match text.to_ascii_lowercase().as_str() {
        "1" | "true" | "yes" => Ok(true),
        "" | "0" | "false" | "no" => Ok(false),
        _ => Err("give 1 or 0"),
    }
}

impl Replace {
    /// The command as one that downloads some `rows` of a `job`.
    pub fn publisher(self, job: &JobStatus, rows: &RowsRequest) -> Publisher {
        Publisher { table: Origin::labelled(&label(job, rows)), replace: self.replace }
    }
}

/// Parses the folder that a command writes to.
pub fn destination(text: &str) -> Result<PathBuf> {
    anyhow::ensure!(!text.is_empty(), "give a folder, or {}", phantom_store::Cloud::URLS);
    output::check_destination(text)?;
    Ok(text.into())
}

/// Parses the folder of a command that cannot write to an object store.
pub fn local_destination(text: &str) -> Result<PathBuf> {
    let is_url = !phantom_store::is_on_a_disk(text) || output::check_destination(text).is_err();
    anyhow::ensure!(!is_url, "this command writes only to a folder on a disk");
    Ok(text.into())
}

/// The label of some `rows` of a job. Called after they were asked for, it shows that they are this job's.
pub async fn checked_label(client: &Client, job: &JobStatus, rows: &RowsRequest) -> Result<String> {
    let removed =
        || ErrorKind::NotFound.because(format!("there is no job {}: it has just been removed", job.id));
    Ok(label(&client.check_identity(job).await?.ok_or_else(removed)?, rows))
}

/// Makes a call on the folder `out` that blocks.
pub async fn in_folder<T: Send + 'static>(
    out: &Path,
    call: impl FnOnce(&str) -> Result<T, phantom_tables::Error> + Send + 'static,
) -> Result<T> {
    let folder = out.to_str().with_context(|| format!("the path {} is not UTF-8", out.display()))?.to_owned();
    Ok(tokio::task::spawn_blocking(move || call(&folder)).await??)
}

/// Gives a download a thread, since decoding takes more time than fetching.
pub async fn on_own_thread<T: Send + 'static>(download: impl AsyncFnOnce() -> T + Send + 'static) -> T {
    let runtime = tokio::runtime::Handle::current();
    tokio::task::spawn_blocking(move || runtime.block_on(download()))
        .await
        .expect("a download does not panic")
}

/// Writes a job's result to `out`, whole or not at all, in the place of an earlier one. Returns its number of rows.
pub async fn download(
    client: &Client,
    job: &JobStatus,
    with: &[String],
    out: &Path,
    Replace { replace }: Replace,
) -> Result<u64> {
    let manifest = client.manifest(job.id, with).await?;
    let label =
        &checked_label(client, job, &RowsRequest { with: with.to_vec(), ..Default::default() }).await?;
    let destination = Destination { folder: out, label, replace };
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
