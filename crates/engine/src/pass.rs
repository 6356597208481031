//! What the engine is given to run a pass.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use phantom_format::jobs::Id;
use phantom_format::pass::{Copies, PassReport};
use phantom_layout::{Census, Layout};
use phantom_runtime::Workers;
use phantom_transport::Exchange;
use tokio::sync::mpsc;

/// What one node needs to take part in a pass.
pub struct Pass {
    /// The number of the snapshot, which its checkpoints carry.
    pub snapshot: u64,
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
    /// Whether it starts from a checkpoint of the same jobs, which its keeper has.
    pub resumes: bool,
    /// Who is told of progress, and given answers and checkpoints.
    pub keeper: Arc<dyn Keeper>,
}

/// What a pass was granted. Every node must be given the same.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The most lanes that may run at once. A checkpoint is refused at any width but the one that it was made at.
    pub width: usize,
    /// How much less than that it holds, if it resumes.
    pub narrowing: Narrowing,
    /// The memory of the pass on each node. What its [`Footprint`](crate::Footprint) leaves of it may buy speed.
    pub bytes: u64,
    /// The census of the fullest node.
    pub census: Census,
}

/// How a pass that resumes holds less than the one that made its checkpoint.
///
/// It has the same jobs and the same width, so that its replay takes the same course. Only what it keeps in memory differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Narrowing {
    /// A bit for each job that is *left out*. What a checkpoint has of such a job is not restored, and it is closed at the
    /// first barrier, without an answer. Later checkpoints resume only with it left out too.
    pub left_out: u64,
    /// The most lanes of a job that may run at once, where their number does not steer the program.
    pub breadth: usize,
}

impl Narrowing {
    /// That of a pass which holds all that its width allows.
    pub const NONE: Self = Self { left_out: 0, breadth: usize::MAX };

    /// Whether any of some jobs, given as bits, is not left out.
    pub fn keeps_any(self, jobs: u64) -> bool {
        jobs & !self.left_out != 0
    }

    /// Whether a job is not left out.
    pub fn keeps(self, job: usize) -> bool {
        self.keeps_any(1 << job)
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

/// One job's output on one node.
#[derive(Clone, Debug)]
pub struct Answer {
    /// An encoded part for each of the node's shards.
    pub parts: Vec<Bytes>,
    /// The rows in those parts.
    pub rows: u64,
    /// The keys of the sources that the job chose for itself.
    pub sampled: Vec<i64>,
    /// The sources that the job has left out. Only one node lists them.
    pub skipped: Vec<Id>,
    /// How many iterations ran, if the job left that open.
    pub iterations: Option<u64>,
    /// Whether it reached its tolerance, if it has one.
    pub converged: Option<bool>,
}

/// Whoever runs a pass, as the engine sees them.
pub trait Keeper: Send + Sync {
    /// Tells how many supersteps have ended.
    fn progress(&self, superstep: u64);

    /// Tells what share of its work the program has done, if it knows that.
    fn share_done(&self, _share: f64) {}

    /// Tells that the pass takes at most so many bytes on any node from now on, which are fewer than before.
    fn needs(&self, _bytes: u64) {}

    /// A bit for each job whose answer is no longer wanted. The nodes need not learn of it at the same time.
    fn withdrawn(&self) -> u64;

    /// Whether a checkpoint is wanted now, whatever the cadence. It is made once every node's keeper says so.
    fn wants_checkpoint(&self) -> bool {
        false
    }

    /// Tells what the pass has cost this node so far. It comes before each answer.
    fn cost(&self, _so_far: PassReport) {}

    /// Starts storing a job's output in the background, or reports why it has none. Every node gives the same jobs
    /// in the same order, and leaves out those that had ended when the checkpoint that it resumed from was made.
    /// The future ends when the output no longer takes memory; the engine may drop it sooner.
    fn answer(&self, job: usize, answer: Result<Answer, String>) -> BoxFuture<'static, ()>;

    /// Starts storing the state after a superstep in the background. One part comes for each of the node's shards, in
    /// order, and the pass waits until the last has been taken or the receiver is dropped. If fewer come, the checkpoint is
    /// void. The future ends when the parts are on two machines or that has failed; the engine may drop it sooner.
    fn checkpoint(&self, superstep: u64, parts: mpsc::Receiver<Bytes>) -> BoxFuture<'static, ()>;

    /// Reads the part that the checkpoint to resume from has for one of the node's shards.
    fn saved_part(&self, position: usize) -> BoxFuture<'_, Bytes>;
}
