//! The part of a pass that only one operation may use at a time, and how every superstep begins and ends.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use phantom_bsp::Driver;
use phantom_format::columns::Bitmap;
use phantom_format::pass::Copies;
use phantom_transport::{Broken, Merge as MergeBytes};

use crate::bits::Bits;
use crate::channel::Channel;
use crate::checkpoint::{Checkpoints, Containers};
use crate::confinement::Confinement;
use crate::merge::Merge;
use crate::numbers::Accuracy;
use crate::plan::Plan;
use crate::scatter::Stripes;
use crate::shard::Shard;
use crate::vertex::Context;

/// It lies behind the pass's lock, so `&mut Engine` is the right to lend vertices and to use the network.
pub(crate) struct Engine {
    pub context: Arc<Context>,
    pub containers: Arc<Containers>,
    pub copies: Copies,
    pub channel: Channel,
    pub checkpoints: Checkpoints,
    pub plan: Plan,
    pub stripes: Stripes,
    pub confinement: Confinement,
    /// How many mailbox stores the pass has made.
    pub stores_made: u64,
    /// The size of its layout, if that is a compact copy that the pass made.
    copy_bytes: u64,
}

/// What the barrier of a superstep merges.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Tally {
    /// The lanes in which any vertex sent.
    pub lanes: u64,
    /// The size of a sparse push's frontier. It saturates.
    pub frontier: u32,
    /// The urgency of a sparse push's most urgent message.
    pub urgency: u16,
    /// The flags of [`Accuracy`].
    pub accuracy: u8,
    /// 1 if some node does not want a checkpoint yet.
    pub is_unready: u8,
}

impl Merge for Tally {
    const NOTHING: Self = Self { lanes: 0, frontier: 0, urgency: 0, accuracy: 0, is_unready: 0 };

    fn merge(self, other: Self) -> Self {
        Self {
            lanes: self.lanes | other.lanes,
            frontier: self.frontier.saturating_add(other.frontier),
            urgency: self.urgency.max(other.urgency),
            accuracy: self.accuracy | other.accuracy,
            is_unready: self.is_unready | other.is_unready,
        }
    }
}

impl Engine {
    pub fn new(context: Context, driver: Option<Driver>, checkpoints: Checkpoints, copies: Copies) -> Self {
        Self::with_containers(context, Channel::new(driver), checkpoints, copies, Arc::default())
    }

    /// An engine for another context of the same pass. It can do nothing until it has been [given](Self::trade_pass) the
    /// pass.
    pub fn beside(&self, context: Context) -> Self {
        let checkpoints = Checkpoints::rehearsal();
        Self::with_containers(context, Channel::new(None), checkpoints, self.copies, self.containers.clone())
    }

    /// Tells it that its layout is a compact copy of so many bytes, in which every message slot leads to a vertex.
    pub fn on_copy(mut self, bytes: u64) -> Self {
        self.copy_bytes = bytes;
        self.confinement.subgraphs.push((0, Arc::downgrade(&self.context.vertices)));
        self
    }

    /// Swaps the pass's connection and checkpoints with those of an engine [`beside`](Self::beside) this one.
    pub fn trade_pass(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.channel, &mut other.channel);
        std::mem::swap(&mut self.checkpoints, &mut other.checkpoints);
    }

    fn with_containers(
        context: Context,
        channel: Channel,
        checkpoints: Checkpoints,
        copies: Copies,
        containers: Arc<Containers>,
    ) -> Self {
        let threads = context.workers.threads();
        containers.track::<Accuracy>(context.accuracy.clone());
        Self {
            plan: Plan::new(&context.layout, threads),
            context: Arc::new(context),
            containers,
            copies,
            channel,
            checkpoints,
            stripes: Stripes::new(threads),
            confinement: Confinement::default(),
            stores_made: 0,
            copy_bytes: 0,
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
        // SAFETY: `&mut self` shows that the pass's lock is held.
        unsafe { Shard::map(&self.context, work) }
    }

    pub fn is_replaying(&self) -> bool {
        self.checkpoints.is_replaying()
    }

    /// Merges `values` across the cluster, or recalls the result. `nothing` is as many values that change nothing.
    pub async fn reduce(
        &mut self,
        values: Vec<u8>,
        nothing: &[u8],
        merge: MergeBytes,
    ) -> Result<Vec<u8>, Broken> {
        if let Some(total) = self.checkpoints.recall(nothing) {
            return Ok(total.to_vec());
        }
        let total = self.channel.reduce_bytes(values, merge).await?;
        self.checkpoints.record(&total);
        Ok(total)
    }

    /// Begins a superstep, before which the pass may save or resume. Gives its old result if it is only replayed.
    pub async fn begin(&mut self) -> Option<Tally> {
        let report = &mut self.channel.report;
        let has_saved = self.checkpoints.boundary(report.supersteps, &self.context, &self.containers).await;
        report.checkpoints += u64::from(has_saved);
        let recalled = self.checkpoints.recall(bytemuck::bytes_of(&Tally::NOTHING))?;
        report.supersteps += 1;
        Some(bytemuck::pod_read_unaligned(recalled))
    }

    /// What this node adds to the tally of any superstep.
    pub fn tally(&mut self) -> Tally {
        let is_ready = self.checkpoints.is_ready(self.channel.report.state_bytes);
        Tally { accuracy: self.context.accuracy.flags(), is_unready: u8::from(!is_ready), ..Tally::NOTHING }
    }

    /// Ends a superstep that was not replayed.
    pub fn end(&mut self, total: Tally) -> Tally {
        self.checkpoints.agreed = total.is_unready == 0;
        self.channel.end_superstep();
        let report = &mut self.channel.report;
        // Measuring visits every container, which would take longer than the supersteps of a deep search.
        if report.supersteps < 64 || report.supersteps.is_multiple_of(64) {
            let state_bytes = self.containers.size() + self.confinement.size();
            report.state_bytes = report.state_bytes.max(state_bytes as u64 + self.copy_bytes);
        }
        self.checkpoints.report_progress(report.supersteps);
        let result = Tally { is_unready: 0, ..total };
        self.checkpoints.record(bytemuck::bytes_of(&result));
        result
    }
}
