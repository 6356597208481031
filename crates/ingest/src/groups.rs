//! A counting sort.

/// Items sorted into numbered groups by counting, which keeps their order within each.
pub struct Groups<T> {
    items: Vec<T>,
    /// Where each group ends.
    ends: Vec<u32>,
}

impl<T: Copy + Default> Groups<T> {
    /// Puts the `i`-th of `items` in group `numbers[i]`, which must be below `groups`.
    pub fn new(groups: usize, numbers: &[u32], items: impl Iterator<Item = T>) -> Self {
        let mut ends = vec![0; groups];
        numbers.iter().for_each(|&number| ends[number as usize] += 1);
        ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
        let mut sorted = vec![T::default(); numbers.len()];
        for (&number, item) in numbers.iter().zip(items) {
            let next = &mut ends[number as usize];
            sorted[*next as usize] = item;
            *next += 1;
        }
        Self { items: sorted, ends }
    }

    /// Where a group starts among [`all`](Self::all).
    pub fn start(&self, group: usize) -> usize {
        group.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
    }

    pub fn get(&self, group: usize) -> &[T] {
        &self.items[self.start(group)..self.ends[group] as usize]
    }

    pub fn all(&self) -> &[T] {
        &self.items
    }
}
