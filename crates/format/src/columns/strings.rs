//! Many byte strings in one allocation.

/// A list of byte strings, stored end to end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Strings {
    /// String `i` is `bytes[offsets[i]..offsets[i + 1]]`; the first offset is zero.
    offsets: Vec<usize>,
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

    /// Cuts `bytes` into strings of the given `lengths`, if they add up to it.
    pub fn from_lengths(lengths: impl IntoIterator<Item = usize>, bytes: Vec<u8>) -> Option<Self> {
        let mut end = 0usize;
        let mut offsets = vec![0];
        offsets.extend(lengths.into_iter().map(|length| {
            end = end.saturating_add(length);
            end
        }));
        (end == bytes.len()).then_some(Self { offsets, bytes })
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
        &self.bytes[self.offsets[row]..self.offsets[row + 1]]
    }

    /// Adds a string at the end.
    #[inline]
    pub fn push(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.offsets.push(self.bytes.len());
    }

    /// Adds all of `other` at the end.
    pub fn append(&mut self, other: &Self) {
        let base = self.bytes.len();
        self.offsets.extend(other.offsets[1..].iter().map(|offset| base + offset));
        self.bytes.extend_from_slice(&other.bytes);
    }

    /// The strings in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        self.offsets.windows(2).map(|ends| &self.bytes[ends[0]..ends[1]])
    }

    /// Where each string starts in [`bytes`](Self::bytes), and then where the last one ends.
    pub fn offsets(&self) -> &[usize] {
        &self.offsets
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
