//! Pulling: for each row of a list, merge what the proxies in it are sending.
//!
//! A read at random takes as long as a hundred additions, and which neighbours send is too random for a branch.
//! So a pull first collects the proxies that count, without branching, and then reads them with the loads started
//! well ahead.

use std::cell::Cell;
use std::ops::Range;

use phantom_layout::{Entry, Lists, Piece};
use phantom_runtime::prefetch;

use super::sieve::{CHUNK, GROUP, Sieve};
use super::step::{Flow, Superstep};
use crate::bits::{Bits, ones};
use crate::cells::AHEAD;
use crate::update::Update;

/// Which rows of a piece to pull.
#[derive(Clone, Copy)]
pub(super) enum Rows<'a> {
    Every,
    /// Those in a set, whose given bit stands for row 0.
    In(&'a Bits, usize),
    /// Those in the first set and not in the second.
    Except(&'a Bits, &'a Bits),
}

impl<U: Update> Superstep<'_, U> {
    /// Calls `emit`, in order, with each row in which any proxy is sending. `all` promises that every proxy is.
    #[inline]
    pub(super) fn pull(
        &self,
        lists: &Lists,
        piece: &Piece,
        rows: Rows,
        flow: Flow,
        all: bool,
        mut emit: impl FnMut(usize, U),
    ) {
        if size_of::<U>() == 0 {
            let sending = self.buffers.sending.test();
            // A second signal would add nothing, so a row is left at its first sender.
            let mut visit = |rows: &[u32]| {
                lists.for_rows(
                    rows,
                    |&row| row as usize,
                    |i, span| {
                        let span = span.start.max(piece.entries.start)..span.end.min(piece.entries.end);
                        if lists.entries.range(span).any(|proxy| sending(proxy.number())) {
                            emit(rows[i] as usize, U::NOTHING);
                        }
                    },
                )
            };
            let mut waiting = [0; 1024];
            let mut len = 0;
            rows.for_each(piece, |row| {
                waiting[len] = row as u32;
                len = (len + 1) % waiting.len();
                if len == 0 {
                    visit(&waiting);
                }
            });
            return visit(&waiting[..len]);
        }
        let filter = (!all || flow.skip_mutual).then_some((&self.buffers.sending, flow.skip_mutual));
        // SAFETY: a list holds only proxies that nothing writes during this half of the superstep.
        let mut chunk = Chunk::new(unsafe { self.buffers.outbox.share() }, filter, emit);
        match rows {
            Rows::Every => chunk.add_piece(lists, piece),
            _ => rows.for_each(piece, |row| chunk.add_row(lists, row, lists.span_in(row, piece))),
        }
        chunk.finish();
    }
}

impl Rows<'_> {
    #[inline]
    fn for_each(self, piece: &Piece, mut visit: impl FnMut(usize)) {
        match self {
            Self::Every => piece.rows.clone().for_each(visit),
            Self::Except(set, done) => {
                for (first, bits) in set.words(piece.rows.clone()) {
                    ones(first, bits & !done.word(first)).for_each(&mut visit);
                }
            }
            Self::In(set, first) => {
                set.for_each(first + piece.rows.start..first + piece.rows.end, |bit| visit(bit - first))
            }
        }
    }
}

/// Entries that are waiting to be read, and the rows that they belong to.
struct Chunk<'a, U: Update, F> {
    outbox: &'a [Cell<U::Wire>],
    /// The proxies that count, and whether edges with a twin do not. Absent if all do.
    filter: Option<(&'a Bits, bool)>,
    sieve: Sieve,
    emit: F,
    entries: [Entry; CHUNK + AHEAD],
    len: usize,
    /// Each row that has any of the entries, and where they end.
    ends: [(u32, u32); CHUNK + 1],
    rows: usize,
    /// The latest row's total, which the next chunk may add to.
    open: Option<(u32, U)>,
}

impl<'a, U: Update, F: FnMut(usize, U)> Chunk<'a, U, F> {
    #[inline]
    fn new(outbox: &'a [Cell<U::Wire>], filter: Option<(&'a Bits, bool)>, emit: F) -> Self {
        let sieve = Sieve::new();
        let entries = [Entry::default(); _];
        Self { outbox, filter, sieve, emit, entries, len: 0, ends: [(0, 0); _], rows: 0, open: None }
    }

    /// Appends as many of a range of entries as there is room for, and says how many.
    #[inline]
    fn unpack(&mut self, lists: &Lists, span: Range<usize>) -> usize {
        let count = span.len().min(CHUNK - self.len);
        lists
            .entries
            .unpack(span.start, &mut self.entries[self.len..].as_chunks_mut().0[..count.div_ceil(GROUP)]);
        self.len += count;
        count
    }

    /// Collects every row in one sweep over the entries, which takes no branch at the end of each row.
    #[inline]
    fn add_piece(&mut self, lists: &Lists, piece: &Piece) {
        let mut row = piece.rows.start;
        for start in piece.entries.clone().step_by(CHUNK) {
            let len = self.unpack(lists, start..piece.entries.end);
            let sifted = self.sift();
            let mut rows = 0;
            let mut last = 0;
            for end in lists.ends(row..piece.rows.end) {
                let count = len.min(end - start);
                let kept = if sifted { self.sieve.among(count) } else { count };
                self.ends[rows] = (row as u32, kept as u32);
                rows += usize::from(kept > last);
                last = kept;
                if end > start + len {
                    break;
                }
                row += 1;
            }
            self.rows = rows;
            self.read();
        }
    }

    #[inline]
    fn add_row(&mut self, lists: &Lists, row: usize, mut span: Range<usize>) {
        while !span.is_empty() {
            span.start += self.unpack(lists, span.clone());
            self.ends[self.rows] = (row as u32, self.len as u32);
            self.rows += 1;
            if self.len == CHUNK {
                self.read_rows();
            }
        }
    }

    /// Drops the entries that do not count, and says whether there may have been any.
    #[inline]
    fn sift(&mut self) -> bool {
        let Some((set, skip_mutual)) = self.filter else { return false };
        self.sieve.sift(&mut self.entries[..self.len.next_multiple_of(GROUP)], set, skip_mutual);
        true
    }

    fn read_rows(&mut self) {
        if self.rows > 0 && self.sift() {
            let mut rows = 0;
            let mut last = 0;
            for i in 0..self.rows {
                let row = self.ends[i].0;
                let kept = self.sieve.among(self.ends[i].1 as usize);
                self.ends[rows] = (row, kept as u32);
                rows += usize::from(kept > last);
                last = kept;
            }
            self.rows = rows;
        }
        self.read();
    }

    #[inline(never)]
    fn read(&mut self) {
        let outbox = self.outbox;
        let proxies = &self.entries;
        proxies[..AHEAD].iter().for_each(|proxy| prefetch(outbox, proxy.number()));
        let mut next = 0;
        if let Some(&(first_row, _)) = self.ends[..self.rows].first() {
            let (mut open_row, mut total) = self.open.unwrap_or((first_row, U::NOTHING));
            for &(row, end) in &self.ends[..self.rows] {
                if row != open_row {
                    (self.emit)(open_row as usize, total);
                    open_row = row;
                    total = U::NOTHING;
                }
                let end = end as usize;
                for (&proxy, &later) in proxies[next..end].iter().zip(&proxies[next + AHEAD..end + AHEAD]) {
                    prefetch(outbox, later.number());
                    total = total.merge(U::unpack(outbox[proxy.number()].get()));
                }
                next = end;
            }
            self.open = Some((open_row, total));
        }
        self.len = 0;
        self.rows = 0;
    }

    fn finish(&mut self) {
        self.read_rows();
        if let Some((row, total)) = self.open {
            (self.emit)(row as usize, total);
        }
    }
}
