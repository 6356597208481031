//! What a checkpoint holds of a walk: the share of each vertex in each lane that has it.
//!
//! It is the same for rows and for compact copies, so a walk may resume in either. Each shard says whose lanes it has, and a walk
//! may restore only some of them. The first of a node's shards saves the node's dangling amounts, so that they add up to the same
//! on any layout.

use std::sync::Arc;

use parking_lot::Mutex;

use super::MOST_LANES;
use crate::bits::{Bits, ones};
use crate::graph::Graph;
use crate::shard::{Shard, take};

/// All of that but the shares.
pub(super) struct Saved {
    /// The job of each lane, and its vertices.
    jobs: Vec<u8>,
    pub subgraphs: Vec<Arc<Bits>>,
    /// For each lane, the amount on those masters here that have no out-edge.
    pub dangling: Mutex<[f64; MOST_LANES]>,
}

impl Saved {
    pub fn new(graph: &Graph, jobs: &[usize]) -> Self {
        Self {
            jobs: jobs.iter().map(|&job| job as u8).collect(),
            subgraphs: jobs.iter().map(|&job| graph.vertices_of(job).bits).collect(),
            dangling: Mutex::default(),
        }
    }

    /// For each 64 masters and each lane, it writes how many of them the lane has, and their shares. `share` is given a master and a lane.
    pub fn save<const WORDS: usize>(
        &self,
        shard: Shard,
        out: &mut Vec<u8>,
        share: impl Fn(usize, usize) -> [u32; WORDS],
    ) {
        out.push(self.jobs.len() as u8);
        out.extend(&self.jobs);
        let dangling = if shard.position == 0 { *self.dangling.lock() } else { [0.0; _] };
        out.extend_from_slice(bytemuck::bytes_of(&dangling));
        for first in shard.masters().flat_map(|masters| masters.step_by(64)) {
            for (lane, subgraph) in self.subgraphs.iter().enumerate() {
                out.push(subgraph.word(first).count_ones() as u8);
                for master in ones(first, subgraph.word(first)) {
                    out.extend_from_slice(bytemuck::cast_slice(&share(master, lane)));
                }
            }
        }
    }

    /// The inverse of [`save`](Self::save).
    pub fn restore<const WORDS: usize>(
        &self,
        shard: Shard,
        bytes: &mut &[u8],
        set_share: impl Fn(usize, usize, [u32; WORDS]),
    ) -> Option<()> {
        let count = take::<u8>(bytes).map(usize::from).filter(|&count| count <= MOST_LANES)?;
        let lane_of = |job: &u8| self.jobs.iter().position(|other| other == job);
        let lanes = Vec::from_iter(bytes.split_off(..count)?.iter().map(lane_of));
        (lanes.iter().flatten().count() == self.jobs.len()).then_some(())?;
        let dangling: [f64; MOST_LANES] = take(bytes)?;
        for (lane, dangling) in lanes.iter().zip(dangling) {
            lane.inspect(|&lane| self.dangling.lock()[lane] += dangling);
        }
        for first in shard.masters().flat_map(|masters| masters.step_by(64)) {
            for lane in &lanes {
                let count = take::<u8>(bytes)?;
                let shares = bytes.split_off(..usize::from(count) * size_of::<[u32; WORDS]>())?;
                let Some(lane) = *lane else { continue };
                let masters = self.subgraphs[lane].word(first);
                (masters.count_ones() == u32::from(count)).then_some(())?;
                for (master, share) in ones(first, masters).zip(shares.as_chunks().0.as_chunks::<WORDS>().0) {
                    set_share(master, lane, share.map(u32::from_ne_bytes));
                }
            }
        }
        Some(())
    }
}
