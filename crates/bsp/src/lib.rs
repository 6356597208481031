//! Bulk-synchronous parallel execution (Valiant, 1990): every node produces messages, consumes those that are sent
//! to it, and waits at a barrier that also reduces a value over all nodes.
//!
//! There is one such loop, in [`Driver`], and two ways to give it work:
//!
//! - A [`Traffic`] fills and reads the transport's batches itself, with no copy, and cannot fail. The engine's
//!   supersteps are written this way.
//! - A [`Round`] sends [`Frame`]s of any size, need not know how many, and may fail. [`Rounds`] runs it on the same
//!   loop, and makes all nodes agree on a failure. The loader and its placement are written this way.
//!
//! Rounds that move much data have three more tools. A [`ShardMap`] shuffles items to the nodes that hold their shards,
//! once [`Buckets`] has sorted them. A [`SpillBuffer`] keeps what arrives for a later round, on disk if it must.
//! A [`Sorter`] does both, in fewer bytes, for words that are wanted in order. [`Turns`] keep threads from waiting for one shard's lock.
//!
//! This crate knows nothing of graphs, or of what the bytes mean.

mod ascending;
mod buckets;
mod error;
mod fragments;
mod frame;
mod packed;
mod radix;
mod reduce;
mod round;
mod shuffle;
mod skewed;
mod sorter;
mod spill;
mod superstep;
mod trace;
mod turns;

pub use buckets::Buckets;
pub use error::{Error, Result};
pub use frame::{Frame, FrameReader};
pub use radix::sort_words;
pub use reduce::{Gathered, Greatest, Reduce, Sums};
pub use round::{Host, Outbox, Round, Rounds, Tasks};
pub use shuffle::ShardMap;
pub use sorter::{Sorter, SorterMemory};
pub use spill::SpillBuffer;
pub use superstep::{Costs, Driver, Traffic};
pub use turns::Turns;
