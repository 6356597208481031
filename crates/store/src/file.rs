//! Reads ranges of a file, whether it is on a disk or in an object store.
//!
//! Every read is of the version that the plan found, or fails. Otherwise a file that is rewritten during a load would
//! give a snapshot that is part old and part new.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{fmt, fs, io};

use bytes::Bytes;
use phantom_runtime::memory::is_overdue;
use phantom_runtime::mounts::note_answer;
use serde::{Deserialize, Serialize};

use crate::opening::open_confined;
pub use crate::opening::{CHANGED, OUTSIDE};
use crate::stamp::{self, Stamp};
use crate::{Digest, Error, Ranges};

/// Why a read is given up. Nobody is left to be told.
pub const STOPPED: &str = "the work that was reading it has been stopped";

/// A file as the plan found it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct File {
    /// A path, or an object's URL.
    pub path: String,
    /// In bytes.
    pub len: u64,
    /// Its time of modification, or its entity tag in an object store. If this is empty, any version may be read.
    pub version: String,
    /// For an input file on a disk.
    pub stamp: Option<Stamp>,
    /// The folder that it must lie in once its links are resolved, if a user loads it.
    pub root: Option<String>,
}

impl File {
    /// The file at `path`, in whatever version it is when it is read.
    pub fn unpinned(path: String, len: u64) -> Self {
        Self { path, len, version: String::new(), stamp: None, root: None }
    }

    /// The version of the file at `path` that has this `metadata`.
    pub fn on_disk(path: &str, metadata: &fs::Metadata) -> Self {
        let version = stamp::modified(metadata);
        Self {
            path: path.to_owned(),
            len: metadata.len(),
            version,
            stamp: Some(Stamp::of(path, metadata)),
            root: None,
        }
    }

    /// The same file with what tells most other copies of it apart at once. A listing leaves that out, since it opens nothing.
    pub fn with_ends(&self) -> Self {
        Self { stamp: self.stamp.map(|stamp| stamp.with_ends(&self.path, self.len)), ..self.clone() }
    }

    /// Whether an `other` look at the same file, by the same process, has found it unchanged.
    pub fn is_same_version(&self, other: &Self) -> bool {
        let stamp = |file: &Self| file.stamp.map(Stamp::version);
        (self.len, &self.version) == (other.len, &other.version) && stamp(self) == stamp(other)
    }

    /// What is equal, at one path, only for the same bytes, if there is any such thing. Size and time alone are not, since any
    /// program can set the time.
    pub fn proof(&self) -> Option<impl Serialize> {
        let is_proved = !self.version.is_empty() && self.stamp.is_none_or(|stamp| stamp.shows_changes());
        is_proved.then(|| (self.len, &self.version, self.stamp.map(Stamp::version)))
    }

    /// Opens it. This or a later read fails if it has changed.
    pub fn open(&self) -> Result<Handle, Error> {
        let ranges = crate::of(&self.path).open(self).map_err(|error| Error::at(self, error))?;
        Ok(Handle::Open(Arc::new(Open { ranges, path: self.path.clone(), failure: OnceLock::new() })))
    }

    /// Its stamp on this machine, if it has one. It fails if the file can be told from the one that the plan found.
    pub fn stamp_here(&self) -> Result<Option<Stamp>, Error> {
        let Some(planned) = self.stamp else { return Ok(None) };
        // Opening a file makes a network file system ask its server, where a look at the path may not.
        let metadata = open_confined(&self.path, self.root.as_deref()).and_then(|file| file.metadata());
        let metadata = metadata.map_err(|error| Error::at(self, error))?;
        let here = Stamp::of(&self.path, &metadata).with_ends(&self.path, metadata.len());
        if planned.is_comparable(&here) {
            return Ok(Some(planned));
        }
        let has_other_basis = || match planned.basis.filter(|_| !here.is_of_same_file(&planned)) {
            Some((start, end, digest)) => {
                Ok::<_, Error>(Self { stamp: Some(here), ..self.clone() }.digest(start..end)? != digest)
            }
            None => Ok(false),
        };
        if here.contradicts(&planned) || metadata.len() != self.len || has_other_basis()? {
            let advice =
                "if each machine has its own copy, they must be the same, and in place before the load";
            return Err(Error::at(self, format!("{CHANGED}; {advice}")));
        }
        if !stamp::is_same_time(&self.version, &stamp::modified(&metadata))
            && !here.is_untouched_copy(&planned)
        {
            let advice =
                "if each machine has its own copy, give them one time of modification, as `rsync -t` does";
            return Err(Error::at(self, format!("{CHANGED}; {advice}")));
        }
        Ok(Some(here))
    }

    /// The same file, of which no copy is read unless it has the same bytes in `range`.
    pub fn based_on(&self, range: Range<u64>) -> Result<Self, Error> {
        let mut based = self.clone();
        if let Some(stamp) = &mut based.stamp {
            stamp.basis = Some((range.start, range.end, self.digest(range)?));
        }
        Ok(based)
    }

    /// A hash of the bytes in `range`, and of where they start.
    pub fn digest(&self, range: Range<u64>) -> Result<Digest, Error> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&range.start.to_le_bytes());
        hasher.update_reader(Reader::new(self.open()?, range)).map_err(|error| Error::at(self, error))?;
        let hash = hasher.finalize();
        let (words, _) = hash.as_bytes().as_chunks();
        Ok(Digest([words[0], words[1]].map(u64::from_le_bytes)))
    }

    /// The part of its path that follows `folder`, below which it was listed.
    pub fn below(&self, folder: &str) -> &str {
        self.path[folder.trim_end_matches('/').len()..].trim_start_matches('/')
    }

    /// The first `count` bytes, or all if there are fewer.
    pub fn head(&self, count: u64) -> Result<Bytes, Error> {
        self.open()?.read(0..count.min(self.len)).map_err(|error| Error::at(self, error))
    }
}

/// Spark, Hadoop and editors leave `_SUCCESS`, `.crc` and the like beside the data. As in Spark, `_batch=7` is a partition.
/// So is Snowflake's `_NULL_`.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('=') && name != "_NULL_")
}

/// The names such as `day=1` in a folder's `path`. Two paths to one folder give its files the same columns if these are equal.
pub fn partitions_in(path: &str) -> String {
    let names = BTreeSet::from_iter(path.split('/').filter(|name| name.contains('=')));
    Vec::from_iter(names).join("/")
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}

/// An open file, which any number of threads may read at once.
#[derive(Clone)]
pub enum Handle {
    /// In its store.
    Open(Arc<Open>),
    /// The bytes of the file from some offset on, which have been [fetched](Handle::fetch).
    Fetched(u64, Bytes),
}

/// What the clones of a [`Handle`] share.
pub struct Open {
    ranges: Box<dyn Ranges>,
    path: String,
    /// The error of the first read that failed.
    failure: OnceLock<Error>,
}

impl Handle {
    /// Exactly the bytes in `range`.
    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            _ if range.is_empty() => Ok(Bytes::new()),
            _ if is_overdue() => Err(io::Error::other(STOPPED)),
            Self::Open(open) => {
                let keep = |error: &io::Error| _ = open.failure.set(Error::at(&open.path, error));
                open.ranges.read(range).inspect(|_| note_answer()).inspect_err(keep)
            }
            Self::Fetched(start, bytes) => {
                Ok(bytes.slice((range.start - start) as usize..(range.end - start) as usize))
            }
        }
    }

    /// Reads `range` now, and returns a handle that serves any part of it from memory.
    pub fn fetch(&self, range: Range<u64>) -> io::Result<Self> {
        Ok(Self::Fetched(range.start, self.read(range)?))
    }

    /// Whether a request costs so much that it pays to read far ahead.
    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Open(open) if open.ranges.is_remote())
    }

    /// The error of a read that has failed, or else the `error` of a decoder. That passes a read's error on only as text.
    pub fn cause_of(&self, error: Error) -> Error {
        if let Self::Open(open) = self { open.failure.get().cloned().unwrap_or(error) } else { error }
    }
}

/// Reads a range from start to end, a block at a time.
pub struct Reader {
    handle: Handle,
    ready: Bytes,
    rest: Range<u64>,
    block: u64,
}

impl Reader {
    /// Blocks start small and grow, so neither a glance at a header nor a long scan is wasteful.
    pub fn new(handle: Handle, range: Range<u64>) -> Self {
        let block = if handle.is_remote() { 64 << 10 } else { 4 << 10 };
        Self { handle, ready: Bytes::new(), rest: range, block }
    }
}

impl io::BufRead for Reader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.ready.is_empty() && !self.rest.is_empty() {
            let end = self.rest.end.min(self.rest.start + self.block);
            self.ready = self.handle.read(self.rest.start..end)?;
            self.rest.start = end;
            self.block = (self.block * 2).min(if self.handle.is_remote() { 4 << 20 } else { 256 << 10 });
        }
        Ok(&self.ready)
    }

    fn consume(&mut self, count: usize) {
        bytes::Buf::advance(&mut self.ready, count);
    }
}

impl io::Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = io::BufRead::fill_buf(self)?.read(into)?;
        io::BufRead::consume(self, count);
        Ok(count)
    }
}
