//! The copies that an attempt's replicas have said are fsynced. A commit credits these, and never what was planned.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_storage::{Object, ShardCopy, Synced};
use phantom_transport::Address;

use crate::ids::NodeId;
use crate::membership::{Membership, Roster};
use crate::placement::ByShard;

/// Holds for one version of an attempt's routes.
#[derive(Default)]
pub struct SyncedCopies {
    /// Who had each address when the routes were made.
    nodes: BTreeMap<Address, NodeId>,
    /// In the order in which they were reported. A node's pieces of one shard may come in several reports.
    copies: BTreeMap<Object, Vec<(NodeId, ShardCopy)>>,
}

/// The holders of some objects, each of whose shards is synced whole on nodes that [are spread](Membership::are_spread).
pub struct Durable(BTreeMap<Object, Arc<ByShard>>);

impl SyncedCopies {
    /// For routes that name these `nodes`.
    pub(super) fn among(nodes: impl IntoIterator<Item = NodeId>, roster: &Roster) -> Self {
        let with_address = |node| Some((roster.addresses(&[node]).pop()?, node));
        Self { nodes: nodes.into_iter().filter_map(with_address).collect(), copies: BTreeMap::new() }
    }

    pub(super) fn add(&mut self, synced: &Synced) {
        for (address, stock) in synced.by_node() {
            let Some(&node) = self.nodes.get(address) else { continue };
            for (object, shards) in stock.objects() {
                self.copies.entry(object).or_default().extend(shards.iter().map(|&copy| (node, copy)));
            }
        }
    }

    pub(super) fn retain(&mut self, is_wanted: impl Fn(Object) -> bool) {
        self.copies.retain(|&object, _| is_wanted(object));
    }

    /// The nodes that have synced all the `pieces` of each shard of an object.
    pub fn holders(&self, object: Object, pieces: &[u32]) -> ByShard {
        let mut counts = BTreeMap::<_, u32>::new();
        for &(node, copy) in self.copies.get(&object).into_iter().flatten() {
            *counts.entry((copy.shard as usize, node)).or_default() += copy.pieces;
        }
        let mut holders = vec![Vec::new(); pieces.len()];
        for ((shard, node), count) in counts {
            if pieces.get(shard).is_some_and(|&whole| count >= whole) {
                holders[shard].push(node);
            }
        }
        holders
    }

    /// Gives nothing unless all these objects, each with its pieces by shard, may be confirmed.
    pub fn durable(&self, objects: &[(Object, Vec<u32>)], members: &Membership) -> Option<Durable> {
        let mut durable = BTreeMap::new();
        // The outputs of one pass nearly always lie alike, so their shards are gone through once.
        let mut last = None;
        for (object, pieces) in objects {
            let evidence = (self.copies.get(object)?, pieces);
            let holders = match last.take() {
                Some((same, holders)) if same == evidence => holders,
                _ => Some(Arc::new(self.holders(*object, pieces)))
                    .filter(|holders| holders.iter().all(|nodes| members.are_spread(nodes)))?,
            };
            durable.insert(*object, holders.clone());
            last = Some((evidence, holders));
        }
        Some(Durable(durable))
    }
}

impl Durable {
    /// An object that was not asked about has none.
    pub fn holders(&self, object: Object) -> &[Vec<NodeId>] {
        self.0.get(&object).map_or(&[], |holders| holders)
    }
}
