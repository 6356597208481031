//! Recognises the parts of a Spark job that may have failed halfway, and then removed its drafts.
//!
//! A job that succeeds renews its table's `_SUCCESS`, so one that wrote after that is in doubt. A dynamic overwrite does not
//! renew it either. But that moves each partition into place whole, which on a disk shows in the folder's times.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use phantom_store::file::File;
use phantom_store::{Error, at_once};

use super::lake::unless_unreadable;
use super::unfinished::{SUCCESS, is_partition};
use crate::paths::{PART, job_of};

/// A copy of a folder gives its files new times in any order, so one that is only this much later shows nothing.
const COPYING: Duration = Duration::from_secs(10);

/// Fails if one job wrote some of the `files` after their table's `_SUCCESS`, and the table has parts from before that too.
/// One that has none may be a copy that began with the marker.
pub fn refuse(files: &[File]) -> Result<(), Error> {
    let mut tables = BTreeMap::<&Path, BTreeMap<&str, Vec<&File>>>::new();
    for file in files {
        let root = Path::new(&file.path).ancestors().skip(1).find(|it| !is_partition(it));
        if let Some((root, job)) = root.zip(job_of(file)) {
            tables.entry(root).or_default().entry(job).or_default().push(file);
        }
    }
    tables.into_iter().try_for_each(|(root, jobs)| refuse_in(root, &Vec::from_iter(jobs.into_values())))
}

fn refuse_in(root: &Path, jobs: &[Vec<&File>]) -> Result<(), Error> {
    let marker = root.join(SUCCESS);
    let Some(success) = modified(&marker)? else { return Ok(()) };
    let calls = phantom_store::of(&root.to_string_lossy()).calls_at_once();
    let times = at_once(calls, jobs, |parts| modified(parts[0].path.as_ref()))?;
    let is_early = |time: Option<SystemTime>| time.is_some_and(|time| time <= success);
    let mut shared = BTreeSet::new();
    let mut late = Vec::new();
    for (parts, &time) in jobs.iter().zip(&times) {
        match time {
            Some(time) if is_late(time, success) => late.push((parts, time)),
            _ if is_early(time) => shared.extend(parts.iter().map(|part| Path::new(&part.path).parent())),
            _ => {}
        }
    }
    let doubted = at_once(calls, &late, |&(parts, time)| {
        let came_whole = |part: &File| {
            !shared.contains(&Path::new(&part.path).parent()) && was_moved_with_its_partition(part)
        };
        let Some(&part) = parts.iter().find(|part| !came_whole(part)) else { return Ok(None) };
        has_marker_in_partition(part, time).map(|is_marked| (!is_marked).then_some(part))
    })?;
    let Some(file) = doubted.into_iter().flatten().next() else { return Ok(()) };
    if !times.iter().copied().any(is_early) && !is_early(first_part_written(root.to_owned())?) {
        return Ok(());
    }
    let reason = format!(
        "its job wrote after {} was made, so it may have failed halfway; remove that job's files, or if the data is \
         complete, as after a dynamic overwrite, pass --allow-unmarked, or touch or remove `{SUCCESS}`",
        marker.display()
    );
    Err(Error::at(file, reason))
}

/// A job that is given a partition's own path leaves its marker there, after a `part` was `written`.
fn has_marker_in_partition(part: &File, written: SystemTime) -> Result<bool, Error> {
    for folder in Path::new(&part.path).ancestors().skip(1).take_while(|it| is_partition(it)) {
        if modified(&folder.join(SUCCESS))?.is_some_and(|success| !is_late(written, success)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a `time` is more than [`COPYING`] after that of a marker.
fn is_late(time: SystemTime, success: SystemTime) -> bool {
    time.duration_since(success).is_ok_and(|lag| lag > COPYING)
}

/// A move changes a folder's inode, and neither its time of modification nor the files in it.
fn was_moved_with_its_partition(part: &File) -> bool {
    let folder = Path::new(&part.path).parent().filter(|it| part.stamp.is_some() && is_partition(it));
    let (Some(Ok(folder)), Ok(part)) = (folder.map(fs::metadata), fs::metadata(&part.path)) else {
        return false;
    };
    let filled = (folder.mtime(), folder.mtime_nsec()).max((part.ctime(), part.ctime_nsec()));
    (folder.ctime(), folder.ctime_nsec()) > filled
}

/// When a part in the first partition below a `folder` was written. A load may name only later ones.
fn first_part_written(mut folder: PathBuf) -> Result<Option<SystemTime>, Error> {
    const MOST_NAMES: usize = 1000;
    loop {
        let url = folder.to_string_lossy();
        let names = unless_unreadable(phantom_store::of(&url).names(&url, "", MOST_NAMES));
        let names = names.map_err(|error| Error::at(&url, error))?;
        let is_wanted = |name: &&String| name.starts_with(PART) || is_partition(name.as_ref());
        let Some(name) = names.iter().filter(is_wanted).min() else { return Ok(None) };
        folder.push(name);
        if !is_partition(&folder) {
            return modified(&folder);
        }
    }
}

fn modified(path: &Path) -> Result<Option<SystemTime>, Error> {
    let url = path.to_string_lossy();
    unless_unreadable(phantom_store::of(&url).modified(&url)).map_err(|error| Error::at(&url, error))
}
