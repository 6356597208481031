//! Reads ranges of a file, whether it is on a disk or in S3.
//!
//! Every read is of the version that the plan found, or fails. Otherwise a file that is rewritten during a load would
//! give a snapshot that is part old and part new.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, io};

use bytes::Bytes;
use phantom_runtime::memory::is_overdue;
use phantom_runtime::mounts::note_answer;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::access::note_failure;
use crate::outage::note_want;
use crate::stamp::{self, Stamp};
use crate::{Digest, Error, s3};

/// Why a file is not read further.
pub const CHANGED: &str = "it changed during the load; load it again once it has been written";

/// Why a read is given up. Nobody is left to be told.
pub const STOPPED: &str = "the work that was reading it has been stopped";

/// Why a user's load does not read a file at all.
pub const OUTSIDE: &str = "a link there leads out of the roots that users may load from";

/// A file as the plan found it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct File {
    /// A path, or `s3://bucket/key`.
    pub path: String,
    /// In bytes.
    pub len: u64,
    /// Its time of modification, or its entity tag on S3. If this is empty, any version may be read.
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

    /// Opens it. This or a later read fails if it has changed.
    pub fn open(&self) -> Result<Handle, Error> {
        let open = || {
            if s3::is_s3(&self.path) {
                return Ok(Handle::S3(s3::Object::at(&self.path)?, Arc::new(self.clone())));
            }
            let file = self.open_on_disk()?;
            self.check(&file.metadata()?)?;
            Ok(Handle::Disk(Arc::new(file), Arc::new(self.clone())))
        };
        open().inspect_err(note_failure).map_err(|error| Error::at(self, error))
    }

    /// Its stamp on this machine, if it has one. It fails if the file can be told from the one that the plan found.
    pub fn stamp_here(&self) -> Result<Option<Stamp>, Error> {
        let Some(planned) = self.stamp else { return Ok(None) };
        // Opening a file makes a network file system ask its server, where a look at the path may not.
        let metadata = self.open_on_disk().and_then(|file| file.metadata());
        let metadata = metadata.inspect_err(note_failure).map_err(|error| Error::at(self, error))?;
        let here = Stamp::of(&self.path, &metadata);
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

    /// The kernel says where the open file lies, so no link that comes or goes meanwhile can mislead the check.
    fn open_on_disk(&self) -> io::Result<fs::File> {
        let file = open_regular(&self.path).inspect_err(note_want)?;
        if let Some(root) = &self.root
            && !fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?
                .starts_with(fs::canonicalize(root)?)
        {
            return Err(io::Error::other(OUTSIDE));
        }
        Ok(file)
    }

    fn check(&self, metadata: &fs::Metadata) -> io::Result<()> {
        let is_same = metadata.len() == self.len && self.stamp.is_none_or(|stamp| stamp.matches(metadata));
        if is_same { Ok(()) } else { Err(io::Error::other(CHANGED)) }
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

/// Opens an input file. Opening a FIFO that has been put in its place would block, and pass for a mount that hangs.
pub fn open_regular(path: &str) -> io::Result<fs::File> {
    let file = loop {
        match rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
            // Another process has a lease on it, which the kernel has begun to break.
            Err(Errno::WOULDBLOCK) if !is_overdue() => std::thread::sleep(Duration::from_millis(20)),
            Err(Errno::INTR) => {}
            opened => break fs::File::from(opened?),
        }
    };
    if !file.metadata()?.is_file() {
        return Err(io::Error::other(CHANGED));
    }
    rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
    Ok(file)
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}

/// An open file, which any number of threads may read at once.
#[derive(Clone)]
pub enum Handle {
    /// On a disk.
    Disk(Arc<fs::File>, Arc<File>),
    /// In S3.
    S3(s3::Object, Arc<File>),
    /// The bytes of the file from some offset on, which have been [fetched](Handle::fetch).
    Fetched(u64, Bytes),
}

impl Handle {
    /// Exactly the bytes in `range`.
    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.try_to_read(range).inspect_err(note_failure)
    }

    fn try_to_read(&self, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            _ if range.is_empty() => Ok(Bytes::new()),
            _ if is_overdue() => Err(io::Error::other(STOPPED)),
            Self::Disk(open, file) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                let outcome = open.read_exact_at(&mut bytes, range.start);
                // A write changes the stamp before it changes any byte, so this look comes after the read.
                file.check(&open.metadata()?)?;
                note_answer();
                outcome.map(|()| bytes.into())
            }
            Self::S3(object, file) => object.read(range, file).inspect(|_| note_answer()),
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
        matches!(self, Self::S3(..))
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
