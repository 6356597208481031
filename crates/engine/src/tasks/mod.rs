//! Running many copies of a program in lockstep, so that they share their supersteps.
//!
//! A *task* is one run of a program: for a job, or for one of a job's sources. Each is a future, and one thread polls
//! them all. A task runs until it needs the other nodes, and then leaves a [`Request`] in the [`table`] and waits. Once
//! all tasks wait, the [`scheduler`] serves a group of like requests with one barrier, and those tasks run on. The
//! tasks of a pass also share their passes over memory: see [`session`].
//!
//! Nothing here depends on which vertices a node has, or on time. Every node therefore takes the same turns, and so
//! does a replay.

mod request;
mod scheduler;
mod session;
mod table;

pub(crate) use self::request::{Answer, Reduction, Request, Starter, TaskId};
pub(crate) use self::scheduler::{Ending, Scheduler};
pub(crate) use self::session::Session;
