//! Finding each triangle once, and crediting its three corners.
//!
//! Vertices are ranked by degree (Chiba and Nishizeki, 1985), so none has many more *higher* neighbours than the square root of
//! the number of edges, and a hub has few. A triangle is found from its *middle* corner: that marks its higher neighbours, and
//! looks for them among the higher neighbours of each of its lower ones. Where those are on another node, the middle's list goes
//! there once, and is used as it arrives.
//!
//! [`ranked`] makes the lists, [`counting`] is a superstep's traffic, and [`marks`] its inner loop.

mod counting;
mod marks;
mod ranked;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_layout::Address;

use self::counting::Counting;
use self::ranked::Ranked;
use crate::adjacency::{Listing, Talk};
use crate::error::Result;
use crate::footprint::Cost;
use crate::graph::Graph;
use crate::merge::{Merge, Or, Sum};
use crate::meter::Charge;
use crate::state::Field;

pub use self::marks::Corners;

/// The lists from which [triangles are counted](Graph::count_triangles). They are made when they are first needed, and no
/// checkpoint holds them.
pub struct Wedges {
    degrees: Field<u32>,
    lists: Option<Ranked>,
    _charge: Charge,
}

/// An end of an edge takes an entry, and a message slot of either side a ghost: its name, its rank or its counts, and its place among the lists.
const COST: Cost = Cost {
    vertex_bits: 8 * 32,
    unsaved_bits: 8 * 32,
    edge_end_bytes: 4,
    slot_bits: 8 * 2 * 48,
    ..Cost::NOTHING
};

impl Graph {
    /// Sets memory aside for counting triangles, given the [degrees](Self::degrees) in both directions.
    pub fn wedges(&mut self, degrees: &Field<u32>) -> Wedges {
        Wedges { degrees: degrees.clone(), lists: None, _charge: self.meter.charge(COST) }
    }

    /// Runs a superstep that adds one of so many `shares` of the triangles to the `counts` of their corners. The shares are
    /// the same on any layout.
    pub async fn count_triangles(
        &mut self,
        wedges: &mut Wedges,
        share: u64,
        shares: u64,
        counts: &Field<Corners>,
    ) -> Result<()> {
        if self.engine.begin::<Or<u8>>().await?.is_some() {
            return Ok(());
        }
        let lists = match &mut wedges.lists {
            Some(lists) => &*lists,
            none => none.insert(self.rank_neighbours(&wedges.degrees).await?),
        };
        let Listing { names, ghosts, .. } = &lists.listing;
        let tally = self.engine.tally(Or(0u8));
        let context = self.engine.context.clone();
        let mut talk = Talk { channel: &mut self.engine.channel, workers: &context.workers };
        // Long stretches of a shard go together, since they read the same lists.
        let numbering = &context.layout.numbering;
        let stretch = |Address(address)| (address >> 32) / 4096 + u64::from(address as u32);
        let is_due =
            talk.map(names.len() / 64, |word| stretch(numbering.address(64 * word)) % shares == share);
        let totals = talk.map(names.len() + ghosts.len(), |_| [0, 0].map(AtomicU64::new));
        let counting = Counting::new(lists, is_due, &totals);
        let total = talk.channel.exchange(&counting, &[tally]).await?;

        let found = |place: usize| totals[place].each_ref().map(|count| Sum(count.load(Relaxed)));
        talk.send(
            names,
            ghosts.len(),
            |ghost, outbox| {
                let place = names.len() + ghost;
                if found(place) != Corners::NOTHING {
                    outbox.send(ghosts.name(names, place), found(place));
                }
            },
            |index, corners| counting.credit((index as u32, corners)),
            Vec::new(),
        )
        .await?;
        self.vertex_map(&self.vertices(), |v| counts.update(v, |count| count.merge(found(v.master))));
        let held = self.engine.containers.size() + lists.size() + size_of_val(&totals[..]);
        let report = &mut self.engine.channel.report;
        report.state_bytes = report.state_bytes.max(held as u64);
        self.engine.end(total[0]);
        Ok(())
    }
}
