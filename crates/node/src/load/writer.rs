//! The sink of a load, which sends each piece to its shard's replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use phantom_format::graph::{Piece, Series, ShardId};
use phantom_ingest::{Numbered, Pace, Sink};
use phantom_protocol::memory::Shares;
use phantom_protocol::{
    Allowance, Event, Fault, Haste, HeldSplit, Like, Load, Resumed, Route, Snapshot, Usage,
};
use phantom_storage::{BlobId, Upload};
use tokio::sync::{SetOnce, mpsc};
use tokio::time::Instant;

use crate::open_loads::OpenLoad;
use crate::run::Run;
use crate::segments;
use crate::split_writer::SplitWriter;

/// The most that each of a load's two uploads has on its way, memory permitting.
const WIDEST_WINDOW: u64 = 64 << 20;

/// The pieces that the layout needs are kept, and the topologies among them are sent while it is built.
pub struct ShardWriter {
    pub run: Run,
    open: Arc<OpenLoad>,
    has_ample_memory: bool,
    haste: Haste,
    routes: Vec<Route>,
    like: Option<Like>,
    resumed: Option<Resumed>,
    /// It shares the window of the next.
    ids: Upload,
    /// What [`Sink::end_ids`] was told.
    numbered: SetOnce<Option<Arc<Numbered>>>,
    /// The topologies, the edge columns and the origins.
    pub topology: Upload,
    pub properties: Upload,
    pub splits: SplitWriter,
    stored_splits: BTreeMap<usize, HeldSplit>,
    /// The piece with all of a shard's edges.
    pub laid_out: Piece,
    pub kept: Mutex<Kept>,
    /// The most that may be kept. With more, there would be no room to lay it out while it is stored.
    room: u64,
    /// The progress that was last reported, on the node that reports it.
    thousandths: Option<AtomicU32>,
    faults: mpsc::Sender<Fault>,
    pub allowance: Option<Allowance>,
    /// How many bytes it has been given, and how many of those are properties or edge columns.
    bytes: AtomicU64,
    property_bytes: AtomicU64,
    /// How many rows of edges the node has read.
    edges: AtomicU64,
    /// That number and the time, when it was first noted and when last.
    readings: Mutex<Option<[(u64, Instant); 2]>>,
}

/// Pieces by shard.
pub type Kept = BTreeMap<(u32, Piece), Bytes>;

pub fn size(kept: &Kept) -> u64 {
    kept.values().map(|piece| piece.len() as u64).sum()
}

impl ShardWriter {
    pub fn new(run: &Run, order: &Load, open: Arc<OpenLoad>, faults: mpsc::Sender<Fault>) -> Self {
        let shares = Shares::of(run.node.config.memory);
        // A node receives about as much as it sends, for each of the two uploads.
        let upload = || run.upload().widened_to((shares.slack / 4).min(WIDEST_WINDOW) as u32);
        let properties = upload();
        let topology = upload();
        Self {
            run: run.clone(),
            open,
            has_ample_memory: order.has_ample_memory,
            haste: order.haste,
            routes: order.routes.clone(),
            like: order.like.clone(),
            resumed: order.resumed.clone(),
            ids: topology.another(),
            numbered: SetOnce::new(),
            topology,
            splits: SplitWriter::new(run, order, properties.another()),
            stored_splits: order
                .stored_splits
                .iter()
                .map(|held| (held.0.split as usize, held.clone()))
                .collect(),
            properties,
            laid_out: if order.origins.inheritance.is_some() { Piece::MERGED } else { Piece::TOPOLOGY },
            kept: Mutex::default(),
            room: shares.work / 4,
            thousandths: (order.peers.rank == 0).then(AtomicU32::default),
            faults,
            allowance: order.allowance,
            bytes: AtomicU64::new(0),
            property_bytes: AtomicU64::new(0),
            edges: AtomicU64::new(0),
            readings: Mutex::default(),
        }
    }

    pub fn usage(&self) -> Usage {
        Usage {
            bytes: self.bytes.load(Relaxed),
            property_bytes: self.property_bytes.load(Relaxed),
            edges: self.edges.load(Relaxed),
            scratch_bytes: self.open.scratch_bytes.load(Relaxed),
        }
    }

    /// Waits until the ids of this node's shards are all stored, and tells the leader if another attempt could go on from them.
    pub async fn finish_ids(&self, is_first: bool) -> Result<(), Fault> {
        let numbered = self.numbered.wait().await;
        self.run.finish(&self.ids).await?;
        if numbered.is_some() {
            self.run.report(Event::Numbered(numbered.clone().filter(|_| is_first)));
        }
        Ok(())
    }

    pub async fn send(&self, shard: u32, piece: Piece, bytes: Bytes) -> Result<(), Fault> {
        let route = self.routes.iter().find(|route| route.shard == shard);
        let replicas = route.expect("a node builds only its own shards").replicas()?;
        self.bytes.fetch_add(bytes.len() as u64, Relaxed);
        if (Piece::ORDER..Piece::origins(0)).contains(&piece) {
            self.property_bytes.fetch_add(bytes.len() as u64, Relaxed);
        }
        self.allowance.map_or(Ok(()), |allowance| allowance.check(self.usage()))?;
        let upload = match piece.place() {
            (Series::Ids, _) => &self.ids,
            _ if (Piece::ORDER..Piece::ROW_INDEX).contains(&piece) => &self.properties,
            _ => &self.topology,
        };
        Ok(upload.add(Snapshot::blob(self.run.id, shard, piece), bytes, replicas).await?)
    }

    async fn send_split(&self, split: usize, piece: u64, bytes: Bytes) -> Result<(), Fault> {
        self.bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.property_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.allowance.map_or(Ok(()), |allowance| allowance.check(self.usage()))?;
        self.splits.add(split, piece, bytes).await
    }

    async fn fetch_earlier(&self, blob: BlobId, routes: &[Route]) -> Option<Bytes> {
        let route = routes.iter().find(|route| route.shard == blob.shard)?;
        // It may have been removed since, which only costs time.
        self.run.node.replicas.fetch(blob, &route.sources).await.ok()
    }

    /// Ends the attempt if `work` fails. An error would end the load on every node as hopeless. The coordinator can do better
    /// with the fault itself, which says whose disk or link to avoid.
    async fn or_end_attempt<T>(&self, work: impl Future<Output = Result<T, Fault>>) -> Result<T, String> {
        let fault = match work.await {
            Ok(value) => return Ok(value),
            Err(fault) => fault,
        };
        let _ = self.faults.try_send(fault);
        std::future::pending().await
    }
}

pub struct SharedWriter(pub Arc<ShardWriter>);

impl Sink for SharedWriter {
    async fn store(&self, ShardId(shard): ShardId, piece: Piece, bytes: Bytes) -> Result<(), String> {
        let ShardWriter { kept, room, laid_out, .. } = &*self.0;
        if piece == Piece::MERGED && self.0.has_ample_memory {
            segments::offer_topology(&self.0.run.node, self.0.run.id, shard, &bytes);
        }
        let is_needed = piece == Piece::KEYS || piece == *laid_out;
        if is_needed && size(&kept.lock()) + bytes.len() as u64 <= *room {
            kept.lock().insert((shard, piece), bytes.clone());
            if piece != Piece::KEYS {
                return Ok(());
            }
        }
        if piece == Piece::MERGED {
            return Ok(());
        }
        self.0.or_end_attempt(self.0.send(shard, piece, bytes)).await
    }

    async fn store_split(&self, split: usize, number: u64, bytes: Bytes) -> Result<(), String> {
        self.0.or_end_attempt(self.0.send_split(split, number, bytes)).await
    }

    async fn end_split(&self, split: usize) -> Result<(), String> {
        self.0.or_end_attempt(self.0.splits.end(split)).await
    }

    fn has_split(&self, split: usize) -> bool {
        self.0.stored_splits.contains_key(&split)
    }

    async fn stored_piece(&self, split: usize, number: u64) -> Result<Bytes, String> {
        let (stored, holders) = &self.0.stored_splits[&split];
        self.0.or_end_attempt(self.0.run.node.replicas.fetch(stored.blob(number), holders).err_into()).await
    }

    async fn earlier_piece(&self, ShardId(shard): ShardId, piece: Piece) -> Option<Bytes> {
        let Like { snapshot, routes, .. } = self.0.like.as_ref()?;
        self.0.fetch_earlier(Snapshot::blob(*snapshot, shard, piece), routes).await
    }

    async fn segment_piece(&self, place: usize, ShardId(shard): ShardId, piece: Piece) -> Option<Bytes> {
        let Like { segments, routes, .. } = self.0.like.as_ref()?;
        self.0.fetch_earlier(segments[place].blob(shard, piece), routes).await
    }

    fn end_ids(&self, numbered: Option<&Numbered>) {
        let _ = self.0.numbered.set(numbered.cloned().map(Arc::new));
    }

    async fn numbered_piece(&self, ShardId(shard): ShardId, piece: Piece) -> Option<Bytes> {
        let Resumed { run, routes, .. } = self.0.resumed.as_ref()?;
        self.0.fetch_earlier(Snapshot::blob(*run, shard, piece), routes).await
    }

    fn note_edges(&self, rows: u64) {
        let reading = (self.0.edges.fetch_max(rows, Relaxed).max(rows), Instant::now());
        self.0.readings.lock().get_or_insert([reading; 2])[1] = reading;
    }

    fn pace(&self) -> Pace {
        let between = |[(first, from), (last, to)]: [(u64, Instant); 2]| Pace {
            rows: last.saturating_sub(first),
            time: to - from,
        };
        self.0.readings.lock().map(between).unwrap_or_default()
    }

    fn has_little_work(&self) -> bool {
        let is_little_work =
            self.0.open.awaited.lock().as_ref().is_some_and(|awaited| awaited.is_little_work);
        // Placed, the graph also takes less memory.
        self.0.has_ample_memory && (is_little_work || self.0.haste == Haste::SkipsSearch)
    }

    fn progress(&self, fraction: f64) {
        let thousandths = (fraction * 1000.0) as u32;
        if self.0.thousandths.as_ref().is_some_and(|it| it.fetch_max(thousandths, Relaxed) < thousandths) {
            self.0.run.report(Event::Loading(fraction));
        }
    }
}
