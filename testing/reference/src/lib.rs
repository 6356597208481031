//! A plain single-machine implementation of every algorithm, to check the cluster against.
//!
//! It shares no code with the engine: it numbers vertices, reads parameters and evaluates filters in
//! its own way, so that a mistake would have to be made twice to go unnoticed. Each algorithm is the
//! textbook's. It is made fast enough by checking many jobs in parallel.
//!
//! - `source` and `input` read a whole `graph` with its `numbering` and `property` columns, and `partial` reads
//!   only what one filter keeps.
//! - `filter` evaluates expressions over `value`s and the results that a job `uses`. Its `where` gives a `subgraph`.
//! - `algorithms` computes an `answer` on it, and `results` compares that with downloaded Parquet files,
//!   by vertex or `by_row`.
//! - `partition` judges communities, of which no one set is right.
//! - `batch` checks many jobs in parallel, and `archive` keeps answers on disk for reuse.
//! - `proof` checks results against conditions, for graphs whose edges do not fit in memory.
//! - `lifted` checks every row at any size, on a generated graph whose answers follow from a small one's.
//!
//! ```
//! use phantom_format::jobs::Id;
//! use phantom_reference::{Cell, Graph, solve};
//!
//! let graph = Graph::from_edges(&[], &[(7, 8), (8, 9), (5, 7)]);
//! let job = serde_json::from_str(r#"{"name": "near", "algorithm": "bfs", "sources": [8]}"#)?;
//! solve(&graph, &job)?.check([(Id::Int(9), vec![Cell::Count(1)]), (Id::Int(8), vec![Cell::Count(0)])])?;
//! # anyhow::Ok(())
//! ```

mod algorithms;
mod answer;
mod archive;
mod batch;
mod by_row;
mod filter;
mod graph;
mod input;
mod lifted;
mod numbering;
mod partial;
mod partition;
mod proof;
mod property;
mod results;
mod rows;
mod source;
mod subgraph;
mod times;
mod uses;
mod value;

pub use algorithms::{solve, solve_using};
pub use answer::{Answer, Cell};
pub use archive::Archive;
pub use batch::{check_each, read_jobs};
pub use filter::Used;
pub use graph::Graph;
pub use lifted::{Expected, Quotient, Tally};
pub use proof::prove;
pub use source::Source;
pub use value::Value;
