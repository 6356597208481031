//! Finished pieces on their way out of a load.
//!
//! Threads may not wait, and a [`Sink`] may. So threads queue their pieces in the [`Output`], and the task that drives
//! the rounds hands them over. When too many are queued the threads stop, which slows the load to its disks' pace.
//! They stop in the same way to let another load have its turn at the input's mount.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_bsp::{Error, Host, Result};
use phantom_format::graph::{Piece, Series, ShardId};
use phantom_runtime::mounts::Reader;
use serde::{Deserialize, Serialize};

use crate::records::progress::{Numbered, Pace};

/// How many bytes of pieces may be queued before the threads wait for the sink.
const MOST_QUEUED_BYTES: usize = 4 << 20;

/// What a queued piece takes apart from its bytes. The pieces of a very wide table have only a few.
const PIECE_BYTES: usize = 128;

/// Where a node's shards go.
pub trait Sink: Send + Sync + 'static {
    /// Takes one piece of a shard that this node builds. The load pauses while this waits.
    fn store(
        &self,
        shard: ShardId,
        piece: Piece,
        bytes: Bytes,
    ) -> impl Future<Output = Result<(), String>> + Send;

    /// Takes the piece with this `number` of what is stored of a split of the vertex table. They are numbered from zero with
    /// no gaps. Other snapshots may share them, so they must follow from the split alone.
    fn store_split(
        &self,
        _split: usize,
        _number: u64,
        _bytes: Bytes,
    ) -> impl Future<Output = Result<(), String>> + Send {
        std::future::ready(Ok(()))
    }

    /// Is told that it has been given all pieces of a split, which are at least one.
    fn end_split(&self, _split: usize) -> impl Future<Output = Result<(), String>> + Send {
        std::future::ready(Ok(()))
    }

    /// Whether it has a split already, and must not be given it.
    fn has_split(&self, _split: usize) -> bool {
        false
    }

    /// One piece of such a split.
    fn stored_piece(
        &self,
        _split: usize,
        _number: u64,
    ) -> impl Future<Output = Result<Bytes, String>> + Send {
        std::future::ready(Err("it has no split".into()))
    }

    /// Is told how far this node has come, from 0 to 1.
    fn progress(&self, fraction: f64);

    /// Is told how many rows of edges this node has read so far, with repeats and self-loops. Calls may overtake each other.
    fn note_edges(&self, _rows: u64) {}

    /// How quickly those have grown in this attempt.
    fn pace(&self) -> Pace {
        Pace::default()
    }

    /// One piece of the earlier snapshot, if it can be read.
    fn earlier_piece(&self, _shard: ShardId, _piece: Piece) -> impl Future<Output = Option<Bytes>> + Send {
        std::future::ready(None)
    }

    /// One piece of the segment with this `place` in that snapshot, as if the segment were all of a snapshot.
    fn segment_piece(
        &self,
        _place: usize,
        _shard: ShardId,
        _piece: Piece,
    ) -> impl Future<Output = Option<Bytes>> + Send {
        std::future::ready(None)
    }

    /// Is told that it has been given the keys and ids of all this node's shards. Once all nodes' are stored, a later attempt
    /// can go on from them, if there is a `numbered` to give it.
    fn end_ids(&self, _numbered: Option<&Numbered>) {}

    /// One such piece of the attempt that this one goes on from, if it can be read.
    fn numbered_piece(&self, _shard: ShardId, _piece: Piece) -> impl Future<Output = Option<Bytes>> + Send {
        std::future::ready(None)
    }

    /// Whether the jobs that wait for the snapshot are too few to win back the time that placing its vertices takes.
    fn has_little_work(&self) -> bool {
        false
    }
}

/// A numbered piece of a split, or the mark of its end.
type SplitPiece = Option<(u64, Vec<u8>)>;

/// A [`Sink`] that can be boxed, so that no phase has to be generic over it.
trait AnySink: Send + Sync {
    fn store(&self, shard: ShardId, piece: Piece, bytes: Bytes) -> BoxFuture<'_, Result<(), String>>;
    fn store_split(&self, split: usize, piece: SplitPiece) -> BoxFuture<'_, Result<(), String>>;
    fn has_split(&self, split: usize) -> bool;
    fn stored_piece(&self, split: usize, number: u64) -> BoxFuture<'_, Result<Bytes, String>>;
    fn earlier_piece(&self, shard: ShardId, piece: Piece) -> BoxFuture<'_, Option<Bytes>>;
    fn segment_piece(&self, place: usize, shard: ShardId, piece: Piece) -> BoxFuture<'_, Option<Bytes>>;
    fn end_ids(&self, numbered: Option<&Numbered>);
    fn numbered_piece(&self, shard: ShardId, piece: Piece) -> BoxFuture<'_, Option<Bytes>>;
    fn progress(&self, fraction: f64);
    fn note_edges(&self, rows: u64);
    fn pace(&self) -> Pace;
    fn has_little_work(&self) -> bool;
}

impl<S: Sink> AnySink for S {
    fn store(&self, shard: ShardId, piece: Piece, bytes: Bytes) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(Sink::store(self, shard, piece, bytes))
    }

    fn store_split(&self, split: usize, piece: SplitPiece) -> BoxFuture<'_, Result<(), String>> {
        match piece {
            Some((number, bytes)) => Box::pin(Sink::store_split(self, split, number, bytes.into())),
            None => Box::pin(Sink::end_split(self, split)),
        }
    }

    fn has_split(&self, split: usize) -> bool {
        Sink::has_split(self, split)
    }

    fn stored_piece(&self, split: usize, number: u64) -> BoxFuture<'_, Result<Bytes, String>> {
        Box::pin(Sink::stored_piece(self, split, number))
    }

    fn earlier_piece(&self, shard: ShardId, piece: Piece) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(Sink::earlier_piece(self, shard, piece))
    }

    fn segment_piece(&self, place: usize, shard: ShardId, piece: Piece) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(Sink::segment_piece(self, place, shard, piece))
    }

    fn end_ids(&self, numbered: Option<&Numbered>) {
        Sink::end_ids(self, numbered);
    }

    fn numbered_piece(&self, shard: ShardId, piece: Piece) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(Sink::numbered_piece(self, shard, piece))
    }

    fn progress(&self, fraction: f64) {
        Sink::progress(self, fraction);
    }

    fn note_edges(&self, rows: u64) {
        Sink::note_edges(self, rows);
    }

    fn pace(&self) -> Pace {
        Sink::pace(self)
    }

    fn has_little_work(&self) -> bool {
        Sink::has_little_work(self)
    }
}

/// How much of one shard has been given to the sink.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stored {
    pub pieces: u64,
    pub bytes: u64,
    /// Those of them that are string ids.
    pub id_bytes: u64,
    /// And those that are keys.
    pub key_bytes: u64,
    /// The edge columns are counted apart from the rest.
    pub row_pieces: u64,
    pub row_bytes: u64,
    /// And so are the origins.
    pub origin_pieces: u64,
    pub origin_bytes: u64,
    /// If the load inherits segments, the size of the topology of its own, and of all together.
    pub block_bytes: u64,
    pub merged_bytes: u64,
}

pub struct Output {
    sink: Arc<dyn AnySink>,
    input: Reader,
    queue: Mutex<Vec<(ShardId, Piece, Vec<u8>)>>,
    split_queue: Mutex<Vec<(usize, SplitPiece)>>,
    queued_bytes: AtomicUsize,
    stored: Mutex<BTreeMap<ShardId, Stored>>,
}

impl Output {
    pub fn new(sink: impl Sink, input: Reader) -> Self {
        Self::to(Arc::new(sink), input)
    }

    /// An output to the same sink, with a queue and counts of its own.
    pub fn another(&self) -> Self {
        Self::to(self.sink.clone(), self.input.clone())
    }

    fn to(sink: Arc<dyn AnySink>, input: Reader) -> Self {
        Self {
            sink,
            input,
            queue: Mutex::default(),
            split_queue: Mutex::default(),
            queued_bytes: AtomicUsize::new(0),
            stored: Mutex::default(),
        }
    }

    /// Queues a piece. Rounds flush the queue themselves; outside one, call [`flush`](Host::flush).
    pub fn push(&self, shard: ShardId, piece: Piece, bytes: Vec<u8>) {
        self.queued_bytes.fetch_add(PIECE_BYTES + bytes.len(), Relaxed);
        self.queue.lock().push((shard, piece, bytes));
    }

    /// Queues a piece for [`Sink::store_split`].
    pub fn push_split(&self, split: usize, number: u64, bytes: Vec<u8>) {
        self.queued_bytes.fetch_add(PIECE_BYTES + bytes.len(), Relaxed);
        self.split_queue.lock().push((split, Some((number, bytes))));
    }

    /// Queues the [end](Sink::end_split) of a split.
    pub fn end_split(&self, split: usize) {
        self.split_queue.lock().push((split, None));
    }

    /// See [`Sink::stored_piece`].
    pub async fn stored_piece(&self, split: usize, number: u64) -> Result<Bytes> {
        self.sink.stored_piece(split, number).await.map_err(Error::Disk)
    }

    /// See [`Sink::has_split`].
    pub fn has_split(&self, split: usize) -> bool {
        self.sink.has_split(split)
    }

    pub fn stored(&self, shard: usize) -> Stored {
        self.stored.lock().get(&ShardId(shard as u32)).copied().unwrap_or_default()
    }

    /// Reports that `fraction` of a phase is done. `phase` is the part of the whole load that it is expected to take.
    pub fn report_progress(&self, phase: Range<f64>, fraction: f64) {
        self.sink.progress(phase.start + fraction * (phase.end - phase.start));
    }

    /// See [`Sink::earlier_piece`].
    pub async fn earlier_piece(&self, shard: usize, piece: Piece) -> Option<Bytes> {
        self.sink.earlier_piece(ShardId(shard as u32), piece).await
    }

    /// See [`Sink::segment_piece`].
    pub fn segment_piece(&self, place: usize, shard: usize, piece: Piece) -> BoxFuture<'_, Option<Bytes>> {
        self.sink.segment_piece(place, ShardId(shard as u32), piece)
    }

    /// See [`Sink::end_ids`].
    pub fn end_ids(&self, numbered: Option<&Numbered>) {
        self.sink.end_ids(numbered);
    }

    /// See [`Sink::numbered_piece`].
    pub async fn numbered_piece(&self, shard: usize, piece: Piece) -> Option<Bytes> {
        self.sink.numbered_piece(ShardId(shard as u32), piece).await
    }

    /// See [`Sink::note_edges`].
    pub fn note_edges(&self, rows: u64) {
        self.sink.note_edges(rows);
    }

    /// See [`Sink::pace`].
    pub fn pace(&self) -> Pace {
        self.sink.pace()
    }

    /// See [`Sink::has_little_work`].
    pub fn has_little_work(&self) -> bool {
        self.sink.has_little_work()
    }

    fn count(&self, shard: ShardId, piece: Piece, bytes: usize) {
        self.queued_bytes.fetch_sub(PIECE_BYTES + bytes, Relaxed);
        let mut stored = self.stored.lock();
        let stored = stored.entry(shard).or_default();
        if piece == Piece::MERGED {
            stored.merged_bytes = bytes as u64;
            return;
        }
        if piece == Piece::BLOCKS {
            stored.block_bytes = bytes as u64;
            return;
        }
        if let (Series::Rows, _) = piece.place() {
            stored.row_pieces += 1;
            stored.row_bytes += bytes as u64;
            return;
        }
        if let (Series::Origins, _) = piece.place() {
            stored.origin_pieces += 1;
            stored.origin_bytes += bytes as u64;
            return;
        }
        stored.pieces += 1;
        stored.bytes += bytes as u64;
        stored.key_bytes += if piece == Piece::KEYS { bytes as u64 } else { 0 };
        stored.id_bytes += if piece == Piece::IDS { bytes as u64 } else { 0 };
    }
}

impl Host for Output {
    fn is_backlogged(&self) -> bool {
        self.queued_bytes.load(Relaxed) > MOST_QUEUED_BYTES || self.input.should_give_way()
    }

    async fn flush(&self) -> Result<()> {
        let queue = std::mem::take(&mut *self.queue.lock());
        for (shard, piece, bytes) in queue {
            phantom_runtime::memory::safe_point();
            self.count(shard, piece, bytes.len());
            self.sink.store(shard, piece, bytes.into()).await.map_err(Error::Disk)?;
        }
        let split_queue = std::mem::take(&mut *self.split_queue.lock());
        for (split, piece) in split_queue {
            phantom_runtime::memory::safe_point();
            self.queued_bytes
                .fetch_sub(piece.as_ref().map_or(0, |(_, bytes)| PIECE_BYTES + bytes.len()), Relaxed);
            self.sink.store_split(split, piece).await.map_err(Error::Disk)?;
        }
        Ok(())
    }
}
