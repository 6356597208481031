//! One direction of a node's edges: those that leave its masters, or those that arrive at them.

use std::ops::Range;

use crate::lists::Lists;
use crate::terminals::Terminals;

/// One direction of a node's edges, indexed from both ends so that it can be pushed or pulled.
pub struct Side {
    /// For each master, the proxies at the other end of its edges: masters here, then mirrors.
    pub neighbours: Lists,
    /// For each master, its terminals.
    pub terminals_of: Lists,
    /// For each mirror, its members.
    pub members: Lists,
    /// For each terminal, its master.
    pub terminals: Terminals,
    /// The message slots with each rank.
    pub peers: Vec<PeerSlots>,
    /// The proxy number of mirror 0.
    pub(crate) first_mirror: usize,
}

/// One side's message slots with one peer. The peer's opposite side has the same slots, seen from the other end.
#[derive(Clone, Debug)]
pub struct PeerSlots {
    /// Mirrors here, which are the peer's `mirrored`.
    pub mirrors: Range<usize>,
    /// Terminals of masters that the peer mirrors, which are the peer's `mirrors`.
    pub mirrored: Range<usize>,
    /// Terminals with no mirror at either end. They follow `mirrored` directly.
    pub phantoms: Range<usize>,
}

impl Side {
    /// The proxy numbers of this side's mirrors.
    #[inline]
    pub fn mirror_proxies(&self) -> Range<usize> {
        self.first_mirror..self.first_mirror + self.members.rows()
    }

    /// The number of message slots.
    pub fn slots(&self) -> usize {
        self.members.rows() + self.terminal_count()
    }

    /// The number of terminals.
    pub fn terminal_count(&self) -> usize {
        self.terminals.len()
    }
}
