//! The keys of one shard's vertices.

use phantom_runtime::Workers;

use crate::compress::Frames;

/// A shard's keys, by index. Vertices of equal degree are in order of key, so neighbours' keys are often close.
pub(crate) struct Keys(Frames);

impl Keys {
    pub fn new(keys: &[i64]) -> Self {
        let unsigned = |&key: &i64| key.wrapping_sub(i64::MIN) as u64;
        Self(Frames::from_ranges(
            keys.len(),
            |indices| keys[indices].iter().map(unsigned),
            &Workers::inline(),
        ))
    }

    #[inline]
    pub fn get(&self, index: usize) -> i64 {
        signed(self.0.get(index))
    }

    /// The smallest of the 64 keys from an index on, which is a multiple of 64.
    #[inline]
    pub fn least_from(&self, index: usize) -> i64 {
        signed(self.0.least_in_frame(index))
    }

    pub fn iter(&self) -> impl Iterator<Item = i64> {
        self.0.range(0..self.0.len()).map(signed)
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        self.0.size()
    }
}

#[inline]
fn signed(stored: u64) -> i64 {
    (stored as i64).wrapping_add(i64::MIN)
}
