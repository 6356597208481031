//! What the barriers of a pass have returned so far, which is all that its program's control flow depends on.
//!
//! A loop mostly gets the same answer every time, so equal entries in a row are stored once, with a count. A
//! [`Loop`](crate::Loop) goes further, and replaces all entries of its finished rounds by its state.

use crate::shard::take;

/// Comes before each entry: its length, and how many times in a row it was returned.
type Header = [u32; 2];

#[derive(Default)]
pub(super) struct History {
    bytes: Vec<u8>,
    /// Where the last entry's header is, if the next entry may be counted as a repeat of it.
    last: Option<usize>,
}

/// How much of a history has been replayed.
#[derive(Default)]
pub(super) struct Cursor {
    pub offset: usize,
    repeats: u32,
}

impl History {
    /// A saved history. If the bytes are not one, its replay finds that out.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { bytes, last: None }
    }

    /// Its saved form.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn record(&mut self, entry: &[u8]) {
        if let Some(last) = self.last
            && let Some((previous, repeats)) = self.entry_at(last)
            && repeats < u32::MAX
            && previous == entry
        {
            let header: Header = [entry.len() as u32, repeats + 1];
            self.bytes[last..][..size_of::<Header>()].copy_from_slice(bytemuck::bytes_of(&header));
        } else {
            let header: Header = [entry.len() as u32, 1];
            self.last = Some(self.bytes.len());
            self.bytes.extend_from_slice(bytemuck::bytes_of(&header));
            self.bytes.extend_from_slice(entry);
        }
    }

    /// Replaces everything from an offset on by one entry, which is merged with neither of its neighbours.
    pub fn replace_from(&mut self, offset: usize, entry: &[u8]) {
        self.bytes.truncate(offset);
        self.last = None;
        self.record(entry);
        self.last = None;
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
        assert_eq!(history.bytes().len(), 24);
    }

    proptest! {
        #[test]
        fn a_saved_history_replays_what_was_recorded_and_can_be_continued(
            entries in prop::collection::vec(prop::collection::vec(0..2u8, 0..2), 0..50), saved_after in 0..50usize,
        ) {
            let (before, after) = entries.split_at(saved_after.min(entries.len()));
            let mut history = History::default();
            before.iter().for_each(|entry| history.record(entry));
            let mut history = History::from_bytes(history.bytes);
            after.iter().for_each(|entry| history.record(entry));
            let mut cursor = Cursor::default();
            for entry in &entries {
                prop_assert_eq!(history.next(&mut cursor), Some(&entry[..]));
            }
            prop_assert!(history.ends_at(&cursor));
        }
    }
}
