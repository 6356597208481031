//! Finds other tables that a reader would mix with Phantom's: beside it, below it or around it.
//!
//! Spark, Arrow and Hive read every file below a folder, at any depth and with any suffix, unless its name or that of a
//! folder on the way begins with a dot or an underscore.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use phantom_format::jobs::WORK_FOLDERS;
use phantom_store::{Entry, Error, Kind, Outage, Place, at_once, if_there};
use phantom_tables::{LOG_NAMES, table_marked_by};

use crate::logs::ways_up;
use crate::names::{self, is_table_name};
use crate::origin::{Origin, is_parquet};
use crate::{SUCCESS_FILE, cannot_write, traces};

/// A folder with more entries than this below it, or with deeper ones, is refused unread.
const MOST_ENTRIES: usize = 10_000;
const DEEPEST: usize = 16;

const FOREIGN: &str = "this is not from an earlier download or export to this folder, and it would be read as \
                       part of the table; move it, or choose another folder";

/// The first sign of a table among `entries` of `place`, which are not Phantom's, or anywhere below them.
pub(super) fn find_other_table(place: &Place, entries: &[&Entry]) -> io::Result<Option<Error>> {
    search(place, entries, 0, &mut MOST_ENTRIES.clone())
}

fn search(place: &Place, entries: &[&Entry], depth: usize, budget: &mut usize) -> io::Result<Option<Error>> {
    if entries.len() > *budget || depth > DEEPEST {
        let reason = "this holds too much to tell whether a table is in it; choose another folder";
        return Ok(Some(Error::at(&place.path, reason)));
    }
    *budget -= entries.len();
    let refusal = |entry: &Entry| Ok(Some(Error::at(place.show(&entry.name), FOREIGN)));
    // A turn below is a table that is about to appear.
    if let Some(entry) = entries.iter().find(|entry| is_named_like_a_table(entry) || is_turn(entry)) {
        return refusal(entry);
    }
    let visible = Vec::from_iter(entries.iter().filter(|entry| !entry.name.starts_with(['.', '_'])));
    let may_be_rows = |entry: &&&Entry| match entry.kind {
        // A link is not followed, so nothing shows where it leads.
        Kind::Other => Ok(Path::new(&place.reach(&entry.name)).is_dir()),
        _ => match is_parquet(place, entry) {
            // Whoever reads the table may have wider rights, but a private note is far more likely.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
            outcome => Ok(if_there(outcome)?.unwrap_or(false)),
        },
    };
    if let Some(found) = place.for_each(&visible, may_be_rows)?.iter().position(|&it| it) {
        return refusal(visible[found]);
    }
    for folder in visible.iter().filter(|entry| entry.kind == Kind::Folder) {
        let below = match place.child(&folder.name) {
            // The root of a file system has `lost+found`, which only its operator may open.
            Err(error)
                if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) =>
            {
                continue;
            }
            below => below?,
        };
        let entries = without_ended_turns(&below)?;
        if is_partition(folder) && !entries.is_empty() {
            return refusal(folder);
        }
        if let Some(found) = search(&below, &Vec::from_iter(&entries), depth + 1, budget)? {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// What `place` holds, apart from turns that are only listed. One may have ended just now, so a second listing must find its table.
fn without_ended_turns(place: &Place) -> io::Result<Vec<Entry>> {
    let mut entries = place.entries()?;
    let turns = Vec::from_iter(entries.iter().filter(|entry| is_turn(entry)).map(|entry| entry.name.clone()));
    if !turns.is_empty()
        && place.for_each(&turns, |name| traces::has_ended(place, name))?.iter().all(|&it| it)
    {
        entries = place.entries()?;
        entries.retain(|entry| !turns.contains(&entry.name));
    }
    Ok(entries)
}

fn is_turn(entry: &Entry) -> bool {
    entry.kind == Kind::Folder && names::is_turn(&entry.name)
}

fn is_named_like_a_table(entry: &Entry) -> bool {
    let name = entry.name.as_str();
    name == SUCCESS_FILE
        || WORK_FOLDERS.contains(&name)
        || (name.ends_with(".parquet") && !name.starts_with('.'))
}

fn is_partition(entry: &Entry) -> bool {
    entry.kind == Kind::Folder && entry.name.contains('=')
}

/// Fails if making the folder at `path` would have one above it taken for a table, or for one that is being published.
pub fn refuse_reserved_names(path: &str) -> Result<(), Error> {
    let is_reserved = |&(parent, name): &(&str, &str)| {
        let is_of_a_log = LOG_NAMES.contains(&parent) && table_marked_by(name).is_some();
        is_of_a_log || WORK_FOLDERS.contains(&name) || name == SUCCESS_FILE || names::is_turn(name)
    };
    let parents = [""].into_iter().chain(path.split('/'));
    let Some((_, name)) = parents.zip(path.split('/')).find(is_reserved) else { return Ok(()) };
    let reason = format!("a folder named `{name}` would mark one around it as a table; choose another name");
    Err(Error::at(path, reason))
}

/// Fails if `place` is a table or lies in one, so that no folder in it may hold another.
pub fn refuse_enclosing_table(place: &Place) -> Result<(), Error> {
    refuse_table_at(place, false)?;
    refuse_tables_above(place)
}

/// Fails if readers of a table above `place` would take a table there for part of it.
pub fn refuse_tables_above(place: &Place) -> Result<(), Error> {
    at_once(place.store().calls_at_once(), &folders_above(place), |above| refuse_table_at(above, false))
        .map(drop)
}

/// The folders whose readers look into `place`: its parent, and those above that as far as the first hidden name.
pub(super) fn folders_above(place: &Place) -> Vec<Place> {
    let is_hidden = |folder: &PathBuf| {
        folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with(['.', '_']))
    };
    let above = ways_up(place).into_iter().flat_map(|way| {
        let count = way.iter().position(is_hidden).unwrap_or(way.len());
        way.into_iter().skip(1).take(count.max(1))
    });
    BTreeSet::from_iter(above).iter().map(|folder| Place::at(&folder.to_string_lossy())).collect()
}

/// Fails if `place` is a table. Parquet files make it one only beside a marker, or if it `was_being_published`, since results
/// are often saved beside their input. Files named as parts, like `part-0.parquet`, always do. A folder that this process may not list is taken to be none.
pub(super) fn refuse_table_at(place: &Place, was_being_published: bool) -> Result<(), Error> {
    let has_marker = as_far_as_known(place, place.has(SUCCESS_FILE))?;
    let is_rows = |name: &str| match (has_marker, was_being_published) {
        (true, _) => name.ends_with(".parquet") && !name.starts_with('.'),
        (false, true) => is_table_name(name),
        (false, false) => name.starts_with("part-") && name.ends_with(".parquet"),
    };
    if !has_marker && !was_being_published && !names_starting(place, "part-")?.iter().any(|it| is_rows(it)) {
        return Ok(());
    }
    let entries = as_far_as_known(place, place.entries())?;
    let rows = entries.iter().find(|entry| entry.kind == Kind::File && is_rows(&entry.name));
    rows.map_or(Ok(()), |entry| Err(enclosed(place, entry)))
}

/// The first names in `place` that start with `prefix`, as far as this process may know. In S3 that takes one request.
pub(super) fn names_starting(place: &Place, prefix: &str) -> Result<Vec<String>, Error> {
    const ONE_PAGE: usize = 1000;
    as_far_as_known(place, place.store().names(&place.reach(""), prefix, ONE_PAGE))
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
pub(super) fn as_far_as_known<T: Default>(place: &Place, outcome: io::Result<T>) -> Result<T, Error> {
    match outcome {
        Err(error) if Outage::behind(&error).is_some() => Err(cannot_write(&place.path, error)),
        outcome => Ok(outcome.unwrap_or_default()),
    }
}

/// A table shows in any of its partitions, so few are looked at.
const SAMPLED_PARTITIONS: usize = 3;

/// Whether a folder with a name like `day=1` holds rows that Phantom did not write, or has a partition that does.
fn has_foreign_rows(place: &Place, partition: &Entry, depth: usize) -> Result<bool, Error> {
    let Ok(below) = place.child(&partition.name) else { return Ok(false) };
    let entries = as_far_as_known(&below, below.entries())?;
    for entry in entries.iter().filter(|entry| !entry.name.starts_with(['.', '_'])) {
        if is_partition(entry) {
            return Ok(depth < DEEPEST && has_foreign_rows(&below, entry, depth + 1)?);
        }
        if as_far_as_known(&below, is_parquet(&below, entry))? {
            let lacks_label = || Origin::of(&below, entry).map(|origin| origin.is_none());
            return Ok(!is_table_name(&entry.name) || as_far_as_known(&below, lacks_label())?);
        }
    }
    Ok(false)
}

fn enclosed(place: &Place, entry: &Entry) -> Error {
    let reason = format!(
        "this folder is a table, as `{}` shows, and a result inside it would be read as part of that; \
         choose another folder",
        entry.name
    );
    Error::at(&place.path, reason)
}
