//! The master at each terminal of one side.

use std::ops::Range;

use phantom_runtime::Workers;

use crate::compress::{Frames, Numbers};
use crate::entry::Entry;

/// For each terminal, its master. Most are in ascending order of master, which makes them cheap to store.
pub struct Terminals(Frames);

impl Terminals {
    /// Packs some consecutive terminals for [`join`](Self::join).
    pub(crate) fn pack(masters: &[Entry]) -> Numbers {
        Numbers::pack(bytemuck::cast_slice(masters))
    }

    pub(crate) fn join(parts: Vec<Numbers>, workers: &Workers) -> Self {
        Self(Frames::concatenate(parts, workers))
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// Its size in bytes.
    pub(crate) fn size(&self) -> usize {
        self.0.size()
    }

    /// The master of a terminal.
    #[inline]
    pub fn get(&self, terminal: usize) -> Entry {
        Entry(self.0.get(terminal) as u32)
    }

    /// The masters of some terminals. `for_each` reads them faster than a `for` loop does.
    #[inline]
    pub fn range(&self, terminals: Range<usize>) -> impl Iterator<Item = Entry> {
        self.0.range(terminals).map(|master| Entry(master as u32))
    }

    /// Starts loading the master of a terminal.
    #[inline]
    pub fn prefetch(&self, terminal: usize) {
        self.0.prefetch(terminal);
    }
}
