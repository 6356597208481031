//! Aggregates a [`Measure`] over the stored rows of the edges, for every vertex.
//!
//! A block's rows are stored once, with its holder, and are [folded](fold) on the node that computes on that shard. So no
//! edge column crosses the network. The members of a pass go through their shards in step, and for each:
//!
//! 1. ask the other shard of each of its blocks about the block's distinct ends there, and get a record for each;
//! 2. read its rows a few chunks at a time, and fold them into totals for the vertices at both ends;
//! 3. send each of those ends its totals.

mod aggregation;
mod fold;

use std::sync::OnceLock;

use phantom_bsp::{Frame, Outbox, Rounds};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{Job, Measure};
use phantom_protocol::Fault;

use self::aggregation::Aggregation;
use self::fold::Failure;
use crate::measures::Measurement;
use crate::row_reader::RowReader;
use crate::shuffle::shuffle;

impl RowReader<'_> {
    /// Gives a measurement for each of this node's shards, given the vertices of the job's graph in each. Every member must
    /// call it, from a driver. A failure's reason is empty if only another member knows it.
    pub async fn aggregate(
        &self,
        rounds: &mut Rounds<()>,
        job: &Job,
        measure: &Measure,
        in_graph: Vec<Bitmap>,
    ) -> Result<Vec<Measurement>, Fault> {
        let peers = &self.graph.peers;
        let prepared = Aggregation::prepare(self, job, measure, in_graph).await?;
        let told = if prepared.is_err() { Vec::from_iter(0..peers.members.len()) } else { Vec::new() };
        let any_has_failed = OnceLock::new();
        let tell = |&rank: &usize, outbox: &Outbox| outbox.send(rank, &Frame::new(true));
        shuffle(rounds, &told, tell, |_| Ok(_ = any_has_failed.set(()))).await?;
        let aggregation = match (prepared, any_has_failed.get()) {
            (Ok(aggregation), None) => aggregation,
            (prepared, _) => return Ok(vec![Err(prepared.err().unwrap_or_default()); self.routes.len()]),
        };

        let mut counts = vec![0; peers.members.len()];
        peers.ranks.iter().for_each(|&rank| counts[rank as usize] += 1);
        let mut failure = None;
        for turn in 0..counts.into_iter().max().unwrap_or(0) {
            let route = self.routes.get(turn).filter(|_| failure.is_none());
            failure = failure.or(aggregation.take_turn(rounds, route).await?);
        }
        let reason = match failure {
            None => return Ok(aggregation.finish()),
            Some(Failure::Reason(reason)) => reason,
            Some(Failure::BadWeight([src, dst])) => {
                phantom_filter::Flaw::BadWeight.describe(self.id_at(src).await?, self.id_at(dst).await?)
            }
        };
        Ok(vec![Err(reason); self.routes.len()])
    }
}
