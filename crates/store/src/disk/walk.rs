//! Lists the files below folders on a disk, wherever their links lead.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use phantom_runtime::mounts::LazyRoots;
use rustix::fs::{Mode, OFlags};

use super::name_of;
use crate::Error;
use crate::file::{File, OUTSIDE, is_hidden, partitions_in};

/// Symbolic links can form a loop, so a walk stops at this depth.
const DEEPEST_FOLDER: usize = 32;

/// How many of a table's paths may lead to one folder, which is listed for each. Paths that nest need fewer.
const MOST_WALKS: usize = 2 * DEEPEST_FOLDER;

/// How many names may be listed a further time because links put their folders in several partitions.
const MOST_RELISTED: usize = 100_000;

/// What the listings of one table's paths share: the folders that may be listed, and those that have been, by their inodes.
#[derive(Default)]
pub struct Walk {
    /// If these are given, no folder outside them is listed, since an error might show the names in it.
    roots: Option<LazyRoots>,
    /// For the current path, each with the partitions that it was listed in.
    now: BTreeMap<(u64, u64), BTreeSet<String>>,
    relisted: usize,
    /// For how many paths in all.
    times: BTreeMap<(u64, u64), usize>,
}

impl Walk {
    /// A walk that stays within `roots`, if they are given.
    pub fn within(roots: Option<&[String]>) -> Self {
        Self { roots: roots.map(LazyRoots::existing), ..Self::default() }
    }

    /// Binds a file on a disk to the root that holds it. It fails if there are roots and none does.
    pub fn confine(&self, file: &mut File) -> io::Result<()> {
        let Some(roots) = self.roots.as_ref().filter(|_| file.stamp.is_some()) else { return Ok(()) };
        let root = fs::canonicalize(&file.path).ok().and_then(|path| roots.holding(&path)?.to_str());
        file.root = Some(root.ok_or_else(|| io::Error::other(OUTSIDE))?.to_owned());
        Ok(())
    }

    pub(super) fn files_below(&mut self, path: &str) -> Result<Vec<File>, Error> {
        let mut files = Vec::new();
        self.now.clear();
        self.add(path, 0, &mut files).map(|()| files)
    }

    /// Adds the files at or below `path`. Links can lead to one folder in exponentially many ways, so each is listed once
    /// in each partition.
    fn add(&mut self, path: &str, depth: usize, files: &mut Vec<File>) -> Result<(), Error> {
        let Some(metadata) = unless_gone(fs::metadata(path), path, depth, files)? else { return Ok(()) };
        if metadata.is_file() {
            files.push(File::on_disk(path, &metadata));
            return Ok(());
        }
        if !metadata.is_dir() {
            return Err(Error::at(path, "it is neither a file nor a folder"));
        }
        let inode = (metadata.dev(), metadata.ino());
        let partitions = partitions_in(path);
        if self.now.get(&inode).is_some_and(|listed| listed.contains(&partitions)) {
            return Ok(());
        }
        if depth == DEEPEST_FOLDER {
            return Err(Error::at(path, "folders are nested too deeply here; do their links form a loop?"));
        }
        let Some(names) = unless_gone(self.names_in(path), path, depth, files)? else { return Ok(()) };
        let is_relisted = self.now.contains_key(&inode);
        self.relisted += if is_relisted { 1 + names.len() } else { 0 };
        if self.relisted > MOST_RELISTED {
            return Err(Error::at(
                path,
                "links put too many files in several partitions at once; name each folder once",
            ));
        }
        // In order, so that a folder with two names is always listed under the same one.
        for name in names {
            let child = Path::new(path).join(&name).to_string_lossy().into_owned();
            if is_hidden(&name) {
                files.push(File::unpinned(child, 0));
            } else {
                self.add(&child, depth + 1, files)?;
            }
        }
        self.now.entry(inode).or_default().insert(partitions);
        let times = self.times.entry(inode).or_default();
        *times += usize::from(!is_relisted);
        if *times > MOST_WALKS {
            let reason = format!("more than {MOST_WALKS} of the paths lead here; name each folder once");
            return Err(Error::at(path, reason));
        }
        Ok(())
    }

    /// The names in a folder, which must lie in one of the roots if there are any. The kernel says where the open folder
    /// lies, so no link that comes or goes meanwhile can mislead the check.
    pub(super) fn names_in(&self, path: &str) -> io::Result<BTreeSet<String>> {
        let names = |path: &str| fs::read_dir(path)?.map(|entry| Ok(name_of(&entry?))).collect();
        let Some(roots) = &self.roots else { return names(path) };
        let folder = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        let handle = format!("/proc/self/fd/{}", folder.as_raw_fd());
        let place = fs::read_link(&handle)?;
        if roots.holding(&place).is_some() { names(&handle) } else { Err(io::Error::other(OUTSIDE)) }
    }
}

/// The `outcome` of a call on `path`. If that has been removed since its folder was read, it is only named among the `files`.
fn unless_gone<T>(
    outcome: io::Result<T>,
    path: &str,
    depth: usize,
    files: &mut Vec<File>,
) -> Result<Option<T>, Error> {
    match outcome {
        Err(error)
            if error.kind() == io::ErrorKind::NotFound && depth > 0 && !Path::new(path).is_symlink() =>
        {
            files.push(File::unpinned(path.to_owned(), 0));
            Ok(None)
        }
        outcome => outcome.map(Some).map_err(|error| Error::at(path, error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_goes_during_a_walk_is_only_named_but_a_broken_link_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let draft = format!("{}/0.json#1", folder.path().display());
        let mut files = Vec::new();
        Walk::default().add(&draft, 1, &mut files).unwrap();
        assert_eq!(files, [File::unpinned(draft.clone(), 0)]);
        assert!(Walk::default().files_below(&draft).is_err());
        std::os::unix::fs::symlink("missing", &draft).unwrap();
        assert!(Walk::default().files_below(folder.path().to_str().unwrap()).is_err());
    }
}
