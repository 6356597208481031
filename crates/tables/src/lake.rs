//! Recognises folders whose files are not simply their rows.
//!
//! Delta, Iceberg, Hudi and their likes keep deleted rows, old versions and uncommitted writes in ordinary
//! Parquet files, and only a log says which of them count. Reading all the files would give a wrong graph
//! with no error, so such a table is refused, as is any folder or file inside one.

use std::path::Path;
use std::{fs, io};

use rustix::io::Errno;

use crate::Error;
use phantom_store::file::File;
use phantom_store::outage::note_want;
use phantom_store::{Outage, s3};

/// The folders that hold a table's log, directly below its root, and what they make of the table.
const LOG_FOLDERS: [(&str, &str); 4] = [
    ("_delta_log", "a Delta table"),
    (".hoodie", "a Hudi table"),
    ("_spark_metadata", "the output of a Spark streaming query"),
    ("_versions", "a Lance dataset"),
];

const ICEBERG: &str = "an Iceberg table";
const PAIMON: &str = "a Paimon table";

/// Fails if `path`, below which `files` were listed, is a table with a log, holds one, or lies inside one.
pub fn refuse_tables(path: &str, files: &[File]) -> Result<(), Error> {
    for file in files {
        let name = file.path.rsplit('/').next().unwrap_or_default();
        if let Some(table) = file.below(path).split('/').chain([name]).find_map(table_marked_by) {
            return Err(refusal(&file.path, table));
        }
    }
    refuse_enclosed(path)
}

/// Fails if a `file` is a link to a `target` whose name shows that it belongs to a table with a log.
pub fn refuse_target(file: &File, target: &Path) -> Result<(), Error> {
    let table = target.file_name().and_then(|name| table_marked_by(name.to_str()?));
    table.map_or(Ok(()), |table| Err(refusal(&file.path, table)))
}

/// Fails if `path` lies inside a table with a log.
pub fn refuse_enclosed(path: &str) -> Result<(), Error> {
    enclosing_table(path)?.map_or(Ok(()), |table| Err(refusal(path, table)))
}

fn refusal(place: &str, table: &str) -> Error {
    let reason = format!(
        "this belongs to {table}, whose files also hold deleted and uncommitted rows, and Phantom cannot \
         read its log; write the table's current rows to plain Parquet, and load that"
    );
    Error::at(place, reason)
}

/// The kind of table in which a file or a folder has this name.
fn table_marked_by(name: &str) -> Option<&'static str> {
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

fn starts_with_uuid(name: &str) -> bool {
    let is_hex = |part: &&str| part.bytes().all(|byte| byte.is_ascii_hexdigit());
    name.split('-').take(5).filter(is_hex).map(str::len).eq([8, 4, 4, 4, 12])
}

/// Hive names the folder of a range of transactions `delta_0000001_0000002`, and that of all up to one `base_0000002`.
fn is_hive_folder(name: &str) -> bool {
    let is_transaction = |part: &str| part.len() == 7 && part.bytes().all(|byte| byte.is_ascii_digit());
    let parts: Vec<_> = name.splitn(4, '_').collect();
    matches!(parts[..], ["delta", first, last, ..] if is_transaction(first) && is_transaction(last))
        || matches!(parts[..], ["base", last] if is_transaction(last))
        || matches!(parts[..], ["base", last, writer] if is_transaction(last) && writer.strip_prefix('v').is_some_and(is_transaction))
}

/// The kind of table whose root is one of the folders above `path`.
fn enclosing_table(path: &str) -> Result<Option<&'static str>, Error> {
    // A link may lead into a table from outside it.
    let resolved = fs::canonicalize(path).unwrap_or_else(|_| path.into());
    for root in resolved.ancestors().skip(1).take_while(|root| *root != Path::new("s3:")) {
        if let Some(table) = logged_table_at(root).map_err(|error| undecided(root, error))? {
            return Ok(Some(table));
        }
    }
    Ok(None)
}

/// The kind of table, such as "a Delta table", whose log lies directly in `root`.
pub fn logged_table_at(root: &Path) -> io::Result<Option<&'static str>> {
    for (log, table) in LOG_FOLDERS {
        if !first_names(&root.join(log))?.is_empty() {
            return Ok(Some(table));
        }
    }
    // `metadata` and `manifest` are common words, so the names in them decide.
    for (folder, table) in [("metadata", ICEBERG), ("manifest", PAIMON)] {
        if first_names(&root.join(folder))?.iter().any(|name| table_marked_by(name) == Some(table)) {
            return Ok(Some(table));
        }
    }
    Ok(None)
}

/// The first names in `folder`. There are none if it is missing, or if this process may not look into it. A fault that hides
/// them is an error.
pub fn names_in(folder: &Path) -> Result<Vec<String>, Error> {
    first_names(folder).map_err(|error| undecided(folder, error))
}

fn first_names(folder: &Path) -> io::Result<Vec<String>> {
    const MOST_NAMES: usize = 1000;
    let url = folder.to_string_lossy();
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    unless_unreadable(match s3::is_s3(&url) {
        true => s3::first_names(&url, MOST_NAMES),
        false => fs::read_dir(folder).and_then(|entries| entries.take(MOST_NAMES).map(name).collect()),
    })
}

/// A name directly in `folder` that starts with one of `prefixes`, however many others there are.
pub fn name_starting(folder: &Path, prefixes: &[&str]) -> Result<Option<String>, Error> {
    let url = folder.to_string_lossy();
    let find = || {
        if s3::is_s3(&url) {
            return prefixes
                .iter()
                .find_map(|prefix| s3::name_starting(&url, prefix).transpose())
                .transpose();
        }
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if prefixes.iter().any(|prefix| name.starts_with(prefix)) {
                return Ok(Some(name));
            }
        }
        Ok(None)
    };
    unless_unreadable(find()).map_err(|error| undecided(folder, error))
}

/// What was `found` in a folder, or nothing if that is missing or forbidden.
fn unless_unreadable<T: Default>(found: io::Result<T>) -> io::Result<T> {
    let is_fault = |error: &io::Error| match Errno::from_io_error(error) {
        Some(
            Errno::NOENT | Errno::NOTDIR | Errno::ACCESS | Errno::PERM | Errno::LOOP | Errno::NAMETOOLONG,
        ) => false,
        errno => errno.is_some() || Outage::behind(error).is_some(),
    };
    match found.inspect_err(note_want) {
        Err(error) if is_fault(&error) => Err(error),
        found => Ok(found.unwrap_or_default()),
    }
}

fn undecided(folder: &Path, error: io::Error) -> Error {
    Error::at(folder.display(), format!("cannot tell whether this belongs to the input's table: {error}"))
}
