//! Aggregates some [`Measure`]s over the stored rows of the edges, for every vertex, in one *sweep* of those rows.
//!
//! A block's rows are stored once, with its holder, and are [folded](fold) on the node that computes on that shard. So no
//! edge column crosses the network. A node takes the blocks' other shards in *turns*, as many at a time as fit. In each it:
//!
//! 1. asks the shards that are on peers for a record of each of its [far ends](ends) there;
//! 2. reads the rows a few chunks at a time, and folds them into totals for the vertices at both ends;
//! 3. sends each of the far ends its totals.
//!
//! So a vertex's record and its totals travel once for each node that has rows of it.
//!
//! If all members have timelines, they go [`by_vertex`] instead.

mod by_vertex;
mod ends;
mod fold;
mod sweep;

use phantom_bsp::{Greatest, Rounds};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{Job, Measure};
use phantom_protocol::Fault;

pub use self::ends::FarEnds;
use self::fold::Failure;
use self::sweep::Sweep;
use crate::measures::Measurement;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

/// What one job wants aggregated.
#[derive(Clone, Copy)]
pub struct Asked<'a> {
    pub job: &'a Job,
    pub measures: &'a [Measure],
    /// For each of this node's shards, the vertices of the job's graph.
    pub in_graph: &'a [Bitmap],
    /// Those of them that are its sources, if it has any.
    pub sources: Option<&'a [Bitmap]>,
}

impl Asked<'_> {
    /// The vertices that have a row in the output. Only their totals matter, and only their rows can fail the job.
    fn rows(&self) -> &[Bitmap] {
        self.sources.unwrap_or(self.in_graph)
    }
}

impl RowReader<'_> {
    /// Gives each of a job's measures a measurement for each of this node's shards.
    /// Every member must call it, from a driver. A failure's reason is empty if only another member knows it.
    pub async fn aggregate(
        &self,
        rounds: &mut Rounds<()>,
        asked: Asked<'_>,
    ) -> Result<Vec<Vec<Measurement>>, Fault> {
        let mut measurements = Vec::new();
        for measures in asked.measures.chunks(Measure::MOST_IN_A_SWEEP) {
            let asked = &Asked { measures, ..asked };
            let swept = match by_vertex::aggregate(self, rounds, asked).await? {
                Some(measurements) => Ok(measurements),
                None => self.sweep(rounds, asked).await?,
            };
            let failed = |reason| vec![vec![Err(reason); self.routes.len()]; measures.len()];
            measurements.extend(swept.unwrap_or_else(failed));
        }
        Ok(measurements)
    }

    async fn sweep(
        &self,
        rounds: &mut Rounds<()>,
        asked: &Asked<'_>,
    ) -> Result<Result<Vec<Vec<Measurement>>, String>, Fault> {
        const CANNOT_START: u64 = u64::MAX;
        let prepared = Sweep::prepare(self, asked).await?;
        let own_turns = prepared.as_ref().map(Sweep::turns).unwrap_or_default();
        let count = if prepared.is_ok() { own_turns.len() as u64 } else { CANNOT_START };
        let Greatest(turns) = rounds.reduce(Greatest(count)).await.map_err(fault_of)?;
        let sweep = match prepared {
            Ok(sweep) if turns != CANNOT_START => sweep,
            prepared => return Ok(Err(prepared.err().unwrap_or_default())),
        };

        let mut failure = None;
        for turn in 0..turns as usize {
            let shards = own_turns.get(turn).filter(|_| failure.is_none());
            failure = failure.or(sweep.take_turn(rounds, shards.map_or(&[], Vec::as_slice)).await?);
        }
        Ok(match failure {
            None => Ok(sweep.finish()),
            Some(Failure::Reason(reason)) => Err(reason),
            Some(Failure::BadWeight([src, dst])) => {
                Err(phantom_filter::Flaw::BadWeight.describe(self.id_at(src).await?, self.id_at(dst).await?))
            }
        })
    }
}
