//! A client of the HTTP API that rides through failures.
//!
//! It finds the leading coordinator, follows it when it changes, and repeats only what is safe to repeat.
//! Results come straight from the nodes that hold them.
//!
//! `calls` has one method of [`Client`] for each route. Those go through `leader` to a coordinator, except that
//! `blobs` fetches from the nodes. Both send single requests with `http`. [`results`] turns blobs into tables.

mod blobs;
mod calls;
mod http;
mod leader;
pub mod results;
mod tls;
mod turns;

use std::sync::Arc;

pub use blobs::Nodes;
use phantom_api::Result;

/// The name in every certificate of a cluster. A cluster has an authority of its own, so trusting that and
/// this name identifies it at whatever address.
pub const SERVER_NAME: &str = "phantom";

/// How to reach a cluster.
#[derive(Clone, Default)]
pub struct Address {
    /// Its coordinators' URLs.
    pub urls: Vec<String>,
    /// The caller's token.
    pub token: Option<String>,
    /// The cluster's certificate authority in PEM, for `https` URLs.
    pub authority: Option<Vec<u8>>,
}

/// A connection to a cluster. Clones share it.
#[derive(Clone)]
pub struct Client {
    coordinators: Arc<leader::Coordinators>,
    nodes: blobs::Nodes,
}

impl Client {
    /// Checks the address. Nothing is sent until the first call.
    pub fn new(address: Address) -> Result<Self> {
        let http = http::client(address.authority.as_deref())?;
        Ok(Self {
            coordinators: leader::Coordinators::new(http.clone(), address)?.into(),
            nodes: blobs::Nodes::new(http),
        })
    }

    /// Has the first call that waits for the operator `notify` the user of what must be done.
    pub fn notifying(self, notify: fn(&str)) -> Self {
        self.coordinators.set_notify(notify);
        self
    }
}

/// A key for a command, a load or a submission, which makes it safe to repeat.
pub fn fresh_key() -> String {
    let random = || getrandom::u64().expect("the operating system has randomness");
    format!("{:016x}{:016x}", random(), random())
}
