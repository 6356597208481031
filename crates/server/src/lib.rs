//! The HTTP API, the dashboard, and who may do what.
//!
//! It stands in front of a [`Service`] on a coordinator and of [`Blobs`](phantom_api::Blobs) on a node, and
//! knows nothing of how either works.
//!
//! A connection is accepted by `listen`, which bounds how many there are. On a coordinator, each request then
//! passes `access`, which finds out who sent it, and `limits`, which bounds what it may cost, before it reaches
//! one of the `routes`. On a node, the only route is in `blobs`.

mod access;
mod at_work;
mod blobs;
mod body;
mod bound;
mod budget;
mod command;
mod dashboard;
mod failure;
mod limits;
mod listen;
mod metrics;
mod paced;
mod paths;
mod places;
mod routes;
mod strict_json;
mod trace;
mod wait;

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

pub use access::new_token;
pub use blobs::{Signer, node_routes};
pub use limits::Limits;
pub use listen::{serve, serve_apart};
use phantom_api::Service;
use phantom_delegate::Delegates;
pub use phantom_delegate::Roots;
pub use routes::openapi;

/// A coordinator's side of the API.
pub struct Server {
    /// Does the work.
    pub service: Arc<dyn Service>,
    /// The token that may do anything.
    pub operator_token: String,
    /// Lets a result's owner read it from the nodes.
    pub signer: Signer,
    /// Where it reads the results that it hands out as files.
    pub nodes: phantom_client::Nodes,
    /// Where users may load from.
    pub roots: Roots,
    /// Where users may export to.
    pub export_roots: Roots,
    /// Resolves the paths that requests name.
    pub delegates: Arc<Delegates>,
    /// What its requests have in use.
    pub limits: Limits,
}

fn since_1970() -> std::time::Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
