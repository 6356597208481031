//! Tells the service which requests are tries of the same command.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use phantom_api::{COMMAND_HEADER, Command, ErrorKind, Service};
use utoipa::IntoParams;
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{ObjectBuilder, Required, Type};

use crate::Server;
use crate::access::Caller;
use crate::failure::Failure;

const MOST_KEY_BYTES: usize = 128;

/// The service, for a request that changes something. If the request has a key, its change is made once.
pub(crate) struct Once(pub Arc<dyn Service>);

impl FromRequestParts<Arc<Server>> for Once {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Result<Self, Failure> {
        let service = server.service.clone();
        let Some(key) = parts.headers.get(COMMAND_HEADER) else { return Ok(Self(service)) };
        let key =
            key.to_str().ok().filter(|key| (1..=MOST_KEY_BYTES).contains(&key.len())).ok_or_else(|| {
                ErrorKind::Invalid
                    .because(format!("{COMMAND_HEADER} must be 1 to {MOST_KEY_BYTES} ASCII characters"))
            })?;
        let caller = parts.extensions.get::<Caller>().expect("the route is guarded").name().to_owned();
        let key = format!("{} {} {key}", parts.method, parts.uri.path());
        Ok(Self(service.for_command(Command { caller, key })))
    }
}

impl IntoParams for Once {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let text = ObjectBuilder::new().schema_type(Type::String).min_length(Some(1));
        let header = ParameterBuilder::new()
            .name(COMMAND_HEADER)
            .parameter_in(ParameterIn::Header)
            .required(Required::False)
            .description(Some(
                "Random, and the same on every try of one command, which then takes effect once.",
            ))
            .schema(Some(text.max_length(Some(MOST_KEY_BYTES))));
        vec![header.build()]
    }
}
