//! Builds a snapshot's shards on all nodes at once, from tables or a generator.
//!
//! Every node calls [`load_topology`] and stores the [`NumberedRows`] that it hands out, reads its share of the input, and goes
//! through the same bulk-synchronous rounds. `pipeline` has them in order:
//!
//! 1. The nodes' `copies` of the files are compared.
//! 2. `edges`: each node reads its edges, and keeps them with their `origins`. Unchanged files are not read if the load can
//!    `inherit` the segments of an earlier snapshot that have their rows.
//! 3. `vertex_ids`: the ids of the vertex table go to their hash shards, whose `hosting` spares the nodes that have read slowly.
//! 4. `registration`: each node tells the hash shards of its `ghosts`, which are its edges' distinct ends, and of their edges. The shards then
//!    rank their `vertices`. If there are `string_ids`, they are sorted to give each an integer key.
//! 5. `partition` gives every vertex a shard and a position, if that would bring neighbours together, and `placement`
//!    moves it there, unless it keeps the placement of an earlier snapshot. Otherwise vertices stay in their hash shards. Either way there is now a `numbering`.
//! 6. `blocks`: the edges between each two shards are brought together, sorted, packed and given to both.
//!    Edge columns, if any are kept, are sorted with them and stored with one of the two.
//! 7. `properties`: the vertex table is stored where it is read, and each shard learns which rows are its own. Given room,
//!    this runs beside all the rest.
//!
//! No property therefore goes to another node, but for its second copy. An edge crosses as two small numbers, and packed. Whatever grows with the
//! edges waits in a spill buffer, so only a node's vertices must fit in its memory. What is `saved` of an attempt that
//! fails spares the next one the reading and the placement. Once the vertices are `numbered`, it sends only what was lost.
//!
//! A vertex and a shard each have several names along the way:
//!
//! | word | meaning |
//! |---|---|
//! | key | A vertex's integer id, or the rank of its string id among all ids |
//! | hash shard | The shard that an id hashes to. Any node can work it out, so that is where a vertex is looked up |
//! | ghost | A vertex that a node's edges name. It is numbered among that node's ghosts from the same hash shard |
//! | ordinal | A vertex's number within its hash shard, in order of arrival |
//! | rank | Its number there in an order that does not depend on arrival |
//! | position | Where placement wants a vertex to lie within its shard |
//! | index | A vertex's final number within its shard |
//! | location | Its final number among the vertices of all shards |
//! | local shard | A shard's place among those that this node builds, or among the hash shards that it hosts. Variables called `local` hold one |
//!
//! This crate does not know where shards are stored or how they are copied: it hands them to a [`Sink`].

mod blocks;
mod budget;
mod checks;
mod claims;
mod columns;
mod copies;
mod edges;
mod ends;
mod ghosts;
mod hosting;
mod ids;
mod inherit;
mod load;
mod loader;
mod numbered;
mod numbering;
mod origins;
mod output;
mod partition;
mod pipeline;
mod placement;
mod properties;
mod reader;
mod records;
mod registration;
mod saved;
mod source;
mod string_ids;
mod summary;
mod values;
mod vertex_ids;
mod vertices;
mod words;

pub use phantom_bsp::Error;
pub use phantom_tables::Identity;

pub use inherit::{InheritedSegment, OfferedSegment};
pub use load::Load;
pub use origins::OriginRecord;
pub use output::Sink;
pub use pipeline::load_topology;
pub use properties::{StoredProperties, VertexTable, largest_chunk};
pub use records::origins::{Inheritance, Origins, Tally};
pub use records::placement::{Earlier, NotKept, NotPlaced, Record as PlacementRecord};
pub use records::progress::{Numbered, Pace};
pub use saved::{EDGES_READ, Saved};
pub use source::Source;
pub use summary::{ShardSummary, Summary};
