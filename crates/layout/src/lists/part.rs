//! Consecutive rows, packed while they wait for the rest of their lists.

use crate::compress::Numbers;
use crate::entry::Entry;

/// Consecutive rows of some lists.
pub(crate) struct Part {
    /// Of each row.
    pub(super) lengths: Numbers,
    /// The first entry of each row, and each later entry's difference from the one before.
    pub(super) deltas: Numbers,
}

impl Part {
    /// Packs sorted rows, given the length of each and all their entries.
    pub fn new(lengths: &[u32], entries: &[Entry]) -> Self {
        Self { lengths: Numbers::pack(lengths), deltas: Numbers::pack(bytemuck::cast_slice(entries)) }
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        self.lengths.size() + self.deltas.size()
    }
}
