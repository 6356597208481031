//! A node's layout.

use std::ops::Range;

use crate::degrees::Degrees;
use crate::keys::Keys;
use crate::numbering::Numbering;
use crate::rule::Rule;
use crate::side::Side;

/// What one node holds of a snapshot while jobs run on it.
///
/// Its proxies are numbered from zero: first the masters, then the mirrors of each side.
pub struct Layout {
    /// Where every vertex lives.
    pub numbering: Numbering,
    /// The edges that leave this node's masters, then those that arrive at them.
    pub sides: [Side; 2],
    /// By master.
    pub degrees: Degrees,
    /// By local shard and index.
    pub(crate) keys: Vec<Keys>,
    /// By which its mirrors were elected.
    pub(crate) rule: Rule,
}

impl Layout {
    /// The number of proxies.
    pub fn proxies(&self) -> usize {
        self.sides[1].mirror_proxies().end
    }

    /// The number of marks. Sets of masters and message slots have a bit for each, called its *mark*. That of a master
    /// or of a slot that ends at a mirror is its proxy number. The slots that end at terminals come after those.
    pub fn marks(&self) -> usize {
        self.first_terminal_marks()[1] + self.sides[1].terminal_count()
    }

    /// The mark of each side's first terminal.
    pub fn first_terminal_marks(&self) -> [usize; 2] {
        [self.proxies(), self.proxies() + self.sides[0].terminal_count()]
    }

    /// The marks of a side's message slots with one peer: those of its mirrors, and then those of its terminals.
    #[inline]
    pub fn marks_to(&self, side: usize, peer: usize) -> [Range<usize>; 2] {
        let slots = &self.sides[side].peers[peer];
        let first_mirror = self.sides[side].mirror_proxies().start;
        let first_terminal = self.first_terminal_marks()[side];
        [
            first_mirror + slots.mirrors.start..first_mirror + slots.mirrors.end,
            first_terminal + slots.mirrored.start..first_terminal + slots.phantoms.end,
        ]
    }

    /// Visits the masters at this end of one of a side's message slots, given its mark.
    #[inline]
    pub fn for_each_master(&self, side: usize, mark: usize, mut visit: impl FnMut(usize)) {
        let first_terminal = self.first_terminal_marks()[side];
        let side = &self.sides[side];
        match mark.checked_sub(first_terminal) {
            Some(terminal) => visit(side.terminals.get(terminal).number()),
            None => {
                side.members.row(mark - side.mirror_proxies().start).for_each(|member| visit(member.number()))
            }
        }
    }

    /// The keys of one local shard, by index.
    pub fn keys(&self, local_shard: usize) -> impl Iterator<Item = i64> {
        self.keys[local_shard].iter()
    }

    /// The key of a master.
    #[inline]
    pub fn key(&self, master: usize) -> i64 {
        let (local_shard, index) = self.numbering.split(master);
        self.key_at(local_shard, index)
    }

    /// The key of the vertex at an index of a local shard.
    #[inline]
    pub fn key_at(&self, local_shard: usize, index: usize) -> i64 {
        self.keys[local_shard].get(index)
    }

    /// The smallest key among 64 vertices of a local shard, given the index of the first, which is a multiple of 64.
    #[inline]
    pub fn least_key_from(&self, local_shard: usize, index: usize) -> i64 {
        self.keys[local_shard].least_from(index)
    }
}
