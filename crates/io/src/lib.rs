//! Where graphs come from. Nothing here knows of shards or nodes.
//!
//! [`tables`] reads and writes Parquet and CSV, on disk or in S3. [`generate`] makes synthetic graphs.
//! [`filter`] evaluates SQL booleans over the columns of either.

pub mod filter;
pub mod generate;
pub mod tables;
