//! A set of rows, as an Arrow bitmap.
//!
//! Arrow lets a bitmap start at any bit of any buffer. The engine and the stored formats read whole 64-bit words,
//! so a [`Bitmap`] is the special case that starts at a word and has zeros after its last row.

use arrow_buffer::{BooleanBuffer, Buffer};

use super::bits::BitPacker;

/// A set of rows. Row `i` is bit `i % 64` of word `i / 64`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bitmap(BooleanBuffer);

impl Bitmap {
    /// The first `len` bits of `words`. Missing words are zero.
    pub fn from_words(mut words: Vec<u64>, len: usize) -> Self {
        words.resize(len.div_ceil(64), 0);
        if !len.is_multiple_of(64) {
            words[len / 64] &= (1 << (len % 64)) - 1;
        }
        Self(BooleanBuffer::new(Buffer::from_vec(words), 0, len))
    }

    /// `len` rows, of which none is set.
    pub fn zeros(len: usize) -> Self {
        Self::from_words(Vec::new(), len)
    }

    /// `len` rows, all of which are set.
    pub fn ones(len: usize) -> Self {
        Self::from_words(vec![u64::MAX; len.div_ceil(64)], len)
    }

    /// `len` rows, of which these are set.
    pub fn of_rows(rows: impl IntoIterator<Item = u32>, len: usize) -> Self {
        let mut words = vec![0; len.div_ceil(64)];
        rows.into_iter().for_each(|row| words[row as usize / 64] |= 1 << (row % 64));
        Self::from_words(words, len)
    }

    /// The positions of the `values` that pass `test`.
    pub fn matching<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> Self {
        BooleanBuffer::collect_bool(values.len(), |row| test(values[row])).into()
    }

    /// The number of rows, set or not.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are no rows at all.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many rows are set.
    pub fn count(&self) -> usize {
        self.0.count_set_bits()
    }

    /// Whether `row` is set.
    #[inline]
    pub fn get(&self, row: usize) -> bool {
        self.0.value(row)
    }

    /// The rows that are set, ascending.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.0.set_indices()
    }

    /// The rows that are set in both, which have the same length.
    pub fn intersection(&self, other: &Self) -> Self {
        (&self.0 & &other.0).into()
    }

    /// The rows that are set in it and not in another of the same length.
    pub fn without(&self, other: &Self) -> Self {
        (&self.0 & &!&other.0).into()
    }

    /// Its bits in just the rows that are set in another of the same length.
    pub fn among(&self, kept: &Self) -> Self {
        let mut packer = BitPacker::default();
        self.words().iter().zip(kept.words()).for_each(|(&word, &kept)| packer.push(word, kept));
        packer.finish()
    }

    /// So many of its rows, from the `first` on.
    pub fn slice(&self, first: usize, len: usize) -> Self {
        self.0.slice(first, len).into()
    }

    /// Exactly `len.div_ceil(64)` words, in which the bits past the last row are zero.
    #[inline]
    pub fn words(&self) -> &[u64] {
        self.0.inner().typed_data()
    }

    /// The same bits, for Arrow's kernels.
    pub fn as_arrow(&self) -> &BooleanBuffer {
        &self.0
    }
}

impl From<BooleanBuffer> for Bitmap {
    fn from(bits: BooleanBuffer) -> Self {
        Self::from_words(bits.bit_chunks().iter_padded().collect(), bits.len())
    }
}

impl FromIterator<bool> for Bitmap {
    fn from_iter<I: IntoIterator<Item = bool>>(bits: I) -> Self {
        BooleanBuffer::from_iter(bits).into()
    }
}
