//! Pulling: for each row of a list, merge what the proxies in it are sending.
//!
//! A read at random takes as long as a hundred additions, and which neighbours send is too random for a branch.
//! So a pull first collects the proxies that count, without branching, and then reads them with the loads started
//! well ahead.

use std::cell::Cell;

use phantom_format::groups::GROUP;
use phantom_layout::{Cursor, Entry, ListPiece, Lists};
use phantom_runtime::prefetch;

use super::rows::Rows;
use super::sieve::{CHUNK, Sieve};
use super::step::{Flow, Superstep};
use crate::bits::Bits;
use crate::cells::AHEAD;
use crate::merge::Merge;

impl<U: Merge> Superstep<'_, U> {
    /// Calls `emit`, in order, with each row in which any proxy is sending.
    #[inline]
    pub(super) fn pull(
        &self,
        lists: &Lists,
        piece: &ListPiece,
        rows: Rows,
        flow: Flow,
        emit: impl FnMut(usize, U),
    ) {
        let filter = (&self.buffers.sending, flow.skip_mutual);
        // SAFETY: a list holds only proxies that nothing writes during this half of the superstep.
        let mut chunk = Chunk::new(unsafe { self.buffers.outbox.share() }, filter, emit);
        match rows {
            Rows::Every => chunk.add_piece(lists, piece),
            _ => rows.read(lists, piece, |row, entries| chunk.add_row(row, entries)),
        }
        chunk.finish();
    }
}

/// Entries that are waiting to be read, and the rows that they belong to.
struct Chunk<'a, U: Merge, F> {
    outbox: &'a [Cell<U>],
    /// The proxies that count, and whether edges with a twin do not.
    filter: (&'a Bits, bool),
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

impl<'a, U: Merge, F: FnMut(usize, U)> Chunk<'a, U, F> {
    #[inline]
    fn new(outbox: &'a [Cell<U>], filter: (&'a Bits, bool), emit: F) -> Self {
        let sieve = Sieve::new();
        let entries = [Entry::default(); _];
        Self { outbox, filter, sieve, emit, entries, len: 0, ends: [(0, 0); _], rows: 0, open: None }
    }

    #[inline]
    fn add_piece(&mut self, lists: &Lists, piece: &ListPiece) {
        let mut sweep = lists.sweep(piece);
        while let Some((positions, rows)) = sweep.next_chunk(&mut self.entries, &mut self.ends) {
            self.len = positions.len();
            self.rows = rows;
            self.read_rows();
        }
    }

    #[inline]
    fn add_row(&mut self, row: usize, mut entries: Cursor) {
        while !entries.is_empty() {
            self.len += entries.unpack(&mut self.entries[self.len..CHUNK + GROUP]);
            self.ends[self.rows] = (row as u32, self.len as u32);
            self.rows += 1;
            if self.len == CHUNK {
                self.read_rows();
            }
        }
    }

    /// Drops the entries that do not count, and the rows that then have none, and reads the rest.
    fn read_rows(&mut self) {
        let (set, skip_mutual) = self.filter;
        self.sieve.sift(&mut self.entries[..self.len.next_multiple_of(GROUP)], set, skip_mutual);
        let mut last = 0;
        for i in 0..std::mem::take(&mut self.rows) {
            let (row, end) = self.ends[i];
            let kept = self.sieve.among(end as usize);
            self.ends[self.rows] = (row, kept as u32);
            self.rows += usize::from(kept > last);
            last = kept;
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
                    total = total.merge(outbox[proxy.number()].get());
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
