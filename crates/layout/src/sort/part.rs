//! Consecutive rows, packed while they wait for the rest of their lists.

use phantom_format::groups::{self, GROUP, WINDOW};

use crate::packed::Entry;

/// Consecutive rows of one side's lists.
pub(crate) struct Part {
    first_row: usize,
    /// Of each row.
    pub lengths: Numbers,
    /// The first entry of each row, and each later entry's difference from the one before.
    pub deltas: Numbers,
}

impl Part {
    /// Packs rows, given the length of each and all their entries.
    pub fn new(first_row: usize, lengths: &[u32], entries: &[Entry]) -> Self {
        let mut deltas = Vec::with_capacity(entries.len());
        deltas.extend(entries.first().map(|entry| entry.0));
        deltas.extend(entries.windows(2).map(|pair| pair[1].0.wrapping_sub(pair[0].0)));
        let mut start = 0;
        for &length in lengths {
            if let Some(first) = deltas.get_mut(start) {
                *first = entries[start].0;
            }
            start += length as usize;
        }
        Self { first_row, lengths: Numbers::pack(lengths), deltas: Numbers::pack(&deltas) }
    }

    pub fn first_row(&self) -> usize {
        self.first_row
    }
}

/// Numbers that can only be read from the start: for each group, its width and then its bytes.
pub(crate) struct Numbers {
    /// Followed by a window of padding.
    bytes: Vec<u8>,
    len: usize,
}

impl Numbers {
    fn pack(numbers: &[u32]) -> Self {
        let (whole, rest) = numbers.as_chunks::<GROUP>();
        let last = std::array::from_fn(|i| rest.get(i).copied().unwrap_or(0));
        let all = || whole.iter().chain([&last]);
        let mut bytes = vec![0; all().map(|group| 1 + groups::width(group)).sum::<usize>() + WINDOW];
        let mut next = 0;
        all().for_each(|group| {
            let width = groups::width(group);
            bytes[next] = width as u8;
            groups::pack(group, width, bytes[next + 1..].first_chunk_mut().expect("the bytes are padded"));
            next += 1 + width;
        });
        Self { bytes, len: numbers.len() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Appends the first `count` numbers to `out`.
    pub fn unpack(&self, count: usize, out: &mut Vec<u32>) {
        let first = out.len();
        out.resize(first + count.next_multiple_of(GROUP), 0);
        let mut next = 0;
        for group in out[first..].as_chunks_mut().0 {
            let width = usize::from(self.bytes[next]);
            *group =
                groups::unpack(self.bytes[next + 1..].first_chunk().expect("the bytes are padded"), width);
            next += 1 + width;
        }
        out.truncate(first + count);
    }

    pub fn to_vec(&self) -> Vec<u32> {
        let mut numbers = Vec::new();
        self.unpack(self.len, &mut numbers);
        numbers
    }
}
