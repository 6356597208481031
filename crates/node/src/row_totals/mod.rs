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

mod ends;
mod fold;
mod sweep;

use phantom_bsp::{Greatest, Rounds};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{Job, Measure};
use phantom_protocol::Fault;

use self::fold::Failure;
use self::sweep::Sweep;
use crate::measures::Measurement;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

impl RowReader<'_> {
    /// Gives each of a job's measures a measurement for each of this node's shards, given the vertices of the job's graph in
    /// those. Every member must call it, from a driver. A failure's reason is empty if only another member knows it.
    pub async fn aggregate(
        &self,
        rounds: &mut Rounds<()>,
        job: &Job,
        measures: &[Measure],
        in_graph: &[Bitmap],
    ) -> Result<Vec<Vec<Measurement>>, Fault> {
        let mut measurements = Vec::new();
        for measures in measures.chunks(Measure::MOST_IN_A_SWEEP) {
            let swept = self.sweep(rounds, job, measures, in_graph).await?;
            let failed = |reason| vec![vec![Err(reason); self.routes.len()]; measures.len()];
            measurements.extend(swept.unwrap_or_else(failed));
        }
        Ok(measurements)
    }

    async fn sweep(
        &self,
        rounds: &mut Rounds<()>,
        job: &Job,
        measures: &[Measure],
        in_graph: &[Bitmap],
    ) -> Result<Result<Vec<Vec<Measurement>>, String>, Fault> {
        const CANNOT_START: u64 = u64::MAX;
        let prepared = Sweep::prepare(self, job, measures, in_graph).await?;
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
