//! A share of a job's sources, which lets a sum over sources be computed in pieces.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Every `count`-th of a job's distinct sources, from the `index`-th.
///
/// The order of the sources must depend only on the snapshot and the job, because the pieces of one job run on
/// different layouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Share {
    /// Counted from 0, and less than `count`.
    pub index: u32,
    /// The distance between two of its sources.
    pub count: u32,
}

impl Share {
    /// All the sources.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Whether it is all the sources.
    pub fn is_whole(&self) -> bool {
        *self == Self::WHOLE
    }

    /// Whether it has the source at this position, counted from 0.
    pub fn contains(self, position: u64) -> bool {
        position % u64::from(self.count) == u64::from(self.index)
    }

    /// How many it has of a job's `sources`.
    pub fn len_of(self, sources: u64) -> u64 {
        sources.saturating_sub(self.index.into()).div_ceil(self.count.into())
    }

    /// So many shares that have, between them, each of this one's sources once. There are none if they cannot be numbered.
    pub fn split(self, ways: u32) -> Vec<Self> {
        let Some(count) = self.count.checked_mul(ways) else { return Vec::new() };
        (0..ways).map(|way| Self { index: self.index + way * self.count, count }).collect()
    }
}

impl Default for Share {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_have_each_source_once_however_often_they_are_split() {
        let mut shares = Share::WHOLE.split(3);
        let second = shares.remove(1);
        shares.extend(second.split(4));
        for sources in [0, 1, 5, 100] {
            assert_eq!(shares.iter().map(|share| share.len_of(sources)).sum::<u64>(), sources);
        }
        for position in 0..100 {
            assert_eq!(shares.iter().filter(|share| share.contains(position)).count(), 1);
        }
    }
}
