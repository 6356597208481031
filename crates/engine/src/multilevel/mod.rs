//! A superstep that works on ever coarser versions of the job's graph, as Louvain's and Leiden's methods do.
//!
//! A [`Level`] is an undirected graph with whole weights. Its vertices are *blocks* of the job's vertices, and each block is on
//! the node of the vertex that leads it. A [`Multilevel`] program is given the [`first`] level, in which every vertex is a block, and
//! a [`Coarsening`]. With that its blocks [`choose`] among groups by the [`sums`] of their links, and it [`contract`]s a level to get the
//! next, which [merges their rows](merge_rows) and extends the [`lineage`]. A level that is small enough is [`gather`]ed on one node, which
//! does the rest without a barrier.
//!
//! No checkpoint holds a level. A program that takes every choice from weights and [keys](Level::key), and none from names, gives
//! the same answer on any layout.

mod choose;
mod coarsening;
mod contract;
mod first;
mod gather;
mod level;
mod lineage;
mod merge_rows;
mod numbering;
mod sums;

use std::sync::atomic::Ordering::Relaxed;

use phantom_layout::{Address, Census};

pub use self::choose::{Appeal, Chooser};
pub use self::coarsening::Coarsening;
use self::gather::{Share, concatenate};
pub use self::level::{Level, Links};
use crate::adjacency::{Name, Names, Talk, as_atomics};
use crate::error::Result;
use crate::footprint::{Cost, Needs};
use crate::graph::Graph;
use crate::merge::{Merge, Or, Sum};
use crate::meter::Charge;
use crate::state::Field;

/// What is done in a [multilevel](Graph::multilevel) superstep. Every node must make the same `async` calls.
pub trait Multilevel: Sync {
    /// What it tells the program. That of the first node counts.
    type Outcome: Merge;

    /// Contracts the first level as often as it likes, and then [finishes](Coarsening::finish) unless it is left with no level. `groups` has the name of a block
    /// for each of this node's blocks.
    ///
    /// It may hold 40 bytes for each block and 12 for each place, beside the latest level.
    fn run(
        &self,
        coarsening: &mut Coarsening,
        first: &Level,
        groups: Vec<Name>,
    ) -> impl Future<Output = Result<Self::Outcome>> + Send;
}

/// The memory of some [multilevel](Graph::multilevel) supersteps, and the first level, which the first of them to run makes.
pub struct Hierarchy {
    has_values: bool,
    first: Option<First>,
    _charge: Charge,
}

struct First {
    /// Those of the masters.
    names: Names,
    /// If that is so the first node has the whole level and does all the work, with no barrier. The others have none.
    is_gathered: bool,
    level: Option<Level>,
}

/// What it asks for beyond its needs, in order to gather levels of up to about 2e7 links.
const ROOM_TO_GATHER: Cost = Cost { node_bytes: 1 << 30, ..Cost::NOTHING };

/// The first level, two more that have merged next to nothing, and what a contraction holds between them. Ghosts that no message slot
/// accounts for are at a hub, and have the room that is set aside for a checkpoint of all this.
fn cost(has_values: bool) -> Cost {
    Cost {
        vertex_bits: 8 * BYTES_A_VERTEX,
        unsaved_bits: 8 * BYTES_A_VERTEX,
        slot_bits: 8 * 2 * 24,
        edge_end_bytes: if has_values { 40 } else { 32 },
        node_bytes: gather::BYTES,
        ..Cost::NOTHING
    }
}
const BYTES_A_VERTEX: u64 = 176;

/// What a node needs to work on a level of which it has so many blocks and links, and on its successors.
fn bytes_of_levels(has_weights: bool, blocks: u64, links: u64) -> u64 {
    blocks * BYTES_A_VERTEX + links * cost(has_weights).edge_end_bytes
}

impl Graph {
    /// Sets memory aside for the graph's [levels](Level). Two vertices are joined with a weight of 1 if any edge joins them.
    ///
    /// If the job `has_values`, only the edges that pass count. If those are sums of weights, two vertices are joined with a weight
    /// in proportion to that of their edges both ways.
    pub fn hierarchy(&mut self, has_values: bool) -> Hierarchy {
        self.meter.note(Needs { optional: ROOM_TO_GATHER, ..Needs::default() });
        Hierarchy { has_values, first: None, _charge: self.meter.charge(cost(has_values)) }
    }

    /// Runs a program on the levels, in one superstep.
    ///
    /// At first `leaders` names each vertex's group, by the address of one of the graph's vertices. Afterwards it names the
    /// leader of the last block that the vertex was in.
    pub async fn multilevel<P: Multilevel>(
        &mut self,
        hierarchy: &mut Hierarchy,
        program: &P,
        leaders: &Field<Address>,
    ) -> Result<P::Outcome> {
        if let Some(outcome) = self.engine.begin().await? {
            return Ok(outcome);
        }
        let first = match &mut hierarchy.first {
            Some(first) => &*first,
            none => none.insert(self.first_level(hierarchy.has_values).await?),
        };
        let names = &first.names;
        let vertices = self.vertices();
        let context = self.engine.context.clone();
        let mut groups = self.talk(&context).map(names.len(), |index| names.name(index));
        let shared = as_atomics(bytemuck::cast_slice_mut(&mut groups));
        let name = |address| names.name_at(&context.layout.numbering, address);
        self.vertex_map(&vertices, |v| shared[v.master].store(name(leaders.get(v)).0, Relaxed));

        let room_to_gather = gather::BYTES + self.spare_bytes();
        let mut coarsening = Coarsening {
            talk: self.talk(&context),
            lineage: Default::default(),
            before_gathering: None,
            room_to_gather,
            idle_sums: Default::default(),
        };
        if first.is_gathered {
            groups = concatenate(&mut coarsening.talk, names, 1, groups).await?;
            coarsening.note_gathering(names.clone());
        }
        let mut outcome = P::Outcome::NOTHING;
        if let Some(level) = &first.level {
            outcome = program.run(&mut coarsening, level, groups).await?.only_if(names.rank() == 0);
        }
        let Coarsening { mut talk, lineage, before_gathering, .. } = coarsening;
        let mut last = lineage.leaders(&mut talk).await?;
        let outcome = talk.merge(names, outcome).await?;
        if let Some((mut earlier, names)) = before_gathering {
            let mut own = talk.map(names.len(), |index| Address(names.name(index).0.into()));
            talk.read(&names.on_first_rank(), &mut own, |Address(name)| Name(name as u32), |it| last[it])
                .await?;
            earlier.end_with(names, &own);
            last = earlier.leaders(&mut talk).await?;
        }
        self.vertex_map(&vertices, |v| leaders.set(v, last[v.master]));

        let tally = self.engine.tally(Sum(0u32));
        let total = self.engine.channel.exchange(&crate::channel::Silence, &[tally]).await?;
        Ok(self.engine.end(total[0].with(outcome)))
    }

    /// A filter often leaves so few edges that one node has room for them all, even if no memory is spare.
    async fn first_level(&mut self, has_values: bool) -> Result<First> {
        let level = if has_values { self.weighted_level().await? } else { self.plain_level().await? };
        let names = level.names.clone();
        let Census { vertices, edge_ends, .. } = self.budget.census;
        let room = bytes_of_levels(has_values, vertices, edge_ends) + gather::BYTES + self.spare_bytes();
        let fits = bytes_of_levels(has_values, names.total() as u64, level.links) <= room;
        let context = self.engine.context.clone();
        let talk = &mut self.talk(&context);
        let wants_it = names.rank() == 0 && fits && gather::is_worthwhile(&names, level.links);
        if talk.merge(&names, Or(u8::from(wants_it))).await? == Or(0) {
            return Ok(First { names, is_gathered: false, level: Some(level) });
        }
        let mut share = Share::default();
        for (index, &head) in level.heads.iter().enumerate() {
            share.add(head, level.links(index), |place| level.name(place as usize));
        }
        drop(level);
        Ok(First { level: share.join(talk, &names).await?, names, is_gathered: true })
    }

    fn talk<'a>(&'a mut self, context: &'a crate::vertex::Context) -> Talk<'a> {
        Talk { channel: &mut self.engine.channel, workers: &context.workers }
    }
}
