//! Finds the data files of a table.
//!
//! A listing first gathers every file below a path, hidden ones included, so that [`lake`] can see the logs
//! that mark a folder as more than a set of files. Only then are the hidden names left out.

pub mod finds;
mod globs;
mod hidden;
pub mod lake;
mod late_jobs;
pub mod logged;
mod records;
mod unfinished;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use phantom_lake::{Log, Wanted, split_version};
use phantom_store::file::{CHANGED, File, is_hidden, partitions_in};
use phantom_store::{Cause, Error, Walk};
use rustix::io::Errno;

pub use self::finds::names_no_file;
use self::finds::{Extent, Find, Shared};
use self::hidden::PassedOver;
use self::lake::Logs;
use self::logged::{LoggedTable, Mention};
use self::records::{Folder, RecordedRows};
use self::unfinished::Drafts;
pub use self::unfinished::{NAMING_PREFIX, STAGED_PREFIX, TURN_PREFIX};
use crate::paths::{extension, identity};
use crate::{Input, SCHEMA_SUFFIX};

/// The extensions of formats that always have a header, even if nothing follows it.
const NEVER_EMPTY: &str = "parquet parq pqt pq gz gzip bgz bgzf z deflate zip bz2 bzip2 xz lzma zst zstd lz4 lzo snappy sz br orc avro";

/// Hadoop stands in for a folder in S3 with an empty object whose name ends in this.
const FOLDER_MARKER: &str = "_$folder$";

/// The data files of each of an input's `tables`, which are at or below its paths. Those may be globs. All tables see one
/// version of whatever several of them name.
///
/// If it has roots, each file on a disk is bound to the one that holds it. Hidden files that may hold
/// rows get a line in `warnings`.
pub fn list(tables: &[&[String]], input: &Input, warnings: &mut Vec<String>) -> Result<Vec<Listed>, Error> {
    let roots = input.roots.as_deref();
    let mut shared = Shared::among(tables);
    let mut all = Vec::new();
    for paths in tables {
        let mut listing = Listing {
            walk: Walk::within(roots),
            roots,
            pinned: input.pinned.clone(),
            shared,
            earlier: &all,
            ..Listing::default()
        };
        // As a `Path`, each is the same with more slashes and dots.
        let mut added = BTreeSet::new();
        paths
            .iter()
            .filter(|&path| added.insert(Path::new(path)))
            .try_for_each(|path| listing.add_path(path))?;
        shared = std::mem::take(&mut listing.shared);
        if !input.allow_unmarked {
            late_jobs::refuse(&listing.files)?;
        }
        all.push(listing.finish(warnings)?);
    }
    all.iter_mut().for_each(|listed| listed.numbers.clear());
    Ok(all)
}

/// The files of one table.
pub struct Listed {
    pub files: Vec<File>,
    /// Those that have no bytes though their format needs some. Each must be [refused](refuse_emptied) unless it is ruled out.
    pub emptied: Vec<File>,
    /// The files that only a `_` before a name has kept out, and that may hold rows.
    pub passed_over: Vec<File>,
    pub recorded: RecordedRows,
    /// For each file that links put in several partitions, its path in each. Any other is listed once, however many lead to it.
    pub spellings: Vec<Vec<String>>,
    /// The tables with logs that are part of it. Their files are not among the others.
    pub tables: Vec<LoggedTable>,
    /// By [`identity`], the number of a file among the `files`, until all tables are listed.
    numbers: BTreeMap<PathBuf, usize>,
}

#[derive(Default)]
struct Listing<'a> {
    roots: Option<&'a [String]>,
    pinned: BTreeMap<String, i64>,
    shared: Shared,
    /// The input's other tables, as far as they have been listed.
    earlier: &'a [Listed],
    tables: Vec<LoggedTable>,
    walk: Walk,
    drafts: Drafts,
    logs: Logs,
    files: Vec<File>,
    /// By [`identity`], the number of the first of those.
    numbers: BTreeMap<PathBuf, usize>,
    /// By that number, and by the partitions in them, the paths of a file that has several.
    spellings: BTreeMap<usize, BTreeMap<String, String>>,
    /// The data files that have no bytes.
    empty: Vec<File>,
    emptied: Vec<File>,
    passed_over: PassedOver,
    recorded: RecordedRows,
}

impl Listing<'_> {
    fn add_path(&mut self, path: &str) -> Result<(), Error> {
        // A file or a folder may have such a name itself.
        if let Some((table, version)) = split_version(path)
            && !globs::exists(path)?
        {
            let files = phantom_store::of(table).files_below(table, &mut self.walk)?;
            let log = Log::at(table, &files);
            let log = log
                .ok_or_else(|| Error::at(table, "it is no Delta or Iceberg table, so it has no versions"))?;
            return self.add_table(log, table, Some(version), files);
        }
        let mut found = 0;
        for Find { folder, files, extent } in self.shared.find(path, &mut self.walk)? {
            match extent {
                Extent::Hidden => {
                    files.iter().try_for_each(|file| self.passed_over.add(&folder, file, self.roots))?;
                    continue;
                }
                Extent::Picked { .. } => self.logs.refuse_enclosed(&files[0].path)?,
                Extent::Whole => {}
            }
            found += self.add(&folder, files, extent)?;
        }
        if found == 0 {
            self.emptied.iter().try_for_each(refuse_emptied)?;
            // A folder that has not been mounted here looks the same.
            return Err(Error::at(path, Cause::Store("there are no files here".into(), None)));
        }
        Ok(())
    }

    fn finish(mut self, warnings: &mut Vec<String>) -> Result<Listed, Error> {
        self.emptied.extend(emptied_beside(&self.empty, &self.files)?);
        let is_listed = |place: &Path| self.numbers.contains_key(place);
        let passed_over = self.passed_over.finish(&self.files, is_listed, &self.walk, warnings)?;
        let spellings = self.spellings.into_values().filter(|paths| paths.len() > 1);
        let spellings = spellings.map(|paths| paths.into_values().collect()).collect();
        Ok(Listed {
            passed_over,
            recorded: self.recorded,
            files: self.files,
            emptied: self.emptied,
            spellings,
            tables: self.tables,
            numbers: self.numbers,
        })
    }

    /// Adds one `version` of the table at `path`, at or below which these `files` are.
    fn add_table(
        &mut self,
        log: Log,
        path: &str,
        version: Option<i64>,
        files: Vec<File>,
    ) -> Result<(), Error> {
        lake::refuse_other_logs(path, &files)?;
        let pinned = |key: &str| self.pinned.get(key).copied().filter(|_| version.is_none());
        let schema = pinned(&format!("{path}{SCHEMA_SUFFIX}")).and_then(|id| id.try_into().ok());
        let mention = Mention::new(log, path, Wanted { version: version.or(pinned(path)), schema });
        let mut known = self.earlier.iter().flat_map(|listed| &listed.tables).chain(&self.tables);
        let table = match known.find_map(|table| table.if_meant_by(path, &mention)) {
            Some(table) => table,
            None => LoggedTable::read(path, mention, files, self.roots)?,
        };
        match self.tables.iter().find(|other| other.is_same_table(&table)) {
            None => self.tables.push(table),
            Some(other) if other.is_same_version(&table) => {}
            Some(_) => return Err(Error::at(path, "it is named at two versions; choose one")),
        }
        Ok(())
    }

    /// Adds the data among `files`, which were found at or below `path`, and returns how many those are.
    fn add(&mut self, path: &str, mut files: Vec<File>, extent: Extent) -> Result<usize, Error> {
        let is_whole = extent == Extent::Whole;
        if let Some(log) = Log::at(path, &files).filter(|_| is_whole) {
            return self.add_table(log, path, None, files).map(|()| 1);
        }
        files.sort();
        refuse_removed(path, &files)?;
        lake::refuse_tables(path, &files, &mut self.logs)?;
        unfinished::refuse(path, &files, &mut self.drafts)?;
        let has_all = extent != Extent::Picked { has_all: false };
        let side_files =
            Folder { path, files: &files, has_all, walk: &self.walk }.check(&mut self.recorded)?;
        for file in without_bytes(path, &files) {
            if extension(file).is_some_and(|extension| NEVER_EMPTY.split(' ').any(|known| known == extension))
                || unfinished::has_checksums(file, &files)
            {
                self.emptied.push(file.clone());
            } else {
                self.empty.push(file.clone());
            }
        }

        for file in files.extract_if(.., |file| file.below(path).split('/').any(is_hidden)) {
            // A glob says itself which hidden names it would have matched.
            if is_whole {
                self.passed_over.add(path, &file, self.roots)?;
            }
        }
        // Consoles stand in for folders with empty objects. Only a file on a disk has a stamp.
        files.retain(|file| file.len > 0 || file.stamp.is_some() || file.below(path).is_empty());
        files.retain(|file| !side_files.contains(&file.path));
        let found = files.len();
        let before = self.files.len();
        files.into_iter().try_for_each(|file| self.add_file(file))?;
        let mut files = self.files.split_off(before);
        files
            .iter_mut()
            .try_for_each(|file| self.walk.confine(file))
            .map_err(|error| Error::at(path, error))?;
        self.refuse_linked(path, &files)?;
        self.files.append(&mut files);
        Ok(found)
    }

    /// Adds a `file`, unless it is listed already, and in the same partitions.
    fn add_file(&mut self, file: File) -> Result<(), Error> {
        let place = identity(&file.path);
        let mut elsewhere =
            self.earlier.iter().filter_map(|listed| Some(&listed.files[*listed.numbers.get(&place)?]));
        if elsewhere.any(|other| !other.is_same_version(&file)) {
            return Err(Error::at(file, CHANGED));
        }
        let number = *self.numbers.entry(place).or_insert(self.files.len());
        if let Some(File { path: first, .. }) = self.files.get(number) {
            let paths = self
                .spellings
                .entry(number)
                .or_insert_with(|| [(partitions_above(first), first.clone())].into());
            let Entry::Vacant(new) = paths.entry(partitions_above(&file.path)) else { return Ok(()) };
            new.insert(file.path.clone());
        }
        self.files.push(file);
        Ok(())
    }

    /// Judges the places to which links below `path` have led, as if they had been named themselves.
    fn refuse_linked(&mut self, path: &str, files: &[File]) -> Result<(), Error> {
        let resolved = identity(path);
        let mut folders = BTreeMap::<PathBuf, Vec<File>>::new();
        for file in files {
            let place = identity(&file.path);
            if let Some(folder) = place.parent().filter(|_| place != resolved.join(file.below(path))) {
                lake::refuse_target(file, &place)?;
                folders.entry(folder.to_owned()).or_default().push(file.clone());
            }
        }
        for (folder, files) in folders {
            self.logs.refuse_enclosed(&files[0].path)?;
            unfinished::refuse_unfinished_partition(&folder.to_string_lossy(), &files, &mut self.drafts)?;
        }
        Ok(())
    }
}

/// Fails if any of the `files` below `path` was removed while they were listed. Only a log could show that it does not count.
fn refuse_removed(path: &str, files: &[File]) -> Result<(), Error> {
    let is_removed = |file: &&File| {
        file.stamp.is_none()
            && phantom_store::is_on_a_disk(path)
            && !file.below(path).split('/').any(is_hidden)
    };
    files
        .iter()
        .find(is_removed)
        .map_or(Ok(()), |file| Err(Error::at(file, std::io::Error::from(Errno::NOENT))))
}

fn partitions_above(file: &str) -> String {
    partitions_in(file.rsplit_once('/').unwrap_or_default().0)
}

/// The data files among the sorted `files` that have no bytes, apart from objects that stand in for folders.
fn without_bytes<'a>(path: &'a str, files: &'a [File]) -> impl Iterator<Item = &'a File> {
    let is_folder = |file: &File| {
        let folder = format!("{file}/");
        let next = files.get(files.partition_point(|other| other.path < folder));
        file.path.ends_with(FOLDER_MARKER) || next.is_some_and(|next| next.path.starts_with(&folder))
    };
    let empty = files.iter().filter(|file| file.len == 0);
    empty.filter(move |file| !file.below(path).split('/').any(is_hidden) && !is_folder(file))
}

/// Those of the `empty` files that have the extension of one of `files` that is Parquet or gzip, or lack one as that does.
fn emptied_beside(empty: &[File], files: &[File]) -> Result<Vec<File>, Error> {
    let mut emptied = Vec::new();
    let mut by_extension = BTreeMap::<_, Vec<_>>::new();
    for file in empty {
        by_extension.entry(extension(file)).or_default().push(file);
    }
    for file in files.iter().filter(|file| file.len > 0) {
        if let Some(alike) = by_extension.remove(&extension(file))
            && matches!(file.head(4)?[..], [b'P', b'A', b'R', b'1'] | [0x1f, 0x8b, ..])
        {
            emptied.extend(alike.into_iter().cloned());
        }
    }
    Ok(emptied)
}

/// Fails for a file that has no bytes though its format needs some. It would be passed over.
pub fn refuse_emptied(file: &File) -> Result<(), Error> {
    // An object may stand in for an empty folder. A listing drops the slash that ends such a key.
    if !phantom_store::of(&file.path).has(&file.path).map_err(|error| Error::at(file, error))? {
        return Ok(());
    }
    let reason = "it has no bytes, so it was cut short: its format needs some even without rows, or its .crc file shows that it had some";
    Err(Error::at(file, format!("{reason}; write it again or remove it")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_goes_while_a_folder_without_a_log_is_listed_fails_the_load() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().to_str().unwrap();
        let add = |name| {
            Listing::default().add(path, vec![File::unpinned(format!("{path}/{name}"), 0)], Extent::Whole)
        };
        assert!(add("a.csv").unwrap_err().to_string().contains("a.csv: No such file"));
        assert_eq!(add(".a.csv.crc"), Ok(0));
    }
}
