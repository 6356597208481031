//! Graphs that have more than 2^32 vertices, of which at most one small shard has to exist.

use std::collections::BTreeSet;

use phantom_format::graph::{Link, MAX_SHARD_VERTICES, ShardId, Topology, Way, pack_block};
use phantom_layout::{Address, Assignment, Entry, Layout, Mirroring, TooLarge, estimate};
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
        .unwrap()
}

#[test]
fn a_node_holds_only_its_own_share_and_a_message_slot_for_each_far_neighbour() {
    let layout = small_node();
    let census = layout.census();
    assert_eq!((census.edges, census.mirrors), (2 * u64::from(PEERS), PEERS.into()));
    assert_eq!(layout.sides[1].terminal_count(), PEERS as usize);
    assert!(census.bytes < 1 << 20, "one bit for each vertex of one peer would take 16 MiB: {census:?}");
}

#[test]
fn the_last_vertex_of_every_shard_has_a_master_of_its_own() {
    let numbering = small_node().numbering;
    let address = |shard: u32| Address(u64::from(LAST) << 32 | u64::from(shard));
    let masters: BTreeSet<_> = (1..=PEERS).map(|shard| numbering.locate(address(shard))).collect();
    assert!(masters.into_iter().eq((1..=PEERS as usize).map(|rank| (rank, LAST as usize))));
}

#[test]
fn no_node_may_be_assigned_more_vertices_than_it_can_number() {
    // Rank 0 has one tiny shard, and rank 1 has the others, which are full.
    let assignment = |full_shards: usize| Assignment {
        ranks: [vec![0], vec![1; full_shards]].concat(),
        sizes: [vec![1], vec![MAX_SHARD_VERTICES; full_shards]].concat(),
        nodes: 2,
    };
    assert_eq!(assignment(16).check(), Ok(()));
    for full_shards in [17, 33] {
        let refusal = TooLarge::Masters(full_shards * MAX_SHARD_VERTICES as usize);
        assert_eq!(assignment(full_shards).check(), Err(refusal));

        let blocks = vec![pack_block(&[]); 1 + full_shards];
        let topology = Topology::decode(Topology::encode(ShardId(0), 1, &blocks).into()).unwrap();
        let shards = vec![(vec![7], topology)];
        let built =
            Layout::build(&assignment(full_shards), 0, shards, Mirroring::Partial, &Workers::inline());
        assert_eq!(built.err(), Some(refusal));
        assert!(refusal.to_string().contains("add nodes"));
    }
}

#[test]
fn an_estimate_limits_vertices_and_message_slots_but_not_edges() {
    const BILLION: u64 = 1_000_000_000;
    let check = |vertices, edges, nodes, mode| estimate(vertices, edges, nodes, mode).check();
    assert_eq!(check(BILLION, 100 * BILLION, 1, Mirroring::Partial), Ok(()));
    assert_eq!(check(5 * BILLION, 80 * BILLION, 300, Mirroring::Partial), Ok(()));
    assert!(matches!(check(5 * BILLION, 80 * BILLION, 2, Mirroring::Partial), Err(TooLarge::Masters(_))));
    assert!(matches!(check(5 * BILLION, 80 * BILLION, 3, Mirroring::Partial), Err(TooLarge::Proxies(_))));
    assert!(matches!(check(BILLION, 20 * BILLION, 4, Mirroring::None), Err(TooLarge::Terminals(_))));
}

/// The unit tests cover offsets beyond 32 bits without their entries. This is the real size.
#[test]
#[ignore = "needs 8 GB and some minutes of processor time; run it with --release"]
fn a_node_lays_out_more_than_2_to_the_32_edges() {
    // Each vertex of rank 0 points at every vertex of every peer.
    const SOURCES: u32 = 1 << 15;
    const PEERS: u32 = 256;
    const TARGETS_A_PEER: u32 = 520;
    const TARGETS: usize = (PEERS * TARGETS_A_PEER) as usize;
    const SHARDS: u32 = 8;
    const EACH: u32 = SOURCES / SHARDS;
    let links =
        (0..EACH).flat_map(|row| (0..TARGETS_A_PEER).map(move |column| Link::new(row, column, Way::Out)));
    let block = pack_block(&Vec::from_iter(links));
    let blocks = [vec![&[][..]; SHARDS as usize], vec![&block[..]; PEERS as usize]].concat();
    let shard = |shard: u32| {
        let topology = Topology::decode(Topology::encode(ShardId(shard), EACH, &blocks).into()).unwrap();
        ((shard * EACH..(shard + 1) * EACH).map(i64::from).collect(), topology)
    };
    let shards = (0..SHARDS).map(shard).collect();
    let assignment = Assignment {
        ranks: std::iter::repeat_n(0, SHARDS as usize).chain(1..=PEERS).collect(),
        sizes: [vec![EACH; SHARDS as usize], vec![TARGETS_A_PEER; PEERS as usize]].concat(),
        nodes: PEERS as usize + 1,
    };
    let workers = Workers::new(8);
    let layout = Layout::build(&assignment, 0, shards, Mirroring::Partial, &workers).unwrap();

    let side = &layout.sides[0];
    assert!(side.neighbours.len() > 1 << 32);
    assert_eq!(layout.census().edges, u64::from(SOURCES) * TARGETS as u64);
    assert_eq!(side.members.rows(), TARGETS);
    workers.for_each(TARGETS, |mirror| {
        assert!(side.members.row(mirror).map(Entry::number).eq(0..SOURCES as usize))
    });
    workers.for_each(SOURCES as usize, |master| {
        assert!(side.neighbours.row(master).map(Entry::number).eq(side.mirror_proxies()));
    });
}
