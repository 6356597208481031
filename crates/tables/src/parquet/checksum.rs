//! A checksum of a file's pages in its footer, which shows whether a result that was written earlier is still whole.

use std::io::{self, Write};

use phantom_runtime::RunningChecksum;
use phantom_store::file::{File, Reader};

use super::footer::Footer;
use crate::Error;

/// Its value is `BYTES:CHECKSUM`, of so many bytes from the start of the file.
pub const KEY: &str = "phantom.checksum";

/// Passes bytes on, and keeps their count and their checksum.
pub struct Checked<W> {
    pub out: W,
    bytes: u64,
    checksum: RunningChecksum,
}

impl<W> Checked<W> {
    pub fn new(out: W) -> Self {
        Self { out, bytes: 0, checksum: RunningChecksum::default() }
    }

    /// What the footer says of the bytes so far.
    pub fn value(&self) -> String {
        format!("{}:{}", self.bytes, self.checksum.value())
    }
}

impl<W: Write> Write for Checked<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.out.write(bytes)?;
        self.bytes += written as u64;
        self.checksum.add(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Whether a file's pages differ from what its footer says of them. It reads them all. A file of an early build has no checksum, and
/// must have the pages of its `twin`, which holds the same table.
pub fn is_damaged(file: &File, twin: &File) -> Result<bool, Error> {
    let handle = file.open()?;
    let stated = match Footer::read(file, &handle)?.value_of(KEY) {
        None => Footer::read(twin, &twin.open()?)?.value_of(KEY),
        stated => stated,
    };
    let Some(stated) = stated else { return Ok(false) };
    let bytes = stated.split(':').next().and_then(|bytes| bytes.parse().ok()).unwrap_or(0);
    let mut found = Checked::new(io::sink());
    io::copy(&mut Reader::new(handle, 0..file.len.min(bytes)), &mut found)
        .map_err(|error| Error::at(file, error))?;
    Ok(found.value() != stated)
}
