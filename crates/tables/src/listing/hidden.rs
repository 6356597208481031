//! Keeps track of what a listing leaves out for its name alone, so that no rows go unnoticed.
//!
//! Spark passes over every name that starts with `_` or `.`, and DuckDB reads them all. What is hidden by `_` is handed on to be
//! surveyed, whatever it is called, unless it is a writer's bookkeeping. What is hidden by `.` is mostly some program's copy or
//! draft, so it only gets a warning, and only if it is named like the table's files.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::LazyLock;

use phantom_store::file::{File, is_hidden};
use phantom_store::{Error, Walk};
use regex::Regex;

use super::lake::unless_unreadable;
use crate::paths::{extension, identity};

/// The whole names of writers' drafts, logs and markers, and of the notes that macOS puts beside each file.
const BOOKKEEPING: &str = concat!(
    r"^(_(SUCCESS|temporary|_magic.*|(task_)?tmp(\..*)?|SCRATCH[0-9.].*|impala_insert_staging|orc_acid_version",
    r"|delta_log|delta_index|change_data|versions|spark_metadata|symlink_format_manifest|checkpoints?",
    r"|(started|committed)_(vacuum)?[0-9]+|(common_)?metadata|\$folder\$)|\._.*|\..*\.crc)$"
);

/// Whether a file or a folder with this `name` is hidden, and yet may hold rows.
pub fn may_hide_rows(name: &str) -> bool {
    static KNOWN: LazyLock<Regex> = LazyLock::new(|| Regex::new(BOOKKEEPING).expect("it is valid"));
    is_hidden(name) && !KNOWN.is_match(name)
}

/// What one table's listing has left out.
#[derive(Default)]
pub struct PassedOver {
    underscored: Vec<File>,
    dotted: Vec<File>,
    /// What is hidden by `_`, and could not be looked into.
    unreadable: Vec<File>,
}

impl PassedOver {
    /// Notes a `file` below a `folder`, which is left out. If it has only been named, it may be a folder itself.
    pub fn add(&mut self, folder: &str, file: &File, roots: Option<&[String]>) -> Result<(), Error> {
        let below = file.below(folder);
        if below.split('/').any(|name| is_hidden(name) && !may_hide_rows(name)) {
            return Ok(());
        }
        if below.split('/').any(|name| name.starts_with('.')) {
            self.dotted.push(file.clone());
        } else if !file.version.is_empty() {
            self.underscored.extend((file.len > 0).then(|| file.clone()));
        } else {
            match phantom_store::of(&file.path).files_below(&file.path, &mut Walk::within(roots)) {
                Ok(inner) => inner.iter().try_for_each(|it| self.add(folder, it, roots))?,
                Err(error) if error.outage().is_some() => return Err(error),
                Err(_) => self.unreadable.push(file.clone()),
            }
        }
        Ok(())
    }

    /// The files that must be surveyed for rows, apart from those that are among the table's `files` after all. `is_listed` tells
    /// that by their [`identity`].
    pub fn finish(
        mut self,
        files: &[File],
        is_listed: impl Fn(&Path) -> bool,
        walk: &Walk,
        warnings: &mut Vec<String>,
    ) -> Result<Vec<File>, Error> {
        let extensions = BTreeSet::from_iter(files.iter().filter_map(extension));
        let mut dotted = Vec::new();
        for file in self.dotted {
            dotted.extend(directly_inside(&file, walk)?);
            dotted.push(file);
        }
        dotted.retain(|file| extension(file).is_some_and(|it| extensions.contains(&it)));
        for group in [&mut self.underscored, &mut dotted] {
            group.retain(|file| !is_listed(&identity(&file.path)));
        }
        let all = Vec::from_iter(self.underscored.iter().chain(&self.unreadable).chain(&dotted));
        warnings.extend(all.first().map(|first| {
            format!(
                "{first} was passed over, since its name or its folder's starts with `_` or `.` ({} such in all); \
                 rename it, or give its path too",
                all.len()
            )
        }));
        self.underscored.retain_mut(|file| walk.confine(file).is_ok());
        Ok(self.underscored)
    }
}

/// What lies directly in a `folder` that has only been named, and may be a file after all. Deeper down there may be a whole file
/// system's backup.
fn directly_inside(folder: &File, walk: &Walk) -> Result<Vec<File>, Error> {
    if !folder.version.is_empty() {
        return Ok(Vec::new());
    }
    let children = unless_unreadable(phantom_store::of(&folder.path).children(&folder.path, walk));
    let children = children.map_err(|error| Error::at(folder, error))?;
    let visible = children.into_iter().filter(|(name, _)| !is_hidden(name));
    Ok(visible.map(|(name, _)| File::unpinned(format!("{folder}/{name}"), 0)).collect())
}
