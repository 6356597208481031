//! One end of an edge, as the lists hold it.

/// One end of an edge: a number, and whether an edge also runs the opposite way between the same vertices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Entry(pub(crate) u32);

impl Entry {
    /// An entry that points at `number`, which must be below [`MAX_IDS`](crate::MAX_IDS).
    #[inline]
    pub fn new(number: usize, mutual: bool) -> Self {
        Self((number as u32) << 1 | u32::from(mutual))
    }

    /// The proxy or terminal that the entry points at.
    #[inline]
    pub fn number(self) -> usize {
        (self.0 >> 1) as usize
    }

    /// Whether the edge has a twin that runs the other way. Undirected work counts such a pair once.
    #[inline]
    pub fn mutual(self) -> bool {
        self.0 & 1 == 1
    }
}
