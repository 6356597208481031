//! Each master's number of neighbours. The lists cannot tell it, since one terminal may stand for many edges.

use parking_lot::Mutex;
use phantom_format::graph::{ShardId, Topology, Way};
use phantom_runtime::{Pages, Workers};

use crate::numbering::Numbering;

/// How many neighbours a master has in the whole snapshot.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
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

/// The degree of every master.
pub(crate) fn count(numbering: &Numbering, shards: &[Topology], workers: &Workers) -> Pages<Degree> {
    let by_master = Mutex::new(Pages::zeroed(numbering.masters()));
    workers.for_each(shards.len(), |local_shard| {
        let by_index = count_shard(&shards[local_shard]);
        let mut by_master = by_master.lock();
        for (index, &degree) in by_index.iter().enumerate() {
            by_master[numbering.master(local_shard, index)] = degree;
        }
    });
    by_master.into_inner()
}

fn count_shard(shard: &Topology) -> Pages<Degree> {
    let mut degrees = Pages::<Degree>::zeroed(shard.vertices() as usize);
    for other in (0..shard.shards()).map(ShardId) {
        shard.links(other, |here, there, way: Way| {
            degrees[here as usize].add_neighbour(way.has_out());
            // A pair within the shard is listed once, for both of its ends.
            if other == shard.shard() {
                degrees[there as usize].add_neighbour(way.has_in());
            }
        });
    }
    degrees
}
