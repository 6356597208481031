//! The three ways in which a layout stores numbers in few bits.
//!
//! | | Packs | Reads | Holds |
//! |---|---|---|---|
//! | [`Frames`] | 64 numbers as distances from their least | any one, in constant time | offsets, terminals, degrees, keys |
//! | [`Deltas`] | 8 differences at the width of their largest | running sums, from any position on | the entries of rows |
//! | [`Numbers`] | the same, with no index | only from the start | either of those, while it is being built |
//!
//! The sizes and speeds of other encodings are in `journal/compressed-layout.md`.

mod deltas;
mod frames;
mod numbers;

pub(crate) use self::deltas::{Deltas, Sums};
pub(crate) use self::frames::Frames;
pub(crate) use self::numbers::Numbers;
