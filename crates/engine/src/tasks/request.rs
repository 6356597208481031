//! What a task can wait for.

use std::any::TypeId;

use futures::future::BoxFuture;
use phantom_transport::Merge as MergeBytes;

use crate::error::Result;
use crate::mailbox::EdgeMap;

/// Tasks are numbered in the order in which they start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TaskId(pub u64);

/// Makes a task's future, once it is that task's turn to start.
pub(crate) type Starter = Box<dyn FnOnce(TaskId) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// What a task waits for. The scheduler serves them in this order, so that tasks gather at the costly ones.
pub(crate) enum Request {
    Reduce(Reduction),
    EdgeMap(EdgeMap),
    /// The network to itself, for one operation that cannot be shared.
    Turn,
    /// For all other tasks to have come as far, or to wait for something further down this list.
    Rendezvous,
    /// For the tasks that went on alone before it to end.
    Alone,
    /// For these tasks to have been started, and to end.
    Fork(Box<dyn Iterator<Item = Starter> + Send>),
}

/// One task's part in a reduction.
pub(crate) struct Reduction {
    /// Reductions share a barrier if they have the same type of value, and the same answer to `is_recorded`.
    pub kind: TypeId,
    /// Whether the result steers the program, so that a replay needs it.
    pub is_recorded: bool,
    pub value: Vec<u8>,
    pub nothing: Vec<u8>,
    pub merge: MergeBytes,
}

/// What a task is woken with.
#[derive(Default)]
pub(crate) struct Answer {
    /// A reduction's result.
    pub total: Vec<u8>,
    /// Whether any of the task's vertices sent in an edge map.
    pub has_sent: bool,
    /// Why one of the tasks that it forked failed.
    pub failure: Option<String>,
}
