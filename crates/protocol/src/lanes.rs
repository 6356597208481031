//! A set of the lanes of one pass.

use serde::{Deserialize, Serialize};

/// Some of a pass's lanes, as a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSet(pub u64);

impl LaneSet {
    /// The most lanes that a pass may have.
    pub const CAPACITY: usize = u64::BITS as usize;

    /// Whether it has this lane.
    pub fn contains(self, lane: usize) -> bool {
        lane < Self::CAPACITY && self.0 >> lane & 1 == 1
    }

    /// Whether it has every lane of `other`.
    pub fn covers(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    /// Adds a lane.
    pub fn insert(&mut self, lane: usize) {
        assert!(lane < Self::CAPACITY, "a pass has at most {} lanes", Self::CAPACITY);
        self.0 |= 1 << lane;
    }
}

impl FromIterator<usize> for LaneSet {
    fn from_iter<I: IntoIterator<Item = usize>>(lanes: I) -> Self {
        let mut set = Self::default();
        lanes.into_iter().for_each(|lane| set.insert(lane));
        set
    }
}
