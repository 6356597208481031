//! This node's part of a snapshot, laid out in memory for passes.

use std::sync::Arc;

use phantom_engine::Records;
use phantom_layout::{Census, Layout, Mirroring};
use phantom_protocol::{Build, Peers, Snapshot};

/// A layout, with what a pass needs to know about where it came from.
pub struct LocalGraph {
    pub snapshot: Arc<Snapshot>,
    pub peers: Peers,
    pub layout: Arc<Layout>,
    pub census: Census,
    /// How much of its shards came from other nodes.
    pub fetched_bytes: u64,
    /// Nothing reads them: under `full-records` they only take their memory.
    pub records: Option<Records>,
}

impl LocalGraph {
    /// Whether an order asks for just this layout.
    pub fn satisfies(&self, order: &Build) -> bool {
        self.snapshot.id == order.snapshot.id
            && self.peers == order.peers
            && order.snapshot.mirroring != Mirroring::FullRecords
    }

    /// Shares a layout that has no records yet, under another account of its snapshot's pieces.
    pub fn of_snapshot(&self, snapshot: Arc<Snapshot>) -> Self {
        let (peers, layout) = (self.peers.clone(), self.layout.clone());
        Self { snapshot, peers, layout, census: self.census, fetched_bytes: 0, records: None }
    }
}
