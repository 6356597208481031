//! How far an attempt has come, and how quickly a node has read.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::placement::{NotKept, NotPlaced, Record};

/// What an attempt must know of a numbering, besides the stored ids. It is the same on all nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbered {
    /// Of all keys and their locations.
    pub(crate) digest: u64,
    /// By shard, how many vertices it has.
    pub(crate) sizes: Vec<usize>,
    /// How many rows of edges were read.
    pub(crate) rows: u64,
    /// Whether vertices have left their hash shards.
    pub(crate) has_migrated: bool,
    /// These four are for the [summary](crate::Summary).
    pub(crate) record: Option<Record>,
    pub(crate) not_kept: Option<NotKept>,
    pub(crate) not_placed: Option<NotPlaced>,
    pub(crate) was_hurried: bool,
}

/// How many rows of edges a node has read in some time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// With repeats and self-loops.
    pub rows: u64,
    /// From the first of them to the last.
    pub time: Duration,
}
