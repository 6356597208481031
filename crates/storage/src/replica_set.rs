//! Where blobs are to be stored, and what those nodes have said since.

use std::ops::Deref;

use itertools::Itertools;
use phantom_transport::Address;
use serde::{Deserialize, Serialize};

use crate::{Holding, Stock};

/// The nodes that must all have a blob. It is never empty, and none is made with fewer nodes than the cluster keeps copies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Address>")]
pub struct ReplicaSet(Vec<Address>);

impl ReplicaSet {
    /// Gives none unless these `nodes` can hold so many `copies`, and at least one.
    pub fn new(nodes: Vec<Address>, copies: usize) -> Option<Self> {
        (nodes.len() >= copies.max(1) && nodes.iter().all_unique()).then_some(Self(nodes))
    }
}

impl TryFrom<Vec<Address>> for ReplicaSet {
    type Error = &'static str;

    fn try_from(nodes: Vec<Address>) -> Result<Self, Self::Error> {
        Self::new(nodes, 1).ok_or("a set of replicas is empty, or names a node twice")
    }
}

impl Deref for ReplicaSet {
    type Target = [Address];

    fn deref(&self) -> &[Address] {
        &self.0
    }
}

/// What some nodes have each said is fsynced on their disks. Only this lets a copy count.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[must_use = "the leader credits only the copies that it is told of"]
pub struct Synced(Vec<(Address, Stock)>);

impl Synced {
    /// Adds one node's word. The pieces of a shard that comes twice add up.
    pub fn add(&mut self, node: Address, holdings: impl IntoIterator<Item = Holding>) {
        self.0.push((node, holdings.into_iter().sorted_unstable().collect()));
    }

    /// Each node, with what it has synced.
    pub fn by_node(&self) -> &[(Address, Stock)] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_of_replicas_is_never_short_or_empty_even_if_a_peer_sends_it() {
        let nodes = |ports: &[u16]| Vec::from_iter(ports.iter().map(|&port| Address::new("host", port)));
        assert!(ReplicaSet::new(nodes(&[1, 2]), 2).is_some());
        assert!(ReplicaSet::new(nodes(&[1]), 2).is_none());
        assert!(ReplicaSet::new(nodes(&[1, 1]), 2).is_none());
        assert!(ReplicaSet::new(nodes(&[]), 0).is_none());
        let received =
            |ports| postcard::from_bytes::<ReplicaSet>(&postcard::to_stdvec(&nodes(ports)).unwrap());
        assert_eq!(received(&[1, 2]).ok(), ReplicaSet::new(nodes(&[1, 2]), 2));
        assert!(received(&[]).is_err());
    }
}
