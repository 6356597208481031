//! Arrays of edge ends, in one to four bytes each.
//!
//! All entries of an array have the same width, which depends only on how many things they can point at. Any entry can
//! therefore be read with one unaligned load and a mask.

use std::ops::Range;

use phantom_runtime::{Pages, prefetch};

use crate::limits::MAX_IDS;

/// One end of an edge: a number, and whether an edge also runs the opposite way between the same vertices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Entry(pub(crate) u32);

impl Entry {
    /// An entry that points at `number`, which must be below [`MAX_IDS`].
    #[inline]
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
    /// Followed by [`GROUP_BYTES`] of padding, so that a group of eight can be read from any entry on.
    pub(crate) bytes: Pages<u8>,
    pub(crate) width: usize,
    len: usize,
}

/// An entry is read as four bytes, so up to this many beyond it must exist.
const OVERREAD: usize = 3;

/// The bytes that are read to unpack eight entries.
const GROUP_BYTES: usize = 32;

impl Packed {
    /// Room for `len` entries whose numbers are below `limit`.
    pub(crate) fn zeroed(len: usize, limit: usize) -> Self {
        let width = Self::width(limit);
        Self { bytes: Pages::zeroed(len * width + GROUP_BYTES), width, len }
    }

    /// The bytes that an entry takes when numbers are below `limit`.
    pub(crate) fn width(limit: usize) -> usize {
        assert!(limit <= MAX_IDS, "a larger layout is refused before it is packed");
        // The largest entry is that of a mutual edge to the last number.
        (limit.max(1) * 2 - 1).ilog2() as usize / 8 + 1
    }

    /// Packs `len` entries whose numbers are below `limit`.
    pub fn collect(len: usize, limit: usize, entries: impl IntoIterator<Item = Entry>) -> Self {
        let mut packed = Self::zeroed(len, limit);
        // Each write is four bytes wide, and the next one overwrites what it wrote beyond its entry.
        for (i, entry) in entries.into_iter().enumerate() {
            packed.bytes[i * packed.width..][..4].copy_from_slice(&entry.0.to_le_bytes());
        }
        packed
    }

    /// Joins arrays of the same `limit`, freeing each as soon as it is copied.
    pub(crate) fn join(parts: Vec<Self>, limit: usize) -> Self {
        let mut joined = Self::zeroed(parts.iter().map(Self::len).sum(), limit);
        let mut filled = 0;
        for part in parts {
            joined.bytes[filled..][..part.size()].copy_from_slice(&part.bytes[..part.size()]);
            filled += part.size();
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
                let bytes: &[u8; GROUP_BYTES] =
                    bytes[i * 8 * WIDTH..].first_chunk().expect("the array is padded");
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
            bytes: &self.bytes[range.start * self.width..range.end * self.width + OVERREAD],
            width: self.width,
        }
    }
}

#[inline]
fn read(bytes: &[u8], width: usize) -> Entry {
    let word = u32::from_le_bytes(*bytes.first_chunk().expect("the array is padded"));
    let mask = u32::MAX >> (32 - 8 * width);
    Entry(word & mask)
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
        (self.bytes.len() > OVERREAD).then(|| {
            let entry = read(self.bytes, self.width);
            // SAFETY: `width` is at most 4, and at least 4 bytes remain.
            self.bytes = unsafe { self.bytes.get_unchecked(self.width..) };
            entry
        })
    }
}
