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
        let mut terminal = terminals.start;
        self.0.scan(terminals, |masters| {
            for &master in masters {
                visit(terminal, Entry(master));
                terminal += 1;
            }
            ControlFlow::Continue(())
        });
    }

    /// Starts loading the master of a terminal.
    #[inline]
    pub fn prefetch(&self, terminal: usize) {
        self.0.prefetch(terminal);
    }
}
