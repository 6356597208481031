//! The entries of a journal file, and how two copies of a journal are read back as one.
//!
//! ```text
//! "PHCJ" | format: u32 | serial: u64 | size: u64 | checksum of the body: u32 | checksum of the header: u32 | body
//! ```
//!
//! The entries are followed by zeros, which are the journal's reserve, and the file ends with a *seal*: the header of
//! an entry that would come next. It is written once the last entry is durable, and before that is acknowledged.
//!
//! Every later format must begin its files with such a header. This build can then tell a newer format, whose
//! header passes its checksum, from damage.

use bytes::{Buf, BufMut, Bytes};
use phantom_runtime::version::CATALOGUE;
use serde::{Deserialize, Serialize};

use crate::store::Error;

const MAGIC: &[u8] = b"PHCJ";
pub(super) const HEADER_BYTES: usize = 32;

/// The first entry of a journal holds all records, and each later one holds the record of one swap.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Entry {
    pub head: Option<Bytes>,
    pub records: Vec<(u64, Bytes)>,
}

impl Entry {
    /// Serial numbers rise by one within a file, and a file that replaces another begins above its last.
    pub fn encode(&self, serial: u64) -> Vec<u8> {
        with_header(serial, &postcard::to_stdvec(self).expect("an entry can be encoded"))
    }
}

/// What shows that the entry with this serial number was once whole. It has no body, so it is never read as an entry.
pub(super) fn seal(serial: u64) -> Vec<u8> {
    with_header(serial + 1, &[])
}

fn with_header(serial: u64, body: &[u8]) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    bytes.put_u32_le(CATALOGUE.current);
    bytes.put_u64_le(serial);
    bytes.put_u64_le(body.len() as u64);
    bytes.put_u32_le(phantom_runtime::checksum(body));
    bytes.put_u32_le(phantom_runtime::checksum(&bytes));
    bytes.put_slice(body);
    bytes
}

struct Header {
    format: u32,
    serial: u64,
    body_bytes: usize,
    body_checksum: u32,
}

impl Header {
    /// The header at `offset`, if there is one that passes its checksum.
    fn at(file: &[u8], offset: usize) -> Option<Self> {
        let (checked, checksum) = file.get(offset..)?.get(..HEADER_BYTES)?.split_last_chunk()?;
        let mut fields = checked.strip_prefix(MAGIC)?;
        (phantom_runtime::checksum(checked) == u32::from_le_bytes(*checksum)).then(|| Self {
            format: fields.get_u32_le(),
            serial: fields.get_u64_le(),
            body_bytes: fields.get_u64_le() as usize,
            body_checksum: fields.get_u32_le(),
        })
    }
}

/// The entry at `offset` and its bytes, if the entry is intact and has this serial number.
fn entry_at(file: &[u8], offset: usize, serial: u64) -> Option<(Entry, &[u8])> {
    let header = Header::at(file, offset).filter(|header| header.serial == serial)?;
    let body = file[offset + HEADER_BYTES..].get(..header.body_bytes)?;
    if phantom_runtime::checksum(body) != header.body_checksum {
        return None;
    }
    Some((postcard::from_bytes(body).ok()?, &file[offset..offset + HEADER_BYTES + body.len()]))
}

/// A journal's entries, oldest first.
pub(super) struct Recovered {
    pub entries: Vec<Entry>,
    pub last_serial: u64,
    /// The entries as a sound copy has them.
    pub bytes: Vec<u8>,
}

/// Reads the latest state that the copies of a journal hold between them.
///
/// The copies are the same byte for byte, unless a crash came between replacing one and replacing the other. So
/// an entry that is damaged in one copy is found at the same offset in the other.
pub(super) fn recover(copies: &[Vec<u8>]) -> Result<Recovered, Error> {
    let first_headers: Vec<_> = copies.iter().filter_map(|copy| Header::at(copy, 0)).collect();
    for header in &first_headers {
        CATALOGUE.check(header.format).map_err(|error| Error::unsupported("the catalogue", error))?;
    }
    let damaged = || Error::damaged("both copies are damaged in the same place, so move the folder aside");
    let journals = first_headers.iter().filter_map(|header| read_from(copies, header.serial));
    let latest = journals.max_by_key(|journal| journal.last_serial).ok_or_else(damaged)?;
    // A crash can tear only the entry that was being appended. An entry or a seal after that one shows
    // that the unreadable entry had been whole, and may have been acknowledged.
    //
    // The torn entry holds users' text, which may spell a header. But a real serial number is close to the last, and
    // so has a run of zero bytes that compressed JSON never has.
    let has_later_entry = |copy: &Vec<u8>| {
        let later = latest.last_serial + 2..=latest.last_serial + copy.len() as u64;
        let offsets = (latest.bytes.len()..copy.len()).filter(|&offset| copy[offset] == MAGIC[0]);
        let mut headers = offsets.filter_map(|offset| Header::at(copy, offset));
        headers.any(|header| later.contains(&header.serial))
    };
    if copies.iter().any(has_later_entry) { Err(damaged()) } else { Ok(latest) }
}

/// Reads the journal that begins with this serial number, taking each entry from any copy that has it intact.
fn read_from(copies: &[Vec<u8>], first_serial: u64) -> Option<Recovered> {
    let mut entries = Vec::new();
    let mut bytes = Vec::new();
    let mut serial = first_serial;
    while let Some((entry, encoded)) = copies.iter().find_map(|copy| entry_at(copy, bytes.len(), serial)) {
        entries.push(entry);
        bytes.extend_from_slice(encoded);
        serial += 1;
    }
    (!entries.is_empty()).then(|| Recovered { entries, last_serial: serial - 1, bytes })
}
