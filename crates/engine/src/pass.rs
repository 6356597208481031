//! What the engine is given to run a pass.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use phantom_format::pass::Copies;
use phantom_layout::{Census, Layout};
use phantom_runtime::Workers;
use phantom_transport::Exchange;

/// What one node needs to take part in a pass.
pub struct Pass {
    /// Its share of the snapshot.
    pub layout: Arc<Layout>,
    /// Its connection to the other nodes in this pass.
    pub exchange: Exchange,
    /// Its threads.
    pub workers: Workers,
    /// Whether its mirrors may hold values.
    pub copies: Copies,
    /// What it may use.
    pub budget: Budget,
    /// How often to save.
    pub cadence: Cadence,
    /// A checkpoint of the same jobs to start from, one part for each of its shards.
    pub resume: Option<Vec<Bytes>>,
    /// Who is told of progress and given checkpoints.
    pub keeper: Arc<dyn Keeper>,
}

/// What a pass was granted, and what its stages are planned by. Every node must be given the same.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The most tasks that may run at once. A pass that resumes keeps the width that it had.
    pub width: usize,
    /// The memory of the pass on each node. What its [`Footprint`](crate::Footprint) at that width turns out not to
    /// need may go to compact copies of the layout.
    pub bytes: u64,
    /// The census of the fullest node.
    pub census: Census,
    /// What the two ways of splitting the pass cost.
    pub prices: Prices,
}

/// Costs in *sweeps*. One sweep is a dense superstep of one job over the whole snapshot, without its barriers.
#[derive(Clone, Copy, Debug)]
pub struct Prices {
    /// The barriers that go with a sweep.
    pub barriers: f64,
    /// Making a compact copy that keeps every vertex.
    pub copy: f64,
}

impl Default for Prices {
    fn default() -> Self {
        Self { barriers: 0.0, copy: 2.0 }
    }
}

/// How often a pass saves its state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Cadence {
    /// As often as keeps the cost near a fiftieth of the time.
    #[default]
    Adaptive,
    /// After this many supersteps, however slow that is.
    Every(u64),
}

/// Whoever runs a pass, as the engine sees them.
pub trait Keeper: Send + Sync {
    /// Tells how many supersteps have ended.
    fn progress(&self, superstep: u64);

    /// Starts storing the state after a superstep, one part for each of the node's shards, in the background. The
    /// future ends when the parts are on two machines or that has failed; the engine may drop it sooner.
    fn checkpoint(&self, superstep: u64, parts: Vec<Bytes>) -> BoxFuture<'static, ()>;
}
