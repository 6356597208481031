//! The part of an encoded list that its reader wants. The rest is passed over, and mostly not decoded.

use std::ops::Range;

use crate::columns::Bitmap;

/// Some consecutive ones of so many values.
#[derive(Clone, Copy)]
pub(crate) struct Stretch {
    pub all: usize,
    pub start: usize,
    pub end: usize,
}

impl Stretch {
    pub fn whole(all: usize) -> Self {
        Self { all, start: 0, end: all }
    }

    pub fn range(self) -> Range<usize> {
        self.start..self.end
    }

    /// The wanted part of a set that has a bit for each value, and the same stretch of a list that has only the set's members.
    pub fn of_set(self, set: &Bitmap) -> (Bitmap, Self) {
        let members_before = |end| set.as_arrow().slice(0, end).count_set_bits();
        let part = Bitmap::from(set.as_arrow().slice(self.start, self.range().len()));
        let start = members_before(self.start);
        let members = Self { all: set.count(), start, end: start + part.count() };
        (part, members)
    }
}
