//! Where the bytes on the [shelf](super::shelf) lie, and how many there may be.
//!
//! They may take half of the room that the disk would have without them. What nobody is using makes way for what is wanted. A disk that
//! is full or hangs is helped out by a fixed share of the memory, and past that the work fails with [`Fault::NoRoom`].

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_protocol::Fault;
use phantom_protocol::memory::{Shares, mebibytes};
use phantom_runtime::memory::{has_to_spare, room_for_task, with_room};
use phantom_storage::{Extent, Scratch, Spill};

use super::batch::Batch;
use super::mismatch;
use crate::context::Context;

/// A file is freed only once all that is in it has gone, so it takes no more after one part in so many of the room.
const FILE_ONE_IN: u64 = 64;
/// Rows are compressed once one part in so many of the room is taken. Until then that would only cost time.
const UNCOMPRESSED_ONE_IN: u64 = 16;
const COMPRESSION_LEVEL: i32 = 1;

/// The share of the memory that stands in for the disk, and what that is if there is no limit.
const MEMORY_ONE_IN: u64 = 4;
const MEMORY_IF_UNLIMITED: u64 = 1 << 30;
/// The share of the slack in which rows that have just come may wait, so that they need not be written.
const WAITING_ONE_IN: u64 = 8;

/// What the last byte of packed rows says of the others.
const PLAIN: u8 = 0;
const COMPRESSED: u8 = 1;

pub struct Room {
    /// The bytes of all files that still exist, whoever holds them.
    on_disk: Arc<AtomicU64>,
    /// What that was when the disk was last measured.
    measured: AtomicU64,
    most_on_disk: AtomicU64,
    in_memory: Arc<AtomicU64>,
    most_in_memory: u64,
    most_waiting: u64,
}

/// Some packed rows.
#[derive(Clone)]
pub enum Kept {
    OnDisk(Arc<Spill>, Extent),
    InMemory(Bytes),
}

/// The files for things that are likely to go together. It knows the one that is being filled.
#[derive(Default)]
pub struct Lane(Mutex<Weak<Spill>>);

/// Counts some bytes in memory for as long as they exist.
struct Counted(Bytes, Arc<AtomicU64>);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len() as u64, Relaxed);
    }
}

impl Room {
    pub fn new(memory: Option<u64>) -> Self {
        Self {
            on_disk: Arc::default(),
            measured: AtomicU64::default(),
            most_on_disk: u64::MAX.into(),
            in_memory: Arc::default(),
            most_in_memory: memory.map_or(MEMORY_IF_UNLIMITED, |limit| limit / MEMORY_ONE_IN),
            most_waiting: (Shares::of(memory).slack / WAITING_ONE_IN).min(MEMORY_IF_UNLIMITED / 2),
        }
    }

    pub fn note_free_bytes(&self, free_bytes: u64) {
        self.measured.store(self.on_disk(), Relaxed);
        self.most_on_disk.store(free_bytes.saturating_add(self.measured()) / 2, Relaxed);
    }

    pub fn measured(&self) -> u64 {
        self.measured.load(Relaxed)
    }

    pub fn on_disk(&self) -> u64 {
        self.on_disk.load(Relaxed)
    }

    pub fn most_on_disk(&self) -> u64 {
        self.most_on_disk.load(Relaxed)
    }

    pub fn has_disk_for(&self, bytes: u64) -> bool {
        self.on_disk() + bytes <= self.most_on_disk()
    }

    fn has_memory_for(&self, bytes: u64) -> bool {
        self.in_memory.load(Relaxed) + bytes <= self.most_in_memory && has_to_spare(bytes as usize)
    }

    fn hold(&self, lists: Vec<Bytes>) -> Vec<Kept> {
        let count = |bytes: Bytes| {
            self.in_memory.fetch_add(bytes.len() as u64, Relaxed);
            Kept::InMemory(Bytes::from_owner(Counted(bytes, self.in_memory.clone())))
        };
        lists.into_iter().map(count).collect()
    }
}

impl Lane {
    /// Keeps some encoded batches, each of which comes with its number of rows.
    pub async fn keep(
        self: &Arc<Self>,
        node: &Context,
        encoded: Vec<(usize, Vec<u8>)>,
    ) -> Result<Vec<Batch>, Fault> {
        let room = &node.reshaping.shelf.room;
        let compresses =
            room.on_disk() >= room.most_on_disk() / UNCOMPRESSED_ONE_IN || node.reshaping.shelf.is_crowded();
        let (rows, packed): (Vec<_>, _) =
            encoded.into_iter().map(|(rows, bytes)| (rows, pack(bytes, compresses))).unzip();
        let kept = self.store(node, packed).await?;
        Ok(kept.into_iter().zip(rows).map(|(kept, rows)| Batch { kept, rows, repeated: 0 }).collect())
    }

    /// As [`store`](Self::store), for rows that will be read at once and then dropped.
    pub async fn put_by(self: &Arc<Self>, node: &Context, packed: Vec<Bytes>) -> Result<Vec<Kept>, Fault> {
        let room = &node.reshaping.shelf.room;
        if room.in_memory.load(Relaxed) + size_of_all(&packed) <= room.most_waiting {
            return Ok(room.hold(packed));
        }
        self.store(node, packed).await
    }

    /// Keeps some packed rows.
    pub async fn store(self: &Arc<Self>, node: &Context, packed: Vec<Bytes>) -> Result<Vec<Kept>, Fault> {
        if packed.is_empty() {
            return Ok(Vec::new());
        }
        let shelf = &node.reshaping.shelf;
        let room = &shelf.room;
        let bytes = size_of_all(&packed);
        if shelf.make_way(|| room.has_disk_for(bytes), |kept| !kept.is_in_memory()) {
            let (lane, to_write) = (self.clone(), packed.clone());
            let scratch = node.store.scratch().counted_in(room.on_disk.clone());
            let largest_file = room.most_on_disk() / FILE_ONE_IN;
            let write = move || lane.append(&scratch, largest_file, &to_write);
            // A disk that hangs takes nothing, like one that is full.
            if let Ok(Some(kept)) = node.store.writing(write).await {
                return Ok(kept);
            }
        }
        if shelf.make_way(|| room.has_memory_for(bytes), Kept::is_in_memory) {
            return Ok(room.hold(packed));
        }
        Err(Fault::NoRoom(format!(
            "the disk of {} has too little room for the columns that are being read, which may take {} there; \
             free some of it, or name fewer columns",
            node.config.process.id,
            mebibytes(room.most_on_disk()),
        )))
    }

    fn append(&self, scratch: &Scratch, largest_file: u64, packed: &[Bytes]) -> Option<Vec<Kept>> {
        // The lock is not held while the disk is called, since that may hang.
        let open = self.0.lock().upgrade().filter(|file| file.size() < largest_file);
        let file = match open {
            Some(file) => file,
            None => {
                let file = Arc::new(scratch.create().ok()?);
                *self.0.lock() = Arc::downgrade(&file);
                file
            }
        };
        let append = |bytes: &Bytes| Some(Kept::OnDisk(file.clone(), file.append(bytes).ok()?));
        // A write that fails counts in the file's size all the same.
        packed.iter().map(append).collect::<Option<_>>().or_else(|| {
            *self.0.lock() = Weak::new();
            None
        })
    }
}

fn size_of_all(packed: &[Bytes]) -> u64 {
    packed.iter().map(|bytes| bytes.len() as u64).sum()
}

impl Kept {
    pub fn is_in_memory(&self) -> bool {
        matches!(self, Self::InMemory(_))
    }

    pub fn size(&self) -> usize {
        match self {
            Self::OnDisk(_, extent) => extent.size() as usize,
            Self::InMemory(bytes) => bytes.len(),
        }
    }

    fn read(self) -> std::io::Result<Bytes> {
        match self {
            Self::OnDisk(spill, extent) => spill.read(extent),
            Self::InMemory(bytes) => Ok(bytes),
        }
    }
}

/// Reads some batches back, still packed. If that fails the shelf is cleared, so the next try makes everything again.
pub async fn read(node: &Context, batches: &[Batch]) -> Result<Vec<Bytes>, Fault> {
    let wanted = Vec::from_iter(batches.iter().map(|batch| batch.kept.clone()));
    let read_all = |wanted: Vec<Kept>| wanted.into_iter().map(Kept::read).collect::<Result<Vec<_>, _>>();
    let read = if wanted.iter().all(Kept::is_in_memory) {
        read_all(wanted)
    } else {
        let room = room_for_task(async { wanted.iter().map(Kept::size).sum() }).await;
        let read = node.store.reading(move || (read_all(wanted), room).0);
        read.await.map_err(|error| node.own_failure(error))?
    };
    read.map_err(|error| {
        node.reshaping.shelf.forget(|_| true);
        Fault::Unreadable(format!("a scratch file at {} cannot be read: {error}", node.config.address))
    })
}

fn pack(mut encoded: Vec<u8>, compresses: bool) -> Bytes {
    let compressed = compresses.then(|| zstd::bulk::compress(&encoded, COMPRESSION_LEVEL).ok()).flatten();
    let (mut packed, form) = match compressed.filter(|compressed| compressed.len() < encoded.len()) {
        Some(compressed) => (compressed, COMPRESSED),
        None => (std::mem::take(&mut encoded), PLAIN),
    };
    packed.push(form);
    packed.shrink_to_fit();
    packed.into()
}

/// The encoded columns of a batch that has been [read].
pub fn unpack(packed: Bytes) -> Result<Bytes, Fault> {
    match packed.split_last() {
        Some((&PLAIN, encoded)) => Ok(packed.slice_ref(encoded)),
        Some((&COMPRESSED, compressed)) => {
            let size = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten();
            let size = size.ok_or_else(mismatch)? as usize;
            let encoded = with_room(size, || zstd::bulk::decompress(compressed, size));
            Ok(encoded.map_err(|_| mismatch())?.into())
        }
        _ => Err(mismatch()),
    }
}
