//! The routes for snapshots: loading, listing, removing, and estimating their memory.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use phantom_api::{
    Edges, EdgesRequest, ErrorKind, Estimate, EstimateRequest, Graph, Load, LoadRequest, Result, Source,
    Target, Vertex, VertexRequest,
};
use phantom_store::Cloud;

use super::{Reply, Shared, Whose, check_name};
use crate::access::Caller;
use crate::body::Parsed;
use crate::command::Once;
use crate::paths::Halt;
use crate::wait::Wait;

/// The snapshots that the caller may use, with the columns that are open to them.
#[utoipa::path(get, path = "/v1/graphs", responses((status = OK, body = Vec<Graph>)))]
pub async fn graphs(State(server): Shared, caller: Extension<Caller>) -> Reply<Vec<Graph>> {
    Ok(Json(server.service.graphs(caller.user()).await?))
}

/// Loads a snapshot.
///
/// Repeat the request, with the same key, until its state is `done`. Users may load only from the roots that
/// the operator allows. If the caller has the name already, or has been granted the operator's snapshot of that name,
/// the load succeeds only if it would make that very snapshot.
#[utoipa::path(post, path = "/v1/graphs", params(Wait, Once), request_body = LoadRequest,
    responses((status = OK, body = Load)))]
pub async fn load(
    State(server): Shared,
    Once(service): Once,
    Extension(caller): Extension<Caller>,
    Query(wait): Query<Wait>,
    body: Parsed<LoadRequest>,
) -> Reply<Load> {
    let mut request = body.value;
    check_name("snapshot", &request.name)?;
    request.like.iter().try_for_each(|like| check_name("snapshot", like))?;
    request.key = caller.scope(&request.key);
    request.user = caller.user().map(str::to_owned);
    if let Source::Files(files) = &mut request.source {
        files.paths().iter().try_for_each(|path| check_absolute(path))?;
        files.load_roots = server.roots.0.clone();
    }
    if let Some(graph) = service.ended_load(&request).await? {
        return Ok(Json(Load::Done { graph }));
    }
    let load = async move {
        if let (Source::Files(files), Caller::User(_)) = (&mut request.source, &caller) {
            match server.confine(&caller, files).await {
                Ok(()) => {}
                Err(Halt::Refused(refusal)) => {
                    return service
                        .note_refusal(Target::Load(request.key, request.name), &refusal)
                        .await
                        .and(Err(refusal));
                }
                Err(Halt::Waiting(reason)) => {
                    return Ok(Load::Loading { progress: 0.0, waiting: Some(reason) });
                }
            }
        }
        service.load(request, wait.duration()).await
    };
    Ok(Json(body.memory.spend_on(load).await?))
}

/// A relative path would mean something else in each process.
pub(super) fn check_absolute(path: &str) -> Result<()> {
    let refusal =
        || ErrorKind::Invalid.because(format!("{path:?} is neither an absolute path nor {}", Cloud::URLS));
    (path.starts_with('/') || Cloud::of(path).is_some()).then_some(()).ok_or_else(refusal)
}

/// Removes a snapshot; results computed on it stay readable. A user may remove only those that they loaded.
#[utoipa::path(delete, path = "/v1/graphs/{name}", params(("name" = String, Path), Whose, Once), responses((status = OK)))]
pub async fn remove_graph(
    Once(service): Once,
    caller: Extension<Caller>,
    Path(name): Path<String>,
    Query(whose): Query<Whose>,
) -> Reply<()> {
    Ok(Json(service.remove_graph(whose.mention(&name), caller.user()).await?))
}

/// The rows of a snapshot at or among some vertices, which the nodes pick.
///
/// An answer has at most 4 MiB of values. Repeat the request with `after` set to its `next` until that is null.
#[utoipa::path(post, path = "/v1/graphs/{name}/edges", params(("name" = String, Path)), request_body = EdgesRequest,
    responses((status = OK, body = Edges)))]
pub async fn edges(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Parsed<EdgesRequest>,
) -> Reply<Edges> {
    let _turn = server.limits.pick(&caller).await;
    let service = server.service.clone();
    Ok(Json(
        body.memory.spend_on(async move { service.edges(&name, body.value, caller.user()).await }).await?,
    ))
}

/// One vertex: its properties, and its row in each of the caller's results of a batch.
#[utoipa::path(post, path = "/v1/graphs/{name}/vertex", params(("name" = String, Path)), request_body = VertexRequest,
    responses((status = OK, body = Vertex)))]
pub async fn vertex(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Parsed<VertexRequest>,
) -> Reply<Vertex> {
    let _turn = server.limits.pick(&caller).await;
    let service = server.service.clone();
    let look_up = async move { service.vertex(&name, body.value, caller.user()).await };
    Ok(Json(body.memory.spend_on(look_up).await?))
}

/// Predicts a node's peak memory.
#[utoipa::path(post, path = "/v1/estimate", request_body = EstimateRequest,
    responses((status = OK, body = Estimate)))]
pub async fn estimate(
    State(server): Shared,
    caller: Extension<Caller>,
    body: Parsed<EstimateRequest>,
) -> Reply<Estimate> {
    let request = EstimateRequest { user: caller.user().map(str::to_owned), ..body.value };
    Ok(Json(body.memory.spend_on(async move { server.service.estimate(request).await }).await?))
}
