//! Reading rows of a list, to find the entries that have a lane in common with their row.
//!
//! Rows are short, and which entries match is too random for a branch. So many rows are unpacked into one chunk, and
//! the chunk is tested in loops that know nothing of where rows end.

use std::convert::identity;
use std::sync::atomic::Ordering::Relaxed;

use phantom_format::groups::GROUP;
use phantom_layout::{Cursor, Entry, Layout, Lists, Piece, Side, Sweep};
use phantom_runtime::prefetch;

use super::arrays::{Lanes, Link, Masks, Member};
use super::slots::Stretch;

const CHUNK: usize = Sweep::CHUNK;

/// How many entries ahead their masks are loaded.
const AHEAD: usize = 96;

/// Links are handed on once there are this many.
const LINKS: usize = 2 * CHUNK;

/// What a thread reuses from scan to scan.
pub(super) struct Chunk {
    entries: [Entry; CHUNK + AHEAD],
    /// Each row that has any of the entries, and where they end.
    ends: [(u32, u32); CHUNK + 1],
    /// For each of those rows, what its links call it, and its lanes.
    rows: [Member; CHUNK],
    /// For each entry, the position of its row.
    owners: [u16; CHUNK + 1],
    /// For each entry, the lanes that it has in common with its row.
    common: [Lanes; CHUNK],
    chosen: Vec<Member>,
    links: Vec<Link>,
}

impl Default for Chunk {
    fn default() -> Self {
        Self {
            entries: [Entry::default(); _],
            ends: [(0, 0); _],
            rows: [Member::default(); _],
            owners: [0; _],
            common: [0; _],
            chosen: Vec::new(),
            links: Vec::new(),
        }
    }
}

/// Which end of a link its row is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowIs {
    From,
    To,
}

/// One thread's scan. It gives links to `take` in the order of their rows, and must be [finished](Self::finish).
pub(super) struct Scan<'a> {
    chunk: &'a mut Chunk,
    row_is: RowIs,
    /// The lanes of the entries.
    masks: &'a Masks,
    take: &'a mut dyn FnMut(&[Link]),
    len: usize,
    rows: usize,
    /// How many entries it has read.
    work: usize,
}

impl<'a> Scan<'a> {
    pub fn new(
        chunk: &'a mut Chunk,
        row_is: RowIs,
        masks: &'a Masks,
        take: &'a mut dyn FnMut(&[Link]),
    ) -> Self {
        Self { chunk, row_is, masks, take, len: 0, rows: 0, work: 0 }
    }

    /// Reads the row of each member, which is its number plus `offset`, wrapping. Links call it by `name` of its
    /// position.
    pub fn rows(&mut self, lists: &Lists, members: &[Member], offset: usize, name: impl Fn(usize) -> u32) {
        let row = |member: &Member| member.number().wrapping_add(offset);
        lists.for_rows(members, row, identity, |i, entries| {
            self.add_row(Member { number: name(i), lanes: members[i].lanes }, entries);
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
            for position in positions {
                let slot = slots[position];
                self.pair(
                    Member { number: name(position), ..slot },
                    terminals.get(stretch.end(slot.number())),
                );
            }
        }
    }

    /// Reads those rows of a piece whose mask has any of `lanes`.
    pub fn piece(&mut self, lists: &Lists, piece: &Piece, masks: &Masks, lanes: Lanes) {
        let all = masks.all();
        let member = |row: usize| Member::new(row, all[row].load(Relaxed) & lanes);
        let mut chosen = std::mem::take(&mut self.chunk.chosen);
        chosen.resize(chosen.len().max(piece.rows.len()), Member::default());
        let mut len = 0;
        for member in piece.rows.clone().map(member) {
            chosen[len] = member;
            len += usize::from(member.lanes != 0);
        }
        self.work += piece.rows.len();
        // Sweeping every row is cheaper than picking rows out, as long as no more than half are thrown away.
        if len * 2 >= piece.rows.len() {
            self.sweep(lists, piece, member);
        } else {
            self.rows(lists, &chosen[..len], 0, |i| chosen[i].number);
        }
        self.chunk.chosen = chosen;
    }

    /// Reads all rows of a piece. `member` says what links call a row, and gives its lanes.
    pub fn sweep(&mut self, lists: &Lists, piece: &Piece, member: impl Fn(usize) -> Member) {
        self.sift();
        let mut sweep = lists.sweep(piece);
        while let Some((positions, rows)) = sweep.next_chunk(&mut self.chunk.entries, &mut self.chunk.ends) {
            self.len = positions.len();
            self.rows = rows;
            for (place, &(row, _)) in self.chunk.rows.iter_mut().zip(&self.chunk.ends[..self.rows]) {
                *place = member(row as usize);
            }
            self.sift();
        }
    }

    /// Reads a row that has one entry.
    #[inline]
    pub fn pair(&mut self, row: Member, entry: Entry) {
        self.chunk.entries[self.len] = entry;
        self.len += 1;
        self.end_row(row);
    }

    /// Hands on the last links, and says how many rows and entries it looked at.
    pub fn finish(mut self) -> usize {
        self.sift();
        self.hand_on();
        self.work
    }

    #[inline]
    fn add_row(&mut self, row: Member, mut entries: Cursor) {
        while !entries.is_empty() {
            self.len += entries.unpack(&mut self.chunk.entries[self.len..CHUNK + GROUP]);
            self.end_row(row);
        }
    }

    #[inline]
    fn end_row(&mut self, row: Member) {
        self.chunk.ends[self.rows].1 = self.len as u32;
        self.chunk.rows[self.rows] = row;
        self.rows += 1;
        if self.len == CHUNK {
            self.sift();
        }
    }

    /// Turns the chunk's entries into links, and empties it.
    #[inline(never)]
    fn sift(&mut self) {
        let Chunk { entries, ends, rows, owners, common, links, .. } = &mut *self.chunk;
        let len = std::mem::take(&mut self.len);
        let masks = self.masks.all();
        let place = |entry: &Entry| entry.number().min(masks.len() - 1);
        entries[..len.min(AHEAD)].iter().for_each(|entry| prefetch(masks, place(entry)));
        owners[..len].fill(0);
        ends[..std::mem::take(&mut self.rows)].iter().for_each(|&(_, end)| owners[end as usize] = 1);
        let mut row = 0;
        for i in 0..len.min(CHUNK) {
            prefetch(masks, place(&entries[i + AHEAD]));
            row += usize::from(owners[i]);
            owners[i] = row as u16;
            common[i] = masks[place(&entries[i])].load(Relaxed) & rows[row % CHUNK].lanes;
        }

        let padded = len.next_multiple_of(64);
        common[len..padded].fill(0);
        for (group, lanes) in common[..padded].as_chunks::<64>().0.iter().enumerate() {
            let mut matches = not_empty(lanes);
            let row_is = self.row_is;
            links.extend((0..matches.count_ones()).map(|_| {
                let i = (group * 64 + matches.trailing_zeros() as usize) % CHUNK;
                matches &= matches.wrapping_sub(1);
                let row = rows[usize::from(owners[i]) % CHUNK].number;
                let entry = entries[i].number() as u32;
                let (from, to) = if row_is == RowIs::From { (row, entry) } else { (entry, row) };
                Link { from, to, lanes: common[i] }
            }));
        }
        self.work += len;
        if links.len() + CHUNK > LINKS {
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

/// A bit for each of some masks, which says whether it has any lane.
#[inline]
fn not_empty(masks: &[Lanes; 64]) -> u64 {
    let bytes: [u64; 8] = bytemuck::cast(masks.map(|lanes| u8::from(lanes != 0)));
    // The product moves the lowest bit of each byte into the highest byte.
    let bits = |bytes: u64| u64::from_le(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    bytes.into_iter().rfold(0, |all, bytes| all << 8 | bits(bytes))
}
