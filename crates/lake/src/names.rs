//! The names by which a table's log is recognised. Even a build that cannot read one must know them.

/// How the name of a table in an Iceberg catalogue begins.
pub const SCHEME: &str = "iceberg://";
/// Where a Delta table has its log.
pub const LOG_FOLDER: &str = "_delta_log";
/// The file in it that names the last checkpoint.
pub const HINT: &str = "_last_checkpoint";

/// The folder of the table, if `path` is that of its log.
pub fn delta_table_of(path: &str) -> Option<&str> {
    path.trim_end_matches('/').strip_suffix(LOG_FOLDER)?.strip_suffix('/')
}

/// Whether a name is that of a file of metadata.
pub fn is_metadata(name: &str) -> bool {
    name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz")
}

/// The folder of the table that has this `file`, if it lies where that is known.
pub fn iceberg_table_of(file: &str) -> Option<&str> {
    file.rsplit_once('/')?.0.strip_suffix("/metadata")
}
