//! Keeps the [`Timelines`] of the shards that questions about a few vertices have been asked of.
//!
//! They are built when first needed, in memory that nobody has been promised, and go with the rest of the cache when work needs that.
//! Nothing depends on them: whoever gets none reads the stored rows instead. `blocks` fetches the rows from their holders, the
//! `members` of a pass agree on whether all have timelines, and `sieve` tests a filter on some rows of one.

pub mod blocks;
pub mod builds;
mod members;
mod sieve;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use phantom_format::columns::Kind;
use phantom_format::graph::{Piece, ShardId, Topology};
use phantom_layout::Timelines;
use phantom_protocol::{Directory, Fault, Snapshot};
use phantom_runtime::memory::{Precedence, is_likely_to_spare};
use tokio::time::Instant;
use tracing::info;

pub use self::blocks::serve;
pub use self::sieve::Sieve;
use crate::cache::Key;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::memory::affordable_workers;

/// While a shard's timelines are built, each end of a row takes about so many bytes more.
const BUILDING_BYTES: u64 = 56;

/// The rows of small shards are fetched together, up to so many ends, since one chunk has rows of several.
const FETCHED_TOGETHER: u64 = 1 << 24;

/// A shard's timelines are not built again for so many times as long as that took. So a node that cannot keep them loses little by trying.
const REST: u32 = 20;

/// Some shards of a snapshot whose timelines are wanted.
pub struct Shards {
    pub node: Arc<Context>,
    pub snapshot: Arc<Snapshot>,
    pub numbers: Vec<u32>,
    /// Counts the bytes that come from other nodes.
    pub fetched: Arc<AtomicU64>,
}

/// A shard's timelines, if this node has them.
pub fn kept(node: &Context, snapshot: &Snapshot, shard: u32) -> Option<Arc<Timelines>> {
    node.cache.get(snapshot.id, Key::Timelines(shard))
}

impl Shards {
    /// The timelines of each, if this node has all of them.
    pub fn kept(&self) -> Option<Vec<Arc<Timelines>>> {
        self.numbers.iter().map(|&shard| kept(&self.node, &self.snapshot, shard)).collect()
    }

    /// Whether some lack their timelines, and it is not too soon to try again.
    pub fn are_due(&self) -> bool {
        let mut not_before = self.node.timeline_builds.not_before.lock();
        not_before.retain(|_, time| Instant::now() < *time);
        let missing = self.missing();
        !missing.is_empty()
            && missing.iter().all(|&shard| !not_before.contains_key(&(self.snapshot.id, shard)))
    }

    fn missing(&self) -> Vec<u32> {
        self.numbers
            .iter()
            .copied()
            .filter(|&shard| kept(&self.node, &self.snapshot, shard).is_none())
            .collect()
    }

    /// Builds what is missing if there is room, after any other build. The `directory` has a route to the rows of every shard. The build
    /// goes on if the future is dropped.
    pub async fn build(self, directory: Directory) {
        let turn = self.node.timeline_builds.turn.clone().lock_owned().await;
        let _ = tokio::spawn(self.build_in_turn(directory, turn)).await;
    }

    /// The same for a caller that does not wait. It does nothing beside another build.
    pub fn start_building(self, directory: Directory) {
        if let Ok(turn) = self.node.timeline_builds.turn.clone().try_lock_owned() {
            tokio::spawn(self.build_in_turn(directory, turn));
        }
    }

    async fn build_in_turn(self, directory: Directory, _turn: tokio::sync::OwnedMutexGuard<()>) {
        if !self.are_due() {
            return;
        }
        let (node, snapshot, missing) = (self.node.clone(), self.snapshot.id, self.missing());
        let began = Instant::now();
        let build = async move { self.build_missing(&directory).await };
        let outcome = node.workers.drive_in_spare_memory(Precedence::ForClient, build).await;
        let seconds = began.elapsed().as_secs_f64();
        match outcome.unwrap_or_else(|error| Err(Fault::OutOfMemory(error.to_string()))) {
            Ok(Some(bytes)) => {
                info!(%snapshot, shards = missing.len(), bytes, seconds, "timelines are built")
            }
            Ok(None) => {}
            Err(fault) => info!(%snapshot, %fault, seconds, "timelines could not be built"),
        }
        let not_before = Instant::now() + REST * began.elapsed();
        node.timeline_builds.not_before.lock().extend(missing.iter().map(|&it| ((snapshot, it), not_before)));
    }

    /// Says how many bytes it has added, unless there is no room for all.
    async fn build_missing(&self, directory: &Directory) -> Result<Option<u64>, Fault> {
        let Self { node, snapshot, .. } = self;
        let mut ends = BTreeMap::new();
        for shard in self.missing() {
            ends.insert(shard, self.count_ends(shard, directory).await?);
        }
        let sizes = self.numbers.iter().filter_map(|&shard| Some(kept(node, snapshot, shard)?.size() as u64));
        let room = node.cache.spare_bytes().saturating_sub(sizes.sum());
        let width = |kind| if matches!(kind, Kind::Text | Kind::Bytes) { 16 } else { 4 };
        let mut bytes_an_end = 4 + snapshot.edge_fields.iter().map(|field| width(field.kind)).sum::<u64>();
        let mut built = Vec::new();
        let (mut built_bytes, mut built_ends) = (0, 0);
        while let Some(&largest) = ends.values().max() {
            let left = bytes_an_end * ends.values().sum::<u64>();
            // A shard's fetched rows give way to its timelines, so only the one in hand is there twice.
            let peak = left + (bytes_an_end + BUILDING_BYTES) * largest;
            if built_bytes + left > room || !is_likely_to_spare(peak as usize) {
                return Ok(None);
            }
            let mut together = 0;
            let batch = ends.iter().take_while(|&(_, &ends)| {
                together += ends;
                together == ends || together <= FETCHED_TOGETHER
            });
            let batch = Vec::from_iter(batch.map(|(&shard, _)| shard));
            let mut rows = blocks::fetch(node, snapshot, directory, &batch, |_| true, &self.fetched).await?;
            for shard in batch {
                let topology = self.topology(shard, directory).await?;
                let rows = rows.remove(&shard).unwrap_or_default();
                let timelines =
                    Timelines::new(&topology, rows, &snapshot.edge_fields, &affordable_workers(node))?;
                built_bytes += timelines.size() as u64;
                built_ends += ends.remove(&shard).unwrap_or(0);
                built.push((shard, timelines));
            }
            bytes_an_end = built_bytes / built_ends.max(1);
        }
        if built_bytes > room {
            return Ok(None);
        }
        for (shard, timelines) in built {
            let bytes = timelines.size();
            node.cache.share(snapshot.id, Key::Timelines(shard), Arc::new(timelines), bytes);
        }
        Ok(Some(built_bytes))
    }

    /// About how many ends of rows a shard has.
    async fn count_ends(&self, shard: u32, directory: &Directory) -> Result<u64, Fault> {
        if let Some(&ends) = self.snapshot.row_ends.get(shard as usize) {
            return Ok(ends);
        }
        let topology = self.topology(shard, directory).await?;
        let others = (0..topology.shards()).chain([shard]);
        Ok(others.map(|other| topology.link_count(ShardId(other)) as u64).sum())
    }

    async fn topology(&self, shard: u32, directory: &Directory) -> Result<Topology, Fault> {
        let route = &directory[shard as usize];
        let columns = ShardColumns { node: &self.node, snapshot: &self.snapshot, route, sharing: true };
        Ok(Topology::decode_with_loops(columns.piece(Piece::TOPOLOGY).await?)?)
    }
}
