//! What it means that some of a table's files lack a column which others have.

use std::collections::{BTreeMap, BTreeSet};

use phantom_store::file::File;

use crate::Error;
use crate::folders::Folders;
use crate::survey::Survey;

/// So many names are compared in a search for a renamed column.
const MOST_NAMES: usize = 4096;

/// What has been seen of the files so far.
pub struct Lacks<'n> {
    needs: &'n Needs<'n>,
    /// The first file that lacks a column of the filter, and that column.
    filtered: Option<(File, &'n str)>,
    /// The columns that some file takes from its folder.
    pub from_folders: BTreeSet<String>,
    /// For each set of kept columns that files lack, the unread columns of those files, each with the first that has it.
    unread: BTreeMap<Vec<&'n str>, BTreeMap<String, File>>,
    names: usize,
}

impl<'n> Lacks<'n> {
    pub fn new(needs: &'n Needs<'n>) -> Self {
        Self { needs, filtered: None, from_folders: BTreeSet::new(), unread: BTreeMap::new(), names: 0 }
    }

    /// Notes the `names` of one file's columns.
    pub fn note<'a>(&mut self, survey: &Survey, names: impl Iterator<Item = &'a String> + Clone) {
        let Needs { is_read, needed, kept, folders, .. } = *self.needs;
        let Survey { file, rows: 1.., .. } = survey else { return };
        let in_folder = folders.texts_of(&file.path);
        let has = |wanted: &str| names.clone().any(|name| name == wanted);
        let is_lacking = |name: &&str| !has(name) && !in_folder.contains_key(*name);
        self.from_folders.extend(in_folder.keys().filter(|key| !has(key)).map(|key| key.to_string()));
        if self.filtered.is_none() {
            self.filtered = needed.iter().copied().find(is_lacking).map(|name| (file.clone(), name));
        }
        if kept.is_empty() {
            return;
        }
        let unread = self.unread.entry(kept.iter().copied().filter(is_lacking).collect()).or_default();
        for name in names.clone().filter(|name| !is_read(name)) {
            if self.names < MOST_NAMES && !unread.contains_key(name) {
                self.names += 1;
                unread.insert(name.clone(), file.clone());
            }
        }
    }

    /// Fails if a file lacks a column of the filter that `is_known` elsewhere, or may have a kept one under another name.
    /// One that merely lacks a kept column is older than that, and has NULLs there.
    pub fn refuse(&self, is_known: impl Fn(&str) -> bool) -> Result<(), Error> {
        // A column that no file has is a mistake in the filter, and is reported as one.
        if let Some((file, name)) = self.filtered.as_ref().filter(|(_, name)| is_known(name)) {
            return Err(lacks_filtered(&file.path, name));
        }
        for (lacking, unread) in &self.unread {
            for name in lacking {
                let having = Vec::from_iter(self.unread.iter().filter(|(other, _)| !other.contains(name)));
                let is_never_beside = |other: &String| having.iter().all(|(_, it)| !it.contains_key(other));
                let suspect = unread.iter().find(|(other, _)| !having.is_empty() && is_never_beside(other));
                if let Some((other, file)) = suspect {
                    let reason = format!(
                        "it has no column `{name:.200}`, but has `{other:.200}`, which the files with `{name:.200}` lack; if \
                         that is one column, give it one name, and if not, pass --edge-where '\"{name:.200}\" IS NULL OR TRUE'"
                    );
                    return Err(Error::at(file, reason));
                }
            }
        }
        Ok(())
    }
}

/// What is asked of one table's files.
pub struct Needs<'a> {
    /// Whether a column is wanted.
    pub is_read: &'a dyn Fn(&str) -> bool,
    /// The columns that a file with rows must have, unless its folder gives them.
    pub needed: &'a [&'a str],
    /// The edge columns that are kept, unless the filter says what becomes of a row without one.
    pub kept: &'a [&'a str],
    pub folders: &'a Folders,
    /// The columns of the tables with logs that are part of the table.
    pub in_logs: BTreeSet<&'a str>,
}

/// The error for a file or a table that has no column with this `name`, though others have.
pub fn lacks_filtered(place: &str, name: &str) -> Error {
    let reason = format!(
        "it has no column `{name}`, which --edge-where reads; say what becomes of its rows, as with \
         '\"{name}\" IS NULL OR …' to keep them, or '\"{name}\" IS NOT NULL AND …'"
    );
    Error::at(place, reason)
}
