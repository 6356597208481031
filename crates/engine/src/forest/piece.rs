//! The name by which any node knows a piece of a component.

use bytemuck::Pod;

use crate::post::Letter;

/// A piece on any node: the rank in the high half, and in the low half the element that was at its root when it was named.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(super) struct Piece(pub u64);

impl Piece {
    pub fn new(rank: u32, root: u32) -> Self {
        Self(u64::from(rank) << 32 | u64::from(root))
    }

    pub fn rank(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn root(self) -> u32 {
        self.0 as u32
    }

    /// Its place in the scrambled order. No two have the same, and the search's piece on rank 0 comes first.
    pub fn place(self) -> u64 {
        let mix = |x: u64| (x ^ x >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mix(mix(self.0))
    }

    pub(super) fn letter(self, value: u64) -> Letter<u64> {
        Letter { peer: self.rank(), slot: self.root(), value }
    }
}
