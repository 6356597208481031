//! Keeps results out of tables whose files are named by a log, such as Delta's, Iceberg's or Hudi's.
//!
//! Such a table may have adopted a result where it lay. Removing that would break the table, although Phantom wrote it. And a
//! file that the log does not name is read by nobody, and deleted at the next vacuum. So nothing at or below the root of such a
//! table is changed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use phantom_store::Error;
use phantom_tables::logged_table_at;

use crate::cannot_write;
use crate::place::{Place, for_each};

/// The file in which Arrow and Dask list the files and row groups of a Parquet dataset.
const SUMMARY: &str = "_metadata";

/// Fails if `place`, which need not exist, is the root of a table with a log, or lies anywhere inside one.
pub fn refuse_logged_table(place: &Place) -> Result<(), Error> {
    let roots = Vec::from_iter(folders_around(place));
    let tables = for_each(place, &roots, |root| table_at(root));
    let tables = tables.map_err(|error| cannot_write(&place.path, error))?;
    let Some((root, table)) = roots.iter().zip(tables).find_map(|(root, table)| Some((root, table?))) else {
        return Ok(());
    };
    let reason = format!(
        "{} is {table}, which names its own files, and Phantom changes nothing in it; choose a folder outside it",
        root.display()
    );
    Err(Error::at(&place.path, reason))
}

fn table_at(root: &Path) -> io::Result<Option<&'static str>> {
    if let Some(table) = logged_table_at(root)? {
        return Ok(Some(table));
    }
    let has_summary = crate::origin::is_parquet_at(&Place::at(&root.to_string_lossy()), SUMMARY)?;
    Ok(has_summary.then_some("a Parquet dataset with a `_metadata` file"))
}

/// The folder and all above it, both as it is spelled and where its links lead. A log may name a file in either way.
fn folders_around(place: &Place) -> BTreeSet<PathBuf> {
    let upwards = |path: &Path| {
        // What stands before `..` is not above the folder.
        let folders = path.ancestors().take_while(|it| *it != Path::new("s3:") && !it.ends_with(".."));
        Vec::from_iter(folders.map(Path::to_owned))
    };
    if place.is_s3() {
        return upwards(Path::new(&place.path)).into_iter().collect();
    }
    let spelled = std::path::absolute(place.show("")).unwrap_or_default();
    let reached = std::path::absolute(place.reach("")).unwrap_or_default();
    let resolved = reached.ancestors().find_map(|folder| fs::canonicalize(folder).ok()).unwrap_or_default();
    upwards(&spelled).into_iter().chain(upwards(&resolved)).collect()
}
