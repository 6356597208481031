//! The shape of the grid, and which route a superstep takes.

use std::collections::BTreeSet;

use super::*;

const ROOMY: MeshConfig =
    MeshConfig { buffer_limit: 32 << 20, direct_limit: 1 << 30, most_peers: 4096, routing: Routing::Auto };

/// How many hops of the heavy route between two members lead to another machine.
fn crossings(router: &Router, members: &[Address], from: usize, to: usize) -> usize {
    let hops = router.route(from, to, router.heavy_leg(4)).map(|hop| hop.neighbour);
    let stops: Vec<_> = [from].into_iter().chain(hops).collect();
    stops.windows(2).filter(|pair| members[pair[0]].host() != members[pair[1]].host()).count()
}

#[test]
fn a_heavy_superstep_crosses_the_network_once_at_any_number_of_machines() {
    for (machines, size) in [(16, 16), (65, 65), (300, 300), (150, 300), (1000, 1000), (8, 1000), (250, 1000)]
    {
        let members = members(machines, size);
        let router = Router::new(&members, &ROOMY, 7);
        for (from, to) in (0..size).step_by(7).flat_map(|from| (0..size).map(move |to| (from, to))) {
            assert!(crossings(&router, &members, from, to) <= 1, "{size} on {machines}");
        }
    }
}

#[test]
fn a_node_that_cannot_afford_every_peer_takes_the_grid() {
    let leg =
        |machines, config, exchanges| Router::new(&members(machines, 300), &config, 0).heavy_leg(exchanges);
    let one_exchange = MeshConfig { direct_limit: 300 * BYTES_PER_DIRECT_PEER, ..ROOMY };
    assert_eq!(leg(300, one_exchange, 1), Leg::ToDestination);
    assert_eq!(leg(300, one_exchange, 2), Leg::ToRelay);
    assert_eq!(leg(300, MeshConfig { most_peers: 256, ..ROOMY }, 1), Leg::ToRelay);
    assert_eq!(leg(1, ROOMY, 1), Leg::ToRelay);
}

fn members(machines: usize, size: usize) -> Vec<Address> {
    (0..size).map(|rank| Address::new(&format!("host-{}", rank * machines / size), rank as u16)).collect()
}

#[test]
fn a_node_of_the_grid_receives_from_no_more_neighbours_than_its_buffers_are_shared_among() {
    let shapes = (1..70).flat_map(|size| [(1, size), (size, size), (size.min(6), size)]);
    for (machines, size) in shapes.chain([(1, 1000), (8, 1000), (64, 1000), (1000, 1000)]) {
        let grid = Router::new(&members(machines, size), &MeshConfig { routing: Routing::Grid, ..ROOMY }, 7);
        let mut sends_to = vec![BTreeSet::new(); size];
        let mut receives_from = vec![BTreeSet::new(); size];
        for (from, to) in (0..size * size).map(|i| (i / size, i % size)).filter(|(a, b)| a != b) {
            for leg in [Leg::ToHub, Leg::ToRelay] {
                let stops = [from].into_iter().chain(grid.route(from, to, leg).map(|hop| hop.neighbour));
                for pair in stops.collect::<Vec<_>>().windows(2).filter(|pair| pair[0] != pair[1]) {
                    sends_to[pair[0]].insert(pair[1]);
                    receives_from[pair[1]].insert(pair[0]);
                }
            }
        }
        // Rows that follow machines may be further from a square.
        let sides = if machines == 1 || machines == size { 2 } else { 3 };
        assert!(grid.neighbours() <= sides * ((size - 1).isqrt() + 1) - 2, "{size} on {machines}");
        for (rank, row) in grid.rows.iter().enumerate() {
            assert!(receives_from[rank].len() <= grid.neighbours(), "{rank} of {size} on {machines}");
            // A node of a short row may answer for a second column of each longer one.
            let longer = grid.rows.chunk_by(PartialEq::eq).filter(|other| other.len() > row.len()).count();
            assert!(sends_to[rank].len() <= grid.neighbours() + longer, "{rank} of {size} on {machines}");
        }
    }
}

#[test]
fn a_relay_is_on_the_machine_of_the_origin() {
    let members = members(64, 1000);
    let grid = Router::new(&members, &ROOMY, 7);
    for (from, to) in (0..1000).flat_map(|from| (0..1000).map(move |to| (from, to))) {
        for leg in [Leg::ToHub, Leg::ToRelay] {
            assert_eq!(members[grid.first_hop(from, to, leg).neighbour].host(), members[from].host());
        }
    }
}

#[test]
fn nodes_that_share_a_machine_share_what_it_may_have_in_flight() {
    let window = |machines, size| Router::new(&members(machines, size), &ROOMY, 0).widest_window;
    assert_eq!(window(2, 32) * 16 * 16, window(2, 2));
}
