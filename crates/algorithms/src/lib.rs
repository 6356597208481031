//! The algorithms that jobs name, as vertex programs.
//!
//! Each is one file that implements [`Algorithm`], and one line in `registry.rs`. None of them knows of
//! nodes, mirrors, threads or checkpoints. `docs/writing-an-algorithm.md` walks through one.

mod algorithm;
mod betweenness;
mod bfs;
mod cc;
mod communities;
mod core_numbers;
mod entry;
mod kcore;
mod lanes;
mod numbers;
mod pagerank;
mod pass;
mod registry;

pub use algorithm::{Algorithm, Ask, Footprint, Sources, Task};
pub use entry::same;
pub use pass::{Answer, Input, Outcome};
pub use phantom_engine::{Cadence, Copies, Keeper, Pass, PassReport, Step};
pub use registry::Registry;
