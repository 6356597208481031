//! Blobs that are read and copied a slice at a time, because a whole one may not fit in memory.
//!
//! A checksum covers a whole blob. So the first slice is handed out only once all of the blob has been read and checked.
//! The later ones are not checked, and whoever puts them together compares the checksum again. Each slice is looked up
//! anew, so nothing is held in between, and a blob can move to another pack meanwhile.

use bytes::Bytes;

/// How much of a blob is in memory while it is checked.
pub(crate) const CHECKED_AT_ONCE: usize = 256 << 10;
/// How much of it is in memory while it is copied to another pack, disk or node.
pub(crate) const COPIED_AT_ONCE: usize = 512 << 10;

/// Some of a blob's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The size of the whole blob.
    pub size: u64,
    /// The checksum of the whole blob.
    pub checksum: u32,
    /// Where in the blob the bytes begin.
    pub offset: u64,
    /// The bytes.
    pub bytes: Bytes,
}

impl Slice {
    /// Where the next slice begins, unless this is the last.
    pub fn next(&self) -> Option<u64> {
        Some(self.offset + self.bytes.len() as u64).filter(|&end| end < self.size)
    }
}
