//! A node's layout, and the order in which its parts are built.

use std::sync::Arc;

use phantom_format::graph::{Topology, Way};
use phantom_runtime::{Pages, Workers};

use crate::cover::{self, SlotEnds};
use crate::degrees::{self, Degree};
use crate::limits::{Limits, TooLarge};
use crate::numbering::{Assignment, Numbering};
use crate::rule::Rule;
use crate::side::{self, Side};

/// What one node holds of a snapshot while jobs run on it.
///
/// Its proxies are numbered from zero: first the masters, then the mirrors of each side.
pub struct Layout {
    /// Where every vertex lives.
    pub numbering: Numbering,
    /// The edges that leave this node's masters, then those that arrive at them.
    pub sides: [Side; 2],
    /// By master.
    pub degrees: Pages<Degree>,
    /// By local shard and index.
    pub(crate) keys: Arc<[Vec<i64>]>,
}

impl Layout {
    /// Derives the layout of the node with the given rank from its shards' keys and topologies, in ascending order of
    /// shard. It may have any number of edges, but at most [`MAX_IDS`](crate::MAX_IDS) of whatever it numbers.
    pub fn build(
        assignment: &Assignment,
        rank: usize,
        shards: Vec<(Vec<i64>, Topology)>,
        rule: impl Into<Rule>,
        workers: &Workers,
    ) -> Result<Self, TooLarge> {
        Self::build_within(Limits::REAL, assignment, rank, shards, rule.into(), workers)
    }

    fn build_within(
        limits: Limits,
        assignment: &Assignment,
        rank: usize,
        shards: Vec<(Vec<i64>, Topology)>,
        rule: Rule,
        workers: &Workers,
    ) -> Result<Self, TooLarge> {
        let numbering = Numbering::new(assignment, rank);
        let (keys, topologies): (Vec<_>, Vec<_>) = shards.into_iter().unzip();
        let given = topologies.iter().map(|topology| (topology.shard().0, topology.vertices()));
        let assigned =
            numbering.shards_of(rank).iter().map(|&shard| (shard, assignment.sizes[shard as usize]));
        assert!(
            given.eq(assigned),
            "a layout is built from exactly the shards that are assigned to its node"
        );
        // Message slots are ordered by the peers' numbers too, so those must fit as well.
        limits.check_masters(&numbering)?;
        let masters = numbering.masters();

        let degrees = degrees::count(&numbering, &topologies, workers);
        limits.check_degrees(&degrees)?;

        let [leaving, arriving] = cover::cover(&numbering, &topologies, rule, workers);
        let mirrors = leaving.iter().chain(&arriving).map(SlotEnds::mirror_count).sum();
        limits.check_proxies(masters, mirrors)?;
        for side in [&leaving, &arriving] {
            limits.check_terminals(side.iter().map(|ends| ends.terminals.len()).sum())?;
        }

        let local_edges = side::local_edges(&numbering, &topologies, workers);
        drop(topologies);
        let leaving = Side::assemble(leaving, &local_edges, Way::Out, masters, masters, workers);
        let next_proxy = leaving.mirror_proxies().end;
        let arriving = Side::assemble(arriving, &local_edges, Way::In, masters, next_proxy, workers);
        Ok(Self { numbering, sides: [leaving, arriving], degrees, keys: keys.into() })
    }

    /// The number of proxies.
    pub fn proxies(&self) -> usize {
        self.sides[1].mirror_proxies().end
    }

    /// The number of marks. Sets of masters and message slots have a bit for each, called its *mark*. That of a master
    /// or of a slot that ends at a mirror is its proxy number. The slots that end at terminals come after those.
    pub fn marks(&self) -> usize {
        self.first_terminal_marks()[1] + self.sides[1].terminal_count()
    }

    /// The mark of each side's first terminal.
    pub fn first_terminal_marks(&self) -> [usize; 2] {
        [self.proxies(), self.proxies() + self.sides[0].terminal_count()]
    }

    /// The keys of one local shard, by index.
    pub fn keys(&self, local_shard: usize) -> &[i64] {
        &self.keys[local_shard]
    }

    /// The key of a master.
    pub fn key(&self, master: usize) -> i64 {
        let (local_shard, index) = self.numbering.split(master);
        self.keys[local_shard][index]
    }
}

#[cfg(test)]
mod tests;
