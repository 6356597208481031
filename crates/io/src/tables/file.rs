//! Reads ranges of a file, whether it is on a disk or in S3.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{fmt, fs, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::tables::{Error, s3};

/// A file as the plan found it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct File {
    pub path: String,
    pub len: u64,
    /// Changes whenever an input file is written: its time of modification, or its entity tag on S3.
    pub version: String,
}

impl File {
    pub fn open(&self) -> Result<Handle, Error> {
        let open = || {
            if s3::is_s3(&self.path) {
                return Ok(Handle::S3(s3::Object::at(&self.path)?));
            }
            let file = fs::File::open(&self.path)?;
            if file.metadata()?.len() != self.len {
                return Err(io::Error::other("it changed during the load"));
            }
            Ok(Handle::Disk(Arc::new(file)))
        };
        open().map_err(|error: io::Error| Error::at(self, error))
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

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}

/// An open file, which any number of threads may read at once.
#[derive(Clone)]
pub enum Handle {
    Disk(Arc<fs::File>),
    S3(s3::Object),
    /// The bytes of the file from some offset on, which have been [fetched](Handle::fetch).
    Fetched(u64, Bytes),
}

impl Handle {
    /// Exactly the bytes in `range`.
    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            _ if range.is_empty() => Ok(Bytes::new()),
            Self::Disk(file) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut bytes, range.start)?;
                Ok(bytes.into())
            }
            Self::S3(object) => object.read(range),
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
        matches!(self, Self::S3(_))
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
