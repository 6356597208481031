//! A whole cluster on one thread, under faults that replay from a seed.
//!
//! The coordinators, nodes, engine, transport and storage are the real ones. Only what lies beneath them
//! is simulated: the `network`, the disks, the `store` that stands for etcd, and time, which the `world`
//! deals out to each `host`. A `client` works through a `night` while `faults` strike, and an
//! `oracle` holds what it is told against the reference implementation and against the disks themselves.
//!
//! ```sh
//! cargo run --release -p phantom-simulation -- 10000     # that many seeds
//! cargo run --release -p phantom-simulation -- --replay 42
//! ```

mod client;
mod faults;
mod host;
mod network;
mod night;
mod oracle;
mod scenario;
mod starvation;
mod store;
mod tally;
mod world;

pub use scenario::{Crash, crash_during_commits, sparse_storm, storm};
pub use starvation::setbacks_when_starved;
pub use tally::Tally;
