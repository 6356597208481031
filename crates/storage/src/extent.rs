//! A checksummed range of a file.

use std::io;

use bytes::Bytes;
use phantom_runtime::RunningChecksum;
use serde::{Deserialize, Serialize};

use crate::disk::File;
use crate::slices::{CHECKED_AT_ONCE, Slice};

/// Where some bytes were written in a file, and their checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub(crate) offset: u64,
    pub(crate) size: u64,
    pub(crate) checksum: u32,
}

impl Extent {
    /// How many bytes it covers.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Writes `bytes` at `offset`, and returns their extent.
    pub(crate) fn write(file: &dyn File, offset: u64, bytes: &[u8]) -> io::Result<Self> {
        file.write_at(offset, bytes)?;
        Ok(Self { offset, size: bytes.len() as u64, checksum: phantom_runtime::checksum(bytes) })
    }

    /// Reads the bytes back, and fails with an error for which [`is_damage`] holds if they have changed.
    pub(crate) fn read(&self, file: &dyn File) -> io::Result<Bytes> {
        let mut bytes = vec![0; self.size as usize];
        file.read_at(self.offset, &mut bytes)?;
        if phantom_runtime::checksum(&bytes) != self.checksum {
            return Err(damaged("the checksum does not match"));
        }
        Ok(bytes.into())
    }

    /// Fails as [`read`](Self::read) would, in little memory.
    pub(crate) fn check(&self, file: &dyn File) -> io::Result<()> {
        let mut buffer = vec![0; CHECKED_AT_ONCE.min(self.size as usize)];
        let mut checksum = RunningChecksum::default();
        for offset in (0..self.size).step_by(CHECKED_AT_ONCE) {
            let bytes = &mut buffer[..CHECKED_AT_ONCE.min((self.size - offset) as usize)];
            file.read_at(self.offset + offset, bytes)?;
            checksum.add(bytes);
        }
        if checksum.value() == self.checksum { Ok(()) } else { Err(damaged("the checksum does not match")) }
    }

    /// Reads up to `most` of the bytes from `offset` on. If that is 0, all of them are checked.
    pub(crate) fn read_slice(&self, file: &dyn File, offset: u64, most: usize) -> io::Result<Slice> {
        let offset = offset.min(self.size);
        let length = (self.size - offset).min(most as u64);
        let slice = |bytes| Slice { size: self.size, checksum: self.checksum, offset, bytes };
        if length == self.size {
            return self.read(file).map(slice);
        }
        if offset == 0 {
            self.check(file)?;
        }
        let mut bytes = vec![0; length as usize];
        file.read_at(self.offset + offset, &mut bytes)?;
        Ok(slice(bytes.into()))
    }

    pub(crate) fn ends_by(&self, limit: u64) -> bool {
        self.offset.checked_add(self.size).is_some_and(|end| end <= limit)
    }
}

/// How many readings must agree before bytes that fail their checks are believed.
const READINGS: usize = 3;

/// Fills `buffer`, for a caller that must act even on bytes that are not sound, as after a torn write. Those are believed only if
/// the device delivers the same again and again. Otherwise this fails, with an error for which [`is_damage`] holds.
pub(crate) fn read_steadily(
    file: &dyn File,
    offset: u64,
    buffer: &mut [u8],
    is_sound: impl Fn(&[u8]) -> bool,
) -> io::Result<()> {
    let mut checksums = [0; READINGS];
    for checksum in &mut checksums {
        file.read_at(offset, buffer)?;
        if is_sound(buffer) {
            return Ok(());
        }
        *checksum = phantom_runtime::checksum(buffer);
        file.drop_cached();
    }
    if checksums == [checksums[0]; READINGS] {
        Ok(())
    } else {
        Err(damaged("each read delivers other bytes"))
    }
}

/// The error number with which the kernel reports a failing device.
pub(crate) const EIO: i32 = 5;

pub(crate) fn damaged(why: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// Whether the disk has delivered the data, and it is not what was written. The next read may yet be right.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

/// Whether a file is not there, or the device cannot read it. Either may pass.
pub(crate) fn is_out_of_reach(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound || error.raw_os_error() == Some(EIO)
}
