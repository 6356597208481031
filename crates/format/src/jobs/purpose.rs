//! What an algorithm wants of a value that it reads from columns.

/// What is wanted of a [`Measure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Its [`Number`](super::Number), which is a float.
    Number,
    /// A number that is never rounded, to be added. The [type](Measured::numbers) of its values is its own.
    Sum,
    /// The same of a number or a time, for the least or the greatest.
    Extreme,
    /// A float, for the standard deviation.
    Spread,
    /// Only whether that is NULL, so it may be of any type.
    Presence,
    /// Two words that are equal only for equal values, or [`Measured::NO_KEY`] for NULL. Its text is a column's name.
    Key,
    /// As [`Key`](Self::Key), for a column of integers or text. Only an integer has 1 as its second word, and is the first.
    Label,
    /// Whether it is true. It reads only a row's own columns.
    Condition,
    /// As [`Sum`](Self::Sum), for a number that reads only a row's own columns, and must be finite and not negative.
    Weight,
}

impl Purpose {
    /// Whether its values keep their type, and are not made floats.
    #[inline]
    pub fn is_exact(self) -> bool {
        matches!(self, Self::Sum | Self::Extreme | Self::Weight)
    }

    /// Whether it names groups.
    #[inline]
    pub fn is_key(self) -> bool {
        matches!(self, Self::Key | Self::Label)
    }

    /// The most words that one of its values takes.
    #[inline]
    pub(super) fn term_words(self) -> usize {
        1 + usize::from(self.is_exact())
    }
}
