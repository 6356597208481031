//! The order in which a layout's parts are built.
//!
//! Shards are added as they arrive. A node with no peers lists a shard's edges at once and lets go of its topology.
//! Any other node must first see all of its cut edges, because they decide which mirrors there are.

use std::mem::take;

use phantom_format::graph::Topology;
use phantom_runtime::{Pages, Workers};

use crate::cover::{self, Cover};
use crate::degrees::{self, Degree};
use crate::layout::Layout;
use crate::limits::{Limits, TooLarge};
use crate::lists::Lists;
use crate::numbering::{Assignment, Numbering};
use crate::packed::Packed;
use crate::rule::Rule;
use crate::side::Side;
use crate::sort::{Part, Sorter};
use crate::tables::Tables;

/// Builds one node's [`Layout`] from shards that arrive in any order.
pub struct Builder {
    limits: Limits,
    numbering: Numbering,
    rule: Rule,
    /// By local shard.
    keys: Vec<Option<Vec<i64>>>,
    /// By master.
    degrees: Pages<Degree>,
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
        let keys = vec![None; numbering.sizes().len()];
        let degrees = Pages::zeroed(numbering.masters());
        Ok(Self {
            limits,
            numbering,
            rule,
            keys,
            degrees,
            waiting: Vec::new(),
            neighbours: Sorter::default(),
        })
    }

    /// Adds the keys and the topologies of some of the node's shards.
    ///
    /// # Panics
    /// If a shard is not assigned to this node, has another size than the assignment says, or was added before.
    pub fn add(&mut self, shards: Vec<(Vec<i64>, Topology)>, workers: &Workers) {
        let numbering = &self.numbering;
        let mut topologies = Vec::new();
        for (keys, topology) in shards {
            let (rank, local_shard) = numbering.locate_shard(topology.shard());
            let is_assigned = rank == numbering.rank()
                && numbering.sizes().nth(local_shard) == Some(topology.vertices() as usize);
            assert!(is_assigned, "a layout is built only from the shards that are assigned to its node");
            assert!(self.keys[local_shard].replace(keys).is_none(), "a shard is added once");
            topologies.push(topology);
        }
        degrees::count(numbering, &topologies, &mut self.degrees, workers);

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
        let Self { limits, numbering, rule, keys, degrees, mut waiting, mut neighbours } = self;
        let keys = keys.into_iter().collect::<Option<_>>().expect("every shard of the node has been added");
        limits.check_degrees(&degrees)?;

        waiting.sort_by_key(Topology::shard);
        let Cover { mut peers, mut terminals, mirrors, members } =
            cover::cover(&numbering, &waiting, rule, limits, workers)?;
        let masters = numbering.masters();
        let mirror_counts = peers.each_ref().map(|peers| peers.last().map_or(0, |slots| slots.mirrors.end));
        let first_mirrors = [masters, masters + mirror_counts[0]];

        let tables = Tables::new(&numbering);
        let to_proxies =
            |mirrors: &cover::Mirrors| [0, 1].map(|side| mirrors[side].shifted(first_mirrors[side]));
        let proxies = Vec::from_iter(mirrors.iter().map(to_proxies));
        let shards = waiting.into_iter().zip(&members);
        neighbours.sort(shards.map(|(shard, members)| tables.neighbours(&shard, members, &proxies)), workers);
        let mut neighbours = neighbours.finish();

        let mut sorter = Sorter::default();
        sorter.sort(tables.members(members, mirrors), workers);
        let mut members = sorter.finish();

        let assemble = |side: usize| {
            let mut sorter = Sorter::default();
            sorter.sort([tables.terminals_of(side, &terminals[side])], workers);
            let mut terminals_of = sorter.finish();
            let join =
                |parts: &mut [Vec<Part>; 2], limit| Lists::join(take(&mut parts[side]), limit, workers);
            Side {
                terminals_of: join(&mut terminals_of, terminals[side].len()),
                neighbours: join(&mut neighbours, first_mirrors[side] + mirror_counts[side]),
                members: join(&mut members, masters),
                terminals: std::mem::replace(&mut terminals[side], Packed::zeroed(0, 0)),
                peers: take(&mut peers[side]),
                first_mirror: first_mirrors[side],
            }
        };
        let sides = [0, 1].map(assemble);
        Ok(Layout { numbering, sides, degrees, keys })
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
mod tests;
