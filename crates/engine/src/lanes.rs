//! Sets of lanes.
//!
//! A program that answers several jobs together gives each job, or each source, a *lane*: a place in what every vertex
//! holds and sends. One read of a neighbour then serves all lanes.

use std::ops::{BitAnd, BitOr, Not};

use bytemuck::Pod;

/// A bit for each lane.
pub trait LaneMask:
    Pod + Eq + Send + Sync + Into<u64> + BitAnd<Output = Self> + BitOr<Output = Self> + Not<Output = Self>
{
    /// How many lanes it has room for.
    const LANES: usize = 8 * size_of::<Self>();

    /// The lowest bits of a word.
    fn of(lanes: u64) -> Self;
}

macro_rules! lane_mask {
    ($($type:ty),*) => {$(
        impl LaneMask for $type {
            #[inline(always)]
            fn of(lanes: u64) -> Self {
                lanes as Self
            }
        }
    )*};
}

lane_mask!(u8, u16, u32, u64);

/// The lanes, or the jobs, whose bit is set, in ascending order.
#[inline]
pub fn ones(mask: impl Into<u64>) -> impl Iterator<Item = usize> {
    crate::bits::ones(0, mask.into())
}
