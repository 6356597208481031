//! The routes about the cluster itself: its health, its nodes, its catalogue and its users' tokens.

use axum::extract::{Path, State};
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use phantom_api::{Absentees, IssuedToken, Losses, MOMENT_HEADER, Status, Token};

use super::{Reply, Shared, check_name};
use crate::access::{self, Caller};
use crate::command::Once;
use crate::failure::Failure;
use crate::strict_json::StrictJson;

/// Whether the process is alive.
#[utoipa::path(get, path = "/healthz", security(()), responses((status = OK, body = String)))]
pub async fn alive() -> &'static str {
    "ok\n"
}

/// Whether this coordinator leads. A standby answers 503.
#[utoipa::path(get, path = "/readyz", security(()), responses((status = OK, body = String,
    headers(("phantom-moment" = String, description = "The leader's clock, for the next try of a command.")))))]
pub async fn ready(State(server): Shared) -> Result<impl IntoResponse, Failure> {
    let moment = server.service.check_lead().await?;
    // The request has no token, so a proxy might keep this answer, whose moment the next leader would refuse.
    Ok(([(MOMENT_HEADER, moment.to_string())], [(CACHE_CONTROL, "no-store")], "ok\n"))
}

/// Metrics for Prometheus.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
pub async fn metrics(State(server): Shared, caller: Extension<Caller>) -> Result<impl IntoResponse, Failure> {
    let _turn = server.limits.listing(&caller).await;
    let text = crate::metrics::scrape(&*server.service, caller.user()).await?;
    Ok(crate::metrics::respond(text))
}

/// The cluster's processes and their health.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
pub async fn status(State(server): Shared, caller: Extension<Caller>) -> Reply<Status> {
    let mut status = server.service.status().await?;
    if caller.user().is_some() {
        // A reason may quote its record, which may be anyone's.
        status.set_aside.iter_mut().for_each(|record| record.reason = "only the operator is told why".into());
        for stalled in &mut status.stalled {
            stalled.work = "some work".into();
            stalled.waits_for = Some("what only the operator is told".into());
        }
    }
    Ok(Json(status))
}

/// Starts moving every copy off a node. Operator only.
#[utoipa::path(post, path = "/v1/nodes/{node}/drain", params(("node" = String, Path), Once), responses((status = OK)))]
pub async fn drain(Once(service): Once, caller: Extension<Caller>, Path(node): Path<String>) -> Reply<()> {
    caller.must_be_operator()?;
    Ok(Json(service.drain(&node).await?))
}

/// What would be lost if some nodes that are down were given up. It changes nothing. Operator only.
#[utoipa::path(post, path = "/v1/nodes/losses", request_body = Absentees, responses((status = OK, body = Losses)))]
pub async fn losses(
    State(server): Shared,
    caller: Extension<Caller>,
    StrictJson(absentees): StrictJson<Absentees>,
) -> Reply<Losses> {
    caller.must_be_operator()?;
    Ok(Json(server.service.losses(&absentees.names).await?))
}

/// Forgets some nodes that are down, so that the jobs which wait for their copies fail. Operator only.
#[utoipa::path(post, path = "/v1/nodes/give-up", request_body = Absentees, params(Once), responses((status = OK)))]
pub async fn give_up(
    Once(service): Once,
    caller: Extension<Caller>,
    StrictJson(absentees): StrictJson<Absentees>,
) -> Reply<()> {
    caller.must_be_operator()?;
    Ok(Json(service.give_up(&absentees.names).await?))
}

/// Tells a leader with a blank catalogue that the cluster is new. It changes nothing in one that has been used. Operator only.
#[utoipa::path(post, path = "/v1/catalogue/init", params(Once), responses((status = OK)))]
pub async fn init_catalogue(Once(service): Once, caller: Extension<Caller>) -> Reply<()> {
    caller.must_be_operator()?;
    Ok(Json(service.init_catalogue().await?))
}

/// Has a leader that waits for machines go on without them, although they may know of writes that it lacks. Operator only.
#[utoipa::path(post, path = "/v1/catalogue/accept-loss", params(Once), responses((status = OK)))]
pub async fn accept_loss(Once(service): Once, caller: Extension<Caller>) -> Reply<()> {
    caller.must_be_operator()?;
    Ok(Json(service.accept_loss().await?))
}

/// A backup of the catalogue, for `phantom catalogue restore`. Operator only.
#[utoipa::path(get, path = "/v1/catalogue/backup",
    responses((status = OK, body = Vec<u8>, content_type = "application/octet-stream")))]
pub async fn backup(State(server): Shared, caller: Extension<Caller>) -> Result<impl IntoResponse, Failure> {
    caller.must_be_operator()?;
    Ok(server.service.backup().await?)
}

/// The users who have a token. Operator only.
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = Vec<String>)))]
pub async fn users(State(server): Shared, caller: Extension<Caller>) -> Reply<Vec<String>> {
    caller.must_be_operator()?;
    Ok(Json(server.service.tokens().await?.into_iter().map(|token| token.user).collect()))
}

/// Gives a user a new token, revoking their old one. Operator only.
#[utoipa::path(post, path = "/v1/tokens/{user}", params(("user" = String, Path), Once),
    responses((status = OK, body = IssuedToken)))]
pub async fn issue_token(
    State(server): Shared,
    Once(service): Once,
    caller: Extension<Caller>,
    Path(user): Path<String>,
) -> Reply<IssuedToken> {
    caller.must_be_operator()?;
    check_name("user", &user)?;
    let salt = access::new_token();
    let hash = access::hash(&access::token_from(&salt, &server.operator_token)).to_string();
    let salt = service.put_token(Token { user: user.clone(), hash }, salt).await?;
    Ok(Json(IssuedToken { user, token: access::token_from(&salt, &server.operator_token) }))
}

/// Revokes a user's token. Operator only.
#[utoipa::path(delete, path = "/v1/tokens/{user}", params(("user" = String, Path), Once), responses((status = OK)))]
pub async fn revoke_token(
    Once(service): Once,
    caller: Extension<Caller>,
    Path(user): Path<String>,
) -> Reply<()> {
    caller.must_be_operator()?;
    Ok(Json(service.revoke_token(&user).await?))
}
