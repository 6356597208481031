//! What the barriers of a pass have returned so far, which is all that its programs' control flow depends on.
//!
//! A loop mostly gets the same answer every time, so equal entries in a row are stored once, with a count. A pass
//! whose history still outgrows [`LIMIT`] goes on without it, and saves no more checkpoints.

use super::persist::take;

/// The most bytes of history that a pass keeps.
pub(super) const LIMIT: usize = 512 << 10;

/// Comes before each entry: its length, and how many times in a row it was returned.
type Header = [u32; 2];

#[derive(Default)]
pub(super) struct History {
    bytes: Vec<u8>,
    /// Where the last entry's header is.
    last: Option<usize>,
    has_overflowed: bool,
}

/// How much of a history has been replayed.
#[derive(Default)]
pub(super) struct Cursor {
    offset: usize,
    repeats: u32,
}

impl History {
    /// Reads a saved history, unless the bytes are not one.
    pub fn read(bytes: Vec<u8>) -> Option<Self> {
        let mut history = Self { bytes, ..Self::default() };
        let mut offset = 0;
        while offset < history.bytes.len() {
            let (entry, _) = history.entry_at(offset)?;
            let next = offset + size_of::<Header>() + entry.len();
            history.last = Some(offset);
            offset = next;
        }
        Some(history)
    }

    /// Its saved form, unless it has outgrown the limit.
    pub fn bytes(&self) -> Option<&[u8]> {
        (!self.has_overflowed).then_some(&self.bytes)
    }

    pub fn record(&mut self, entry: &[u8]) {
        if let Some(last) = self.last
            && let Some((previous, repeats)) = self.entry_at(last)
            && repeats < u32::MAX
            && previous == entry
        {
            let header: Header = [entry.len() as u32, repeats + 1];
            self.bytes[last..][..size_of::<Header>()].copy_from_slice(bytemuck::bytes_of(&header));
        } else if self.has_overflowed || self.bytes.len() + size_of::<Header>() + entry.len() > LIMIT {
            *self = Self { has_overflowed: true, ..Self::default() };
        } else {
            let header: Header = [entry.len() as u32, 1];
            self.last = Some(self.bytes.len());
            self.bytes.extend_from_slice(bytemuck::bytes_of(&header));
            self.bytes.extend_from_slice(entry);
        }
    }

    /// The next entry to replay.
    pub fn next(&self, cursor: &mut Cursor) -> Option<&[u8]> {
        let (entry, repeats) = self.entry_at(cursor.offset)?;
        cursor.repeats += 1;
        if cursor.repeats == repeats {
            *cursor = Cursor { offset: cursor.offset + size_of::<Header>() + entry.len(), repeats: 0 };
        }
        Some(entry)
    }

    pub fn ends_at(&self, cursor: &Cursor) -> bool {
        cursor.offset == self.bytes.len()
    }

    fn entry_at(&self, offset: usize) -> Option<(&[u8], u32)> {
        let mut rest = self.bytes.get(offset..)?;
        let [len, repeats] = take::<Header>(&mut rest).filter(|&[_, repeats]| repeats > 0)?;
        Some((rest.get(..len as usize)?, repeats))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_loop_that_always_gets_the_same_answer_takes_one_entry() {
        let mut history = History::default();
        (0..1_000_000).for_each(|_| history.record(&[7; 16]));
        assert_eq!(history.bytes().map(<[u8]>::len), Some(24));
    }

    #[test]
    fn a_history_that_outgrows_its_limit_is_given_up_for_good() {
        let mut history = History::default();
        (0..1_000_000u64).for_each(|answer| history.record(&answer.to_ne_bytes()));
        assert_eq!(history.bytes(), None);
        assert_eq!(history.bytes.capacity(), 0);
    }

    proptest! {
        #[test]
        fn a_saved_history_replays_what_was_recorded_and_can_be_continued(
            entries in prop::collection::vec(prop::collection::vec(0..2u8, 0..2), 0..50), saved_after in 0..50usize,
        ) {
            let (before, after) = entries.split_at(saved_after.min(entries.len()));
            let mut history = History::default();
            before.iter().for_each(|entry| history.record(entry));
            let mut history = History::read(history.bytes).unwrap();
            after.iter().for_each(|entry| history.record(entry));
            let mut cursor = Cursor::default();
            for entry in &entries {
                prop_assert_eq!(history.next(&mut cursor), Some(&entry[..]));
            }
            prop_assert!(history.ends_at(&cursor));
        }
    }
}
