//! The order in which a layout's parts are built.
//!
//! Shards are added as they arrive. A node with no peers lists a shard's edges at once and lets go of its topology.
//! Any other node must first see all of its cut edges, because they decide which mirrors there are.

use phantom_format::graph::Topology;
use phantom_runtime::{Pages, Workers};

use crate::cover::{self, Cover};
use crate::degrees::{self, Degree, Degrees};
use crate::keys::Keys;
use crate::layout::Layout;
use crate::limits::{Limits, TooLarge};
use crate::numbering::{Assignment, Numbering};
use crate::rule::Rule;
use crate::side::Side;
use crate::sort::Sorter;
use crate::tables::Tables;

/// Builds one node's [`Layout`] from shards that arrive in any order.
pub struct Builder {
    limits: Limits,
    numbering: Numbering,
    rule: Rule,
    /// By local shard.
    keys: Vec<Option<Keys>>,
    /// By master.
    degrees: Pages<Degree>,
    edge_ends: u64,
    /// The shards whose edges are not listed yet.
    waiting: Vec<Topology>,
    neighbours: Sorter,
}

impl Builder {
    /// Starts the layout of the node with the given rank.
    pub fn new(assignment: &Assignment, rank: usize, rule: impl Into<Rule>) -> Result<Self, TooLarge> {
        Self::within(Limits::REAL, assignment, rank, rule.into())
    }

    pub(crate) fn within(
        limits: Limits,
        assignment: &Assignment,
        rank: usize,
        rule: Rule,
    ) -> Result<Self, TooLarge> {
        let numbering = Numbering::new(assignment, rank);
        // Message slots are ordered by the peers' numbers too, so those must fit as well.
        limits.check_masters(&numbering)?;
        let keys = numbering.sizes().map(|_| None).collect();
        let degrees = Pages::zeroed(numbering.masters());
        let neighbours = Sorter::for_tables(numbering.sizes().len());
        Ok(Self { limits, numbering, rule, keys, degrees, edge_ends: 0, waiting: Vec::new(), neighbours })
    }

    /// Adds the keys and the topologies of some of the node's shards.
    ///
    /// # Panics
    /// If a shard is not assigned to this node, has another size than the assignment says, or was added before.
    pub fn add(&mut self, shards: Vec<(Vec<i64>, Topology)>, workers: &Workers) {
        let numbering = &self.numbering;
        let mut topologies = Vec::new();
        for (keys, topology) in workers.map(shards, |(keys, topology)| (Keys::new(&keys), topology)) {
            let (rank, local_shard) = numbering.locate_shard(topology.shard());
            let is_assigned =
                rank == numbering.rank() && numbering.shard_size(local_shard) == topology.vertices() as usize;
            assert!(is_assigned, "a layout is built only from the shards that are assigned to its node");
            assert!(self.keys[local_shard].replace(keys).is_none(), "a shard is added once");
            topologies.push(topology);
        }
        self.edge_ends += degrees::count(numbering, &topologies, &mut self.degrees, workers);

        if numbering.nodes() == 1 {
            let tables = Tables::new(numbering);
            self.neighbours
                .sort(topologies.into_iter().map(|shard| tables.neighbours(&shard, &[], &[])), workers);
        } else {
            self.waiting.append(&mut topologies);
        }
    }

    /// Builds the rest. A layout may have any number of edges, but at most [`MAX_IDS`](crate::MAX_IDS) of whatever it
    /// numbers.
    ///
    /// # Panics
    /// If one of the node's shards has not been added.
    pub fn finish(self, workers: &Workers) -> Result<Layout, TooLarge> {
        let Self { limits, numbering, rule, keys, degrees: counted, edge_ends, mut waiting, mut neighbours } =
            self;
        let keys = keys.into_iter().collect::<Option<_>>().expect("every shard of the node has been added");
        limits.check_degrees(&counted)?;
        let degrees = Degrees::new(counted.len(), edge_ends, |master| counted[master], workers);
        drop(counted);

        waiting.sort_by_key(Topology::shard);
        let Cover { peers, terminals, mirrors, members } =
            cover::cover(&numbering, &waiting, rule, limits, workers)?;
        let masters = numbering.masters();
        let first_mirrors = [masters, masters + peers[0].last().map_or(0, |slots| slots.mirrors.end)];

        let tables = Tables::new(&numbering);
        let to_proxies =
            |mirrors: &cover::Mirrors| [0, 1].map(|side| mirrors[side].shifted(first_mirrors[side]));
        let proxies = Vec::from_iter(mirrors.iter().map(to_proxies));
        let shards = waiting.into_iter().zip(&members);
        neighbours.sort(shards.map(|(shard, members)| tables.neighbours(&shard, members, &proxies)), workers);
        let neighbours = neighbours.finish(workers);

        let mut sorter = Sorter::default();
        sorter.sort(tables.members(members, mirrors), workers);
        let members = sorter.finish(workers);

        // One side at a time needs half the room.
        let mut sorter = Sorter::default();
        for (side, terminals) in terminals.iter().enumerate() {
            sorter.sort([tables.terminals_of(side, terminals)], workers);
        }
        let terminals_of = sorter.finish(workers);

        let mut lists = neighbours.into_iter().zip(terminals_of).zip(members);
        let mut slots = terminals.into_iter().zip(peers);
        let sides = first_mirrors.map(|first_mirror| {
            let ((neighbours, terminals_of), members) = lists.next().expect("there are two sides");
            let (terminals, peers) = slots.next().expect("there are two sides");
            Side { neighbours, terminals_of, members, terminals, peers, first_mirror }
        });
        Ok(Layout { numbering, sides, degrees, keys, rule })
    }
}

impl Layout {
    /// Derives the layout of the node with the given rank from all of its shards' keys and topologies at once.
    pub fn build(
        assignment: &Assignment,
        rank: usize,
        shards: Vec<(Vec<i64>, Topology)>,
        rule: impl Into<Rule>,
        workers: &Workers,
    ) -> Result<Self, TooLarge> {
        let mut builder = Builder::new(assignment, rank, rule)?;
        builder.add(shards, workers);
        builder.finish(workers)
    }
}

#[cfg(test)]
pub(crate) mod tests;
