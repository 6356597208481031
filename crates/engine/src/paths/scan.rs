//! Reading rows of a list, to find the entries that have a lane in common with their row.
//!
//! Rows are short, and which entries match is too random for a branch. So many rows are unpacked into one chunk, and
//! the chunk goes through a [sieve](super::sieve).

use std::convert::identity;
use std::mem::take;

use phantom_layout::{Entry, Layout, Lists, Piece, Side};

use super::arrays::{Lanes, Link, Masks, Member, keep_busy};
use super::sieve::{CHUNK, Far, Sieve, Tag};
use super::slots::Stretch;

/// Picking a row out of a list costs about as much as sweeping past this many rows or entries.
const PICKING: usize = 48;

/// One row in so many shows whether a piece is worth sweeping, before its rows are listed.
const SAMPLED_ONE_IN: usize = 31;

/// What a thread reuses from scan to scan.
pub(super) struct Chunk {
    sieve: Sieve,
    ends: [(u32, u32); CHUNK + 1],
    chosen: Vec<Member>,
    by_row: Vec<Member>,
    links: Vec<Link>,
}

impl Default for Chunk {
    fn default() -> Self {
        Self {
            sieve: Sieve::default(),
            ends: [(0, 0); _],
            chosen: Vec::new(),
            by_row: Vec::new(),
            links: Vec::new(),
        }
    }
}

/// One thread's scan. It gives links to `take` in the order of their rows, and must be [finished](Self::finish).
pub(super) struct Scan<'a> {
    chunk: &'a mut Chunk,
    far: Far<'a>,
    /// The lanes that take part.
    lanes: Lanes,
    take: &'a mut dyn FnMut(&[Link]),
    filled: Filled,
    /// How many rows and entries it has looked at.
    work: usize,
}

/// How far a chunk has been filled.
#[derive(Clone, Copy, Default)]
struct Filled {
    entries: usize,
    rows: usize,
    last_tag: Tag,
}

impl<'a> Scan<'a> {
    pub fn new(chunk: &'a mut Chunk, far: Far<'a>, lanes: Lanes, take: &'a mut dyn FnMut(&[Link])) -> Self {
        Self { chunk, far, lanes, take, filled: Filled::default(), work: 0 }
    }

    /// Reads the row of each member, which is its number plus `offset`, wrapping. Links call it by `name` of its
    /// position. The members are in ascending order.
    pub fn rows(&mut self, lists: &Lists, members: &[Member], offset: usize, name: impl Fn(usize) -> u32) {
        let row = |member: &Member| member.number().wrapping_add(offset);
        let named = |i: usize| Member { number: name(i), lanes: members[i].lanes };
        if let [first, .., last] = members
            && let piece = lists.piece(row(first)..row(last) + 1)
            && is_dense(members.len(), &piece)
        {
            let mut by_row = take(&mut self.chunk.by_row);
            by_row.clear();
            by_row.resize(piece.rows.len(), Member::default());
            (0..members.len()).for_each(|i| by_row[row(&members[i]) - piece.rows.start] = named(i));
            self.sweep(lists, &piece, |row| by_row[row - piece.rows.start]);
            self.chunk.by_row = by_row;
            return;
        }
        lists.for_rows(members, row, identity, |i, mut entries| {
            while members[i].lanes != 0 && !entries.is_empty() {
                let len = entries.unpack(&mut self.chunk.sieve.entries[self.filled.entries..]);
                self.end_row(named(i), len);
            }
        });
    }

    /// Reads the masters behind some of a side's message slots with a peer. Links call a slot by `name` of its position.
    pub fn slots(
        &mut self,
        layout: &Layout,
        side: usize,
        peer: usize,
        slots: &[Member],
        name: impl Fn(usize) -> u32,
    ) {
        let Side { members, terminals, .. } = &layout.sides[side];
        for stretch in Stretch::all(layout, side, peer) {
            let positions = stretch.positions(slots, |slot| slot.number());
            if stretch.has_mirrors {
                self.rows(members, &slots[positions.clone()], stretch.offset, |i| name(positions.start + i));
                continue;
            }
            self.pairs(positions.map(|position| {
                let slot = slots[position];
                (Member { number: name(position), ..slot }, terminals.get(stretch.end(slot.number())))
            }));
        }
    }

    /// Reads those rows of a piece whose mask has any lane that takes part.
    pub fn piece(&mut self, lists: &Lists, piece: &Piece, masks: &Masks) {
        let lanes = self.lanes;
        let member = |row: usize| Member::new(row, masks.get(row) & lanes);
        self.work += piece.rows.len();
        let sampled =
            piece.rows.clone().step_by(SAMPLED_ONE_IN).filter(|&row| member(row).lanes != 0).count();
        if is_dense(sampled.saturating_sub(1) * SAMPLED_ONE_IN, piece) {
            return self.sweep(lists, piece, member);
        }
        let mut chosen = take(&mut self.chunk.chosen);
        keep_busy(piece.rows.clone().map(member), &mut chosen);
        self.rows(lists, &chosen, 0, |i| chosen[i].number);
        self.chunk.chosen = chosen;
    }

    /// Reads all rows of a piece. `member` says what links call a row, and gives its lanes.
    pub fn sweep(&mut self, lists: &Lists, piece: &Piece, member: impl Fn(usize) -> Member) {
        self.sift();
        let mut sweep = lists.sweep(piece);
        while let Some((_, rows)) = sweep.next_chunk(&mut self.chunk.sieve.entries, &mut self.chunk.ends) {
            let mut filled = Filled::default();
            for position in 0..rows {
                let (row, end) = self.chunk.ends[position];
                self.chunk.add_row(&mut filled, member(row as usize), self.lanes, end as usize);
            }
            self.filled = filled;
            self.sift();
        }
    }

    /// Reads rows that have one entry each.
    #[inline]
    pub fn pairs(&mut self, mut pairs: impl Iterator<Item = (Member, Entry)>) {
        loop {
            // These stay in registers, which fields would not.
            let mut filled = self.filled;
            let lanes = self.lanes;
            let chunk = &mut *self.chunk;
            for (position, (row, entry)) in (filled.entries..CHUNK).zip(&mut pairs) {
                chunk.sieve.entries[position] = entry;
                chunk.add_row(&mut filled, row, lanes, position + 1);
            }
            self.filled = filled;
            if filled.entries < CHUNK {
                return;
            }
            self.sift();
        }
    }

    /// Hands on the last links, and says how many rows and entries it looked at.
    pub fn finish(mut self) -> usize {
        self.sift();
        self.hand_on();
        self.work
    }

    /// Says whose entries have just been put in the chunk.
    #[inline]
    fn end_row(&mut self, row: Member, len: usize) {
        let end = self.filled.entries + len;
        self.chunk.add_row(&mut self.filled, row, self.lanes, end);
        if end == CHUNK {
            self.sift();
        }
    }

    /// Turns the chunk's entries into links, and empties it.
    #[inline(never)]
    fn sift(&mut self) {
        let Filled { entries, last_tag, .. } = take(&mut self.filled);
        // What lies beyond the last entry is in no lane.
        if let Some(step) = self.chunk.sieve.steps.get_mut(entries) {
            *step = last_tag.wrapping_neg();
        }
        let Chunk { sieve, links, .. } = &mut *self.chunk;
        sieve.sift(entries, self.far, links);
        self.work += entries;
        if links.len() >= CHUNK {
            self.hand_on();
        }
    }

    fn hand_on(&mut self) {
        if !self.chunk.links.is_empty() {
            (self.take)(&self.chunk.links);
            self.chunk.links.clear();
        }
    }
}

/// Whether sweeping all of a piece is cheaper than picking out so many of its rows.
fn is_dense(chosen: usize, piece: &Piece) -> bool {
    piece.rows.len() + piece.entries.len() <= chosen * PICKING
}

impl Chunk {
    /// Adds a row that has the entries from the last row's up to `end`, and at least one.
    #[inline(always)]
    fn add_row(&mut self, filled: &mut Filled, row: Member, lanes: Lanes, end: usize) {
        let row = Member { lanes: row.lanes & lanes, ..row };
        let tag = 2 * filled.rows as Tag + Tag::from(row.lanes != 0);
        self.sieve.steps[filled.entries % CHUNK] = tag.wrapping_sub(filled.last_tag);
        self.sieve.rows[filled.rows % CHUNK] = row;
        *filled = Filled { entries: end, rows: filled.rows + 1, last_tag: tag };
    }
}
