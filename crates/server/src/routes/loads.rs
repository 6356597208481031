//! Loads that have not ended, or have ended badly. A user sees and cancels only their own.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use phantom_api::{FailedLoad, LoadStatus};

use super::{Reply, Shared, Whose};
use crate::access::Caller;
use crate::command::Once;

/// The caller's loads that have not ended.
#[utoipa::path(get, path = "/v1/loads", responses((status = OK, body = Vec<LoadStatus>)))]
pub async fn loads(State(server): Shared, caller: Extension<Caller>) -> Reply<Vec<LoadStatus>> {
    let mut loads = server.service.loads().await?;
    loads.retain(|load| caller.user().is_none_or(|user| load.user.as_deref() == Some(user)));
    Ok(Json(loads))
}

/// The caller's loads of the last day that failed, were refused or were cancelled, the newest first.
#[utoipa::path(get, path = "/v1/loads/failed", responses((status = OK, body = Vec<FailedLoad>)))]
pub async fn failed_loads(State(server): Shared, caller: Extension<Caller>) -> Reply<Vec<FailedLoad>> {
    let _turn = server.limits.listing(&caller).await;
    Ok(Json(server.service.failed_loads(caller.user()).await?))
}

/// Cancels the load of a snapshot, and leaves nothing of it behind.
#[utoipa::path(post, path = "/v1/loads/{name}/cancel", params(("name" = String, Path), Whose, Once), responses((status = OK)))]
pub async fn cancel_load(
    Once(service): Once,
    caller: Extension<Caller>,
    Path(name): Path<String>,
    Query(whose): Query<Whose>,
) -> Reply<()> {
    Ok(Json(service.cancel_load(whose.mention(&name), caller.user()).await?))
}
