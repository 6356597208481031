//! Holds a folder to what its writer has recorded of its parts.
//!
//! Redshift writes a manifest, Databricks a `_committed_…` for each write, and Arrow and Dask a `_metadata`. Whichever it is, a part
//! that it lists must be there and have the size that it gives, and a part that it should list and does not is left from another
//! write. A folder that differs is refused, since its record may be the stale one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use phantom_store::file::{File, is_hidden};
use phantom_store::{Error, Walk};
use serde::Deserialize;

use crate::parquet;
use crate::survey::Survey;

/// Redshift appends this to the prefix of the parts that it unloads.
const MANIFEST: &str = "manifest";
/// A longer file is not taken for a manifest.
const LONGEST_MANIFEST: u64 = 8 << 20;
/// Databricks appends the number of a write to this.
const COMMIT: &str = "_committed_";
/// The most that is read of a record of a commit.
const LARGEST_COMMIT: u64 = 16 << 20;
/// The most names that it may list. Each takes more memory than its letters do.
const MOST_COMMITTED: usize = 1 << 18;
/// The file in which Arrow and Dask list the row groups of all parts.
const SUMMARY: &str = "_metadata";

/// The files that were found at or below a path, hidden ones included.
pub struct Folder<'a> {
    pub path: &'a str,
    /// In order.
    pub files: &'a [File],
    /// Whether no glob has left any out, so that a part which is not among them is missing.
    pub has_all: bool,
    pub walk: &'a Walk,
}

/// A file that lists parts.
struct Record {
    file: File,
    what: &'static str,
    advice: &'static str,
}

/// By its path, how many rows a Parquet file must have, and which of the `records` says so. Only a survey can check that.
#[derive(Default)]
pub struct RecordedRows {
    records: Vec<Record>,
    rows: BTreeMap<String, (u64, usize)>,
}

impl Record {
    fn refuse<T>(&self, fault: String) -> Result<T, Error> {
        Err(Error::at(&self.file, format!("this is {}, and {fault}; {}", self.what, self.advice)))
    }

    /// The directory that it lies in, with its slash.
    fn folder(&self) -> &str {
        split(&self.file).0
    }
}

impl RecordedRows {
    /// Fails if one of the `surveys` has found another number of rows than was recorded.
    pub fn check(&self, surveys: &[Survey]) -> Result<(), Error> {
        for Survey { file, rows, .. } in surveys {
            match self.rows.get(&file.path).filter(|(recorded, _)| recorded != rows) {
                Some(&(0, record)) => self.records[record].refuse(format!("it does not list {file}"))?,
                Some(&(recorded, record)) => self.records[record]
                    .refuse(format!("it lists {recorded} rows of {file}, which has {rows}"))?,
                None => {}
            }
        }
        Ok(())
    }
}

impl Folder<'_> {
    /// Fails if the files differ from a record among them. Returns the paths of those that hold no rows though they are not hidden:
    /// Redshift's manifests and Athena's metadata.
    pub fn check(&self, recorded: &mut RecordedRows) -> Result<BTreeSet<String>, Error> {
        let mut side_files = BTreeSet::new();
        let mut manifests = Vec::new();
        let mut commits = BTreeMap::<_, Vec<_>>::new();
        for file in self.files {
            let (folder, name) = split(file);
            let is_named_itself = file.below(self.path).is_empty();
            if name.starts_with(COMMIT) {
                commits.entry(folder).or_default().extend(self.pin(file)?);
            } else if is_named_itself || file.below(self.path).rsplit('/').skip(1).any(is_hidden) {
                continue;
            } else if name == SUMMARY {
                self.pin(file)?.map_or(Ok(()), |file| self.check_summary(file, recorded))?;
            } else if let Some(query) = file.path.strip_suffix(".metadata") {
                let list = format!("{query}-manifest.csv");
                if self.find(query).or(self.find(&list)).is_some() {
                    side_files.extend([file.path.clone(), list]);
                }
            } else if name.ends_with(MANIFEST) && !is_hidden(name) && file.len <= LONGEST_MANIFEST {
                let Some(file) = self.pin(file)? else { continue };
                if read_manifest(&file)?.is_some() {
                    side_files.insert(file.path.clone());
                    manifests.push(file);
                }
            }
        }
        manifests.into_iter().try_for_each(|file| self.check_manifest(file, &side_files))?;
        commits.into_iter().try_for_each(|(folder, files)| self.check_commits(folder, files))?;
        Ok(side_files)
    }

    /// An unload that overwrites another leaves the earlier one's further parts, and its manifest too if it fails.
    fn check_manifest(&self, file: File, side_files: &BTreeSet<String>) -> Result<(), Error> {
        let entries = read_manifest(&file)?.unwrap_or_default();
        let advice = "unload the table again into an empty folder, or choose its files with a glob";
        let record = Record { file, what: "Redshift's manifest", advice };
        let mut listed = BTreeSet::new();
        for Part { url, meta } in &entries {
            let Some(part) = self.listed(&record, url)? else { continue };
            if let Some(len) = meta.content_length.filter(|&len| len != part.len) {
                return record.refuse(format!("it lists {len} bytes of {part}, which has {}", part.len));
            }
            listed.insert(&part.path);
        }
        let prefix = &record.file.path[..record.file.path.len() - MANIFEST.len()];
        // Redshift numbers its parts, or puts them in partitions. Any other name has a longer prefix, and so another manifest.
        let is_part = |file: &&File| {
            let rest = &file.path[prefix.len()..];
            rest.starts_with(|first: char| first.is_ascii_digit()) || rest.contains('=')
        };
        let mut parts = self.parts_from(prefix).filter(is_part);
        let unlisted = parts.find(|it| !listed.contains(&it.path) && !side_files.contains(&it.path));
        unlisted.map_or(Ok(()), |part| record.refuse(format!("it does not list {}", split(part).1)))
    }

    /// Until it vacuums a `folder`, Databricks keeps the parts that a later write has replaced, and those of a task's failed attempts.
    fn check_commits(&self, folder: &str, commits: Vec<File>) -> Result<(), Error> {
        let mut unlisted = BTreeMap::<_, BTreeSet<_>>::new();
        for (below, name) in self.parts_from(folder).map(split) {
            if let Some(write) = write_of(name).filter(|_| below == folder) {
                unlisted.entry(write).or_default().insert(name);
            }
        }
        let advice = "vacuum the folder, or remove this file if the folder is as it should be";
        let records =
            commits.into_iter().map(|file| Record { file, what: "Databricks' record of a write", advice });
        // An empty one may have lost any names, unless there are none to lose.
        let records = Vec::from_iter(records.filter(|it| it.file.len > 0 || !unlisted.is_empty()));
        let mut missing = BTreeMap::new();
        let mut replaced = BTreeSet::new();
        // One folder's names may be many, so only their hashes outlast their record.
        let hash =
            |name: &str| *blake3::hash(name.as_bytes()).as_bytes().first_chunk::<8>().expect("it has 32");
        for record in &records {
            let Commit { added, removed } = read_commit(&record.file)?;
            let find = |name: &str| self.find(&format!("{folder}{name}"));
            if let Some(part) = removed.iter().find_map(|name| find(name)) {
                return record.refuse(format!("it says that {part} has been replaced"));
            }
            let mut parts = unlisted.remove(&split(&record.file).1[COMMIT.len()..]).unwrap_or_default();
            added.iter().for_each(|name| _ = parts.remove(name.as_str()));
            if let Some(part) = parts.first() {
                return record.refuse(format!("it does not list {part}, which a failed task has left"));
            }
            replaced.extend(removed.iter().map(|name| hash(name)));
            let gone = added.iter().filter(|name| self.has_all && find(name).is_none());
            missing.extend(gone.map(|name| (hash(name), record)));
        }
        let Some((lost, record)) = missing.iter().find(|(name, _)| !replaced.contains(*name)) else {
            return Ok(());
        };
        let name = read_commit(&record.file)?.added.into_iter().find(|name| hash(name) == *lost);
        record.refuse(not_here(&name.unwrap_or_default()))
    }

    /// A write without a summary leaves the earlier one in place, and one of fewer parts leaves the further ones.
    fn check_summary(&self, file: File, recorded: &mut RecordedRows) -> Result<(), Error> {
        let advice = "write the table again into an empty folder, or remove this file if the folder is as it should be";
        let record = Record { file, what: "a summary of the table's parts", advice };
        let mut rows = BTreeMap::new();
        let mut lists_parts = false;
        parquet::visit_summary(&record.file, |name, group_rows| {
            lists_parts = true;
            if let Some(part) = self.listed(&record, name)? {
                let sum: &mut u64 = rows.entry(&part.path).or_default();
                *sum = sum.saturating_add(group_rows);
            }
            Ok(())
        })?;
        if lists_parts {
            // A part without rows has no row group to be listed by.
            for File { path, .. } in self.parts_from(record.folder()) {
                let rows = rows.get(path).copied().unwrap_or(0);
                recorded.rows.insert(path.clone(), (rows, recorded.records.len()));
            }
            recorded.records.push(record);
        }
        Ok(())
    }

    /// The part that a `record` lists under a `name`, unless a glob has left it out. The name may be a path from before the folder
    /// was copied.
    fn listed(&self, record: &Record, name: &str) -> Result<Option<&File>, Error> {
        let mut ends = [name].into_iter().chain(name.match_indices('/').map(|(slash, _)| &name[slash + 1..]));
        match ends.find_map(|end| self.find(&format!("{}{end}", record.folder()))) {
            None if self.has_all => record.refuse(not_here(name)),
            part => Ok(part),
        }
    }

    fn find(&self, path: &str) -> Option<&File> {
        self.files
            .binary_search_by(|file| file.path.as_str().cmp(path))
            .ok()
            .map(|number| &self.files[number])
    }

    /// The files that are not hidden, and whose paths start with `prefix`.
    fn parts_from(&self, prefix: &str) -> impl Iterator<Item = &File> {
        let rest = &self.files[self.files.partition_point(|file| file.path.as_str() < prefix)..];
        let files = rest.iter().take_while(move |file| file.path.starts_with(prefix));
        files.filter(|file| file.len > 0 && !file.below(self.path).split('/').any(is_hidden))
    }

    /// A `file` as it can be read, unless it is none. A walk on a disk only names what is hidden.
    fn pin(&self, file: &File) -> Result<Option<File>, Error> {
        let mut pinned = file.clone();
        if file.version.is_empty() {
            match fs::metadata(&file.path) {
                Ok(metadata) if metadata.is_file() => pinned = File::on_disk(&file.path, &metadata),
                _ => return Ok(None),
            }
        }
        self.walk.confine(&mut pinned).map_err(|error| Error::at(file, error))?;
        Ok(Some(pinned))
    }
}

fn not_here(part: &str) -> String {
    format!("the part {part:.200} that it lists is not here")
}

/// A file's folder, with its slash, and its name.
fn split(file: &File) -> (&str, &str) {
    file.path.split_at(file.path.rfind('/').map_or(0, |slash| slash + 1))
}

#[derive(Deserialize)]
struct Part {
    url: String,
    #[serde(default)]
    meta: Meta,
}

#[derive(Default, Deserialize)]
struct Meta {
    content_length: Option<u64>,
}

/// The parts that a `file` lists, if it is Redshift's manifest.
fn read_manifest(file: &File) -> Result<Option<Vec<Part>>, Error> {
    #[derive(Deserialize)]
    struct Manifest {
        entries: Vec<Part>,
    }

    Ok(serde_json::from_slice(&file.head(file.len)?).ok().map(|Manifest { entries }| entries))
}

#[derive(Deserialize)]
struct Commit {
    #[serde(default)]
    added: Vec<String>,
    removed: Vec<String>,
}

fn read_commit(file: &File) -> Result<Commit, Error> {
    let record = file.head(LARGEST_COMMIT)?;
    let is_bounded = memchr::memchr_iter(b',', &record).count() < MOST_COMMITTED;
    let commit = is_bounded.then(|| serde_json::from_slice(&record).ok()).flatten();
    commit.ok_or_else(|| Error::at(file, "it should say which files here count, and cannot be understood"))
}

/// The number of the write that made a part with a `name` such as `part-00000-tid-55118-….parquet`.
fn write_of(name: &str) -> Option<&str> {
    name.split_once("-tid-")?.1.split(|letter: char| !letter.is_ascii_digit()).next()
}
