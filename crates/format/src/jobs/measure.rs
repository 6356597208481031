//! Values that an algorithm reads from the vertices' columns, and the form in which it is given them.

use bytemuck::{Pod, Zeroable};

/// An expression that an algorithm wants evaluated for each vertex, or for each edge.
#[derive(Clone, Debug, PartialEq)]
pub struct Measure {
    /// The expression, in SQL.
    pub text: String,
    /// Whether it reads the two ends of an edge, as `self.x` and `other.x`. Otherwise it names a vertex's columns plainly.
    pub is_of_edges: bool,
    /// What is wanted of it.
    pub purpose: Purpose,
}

/// What is wanted of a [`Measure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Its [`Number`].
    Number,
    /// Only whether that is NULL, so it may be of any type.
    Presence,
    /// Two words that are equal only for equal values, or [`Measured::NO_KEY`] for NULL. Its text is a column's name.
    Key,
}

impl Measure {
    /// The most parts of an expression that may read one end of an edge, apart from each other.
    pub const MOST_TERMS: usize = 32;

    /// The most words that its records take for one vertex. It is found without parsing the expression.
    pub fn most_words(&self) -> usize {
        let terms = ["self", "other"].map(|end| self.text.matches(end).take(Self::MOST_TERMS).count());
        match (self.purpose, terms) {
            (Purpose::Key, _) => Measured::NO_KEY.len(),
            (_, [own, other]) if self.is_of_edges && own > 0 && other > 0 => 2 + own + other,
            _ => 1,
        }
    }
}

/// One end of an edge, as seen from the vertex whose edges are aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// That vertex. A measure of vertices has only this end.
    Own,
    /// Its neighbour.
    Other,
}

impl End {
    /// In the order of their numbers.
    pub const BOTH: [Self; 2] = [Self::Own, Self::Other];
}

/// What a [`Measure`] needs of the vertices of one shard: a *record* of a few words for each, as either [`End`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measured {
    /// Says how to read the records, to whoever made them.
    pub types: Vec<u8>,
    /// The words of a record, by end. There are none for an end that the measure does not read.
    pub widths: [usize; 2],
    /// The records in index order, by end.
    pub words: [Vec<u64>; 2],
}

impl Measured {
    /// The record of a [key](Purpose::Key) that is NULL.
    pub const NO_KEY: [u64; 2] = [0, 0];

    /// The record of the vertex at an index.
    #[inline]
    pub fn record(&self, end: End, index: usize) -> &[u64] {
        let width = self.widths[end as usize];
        &self.words[end as usize][index * width..][..width]
    }

    /// Appends the form in which a checkpoint keeps it, which only the same build reads.
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend([self.widths[0], self.widths[1], self.types.len()].map(|count| count as u8));
        out.extend(&self.types);
        self.words.iter().for_each(|words| out.extend_from_slice(bytemuck::cast_slice(words)));
    }

    /// The inverse of [`put`](Self::put), for a shard of so many vertices.
    pub fn take(bytes: &mut &[u8], vertices: usize) -> Option<Self> {
        let [own, other, types] = <[u8; 3]>::try_from(bytes.split_off(..3)?).ok()?.map(usize::from);
        let types = bytes.split_off(..types)?.to_vec();
        let mut words = |width: usize| {
            bytes.split_off(..width * vertices * size_of::<u64>()).map(bytemuck::pod_collect_to_vec)
        };
        Some(Self { types, widths: [own, other], words: [words(own)?, words(other)?] })
    }
}

/// A float, a NULL or an overflow, in one word. The last two are NaNs that no float is stored as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Number(pub u64);

impl Number {
    const NAN: u64 = 0x7ff8 << 48;
    /// SQL's NULL.
    pub const NULL: Self = Self(Self::NAN + 1);
    /// The value of arithmetic that has overflowed.
    pub const OVERFLOWED: Self = Self(Self::NAN + 2);

    /// Any float.
    #[inline]
    pub fn of(float: f64) -> Self {
        Self(if float.is_nan() { Self::NAN } else { float.to_bits() })
    }

    /// Its float, if it has one.
    #[inline]
    pub fn get(self) -> Option<f64> {
        (self != Self::NULL && self != Self::OVERFLOWED).then(|| f64::from_bits(self.0))
    }
}
