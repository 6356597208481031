//! The route of a batch from its origin to its destination.
//!
//! With direct routing every member writes to every other, and among hundreds the writes are tiny. So members are
//! also laid out in the rows of a grid, and a batch can take one of three routes:
//!
//! ```text
//! direct    origin ───────────────────────────────────────────────────────> destination
//! by relay  origin ──> the member of its row in the destination's column ──> destination
//! by hubs   origin ──> the hub of its row ──> the hub of the other row ────> destination
//! ```
//!
//! Each further hop adds delay, and lets more batches share a write. So the less a member sends in a superstep, the
//! more hops it takes. A superstep in which it sends at most [`Router::light_bytes`] is *light*, and any other is
//! *heavy*. Each member chooses for itself.
//!
//! `journal/routing.md` has the measurements behind the constants.

use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Address;

/// Beyond this many members, [`Routing::Auto`] always takes the grid.
const MOST_DIRECT_MEMBERS: usize = 64;

/// Below that, a superstep is light if a member sends no more than this for each member.
const LIGHT_BYTES_PER_MEMBER: usize = 2 << 10;

/// How many writes a light superstep must save for a relay to be worth its delay.
const WRITES_WORTH_A_HOP: usize = 10;

/// In a grid, a superstep is light if a member sends no more than this in all, and its hub is on its own machine.
const LIGHT_BYTES_WITH_LOCAL_HUB: usize = 128 << 10;

/// The same if the hub is on another machine, and so takes its whole row's batches through one network link.
const LIGHT_BYTES_WITH_REMOTE_HUB: usize = 16 << 10;

/// How many bytes all the members on one machine may have on the network at once. More only fills the network's
/// queues until they drop packets (`journal/congestion.md`).
const IN_FLIGHT_PER_MACHINE: usize = 16 << 20;

/// No hop's part of that is less than this.
const NARROWEST_WINDOW: usize = 64 << 10;

/// How batches reach their destination. Every node of a cluster must use the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Routing {
    /// The grid in a large exchange. In a small one, direct, unless a node has a few bytes for most others.
    #[default]
    Auto,
    /// One hop, with a connection to every member.
    Direct,
    /// Along the origin's row of a grid, then along the destination's column. A node has about
    /// 2√n neighbours, and a relay bundles its whole row's batches for each destination. A superstep with very
    /// few bytes goes by one hub in each row instead.
    Grid,
}

impl FromStr for Routing {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            "direct" => Ok(Self::Direct),
            "grid" => Ok(Self::Grid),
            _ => Err(format!("unknown routing `{text}`: use auto, direct or grid")),
        }
    }
}

/// The kinds of hop, in order. A route begins with any of them, and takes all the later ones.
///
/// Each leg has credits of its own and waits only for the next, or at last for the consumer. So waits form no cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(clippy::enum_variant_names, reason = "a leg is known by where it leads")]
pub(super) enum Leg {
    /// To the hub of the origin's row.
    ToHub,
    /// To the member that will deliver the batch: a relay in the origin's row, or the hub of the destination's.
    ToRelay,
    ToDestination,
}

/// How many variants [`Leg`] has.
pub(super) const LEGS: usize = 3;

/// One step of a route. It may lead from a member to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Hop {
    pub neighbour: usize,
    pub leg: Leg,
}

/// The grid of one exchange, and the rules for when to use it.
pub(super) struct Router {
    /// By rank, the ranks of its row.
    rows: Vec<Range<u32>>,
    /// The most bytes that one hop may have in flight, which is its share of what the network can hold.
    pub widest_window: usize,
    /// Which member of each row is its hub.
    hub_column: usize,
    light_bytes: usize,
    /// How many others share a member's row or column, at most.
    grid_neighbours: usize,
    /// As it was asked for, except that `Auto` has become `Grid` in a large exchange.
    routing: Routing,
}

/// How many members each machine has, in order of rank.
fn machine_sizes(members: &[Address]) -> Vec<usize> {
    members.chunk_by(|a, b| a.host() == b.host()).map(<[_]>::len).collect()
}

/// The least and the greatest of some lengths, of which there is at least one.
fn extremes(lengths: &[usize]) -> (usize, usize) {
    lengths.iter().fold((usize::MAX, 0), |(least, most), &length| (least.min(length), most.max(length)))
}

/// Gives each machine a row, if that makes a grid of reasonable shape. The first hop then stays inside the machine,
/// and each byte crosses the network once. Otherwise the grid is as nearly square as it can be.
fn row_lengths(members: &[Address]) -> Vec<usize> {
    let size = members.len();
    let side = (size - 1).isqrt() + 1;
    let machines = machine_sizes(members);
    let (shortest, longest) = extremes(&machines);
    let has_few_neighbours = machines.len() + longest <= 3 * side;
    let is_even = longest <= 2 * shortest;
    let has_two_dimensions = shortest > 1 && longest < size;
    if has_few_neighbours && is_even && has_two_dimensions {
        return machines;
    }
    let rows = size.div_ceil(side);
    (0..rows).map(|row| size / rows + usize::from(row < size % rows)).collect()
}

/// Divides what a machine may have in flight among its members and their neighbours on other machines.
fn widest_window(members: &[Address], neighbours: usize) -> usize {
    let (_, on_one_machine) = extremes(&machine_sizes(members));
    let remote_neighbours = (members.len() - on_one_machine).min(neighbours);
    (IN_FLIGHT_PER_MACHINE / (on_one_machine * remote_neighbours).max(1)).max(NARROWEST_WINDOW)
}

impl Router {
    /// The `channel` picks the hubs, so that exchanges that run at once share out that work.
    pub fn new(members: &[Address], routing: Routing, channel: u64) -> Self {
        let size = members.len();
        let is_large = size > MOST_DIRECT_MEMBERS;
        let routing = if routing == Routing::Auto && is_large { Routing::Grid } else { routing };

        let lengths = row_lengths(members);
        let (shortest, longest) = extremes(&lengths);
        let grid_neighbours = (lengths.len() - 1) + (longest - 1);
        let mut rows = Vec::with_capacity(size);
        for &length in &lengths {
            let start = rows.len();
            let end = start + length;
            rows.resize(end, start as u32..end as u32);
        }

        let hub_is_local = members[0].host() == members[lengths[0] - 1].host();
        let light_bytes = match routing {
            Routing::Grid if hub_is_local => LIGHT_BYTES_WITH_LOCAL_HUB,
            Routing::Grid => LIGHT_BYTES_WITH_REMOTE_HUB,
            Routing::Auto if size > grid_neighbours + WRITES_WORTH_A_HOP => LIGHT_BYTES_PER_MEMBER * size,
            // There is only one route, so nothing need be held back.
            _ => 0,
        };
        let neighbours = if routing == Routing::Grid { grid_neighbours } else { size };
        Self {
            rows,
            widest_window: widest_window(members, neighbours),
            hub_column: channel as usize % shortest,
            light_bytes,
            grid_neighbours,
            routing,
        }
    }

    /// How many members there are.
    pub fn size(&self) -> usize {
        self.rows.len()
    }

    /// About how many members a node sends bundles to.
    pub fn neighbours(&self) -> usize {
        if self.routing == Routing::Grid { self.grid_neighbours } else { self.size() - 1 }
    }

    /// How many bytes of a superstep to hold back in case it stays light.
    pub fn light_bytes(&self) -> usize {
        self.light_bytes
    }

    /// The first leg in a light superstep in which this member sends to `destinations()` others.
    pub fn light_leg(&self, destinations: impl FnOnce() -> usize) -> Leg {
        match self.routing {
            Routing::Grid => Leg::ToHub,
            _ if destinations() >= self.grid_neighbours + WRITES_WORTH_A_HOP => Leg::ToRelay,
            _ => Leg::ToDestination,
        }
    }

    /// The first leg in a heavy superstep.
    pub fn heavy_leg(&self) -> Leg {
        if self.routing == Routing::Grid { Leg::ToRelay } else { Leg::ToDestination }
    }

    /// The first hop of a route that begins with `leg`.
    pub fn first_hop(&self, from: usize, to: usize, leg: Leg) -> Hop {
        let neighbour = match leg {
            Leg::ToHub => self.hub_of(from),
            Leg::ToRelay => {
                let row = &self.rows[from];
                let column = to - self.rows[to].start as usize;
                // A short row wraps round to reach a column that it lacks.
                row.start as usize + column % row.len()
            }
            Leg::ToDestination => to,
        };
        Hop { neighbour, leg }
    }

    /// The hop that follows a leg, on the way to `to`.
    pub fn hop_after(&self, leg: Leg, to: usize) -> Option<Hop> {
        match leg {
            Leg::ToHub => Some(Hop { neighbour: self.hub_of(to), leg: Leg::ToRelay }),
            Leg::ToRelay => Some(Hop { neighbour: to, leg: Leg::ToDestination }),
            Leg::ToDestination => None,
        }
    }

    /// Every hop of a route that begins with `leg`.
    pub fn route(&self, from: usize, to: usize, leg: Leg) -> impl Iterator<Item = Hop> {
        std::iter::successors(Some(self.first_hop(from, to, leg)), move |hop| self.hop_after(hop.leg, to))
    }

    fn hub_of(&self, rank: usize) -> usize {
        self.rows[rank].start as usize + self.hub_column
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn members(machines: usize, size: usize) -> Vec<Address> {
        (0..size).map(|rank| Address::new(&format!("host-{}", rank * machines / size), rank as u16)).collect()
    }

    #[test]
    fn a_node_of_the_grid_receives_from_no_more_neighbours_than_its_buffers_are_shared_among() {
        let shapes = (1..70).flat_map(|size| [(1, size), (size, size), (size.min(6), size)]);
        for (machines, size) in shapes.chain([(1, 1000), (8, 1000), (64, 1000), (1000, 1000)]) {
            let grid = Router::new(&members(machines, size), Routing::Grid, 7);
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
                let longer =
                    grid.rows.chunk_by(PartialEq::eq).filter(|other| other.len() > row.len()).count();
                assert!(sends_to[rank].len() <= grid.neighbours() + longer, "{rank} of {size} on {machines}");
            }
        }
    }

    #[test]
    fn a_relay_is_on_the_machine_of_the_origin() {
        let members = members(64, 1000);
        let grid = Router::new(&members, Routing::Auto, 7);
        for (from, to) in (0..1000).flat_map(|from| (0..1000).map(move |to| (from, to))) {
            for leg in [Leg::ToHub, Leg::ToRelay] {
                assert_eq!(members[grid.first_hop(from, to, leg).neighbour].host(), members[from].host());
            }
        }
    }

    #[test]
    fn nodes_that_share_a_machine_share_what_it_may_have_in_flight() {
        let window = |machines, size| Router::new(&members(machines, size), Routing::Auto, 0).widest_window;
        assert_eq!(window(2, 32) * 16 * 16, window(2, 2));
    }
}
