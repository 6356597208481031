//! The order of the message slots between two nodes, on which both must agree.
//!
//! Mirrors are ordered by the number of the master that they stand for, and phantoms by their target and then their
//! source. Each node knows the other's numbers, so each can sort its own ends into that order.

use super::cut::{LEAVING, SortKey};
use crate::compress::Numbers;
use crate::entry::Entry;
use crate::terminals::Terminals;

/// This node's ends of its message slots with one peer, on one side.
pub struct SlotEnds {
    /// How many of the peer's masters are mirrored here.
    pub mirrors: usize,
    /// The masters that the peer mirrors, then this end of each phantom, each in the agreed order.
    pub terminals: Numbers,
    /// How many of the terminals the peer mirrors.
    pub mirrored: usize,
}

impl SlotEnds {
    /// Orders the masters that the peer has `mirrored`, and the `phantoms`, whose major end is their target.
    pub fn new(side: usize, mirrors: usize, mut mirrored: Vec<u32>, mut phantoms: Vec<SortKey>) -> Self {
        mirrored.sort_unstable();
        phantoms.sort_unstable();
        let mirrored_ends = mirrored.iter().map(|&master| Entry::new(master as usize, false));
        let phantom_ends =
            phantoms.iter().map(|edge| if side == LEAVING { edge.minor() } else { edge.major() });
        let terminals = Terminals::pack(mirrored_ends.chain(phantom_ends));
        Self { mirrors, terminals, mirrored: mirrored.len() }
    }
}
