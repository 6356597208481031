//! A node's derived view of a snapshot: masters, mirrors and phantoms.
//!
//! The cut edges from one node to another are grouped into *message slots*, and a superstep sends at most one value
//! down each message slot. A message slot is one of three things:
//!
//! ```text
//!   merging mirror           read copy                phantom
//!   u1 ─┐                             ┌─ v1
//!   u2 ─┼─ [v] ══> v         u ══> [u]┼─ v2           u ══> v
//!   u3 ─┘                             └─ v3
//! ```
//!
//! The bracketed end is a *mirror*, and the masters attached to it are its *members*. An end that is a single
//! master is a *terminal*. Run backwards, a merging mirror is a read copy and a read copy merges, so one set of
//! message slots serves both directions.
//!
//! Both nodes hold the edges between them, and derive the same message slots in the same order without talking, so
//! no id ever travels. This crate knows nothing of the network or of algorithms.

mod census;
mod cover;
mod gather;
mod lists;
mod numbering;
mod rule;
mod side;

use phantom_format::graph::{ShardId, Topology, Way};
use phantom_runtime::{Pages, Workers};

pub use census::{Census, Estimate, count_width, estimate};
pub use lists::{Entries, Entry, Lists, Packed, Piece};
pub use numbering::{Address, Assignment, Numbering};
pub use rule::{Mirroring, Rule};
pub use side::{PeerSlots, Side};

/// How many neighbours a master has in the whole snapshot.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Degree {
    /// Those that it points at.
    pub out: u32,
    /// Those on either side, each counted once.
    pub undirected: u32,
}

/// What one node holds of a snapshot while jobs run on it.
///
/// A *proxy* is a master or a mirror, and has one number on its node: the masters come first, then the mirrors of each side.
pub struct Layout {
    /// Where every vertex lives.
    pub numbering: Numbering,
    /// The edges that leave this node's masters, then those that arrive at them.
    pub sides: [Side; 2],
    /// By master.
    pub degrees: Pages<Degree>,
    keys: Vec<Vec<i64>>,
}

impl Layout {
    /// Derives the layout of the node with the given rank from its shards' keys and topologies, in ascending
    /// order of shard.
    pub fn build(
        assignment: &Assignment,
        rank: usize,
        shards: Vec<(Vec<i64>, Topology)>,
        rule: impl Into<Rule>,
        workers: &Workers,
    ) -> Self {
        let numbering = Numbering::new(assignment, rank);
        let (keys, topologies): (Vec<_>, Vec<_>) = shards.into_iter().unzip();
        let given = topologies.iter().map(|topology| (topology.shard().0, topology.vertices()));
        let expected =
            numbering.shards_of(rank).iter().map(|&shard| (shard, assignment.sizes[shard as usize]));
        assert!(given.eq(expected), "a layout is built from exactly the shards that its node owns");

        let degrees = count_degrees(&numbering, &topologies, workers);
        let [leaving, arriving] = cover::cover(&numbering, &topologies, rule.into(), workers);
        let local = side::local_edges(&numbering, &topologies, workers);
        drop(topologies);

        let masters = numbering.masters();
        let leaving = Side::assemble(leaving, &local, Way::Out, masters, masters, workers);
        let arriving =
            Side::assemble(arriving, &local, Way::In, masters, leaving.mirror_proxies().end, workers);
        Self { numbering, sides: [leaving, arriving], degrees, keys }
    }

    /// The number of proxies.
    pub fn proxies(&self) -> usize {
        self.sides[1].mirror_proxies().end
    }

    /// The keys of one of this node's shards, by index.
    pub fn keys(&self, position: usize) -> &[i64] {
        &self.keys[position]
    }

    /// The key of a master.
    pub fn key(&self, master: usize) -> i64 {
        let (position, index) = self.numbering.split(master);
        self.keys[position][index]
    }
}

fn count_degrees(numbering: &Numbering, topologies: &[Topology], workers: &Workers) -> Pages<Degree> {
    let degrees = parking_lot::Mutex::new(Pages::zeroed(numbering.masters()));
    workers.for_each(topologies.len(), |position| {
        let topology = &topologies[position];
        let mut counts = Pages::<Degree>::zeroed(topology.vertices() as usize);
        let mut count = |index: u32, points: bool| {
            counts[index as usize].out += u32::from(points);
            counts[index as usize].undirected += 1;
        };
        for other in (0..topology.shards()).map(ShardId) {
            topology.links(other, |here, there, way| {
                count(here, way != Way::In);
                if other == topology.shard() {
                    count(there, way != Way::Out);
                }
            });
        }
        let mut degrees = degrees.lock();
        counts
            .iter()
            .enumerate()
            .for_each(|(index, &degree)| degrees[numbering.master(position, index)] = degree);
    });
    degrees.into_inner()
}
