//! Union-find over what searches have left of their graphs, for many jobs with the same barriers.
//!
//! Each node first joins its own vertices into *pieces* ([`local`]). Pieces that a message slot connects ([`cut`]) are
//! then joined by a union-find whose pointers cross nodes ([`links`]). All are specific to a layout, so no checkpoint could
//! hold them. On several nodes this takes about log n supersteps, which the history records as one entry.

mod cut;
mod links;
mod local;
mod piece;
mod stages;

use bytemuck::{Pod, Zeroable};

use self::cut::Cut;
use self::local::Pieces;
use crate::error::Result;
use crate::footprint::{Cost, Needs};
use crate::graph::{Graph, Key, Output};
use crate::merge::{Max, Merge, Or};
use crate::search::Searched;
use crate::shard::Shard;

/// The share of a node's vertices and edges that is all of them.
const WHOLE: u32 = 1 << 16;

/// What forests of that share take in all, with their links.
const FORESTS: Cost = Cost { vertex_bits: 8 * 20, owned_slot_bits: 8 * 16, ..Cost::NOTHING };

/// What their errands may take. The first forest's share for each vertex is the room of the output, which is made later.
const ERRANDS: Cost = Cost { vertex_bits: 8 * 12, owned_slot_bits: 8 * 2, ..Cost::NOTHING };

/// So many take less than the buffers of one thread.
const FEWEST_ERRANDS: u64 = 4096;

/// Memory for one more whole graph is asked for with so many searches. Most leave a small part of theirs.
const SEARCHES_A_WHOLE: usize = 4;

/// What a replay must know of a joining.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Joined {
    /// A bit for each search that took part.
    taken: u64,
    further_supersteps: u64,
}

/// Every node has the same.
impl Merge for Joined {
    const NOTHING: Self = Self { taken: 0, further_supersteps: 0 };

    fn merge(self, other: Self) -> Self {
        if self == Self::NOTHING { other } else { self }
    }
}

impl Graph {
    /// The memory that [`name_components`](Self::name_components) takes, beside that of so many searches.
    pub fn naming_needs(searches: usize) -> Needs {
        // Each forest also has two bits for each master, and a count for each 64.
        Needs {
            state: Cost { vertex_bits: 0, ..FORESTS + ERRANDS },
            optional: (FORESTS + ERRANDS) * (searches / SEARCHES_A_WHOLE),
            scratch_bytes: (FORESTS.vertex_bits as usize + 3 * searches).div_ceil(8),
            row_bytes: size_of::<Key>(),
            ..Needs::default()
        }
    }

    /// Finds the connected components of some jobs' graphs, given a search of each that went both ways from one vertex.
    /// An output has the smallest key in each vertex's component.
    ///
    /// It takes as many of the searches as its memory allows, and at least one.
    pub async fn name_components(&mut self, searches: &mut Vec<Searched>) -> Result<Vec<(usize, Output)>> {
        let mut forests = Vec::new();
        let Joined { mut taken, .. } = match self.engine.begin::<Joined>().await? {
            Some(recalled) => {
                self.engine.channel.report.supersteps += recalled.further_supersteps;
                recalled
            }
            None => self.join(searches, &mut forests).await?,
        };
        let taken = searches.extract_if(.., |_| {
            let is_taken = taken & 1 == 1;
            taken >>= 1;
            is_taken
        });
        let mut forests = forests.into_iter();
        let output = |Searched { job, .. }| {
            // A replay has no forest, and asks for no row.
            let forest = forests.next();
            let graph = self.vertices_of(job);
            let names = |shard: Shard, len| match &forest {
                Some(forest) => forest.names(shard.words(&graph.bits), len),
                None => Vec::new(),
            };
            (job, self.output_by_shard(&graph, names))
        };
        Ok(taken.map(output).collect())
    }

    /// Makes the forests of some of the searches.
    async fn join(&mut self, searches: &[Searched], forests: &mut Vec<Pieces>) -> Result<Joined> {
        let context = self.engine.context.clone();
        let is_kept = |&number: &usize| self.narrowing().keeps(searches[number].job);
        let mut numbers = Vec::from_iter((0..searches.len()).filter(is_kept));
        if numbers.is_empty() {
            // The barriers that close the jobs which were left out must still be taken.
            numbers.push(0);
        }
        let graphs: Vec<_> = numbers.iter().map(|&number| self.vertices_of(searches[number].job)).collect();
        let left = context.workers.map(numbers.iter().zip(&graphs), |(&number, graph)| {
            let searched = &searches[number];
            let left = local::left_over(&context, &graph.bits, searched);
            let share = local::share_of_node(&context.layout, &left);
            (left, Max((share * f64::from(WHOLE)) as u32))
        });
        let tallies: Vec<_> = left.iter().map(|&(_, share)| self.engine.tally(share)).collect();
        let shares = self.engine.channel.reduce(&tallies).await?;

        let bytes_of = |cost: Cost| cost.on(&self.budget.census, self.engine.copies);
        let spare = self.spare_bytes() / bytes_of(FORESTS + ERRANDS).max(1);
        let most_errands =
            (bytes_of(ERRANDS) / links::ERRAND_BYTES).saturating_mul(1 + spare).max(FEWEST_ERRANDS) as usize;
        let mut room = u64::from(WHOLE).saturating_mul(1 + spare);
        let mut taken = 0;
        let mut lanes = Vec::new();
        for (number, ((left, _), share)) in numbers.into_iter().zip(left.into_iter().zip(&shares)) {
            let Max(share) = share.value;
            if let Some(rest) = room.checked_sub(share.min(WHOLE).into()) {
                room = rest;
                taken |= 1 << number;
                lanes.push((left, &searches[number]));
            }
        }

        let searches: Vec<&Searched> = lanes.iter().map(|&(_, searched)| searched).collect();
        *forests = context.workers.map(lanes, |(left, searched)| Pieces::new(&context, left, searched));
        local::join_all(&context, &self.engine.plan, forests);
        let channel = &mut self.engine.channel;
        let supersteps_before = channel.report.supersteps;
        if context.layout.numbering.nodes() == 1 {
            local::name_all(&context, forests, &searches);
        } else {
            let cut = Cut::new(&context.layout, &self.engine.plan, forests);
            channel.exchange(&cut, &[Or(0u8)]).await?;
            channel.end_superstep();
            local::name_all(&context, forests, &searches);
            links::join(&context, channel, forests, cut.into_links(), most_errands).await?;
        }
        let further_supersteps = channel.report.supersteps - supersteps_before;
        Ok(self.engine.end(shares[0].with(Joined { taken, further_supersteps })))
    }
}
