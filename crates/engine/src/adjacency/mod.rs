//! Plain lists of neighbours, for the primitives that must tell one neighbour from another.
//!
//! A layout knows a remote neighbour only by its message slot, which may stand for many. Here the vertices of all nodes have
//! [`names`] in one range, and the [`listing`] gives each vertex the names of its neighbours. Those of other nodes then become
//! [`ghosts`], so that one array can hold a value for every vertex that a row mentions. Nodes [`talk`] about vertices by their
//! names, in [`parcels`].

mod ghosts;
mod listing;
mod names;
mod parcels;
mod talk;

pub(crate) use self::ghosts::{Ghosts, Subscribers};
pub(crate) use self::listing::{Listing, RowPlace};
pub use self::names::Name;
pub(crate) use self::names::Names;
pub(crate) use self::parcels::{Packer, Parcel};
pub use self::talk::Outbox;
pub(crate) use self::talk::{Combiner, Talk, Wanted};

use std::sync::atomic::AtomicU32;

/// Lets many threads write an array at once.
pub(crate) fn as_atomics(words: &mut [u32]) -> &[AtomicU32] {
    // SAFETY: the words are borrowed exclusively, and an atomic has the layout of its integer.
    unsafe { std::slice::from_raw_parts(words.as_mut_ptr().cast(), words.len()) }
}
