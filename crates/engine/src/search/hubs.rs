//! Choosing where to start a search that should find the largest component of a subgraph.
//!
//! The vertex of the highest degree will not do, since a filter may have removed all of its neighbours.

use phantom_layout::{Address, Layout};

use crate::bits::Bits;
use crate::error::Result;
use crate::graph::Graph;
use crate::merge::{Merge, Min};
use crate::state::{VertexSet, Vertices};

/// The members that each node considers.
const CANDIDATES: usize = 64;

/// The most entries that are read of a candidate's row.
const SAMPLE: usize = 256;

impl Graph {
    /// For each of some sets, a new set of one member with many neighbours in it, unless it is empty. It takes one
    /// barrier.
    pub async fn hubs(&mut self, sets: &[Vertices]) -> Result<Vec<VertexSet>> {
        let context = &self.engine.context;
        let here = context.workers.map(sets, |set| best_here(&context.layout, &set.bits));
        let hubs = self.engine.reduce(&here).await?;
        let set_of = |Min([_, address]): Min<[u64; 2]>| {
            let set = self.set();
            self.lend(Address(address), |v| set.insert(v));
            set
        };
        Ok(hubs.into_iter().map(set_of).collect())
    }
}

/// The rank and the address of this node's best candidate.
fn best_here(layout: &Layout, set: &Bits) -> Min<[u64; 2]> {
    let masters = layout.numbering.masters();
    let rank = |master: usize| {
        let rows = layout.sides.iter().flat_map(|side| side.neighbours.row(master).take(SAMPLE));
        let kept = rows.filter(|entry| entry.number() < masters && set.contains(entry.number())).count();
        let merit = (kept as u64) << 32 | u64::from(layout.degrees.undirected_of(master));
        Min([!merit, layout.numbering.address(master).0])
    };
    // Hubs have the smallest numbers.
    set.iter(0..masters).take(CANDIDATES).map(rank).fold(Min::NOTHING, Min::merge)
}
