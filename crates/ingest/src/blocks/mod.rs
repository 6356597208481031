//! Turns the edges into the topology pieces of a node's shards.
//!
//! All edges between two shards form a *block*, and one of the two is the block's *holder*. The end of an edge that
//! lies in the holder is its *near* end, and the other is its *far* end. `shuffle` carries edges to their holders,
//! which is the only time that they cross the network unpacked, and `pack` makes the blocks of what is `held`.
//!
//! Bare `edges` travel in a distributed sort. Edge columns travel with their edges. The holder sorts those `rows` in place of bare edges, and stores them in `chunks`.

mod chunks;
mod edges;
mod held;
mod pack;
mod rows;
mod shuffle;
mod unsorted;

pub use self::held::HeldLists;
pub use self::pack::{Packed, store};
pub use self::shuffle::shuffle;
