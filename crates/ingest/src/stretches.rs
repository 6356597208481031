//! Lists of ghosts, cut into short *stretches* so that a round can send to all nodes at once.
//!
//! Among many nodes, each link has only a small part of what a node may have in flight, and a few megabytes for one peer fill the
//! exchange's backlog. Tasks that each sent a whole list would keep few links at work. So a task sends one stretch, and the next
//! task serves another node.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_bsp::{FrameReader, Result, SpillBuffer};

/// The keys or the values of so many ghosts take about one link's window among a hundred machines.
const GHOSTS_A_STRETCH: usize = 16 << 10;

/// The name of a list has fewer bits than this.
const NAME_BITS: u32 = 40;

/// Lists of frames, each about some consecutive ghosts. A frame belongs to the stretch of its first ghost.
pub struct Stretches {
    pub buffer: SpillBuffer,
    /// The greatest number that a frame's first ghost has.
    furthest: AtomicUsize,
}

impl Stretches {
    pub fn new(buffer: SpillBuffer) -> Self {
        Self { buffer, furthest: AtomicUsize::new(0) }
    }

    /// Adds a frame, which opens with the number of its first ghost.
    pub fn put(&self, list: u64, frame: &[u8]) -> Result<()> {
        let first: usize = FrameReader::new(frame).value()?;
        self.furthest.fetch_max(first, Relaxed);
        self.buffer.put(name(list, first / GHOSTS_A_STRETCH), frame)
    }

    /// As [`SpillBuffer::read`], for one stretch of a list.
    pub fn read(
        &self,
        list: u64,
        stretch: usize,
        visit: impl FnMut(&mut FrameReader) -> Result<()>,
    ) -> Result<()> {
        self.buffer.read(name(list, stretch), visit)
    }

    pub fn remove(&self, list: u64) {
        (0..self.count()).for_each(|stretch| self.buffer.remove(name(list, stretch)));
    }

    /// How many stretches the longest list has.
    pub fn count(&self) -> usize {
        self.furthest.load(Relaxed) / GHOSTS_A_STRETCH + 1
    }

    /// About how many stretches so many `lists` would fill if they were joined.
    pub fn count_if_joined(&self, lists: usize) -> usize {
        (lists * self.furthest.load(Relaxed)).div_ceil(GHOSTS_A_STRETCH)
    }
}

fn name(list: u64, stretch: usize) -> u64 {
    (stretch as u64) << NAME_BITS | list
}
