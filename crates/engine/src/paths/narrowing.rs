//! Going on with a round in fewer lanes than it was saved with, or in none if it is given up.
//!
//! The lanes of jobs that are left out are dropped. Of the others, as many as fit go on where they were, and the rest give
//! their sources back. Such a source may already have added to its job's sums, but only for all vertices from some distance
//! on. It is [owed](Owed) the nearer ones, so a later round searches from it again and adds just those.

use std::collections::BTreeMap;

use super::arrays::Lanes;
use crate::lanes::ones;

/// For a job and the position of one of its sources, the distance from which the dependencies on it are in the job's sums.
pub(super) type Owed = BTreeMap<(usize, usize), u32>;

/// The distance of a source that has added nothing.
pub(super) const NONE_SETTLED: u32 = u32::MAX;

/// The lanes of a saved round that go on. They keep their order, and are numbered from 0.
#[derive(Clone, Copy)]
pub(super) struct Kept(pub Lanes);

impl Kept {
    /// The new number of a saved lane, if it goes on.
    #[inline]
    pub fn lane(self, saved: usize) -> Option<usize> {
        (self.0 >> saved & 1 == 1).then(|| (self.0 & ((1 << saved) - 1)).count_ones() as usize)
    }

    /// Those of some saved lanes that go on, by their new numbers.
    #[inline]
    pub fn lanes(self, saved: Lanes) -> Lanes {
        if self.0 & self.0.wrapping_add(1) == 0 {
            return saved & self.0;
        }
        ones(saved).filter_map(|lane| self.lane(lane)).fold(0, |lanes, lane| lanes | 1 << lane)
    }

    /// Those of some items, one for each saved lane, that go on.
    pub fn items<T: Copy>(self, saved: &[T]) -> impl Iterator<Item = T> {
        ones(self.0).map(|lane| saved[lane])
    }
}
