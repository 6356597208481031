//! Builds a snapshot's shards on all nodes at once, from tables or a generator.
//!
//! Every node calls [`load`], reads its share of the input, and goes through the same bulk-synchronous rounds.
//! `pipeline` has them in order:
//!
//! 1. `string_ids`: string ids, if there are any, are sorted to give each an integer key.
//! 2. `edges`: each edge is shuffled to the hash shard of one of its ends.
//! 3. `ghosts`: each node tells the hash shards of the other ends how many of its edges name them.
//! 4. `partition` gives every vertex a shard and a position, if that would bring neighbours together, and `placement`
//!    moves it there with its edges. Otherwise vertices stay in their hash shards.
//! 5. `properties`: each row of the vertex table goes to its vertex's shard, and from there straight to disk.
//! 6. `numbering`: every shard gives its vertices their indices.
//! 7. `blocks`: the edges between each two shards are sorted, packed and given to both.
//!
//! A row therefore crosses the network once. An edge crosses as two keys, as two indices if vertices migrate, and
//! packed. Whatever grows with the edges waits in a spill buffer, so only a node's vertices must fit in its memory.
//!
//! A vertex and a shard each have several names along the way:
//!
//! | word | meaning |
//! |---|---|
//! | key | A vertex's integer id, or the rank of its string id among all ids |
//! | hash shard | The shard that a key hashes to. Any node can work it out, so that is where a vertex is looked up |
//! | ordinal | A vertex's number within a shard during the load, in order of arrival |
//! | ghost | A vertex that a node's edges name as their far end. It is numbered within its hash shard |
//! | position | Where placement wants a vertex to lie within its shard |
//! | index | A vertex's final number within its shard |
//! | local shard | A shard's place among those that this node builds. Variables called `local` hold one |
//!
//! This crate does not know where shards are stored or how they are copied: it hands them to a [`Sink`].

mod blocks;
mod budget;
mod columns;
mod edges;
mod ghosts;
mod key_table;
mod loader;
mod numbering;
mod output;
mod partition;
mod pipeline;
mod placement;
mod properties;
mod reader;
mod shard_builder;
mod source;
mod string_ids;
mod summary;
mod vertices;

pub use loader::Load;
pub use output::Sink;
pub use phantom_bsp::Error;
pub use pipeline::load;
pub use source::Source;
pub use summary::{ShardSummary, Summary};
