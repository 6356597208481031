//! How long a request may wait for its answer.

use std::time::Duration;

use axum::extract::Query;
use axum::http::Uri;
use serde::Deserialize;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Wait {
    /// How many seconds to wait at most, up to 60. By default the answer comes at once.
    wait: Option<u32>,
}

impl Wait {
    pub fn is_asked_by(uri: &Uri) -> bool {
        Query::<Self>::try_from_uri(uri).is_ok_and(|wait| !wait.duration().is_zero())
    }

    pub(crate) fn duration(&self) -> Duration {
        Duration::from_secs(self.wait.unwrap_or(0).min(60).into())
    }
}
