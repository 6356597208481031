//! The route for exports.

use axum::extract::{Query, State};
use axum::{Extension, Json};
use phantom_api::{Export, ExportFolder, ExportRequest, Target};
use serde::Deserialize;
use utoipa::IntoParams;

use super::graphs::check_absolute;
use super::{Reply, Shared, check_name};
use crate::access::Caller;
use crate::body::Parsed;
use crate::command::Once;
use crate::paths::Halt;
use crate::wait::Wait;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Submitted {
    /// The first job's `submitted_at`. If a cluster made anew has given its id to another job, nothing is written.
    submitted_at: Option<u64>,
}

/// Has the nodes write results as Parquet.
///
/// Repeat the request, with the same key, until its state is `done`. Users may export only their own results, and only
/// into folders of their own in the roots that the operator allows.
#[utoipa::path(post, path = "/v1/exports", params(Wait, Submitted, Once), request_body = ExportRequest,
    responses((status = OK, body = Export)))]
pub async fn export(
    State(server): Shared,
    Once(service): Once,
    Extension(caller): Extension<Caller>,
    Query(wait): Query<Wait>,
    Query(submitted): Query<Submitted>,
    body: Parsed<ExportRequest>,
) -> Reply<Export> {
    let mut request = body.value;
    request.submitted_at = submitted.submitted_at;
    check_absolute(&request.to)?;
    request.key = caller.scope(&request.key);
    request.user = caller.user().map(str::to_owned);
    request.owner_key = caller.user().map(|user| server.signer.owner_key(user)).unwrap_or_default();
    if service.has_exported(&request).await? {
        return Ok(Json(Export::Done));
    }
    let export = async move {
        match server.locate(&caller, request.to).await {
            Ok(admitted) => (request.to, request.root) = admitted,
            Err(Halt::Refused(refusal)) => {
                return service.note_refusal(Target::Export(request.key), &refusal).await.and(Err(refusal));
            }
            Err(Halt::Waiting(reason)) => {
                return Ok(Export::Running { progress: 0.0, waiting: Some(reason) });
            }
        }
        service.export(request, wait.duration()).await
    };
    Ok(Json(body.memory.spend_on(export).await?))
}

/// Gives a user a folder in an export root. Operator only.
#[utoipa::path(post, path = "/v1/exports/folders", request_body = ExportFolder, responses((status = OK)))]
pub async fn give_folder(
    State(server): Shared,
    caller: Extension<Caller>,
    body: Parsed<ExportFolder>,
) -> Reply<()> {
    caller.must_be_operator()?;
    check_name("user", &body.value.user)?;
    check_absolute(&body.value.path)?;
    // Only the leader gives folders away, one at a time.
    server.service.tokens().await?;
    Ok(Json(server.give_folder(&caller, body.value).await?))
}
