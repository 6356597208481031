//! The durable form of a snapshot and of a job's output.
//!
//! Every vertex has an `i64` *key*, and lies in one of the snapshot's shards, where it is known by its *index*.
//! The load chooses both, with hubs first, and only a shard's list of keys records its choice. A shard is
//! stored as a few [`Piece`]s; a job adds one [`Part`].
//!
//! This crate does no I/O and knows nothing of nodes. Its decoders return an error on bad bytes, whatever
//! they are.

mod block;
mod build;
mod codec;
mod keys;
mod packed;
mod part;
mod piece;
mod shard;
mod topology;

pub use block::{Link, Way, pack_block, visit_block};
pub use build::{build_shards, link_shards};
pub use codec::Malformed;
pub use keys::{decode_keys, encode_keys};
pub use part::{Part, Values};
pub use piece::{Order, Piece, decode_column, read_column};
pub use shard::{MAX_SHARD_VERTICES, ShardId, shard_of};
pub use topology::Topology;
