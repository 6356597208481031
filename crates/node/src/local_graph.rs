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
    /// Whether an order asks for just this part, whoever has the other seats.
    pub fn satisfies(&self, order: &Build) -> bool {
        self.snapshot.id == order.snapshot.id
            && self.peers.has_same_seat(&order.peers)
            && order.snapshot.mirroring != Mirroring::FullRecords
    }

    /// Shares a part that has no records yet with an order that it satisfies. That may name other members, and give another
    /// account of the snapshot's pieces.
    pub fn for_order(&self, Build { snapshot, peers, .. }: Build) -> Self {
        let layout = self.layout.clone();
        Self { snapshot, peers, layout, census: self.census, fetched_bytes: 0, records: None }
    }
}
