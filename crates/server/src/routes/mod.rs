//! The coordinator's routes. The OpenAPI file is made from the same list that serves them, in which each has its
//! [`Bound`].

mod cluster;
mod download;
mod exports;
mod grants;
mod graphs;
mod job_list;
mod jobs;
mod loads;
mod quotas;

use std::sync::Arc;
use std::time::Instant;

use axum::body::Bytes;
use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use phantom_api::{
    Error, ErrorKind, MAX_BATCH_BYTES, MAX_BATCH_JOBS, MAX_DOWNLOAD_BYTES, MAX_EXPORT_REQUEST_BYTES,
    MAX_FAILED_LOADS, MAX_JOB_BYTES, MAX_LOAD_REQUEST_BYTES, MAX_MANIFEST_CHUNKS, MAX_ROWS_BYTES,
    MAX_ROWS_REQUEST_BYTES, MAX_TRACE_STEPS, Result,
};
use serde::Deserialize;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, ContentBuilder, Ref, ResponseBuilder};
use utoipa::{IntoParams, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::access::{self, Authenticated};
use crate::bound::{Bound, KIB, MIB, Routes};
use crate::failure::{self, Failure};
use crate::{Server, dashboard, limits};

type Shared = State<Arc<Server>>;
type Reply<T> = Result<Json<T>, Failure>;

/// The routes that need a token.
fn guarded() -> OpenApiRouter<Arc<Server>> {
    // A job's status has a name, a user and a reason, which are cut short, and the ids of the jobs that it uses.
    let batch = Bound::answering(MAX_BATCH_JOBS * 4 * KIB, 128 * MIB);
    // One job's status also quotes the job, and its snapshot's source.
    let job = Bound::answering(MAX_JOB_BYTES + MAX_LOAD_REQUEST_BYTES + 64 * KIB, 64 * MIB);
    // A job is parsed again to check it or to name its columns, and takes many times its text meanwhile.
    let parsed_job = Bound { memory: 640 * MIB, ..job };
    // A backup copies every kept job, and a cancellation writes again each job that it fails. This allows four copies
    // of one user's default `job_bytes`, and grows with the quotas.
    let kept_jobs = 1024 * MIB;
    let catalogue = |memory| Bound { answer: None, memory, ..Bound::SMALL };
    Routes::default()
        .with(routes!(cluster::status), Bound::SMALL)
        .with(routes!(cluster::drain), Bound::SMALL)
        .with(routes!(cluster::losses), Bound { request: MIB, ..catalogue(64 * MIB) })
        .with(routes!(cluster::give_up), Bound { request: MIB, ..catalogue(kept_jobs) })
        .with(routes!(cluster::init_catalogue), Bound::SMALL)
        .with(routes!(cluster::accept_loss), Bound::SMALL)
        .with(routes!(cluster::backup), catalogue(kept_jobs))
        .with(routes!(cluster::metrics), Bound::SMALL)
        .with(routes!(cluster::users), Bound::SMALL)
        .with(routes!(cluster::issue_token, cluster::revoke_token), Bound::SMALL)
        .with(routes!(quotas::quotas, quotas::set_quota), Bound::SMALL)
        .with(routes!(grants::grants), catalogue(64 * MIB))
        .with(routes!(grants::grant), Bound::SMALL)
        .with(routes!(grants::revoke), Bound::SMALL)
        .with(routes!(graphs::graphs), catalogue(64 * MIB))
        .with(
            routes!(graphs::load),
            Bound::answering(8 * MIB, 128 * MIB).taking(MAX_LOAD_REQUEST_BYTES).waiting(),
        )
        .with(routes!(graphs::remove_graph), Bound::SMALL)
        .with(routes!(loads::loads), Bound::SMALL)
        .with(routes!(loads::failed_loads), Bound::answering(MAX_FAILED_LOADS * 8 * KIB, 32 * MIB))
        .with(routes!(loads::cancel_load), Bound::SMALL)
        .with(routes!(graphs::estimate), Bound { memory: 640 * MIB, ..Bound::SMALL }.taking(MAX_BATCH_BYTES))
        .with(routes!(jobs::submit), Bound { memory: 640 * MIB, ..batch }.taking(MAX_BATCH_BYTES))
        .with(routes!(job_list::batches), catalogue(batch.memory))
        .with(routes!(jobs::batch), batch)
        .with(routes!(jobs::batch_report), Bound::answering(256 * KIB, batch.memory))
        .with(routes!(job_list::jobs), catalogue(batch.memory))
        .with(routes!(jobs::job, jobs::remove_job), job)
        .with(routes!(jobs::cancel), Bound { memory: kept_jobs, ..job })
        .with(routes!(jobs::rerun), parsed_job)
        .with(routes!(jobs::result), Bound { answer: Some(MAX_MANIFEST_CHUNKS * 512), ..parsed_job })
        .with(
            routes!(jobs::rows),
            Bound { answer: Some(6 * MAX_ROWS_BYTES), asks_nodes: true, ..parsed_job }
                .taking(MAX_ROWS_REQUEST_BYTES),
        )
        .with(
            routes!(graphs::edges),
            Bound { answer: Some(6 * MAX_ROWS_BYTES), asks_nodes: true, ..parsed_job }
                .taking(MAX_ROWS_REQUEST_BYTES),
        )
        .with(
            routes!(graphs::vertex),
            // A row has the names of its job and of its columns, which were in the batch, and up to 32 kinds and numbers.
            Bound {
                answer: Some(6 * MAX_ROWS_BYTES + MAX_BATCH_BYTES + MAX_BATCH_JOBS * 4 * KIB),
                asks_nodes: true,
                ..parsed_job
            }
            .taking(MAX_ROWS_REQUEST_BYTES),
        )
        .with(
            routes!(jobs::trace),
            Bound { answer: Some(MAX_TRACE_STEPS * 6 * MAX_ROWS_BYTES), asks_nodes: true, ..parsed_job }
                .taking(64 * KIB)
                .waiting(),
        )
        .with(
            routes!(download::download),
            Bound { answer: Some(MAX_DOWNLOAD_BYTES), asks_nodes: true, ..parsed_job },
        )
        .with(routes!(jobs::job_report), job)
        .with(
            routes!(exports::export),
            Bound { memory: 640 * MIB, ..Bound::SMALL }.taking(MAX_EXPORT_REQUEST_BYTES).waiting(),
        )
        .with(routes!(exports::give_folder), Bound::SMALL)
        .into_router()
}

/// The routes that need none.
fn open() -> OpenApiRouter<Arc<Server>> {
    Routes::default()
        .with(routes!(cluster::alive), Bound::SMALL)
        .with(routes!(cluster::ready), Bound::SMALL)
        .into_router()
}

impl Server {
    /// The API and the dashboard.
    pub fn routes(self) -> Router {
        let server = Arc::new(self);
        // Anyone may ask for it, so all answers share one copy.
        let description = Bytes::from(openapi().to_json().expect("the description is plain JSON"));
        Router::from(guarded())
            .route_layer(from_fn_with_state(server.clone(), limits::enforce))
            .route_layer(from_fn_with_state(server.clone(), access::authenticate))
            .merge(open())
            .merge(dashboard::routes())
            .route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], description)))
            .layer(map_response(failure::as_json))
            .layer(from_fn(log))
            .with_state(server)
    }
}

/// Logs each request's route and outcome. The request itself is never logged, because it holds a token.
async fn log(route: Option<MatchedPath>, request: Request, next: Next) -> Response {
    let method = request.method().clone();
    let start = Instant::now();
    let response = next.run(request).await;
    let status = response.status();
    // Strangers and clients that are being held back can send any number of requests, and must not fill the disk.
    let is_unbounded =
        response.extensions().get::<Authenticated>().is_none() || status == StatusCode::TOO_MANY_REQUESTS;
    let is_plain_read = method.is_safe() && !status.is_client_error();
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    let status = status.as_u16();
    let seconds = start.elapsed().as_secs_f64();
    if is_plain_read || is_unbounded {
        tracing::debug!(%method, route, status, seconds, "answered");
    } else {
        tracing::info!(%method, route, status, seconds, "answered");
    }
    response
}

/// The description of the coordinator's routes.
pub fn openapi() -> openapi::OpenApi {
    #[derive(OpenApi)]
    #[openapi(
        info(title = "Phantom", description = "Whole-graph analytics on a cluster. See docs/api.md."),
        components(schemas(Error)),
        security(("token" = []))
    )]
    struct Frame;

    let mut document =
        OpenApiRouter::with_openapi(Frame::openapi()).merge(guarded()).merge(open()).into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);

    let error = ContentBuilder::new().schema(Some(Ref::from_schema_name("Error"))).build();
    let failure =
        ResponseBuilder::new().description("Why it failed").content("application/json", error).build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.tags = None;
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    document
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Whose {
    /// The user who loaded it, or `.operator`, if its name alone means another.
    loaded_by: Option<String>,
}

impl Whose {
    fn mention<'a>(&'a self, name: &'a str) -> phantom_api::Mention<'a> {
        phantom_api::Mention { name, loaded_by: self.loaded_by.as_deref() }
    }
}

/// Names appear in URLs, logs and the catalogue's keys, so they are kept plain.
fn check_name(what: &str, name: &str) -> Result<()> {
    let plain = name.chars().all(|c| c.is_alphanumeric() || "-_.@".contains(c));
    if plain && (1..=128).contains(&name.len()) && !name.starts_with('.') {
        return Ok(());
    }
    let rule = "use 1 to 128 letters, digits, '-', '_', '.' and '@', and no '.' first";
    Err(ErrorKind::Invalid.because(format!("{name:?} cannot be the name of a {what}; {rule}")))
}
