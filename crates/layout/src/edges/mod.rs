//! Values for a layout's edges, which only passes that name an edge column make.
//!
//! An [`EdgeOrder`] numbers the edges that touch a node as their rows are stored. So what `fold` makes of some rows goes into
//! consecutive places of a job's [`EdgeValues`]. A kernel finds those from a list's positions, through the `numbers` that lie
//! [`Beside`] the lists and serve all jobs. Jobs that differ only in which rows they add up have [`CommonWeights`].
//!
//! A shard's [`Timelines`] need no layout. They serve questions that touch few of its vertices.

mod common;
mod differences;
mod fold;
mod kept;
mod numbers;
mod order;
#[cfg(test)]
mod tests;
mod timelines;
mod values;

pub use phantom_format::columns::bits::extract_bits;

pub use self::common::CommonWeights;
pub use self::fold::Folded;
pub use self::kept::KeptEdges;
pub use self::numbers::Beside;
pub use self::order::{BlockEdge, EdgeOrder};
pub use self::timelines::{Band, BlockRows, Timelines};
pub use self::values::{EdgeValues, Filling};
