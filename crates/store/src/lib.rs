//! Users' files, on a disk or in an object store. Every call blocks, and nothing here knows what the bytes mean.
//!
//! [`of`] gives the [`Store`] that a path lies in, and no caller need know which that is. A [`file::File`] is one version of
//! a file, to which every read is held, and a [`Place`] is a folder that is written to. An [`Error`] says whether the files
//! are wrong or this process cannot get at them, and an [`Outage`] whether that may pass.

mod digest;
mod disk;
mod error;
pub mod file;
pub mod objects;
mod opening;
pub mod outage;
mod parallel;
mod place;
pub mod stamp;

use std::ops::Range;
use std::path::PathBuf;
use std::time::SystemTime;
use std::{fs, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::file::File;
pub use digest::Digest;
pub use disk::Walk;
pub use error::{Cause, Error, if_there, refusal};
pub use objects::Cloud;
pub use outage::Outage;
pub use parallel::{at_once, start_no_threads};
pub use place::{Entry, Kind, Place};

/// The store that `path` lies in.
pub fn of(path: &str) -> &'static dyn Store {
    if is_on_a_disk(path) { &disk::Disk } else { &objects::Objects }
}

/// Whether `path` is on a disk, where links can lead it anywhere.
pub fn is_on_a_disk(path: &str) -> bool {
    Cloud::of(path).is_none() && !(path.ends_with(":/") && Cloud::just_below(path).is_some())
}

/// Some storage that users' paths name. In an object store a folder is a prefix, which is never made, held, synced or removed.
pub trait Store: Sync {
    /// `path` as it must be spelled to mean the same in another process.
    fn absolute(&self, path: &str) -> io::Result<String>;

    /// `path` with its links resolved. On a disk it must exist.
    fn resolve(&self, path: &str) -> io::Result<PathBuf>;

    /// Makes one call on a mount point or a bucket. It names no user's file, so nothing that users have put there decides how it ends.
    fn reach(&self, store: &str) -> Reach;

    /// Opens an input file. This or a later read fails if it is not the version that `file` describes.
    fn open(&self, file: &File) -> io::Result<Box<dyn Ranges>>;

    /// The file at `path`, or all files below it, hidden ones included. On a disk those are only named, and never opened. So is
    /// whatever is removed during the listing.
    fn files_below(&self, path: &str, walk: &mut Walk) -> Result<Vec<File>, Error>;

    /// The names directly in a folder of the input. Each has its file if the store tells that with no further call.
    fn children(&self, folder: &str, walk: &Walk) -> io::Result<Vec<(String, Option<File>)>>;

    /// The first `count` names directly in `folder` that start with `prefix`.
    fn names(&self, folder: &str, prefix: &str, count: usize) -> io::Result<Vec<String>>;

    /// Those of the `names` that may be in `folder`, if ruling the others out is cheaper than looking for each.
    fn narrow<'n>(&self, folder: &str, names: &[&'n str]) -> io::Result<Vec<&'n str>>;

    /// What is directly in `folder`, with no link followed. There is nothing in one that is missing.
    fn entries(&self, folder: &str) -> io::Result<Vec<Entry>>;

    /// Whether there is a file at `path`, or on a disk anything.
    fn has(&self, path: &str) -> io::Result<bool>;

    /// When the file at `path` was last written, if it is there.
    fn modified(&self, path: &str) -> io::Result<Option<SystemTime>>;

    /// A `range` of a file of `len` bytes, in any version. It follows no link, and waits for no pipe.
    fn peek(&self, path: &str, len: u64, range: Range<u64>) -> io::Result<Bytes>;

    /// Whether a process that still runs has locked the file.
    fn is_locked(&self, path: &str) -> bool;

    /// Durably makes a private folder, and any that are missing above it.
    fn create_folders(&self, path: &str) -> io::Result<()>;

    /// Makes one folder, which must be new.
    fn create_folder(&self, path: &str, mode: Mode) -> io::Result<()>;

    /// Opens a folder so that it can be reached wherever it is moved. A link is refused with `ELOOP`.
    fn hold_folder(&self, path: &str) -> io::Result<Option<fs::File>>;

    /// Removes a folder that is empty.
    fn remove_folder(&self, path: &str) -> io::Result<()>;

    /// Makes a folder's names durable.
    fn sync_folder(&self, path: &str) -> io::Result<()>;

    /// Makes a file with no bytes. It is durable once its folder is synced.
    fn create_empty(&self, path: &str, mode: Mode) -> io::Result<()>;

    /// Begins a file that appears at `path` whole or not at all. If it needs a name meanwhile, that ends in `draft`.
    fn create(&self, path: &str, draft: &str) -> io::Result<Box<dyn NewFile>>;

    /// Removes a file, unless it has gone already.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// As [`remove`](Self::remove), for a file that nobody could want back. A store that keeps removed files is asked not to.
    fn erase(&self, path: &str) -> io::Result<()> {
        self.remove(path)
    }

    /// How a file gets another name here.
    fn moves(&self) -> Moves;

    /// How many calls on one folder it pays to have under way.
    fn calls_at_once(&self) -> usize;

    /// About the most memory that writing one file takes.
    fn writer_bytes(&self) -> u64;
}

/// An open file, which any number of threads may read at once.
pub trait Ranges: Send + Sync {
    /// Exactly the bytes in `range`, which is not empty.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes>;

    /// Whether a request costs so much that it pays to read far ahead.
    fn is_remote(&self) -> bool;
}

/// A file while it is written. Unless it is committed, nothing of it remains.
pub trait NewFile: io::Write + Send {
    /// Makes it durable, and gives it its name.
    fn commit(self: Box<Self>) -> io::Result<()>;
}

/// Who may use a new file or folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Only this process's user.
    Private,
    /// Whoever may use the folder that it is in, less the umask.
    Inherited,
    /// The same, whatever the umask.
    Shared,
}

/// How a file gets another name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moves {
    /// At a stroke, and only while the folders of both names exist.
    ByRename,
    /// It is copied, and the original is removed with another request.
    ByCopy,
}

/// How a call on a bucket or a mount has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// It answered, if only that something is missing or forbidden.
    Answers,
    /// It answered that this process's credentials are not valid, so that no request of it can succeed.
    Refuses,
    /// There was no connection, or no answer in time.
    Silent,
    /// The call shows neither.
    Unknown,
}

impl Reach {
    /// Makes one call on a `store`, which is a mount point or a bucket's URL. It blocks for as long as a mount hangs.
    pub fn of(store: &str) -> Self {
        of(store).reach(store)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_missing_or_not_mounted_is_neither_silent_nor_answers() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().to_str().unwrap();
        for store in [folder, &format!("{folder}/missing"), "s3://", "s3://no bucket"] {
            assert_eq!(Reach::of(store), Reach::Unknown, "{store}");
        }
        fs::write(dir.path().join("edges.csv"), "").unwrap();
        assert_eq!(Reach::of(folder), Reach::Answers);
        assert_eq!(Reach::of("s3://memory"), Reach::Answers);
    }
}
