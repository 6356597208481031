//! Who may use which snapshots.

use axum::extract::{Query, State};
use axum::{Extension, Json};
use phantom_api::ErrorKind::Invalid;
use phantom_api::{Grant, Result, Revocation};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{Reply, Shared, check_name};
use crate::access::Caller;
use crate::command::Once;
use crate::strict_json::StrictJson;

const LONGEST_PATTERN: usize = 256;

/// The grants that the caller has given or been given. The operator sees all.
#[utoipa::path(get, path = "/v1/grants", responses((status = OK, body = Vec<Grant>)))]
pub async fn grants(State(server): Shared, caller: Extension<Caller>) -> Reply<Vec<Grant>> {
    let _turn = server.limits.listing(&caller).await;
    Ok(Json(server.service.grants(caller.user()).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Leniency {
    /// Lets `except` name columns that no matching snapshot has yet.
    allow_unknown_columns: Option<bool>,
}

/// Lets a user run jobs on the snapshots whose names match, now or later. A user grants only those that they loaded.
///
/// It replaces the caller's grant with the same user and pattern.
#[utoipa::path(post, path = "/v1/grants", params(Leniency, Once), request_body = Grant, responses((status = OK, body = Grant)))]
pub async fn grant(
    State(server): Shared,
    Once(service): Once,
    caller: Extension<Caller>,
    Query(leniency): Query<Leniency>,
    StrictJson(mut grant): StrictJson<Grant>,
) -> Reply<Grant> {
    check_name("user", &grant.user)?;
    check_pattern(&grant.pattern)?;
    grant.except.iter().try_for_each(|column| check_may_be_closed(column))?;
    grant.except.sort();
    grant.except.dedup();
    grant.granted_by = caller.user().map(str::to_owned);
    service.grant(grant.clone(), leniency.allow_unknown_columns.unwrap_or(false), &server.roots.0).await?;
    Ok(Json(grant))
}

/// Ends the caller's grant with this user and pattern, and fails the jobs that needed it.
///
/// The operator who has given no such grant ends those that users have.
#[utoipa::path(post, path = "/v1/grants/revoke", params(Once), request_body = Revocation, responses((status = OK)))]
pub async fn revoke(
    Once(service): Once,
    caller: Extension<Caller>,
    StrictJson(revocation): StrictJson<Revocation>,
) -> Reply<()> {
    Ok(Json(service.revoke(revocation, caller.user()).await?))
}

/// Refuses what could match no snapshot, such as a list or a regular expression.
fn check_pattern(pattern: &str) -> Result<()> {
    let is_plain = pattern.chars().all(|c| c.is_alphanumeric() || "-_.@*?[]!".contains(c));
    if is_plain && (1..=LONGEST_PATTERN).contains(&pattern.len()) {
        return Ok(());
    }
    Err(Invalid.because(format!(
        "{pattern:?} is no pattern; give a snapshot's name of up to {LONGEST_PATTERN} bytes, with *, ? or [a-z] in it"
    )))
}

fn check_may_be_closed(column: &str) -> Result<()> {
    if column.trim().is_empty() {
        // It is most likely a variable that was not set, and the grant would open what it was meant to close.
        return Err(Invalid.because("`except` has a column without a name"));
    }
    if column.trim().eq_ignore_ascii_case("id") {
        return Err(Invalid.because("`id` cannot be closed, since every result has it"));
    }
    Ok(())
}
