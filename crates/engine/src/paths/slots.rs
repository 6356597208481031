//! One numbering of the message slots between two nodes, which serves both directions.
//!
//! Slots are numbered as the node that the edges leave sees them: its mirrors, then its terminals. A request and its
//! reply thus name a slot alike.

use std::ops::Range;

use phantom_layout::Layout;

use super::arrays::Member;
use super::senders::Senders;

/// Consecutive message slots that all end the same way on this node.
pub(super) struct Stretch {
    pub slots: Range<usize>,
    /// Whether they end at mirrors rather than terminals.
    pub has_mirrors: bool,
    /// What to add, wrapping, to a slot to get its mirror or terminal.
    pub offset: usize,
}

impl Stretch {
    /// One side's slots with a peer, in ascending order.
    pub fn all(layout: &Layout, side: usize, peer: usize) -> [Self; 3] {
        let ends = &layout.sides[side].peers[peer];
        let mut ends = [(&ends.mirrors, true), (&ends.mirrored, false), (&ends.phantoms, false)];
        ends.swap(0, side);
        let mut next = 0;
        ends.map(|(ends, has_mirrors)| {
            let slots = next..next + ends.len();
            next = slots.end;
            Self { offset: ends.start.wrapping_sub(slots.start), slots, has_mirrors }
        })
    }

    /// The mirror or terminal at which one of its slots ends.
    #[inline]
    pub fn end(&self, slot: usize) -> usize {
        slot.wrapping_add(self.offset)
    }

    /// The positions of its slots in a list that is in ascending order of slot.
    pub fn positions<T>(&self, items: &[T], slot: impl Fn(&T) -> usize) -> Range<usize> {
        let position = |bound: usize| items.partition_point(|item| slot(item) < bound);
        position(self.slots.start)..position(self.slots.end)
    }
}

/// The numbers as [senders](super::senders) of some ascending slots with a peer, which end on one side.
pub(super) fn sender_numbers(layout: &Layout, side: usize, peer: usize, slots: &[Member]) -> Vec<u32> {
    let firsts = Senders::firsts(layout, side);
    let mut numbers = Vec::with_capacity(slots.len());
    for stretch in Stretch::all(layout, side, peer) {
        let first = firsts[usize::from(!stretch.has_mirrors)];
        let slots = &slots[stretch.positions(slots, |slot| slot.number())];
        numbers.extend(slots.iter().map(|slot| (first + stretch.end(slot.number())) as u32));
    }
    numbers
}

/// The peer and the slot of one of a side's mirrors or terminals.
#[inline]
pub(super) fn slot_of(layout: &Layout, side: usize, is_mirror: bool, end: usize) -> (usize, usize) {
    let peers = &layout.sides[side].peers;
    let peer =
        peers.partition_point(|ends| end >= if is_mirror { ends.mirrors.end } else { ends.phantoms.end });
    let ends = &peers[peer];
    let slot = match (is_mirror, side) {
        (true, 0) => end - ends.mirrors.start,
        (true, _) => end - ends.mirrors.start + ends.mirrored.len(),
        (false, 1) if end < ends.mirrored.end => end - ends.mirrored.start,
        (false, _) => end - ends.mirrored.start + ends.mirrors.len(),
    };
    (peer, slot)
}
