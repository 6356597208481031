//! Sorts vertices into classes by the degree that each end of an edge carries.

use super::votes::ArcWeight;

/// What is known of one end of an edge: its rank in its hash shard, above its degree as an [`ArcWeight`].
#[derive(Clone, Copy)]
pub struct End(pub u32);

impl End {
    pub(super) const DEGREE_BITS: u32 = 7;
    const GREATEST_DEGREE_BYTE: u32 = (1 << Self::DEGREE_BITS) - 1;
    pub(super) const MOST_RANKS: usize = 1 << (u32::BITS - Self::DEGREE_BITS);

    pub fn new(rank: usize, degree: u32) -> Self {
        let degree = ArcWeight::nearest(4 * u64::from(degree));
        Self((rank as u32) << Self::DEGREE_BITS | Self::GREATEST_DEGREE_BYTE.min(degree.0.into()))
    }

    #[inline]
    pub fn rank(self) -> u32 {
        self.0 >> Self::DEGREE_BITS
    }

    #[inline]
    pub fn degree_byte(self) -> usize {
        (self.0 & Self::GREATEST_DEGREE_BYTE) as usize
    }

    /// To within an eighth.
    #[inline]
    pub fn degree(self) -> f32 {
        ArcWeight(self.degree_byte() as u8).value() as i64 as f32 / 4.0
    }
}

/// The classes of vertices, by their degrees.
#[derive(Clone, Copy, Debug)]
pub struct Classes {
    pub(super) least_busy: f32,
    pub(super) most_quiet: f32,
    pub(super) least_hub: f32,
    /// For ordinary vertices and for busy ones, the share of their neighbours that are busy.
    pub busy_neighbours: [f32; 2],
    /// The share of all vertices that are busy.
    pub busy_vertices: f32,
}

impl Classes {
    #[inline]
    pub fn is_hub(&self, end: End) -> bool {
        end.degree() >= self.least_hub
    }

    #[inline]
    pub fn is_busy(&self, end: End) -> bool {
        end.degree() >= self.least_busy
    }

    #[inline]
    pub fn is_quiet(&self, end: End) -> bool {
        end.degree() <= self.most_quiet
    }

    /// Whether ordinary vertices follow it. A hub has neighbours on every node, so it says nothing.
    #[inline]
    pub fn is_followed(&self, end: End) -> bool {
        self.is_busy(end) && !self.is_hub(end)
    }
}
