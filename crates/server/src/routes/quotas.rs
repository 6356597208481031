//! Users' quotas.

use axum::extract::State;
use axum::{Extension, Json};
use phantom_api::{Quota, QuotaChange};

use super::{Reply, Shared, check_name};
use crate::access::Caller;
use crate::command::Once;
use crate::strict_json::StrictJson;

/// The caller's quota and how much of it is used. The operator sees the default, and then every user's.
#[utoipa::path(get, path = "/v1/quotas", responses((status = OK, body = Vec<Quota>)))]
pub async fn quotas(State(server): Shared, caller: Extension<Caller>) -> Reply<Vec<Quota>> {
    Ok(Json(server.service.quotas(caller.user()).await?))
}

/// Changes one user's limits, or the default for all users. Operator only.
#[utoipa::path(post, path = "/v1/quotas", params(Once), request_body = QuotaChange, responses((status = OK, body = Quota)))]
pub async fn set_quota(
    Once(service): Once,
    caller: Extension<Caller>,
    StrictJson(change): StrictJson<QuotaChange>,
) -> Reply<Quota> {
    caller.must_be_operator()?;
    if let Some(user) = &change.user {
        check_name("user", user)?;
    }
    Ok(Json(service.set_quota(change).await?))
}
