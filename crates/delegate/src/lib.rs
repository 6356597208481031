//! The leader's work on users' files: resolving paths, surveying input, and preparing and publishing folders.
//!
//! Each step is a [`Task`], a plain value that any process can carry out. The leader tries first, because it has the threads and
//! the memory to make many calls at once. If a store fails it, denies it or hangs there, [`Delegates`] has a node do the same,
//! so a leader needs no access to any store. `probe` tells whether a store answers a process, `node` is the side that is asked,
//! and `roots` says which paths users may name.

mod delegates;
mod node;
mod probe;
mod roots;
pub mod tasks;

pub use delegates::{Agent, Delegates};
pub use node::serve;
pub use roots::Roots;
pub use tasks::Task;
