//! Numbers that one task has packed, and how the lists of many tasks are read as one.

use std::ops::Range;

use phantom_format::groups::{self, GROUP, WINDOW};

/// About how many numbers a [`Share`] has.
const SHARE: usize = 1 << 16;

/// How many numbers are unpacked at once.
const BATCH: usize = 1024;

/// Numbers that can only be read from the start: for each group, its width and then its bytes.
pub(crate) struct Numbers {
    /// Followed by a window of padding.
    bytes: Vec<u8>,
    len: usize,
}

impl Numbers {
    pub fn pack(numbers: &[u32]) -> Self {
        let (whole, rest) = numbers.as_chunks::<GROUP>();
        let last = std::array::from_fn(|i| rest.get(i).copied().unwrap_or(0));
        let all = || whole.iter().chain([&last]);
        let widths = Vec::from_iter(all().map(|group| groups::width(group) as u8));
        let mut bytes = vec![0; widths.iter().map(|&width| 1 + usize::from(width)).sum::<usize>() + WINDOW];
        let mut next = 0;
        for (group, width) in all().zip(widths) {
            bytes[next] = width;
            groups::pack(
                group,
                width.into(),
                bytes[next + 1..].first_chunk_mut().expect("the bytes are padded"),
            );
            next += 1 + usize::from(width);
        }
        Self { bytes, len: numbers.len() }
    }

    pub fn len(&self) -> usize {
        self.len
    }
}

/// What one task reads of some lists of numbers that are laid end to end: whole frames of `FRAME` numbers, except that
/// the very last may be short.
pub(super) struct Share<const FRAME: usize> {
    /// The list in which it starts.
    pub first_list: usize,
    /// The numbers of that list and the next ones that belong to the share before.
    skipped: usize,
    pub positions: Range<usize>,
}

impl<const FRAME: usize> Share<FRAME> {
    /// Deals out all numbers.
    pub fn deal(lists: &[Numbers]) -> Vec<Self> {
        let len: usize = lists.iter().map(Numbers::len).sum();
        let mut shares = Vec::<Self>::new();
        let mut list_start = 0usize;
        for (first_list, list) in lists.iter().enumerate() {
            let start = list_start.next_multiple_of(FRAME);
            if start < len && shares.last().is_none_or(|last| start >= last.positions.start + SHARE) {
                if let Some(last) = shares.last_mut() {
                    last.positions.end = start;
                }
                shares.push(Self { first_list, skipped: start - list_start, positions: start..len });
            }
            list_start += list.len();
        }
        shares
    }

    pub fn frames(&self) -> usize {
        self.positions.len().div_ceil(FRAME)
    }

    /// Calls `visit` with each frame, padded with zeros. `lists` are those from [`first_list`](Self::first_list) on.
    #[inline]
    pub fn read(&self, lists: &[Numbers], mut visit: impl FnMut(&[u32; FRAME])) {
        const { assert!(FRAME + GROUP <= BATCH) };
        let mut buffer = [0; 2 * BATCH];
        let mut len = 0;
        let mut skipped = self.skipped;
        let mut wanted = self.skipped + self.positions.len();
        for list in lists {
            let mut next = 0;
            let mut left = list.len.min(wanted);
            wanted -= left;
            while left > 0 {
                let count = left.min(BATCH);
                for group in &mut buffer[len..].as_chunks_mut().0[..count.div_ceil(GROUP)] {
                    let width = usize::from(list.bytes[next]);
                    *group =
                        groups::unpack(list.bytes[next + 1..].first_chunk().expect("it is padded"), width);
                    next += 1 + width;
                }
                left -= count;
                len += count;
                let first = skipped.min(len);
                skipped -= first;
                let (frames, rest) = buffer[first..len].as_chunks();
                frames.iter().for_each(&mut visit);
                let rest = len - rest.len()..len;
                len = rest.len();
                buffer.copy_within(rest, 0);
            }
            if wanted == 0 {
                break;
            }
        }
        if len > 0 {
            buffer[len..FRAME].fill(0);
            visit(buffer.first_chunk().expect("the buffer is longer than a frame"));
        }
    }
}
