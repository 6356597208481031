//! Loads that have not ended. A user sees and cancels only their own.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use phantom_api::LoadStatus;

use super::{Reply, Shared};
use crate::access::Caller;
use crate::command::Once;

/// The caller's loads that have not ended.
#[utoipa::path(get, path = "/v1/loads", responses((status = OK, body = Vec<LoadStatus>)))]
pub async fn loads(State(server): Shared, caller: Extension<Caller>) -> Reply<Vec<LoadStatus>> {
    let mut loads = server.service.loads().await?;
    loads.retain(|load| caller.user().is_none_or(|user| load.user.as_deref() == Some(user)));
    Ok(Json(loads))
}

/// Cancels the load of a snapshot, and leaves nothing of it behind.
#[utoipa::path(post, path = "/v1/loads/{name}/cancel", params(("name" = String, Path), Once), responses((status = OK)))]
pub async fn cancel_load(
    Once(service): Once,
    caller: Extension<Caller>,
    Path(name): Path<String>,
) -> Reply<()> {
    Ok(Json(service.cancel_load(&name, caller.user()).await?))
}
