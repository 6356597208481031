//! What all stored blobs share: a version in front, and a reader that never runs off its bytes.
//!
//! A blob of version 1 has no version mark. Any later one begins with `0x80 0x00` and then its version as a
//! varint. Version 1 never begins with those two bytes: they are a zero written in two bytes instead of one.
//! The mark is in the blob because blobs of different ages share packs, and travel to clients on their own.

use phantom_runtime::varint;
use phantom_runtime::version::{Format, Unsupported};

const VERSION_MARK: &[u8] = &[0x80, 0x00];

/// Bytes that their decoder cannot use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// They break a rule of their format.
    #[error("stored data is malformed: {0}")]
    Invalid(&'static str),
    /// They are in a version that this build does not read.
    #[error("cannot read stored data: {0}")]
    Version(#[from] Unsupported),
}

pub(crate) fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed::Invalid(otherwise)) }
}

/// Begins a blob in the current version of `format`.
pub(crate) fn put_version(out: &mut Vec<u8>, format: Format) {
    if format.current > 1 {
        out.extend(VERSION_MARK);
        varint::put(out, format.current.into());
    }
}

/// A position in bytes that are being decoded.
pub(crate) struct Reader<'a> {
    /// What is left to decode.
    pub rest: &'a [u8],
    /// The version of the blob. A decoder that reads several versions chooses by it.
    pub version: u32,
}

impl<'a> Reader<'a> {
    /// A reader of bytes that have no version of their own.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, version: 1 }
    }

    /// A reader of a whole blob, after its version. Fails unless this build reads that version of `format`.
    pub fn of_blob(blob: &'a [u8], format: Format) -> Result<Self, Malformed> {
        let mut reader = Self::new(blob);
        if let Some(rest) = blob.strip_prefix(VERSION_MARK) {
            reader.rest = rest;
            reader.version = reader.count(u32::MAX as usize)? as u32;
        }
        format.check(reader.version)?;
        Ok(reader)
    }

    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.rest.split_off(..length).ok_or(Malformed::Invalid("it ends early"))
    }

    /// How many bytes are left.
    pub fn remaining(&self) -> usize {
        self.rest.len()
    }

    pub fn byte(&mut self) -> Result<u8, Malformed> {
        Ok(self.take(1)?[0])
    }

    pub fn varint(&mut self) -> Result<u64, Malformed> {
        varint::read(&mut self.rest).ok_or(Malformed::Invalid("a number is cut short or too long"))
    }

    /// A count that cannot exceed `limit`, so that it is safe to allocate for.
    pub fn count(&mut self, limit: usize) -> Result<usize, Malformed> {
        let count = self.varint()?;
        ensure(count <= limit as u64, "a count is too large")?;
        Ok(count as usize)
    }

    /// Fails if any bytes are left.
    pub fn finish(self) -> Result<(), Malformed> {
        ensure(self.rest.is_empty(), "it has bytes left over")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_build_tells_its_own_blobs_from_unmarked_ones() {
        let later = Format { name: "test", oldest: 1, current: 2 };
        let mut blob = Vec::new();
        put_version(&mut blob, later);
        blob.push(7);
        for (blob, version) in [(&blob[..], 2), (&[7][..], 1)] {
            let reader = Reader::of_blob(blob, later).unwrap();
            assert_eq!((reader.version, reader.rest), (version, &[7][..]));
        }
    }
}
