//! A small result as one Parquet file, for a browser or any other client that cannot decode blobs.
//!
//! The coordinator reads the blobs from the nodes as a client would. That is bounded in rows, in bytes and in how many run at
//! once, so no bulk data passes through it.

use axum::Extension;
use axum::extract::State;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use phantom_api::{Error, ErrorKind, JobId, MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_VALUES, RowsRequest};
use phantom_client::results::{in_memory, label};
use tokio::runtime::Handle;

use super::Shared;
use super::jobs::Owned;
use crate::access::Caller;
use crate::blobs::Reader;
use crate::failure::Failure;

/// A done job's whole result as Parquet, if it has at most 4,000,000 values and 64 MiB.
#[utoipa::path(get, path = "/v1/jobs/{id}/download", params(("id" = JobId, Path)),
    responses((status = OK, body = Vec<u8>, content_type = "application/vnd.apache.parquet")))]
pub async fn download(
    State(server): Shared,
    caller: Extension<Caller>,
    Owned(job): Owned,
) -> Result<impl IntoResponse, Failure> {
    let id = job.id;
    let label = label(&job, &RowsRequest::default());
    drop(job);
    let turn = server.limits.download(&caller).await;
    let reader = Reader::of(&caller, &*server.service).await?;
    let mut manifest = server.service.cut_manifest(id).await?;
    if manifest.rows.saturating_mul(1 + manifest.columns.len() as u64) > MAX_DOWNLOAD_VALUES {
        return Err(too_large(id).into());
    }
    manifest.blobs_mut().for_each(|blob| blob.name = server.signer.sign(&blob.name, &reader));
    let blobs = server.nodes.within(MAX_DOWNLOAD_BYTES as u64, too_large(id));
    let runtime = Handle::current();
    // The thread keeps the turn, because it goes on even if the client hangs up.
    let write = move || (runtime.block_on(in_memory(&manifest, &blobs, &label)), turn).0;
    let file = tokio::task::spawn_blocking(write).await.expect("a download does not panic")?;
    if file.len() > MAX_DOWNLOAD_BYTES {
        return Err(too_large(id).into());
    }
    let headers = [
        (CONTENT_TYPE, "application/vnd.apache.parquet".to_owned()),
        (CONTENT_DISPOSITION, format!("attachment; filename=job-{id}.parquet")),
    ];
    Ok((headers, file))
}

fn too_large(id: JobId) -> Error {
    ErrorKind::Refused.because(format!(
        "the result has over {MAX_DOWNLOAD_VALUES} values or {} MiB; fetch it with `phantom result {id} --out DIR`, or export it",
        MAX_DOWNLOAD_BYTES >> 20
    ))
}
