//! What a job reads from its vertices' columns, and the supersteps that bring that together by edge or by group.

use std::sync::Arc;

use phantom_format::jobs::{End, Measured, Numbers};
use phantom_layout::Address;

use super::handle::Graph;
use super::members::Members;
use crate::addressed::Location;
use crate::direction::{Direction, EVERY_EDGE};
use crate::error::Result;
use crate::footprint::{Cost, Needs};
use crate::gather::{EdgeRuns, gather};
use crate::grouping;
use crate::merge::Merge;
use crate::state::{Field, Vertices};
use crate::vertex::Vertex;

/// The records of one of a job's measures, for each of the node's shards.
#[derive(Clone, Default)]
pub struct Readings(pub Arc<[Arc<Measured>]>);

impl Readings {
    /// The type of the measure's values. A node that has no shard has no value, and any type will do there.
    pub fn numbers(&self) -> Numbers {
        self.0.first().map(|shard| shard.numbers).unwrap_or_default()
    }

    /// A vertex's record, in a measure of vertices.
    #[inline]
    pub fn of(&self, v: Vertex) -> &[u64] {
        let (shard, index) = v.context.layout.numbering.split(v.master);
        self.0[shard].record(End::Own, index)
    }

    /// The same for each index of one shard, which is several times as quick.
    #[inline]
    pub fn in_shard<'a>(&'a self, members: Members) -> impl Fn(u32) -> &'a [u64] + Copy + use<'a> {
        let measured = &*self.0[members.shard()];
        move |index| measured.record(End::Own, index as usize)
    }
}

/// What [`gather`](Graph::gather) counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Over {
    /// Each edge, so that in both directions a neighbour may count twice.
    #[default]
    Rows,
    /// Each neighbour.
    Neighbours,
}

impl Needs {
    /// What [`gather`](Graph::gather) takes, its result included, if the records of a vertex have so many words.
    pub fn of_gathering<M: Merge>(words: usize) -> Self {
        let reply = Cost { proxy_bits: 8 * (size_of::<M>() + size_of::<u32>()) as u64, ..Cost::NOTHING };
        Self {
            state: Cost::bytes(size_of::<M>()) + reply,
            scratch_bytes: words * size_of::<u64>(),
            ..Self::default()
        }
    }

    /// What [`group`](Graph::group) takes, its result included, and then [sending](Graph::send_to) an `M` to each leader.
    pub fn of_grouping<M: Merge>() -> Self {
        let scratch_bytes = grouping::SCRATCH_BYTES.max(2 * size_of::<(Location, M)>());
        Self { state: Cost::bytes(size_of::<Address>()), scratch_bytes, ..Self::default() }
    }
}

impl Graph {
    /// What the job's measure with this number comes to.
    pub fn readings(&self, measure: usize) -> Readings {
        // A rehearsal has none.
        self.jobs[self.job].readings.get(measure).cloned().unwrap_or_default()
    }

    /// Whether the job's measures have been aggregated over the stored rows, so that its readings are its answer.
    pub fn reads_stored_rows(&self) -> bool {
        self.jobs[self.job].reads_stored_rows
    }

    /// Whether the load has merged or dropped some rows of its input, so that nothing can count those.
    pub fn lacks_rows(&self) -> bool {
        self.jobs[self.job].lacks_rows
    }

    /// Runs a superstep that gives each vertex the merged values of its edges in a direction. `fold` is shown some runs of
    /// edges with the records of their ends, and appends the value of each run. It runs wherever those edges are.
    pub async fn gather<M: Merge>(
        &mut self,
        direction: Direction,
        over: Over,
        readings: &Readings,
        fold: impl Fn(EdgeRuns, &mut Vec<M>) + Sync,
    ) -> Result<Field<M>> {
        let vertices = self.vertices();
        let merged = self.field();
        self.vertex_map(&vertices, |v| merged.set(v, M::NOTHING));
        let flows =
            if (direction, over) == (Direction::Both, Over::Rows) { EVERY_EDGE } else { direction.flows() };
        gather(&mut self.engine, &vertices.bits, flows, &readings.0, &fold, &merged).await?;
        Ok(merged)
    }

    /// Runs a superstep that gives each member of a set the address of its *leader*: the smallest id among the members that
    /// have the same key.
    pub async fn group(
        &mut self,
        set: &Vertices,
        key: impl Fn(Vertex) -> [u64; 2] + Sync,
    ) -> Result<Field<Address>> {
        let leaders = self.field();
        self.note_scratch(grouping::SCRATCH_BYTES);
        grouping::group(&mut self.engine, &set.bits, key, &leaders).await?;
        Ok(leaders)
    }
}
