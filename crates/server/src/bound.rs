//! What one request on a route may cost. [`Routes`] takes no route without its [`Bound`].
//!
//! The bound on the body is enforced here. All of a bound is published in the OpenAPI file as `x-bound`, from which
//! `tests/api/bounds.rs` reads it. That test holds every route to its bound at its largest legal input, and fails for a
//! route whose largest input it has not been told.

use std::sync::Arc;

use axum::Extension;
use axum::extract::DefaultBodyLimit;
use axum::middleware::from_fn;
use serde::Serialize;
use utoipa::openapi::extensions::Extensions;
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};

use crate::{Server, at_work};

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;

/// The most that one request takes, in bytes.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Bound {
    /// Its body.
    pub request: usize,
    /// Its answer, apart from what lists nodes, machines, shards or users. The operator decides how many those are.
    /// There is none for an answer that lists all that the quotas let users keep.
    pub answer: Option<usize>,
    /// What the coordinator allocates for it.
    pub memory: usize,
    /// Whether it may keep its memory while it waits for a mount or for a job.
    #[serde(skip)]
    pub may_wait: bool,
    /// Whether the nodes make its answer, which takes as long as their links and disks need.
    #[serde(skip)]
    pub asks_nodes: bool,
}

impl Bound {
    /// For a route that names one thing, and says little of it.
    pub const SMALL: Self = Self {
        request: 16 * KIB,
        answer: Some(64 * KIB),
        memory: 16 * MIB,
        may_wait: false,
        asks_nodes: false,
    };

    /// For a route that takes a small request, and has a long answer.
    pub const fn answering(answer: usize, memory: usize) -> Self {
        Self { answer: Some(answer), memory, ..Self::SMALL }
    }

    /// The same, with a body of up to so many bytes.
    pub const fn taking(self, request: usize) -> Self {
        Self { request, ..self }
    }

    /// The same, for a route whose requests may wait for long.
    pub const fn waiting(self) -> Self {
        Self { may_wait: true, ..self }
    }
}

/// Routes that each have a bound.
#[derive(Default)]
pub(crate) struct Routes(OpenApiRouter<Arc<Server>>);

impl Routes {
    pub fn with(self, route: UtoipaMethodRouter<Arc<Server>>, bound: Bound) -> Self {
        let (schemas, mut paths, handler) = route;
        let declaration = serde_json::to_value(bound).expect("a bound is plain JSON");
        for path in paths.paths.values_mut() {
            for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
                operation.extensions = Some(Extensions::from_iter([("x-bound", declaration.clone())]));
            }
        }
        let handler = if bound.asks_nodes { handler.layer(from_fn(at_work::throughout)) } else { handler };
        let handler = handler.layer((Extension(bound), DefaultBodyLimit::max(bound.request)));
        Self(self.0.routes((schemas, paths, handler)))
    }

    pub fn into_router(self) -> OpenApiRouter<Arc<Server>> {
        self.0
    }
}
