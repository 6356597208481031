//! Reading scattered rows as one stream of entries, so that the loop over them has no branch at the end of each row.

use std::convert::identity;

use phantom_format::groups::GROUP;
use phantom_layout::{Cursor, Entry, Lists};

use crate::edge_masks::Masks;

/// The entries that are handed on together.
pub(crate) const CHUNK: usize = 1024;

/// Entries that have been unpacked and not yet handed on.
pub(crate) struct Stream {
    entries: [Entry; CHUNK + GROUP],
    len: usize,
    read_so_far: usize,
}

impl Stream {
    pub fn new() -> Self {
        Self { entries: [Entry::default(); _], len: 0, read_so_far: 0 }
    }

    /// How many rows and entries it has been given.
    pub fn read_so_far(&self) -> usize {
        self.read_so_far
    }

    /// The place in the next chunk of the next entry that is added.
    pub fn waiting(&self) -> usize {
        self.len
    }

    /// Calls `visit` with the entries of some rows that the masks keep, a chunk at a time.
    #[inline]
    pub fn read(
        &mut self,
        lists: &Lists,
        masks: Option<Masks>,
        rows: &[u32],
        mut visit: impl FnMut(&mut [Entry]),
    ) {
        if lists.len() > 0 {
            lists.for_rows(
                rows,
                |&row| row as usize,
                identity,
                |_, entries| self.add(entries, masks, &mut visit),
            );
            self.flush(visit);
        }
    }

    /// Adds those of some entries that the masks keep, and calls `visit` with each chunk that they fill.
    #[inline(always)]
    pub fn add(&mut self, mut entries: Cursor, masks: Option<Masks>, mut visit: impl FnMut(&mut [Entry])) {
        self.read_so_far += 1;
        while !entries.is_empty() {
            let position = entries.positions().start;
            let run = self.len..self.len + entries.unpack(&mut self.entries[self.len..]);
            self.len = masks.map_or(run.end, |masks| masks.sift(position, &mut self.entries, run, self.len));
            if self.len == CHUNK {
                self.flush(&mut visit);
            }
        }
    }

    /// Calls `visit` with what is left.
    #[inline(never)]
    pub fn flush(&mut self, mut visit: impl FnMut(&mut [Entry])) {
        self.read_so_far += self.len;
        visit(&mut self.entries[..std::mem::take(&mut self.len)]);
    }
}
