//! The graph as a program sees it.
//!
//! [`handle`] defines [`Graph`] and makes containers. The other files each add one family of methods: work on this
//! node's vertices ([`vertex_map`], [`members`]), the ways to communicate ([`edges`], [`addresses`], [`reduce`], [`measures`]), what is built
//! on those ([`sources`], [`listing`]), and the [`output`]. [`jobs`] is for programs that answer several
//! jobs together, whose [`answers`] leave one by one, and [`loops`] for those that run for long.

mod addresses;
mod answers;
mod edges;
mod handle;
mod jobs;
mod listing;
mod loops;
mod measures;
mod members;
mod memory;
mod output;
mod reduce;
mod row;
mod sources;
mod vertex_map;

pub use self::handle::Graph;
pub use self::listing::{Sample, SourceList};
pub use self::loops::Loop;
pub use self::measures::{Over, Readings};
pub use self::members::Members;
pub use self::output::Output;
pub use self::row::{Key, OutputCell, OutputRow, OutputValue};
