//! Each master's number of neighbours. The lists cannot tell it, since one terminal may stand for many edges.

use std::ops::Range;

use parking_lot::Mutex;
use phantom_format::graph::{ShardId, Topology, Way};
use phantom_runtime::{Pages, Workers};

use crate::compress::Frames;
use crate::numbering::Numbering;
use crate::runs::SHORTEST_RUN;

/// How many neighbours a master has in the whole snapshot.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Degree {
    /// Those that it points at.
    pub out: u32,
    /// Those on either side, each counted once.
    pub undirected: u32,
}

impl Degree {
    /// `undirected` stops at its maximum, where the layout is refused. `out` cannot wrap around before that.
    #[inline]
    fn add_neighbour(&mut self, points_at_it: bool) {
        self.out = self.out.wrapping_add(points_at_it.into());
        self.undirected = self.undirected.saturating_add(1);
    }
}

/// The degree of each master.
pub struct Degrees {
    out: Frames,
    undirected: Frames,
    /// The edges that leave all masters, and those that arrive at them.
    pub(crate) edge_ends: u64,
}

impl Degrees {
    pub(crate) fn new(
        masters: usize,
        edge_ends: u64,
        degree: impl Fn(usize) -> Degree + Sync,
        workers: &Workers,
    ) -> Self {
        let out = |masters: Range<usize>| masters.map(|master| degree(master).out.into());
        let undirected = |masters: Range<usize>| masters.map(|master| degree(master).undirected.into());
        Self {
            out: Frames::from_ranges(masters, out, workers),
            undirected: Frames::from_ranges(masters, undirected, workers),
            edge_ends,
        }
    }

    /// The degree of one master.
    #[inline]
    pub fn get(&self, master: usize) -> Degree {
        Degree { out: self.out.get(master) as u32, undirected: self.undirected_of(master) }
    }

    /// The [undirected](Degree::undirected) degree of one master.
    #[inline]
    pub fn undirected_of(&self, master: usize) -> u32 {
        self.undirected.get(master) as u32
    }

    /// The undirected degrees of some masters.
    pub fn undirected_in(&self, masters: Range<usize>) -> impl Iterator<Item = u32> {
        self.undirected.range(masters).map(|degree| degree as u32)
    }

    /// The edges that leave all masters.
    pub(crate) fn edges(&self) -> u64 {
        self.out.range(0..self.out.len()).sum()
    }

    /// Its size in bytes.
    pub(crate) fn size(&self) -> usize {
        self.out.size() + self.undirected.size()
    }
}

/// Writes the degrees of the masters of some shards. Returns how many ends of edges they have, on either side.
pub(crate) fn count(
    numbering: &Numbering,
    shards: &[Topology],
    by_master: &mut [Degree],
    workers: &Workers,
) -> u64 {
    let by_master = Mutex::new(by_master);
    let ends = workers.map(shards, |shard| {
        let (by_index, ends) = count_shard(shard);
        let (_, local_shard) = numbering.locate_shard(shard.shard());
        let mut by_master = by_master.lock();
        for (run, degrees) in by_index.chunks(SHORTEST_RUN as usize).enumerate() {
            let first = numbering.master(local_shard, run * SHORTEST_RUN as usize);
            by_master[first..][..degrees.len()].copy_from_slice(degrees);
        }
        ends
    });
    ends.into_iter().sum()
}

fn count_shard(shard: &Topology) -> (Pages<Degree>, u64) {
    let mut ends = 0;
    let vertices = shard.vertices() as usize;
    let mut degrees = Pages::resident(vertices, vertices, &Workers::inline());
    for other in (0..shard.shards()).map(ShardId) {
        for strip in shard.strips(other) {
            strip.visit(|links| {
                add_neighbours(&mut degrees, links.rows, links.ways, Way::Out);
                let mutual = links.ways.iter().filter(|&&way| way == Way::Both as u32).count();
                let edges = (links.ways.len() + mutual) as u64;
                ends += edges;
                // A pair within the shard is listed once, for both of its ends.
                if other == shard.shard() {
                    add_neighbours(&mut degrees, links.columns, links.ways, Way::In);
                    ends += edges;
                }
            });
        }
    }
    (degrees, ends)
}

/// Gives each of some vertices one more neighbour, which it points at if the link goes the way `outward`.
#[inline]
fn add_neighbours(degrees: &mut [Degree], indices: &[u32], ways: &[u32], outward: Way) {
    for (&index, &way) in indices.iter().zip(ways) {
        degrees[index as usize].add_neighbour(way & outward as u32 != 0);
    }
}
