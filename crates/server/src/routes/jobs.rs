//! Batches and jobs. A user sees and touches only their own.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::{Extension, Json};
use phantom_api::ErrorKind::{Forbidden, Invalid};
use phantom_api::{
    Batch, BatchId, BatchReport, JobId, JobReport, JobStatus, Manifest, Result, Rows, RowsRequest,
    Submission, Target, Trace, TraceRequest,
};
use serde::Deserialize;
use serde_json::Value;
use utoipa::IntoParams;

use super::{Reply, Shared};
use crate::Server;
use crate::access::Caller;
use crate::blobs::Reader;
use crate::body::Parsed;
use crate::command::Once;
use crate::failure::Failure;
use crate::trace::Tracer;
use crate::wait::Wait;

/// The job in the path, once it is known to be the caller's. Routes have no other way to name one.
pub struct Owned(pub(super) JobStatus);

impl FromRequestParts<Arc<Server>> for Owned {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Result<Self, Failure> {
        let id = Path::<JobId>::from_request_parts(parts, server).await;
        let Path(id) =
            id.map_err(|_| Invalid.because("a job's id is a number; `phantom jobs` lists them"))?;
        let job = server.service.job(id).await;
        if let Err(refusal) = &job
            && let Ok(Once(service)) = Once::from_request_parts(parts, server).await
        {
            service.note_refusal(Target::Job(id), refusal).await?;
        }
        let job = job?;
        parts.extensions.get::<Caller>().expect("the route is guarded").must_own(&job)?;
        Ok(Self(job))
    }
}

/// Queues a batch.
///
/// Repeating the request with the same key returns the same batch. A bad job is recorded as `failed`, and the
/// others are queued.
#[utoipa::path(post, path = "/v1/batches", params(Once), request_body = Submission, responses((status = OK, body = Batch)))]
pub async fn submit(
    Once(service): Once,
    Extension(caller): Extension<Caller>,
    body: Parsed<Submission>,
) -> Reply<Batch> {
    let mut request = body.value;
    if request.checkpoint_every == Some(0) {
        return Err(Invalid.because("checkpoint_every must be at least 1").into());
    }
    request.key = caller.scope(&request.key);
    request.user = caller.user().map(str::to_owned);
    if let Caller::User(user) = &caller {
        request.jobs.iter_mut().try_for_each(|job| assign_to_user(job, user))?;
    }
    Ok(Json(body.memory.spend_on(async move { service.submit(request).await }).await?))
}

/// Writes the caller's name into a job, and refuses one that names someone else.
fn assign_to_user(job: &mut Value, user: &str) -> Result<()> {
    let fields = job.as_object_mut().ok_or_else(|| Invalid.because("each job must be a JSON object"))?;
    match fields.insert("user".into(), user.into()) {
        Some(named) if !named.is_null() && named != user => Err(Forbidden.because(format!(
            "job {} names the user {named}, but the token is {user}'s; leave `user` out",
            job["name"]
        ))),
        _ => Ok(()),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Until {
    /// Stop waiting once this many of those jobs have ended; by default, all.
    ended: Option<usize>,
}

/// A batch and the caller's jobs in it, now or after a wait.
#[utoipa::path(get, path = "/v1/batches/{id}", params(("id" = BatchId, Path), Until, Wait),
    responses((status = OK, body = Batch)))]
pub async fn batch(
    State(server): Shared,
    caller: Extension<Caller>,
    Path(id): Path<BatchId>,
    Query(until): Query<Until>,
    Query(wait): Query<Wait>,
) -> Reply<Batch> {
    let batch = own_batch(&server, &caller, id).await?;
    let ended = until.ended.unwrap_or(usize::MAX).min(batch.jobs.len());
    if wait.duration().is_zero() || batch.ended() >= ended {
        return Ok(Json(batch));
    }
    // The wait may be long, so it holds no list meanwhile.
    drop(batch);
    server.service.wait_for_batch(id, caller.user(), ended, wait.duration()).await?;
    Ok(Json(own_batch(&server, &caller, id).await?))
}

/// What a batch has cost so far.
#[utoipa::path(get, path = "/v1/batches/{id}/report", params(("id" = BatchId, Path)),
    responses((status = OK, body = BatchReport)))]
pub async fn batch_report(
    State(server): Shared,
    caller: Extension<Caller>,
    Path(id): Path<BatchId>,
) -> Reply<BatchReport> {
    let _turn = server.limits.listing(&caller).await;
    server.service.share_of_batch(id, None).await?.jobs.iter().try_for_each(|job| caller.must_own(job))?;
    Ok(Json(server.service.batch_report(id).await?))
}

/// The caller's share of a batch, as it is now.
async fn own_batch(server: &Server, caller: &Caller, id: BatchId) -> Result<Batch> {
    let _turn = server.limits.listing(caller).await;
    server.service.share_of_batch(id, caller.user()).await
}

/// One job.
#[utoipa::path(get, path = "/v1/jobs/{id}", params(("id" = JobId, Path)), responses((status = OK, body = JobStatus)))]
pub async fn job(Owned(job): Owned) -> Json<JobStatus> {
    Json(job)
}

/// Forgets a job that has ended, and deletes its output.
#[utoipa::path(delete, path = "/v1/jobs/{id}", params(("id" = JobId, Path), Once), responses((status = OK)))]
pub async fn remove_job(Once(service): Once, Owned(job): Owned) -> Reply<()> {
    Ok(Json(service.remove_job(job.id).await?))
}

/// Cancels a job. One that has ended stays as it is.
#[utoipa::path(post, path = "/v1/jobs/{id}/cancel", params(("id" = JobId, Path), Once),
    responses((status = OK, body = JobStatus)))]
pub async fn cancel(Once(service): Once, Owned(job): Owned) -> Reply<JobStatus> {
    Ok(Json(service.cancel(job.id).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Ending {
    /// The job's `ended_at`, as the caller last saw it. If that has changed, the job stays as it is, so that a repeated
    /// request runs it once.
    ended_at: Option<u64>,
}

/// Queues again a job that failed, was cancelled or lost its output. Any other stays as it is.
#[utoipa::path(post, path = "/v1/jobs/{id}/rerun", params(("id" = JobId, Path), Ending),
    responses((status = OK, body = JobStatus)))]
pub async fn rerun(
    State(server): Shared,
    caller: Extension<Caller>,
    Owned(job): Owned,
    Query(ending): Query<Ending>,
) -> Reply<JobStatus> {
    Ok(Json(server.service.rerun(job.id, ending.ended_at, caller.user()).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Columns {
    /// Vertex columns to list beside the output, separated by commas. A name that has one goes in double quotes.
    with: Option<String>,
}

/// Where a done job's output is. The blobs' names are signed, and good for an hour.
#[utoipa::path(get, path = "/v1/jobs/{id}/result", params(("id" = JobId, Path), Columns),
    responses((status = OK, body = Manifest)))]
pub async fn result(
    State(server): Shared,
    caller: Extension<Caller>,
    Owned(job): Owned,
    Query(columns): Query<Columns>,
) -> Reply<Manifest> {
    let mut with = phantom_api::column_list::split(columns.with.as_slice());
    with.pop_if(|last| last.is_empty());
    let _turn = server.limits.listing(&caller).await;
    let reader = Reader::of(&caller, &*server.service).await?;
    let mut manifest = server.service.manifest(job.id, &with, caller.user()).await?;
    manifest.blobs_mut().for_each(|blob| blob.name = server.signer.sign(&blob.name, &reader));
    Ok(Json(manifest))
}

/// A few rows of a done job's result, which the nodes pick.
#[utoipa::path(post, path = "/v1/jobs/{id}/rows", params(("id" = JobId, Path)), request_body = RowsRequest,
    responses((status = OK, body = Rows)))]
pub async fn rows(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Owned(job): Owned,
    body: Parsed<RowsRequest>,
) -> Reply<Rows> {
    let _turn = server.limits.pick(&caller).await;
    let service = server.service.clone();
    let request = RowsRequest { user: caller.user().map(str::to_owned), ..body.value };
    Ok(Json(body.memory.spend_on(async move { service.rows(job.id, request).await }).await?))
}

/// The path to a vertex, or the cycle that gave it its row, with the stored rows of each step.
///
/// Repeat the request, with the same key, until its state is `done`.
#[utoipa::path(post, path = "/v1/jobs/{id}/trace", params(("id" = JobId, Path), Wait), request_body = TraceRequest,
    responses((status = OK, body = Trace)))]
pub async fn trace(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Owned(job): Owned,
    Query(wait): Query<Wait>,
    body: Parsed<TraceRequest>,
) -> Reply<Trace> {
    let request = TraceRequest { key: caller.scope(&format!("trace/{}", body.value.key)), ..body.value };
    let id = job.id;
    drop(job);
    let trace = async move {
        // The wait may be long, so it holds neither a turn nor the job's text.
        let advance = || async {
            let _turn = server.limits.pick(&caller).await;
            let job = server.service.job(id).await?;
            let bytes = job.spec.as_ref().map_or(0, |spec| spec.get().len());
            let _memory = server.limits.parse_job(&caller, bytes).await;
            Tracer::new(&*server.service, caller.user(), &job)?.trace(request.clone()).await
        };
        match advance().await? {
            Trace::Searching { batch, .. } if !wait.duration().is_zero() => {
                server.service.wait_for_batch(batch, None, usize::MAX, wait.duration()).await?;
                advance().await
            }
            trace => Ok(trace),
        }
    };
    Ok(Json(body.memory.spend_on(trace).await?))
}

/// What a job cost.
#[utoipa::path(get, path = "/v1/jobs/{id}/report", params(("id" = JobId, Path)),
    responses((status = OK, body = JobReport)))]
pub async fn job_report(
    State(server): Shared,
    caller: Extension<Caller>,
    Owned(job): Owned,
) -> Reply<JobReport> {
    let _turn = server.limits.listing(&caller).await;
    Ok(Json(server.service.job_report(job.id).await?))
}
