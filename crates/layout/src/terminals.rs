//! The master at each terminal of one side.

use std::ops::{ControlFlow, Range};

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

    /// Calls `visit` with each of some terminals and its master.
    #[inline(always)]
    pub fn for_each(&self, terminals: Range<usize>, mut visit: impl FnMut(usize, Entry)) {
        self.for_runs(terminals, |first, masters| {
            masters.iter().zip(first..).for_each(|(&master, terminal)| visit(terminal, master));
        });
    }

    /// The same for many at a time: the first of some consecutive terminals, and their masters.
    #[inline]
    pub fn for_runs(&self, terminals: Range<usize>, mut visit: impl FnMut(usize, &[Entry])) {
        let mut first = terminals.start;
        self.0.scan(terminals, |masters| {
            visit(first, bytemuck::cast_slice(masters));
            first += masters.len();
            ControlFlow::Continue(())
        });
    }

    /// Starts loading the master of a terminal.
    #[inline]
    pub fn prefetch(&self, terminal: usize) {
        self.0.prefetch(terminal);
    }
}
