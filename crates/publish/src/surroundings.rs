//! Finds other tables that a reader would mix with Phantom's: beside it, below it or around it.
//!
//! Spark, Arrow and Hive read every file below a folder, at any depth and with any suffix, unless its name or that of a
//! folder on the way begins with a dot or an underscore.

use std::io;
use std::path::Path;

use phantom_format::jobs::WORK_FOLDERS;

use super::contents::is_table_name;
use super::origin::{TableOrigin, is_parquet};
use super::{SUCCESS_FILE, cannot_write};
use phantom_store::{EntryKind, FolderEntry, Place, if_there};
use phantom_store::{Error, Outage};

/// A folder with more entries than this below it, or with deeper ones, is refused unread.
const MOST_ENTRIES: usize = 10_000;
const DEEPEST: usize = 16;

const FOREIGN: &str = "this is not from an earlier download or export to this folder, and it would be read as \
                       part of the table; move it, or choose another folder";

/// The first sign of a table among `entries` of `place`, which are not Phantom's, or anywhere below them.
pub(super) fn find_other_table(place: &Place, entries: &[&FolderEntry]) -> io::Result<Option<Error>> {
    search(place, entries, 0, &mut MOST_ENTRIES.clone())
}

fn search(
    place: &Place,
    entries: &[&FolderEntry],
    depth: usize,
    budget: &mut usize,
) -> io::Result<Option<Error>> {
    if entries.len() > *budget || depth > DEEPEST {
        let reason = "this holds too much to tell whether a table is in it; choose another folder";
        return Ok(Some(Error::at(&place.path, reason)));
    }
    *budget -= entries.len();
    let refusal = |entry: &FolderEntry| Ok(Some(Error::at(place.show(&entry.name), FOREIGN)));
    if let Some(entry) = entries.iter().find(|entry| is_named_like_a_table(entry)) {
        return refusal(entry);
    }
    let visible = Vec::from_iter(entries.iter().filter(|entry| !entry.name.starts_with(['.', '_'])));
    let may_be_rows = |entry: &&&FolderEntry| match entry.kind {
        // A link is not followed, so nothing shows where it leads.
        EntryKind::Other => Ok(Path::new(&place.reach(&entry.name)).is_dir()),
        _ => match is_parquet(place, entry) {
            // Whoever reads the table may have wider rights, but a private note is far more likely.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
            outcome => Ok(if_there(outcome)?.unwrap_or(false)),
        },
    };
    if let Some(found) = place.for_each(&visible, may_be_rows)?.iter().position(|&it| it) {
        return refusal(visible[found]);
    }
    for folder in visible.iter().filter(|entry| entry.kind == EntryKind::Folder) {
        let below = match place.child(&folder.name) {
            // The root of a file system has `lost+found`, which only its operator may open.
            Err(error)
                if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) =>
            {
                continue;
            }
            below => below?,
        };
        let entries = below.entries()?;
        if is_partition(folder) && !entries.is_empty() {
            return refusal(folder);
        }
        if let Some(found) = search(&below, &Vec::from_iter(&entries), depth + 1, budget)? {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

fn is_named_like_a_table(entry: &FolderEntry) -> bool {
    let name = entry.name.as_str();
    name == SUCCESS_FILE
        || WORK_FOLDERS.contains(&name)
        || (name.ends_with(".parquet") && !name.starts_with('.'))
}

fn is_partition(entry: &FolderEntry) -> bool {
    entry.kind == EntryKind::Folder && entry.name.contains('=')
}

/// Fails if `place` is itself a table, so that no folder in it may hold another. Parquet files alone do not make it one,
/// since results are often saved beside their input. A folder that this process may not list is taken to be none.
pub fn refuse_enclosing_table(place: &Place) -> Result<(), Error> {
    if !as_far_as_known(place, place.has(SUCCESS_FILE))? {
        return Ok(());
    }
    let entries = as_far_as_known(place, place.entries())?;
    let is_rows = |entry: &&FolderEntry| {
        entry.kind == EntryKind::File && entry.name != SUCCESS_FILE && is_named_like_a_table(entry)
    };
    entries.iter().find(is_rows).map_or(Ok(()), |entry| Err(enclosed(place, entry)))
}

/// Fails if `place`, which is to hold a folder for each job, is the root of another program's table of many folders.
pub fn refuse_partitions(place: &Place) -> Result<(), Error> {
    let entries = match place.entries() {
        Err(error) if error.raw_os_error().is_some() && error.kind() != io::ErrorKind::PermissionDenied => {
            return Err(cannot_write(&place.path, error));
        }
        entries => as_far_as_known(place, entries)?,
    };
    if let Some(log) = entries.iter().find(|entry| WORK_FOLDERS.contains(&entry.name.as_str())) {
        return Err(enclosed(place, log));
    }
    for partition in entries.iter().filter(|entry| is_partition(entry)).take(SAMPLED_PARTITIONS) {
        if has_foreign_rows(place, partition, 0)? {
            return Err(enclosed(place, partition));
        }
    }
    Ok(())
}

/// Takes what cannot be read for absent, unless an outage hides it. The write that follows would outlast that.
fn as_far_as_known<T: Default>(place: &Place, outcome: io::Result<T>) -> Result<T, Error> {
    match outcome {
        Err(error) if Outage::behind(&error).is_some() => Err(cannot_write(&place.path, error)),
        outcome => Ok(outcome.unwrap_or_default()),
    }
}

/// A table shows in any of its partitions, so few are looked at.
const SAMPLED_PARTITIONS: usize = 3;

/// Whether a folder with a name like `day=1` holds rows that Phantom did not write, or has a partition that does.
fn has_foreign_rows(place: &Place, partition: &FolderEntry, depth: usize) -> Result<bool, Error> {
    let Ok(below) = place.child(&partition.name) else { return Ok(false) };
    let entries = as_far_as_known(&below, below.entries())?;
    for entry in entries.iter().filter(|entry| !entry.name.starts_with(['.', '_'])) {
        if is_partition(entry) {
            return Ok(depth < DEEPEST && has_foreign_rows(&below, entry, depth + 1)?);
        }
        if as_far_as_known(&below, is_parquet(&below, entry))? {
            let lacks_label = || TableOrigin::of(&below, entry).map(|origin| origin.is_none());
            return Ok(!is_table_name(&entry.name) || as_far_as_known(&below, lacks_label())?);
        }
    }
    Ok(false)
}

fn enclosed(place: &Place, entry: &FolderEntry) -> Error {
    let reason = format!(
        "this folder is a table, as `{}` shows, and a result inside it would be read as part of that; \
         choose another folder",
        entry.name
    );
    Error::at(&place.path, reason)
}
