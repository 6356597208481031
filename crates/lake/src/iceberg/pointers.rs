//! Finds what points to a table's committed metadata: its version hint, and any SQLite catalogue in or above its folder.

use std::path::Path;
use std::time::Duration;

use phantom_store::file::File;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags};
use url::Url;

use super::metadata::name_of;
use crate::names::is_metadata;
use crate::storage::path_of;
use crate::{Reason, Storage};

const HINT: &str = "version-hint.text";
/// The table's folder, two for its namespace, the warehouse, and the folder that holds that.
const FOLDERS_SEARCHED: usize = 5;
const MOST_DATABASES: usize = 32;
const MOST_TABLES: usize = 1_000_000;
const LONGEST_ROW: i32 = 64 << 10;
const WAIT_FOR_WRITER: Duration = Duration::from_millis(250);

/// Proof that a file of metadata was committed. It may be an old copy, so it does not prove that no later one was.
pub struct Pointer {
    /// The hint or the catalogue.
    pub source: String,
    /// The name of the file.
    pub name: String,
}

impl Pointer {
    pub fn is_hint(&self) -> bool {
        name_of(&self.source) == HINT
    }
}

/// The pointers into a `folder` of metadata, in which files with these `names` were listed.
pub fn find(folder: &str, names: &[&str], storage: &Storage) -> Result<Vec<Pointer>, Reason> {
    let mut pointers = Vec::new();
    if let Some(file) = storage.listed_in(folder).find(|file| name_of(&file.path) == HINT) {
        let hint = storage.read(&file.path)?;
        let hint = String::from_utf8_lossy(&hint);
        let mut hinted = names.iter().filter(|name| is_hinted(name, name_of(hint.trim())));
        if let (Some(&name), None) = (hinted.next(), hinted.next()) {
            pointers.push(Pointer { source: file.path.clone(), name: name.to_owned() });
        }
    }

    // A catalogue of SQLite's needs a disk.
    let Ok(folder) = Path::new(folder).canonicalize() else { return Ok(pointers) };
    // Names with a UUID still match once a table has moved. A file may also have been committed since the listing.
    let is_ours = |location: &str| {
        let is_here = || path_of(location).is_ok_and(|path| Path::new(&path).parent() == Some(&folder));
        let name = name_of(location);
        is_metadata(name) && ((name.contains('-') && names.binary_search(&name).is_ok()) || is_here())
    };
    let above = folder.ancestors().skip(1).take(FOLDERS_SEARCHED);
    let databases = above.flat_map(|folder| storage.files_in(&folder.to_string_lossy(), may_be_catalogue));
    for database in databases.take(MOST_DATABASES) {
        let locations = locations(&database, "mode=ro", is_ours)
            // A writer that hangs keeps its lock, and one that crashed leaves a journal that only a writer may undo.
            .or_else(|_| locations(&database, "immutable=1", is_ours));
        let pointer = |it: String| Pointer { source: database.path.clone(), name: name_of(&it).to_owned() };
        pointers.extend(locations.into_iter().flatten().map(pointer));
    }
    Ok(pointers)
}

/// A hint has a file's name, with or without its ending, or only its number as the name spells that. So `3` is `v3`, and never
/// the `00003-…` of a catalogue that has since taken the table over and counts afresh.
fn is_hinted(name: &str, hint: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default();
    [Some(name), Some(stem), stem.trim_start_matches('v').split('-').next()].contains(&Some(hint))
}

fn may_be_catalogue(name: &str) -> bool {
    match name.rsplit_once('.') {
        Some((_, extension)) => ["db", "db3", "sqlite", "sqlite3"].contains(&extension),
        None => name.contains("catalog"),
    }
}

/// Where the current metadata of the `wanted` tables lies. It fails for any file that is no such catalogue.
fn locations(database: &File, mode: &str, wanted: impl Fn(&str) -> bool) -> Result<Vec<String>, Reason> {
    let url = Url::from_file_path(&database.path).map_err(|()| "it is on no disk")?;
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(format!("{url}?{mode}"), flags)?;
    connection.busy_timeout(WAIT_FOR_WRITER)?;
    // The file is a user's, and a view in it could compute for ever.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
    connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, LONGEST_ROW)?;
    let mut query = connection
        .prepare("SELECT metadata_location FROM iceberg_tables WHERE metadata_location NOT NULL")?;
    let rows = query.query_map([], |row| row.get::<_, String>(0))?.take(MOST_TABLES);
    Ok(rows.filter(|row| !row.as_ref().is_ok_and(|location| !wanted(location))).collect::<Result<_, _>>()?)
}
