//! The bytes that Phantom stores and accepts. Nothing here does I/O or knows of nodes.
//!
//! [`columns`] holds typed values, [`graph`] the stored form of a shard and of a job's output, and [`jobs`] a
//! job as its user wrote it. [`pass`] has the settings and the report of a pass, which cross the wire.

pub mod columns;
pub mod graph;
pub mod groups;
pub mod jobs;
pub mod json;
pub mod pass;
pub mod uuids;
