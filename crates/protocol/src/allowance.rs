//! What a user's load may take, and what it has taken. Its files say only roughly how large it will be.
//!
//! Shards and splits may be skewed, so no node has a share of the allowance. Each reports its [`LoadUsage`], and the leader
//! checks the sum.

use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::Fault;

/// What an edge counts as while it is loaded.
const EDGE_BYTES: u64 = 16;

/// All nodes together have reported what they have taken, to within one part in so many of the allowance.
const PRECISION: u64 = 16;

/// The most that a load may take on all nodes together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// For one copy of the snapshot, by the quota `stored_bytes`.
    pub bytes: u64,
    /// For the edges that it reads, by the same quota.
    pub edge_bytes: u64,
    /// For its scratch files and that one copy together, by the same quota.
    pub scratch_bytes: u64,
    /// For its properties, and for the edges that it reads, by the quota `load_bytes`.
    pub load_bytes: u64,
}

/// What a load has taken, on one node or on several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadUsage {
    /// One copy of what it has stored.
    pub bytes: u64,
    /// The part of that which is properties or edge columns.
    pub property_bytes: u64,
    /// The rows of edges that it has read, with repeats and self-loops.
    pub edges: u64,
    /// What its scratch files hold now.
    pub scratch_bytes: u64,
}

impl Add for LoadUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            property_bytes: self.property_bytes + other.property_bytes,
            edges: self.edges + other.edges,
            scratch_bytes: self.scratch_bytes + other.scratch_bytes,
        }
    }
}

impl Allowance {
    /// Fails if a load has taken more than this.
    pub fn check(&self, usage: LoadUsage) -> Result<(), Fault> {
        let edge_bytes = usage.edges.saturating_mul(EDGE_BYTES);
        let limits = [
            ("load_bytes", usage.property_bytes.max(edge_bytes), self.load_bytes),
            ("stored_bytes", usage.bytes, self.bytes),
            ("stored_bytes", edge_bytes, self.edge_bytes),
            ("stored_bytes", usage.bytes + usage.scratch_bytes, self.scratch_bytes),
        ];
        let Some((quota, _, limit)) = limits.into_iter().find(|(_, taken, limit)| taken > limit) else {
            return Ok(());
        };
        let scratch = if usage.scratch_bytes > 0 { " and with its scratch files" } else { "" };
        Err(Fault::OverQuota(format!(
            "unpacked{scratch}, the input takes more than the {limit} bytes that the quota {quota} leaves this load; \
             load less, or ask the operator to raise the quota"
        )))
    }

    /// Rounds down the usage of one of so many `nodes`, so that it seldom changes, and never in a load that is far from
    /// its allowance.
    pub fn round_down(&self, usage: LoadUsage, nodes: usize) -> LoadUsage {
        let round = |taken: u64, limit: u64| taken - taken % (limit / PRECISION / nodes as u64).max(1);
        LoadUsage {
            bytes: round(usage.bytes, self.bytes),
            property_bytes: round(usage.property_bytes, self.load_bytes),
            edges: round(usage.edges, self.edge_bytes.min(self.load_bytes) / EDGE_BYTES),
            scratch_bytes: round(usage.scratch_bytes, self.scratch_bytes),
        }
    }
}
