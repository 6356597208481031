//! Layouts hold exactly their graph, and refuse exactly what is beyond the limits, which these tests scale down.

use std::collections::{BTreeMap, BTreeSet};

use phantom_format::graph::link_shards;

use super::*;
use crate::entry::Entry;
use crate::rule::Mirroring;

/// Builds every node's layout. Node `r` has one shard, with the `r`-th stretch of `each` keys.
fn build_all(
    nodes: usize,
    each: usize,
    edges: &[(i64, i64)],
    mode: Mirroring,
    limits: Limits,
) -> Vec<Result<Layout, TooLarge>> {
    let assignment =
        Assignment { ranks: (0..nodes as u32).collect(), sizes: vec![each as u32; nodes], nodes };
    let placement = (0..nodes).map(|rank| (rank * each..(rank + 1) * each).map(|key| key as i64).collect());
    let workers = Workers::new(2);
    let build = |(rank, shard)| {
        let mut builder = Builder::within(limits, &assignment, rank, mode.into())?;
        builder.add(vec![shard], &workers);
        builder.finish(&workers)
    };
    link_shards(placement.collect(), edges).into_iter().enumerate().map(build).collect()
}

/// The keys of the masters that each message slot of one side stands for, in the order in which the peer has them.
fn slot_ends(layout: &Layout, side: usize, peer: usize, mirrors_first: bool) -> Vec<Vec<i64>> {
    let side = &layout.sides[side];
    let slots = &side.peers[peer];
    let key = |entry: Entry| layout.key(entry.number());
    let terminal = |terminal| vec![key(side.terminals.get(terminal))];
    let mirrors =
        Vec::from_iter(slots.mirrors.clone().map(|mirror| side.members.row(mirror).map(key).collect()));
    let mirrored = Vec::from_iter(slots.mirrored.clone().map(terminal));
    let phantoms = Vec::from_iter(slots.phantoms.clone().map(terminal));
    if mirrors_first { [mirrors, mirrored, phantoms] } else { [mirrored, mirrors, phantoms] }.concat()
}

/// Every edge, as the layouts have it: by local neighbours, and through the message slots between each two nodes.
fn edges_of(layouts: &[Layout]) -> Vec<(i64, i64)> {
    let mut edges = Vec::new();
    for (rank, layout) in layouts.iter().enumerate() {
        let masters = layout.numbering.masters();
        for master in 0..masters {
            let local = layout.sides[0].neighbours.row(master).filter(|entry| entry.number() < masters);
            edges.extend(local.map(|entry| (layout.key(master), layout.key(entry.number()))));
        }
        for (peer, theirs) in layouts.iter().enumerate() {
            let slots = slot_ends(layout, 0, peer, true).into_iter().zip(slot_ends(theirs, 1, rank, false));
            for (sources, targets) in slots {
                edges.extend(
                    sources.iter().flat_map(|&source| targets.iter().map(move |&target| (source, target))),
                );
            }
        }
    }
    edges.sort_unstable();
    edges
}

/// The lists by master must hold the same pairs as the lists by mirror and by terminal.
fn assert_lists_by_master_agree(layout: &Layout, side: &Side) {
    let masters = layout.numbering.masters();
    let first_mirror = side.mirror_proxies().start;
    let pairs = |lists: &crate::Lists| {
        BTreeSet::from_iter(
            (0..lists.rows()).flat_map(|row| lists.row(row).map(move |entry| (row, entry.number()))),
        )
    };
    let members = pairs(&side.members).into_iter().map(|(mirror, master)| (master, first_mirror + mirror));
    let mirrors = pairs(&side.neighbours).into_iter().filter(|&(_, proxy)| proxy >= masters);
    assert!(mirrors.eq(BTreeSet::from_iter(members)));
    for lists in [&side.neighbours, &side.terminals_of, &side.members] {
        assert!((0..lists.rows()).all(|row| lists.row(row).is_sorted_by(|a, b| a.number() < b.number())));
    }
    let terminals =
        (0..side.terminal_count()).map(|terminal| (side.terminals.get(terminal).number(), terminal));
    assert!(pairs(&side.terminals_of) == BTreeSet::from_iter(terminals));
}

#[test]
fn a_dense_graph_keeps_every_edge() {
    const KEYS: i64 = 1024;
    let all_pairs = (0..KEYS).flat_map(|source| (0..KEYS).map(move |target| (source, target)));
    let edges = Vec::from_iter(
        all_pairs.filter(|&(source, target)| source != target && (source * 7 + target) % 3 > 0),
    );
    for (nodes, mode) in
        [(1, Mirroring::Partial), (2, Mirroring::Partial), (2, Mirroring::Full), (2, Mirroring::None)]
    {
        let layouts = build_all(nodes, KEYS as usize / nodes, &edges, mode, Limits::REAL);
        let layouts = Vec::from_iter(layouts.into_iter().map(Result::unwrap));
        assert!(edges_of(&layouts) == edges, "{nodes} nodes, {mode}");
        for layout in &layouts {
            for side in &layout.sides {
                assert_lists_by_master_agree(layout, side);
            }
        }
    }
}

/// Uneven shards, with hubs and some mutual edges. The first shard's block with itself has several strips.
pub(crate) fn skewed_graph() -> (Vec<Vec<i64>>, Vec<(i64, i64)>) {
    const SIZES: [i64; 7] = [3000, 700, 0, 1, 1500, 64, 2100];
    let key = |shard: usize, index: i64| shard as i64 * 10_000 + index;
    let placement =
        SIZES.iter().enumerate().map(|(shard, &size)| (0..size).map(|index| key(shard, index)).collect());
    let mut state = 1u64;
    let mut random = |limit: i64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) as i64 % limit
    };
    let mut edges = BTreeSet::new();
    while edges.len() < 200_000 {
        let [source, target] = [(); 2].map(|()| {
            let shard = [0, 0, 0, 0, 0, 1, 3, 4, 5, 6][random(10) as usize];
            let limit = 1 + random(SIZES[shard]);
            key(shard, random(limit))
        });
        if source != target {
            edges.insert((source, target));
            edges.extend((random(8) == 0).then_some((target, source)));
        }
    }
    (placement.collect(), edges.into_iter().collect())
}

#[test]
fn shards_that_arrive_in_any_order_give_every_edge_once_in_sorted_rows() {
    let (placement, edges) = skewed_graph();
    let sizes = Vec::from_iter(placement.iter().map(|keys| keys.len() as u32));
    let shards = link_shards(placement, &edges);
    let workers = Workers::new(4);
    for (ranks, nodes) in [([0; 7], 1), ([0, 1, 1, 0, 0, 1, 1], 2), ([3, 0, 0, 1, 3, 0, 1], 4)] {
        let assignment = Assignment { ranks: ranks.to_vec(), sizes: sizes.clone(), nodes };
        for mode in [Mirroring::Partial, Mirroring::Full, Mirroring::None] {
            let build = |rank: usize| {
                let mut builder = Builder::new(&assignment, rank, mode).unwrap();
                for arrivals in [&[6, 1][..], &[4], &[5, 0, 3, 2]] {
                    let held = arrivals.iter().filter(|&&shard| ranks[shard] as usize == rank);
                    builder.add(held.map(|&shard| shards[shard].clone()).collect(), &workers);
                }
                builder.finish(&workers).unwrap()
            };
            let layouts = Vec::from_iter((0..nodes).map(build));
            assert!(edges_of(&layouts) == edges, "{nodes} nodes, {mode}");
            for layout in &layouts {
                layout.sides.iter().for_each(|side| assert_lists_by_master_agree(layout, side));
                assert_local_edges_are_right(layout, &edges);
            }
        }
    }
}

/// Checks the degrees, and the edges between masters on both sides, with their marks of being mutual.
fn assert_local_edges_are_right(layout: &Layout, edges: &[(i64, i64)]) {
    let mut masters = BTreeMap::new();
    for (shard, size) in layout.numbering.sizes().enumerate() {
        let numbers = (0..size).map(|index| layout.numbering.master(shard, index));
        masters.extend(numbers.map(|master| (layout.key(master), master)));
    }
    let mut degrees = vec![(0, 0); layout.numbering.masters()];
    let mut rows = [(); 2].map(|()| vec![BTreeSet::new(); degrees.len()]);
    for &(source, target) in edges {
        let mutual = edges.binary_search(&(target, source)).is_ok();
        let ends = [masters.get(&source), masters.get(&target)];
        if let Some(&source) = ends[0] {
            degrees[source].0 += 1;
            degrees[source].1 += 1;
        }
        if let Some(&target) = ends[1] {
            degrees[target].1 += u32::from(!mutual);
        }
        if let [Some(&source), Some(&target)] = ends {
            rows[0][source].insert(Entry::new(target, mutual));
            rows[1][target].insert(Entry::new(source, mutual));
        }
    }
    for (master, expected) in degrees.iter().enumerate() {
        let degree = layout.degrees.get(master);
        assert_eq!((degree.out, degree.undirected), *expected);
        for (side, rows) in layout.sides.iter().zip(&rows) {
            let local = side.neighbours.row(master).filter(|entry| entry.number() < degrees.len());
            assert!(local.eq(rows[master].iter().copied()));
        }
    }
}

/// What each of two nodes of 64 vertices says when it may number `ids` things.
fn refusals(edges: &[(i64, i64)], mode: Mirroring, ids: usize) -> Vec<Option<TooLarge>> {
    build_all(2, 64, edges, mode, Limits { ids, ..Limits::REAL }).into_iter().map(Result::err).collect()
}

#[test]
fn a_node_refuses_exactly_what_it_cannot_number() {
    // Each vertex of the first node points at the same ten of the second.
    let edges = Vec::from_iter((0..64).flat_map(|source| (64..74).map(move |target| (source, target))));

    assert_eq!(refusals(&[], Mirroring::Partial, 64), [None, None]);
    assert_eq!(refusals(&[], Mirroring::Partial, 63), [Some(TooLarge::Masters(64)); 2]);

    assert_eq!(refusals(&edges, Mirroring::Partial, 74), [None, None]);
    assert_eq!(refusals(&edges, Mirroring::Partial, 73), [Some(TooLarge::Proxies(74)), None]);

    assert_eq!(refusals(&edges, Mirroring::None, 640), [None, None]);
    assert_eq!(refusals(&edges, Mirroring::None, 639), [Some(TooLarge::Terminals(640)); 2]);
}

#[test]
fn a_degree_that_cannot_be_counted_is_refused() {
    let star = Vec::from_iter((1..=100).map(|leaf| (leaf, 0)));
    let refusal = |degree| {
        build_all(2, 64, &star, Mirroring::Partial, Limits { degree, ..Limits::REAL }).remove(0).err()
    };
    assert_eq!(refusal(100), None);
    assert_eq!(refusal(99), Some(TooLarge::Degree));
}
