//! Recognises folders whose files are not simply their rows.
//!
//! Delta, Iceberg, Hudi and their likes keep deleted rows, old versions and uncommitted writes in ordinary
//! Parquet files, and only a log says which of them count. Reading all the files would give a wrong graph
//! with no error, so any folder or file inside one is refused. So is the table itself, unless its log can be read.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::path::Path;

use phantom_lake::Log;
use phantom_store::file::File;
use phantom_store::{Cause, Cloud, Error, Outage};
use rustix::io::Errno;

use crate::paths::starts_with_uuid;

/// The folders that hold a table's log, directly below its root, and what they make of the table.
const LOG_FOLDERS: [(&str, &str); 4] = [
    ("_delta_log", DELTA),
    (".hoodie", "a Hudi table"),
    ("_spark_metadata", "the output of a Spark streaming query"),
    ("_versions", "a Lance dataset"),
];

/// The names of all folders that may hold a log. The last two are common words, so the names in them decide.
pub const LOG_NAMES: [&str; 6] =
    [LOG_FOLDERS[0].0, LOG_FOLDERS[1].0, LOG_FOLDERS[2].0, LOG_FOLDERS[3].0, "metadata", "manifest"];

const DELTA: &str = "a Delta table";
const ICEBERG: &str = "an Iceberg table";
const PAIMON: &str = "a Paimon table";

/// Fails if `path`, below which `files` were listed, is a table with a log, holds one, or lies inside one.
pub fn refuse_tables(path: &str, files: &[File], logs: &mut Logs) -> Result<(), Error> {
    for file in files {
        let name = file.path.rsplit('/').next().unwrap_or_default();
        if let Some(table) = file.below(path).split('/').chain([name]).find_map(table_marked_by) {
            return Err(refusal(&file.path, table));
        }
    }
    logs.refuse_enclosed(path)
}

/// Fails if the Delta or Iceberg table at `path`, below which `files` were listed, also has a log that cannot be read.
pub fn refuse_other_logs(path: &str, files: &[File]) -> Result<(), Error> {
    let mut marks = files.iter().filter_map(|file| {
        let below = file.below(path);
        table_marked_by(below.strip_prefix("manifest/").unwrap_or(below).split('/').next()?)
    });
    let Some(other) = marks.find(|table| ![DELTA, ICEBERG].contains(table)) else { return Ok(()) };
    Err(Error::at(path, format!("it is also {other}, whose log may be the newer; {}", Log::HOW_TO_CHOOSE)))
}

/// Fails if a `file` is a link to a `target` whose name shows that it belongs to a table with a log.
pub fn refuse_target(file: &File, target: &Path) -> Result<(), Error> {
    let table = target.file_name().and_then(|name| table_marked_by(name.to_str()?));
    table.map_or(Ok(()), |table| Err(refusal(&file.path, table)))
}

/// The kind of table at each folder that a listing has looked at, by a hash of its path. Many paths have the same above them.
#[derive(Default)]
pub struct Logs(HashMap<blake3::Hash, Option<&'static str>>);

impl Logs {
    /// Fails if `path` lies inside a table with a log.
    pub fn refuse_enclosed(&mut self, path: &str) -> Result<(), Error> {
        let store = phantom_store::of(path);
        // A link may lead into a table from outside it.
        let resolved = store.resolve(path).unwrap_or_else(|_| path.into());
        for root in resolved
            .ancestors()
            .skip(1)
            .take_while(|root| Cloud::just_below(&root.to_string_lossy()).is_none())
        {
            let folder = root.to_string_lossy();
            let table = match self.0.entry(blake3::hash(folder.as_bytes())) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(unknown) => {
                    let present =
                        store.narrow(&folder, &LOG_NAMES).map_err(|error| undecided(root, error))?;
                    *unknown.insert(logged_table_among(&folder, &present)?)
                }
            };
            table.map_or(Ok(()), |table| Err(refusal(path, table)))?;
        }
        Ok(())
    }
}

fn refusal(place: &str, table: &str) -> Error {
    let advice = match table {
        DELTA | ICEBERG => "give the path of the table itself, and choose its rows with --edge-where",
        _ => "Phantom cannot read its log, so write the table's current rows to plain Parquet, and load that",
    };
    let reason =
        format!("this belongs to {table}, whose files also hold deleted and uncommitted rows; {advice}");
    Error::at(place, reason)
}

/// The kind of table in which a file or a folder has this name.
pub fn table_marked_by(name: &str) -> Option<&'static str> {
    let is_numbered = |prefix: &str, least_digits: usize| {
        let digits = name.strip_prefix(prefix).map(|rest| rest.bytes().take_while(u8::is_ascii_digit));
        digits.is_some_and(|digits| digits.count() >= least_digits)
    };
    if let Some((_, table)) = LOG_FOLDERS.iter().find(|(folder, _)| *folder == name) {
        Some(table)
    } else if name.ends_with(".metadata.json")
        || name.ends_with(".metadata.json.gz")
        || is_iceberg_manifest(name)
    {
        Some(ICEBERG)
    } else if name.starts_with("manifest-list-")
        || name.strip_prefix("manifest-").is_some_and(starts_with_uuid)
    {
        Some(PAIMON)
    } else if name.starts_with("ducklake-") && name.ends_with(".parquet") {
        Some("a DuckLake table")
    } else if name == "_orc_acid_version" || is_numbered("delete_delta_", 7) || is_hive_folder(name) {
        Some("a transactional Hive table")
    } else {
        None
    }
}

/// Iceberg's manifests are `UUID-m0.avro`, and its lists of them `snap-….avro`. A long history has thousands of each.
fn is_iceberg_manifest(name: &str) -> bool {
    let Some(stem) = name.strip_suffix(".avro") else { return false };
    stem.starts_with("snap-") || stem.trim_end_matches(|letter: char| letter.is_ascii_digit()).ends_with("-m")
}

/// Hive names the folder of a range of transactions `delta_0000001_0000002`, and that of all up to one `base_0000002`.
fn is_hive_folder(name: &str) -> bool {
    let is_transaction = |part: &str| part.len() == 7 && part.bytes().all(|byte| byte.is_ascii_digit());
    let parts: Vec<_> = name.splitn(4, '_').collect();
    matches!(parts[..], ["delta", first, last, ..] if is_transaction(first) && is_transaction(last))
        || matches!(parts[..], ["base", last] if is_transaction(last))
        || matches!(parts[..], ["base", last, writer] if is_transaction(last) && writer.strip_prefix('v').is_some_and(is_transaction))
}

/// The kind of table, such as "a Delta table", whose log lies directly in `root` under one of these [`names`](LOG_NAMES).
pub fn logged_table_among(root: &str, names: &[&str]) -> Result<Option<&'static str>, Error> {
    const MOST_NAMES: usize = 1000;
    for &name in names.iter().filter(|name| LOG_NAMES.contains(name)) {
        let folder = format!("{}/{name}", root.trim_end_matches('/'));
        let inside = unless_unreadable(phantom_store::of(&folder).names(&folder, "", MOST_NAMES));
        let inside = inside.map_err(|error| undecided(Path::new(&folder), error))?;
        let holds = |table| inside.iter().any(|name| table_marked_by(name) == Some(table)).then_some(table);
        let table = match name {
            "metadata" => holds(ICEBERG),
            "manifest" => holds(PAIMON),
            _ => table_marked_by(name).filter(|_| !inside.is_empty()),
        };
        if table.is_some() {
            return Ok(table);
        }
    }
    Ok(None)
}

/// A name directly in `folder` that starts with one of `prefixes`, however many others there are. There is none if the
/// folder is missing, or if this process may not look into it. A fault that hides it is an error.
pub fn name_starting(folder: &Path, prefixes: &[&str]) -> Result<Option<String>, Error> {
    let url = folder.to_string_lossy();
    let first =
        |prefix: &&str| phantom_store::of(&url).names(&url, prefix, 1).map(|mut it| it.pop()).transpose();
    unless_unreadable(prefixes.iter().find_map(first).transpose()).map_err(|error| undecided(folder, error))
}

/// What was `found` in a folder, or nothing if that is missing or forbidden.
pub fn unless_unreadable<T: Default>(found: io::Result<T>) -> io::Result<T> {
    let is_fault = |error: &io::Error| match Errno::from_io_error(error) {
        Some(
            Errno::NOENT | Errno::NOTDIR | Errno::ACCESS | Errno::PERM | Errno::LOOP | Errno::NAMETOOLONG,
        ) => false,
        errno => errno.is_some() || Outage::behind(error).is_some(),
    };
    match found {
        Err(error) if is_fault(&error) => Err(error),
        found => Ok(found.unwrap_or_default()),
    }
}

fn undecided(folder: &Path, error: io::Error) -> Error {
    Error::at(
        folder.display(),
        Cause::from(error).after("cannot tell whether this belongs to a larger table"),
    )
}
