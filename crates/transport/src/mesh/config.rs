//! The settings of a mesh.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A node's settings for its exchanges. All nodes of a cluster should have the same.
#[derive(Clone, Copy, Debug)]
pub struct MeshConfig {
    /// The bytes of buffers that all exchanges share. Each may overdraw by a batch for each neighbour.
    pub buffer_limit: usize,
    /// The most that this overdraft may come to when large exchanges send directly to all their members.
    pub direct_limit: usize,
    /// With how many other nodes it may have links at once, for want of descriptors.
    pub most_peers: usize,
    /// How batches travel.
    pub routing: Routing,
}

impl Default for MeshConfig {
    fn default() -> Self {
        Self { buffer_limit: 12 << 20, direct_limit: 64 << 20, most_peers: 256, routing: Routing::Auto }
    }
}

/// How batches reach their destination. Every node of a cluster must use the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Routing {
    /// Direct, unless a node has only a few bytes for each of the others, or lacks the memory for so many peers.
    #[default]
    Auto,
    /// One hop, with a connection to every member.
    Direct,
    /// Along the origin's row of a grid, then along the destination's column. A node has about
    /// 2√n neighbours, and a relay bundles its whole row's batches for each destination. A superstep with very
    /// few bytes goes by one hub in each row instead.
    Grid,
}

impl FromStr for Routing {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            "direct" => Ok(Self::Direct),
            "grid" => Ok(Self::Grid),
            _ => Err(format!("unknown routing `{text}`: use auto, direct or grid")),
        }
    }
}
