//! How a store's space is divided, so that it never fills: a full store would refuse even the removals that free it.
//!
//! A compaction writes the contents again before the old log goes, so the store must hold both. New work is therefore
//! refused long before the store is full, and the log is compacted early when space is short.

use crate::store::Space;

/// A log this short is not worth compacting.
const SHORT_LOG_BYTES: u64 = 1 << 20;

/// What the catalogue can still take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// How many bytes of new work may be accepted. More is kept for the records of accepted work, and for removals.
    pub bytes: u64,
    /// Whether so little of that is left that no work should start.
    pub is_exhausted: bool,
}

impl Room {
    /// The room in a store that has no limit.
    pub const UNBOUNDED: Self = Self { bytes: u64::MAX, is_exhausted: false };
}

/// The sizes of a log, in bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sizes {
    /// As it is in the store.
    pub stored: u64,
    /// Before compression.
    pub plain: u64,
    /// After compaction, but before compression.
    pub contents: u64,
}

impl Sizes {
    pub fn room(self, space: Space) -> Room {
        let bytes = match space {
            Space::Unbounded => u64::MAX,
            Space::Quota(quota) => (quota / 16 * 5).saturating_sub(self.contents),
            Space::Disk(free) => free / 4,
            Space::Reserve { .. } | Space::Scraps(_) => 0,
        };
        Room { bytes, is_exhausted: matches!(space, Space::Reserve { is_low: true } | Space::Scraps(_)) }
    }

    /// A compaction that would not fit is left until removals have made it smaller. `write` is the size of the write
    /// that it would take the place of.
    pub fn should_compact(self, space: Space, write: u64) -> bool {
        let is_long = self.plain > SHORT_LOG_BYTES + 3 * self.contents;
        let compacted = self.contents.min(self.stored);
        match space {
            Space::Unbounded => is_long,
            Space::Quota(quota) => {
                // The last quarter is for the store's history of changes, and for its partly used pages.
                let peak = self.stored + compacted;
                let is_pressed = peak > quota / 4 * 3 && self.plain > self.contents + quota / 32;
                (is_long || is_pressed) && peak < quota / 16 * 15
            }
            // Each of two copies first takes the contents at its end, and is then written anew.
            Space::Disk(free) => is_long && 4 * compacted < free,
            Space::Reserve { .. } => false,
            // No write may take more than half of what is left.
            Space::Scraps(left) => 2 * write > left,
        }
    }
}
