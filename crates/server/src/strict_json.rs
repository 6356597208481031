//! A JSON request body in which no object repeats a field.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequest, Request};
use axum::response::{IntoResponse, Response};
use phantom_format::json::Strict;
use serde::de::DeserializeOwned;

use crate::Server;
use crate::access::ShownToken;
use crate::failure::Failure;

/// Stands in for axum's `Json`, which would keep only the last value of a field that is repeated in a job or a map.
pub struct StrictJson<T>(pub T);

impl<T: DeserializeOwned + Send> FromRequest<Arc<Server>> for StrictJson<T> {
    type Rejection = Response;

    async fn from_request(request: Request, server: &Arc<Server>) -> Result<Self, Response> {
        let token = ShownToken::of(&request);
        let Json(Strict(value)) =
            Json::from_request(request, server).await.map_err(IntoResponse::into_response)?;
        token.check_again(server).await.map_err(|error| Failure::from(error).into_response())?;
        Ok(Self(value))
    }
}
