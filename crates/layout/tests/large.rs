//! One node of a graph that has more than 2^32 vertices. Only its own small shard has to exist.

use std::collections::BTreeSet;

use phantom_format::graph::{Link, MAX_SHARD_VERTICES, ShardId, Topology, Way, pack_block};
use phantom_layout::{Address, Assignment, Layout, Mirroring};
use phantom_runtime::Workers;

/// Each holds one full shard: 5.4e9 vertices in all.
const PEERS: u32 = 40;
const LAST: u32 = MAX_SHARD_VERTICES - 1;

/// Rank 0, whose two vertices both pay the last vertex of every peer. The second is paid by the last but one.
fn small_node() -> Layout {
    let links = [Link::new(0, LAST, Way::Out), Link::new(1, LAST - 1, Way::In), Link::new(1, LAST, Way::Out)];
    let blocks: Vec<_> = (0..=PEERS).map(|shard| pack_block(if shard == 0 { &[] } else { &links })).collect();
    let topology = Topology::decode(Topology::encode(ShardId(0), 2, &blocks).into()).unwrap();
    let sizes = (0..=PEERS).map(|shard| if shard == 0 { 2 } else { MAX_SHARD_VERTICES }).collect();
    let assignment = Assignment { ranks: (0..=PEERS).collect(), sizes, nodes: PEERS as usize + 1 };
    Layout::build(&assignment, 0, vec![(vec![7, 8], topology)], Mirroring::Partial, &Workers::inline())
}

#[test]
fn a_node_holds_only_its_own_share_and_a_line_for_each_far_neighbour() {
    let layout = small_node();
    let census = layout.census();
    assert_eq!((census.edges, census.mirrors), (2 * u64::from(PEERS), PEERS.into()));
    assert_eq!(layout.sides[1].terminal_count(), PEERS as usize);
    assert!(census.bytes < 1 << 20, "one bit for each vertex of one peer would take 16 MiB: {census:?}");
}

#[test]
fn the_last_vertex_of_every_shard_has_a_home_of_its_own() {
    let numbering = small_node().numbering;
    let address = |shard: u32| Address(u64::from(LAST) << 32 | u64::from(shard));
    let homes: BTreeSet<_> = (1..=PEERS).map(|shard| numbering.locate(address(shard))).collect();
    assert!(homes.into_iter().eq((1..=PEERS as usize).map(|rank| (rank, LAST as usize))));
}
