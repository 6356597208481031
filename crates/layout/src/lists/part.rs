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
        let mut deltas = Vec::with_capacity(entries.len());
        deltas.extend(entries.first().map(|entry| entry.0));
        deltas.extend(entries.windows(2).map(|pair| pair[1].0.wrapping_sub(pair[0].0)));
        let mut start = 0;
        for &length in lengths {
            if let Some(first) = deltas.get_mut(start) {
                *first = entries[start].0;
            }
            start += length as usize;
        }
        Self { lengths: Numbers::pack(lengths), deltas: Numbers::pack(&deltas) }
    }
}
