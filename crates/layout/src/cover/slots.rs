//! The order of the message slots between two nodes, on which both must agree.
//!
//! Mirrors are ordered by the number of the master that they stand for, and phantoms by their target and then their
//! source. Each node knows the other's numbers, so each can sort its own ends into that order.

use super::cut::{LEAVING, SortKey};
use crate::offsets::ShortOffset;
use crate::packed::{Entry, Packed};

/// This node's ends of its message slots with one peer, on one side. Each list is in the agreed order.
pub struct SlotEnds {
    /// How many members each mirror here has.
    pub mirror_sizes: Vec<ShortOffset>,
    /// Those members, mirror after mirror.
    pub members: Packed,
    /// The masters that the peer mirrors, then this end of each phantom.
    pub terminals: Packed,
    /// How many of the terminals the peer mirrors.
    pub mirrored: usize,
}

impl SlotEnds {
    pub fn mirror_count(&self) -> usize {
        self.mirror_sizes.len()
    }
}

/// One side's message slots, in the order in which they were found.
#[derive(Default)]
pub struct UnsortedSlots {
    /// The edges that use a mirror here. The major end is the mirrored one.
    pub members: Vec<SortKey>,
    /// The masters that the peer mirrors.
    pub mirrored: Vec<u32>,
    /// The edges with no mirror. The major end is the target.
    pub phantoms: Vec<SortKey>,
}

impl UnsortedSlots {
    pub fn sort(mut self, side: usize, masters: usize) -> SlotEnds {
        self.members.sort_unstable();
        self.mirrored.sort_unstable();
        self.phantoms.sort_unstable();

        let mirrors = self.members.chunk_by(|a, b| a.major().number() == b.major().number());
        let members = self.members.iter().map(|edge| edge.minor());
        let mirrored = self.mirrored.iter().map(|&master| Entry::new(master as usize, false));
        let phantoms =
            self.phantoms.iter().map(|edge| if side == LEAVING { edge.minor() } else { edge.major() });
        SlotEnds {
            mirror_sizes: mirrors.map(|members| members.len() as ShortOffset).collect(),
            members: Packed::collect(members.len(), masters, members),
            terminals: Packed::collect(mirrored.len() + phantoms.len(), masters, mirrored.chain(phantoms)),
            mirrored: self.mirrored.len(),
        }
    }
}
