//! A JSON request body in which no object repeats a field.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::extract::{FromRequest, Request};
use phantom_format::json::Strict;
use serde::de::DeserializeOwned;

/// Stands in for axum's `Json`, which would keep only the last value of a field that is repeated in a job or a map.
pub struct StrictJson<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for StrictJson<T> {
    type Rejection = JsonRejection;

    async fn from_request(request: Request, state: &S) -> Result<Self, JsonRejection> {
        let Json(Strict(value)) = Json::from_request(request, state).await?;
        Ok(Self(value))
    }
}
