//! Iceberg's files of deleted positions that may concern any data file of their partition.
//!
//! Pairing each with all of those would take memory, and readings, in proportion to their product. So a partition's data files
//! share one list of them, until each has been asked which files it names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_store::{Error, at_once};

use crate::{Deletion, Table};

/// The most pairs of a data file and a file of deletes that concerns others too, of each kind. Each is in the plan, and costs a
/// reading of the deletes.
pub const MOST_PAIRS: usize = 200_000;
const FILES_AT_ONCE: usize = 4;

/// The files that may list deleted rows of one data file.
#[derive(Clone)]
pub struct SharedPositions {
    /// The sequence number and the path of each in its partition.
    pub files: Arc<[(i64, String)]>,
    /// The data file's own sequence number.
    pub written: i64,
    /// Its path as they would spell it.
    pub spelled: String,
}

impl Table {
    /// Completes the deletions of its files. `named_in` gives the paths that a file of deleted positions lists, as far as they
    /// pass a test.
    pub fn place_positions(
        &mut self,
        named_in: impl Fn(&str, &dyn Fn(&str) -> bool) -> Result<BTreeSet<String>, Error> + Sync,
    ) -> Result<(), Error> {
        let shared = Vec::from_iter(self.files.iter_mut().map(|file| file.shared_positions.take()));
        let mut lists = BTreeMap::new();
        let mut by_path = BTreeMap::<&str, Vec<_>>::new();
        for (number, shared) in shared.iter().enumerate() {
            let Some(SharedPositions { files, written, spelled }) = shared else { continue };
            lists.insert(&files[0], files);
            by_path.entry(spelled).or_default().push((number, *written));
        }
        let all = Vec::from_iter(lists.values().flat_map(|files| files.iter()));
        let mut pairs = 0;
        for files in all.chunks(FILES_AT_ONCE) {
            let named =
                at_once(FILES_AT_ONCE, files, |(_, path)| named_in(path, &|it| by_path.contains_key(it)))?;
            for ((deleted, path), named) in files.iter().zip(named) {
                pairs += named.len();
                if pairs > MOST_PAIRS {
                    let reason =
                        format!("its table's deletes would have to be read more than {MOST_PAIRS} times");
                    return Err(Error::at(path, format!("{reason}; compact the table first")));
                }
                for spelled in named {
                    for &(number, _) in by_path[&*spelled].iter().filter(|(_, written)| written <= deleted) {
                        self.files[number].deletions.push(Deletion::Positions(path.clone(), spelled.clone()));
                    }
                }
            }
        }
        Ok(())
    }
}
