//! Deletion vectors, which Delta and Iceberg store alike: a length, a mark, a Roaring bitmap of rows, and a CRC-32.

use phantom_store::Error;
use phantom_store::file::File;

use crate::RowSet;

const MARK: [u8; 4] = 1_681_511_377u32.to_le_bytes();

/// How many bytes lie around the mark and the bitmap.
pub(crate) const FRAME_BYTES: i64 = 8;

/// The rows in the vector that lies between two offsets of `file`.
pub fn read_vector(file: &File, (start, end): (u64, u64)) -> Result<RowSet, Error> {
    let bytes = file.open()?.read(start..end.min(file.len)).map_err(|error| Error::at(file, error))?;
    let parse = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (body, checksum) = rest.split_last_chunk()?;
        let mut crc = flate2::Crc::new();
        crc.update(body);
        let is_sound =
            u32::from_be_bytes(*length) as usize == body.len() && u32::from_be_bytes(*checksum) == crc.sum();
        RowSet::deserialize_from(body.strip_prefix(&MARK).filter(|_| is_sound)?).ok()
    };
    parse().ok_or_else(|| Error::at(file, "a deletion vector in it is damaged"))
}

/// The rows of a [`Deletion::Inline`](crate::Deletion::Inline).
pub fn read_inline_vector(bytes: &[u8]) -> RowSet {
    RowSet::deserialize_from(bytes).expect("it was written when the log was read")
}
