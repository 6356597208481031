//! Which rows of a file its table's log has deleted.

use std::collections::BTreeMap;

use phantom_lake::{Deletion, RowSet, read_inline_vector, read_vector};

use super::{equality, positions};
use crate::entry::Entry;
use crate::{Error, Notes, Split};

impl Entry {
    /// The numbers in the file of those rows of one `split` that do not count, and perhaps of others.
    pub fn deleted_rows(&self, split: &Split, allowance: usize, notes: &Notes) -> Result<RowSet, Error> {
        let mut rows = RowSet::new();
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for deletion in &self.deletions {
            match deletion.try_map(|file| notes.pin(file))? {
                Deletion::Inline(bytes) => rows |= read_inline_vector(&bytes),
                Deletion::Vector(file, range) => rows |= read_vector(&file, range)?,
                Deletion::Positions(file, of) => rows |= positions::rows(file, &of, allowance)?,
                Deletion::Equal(file, key) => by_key.entry(key).or_default().push(file),
            }
        }
        for (key, files) in by_key {
            rows |= equality::deleted_rows(split, self, &key, &files, allowance)?;
        }
        Ok(rows)
    }
}
