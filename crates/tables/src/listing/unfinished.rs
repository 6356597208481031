//! Recognises a folder that Spark or Hadoop began to write and has not finished, so that only some files are there.
//!
//! A job keeps its drafts in a hidden folder beside the data, and removes that folder before it writes `_SUCCESS`. An
//! append leaves the `_SUCCESS` of the write before it in place, so that file alone proves nothing.

use std::collections::hash_map::{Entry, HashMap};
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use phantom_store::file::{File, is_hidden};
use phantom_store::{Error, Outage, Walk};
use serde::Deserialize;

use super::lake;

pub const SUCCESS: &str = "_SUCCESS";
const DRAFTS: &str = "_temporary";
/// How the folders of other committers' drafts begin.
const STAGED_DRAFTS: [&str; 3] = [".spark-staging-", ".hive-staging", "__magic"];
/// How a name ends while `hdfs dfs -put` is writing it.
const HDFS_COPY: &str = "._COPYING_";
/// How the name of a file ends while rclone, WinSCP, a browser or Flume is writing it.
const PARTIAL: [&str; 4] = [".partial", ".filepart", ".crdownload", ".tmp"];
/// So does it if this follows the extension of its format. By itself it may well name a finished piece.
const PART: &str = ".part";
const FORMATS: [&str; 5] = [".csv", ".tsv", ".txt", ".gz", ".parquet"];
/// The most that is read of a record of a commit.
const LARGEST_COMMIT: u64 = 16 << 20;
/// The most names that it may list. Each takes more memory than its letters do.
const MOST_COMMITTED: usize = 1 << 18;
/// A job's drafts are this deep at most, unless the table has very many levels of partitions.
const DEEPEST_DRAFT: usize = 16;

/// Fails if a write is under way, or has failed halfway, at `path`, below which the sorted `files` were listed.
pub fn refuse(path: &str, files: &[File], drafts: &mut Drafts) -> Result<(), Error> {
    let exists = |wanted: String| files.binary_search_by(|file| file.path.cmp(&wanted)).is_ok();
    for file in files {
        let below = file.below(path);
        let mut offset = file.path.len() - below.len();
        for name in below.split('/') {
            let folder = &file.path[..offset];
            let is_unfinished = match name.strip_prefix("_started_") {
                Some(write) => !exists(format!("{folder}_committed_{write}")),
                None if name == DRAFTS => {
                    !is_left_over(Path::new(folder), files).map_err(|error| Error::at(folder, error))?
                }
                None => {
                    let is_file = offset + name.len() == file.path.len();
                    STAGED_DRAFTS.iter().any(|start| name.starts_with(start))
                        || name.ends_with(HDFS_COPY)
                        || (is_file && !below.split('/').any(is_hidden) && is_partial(name))
                }
            };
            if is_unfinished {
                return Err(refusal(folder, name));
            }
            offset += name.len() + 1;
        }
    }
    refuse_unfinished_partition(path, files, drafts)
}

/// Whether Hadoop has left checksums of some bytes of a `file` among the sorted `files`.
pub fn has_checksums(file: &File, files: &[File]) -> bool {
    const HEADER_BYTES: u64 = 8;
    let (folder, name) = file.path.rsplit_once('/').unwrap_or_default();
    let path = format!("{folder}/.{name}.crc");
    // A walk does not look at hidden files.
    let len =
        |number: usize| fs::symlink_metadata(&path).map_or(files[number].len, |metadata| metadata.len());
    files.binary_search_by(|file| file.path.cmp(&path)).is_ok_and(|number| len(number) > HEADER_BYTES)
}

pub fn is_partition(folder: &Path) -> bool {
    folder.file_name().is_some_and(|name| name.to_string_lossy().contains('='))
}

fn is_partial(name: &str) -> bool {
    PARTIAL.iter().any(|end| name.ends_with(end))
        || name.strip_suffix(PART).is_some_and(|stem| FORMATS.iter().any(|format| stem.ends_with(format)))
}

/// Fails if one of the sorted `files` has been replaced by a later write. Databricks keeps such a file until it vacuums the
/// folder, and only lists it in that write's `_committed_…`.
pub fn refuse_replaced(files: &[File], walk: &Walk) -> Result<(), Error> {
    #[derive(Deserialize)]
    struct Commit {
        removed: Vec<String>,
    }

    for file in files {
        let Some((folder, _)) =
            file.path.rsplit_once('/').filter(|(_, name)| name.starts_with("_committed_"))
        else {
            continue;
        };
        // A walk does not look at hidden files.
        let record = match fs::symlink_metadata(&file.path) {
            Ok(metadata) if metadata.is_file() => {
                let mut record = File::on_disk(&file.path, &metadata);
                walk.confine(&mut record).map_err(|error| Error::at(file, error))?;
                record
            }
            Ok(_) => continue,
            Err(_) => file.clone(),
        };
        let record = record.head(LARGEST_COMMIT)?;
        let is_bounded = memchr::memchr_iter(b',', &record).count() < MOST_COMMITTED;
        let removed = match is_bounded.then(|| serde_json::from_slice(&record)) {
            Some(Ok(Commit { removed })) => removed,
            _ if record.is_empty() => continue,
            _ => {
                return Err(Error::at(
                    file,
                    "it should say which files here count, and cannot be understood",
                ));
            }
        };
        for path in removed.iter().map(|name| format!("{folder}/{name}")) {
            if files.binary_search_by(|file| file.path.cmp(&path)).is_ok() {
                let reason =
                    format!("{file} says that it has been replaced; vacuum the folder, or remove it");
                return Err(Error::at(path, reason));
            }
        }
    }
    Ok(())
}

/// The drafts of a partition such as `table/day=1` are at the root of its table.
pub fn refuse_unfinished_partition(path: &str, files: &[File], drafts: &mut Drafts) -> Result<(), Error> {
    // A link such as `latest` may lead to a partition, and so may a partition to another disk.
    let target = fs::canonicalize(path).ok().filter(|target| target != Path::new(path));
    let spellings = [Some(Path::new(path)), target.as_deref()].into_iter().flatten();
    for root in
        spellings.flat_map(|path| path.ancestors().take_while(|it| is_partition(it)).filter_map(Path::parent))
    {
        // A write to other partitions does no harm to one that was whole before it began.
        if let Some(name) = drafts.at(root)?
            && success_after(root, files.iter()).is_none()
        {
            return Err(refusal(&root.to_string_lossy(), name));
        }
    }
    Ok(())
}

/// What a listing has found at the roots of tables, by a hash of their paths, which may be long. A search reads the names of
/// all of a table's partitions, so it must not be repeated for each of those.
#[derive(Default)]
pub struct Drafts(HashMap<blake3::Hash, Option<String>>);

impl Drafts {
    /// The name of a folder of drafts at the `root` of a table.
    fn at(&mut self, root: &Path) -> Result<Option<&str>, Error> {
        let name = match self.0.entry(blake3::hash(root.as_os_str().as_encoded_bytes())) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => {
                unknown.insert(match lake::name_starting(&root.join(DRAFTS), &[""])?.is_none() {
                    true => lake::name_starting(root, &STAGED_DRAFTS)?,
                    false => Some(DRAFTS.to_owned()),
                })
            }
        };
        Ok(name.as_deref())
    }
}

fn refusal(folder: &str, name: &str) -> Error {
    let reason = format!(
        "`{name}` shows that a job is still writing here, or failed halfway; \
         load the folder when the job has finished, or remove `{name}` if the data is complete"
    );
    Error::at(folder, reason)
}

/// Whether the drafts in `folder` are only empty folders, which a job that has since succeeded could not remove.
fn is_left_over(folder: &Path, files: &[File]) -> io::Result<bool> {
    let inside = files.iter().filter(|file| Path::new(&file.path).starts_with(folder));
    let Some(success) = success_after(folder, inside) else { return Ok(false) };
    match is_empty_since(&folder.join(DRAFTS), success, 0) {
        Err(error) if Outage::behind(&error).is_none() => Ok(false),
        outcome => outcome,
    }
}

/// When the `_SUCCESS` of a `folder` on a disk was written, if none of the data among `files` is newer.
fn success_after<'a>(folder: &Path, files: impl Iterator<Item = &'a File>) -> Option<SystemTime> {
    let success = modified(&folder.join(SUCCESS))?;
    let mut data = files.filter(|file| !file.version.is_empty()).map(|file| Path::new(&file.path));
    data.all(|path| modified(path).is_some_and(|time| time <= success)).then_some(success)
}

/// Whether there are only folders at and below `path`, all of which last changed before `time`.
fn is_empty_since(path: &Path, time: SystemTime, depth: usize) -> io::Result<bool> {
    let metadata = fs::symlink_metadata(path)?;
    if !metadata.is_dir() || depth >= DEEPEST_DRAFT || metadata.modified()? >= time {
        return Ok(false);
    }
    for entry in fs::read_dir(path)? {
        if !is_empty_since(&entry?.path(), time, depth + 1)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn modified(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|metadata| metadata.modified()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_root_of_a_table_is_searched_once_for_all_its_partitions() {
        let table = tempfile::tempdir().unwrap();
        let judge = |day: u32, drafts: &mut Drafts| {
            refuse_unfinished_partition(&format!("{}/day={day}", table.path().display()), &[], drafts)
        };
        let mut drafts = Drafts::default();
        assert!(judge(1, &mut drafts).is_ok());
        fs::create_dir(table.path().join(".spark-staging-1")).unwrap();
        assert!(judge(2, &mut drafts).is_ok());
        assert!(judge(2, &mut Drafts::default()).is_err());
    }
}
