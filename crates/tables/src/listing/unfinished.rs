//! Recognises a folder that Spark, Hadoop or Phantom began to write and has not finished, so that only some files are there.
//!
//! A job keeps its drafts in a hidden folder beside the data, and removes that folder before it writes `_SUCCESS`. An
//! append leaves the `_SUCCESS` of the write before it in place, so that file alone proves nothing. Phantom removes it before it changes
//! a part, so its own drafts matter only where that file is missing.

use std::collections::hash_map::{Entry, HashMap};
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use phantom_store::file::{File, is_hidden};
use phantom_store::{Error, Outage};

use super::lake;

pub const SUCCESS: &str = "_SUCCESS";
const DRAFTS: &str = "_temporary";
/// How the folders of other committers' drafts begin.
const STAGED_DRAFTS: [&str; 3] = [".spark-staging-", ".hive-staging", "__magic"];
/// How the name of an export's file begins until it is published.
pub const STAGED_PREFIX: &str = ".staged-";
/// How the name of the folder begins out of which an export or a download moves its files.
pub const TURN_PREFIX: &str = ".publishing-";
/// How the name of the file begins that says what an export's parts are to be called.
pub const NAMING_PREFIX: &str = ".naming-";
/// How a name ends while `hdfs dfs -put` is writing it.
const HDFS_COPY: &str = "._COPYING_";
/// How the name of a file ends while rclone, WinSCP, a browser or Flume is writing it.
const PARTIAL: [&str; 4] = [".partial", ".filepart", ".crdownload", ".tmp"];
/// So does it if this follows the extension of its format. By itself it may well name a finished piece.
const PART: &str = ".part";
const FORMATS: [&str; 5] = [".csv", ".tsv", ".txt", ".gz", ".parquet"];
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
                None if [STAGED_PREFIX, TURN_PREFIX, NAMING_PREFIX].iter().any(|it| name.starts_with(it)) => {
                    let is_aside =
                        below[..offset - (file.path.len() - below.len())].split('/').any(is_hidden);
                    !is_aside && !exists(format!("{folder}{SUCCESS}"))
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
