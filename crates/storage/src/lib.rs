//! A node's durable blobs, and their copies on other machines.
//!
//! Snapshots, outputs and checkpoints are all [objects](Object) made of immutable, checksummed
//! [blobs](BlobId). This crate knows nothing of what a blob means, nor of where its copies belong.
//!
//! - A [`Disk`] is a real folder, or memory that loses power and rots on demand.
//! - A [`Store`] keeps one node's blobs on its disk, many to a file and to an fsync.
//! - [`Replicas`] writes to, reads from and repairs from the stores of other nodes.
//! - [`Scratch`] is space for what does not fit in memory and need not survive a crash.
//!
//! Inside a store, `pack_store` appends blobs to `pack` files, `index` and `table` find them again, and
//! `compaction` deletes and merges, and `scrub` looks for damage.
//! What the disk fails to read right is `withheld`. `values` holds the node's few numbers,
//! `tail` its latest notes, and `version` refuses a folder of another format. Between nodes, `upload` and `replicas` make the requests that
//! `service` answers, and `spares` keeps two nodes from each dropping a copy on the strength of the other's.
//! `sending` bounds the memory of the answers, and a large blob is read and copied in `slices`.

mod arrivals;
mod compaction;
pub mod disk;
mod error;
mod extent;
mod id;
mod index;
mod pack;
mod pack_store;
mod race;
mod replica_set;
mod replicas;
mod retry;
mod scratch;
mod scrub;
mod sending;
mod service;
mod slices;
mod spares;
mod stock;
mod store;
mod table;
mod tail;
mod upload;
mod values;
mod version;
mod withheld;

pub use disk::{Cover, Disk, File, Folder, FreeSpace, MemoryDisk};
pub use error::{Error, Failure, Result};
pub use extent::Extent;
pub use id::{BlobId, Holding, Kind, Object};
pub use race::Pace;
pub use replica_set::{ReplicaSet, Synced};
pub use replicas::{Replicas, Want};
pub use scratch::{PROBE_FILE, Scratch, Spill};
pub use sending::Room;
pub use slices::Slice;
pub use stock::{ShardCopy, Stock};
pub use store::Store;
pub use tail::{Note, TailRoom};
pub use upload::Upload;
