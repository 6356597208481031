//! What the engine is given to run a pass.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use phantom_format::pass::Copies;
use phantom_layout::Layout;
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
    /// How often to save.
    pub cadence: Cadence,
    /// A checkpoint of the same jobs to start from, one part for each of its shards.
    pub resume: Option<Vec<Bytes>>,
    /// Who is told of progress and given checkpoints.
    pub keeper: Arc<dyn Keeper>,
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
