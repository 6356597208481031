//! What one node holds for a pass, and how every superstep begins and ends.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use phantom_bsp::Driver;
use phantom_format::columns::Bitmap;
use phantom_format::pass::Copies;

use crate::bits::Bits;
use crate::channel::Channel;
use crate::checkpoint::{Checkpoints, Containers, Reluctance};
use crate::confinement::Confinement;
use crate::error::Result;
use crate::merge::Merge;
use crate::plan::Plan;
use crate::scatter::Stripes;
use crate::shard::Shard;
use crate::vertex::Context;

/// A pass has one, so `&mut Engine` is the right to lend its vertices and to use the network.
///
/// A superstep calls [`begin`](Self::begin), exchanges its traffic with a [`tally`](Self::tally) at the barrier, does
/// what is left to do on this node, and calls [`end`](Self::end).
pub(crate) struct Engine {
    pub context: Arc<Context>,
    pub containers: Containers,
    pub copies: Copies,
    pub channel: Channel,
    pub checkpoints: Checkpoints,
    pub plan: Arc<Plan>,
    pub stripes: Stripes,
    pub confinement: Confinement,
    /// A bit for each job that has been answered or withdrawn. It is the same on every node.
    pub closed_jobs: u64,
}

/// What the barrier of a superstep merges: the superstep's own value, and what every pass must agree on.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Tally<M> {
    pub value: M,
    /// A bit for each job that some node has been told to drop.
    withdrawn: u64,
    /// To make a checkpoint.
    reluctance: Reluctance,
}

impl<M: Merge> Tally<M> {
    /// The same tally with another value, for a superstep whose history should hold less than its barrier merged.
    pub fn with<N: Merge>(self, value: N) -> Tally<N> {
        Tally { value, withdrawn: self.withdrawn, reluctance: self.reluctance }
    }
}

impl<M: Merge> Merge for Tally<M> {
    const NOTHING: Self = Self { value: M::NOTHING, withdrawn: 0, reluctance: Reluctance::NONE };

    fn merge(self, other: Self) -> Self {
        Self {
            value: M::merge(self.value, other.value),
            withdrawn: self.withdrawn | other.withdrawn,
            reluctance: self.reluctance.max(other.reluctance),
        }
    }
}

impl Engine {
    pub fn new(context: Context, driver: Option<Driver>, checkpoints: Checkpoints, copies: Copies) -> Self {
        let threads = context.workers.threads();
        Self {
            plan: Arc::new(Plan::new(&context.layout, threads)),
            context: Arc::new(context),
            containers: Containers::default(),
            copies,
            channel: Channel::new(driver),
            checkpoints,
            stripes: Stripes::new(threads),
            confinement: Confinement::default(),
            closed_jobs: 0,
        }
    }

    /// Gathers one bitmap for each shard into a set of masters.
    pub fn select(&mut self, chosen: &[Bitmap]) -> Arc<Bits> {
        let set = Bits::new(self.context.masters());
        self.for_each_shard(|shard| {
            shard.insert(&set, chosen[shard.position].words()).expect("a bitmap has a bit for each vertex");
        });
        Arc::new(set)
    }

    /// Runs `work` on each of the node's shards, in parallel.
    pub fn for_each_shard<R: Send>(&mut self, work: impl Fn(Shard) -> R + Sync) -> Vec<R> {
        // SAFETY: `&mut self` shows that no vertex of the pass is lent.
        unsafe { Shard::map(&self.context, 0..self.context.layout.numbering.sizes().len(), work) }
    }

    /// Whether work on vertices and barriers are being skipped, on the way to a checkpoint.
    pub fn is_replaying(&self) -> bool {
        self.checkpoints.is_replaying()
    }

    /// Merges values across the cluster, item by item, or recalls the result. It is a barrier, but no superstep.
    pub async fn reduce<M: Merge>(&mut self, values: &[M]) -> Result<Vec<M>> {
        if let Some(total) = self.checkpoints.recall(&vec![M::NOTHING; values.len()]).await? {
            return Ok(total);
        }
        let total = self.channel.reduce(values).await?;
        self.checkpoints.record(&total);
        Ok(total)
    }

    /// Begins a superstep, before which the pass may save or resume. Gives its old value if it is only replayed.
    pub async fn begin<M: Merge>(&mut self) -> Result<Option<M>> {
        let report = &mut self.channel.report;
        let boundary =
            self.checkpoints.boundary(report.supersteps, self.closed_jobs, &self.context, &self.containers);
        let has_saved = boundary.await?;
        report.checkpoints += u64::from(has_saved);
        let Some(recalled) = self.checkpoints.recall(&[Tally::<M>::NOTHING]).await? else { return Ok(None) };
        report.supersteps += 1;
        self.closed_jobs |= recalled[0].withdrawn;
        Ok(Some(recalled[0].value))
    }

    /// What its containers take at present.
    pub fn state_bytes(&self) -> u64 {
        (self.containers.size() + self.confinement.size()) as u64
    }

    /// What this node brings to the barrier of a superstep.
    pub fn tally<M: Merge>(&mut self, value: M) -> Tally<M> {
        let reluctance = self.checkpoints.reluctance(self.channel.report.state_bytes);
        Tally { value, withdrawn: self.checkpoints.withdrawn(), reluctance }
    }

    /// Whether a superstep's barrier has withdrawn a job that is open.
    pub fn closes_jobs<M: Merge>(&self, total: &Tally<M>) -> bool {
        total.withdrawn & !self.closed_jobs != 0
    }

    /// Ends a superstep that was not replayed, and gives its merged value.
    pub fn end<M: Merge>(&mut self, total: Tally<M>) -> M {
        self.checkpoints.agreed = total.reluctance;
        self.closed_jobs |= total.withdrawn;
        self.channel.end_superstep();
        let report = &self.channel.report;
        // Measuring visits every container, which would take longer than the supersteps of a deep search.
        if report.supersteps < 64 || report.supersteps.is_multiple_of(64) {
            self.channel.report.state_bytes = report.state_bytes.max(self.state_bytes());
        }
        self.checkpoints.report_progress(self.channel.report.supersteps);
        self.checkpoints.record(&[Tally { reluctance: Reluctance::NONE, ..total }]);
        total.value
    }
}
