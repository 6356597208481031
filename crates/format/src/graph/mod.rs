//! The stored form of a snapshot and of a job's output.
//!
//! Every vertex has an `i64` *key*: its id, or for string ids its rank in byte order. It lies in one of the snapshot's
//! shards, where it is known by its *index*. The load chooses the shard and the index, with hubs first, and only the
//! shard's list of keys records that choice.
//!
//! A shard is stored as a few [`Piece`]s: its `keys`, its [`Topology`] (one `block` of edges for each other shard,
//! which is read in [`Strip`]s), what ties it to the vertex `table`, and chunks of its `rows` if edge columns are kept.
//! A snapshot may also list the blocks and rows of earlier ones. It then stores its `edits` to those, and `merge` makes one shard of them.
//! A job adds one [`Part`] to each shard, or else some [`RowBatch`]es. `codec` and `packed` are the encodings that these share,
//! and `build` makes shards in memory for tests.
//!
//! This module does no I/O and knows nothing of nodes. Its decoders return an error on any bad bytes.

mod block;
mod build;
mod codec;
mod cursor;
mod edits;
mod excerpt;
mod keys;
mod merge;
mod origins;
mod packed;
mod part;
mod piece;
mod row_batch;
mod rows;
mod shard;
mod standing;
mod stretch;
mod strip;
mod sum;
mod table;
mod topology;

pub use block::{Link, Way, pack_block};
pub use build::{build_shards, link_shards};
pub use codec::Malformed;
pub use cursor::{LinkBatch, visit_block};
pub use edits::{BlockEdits, Edits, Moves};
pub use excerpt::{block_ranges, omit_blocks};
pub use keys::{decode_keys, encode_keys};
pub use merge::{MergedRows, MergedTopology, SegmentBlocks, SegmentRows, SourceChunk, merge_topology};
pub use origins::{Origins, RowOrigins};
pub use part::{Part, PartColumn, ResultColumn, Values};
pub use piece::{Order, Piece, Series, decode_column, read_column};
pub use row_batch::{RowBatch, RowColumn};
pub use rows::{
    ROWS_A_CHUNK, RowIndex, Span, decode_edge_column, decode_starts, encode_edge_column,
    encode_plain_edge_column, encode_starts, holder,
};
pub use shard::{MAX_SHARD_VERTICES, ShardId, hash_of_key, key_of_hash, shard_of};
pub use standing::{Ranking, Standing};
pub use strip::Strip;
pub use sum::{NotSummable, PartSum};
pub use table::{
    Bundle, DESTINATIONS_A_PIECE, Form, Slab, SplitIndex, append_repeats, decode_destinations,
    decode_repeats, decode_splits, encode_destinations, encode_splits,
};
pub use topology::Topology;
