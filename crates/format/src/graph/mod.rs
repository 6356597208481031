//! The stored form of a snapshot and of a job's output.
//!
//! Every vertex has an `i64` *key*: its id, or for string ids its rank in byte order. It lies in one of the snapshot's
//! shards, where it is known by its *index*. The load chooses the shard and the index, with hubs first, and only the
//! shard's list of keys records that choice.
//!
//! A shard is stored as a few [`Piece`]s: its `keys`, its [`Topology`] (one `block` of edges for each other shard,
//! which is read in [`Segment`]s), what ties it to the vertex `table`, and chunks of its `rows` if edge columns are kept.
//! A job adds one [`Part`] to each shard. `codec` and `packed` are the encodings that these share,
//! and `build` makes shards in memory for tests.
//!
//! This module does no I/O and knows nothing of nodes. Its decoders return an error on any bad bytes.

mod block;
mod build;
mod codec;
mod cursor;
mod excerpt;
mod keys;
mod origins;
mod packed;
mod part;
mod piece;
mod rows;
mod segment;
mod shard;
mod standing;
mod sum;
mod table;
mod topology;

pub use block::{Link, Way, pack_block};
pub use build::{build_shards, link_shards};
pub use codec::Malformed;
pub use cursor::{LinkBatch, visit_block};
pub use excerpt::{block_ranges, omit_blocks};
pub use keys::{decode_keys, encode_keys};
pub use origins::{Origins, RowOrigins};
pub use part::{Part, PartColumn, ResultColumn, Values};
pub use piece::{ChunkOrder, Piece, Series, decode_column, read_column};
pub use rows::{
    ROWS_A_CHUNK, RowIndex, RowSpan, decode_edge_column, decode_starts, encode_edge_column, encode_starts,
    holder,
};
pub use segment::Segment;
pub use shard::{MAX_SHARD_VERTICES, ShardId, hash_of_key, key_of_hash, shard_of};
pub use standing::Standing;
pub use sum::{NotSummable, PartSum};
pub use table::{
    Bundle, DESTINATIONS_A_PIECE, Form, Slab, SplitIndex, append_repeats, decode_destinations,
    decode_repeats, decode_splits, encode_destinations, encode_splits,
};
pub use topology::Topology;
