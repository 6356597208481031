//! What a [tail](super::tail) keeps for the vertices that it reaches.
//!
//! Masters have their visits in blocks, which are made when the tail first comes to them. A tail thus takes memory in
//! proportion to what it reaches, and vertices that are close in the layout are close here too.

use std::ops::{Deref, DerefMut};

use phantom_runtime::prefetch;

use super::arrays::Masks;

const BLOCK: usize = 8;

/// The distance of the frontier. A master that the levels have seen, or that is filtered out, is nearer.
pub(super) const FRONTIER: u32 = 1;
const OUTSIDE: u32 = 0;
const UNREACHED: u32 = u32::MAX;

/// What a tail may take for each master: a visit, a place in the queue, and a share of two numbers for its block.
pub(super) const TAIL_BYTES: usize = size_of::<Visit>() + 8 + 2 * size_of::<u32>() / BLOCK;

/// A vertex of a tail. Its σ is `paths` × 2^`exponent`, and what was passed back to it is `sum` / 2^`exponent`.
#[derive(Clone, Copy, Default)]
pub(super) struct Visit {
    pub distance: u32,
    /// How many neighbours it has yet to hear from.
    pub awaited: u32,
    /// Whether it has taken paths from another node.
    pub owes_receipts: bool,
    pub exponent: i32,
    pub paths: f64,
    pub sum: f64,
}

impl Visit {
    fn blank(master: usize, unseen: &Masks, lane: usize) -> Self {
        let is_unseen = master < unseen.masters() && unseen.get(master) >> lane & 1 == 1;
        Self { distance: if is_unseen { UNREACHED } else { OUTSIDE }, ..Self::default() }
    }

    pub fn is_reached(&self) -> bool {
        self.distance != OUTSIDE && self.distance != UNREACHED
    }
}

/// The visits of one tail on this node, by position.
pub(super) struct Visits {
    visits: Vec<Visit>,
    /// For each block of masters, where its visits end, or zero if it has none.
    ends: Vec<u32>,
    /// For each block of visits, its first master.
    firsts: Vec<u32>,
}

impl Visits {
    pub fn new(masters: usize) -> Self {
        Self { visits: Vec::new(), ends: vec![0; masters.div_ceil(BLOCK)], firsts: Vec::new() }
    }

    /// The [size](Self::size) of a tail that reaches all of so many masters.
    pub fn largest(masters: usize) -> usize {
        masters.next_multiple_of(BLOCK) * TAIL_BYTES
    }

    /// Its bytes, with those that its queue may take.
    pub fn size(&self) -> usize {
        self.len() * TAIL_BYTES + (self.ends.len() - self.firsts.len()) * size_of::<u32>()
    }

    #[inline]
    pub fn position_of(&self, master: usize) -> Option<usize> {
        Some((self.ends[master / BLOCK] as usize).checked_sub(BLOCK)? + master % BLOCK)
    }

    #[inline]
    pub fn master_at(&self, position: usize) -> usize {
        self.firsts[position / BLOCK] as usize + position % BLOCK
    }

    /// Starts loading a master's visit, if it has one.
    #[inline]
    pub fn prefetch(&self, master: usize) {
        prefetch(self, (self.ends[master / BLOCK] as usize + master % BLOCK).wrapping_sub(BLOCK));
    }

    /// Gives a master's position, and makes its block if need be. The tail can reach only masters that are unseen in its
    /// lane.
    pub fn insert(&mut self, master: usize, unseen: &Masks, lane: usize) -> usize {
        self.position_of(master).unwrap_or_else(|| {
            let first = master - master % BLOCK;
            self.visits.extend((first..first + BLOCK).map(|master| Visit::blank(master, unseen, lane)));
            self.firsts.push(first as u32);
            self.ends[master / BLOCK] = self.len() as u32;
            self.len() - BLOCK + master % BLOCK
        })
    }

    /// Looks again at which of the masters that it has not reached are unseen. Their blocks may have been made before
    /// that was known.
    pub fn refresh(&mut self, unseen: &Masks, lane: usize) {
        for position in 0..self.len() {
            if !self[position].is_reached() {
                self[position] = Visit::blank(self.master_at(position), unseen, lane);
            }
        }
    }
}

impl Deref for Visits {
    type Target = [Visit];

    #[inline]
    fn deref(&self) -> &[Visit] {
        &self.visits
    }
}

impl DerefMut for Visits {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Visit] {
        &mut self.visits
    }
}
