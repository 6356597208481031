//! Tells the service which requests are tries of the same command.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use phantom_api::{COMMAND_HEADER, Command, DOUBT_HEADER, ErrorKind, MOMENT_HEADER, Moment, Service, Timing};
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
        let in_doubt_since = moment_in(parts, DOUBT_HEADER)?;
        let timing = moment_in(parts, MOMENT_HEADER)?.map(|sent_at| Timing {
            sent_at,
            in_doubt_since: in_doubt_since.unwrap_or(sent_at).covering(sent_at),
        });
        Ok(Self(service.for_command(Command { caller, key, timing })))
    }
}

fn moment_in(parts: &Parts, header: &str) -> Result<Option<Moment>, Failure> {
    let Some(value) = parts.headers.get(header) else { return Ok(None) };
    let refusal = || ErrorKind::Invalid.because(format!("{header} must be the {MOMENT_HEADER} of a /readyz"));
    Ok(Some(value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(refusal)?))
}

impl IntoParams for Once {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let header = |(name, description)| {
            let text = ObjectBuilder::new().schema_type(Type::String).min_length(Some(1));
            ParameterBuilder::new()
                .name(name)
                .parameter_in(ParameterIn::Header)
                .required(Required::False)
                .description(Some(description))
                .schema(Some(text.max_length(Some(MOST_KEY_BYTES))))
                .build()
        };
        let headers = [
            (
                COMMAND_HEADER,
                "Random, and the same on every try of one command, which then takes effect once.",
            ),
            (MOMENT_HEADER, "As `/readyz` gave it just before this try, which may then arrive however late."),
            (DOUBT_HEADER, "The moment of the command's first try that may have decided it."),
        ];
        headers.map(header).into()
    }
}
