//! Choosing where to start a search that should find the largest component of a subgraph.

use phantom_layout::{Address, Layout};

use crate::bits::Bits;
use crate::error::Result;
use crate::graph::Graph;
use crate::merge::{Merge, Min};
use crate::state::{VertexSet, Vertices};

impl Graph {
    /// For each of some sets, a new set of its member of the highest degree, unless it has none. It takes one barrier.
    pub async fn hubs(&mut self, sets: &[Vertices]) -> Result<Vec<VertexSet>> {
        let here: Vec<_> = sets.iter().map(|set| best_here(&self.engine.context.layout, &set.bits)).collect();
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
    let numbering = &layout.numbering;
    // Each shard lists its hubs first.
    let first_in = |shard| numbering.runs(shard).find_map(|run| set.iter(run.masters).next());
    let rank = |master| Min([(!layout.degrees.undirected_of(master)).into(), numbering.address(master).0]);
    (0..numbering.sizes().len()).filter_map(first_in).map(rank).fold(Min::NOTHING, Min::merge)
}
