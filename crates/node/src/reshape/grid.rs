//! The grid through which rows travel in a large cluster, where a call from every node to every other would cost more than the rows.
//!
//! The shards are cut into about √N groups of neighbours. A source sorts its rows only by their destination's group. For each pair of
//! groups there is a *relay*, which pulls those rows from the sources of the first group and sorts them by shard. So a node calls the
//! holders of its own group, and one relay in each group. The grid depends on no holder, and so means the same to all nodes.

use std::ops::Range;

use phantom_protocol::Snapshot;
use phantom_transport::Routing;
use serde::{Deserialize, Serialize};

/// A node has at least so many shards.
const SHARDS_A_NODE: u32 = 4;
/// Up to so many shards, a node can afford a call to every other.
const MOST_SHARDS_WITHOUT: u32 = 256;
/// With so many rows for each pair of shards, the calls cost less than a second hop would.
const ROWS_WORTH_A_CALL: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grid {
    shards: u32,
    groups: u32,
}

impl Grid {
    /// A snapshot's grid, unless its rows are to go straight to their shards.
    pub fn of(snapshot: &Snapshot, routing: Routing) -> Option<Self> {
        let shards = snapshot.shards.len() as u32;
        let is_worth_it = match routing {
            Routing::Direct => false,
            Routing::Grid => true,
            Routing::Auto => {
                shards > MOST_SHARDS_WITHOUT
                    && snapshot.vertices() < ROWS_WORTH_A_CALL * u64::from(shards).pow(2)
            }
        };
        let groups = (shards / SHARDS_A_NODE).isqrt();
        (is_worth_it && groups > 1).then_some(Self { shards, groups })
    }

    pub fn groups(self) -> u32 {
        self.groups
    }

    pub fn shards_of(self, group: u32) -> Range<u32> {
        let start = |group: u32| (group * self.shards).div_ceil(self.groups);
        start(group)..start(group + 1)
    }

    pub fn group_of(self, shard: u32) -> u32 {
        shard * self.groups / self.shards
    }

    /// The shard whose holders relay the rows `from` one group `to` another. It is in the first.
    pub fn relay(self, from: u32, to: u32) -> u32 {
        let shards = self.shards_of(from);
        shards.start + to * shards.len() as u32 / self.groups
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use phantom_protocol::{RunId, ShardSize};

    use super::*;

    fn grid(shards: usize, vertices_each: u32) -> Option<Grid> {
        let shards = vec![ShardSize(vertices_each, 0); shards];
        Grid::of(&Snapshot { shards, ..Snapshot::empty(RunId(1)) }, Routing::Auto)
    }

    #[test]
    fn every_shard_is_in_one_group_and_no_node_relays_for_more_than_two_pairs() {
        for shards in [257, 1000, 1200, 4000, 16_384] {
            let grid = grid(shards, 1000).unwrap();
            let all = (0..grid.groups).flat_map(|group| grid.shards_of(group).map(move |it| (group, it)));
            assert!(all.eq((0..grid.shards).map(|shard| (grid.group_of(shard), shard))));

            let pairs = (0..grid.groups).flat_map(|from| (0..grid.groups).map(move |to| (from, to)));
            let nodes = BTreeSet::from_iter(pairs.map(|(from, to)| grid.relay(from, to) / SHARDS_A_NODE));
            assert!(2 * nodes.len() as u32 >= grid.groups.pow(2));
        }
    }

    #[test]
    fn rows_cross_once_in_a_small_cluster_and_where_each_call_has_many() {
        assert_eq!(grid(256, 1000), None);
        assert_eq!(grid(1200, 2_500_000), None);
        assert_eq!(grid(4000, 750_000).map(Grid::groups), Some(31));
    }
}
