//! Compact lists of edge ends.

use std::ops::Range;

use phantom_runtime::{Pages, prefetch};

/// One end of an edge: a number, and whether an edge also runs the opposite way between the same vertices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Entry(pub(crate) u32);

impl Entry {
    #[inline]
    /// An entry.
    pub fn new(number: usize, mutual: bool) -> Self {
        Self((number as u32) << 1 | u32::from(mutual))
    }

    /// The proxy or terminal that the entry points at.
    #[inline]
    pub fn number(self) -> usize {
        (self.0 >> 1) as usize
    }

    /// Whether the edge has a twin that runs the other way. Undirected work counts such a pair once.
    #[inline]
    pub fn mutual(self) -> bool {
        self.0 & 1 == 1
    }
}

/// An array of entries, each in as few whole bytes as the largest needs.
pub struct Packed {
    /// Padded, so that any entry can be read as four bytes, and with the next seven.
    pub(crate) bytes: Pages<u8>,
    pub(crate) width: usize,
    len: usize,
}

const PADDING: usize = 3;

/// The bytes that are read to unpack eight entries.
const EIGHT: usize = 32;

impl Packed {
    /// Room for `len` entries whose numbers are below `limit`.
    pub(crate) fn zeroed(len: usize, limit: usize) -> Self {
        let width = Self::width(limit);
        Self { bytes: Pages::zeroed(len * width + EIGHT), width, len }
    }

    /// The bytes that an entry takes when numbers are below `limit`.
    pub(crate) fn width(limit: usize) -> usize {
        assert!(limit <= 1 << 31, "a node has fewer than 2^31 masters, mirrors and lines");
        (limit.max(1) * 2 - 1).ilog2() as usize / 8 + 1
    }

    /// Packs `len` entries whose numbers are below `limit`.
    pub fn collect(len: usize, limit: usize, entries: impl IntoIterator<Item = Entry>) -> Self {
        let mut packed = Self::zeroed(len, limit);
        for (i, entry) in entries.into_iter().enumerate() {
            packed.bytes[i * packed.width..][..4].copy_from_slice(&entry.0.to_le_bytes());
        }
        packed
    }

    /// Joins arrays of the same `limit`, freeing each as soon as it is copied.
    pub(crate) fn join(parts: Vec<Self>, limit: usize) -> Self {
        let mut joined = Self::zeroed(parts.iter().map(Self::len).sum(), limit);
        let mut at = 0;
        for part in parts {
            joined.bytes[at..][..part.size()].copy_from_slice(&part.bytes[..part.size()]);
            at += part.size();
        }
        joined
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Its size in bytes.
    pub(crate) fn size(&self) -> usize {
        self.len * self.width
    }

    /// The entry at a position.
    #[inline]
    pub fn get(&self, position: usize) -> Entry {
        read(&self.bytes[position * self.width..], self.width)
    }

    /// Starts loading the entries from a position on.
    #[inline]
    pub fn prefetch(&self, position: usize) {
        prefetch(&self.bytes, position * self.width);
    }

    /// Fills `groups` with the entries from a position on. Any beyond the end are zero.
    #[inline(always)]
    pub fn unpack(&self, position: usize, groups: &mut [[Entry; 8]]) {
        #[inline(always)]
        fn unpack<const WIDTH: usize>(bytes: &[u8], groups: &mut [[Entry; 8]]) {
            for (i, group) in groups.iter_mut().enumerate() {
                let bytes: &[u8; EIGHT] = bytes[i * 8 * WIDTH..].first_chunk().expect("the array is padded");
                for (i, entry) in group.iter_mut().enumerate() {
                    *entry = read(&bytes[i * WIDTH..], WIDTH);
                }
            }
        }
        let bytes = &self.bytes[position * self.width..];
        match self.width {
            1 => unpack::<1>(bytes, groups),
            2 => unpack::<2>(bytes, groups),
            3 => unpack::<3>(bytes, groups),
            _ => unpack::<4>(bytes, groups),
        }
    }

    /// The entries at a range of positions.
    #[inline]
    pub fn range(&self, range: Range<usize>) -> Entries<'_> {
        Entries {
            bytes: &self.bytes[range.start * self.width..range.end * self.width + PADDING],
            width: self.width,
        }
    }
}

#[inline]
fn read(bytes: &[u8], width: usize) -> Entry {
    Entry(
        u32::from_le_bytes(*bytes.first_chunk().expect("the array is padded"))
            & (u32::MAX >> (32 - 8 * width)),
    )
}

/// An iterator over part of a [`Packed`].
#[derive(Clone)]
pub struct Entries<'a> {
    bytes: &'a [u8],
    width: usize,
}

impl Iterator for Entries<'_> {
    type Item = Entry;

    #[inline]
    fn next(&mut self) -> Option<Entry> {
        (self.bytes.len() > PADDING).then(|| {
            let entry = read(self.bytes, self.width);
            // SAFETY: `width` is at most 4, and at least 4 bytes remain.
            self.bytes = unsafe { self.bytes.get_unchecked(self.width..) };
            entry
        })
    }
}

/// One sorted list of entries for each row, end to end.
pub struct Lists {
    pub(crate) starts: Pages<u32>,
    /// Every row's entries.
    pub entries: Packed,
}

/// A share of a [`Lists`] for one thread.
#[derive(Clone, Debug)]
pub struct Piece {
    /// Its rows.
    pub rows: Range<usize>,
    /// The positions of its entries.
    pub entries: Range<usize>,
    /// Whether it is part of a single row that other pieces share.
    pub partial: bool,
}

impl Lists {
    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.starts.len() - 1
    }

    /// The positions in [`entries`](Self::entries) of a range of rows.
    #[inline]
    pub fn span(&self, rows: Range<usize>) -> Range<usize> {
        self.starts[rows.start] as usize..self.starts[rows.end] as usize
    }

    /// One row's entries.
    #[inline]
    pub fn row(&self, row: usize) -> Entries<'_> {
        self.entries.range(self.span(row..row + 1))
    }

    /// Calls `visit` with each item's index and the positions of its row. Rows are mostly short and far apart, so
    /// first their bounds and then their entries are loaded ahead.
    #[inline]
    pub fn for_rows<T>(
        &self,
        items: &[T],
        row: impl Fn(&T) -> usize,
        mut visit: impl FnMut(usize, Range<usize>),
    ) {
        const AHEAD: usize = 16;
        let span = |item| self.span(row(item)..row(item) + 1);
        for i in 0..items.len() + 2 * AHEAD {
            if let Some(item) = items.get(i) {
                prefetch(&self.starts, row(item));
            }
            if let Some(span) = items.get(i.wrapping_sub(AHEAD)).map(span) {
                self.entries.prefetch(span.start);
                self.entries.prefetch(span.end.min(span.start + 12));
            }
            if let Some(span) = items.get(i.wrapping_sub(2 * AHEAD)).map(span) {
                visit(i - 2 * AHEAD, span);
            }
        }
    }

    /// The number of entries in all rows.
    #[expect(clippy::len_without_is_empty, reason = "only ever weighed")]
    pub fn len(&self) -> usize {
        self.entries.len
    }

    /// Where each of a range of rows ends in [`entries`](Self::entries).
    #[inline]
    pub fn ends(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        self.starts[rows.start + 1..=rows.end].iter().map(|&end| end as usize)
    }

    /// The positions of the part of one row that lies in a piece.
    #[inline]
    pub fn span_in(&self, row: usize, piece: &Piece) -> Range<usize> {
        let span = self.span(row..row + 1);
        span.start.max(piece.entries.start)..span.end.min(piece.entries.end)
    }

    /// The part of one row that lies in a piece.
    #[inline]
    pub fn row_in(&self, row: usize, piece: &Piece) -> Entries<'_> {
        self.entries.range(self.span_in(row, piece))
    }

    /// All of `rows` as one piece.
    pub fn piece(&self, rows: Range<usize>) -> Piece {
        Piece { entries: self.span(rows.clone()), rows, partial: false }
    }

    /// Cuts `rows` into pieces of at most `weight` rows and entries. A hub's row becomes several.
    pub fn pieces(&self, rows: Range<usize>, weight: usize) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for rows in self.cut(rows, weight) {
            let span = self.span(rows.clone());
            if span.len() <= weight {
                pieces.push(self.piece(rows));
            } else {
                let parts = span.clone().step_by(weight).map(|start| start..span.end.min(start + weight));
                pieces.extend(parts.map(|entries| Piece { rows: rows.clone(), entries, partial: true }));
            }
        }
        pieces
    }

    /// Cuts `rows` into ranges that are single rows, or else hold at most `weight` rows and entries.
    pub(crate) fn cut(&self, rows: Range<usize>, weight: usize) -> Vec<Range<usize>> {
        let mut ranges = Vec::new();
        let mut start = rows.start;
        while start < rows.end {
            let mut end = start + 1;
            for stride in (0..=weight.ilog2()).rev().map(|bit| 1 << bit) {
                let further = end + stride;
                if further <= rows.end && self.span(start..further).len() + (further - start) <= weight {
                    end = further;
                }
            }
            ranges.push(start..end);
            start = end;
        }
        ranges
    }

    pub(crate) fn size(&self) -> usize {
        size_of_val(&*self.starts) + self.entries.size()
    }
}
