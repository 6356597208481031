//! Reads an input file on a disk, only within its root and only in the version that was planned.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::{fs, io};

use bytes::Bytes;

use crate::Ranges;
use crate::error::refusal;
use crate::file::File;
use crate::opening::{CHANGED, open_confined};
use crate::stamp::Stamp;

pub struct Input {
    open: fs::File,
    len: u64,
    stamp: Option<Stamp>,
}

impl Input {
    pub fn open(file: &File) -> io::Result<Self> {
        let input =
            Self { open: open_confined(&file.path, file.root.as_deref())?, len: file.len, stamp: file.stamp };
        input.check().map(|()| input)
    }

    fn check(&self) -> io::Result<()> {
        let metadata = self.open.metadata()?;
        let is_same = metadata.len() == self.len && self.stamp.is_none_or(|stamp| stamp.matches(&metadata));
        if is_same { Ok(()) } else { Err(io::Error::other(CHANGED)) }
    }
}

impl Ranges for Input {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let outcome = self.open.read_exact_at(&mut bytes, range.start);
        // A write changes the stamp before it changes any byte, so this look comes after the read.
        self.check()?;
        match outcome {
            // The mount gives fewer bytes than it says that the file has.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(refusal(error)),
            outcome => outcome.map(|()| bytes.into()),
        }
    }

    fn is_remote(&self) -> bool {
        false
    }
}
