//! A growing list of byte strings, which can be read while it grows.
//!
//! String ids are interned and sorted in such lists. The layout is Arrow's, so a list becomes a [`Column`] without
//! a copy; Arrow's own builders can be neither cloned nor indexed.

use arrow_array::LargeStringArray;
use arrow_buffer::OffsetBuffer;

use crate::columns::Column;

/// A list of byte strings, stored end to end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Strings {
    /// String `i` is `bytes[offsets[i]..offsets[i + 1]]`, and the first offset is zero.
    offsets: Vec<i64>,
    bytes: Vec<u8>,
}

impl Default for Strings {
    fn default() -> Self {
        Self::with_capacity(0, 0)
    }
}

impl Strings {
    /// An empty list with room for `strings` strings of `bytes` bytes in all.
    pub fn with_capacity(strings: usize, bytes: usize) -> Self {
        let mut offsets = Vec::with_capacity(strings + 1);
        offsets.push(0);
        Self { offsets, bytes: Vec::with_capacity(bytes) }
    }

    /// The number of strings.
    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// String number `row`.
    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        &self.bytes[self.offsets[row] as usize..self.offsets[row + 1] as usize]
    }

    /// Adds a string at the end.
    #[inline]
    pub fn push(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.offsets.push(self.bytes.len() as i64);
    }

    /// Adds all of `other` at the end.
    pub fn append(&mut self, other: &Self) {
        let base = self.bytes.len() as i64;
        self.offsets.extend(other.offsets[1..].iter().map(|offset| base + offset));
        self.bytes.extend_from_slice(&other.bytes);
    }

    /// The strings in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        self.offsets.windows(2).map(|ends| &self.bytes[ends[0] as usize..ends[1] as usize])
    }

    /// All the strings, end to end.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl<S: AsRef<[u8]>> FromIterator<S> for Strings {
    fn from_iter<I: IntoIterator<Item = S>>(strings: I) -> Self {
        let mut list = Self::default();
        strings.into_iter().for_each(|string| list.push(string.as_ref()));
        list
    }
}

impl From<Strings> for Column {
    /// A column of text. It panics unless every string is UTF-8, as ids are once they have been read.
    fn from(strings: Strings) -> Self {
        Self::Text(LargeStringArray::new(
            OffsetBuffer::new(strings.offsets.into()),
            strings.bytes.into(),
            None,
        ))
    }
}

impl Column {
    /// A copy of the rows, if they are text or bytes. The list does not say which were NULL.
    pub fn to_strings(&self) -> Option<Strings> {
        let (offsets, bytes) = self.string_parts()?;
        let first = offsets[0];
        let bytes = bytes[first as usize..offsets[self.len()] as usize].to_vec();
        Some(Strings { offsets: offsets.iter().map(|offset| offset - first).collect(), bytes })
    }
}
