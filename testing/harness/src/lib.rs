//! Drives the `phantom` binary from outside, as a user's script would, for tests and benchmarks.
//!
//! It knows the documented commands and their JSON, and what the kernel says of a process. It must not
//! know Phantom's own types: a change that would break a user's script has to break it too.

mod cluster;
mod command;
mod etcd;
pub mod fuzz;
mod process;
mod wait;

pub use cluster::{Cluster, JobStatus, Status};
pub use command::{Command, Run};
pub use etcd::Etcd;
pub use process::Process;
pub use wait::eventually;
