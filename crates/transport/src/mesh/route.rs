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
//! A heavy superstep crosses the network once. It goes by relays where each row lies within one machine, and otherwise
//! directly, unless the member cannot afford a connection and buffers for every other.
//!
//! `journal/routing.md` has the measurements behind the constants.

#[cfg(test)]
mod tests;

use std::ops::Range;

use super::config::{MeshConfig, Routing};
use crate::Address;

/// Up to this many members an exchange is *small*: it has no hubs, and can always afford to send directly.
const MOST_SMALL_MEMBERS: usize = 64;

/// What an exchange may hold for each member that it sends to directly, however small its share of the pool: the
/// narrowest window, the batch that overdraws it, an open bundle, and the connection.
const BYTES_PER_DIRECT_PEER: usize = 128 << 10;

/// How many connections the members on one machine may have in all, if they send directly.
const MOST_LINKS_PER_MACHINE: usize = 1 << 16;

/// Where a member may send directly, a superstep is light if a member sends no more than this for each member.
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

/// The same for one exchange of one member, while other exchanges are open. Whatever is in flight beyond what keeps the
/// link busy waits in a queue, and the others' barriers wait behind it (`journal/thin-supersteps.md`).
const IN_FLIGHT_BESIDE_OTHERS: usize = 3 << 19;

/// No hop's part of that is less than this, or a machine with many neighbours would be slowed.
const NARROWEST_WINDOW_BESIDE_OTHERS: usize = 256 << 10;

/// No hop's part of what a machine has in flight is less than this.
const NARROWEST_WINDOW: usize = 64 << 10;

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
    /// How many members each machine has, in order of rank.
    pub machines: Vec<usize>,
    /// The most bytes that one hop may have in flight, which is its share of what the network can hold.
    pub widest_window: usize,
    /// Which member of each row is its hub.
    hub_column: usize,
    /// Up to this many bytes, a superstep goes by hubs.
    hub_bytes: usize,
    light_bytes: usize,
    direct_limit: usize,
    /// How many others share a member's row or column, at most.
    grid_neighbours: usize,
    /// As it was asked for, except that `Auto` has become `Grid` in a large exchange that is never to send directly.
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

/// Cuts so many members into rows of about equal length, none longer than `longest`.
fn even_rows(members: usize, longest: usize) -> impl Iterator<Item = usize> {
    let rows = members.div_ceil(longest);
    (0..rows).map(move |row| members / rows + usize::from(row < members % rows))
}

/// Gives each of several machines a row, or a few rows if it has many members, if that makes a grid of reasonable shape.
/// The first hop then stays inside the machine, and each byte crosses the network once.
fn rows_within_machines(machines: &[usize], side: usize) -> Option<Vec<usize>> {
    let is_reasonable = |lengths: &Vec<usize>| {
        let (shortest, longest) = extremes(lengths);
        let has_few_neighbours = lengths.len() + longest <= 3 * side;
        let is_even = longest <= 2 * shortest;
        has_few_neighbours && is_even && shortest > 1 && machines.len() > 1
    };
    let divided = machines.iter().flat_map(|&members| even_rows(members, side)).collect();
    [machines.to_vec(), divided].into_iter().find(is_reasonable)
}

/// Divides what a machine may have in flight among its members and their neighbours on other machines.
fn widest_window(members: &[Address], neighbours: usize) -> usize {
    let (_, on_one_machine) = extremes(&machine_sizes(members));
    let remote_neighbours = (members.len() - on_one_machine).min(neighbours);
    (IN_FLIGHT_PER_MACHINE / (on_one_machine * remote_neighbours).max(1)).max(NARROWEST_WINDOW)
}

/// Whether a member has room for a link to every other, with the buffers of at least one exchange.
fn can_afford_direct(members: &[Address], config: &MeshConfig) -> bool {
    let (_, on_one_machine) = extremes(&machine_sizes(members));
    members.len() <= config.most_peers
        && members.len() * BYTES_PER_DIRECT_PEER <= config.direct_limit
        && members.len() * on_one_machine <= MOST_LINKS_PER_MACHINE
}

impl Router {
    /// The `channel` picks the hubs, so that exchanges that run at once share out that work.
    pub fn new(members: &[Address], config: &MeshConfig, channel: u64) -> Self {
        let size = members.len();
        let side = (size - 1).isqrt() + 1;
        let machines = machine_sizes(members);
        let local_rows = rows_within_machines(&machines, side);
        let are_relays_local = local_rows.is_some();
        // Otherwise the grid is as nearly square as it can be.
        let lengths = local_rows.unwrap_or_else(|| even_rows(size, side).collect());
        let is_large = size > MOST_SMALL_MEMBERS;
        let routing = match config.routing {
            Routing::Auto if is_large && (are_relays_local || !can_afford_direct(members, config)) => {
                Routing::Grid
            }
            routing => routing,
        };

        let (shortest, longest) = extremes(&lengths);
        let grid_neighbours = (lengths.len() - 1) + (longest - 1);
        let mut rows = Vec::with_capacity(size);
        for &length in &lengths {
            let start = rows.len();
            let end = start + length;
            rows.resize(end, start as u32..end as u32);
        }

        let hub_is_local = members[0].host() == members[lengths[0] - 1].host();
        let has_hubs = routing == Routing::Grid || (routing == Routing::Auto && is_large);
        let hub_bytes = match (has_hubs, hub_is_local) {
            (false, _) => 0,
            (true, true) => LIGHT_BYTES_WITH_LOCAL_HUB,
            (true, false) => LIGHT_BYTES_WITH_REMOTE_HUB,
        };
        let has_light_relays = routing == Routing::Auto && size > grid_neighbours + WRITES_WORTH_A_HOP;
        let light_bytes =
            if has_light_relays { hub_bytes.max(LIGHT_BYTES_PER_MEMBER * size) } else { hub_bytes };
        let neighbours = if routing == Routing::Grid { grid_neighbours } else { size };
        Self {
            rows,
            machines,
            widest_window: widest_window(members, neighbours),
            hub_column: channel as usize % shortest,
            hub_bytes,
            light_bytes,
            direct_limit: config.direct_limit,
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

    /// The most bytes that one hop may have in flight, while the node has so many `exchanges` open.
    pub fn widest_window_among(&self, exchanges: usize) -> usize {
        if exchanges == 1 || self.machines.len() == 1 {
            return self.widest_window;
        }
        self.widest_window
            .min((IN_FLIGHT_BESIDE_OTHERS / self.neighbours()).max(NARROWEST_WINDOW_BESIDE_OTHERS))
    }

    /// How many bytes of a superstep to hold back in case it stays light.
    pub fn light_bytes(&self) -> usize {
        self.light_bytes
    }

    /// The first leg in a light superstep in which this member sends so many `bytes` to `destinations()` others.
    pub fn light_leg(&self, bytes: usize, exchanges: usize, destinations: impl FnOnce() -> usize) -> Leg {
        if bytes <= self.hub_bytes {
            Leg::ToHub
        } else if destinations() >= self.grid_neighbours + WRITES_WORTH_A_HOP {
            Leg::ToRelay
        } else {
            self.heavy_leg(exchanges)
        }
    }

    /// The first leg in a heavy superstep, while the node has so many `exchanges` open.
    pub fn heavy_leg(&self, exchanges: usize) -> Leg {
        let size = self.size();
        let has_room =
            size <= MOST_SMALL_MEMBERS || size * BYTES_PER_DIRECT_PEER * exchanges <= self.direct_limit;
        match self.routing {
            Routing::Direct => Leg::ToDestination,
            Routing::Auto if has_room => Leg::ToDestination,
            Routing::Auto | Routing::Grid => Leg::ToRelay,
        }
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
