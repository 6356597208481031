//! A counting sort, which is how items are gathered by destination before they are shuffled.

/// Items sorted into numbered buckets. Within a bucket they keep their order.
pub struct Buckets<T> {
    items: Vec<T>,
    /// Where each bucket ends in `items`.
    ends: Vec<u32>,
}

impl<T: Copy + Default> Buckets<T> {
    /// The most items that can be sorted at once.
    pub const MAX_ITEMS: usize = u32::MAX as usize;

    /// Puts the `i`-th of `items` in bucket `destinations[i]`, which must be below `buckets`.
    pub fn new(buckets: usize, destinations: &[u32], items: impl Iterator<Item = T>) -> Self {
        assert!(destinations.len() <= Self::MAX_ITEMS, "the caller bounds what it sorts at once");
        // Each bucket's size becomes its start, which filling the bucket then moves to its end.
        let mut cursors = vec![0u32; buckets];
        for &bucket in destinations {
            cursors[bucket as usize] += 1;
        }
        let mut start = 0;
        for cursor in &mut cursors {
            start += std::mem::replace(cursor, start);
        }
        let mut sorted = vec![T::default(); destinations.len()];
        for (&bucket, item) in destinations.iter().zip(items) {
            let cursor = &mut cursors[bucket as usize];
            sorted[*cursor as usize] = item;
            *cursor += 1;
        }
        Self { items: sorted, ends: cursors }
    }

    /// Where a bucket starts among [`all`](Self::all).
    pub fn start(&self, bucket: usize) -> usize {
        bucket.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
    }

    /// One bucket's items.
    pub fn get(&self, bucket: usize) -> &[T] {
        &self.items[self.start(bucket)..self.ends[bucket] as usize]
    }

    /// Every item, bucket after bucket.
    pub fn all(&self) -> &[T] {
        &self.items
    }
}
