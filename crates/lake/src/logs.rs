//! Which log a path leads to. A table that has moved from one format to the other may have both, of which one is out of date.

use phantom_format::columns::Kind;
use phantom_store::Error;
use phantom_store::file::File;

use crate::names::{HINT, LOG_FOLDER, delta_table_of, iceberg_table_of, is_metadata};
use crate::{Reason, Storage, Table, Type, Wanted, delta, iceberg};

/// How often a log is read at most, if its writers spoil each reading.
const MOST_READINGS: usize = 8;

/// The logs that can be read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Log {
    /// Delta Lake.
    Delta,
    /// Apache Iceberg.
    Iceberg,
    /// One of each, which must agree.
    Both,
}

impl Log {
    /// How a user says which of a folder's logs counts.
    pub const HOW_TO_CHOOSE: &str = "to read it as Delta, end its path in /_delta_log, and to read it as Iceberg, give the \
                                     path of the .metadata.json that its catalogue names";

    /// That of the table at `path`, if there is one. `files` are all at or below it.
    pub fn at(path: &str, files: &[File]) -> Option<Self> {
        let mut below = files.iter().map(|file| file.below(path));
        if delta_table_of(path).is_some() {
            return Some(Self::Delta);
        }
        let has_delta = below.clone().any(|below| below.split('/').next() == Some(LOG_FOLDER));
        let is_of_iceberg = |below: &str| match below.split_once('/') {
            Some(("metadata", name)) => is_metadata(name) && !name.contains('/'),
            _ => below.is_empty() && is_metadata(path),
        };
        match (has_delta, below.any(is_of_iceberg)) {
            (true, true) => Some(Self::Both),
            (true, false) => Some(Self::Delta),
            (false, true) => Some(Self::Iceberg),
            (false, false) => None,
        }
    }

    /// The folder of the table at `path`, which may name its `_delta_log` or a file of its metadata.
    pub fn folder_of(path: &str) -> &str {
        let of_metadata = || iceberg_table_of(path).filter(|_| is_metadata(path));
        delta_table_of(path).or_else(of_metadata).unwrap_or(path)
    }

    /// Reads the `wanted` version of the table at `path`. The `storage` is left as that reading found it.
    ///
    /// Writers add to a log, replace its hints and clean it up, and take no lock that a reader could. So an error is held against
    /// the table only if its log was the same before and after the reading that met it.
    pub fn read(self, path: &str, wanted: Wanted, storage: &mut Storage) -> Result<Table, Error> {
        let path = path.trim_end_matches('/');
        let folders = self.folders(path);
        let mut before = Vec::new();
        for _ in 1..MOST_READINGS {
            let error = match self.read_once(path, wanted, storage) {
                Err(error) if error.outage().is_none() => error,
                outcome => return outcome,
            };
            match files_in(&folders, storage) {
                Ok(after) if !are_same(&before, &after) => before = after,
                _ => return Err(error),
            }
            *storage = storage.relisted(&folders, &before);
        }
        self.read_once(path, wanted, storage)
    }

    /// Those that say what is current. There are none if `path` names a file of metadata.
    fn folders(self, path: &str) -> Vec<String> {
        let names: &[&str] = match self {
            Self::Delta => &[LOG_FOLDER],
            Self::Iceberg if is_metadata(path) => &[],
            Self::Iceberg => &["metadata"],
            Self::Both => &[LOG_FOLDER, "metadata"],
        };
        names.iter().map(|name| format!("{}/{name}", Self::folder_of(path))).collect()
    }

    fn read_once(self, path: &str, wanted: Wanted, storage: &Storage) -> Result<Table, Error> {
        let read = || match self {
            Self::Delta => delta::read(Self::folder_of(path), wanted, storage),
            Self::Iceberg => iceberg::read(path, wanted, storage),
            Self::Both => read_both(path, wanted, storage),
        };
        let format = match self {
            Self::Delta => "Delta",
            Self::Iceberg => "Iceberg",
            Self::Both => "Delta and Iceberg",
        };
        // A user's file must not be able to end the process.
        let table = phantom_runtime::contain(read).unwrap_or_else(|_| Err("its log is damaged".into()));
        let mut table = table.map_err(|reason| {
            let mut reason = format!("this {format} table cannot be read: {:.2000}", reason.to_string());
            if self == Self::Both {
                reason = format!("{reason}; {}", Self::HOW_TO_CHOOSE);
            }
            storage.failure().unwrap_or_else(|| Error::at(path, reason))
        })?;
        table.files.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(table)
    }
}

/// All that is now in the `folders` of some logs.
fn files_in(folders: &[String], storage: &Storage) -> Result<Vec<File>, Error> {
    let mut files = Vec::new();
    for folder in folders {
        files.extend(storage.files_below(folder)?);
    }
    // A listing of a disk has no version of a hidden file.
    let is_hint = |file: &&mut File| file.version.is_empty() && file.path.ends_with(HINT);
    for hint in files.iter_mut().filter(is_hint) {
        if let Some(found) = storage.files_below(&hint.path).unwrap_or_default().pop() {
            *hint = found;
        }
    }
    Ok(files)
}

fn are_same(before: &[File], after: &[File]) -> bool {
    let is_same = |(a, b): (&File, &File)| a.path == b.path && a.is_same_version(b);
    before.len() == after.len() && before.iter().zip(after).all(is_same)
}

fn read_both(path: &str, wanted: Wanted, storage: &Storage) -> Result<Table, Reason> {
    let table = delta::read(path, wanted, storage);
    if wanted.version.is_some() {
        // Delta counts its versions, and Iceberg draws them from 63 bits, so a version names its log.
        return table.or_else(|_| iceberg::read(path, wanted, storage));
    }
    let table = table?;
    let own = contents(&table);
    for metadata in iceberg::possibly_current(path, storage)? {
        let other = iceberg::read(&metadata, wanted, storage)?;
        if contents(&other) != own {
            return Err("its two logs disagree, so one is out of date".into());
        }
    }
    Ok(table)
}

/// What is equal only for tables that have the same rows.
fn contents(table: &Table) -> impl PartialEq + use<> {
    // Iceberg has no `char(n)`.
    let shared = |declared| if let Type::Char(_) = declared { Type::Plain(Kind::Text) } else { declared };
    let columns = Vec::from_iter(table.columns.iter().map(|it| (it.name.clone(), shared(it.declared))));
    let files = table.files.iter().map(|file| {
        let place = phantom_store::of(&file.path).resolve(&file.path).unwrap_or_else(|_| (&file.path).into());
        (place, file.defaults.clone(), file.deletions.clone(), file.shared_positions.is_some())
    });
    let mut files = Vec::from_iter(files);
    files.sort();
    (columns, files)
}
