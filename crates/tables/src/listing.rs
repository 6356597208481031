//! Finds the data files of a table.
//!
//! A listing first gathers every file below a path, hidden ones included, so that [`lake`] can see the logs
//! that mark a folder as more than a set of files. Only then are the hidden names left out.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{Mode, OFlags};

use phantom_runtime::mounts::LazyRoots;

use crate::unfinished::Drafts;
use crate::{Error, lake, unfinished};
use phantom_store::file::{File, OUTSIDE};
use phantom_store::outage::note_want;
use phantom_store::s3;

/// Symbolic links can form a loop, so a walk stops at this depth.
const DEEPEST_FOLDER: usize = 32;

/// How many of a table's paths may lead to one folder, which is listed for each. Paths that nest need fewer.
const MOST_WALKS: usize = 2 * DEEPEST_FOLDER;

/// The extensions of formats that always have a header, even if nothing follows it.
const NEVER_EMPTY: &str = "parquet parq pqt pq gz gzip bgz bgzf z deflate zip bz2 bzip2 xz lzma zst zstd lz4 lzo snappy sz br orc avro";

/// Hadoop stands in for a folder in S3 with an empty object whose name ends in this.
const FOLDER_MARKER: &str = "_$folder$";

/// The folders that have been listed, by their inodes, and those that may be.
#[derive(Default)]
struct Walked {
    /// If these are given, no folder outside them is listed, since an error might show the names in it.
    roots: Option<LazyRoots>,
    drafts: Drafts,
    /// For the current path.
    now: BTreeSet<(u64, u64)>,
    /// For how many paths in all.
    times: BTreeMap<(u64, u64), usize>,
    /// The hidden files that are named like data.
    passed_over: Vec<File>,
}

/// The data files at or below each of `paths`. A file that several paths or links lead to is listed once.
/// If `roots` are given, each file on a disk is bound to the one that holds it. Hidden files that are named like
/// data get a line in `warnings`.
pub fn list(
    paths: &[String],
    roots: Option<&[String]>,
    warnings: &mut Vec<String>,
) -> Result<Vec<File>, Error> {
    let mut seen = BTreeSet::new();
    let mut files = Vec::new();
    let mut empty = Vec::new();
    let roots = roots.map(LazyRoots::existing);
    let mut walked = Walked { roots, ..Walked::default() };
    // As a `Path`, each is the same with more slashes and dots.
    let mut listed = BTreeSet::new();
    for path in paths.iter().filter(|&path| listed.insert(Path::new(path))) {
        let mut found = list_one(path, &mut walked, &mut empty)?;
        found.retain(|file| seen.insert(identity(file)));
        if let Some(roots) = walked.roots.as_ref().filter(|_| !s3::is_s3(path)) {
            confine(&mut found, roots).ok_or_else(|| Error::at(path, OUTSIDE))?;
        }
        refuse_linked(path, &found, &mut walked.drafts)?;
        files.append(&mut found);
    }
    refuse_emptied_beside(&empty, &files)?;
    walked.passed_over.retain(|file| !seen.contains(&identity(file)));
    warnings.extend(walked.passed_over.first().map(|first| {
        let count = walked.passed_over.len();
        format!("{first} was passed over, since its name starts with `_` ({count} such in all); rename it, or give its path too")
    }));
    Ok(files)
}

pub fn confine(files: &mut [File], roots: &LazyRoots) -> Option<()> {
    for file in files {
        let resolved = fs::canonicalize(&file.path).ok()?;
        file.root = Some(roots.holding(&resolved)?.to_str()?.to_owned());
    }
    Some(())
}

/// Judges the places to which links below `path` have led, as if they had been named themselves.
fn refuse_linked(path: &str, files: &[File], drafts: &mut Drafts) -> Result<(), Error> {
    let Ok(resolved) = fs::canonicalize(path) else { return Ok(()) };
    let mut folders = BTreeMap::<PathBuf, Vec<File>>::new();
    for file in files {
        let place = identity(file);
        if let Some(folder) = place.parent().filter(|_| place != resolved.join(file.below(path))) {
            lake::refuse_target(file, &place)?;
            folders.entry(folder.to_owned()).or_default().push(file.clone());
        }
    }
    for (folder, files) in folders {
        lake::refuse_enclosed(&files[0].path)?;
        unfinished::refuse_unfinished_partition(&folder.to_string_lossy(), &files, drafts)?;
    }
    Ok(())
}

/// Something that is equal for all spellings of one file's path.
fn identity(file: &File) -> PathBuf {
    fs::canonicalize(&file.path).unwrap_or_else(|_| PathBuf::from(&file.path))
}

/// The file at `path`, or the data files anywhere below it, sorted. Those without bytes are added to `empty`.
fn list_one(path: &str, walked: &mut Walked, empty: &mut Vec<File>) -> Result<Vec<File>, Error> {
    let mut files = Vec::new();
    if s3::is_s3(path) {
        let objects = s3::list(path).map_err(|error| Error::at(path, error))?;
        files.extend(objects.into_iter().map(|(path, len, version)| File {
            path,
            len,
            version,
            stamp: None,
            root: None,
        }));
    } else {
        walked.now.clear();
        walk(path, 0, walked, &mut files)?;
    }
    files.sort();
    lake::refuse_tables(path, &files)?;
    unfinished::refuse(path, &files, &mut walked.drafts)?;
    unfinished::refuse_replaced(&files, walked.roots.as_ref())?;
    for file in without_bytes(path, &files) {
        if extension(file).is_some_and(|extension| NEVER_EMPTY.split(' ').any(|known| known == extension)) {
            refuse_emptied(file)?;
        } else {
            empty.push(file.clone());
        }
    }

    walked.passed_over.extend(files.iter().filter(|file| is_hidden_data(file.below(path))).cloned());
    files.retain(|file| !file.below(path).split('/').any(is_hidden));
    if s3::is_s3(path) {
        // Consoles stand in for folders with empty objects.
        files.retain(|file| file.len > 0 || file.below(path).is_empty());
    }
    if files.is_empty() {
        return Err(Error::at(path, "there are no files here"));
    }
    Ok(files)
}

/// The data files among the sorted `files` that have no bytes, apart from objects that stand in for folders.
fn without_bytes<'a>(path: &'a str, files: &'a [File]) -> impl Iterator<Item = &'a File> {
    let is_folder = |file: &File| {
        let folder = format!("{file}/");
        let next = files.get(files.partition_point(|other| other.path < folder));
        file.path.ends_with(FOLDER_MARKER) || next.is_some_and(|next| next.path.starts_with(&folder))
    };
    let empty = files.iter().filter(|file| file.len == 0);
    empty.filter(move |file| !file.below(path).split('/').any(is_hidden) && !is_folder(file))
}

fn extension(file: &File) -> Option<String> {
    Path::new(&file.path).extension().map(|extension| extension.to_string_lossy().to_ascii_lowercase())
}

/// Fails if one of the `empty` files has the extension of one of `files` that is Parquet or gzip, or lacks one as that does.
fn refuse_emptied_beside(empty: &[File], files: &[File]) -> Result<(), Error> {
    let mut by_extension = BTreeMap::<_, Vec<_>>::new();
    for file in empty {
        by_extension.entry(extension(file)).or_default().push(file);
    }
    for file in files.iter().filter(|file| file.len > 0) {
        if let Some(alike) = by_extension.remove(&extension(file))
            && matches!(file.head(4)?[..], [b'P', b'A', b'R', b'1'] | [0x1f, 0x8b, ..])
        {
            alike.into_iter().try_for_each(refuse_emptied)?;
        }
    }
    Ok(())
}

/// Fails for a file that has no bytes though its format needs some. It would be passed over.
fn refuse_emptied(file: &File) -> Result<(), Error> {
    // An object may stand in for an empty folder. A listing drops the slash that ends such a key.
    let exists = || s3::Object::at(&file.path)?.exists();
    if s3::is_s3(&file.path) && !exists().map_err(|error| Error::at(file, error))? {
        return Ok(());
    }
    let reason = "it has no bytes, so it was cut short: a file of this format has some even without rows";
    Err(Error::at(file, format!("{reason}; write it again or remove it")))
}

/// Spark, Hadoop and editors leave `_SUCCESS`, `.crc` and the like beside the data.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with(['.', '_'])
}

/// Whether a file at this path below its table's folder is hidden only by a `_` before a name such as `b.csv`.
fn is_hidden_data(path: &str) -> bool {
    let mut names = path.rsplit('/');
    let is_data =
        |name: &str| name.split('.').skip(1).any(|part| ["csv", "tsv", "txt", "parquet"].contains(&part));
    names.next().is_some_and(|name| name.starts_with('_') && is_data(name)) && !names.any(is_hidden)
}

/// Adds the files at or below `path`. A hidden entry is added by its name alone, and is never opened.
///
/// Links can lead to one folder in exponentially many ways, so those that have been `walked` are known by their inodes.
fn walk(path: &str, depth: usize, walked: &mut Walked, files: &mut Vec<File>) -> Result<(), Error> {
    let failed = |error| Error::at(path, error);
    let metadata = fs::metadata(path).map_err(failed)?;
    if metadata.is_file() {
        files.push(File::on_disk(path, &metadata));
        return Ok(());
    }
    if !metadata.is_dir() {
        return Err(Error::at(path, "it is neither a file nor a folder"));
    }
    let inode = (metadata.dev(), metadata.ino());
    if walked.now.contains(&inode) {
        return Ok(());
    }
    if depth == DEEPEST_FOLDER {
        return Err(Error::at(path, "folders are nested too deeply here; do their links form a loop?"));
    }
    // In order, so that a folder with two names is always listed under the same one.
    for name in names_in(path, walked.roots.as_ref()).inspect_err(note_want).map_err(failed)? {
        let child = Path::new(path).join(&name).to_string_lossy().into_owned();
        if is_hidden(&name.to_string_lossy()) {
            files.push(File::unpinned(child, 0));
        } else {
            walk(&child, depth + 1, walked, files)?;
        }
    }
    walked.now.insert(inode);
    let times = walked.times.entry(inode).or_default();
    *times += 1;
    if *times > MOST_WALKS {
        return Err(Error::at(
            path,
            format!("more than {MOST_WALKS} of the paths lead here; name each folder once"),
        ));
    }
    Ok(())
}

/// The names in a folder, which must lie in one of `roots` if they are given. The kernel says where the open folder lies,
/// so no link that comes or goes meanwhile can mislead the check.
fn names_in(path: &str, roots: Option<&LazyRoots>) -> io::Result<BTreeSet<OsString>> {
    let names = |path: &str| fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect();
    let Some(roots) = roots else { return names(path) };
    let folder = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let handle = format!("/proc/self/fd/{}", folder.as_raw_fd());
    let place = fs::read_link(&handle)?;
    if roots.holding(&place).is_some() { names(&handle) } else { Err(io::Error::other(OUTSIDE)) }
}
