//! Keeps results out of tables whose files are named by a log, such as Delta's, Iceberg's or Hudi's.
//!
//! Such a table may have adopted a result where it lay. Removing that would break the table, although Phantom wrote it. And a
//! file that the log does not name is read by nobody, and deleted at the next vacuum. So nothing at or below the root of such a
//! table is changed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use phantom_store::{Cloud, Error, at_once};
use phantom_tables::{LOG_NAMES, logged_table_among};

use crate::cannot_write;
use crate::origin::is_parquet_at;
use phantom_store::Place;

/// The file in which Arrow and Dask list the files and row groups of a Parquet dataset.
const SUMMARY: &str = "_metadata";

/// Fails if `place`, which need not exist, is the root of a table with a log, or lies anywhere inside one.
pub fn refuse_logged_table(place: &Place) -> Result<(), Error> {
    let roots = Vec::from_iter(BTreeSet::from_iter(ways_up(place).concat()));
    let tables = at_once(place.store().calls_at_once(), &roots, |root| table_at(root))?;
    let Some((root, table)) = roots.iter().zip(tables).find_map(|(root, table)| Some((root, table?))) else {
        return Ok(());
    };
    let reason = format!(
        "{} is {table}, which names its own files, and Phantom changes nothing in it; choose a folder outside it, \
         and to add the rows, append them with the table's own writer",
        root.display()
    );
    Err(Error::at(&place.path, reason))
}

fn table_at(root: &Path) -> Result<Option<&'static str>, Error> {
    let root = Place::at(&root.to_string_lossy());
    let failed = |error| cannot_write(&root.path, error);
    let present =
        root.store().narrow(&root.show(""), &[&LOG_NAMES[..], &[SUMMARY]].concat()).map_err(failed)?;
    if let Some(table) = logged_table_among(&root.path, &present)? {
        return Ok(Some(table));
    }
    let has_summary = present.contains(&SUMMARY) && is_parquet_at(&root, SUMMARY).map_err(failed)?;
    Ok(has_summary.then_some("a Parquet dataset with a `_metadata` file"))
}

/// The folder and all above it in turn, both as it is spelled and where its links lead. A log may name a file in either way.
pub(super) fn ways_up(place: &Place) -> [Vec<PathBuf>; 2] {
    let upwards = |path: &Path| {
        // What stands before `..` is not above the folder.
        let folders = path
            .ancestors()
            .take_while(|it| Cloud::just_below(&it.to_string_lossy()).is_none() && !it.ends_with(".."));
        Vec::from_iter(folders.map(Path::to_owned))
    };
    let store = place.store();
    let spelled = PathBuf::from(store.absolute(&place.show("")).unwrap_or_default());
    let reached = PathBuf::from(store.absolute(&place.reach("")).unwrap_or_default());
    let resolve =
        |folder: &Path| Some(store.resolve(folder.to_str()?).ok()?.join(reached.strip_prefix(folder).ok()?));
    [upwards(&spelled), upwards(&reached.ancestors().find_map(resolve).unwrap_or_default())]
}
