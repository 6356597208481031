//! A pack: one immutable file of blobs.
//!
//! ```text
//! blob | blob | ... | table | size of the table: u64 | checksum of the table: u32 | "PHP1"
//! ```
//!
//! It is written as `N.draft` and becomes `N.pack` only after its fsync, so a pack is never torn, and a
//! mismatched checksum means damage or a wrong read.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_runtime::RunningChecksum;
use phantom_runtime::memory::{self, Reservation};
use serde::de::DeserializeOwned;

use crate::disk::{Disk, File};
use crate::extent::{damaged, read_steadily};
use crate::slices::{CHECKED_AT_ONCE, COPIED_AT_ONCE};
use crate::{BlobId, Extent, Slice};

/// The last byte of a pack: an ASCII digit, after three letters that every version of the format keeps. No checksum
/// covers it, so only digits with an odd number of set bits are used, and one flipped bit never makes another version.
pub(crate) const VERSION: u8 = b'1';
const _: () = assert!(VERSION.count_ones() % 2 == 1);
const MAGIC: &[u8; 4] = &[b'P', b'H', b'P', VERSION];
const FOOTER_BYTES: u64 = 16;
/// Write-back is started after each this many bytes, so that the disk works while the draft is still growing.
const WRITE_BACK_BYTES: u64 = 4 << 20;

/// Where each of a pack's blobs lies.
pub(crate) type Table = Vec<Entry>;
type Entry = (BlobId, Extent);

/// No entry takes fewer bytes on the disk.
const LEAST_ENTRY_BYTES: u64 = 8;
/// A table of up to so many entries comes out of the node's slack.
const SMALL_TABLE: usize = 16_384;

/// Keeps room for a table, unless it is small. The threads that serve the disk are not stopped at the memory limit, so they must ask.
pub(crate) fn room_for_table(entries: usize) -> io::Result<TableRoom> {
    let room = (entries > SMALL_TABLE).then(|| memory::room_or_refusal(entries * size_of::<Entry>()));
    room.transpose().map(TableRoom).map_err(|refusal| io::Error::new(io::ErrorKind::OutOfMemory, refusal))
}

/// Room for the entries of a table that are not yet in memory.
#[derive(Default)]
pub(crate) struct TableRoom(Option<Reservation>);

impl TableRoom {
    /// Gives up the room of entries that are in memory now, or they would count twice against other work.
    pub fn fill(&mut self, entries: usize) {
        if let Some(room) = &mut self.0 {
            room.shrink_by(entries * size_of::<Entry>());
        }
    }
}

/// A pack's number on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PackId(pub u64);

impl PackId {
    /// The pack that a file name denotes, if it is exactly the name that [`Self::file`] would give.
    pub fn of_file(name: &str) -> Option<Self> {
        let pack = Self(name.strip_suffix(".pack")?.parse().ok()?);
        (pack.file() == name).then_some(pack)
    }

    pub fn file(self) -> String {
        format!("{:08}.pack", self.0)
    }

    fn draft_file(self) -> String {
        format!("{:08}.draft", self.0)
    }

    /// The pack whose draft has exactly this name.
    pub fn of_draft_file(name: &str) -> Option<Self> {
        let pack = Self(name.strip_suffix(".draft")?.parse().ok()?);
        (pack.draft_file() == name).then_some(pack)
    }

    /// Whether a file has its name.
    pub fn exists(self, disk: &dyn Disk) -> io::Result<bool> {
        match disk.open_to_read(&self.file()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            opened => opened.map(|_| true),
        }
    }

    /// Has the next reads of its file go to the device.
    pub fn drop_cached(self, disk: &dyn Disk) {
        if let Ok(file) = disk.open_to_read(&self.file()) {
            file.drop_cached();
        }
    }

    /// The version that the file ends in, unless it cannot be read or does not end as any pack does.
    pub fn version(self, disk: &dyn Disk) -> Option<u8> {
        let [letters @ .., version] = self.magic(disk)?;
        (MAGIC.starts_with(&letters) && version.is_ascii_digit()).then_some(version)
    }

    /// Whether the file is certainly in this build's format. One flipped bit in the magic is allowed for. If it is in
    /// the version, the file might be a damaged pack of another format, so its table must also pass this one's checks.
    pub fn has_this_format(self, disk: &dyn Disk) -> bool {
        let Some(magic) = self.magic(disk) else { return false };
        match (u32::from_le_bytes(magic) ^ u32::from_le_bytes(*MAGIC)).count_ones() {
            0 => true,
            1 => self.version(disk).is_none() || self.read_table_ending_in(&magic, disk).is_ok(),
            _ => false,
        }
    }

    fn magic(self, disk: &dyn Disk) -> Option<[u8; 4]> {
        let file = disk.open_to_read(&self.file()).ok()?;
        let mut magic = [0; MAGIC.len()];
        let offset = file.size().ok()?.checked_sub(MAGIC.len() as u64)?;
        read_steadily(&*file, offset, &mut magic, |magic| magic == MAGIC).ok()?;
        Some(magic)
    }

    /// Reads and checks the table at the end of the pack's file.
    pub fn read_table(self, disk: &dyn Disk) -> io::Result<Table> {
        self.read_table_ending_in(MAGIC, disk)
    }

    fn read_table_ending_in(self, magic: &[u8; 4], disk: &dyn Disk) -> io::Result<Table> {
        let file = disk.open_to_read(&self.file())?;
        let place = find_table(&*file, magic)?;
        // A rotten size can take in most of the pack. Decoding that would take several times as much memory, or minutes.
        if place.size > CHECKED_AT_ONCE as u64 {
            place.check(&*file)?;
        }
        let mut table = Table::new();
        let mut count = None;
        let mut room = TableRoom::default();
        let mut checksum = RunningChecksum::default();
        let mut bytes = Vec::new();
        for start in (0..place.size).step_by(CHECKED_AT_ONCE) {
            let undecoded = bytes.len();
            bytes.resize(undecoded + CHECKED_AT_ONCE.min((place.size - start) as usize), 0);
            file.read_at(place.offset + start, &mut bytes[undecoded..])?;
            checksum.add(&bytes[undecoded..]);
            let mut rest = &bytes[..];
            if start == 0 {
                count = take::<usize>(&mut rest);
                let entries = count.unwrap_or(0).min((place.size / LEAST_ENTRY_BYTES) as usize);
                room = room_for_table(entries)?;
                table.reserve_exact(entries);
            }
            let known = table.len();
            table.extend(std::iter::from_fn(|| take::<Entry>(&mut rest)));
            room.fill(table.len() - known);
            bytes = rest.to_vec();
        }
        if checksum.value() != place.checksum {
            return Err(damaged("the checksum does not match"));
        }
        let is_whole =
            count == Some(table.len()) && table.iter().all(|(_, extent)| extent.ends_by(place.offset));
        if is_whole { Ok(table) } else { Err(damaged("the table is malformed")) }
    }

    /// Compares the table with its checksum, in little memory.
    pub fn check_table(self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.open_to_read(&self.file())?;
        find_table(&*file, MAGIC)?.check(&*file)
    }

    /// Writes the table again where it was, which takes no room. It fails unless that fills the file exactly from its last blob on.
    /// The entries are in the order of their blobs, as they were, so a table that was only misread comes to no harm.
    pub fn restore_table(self, disk: &dyn Disk, entries: &[Entry]) -> io::Result<()> {
        let mut entries = Vec::from_iter(entries);
        entries.sort_unstable_by_key(|(_, extent)| (extent.offset, extent.size));
        let start = entries.iter().map(|(_, extent)| extent.offset + extent.size).max().unwrap_or(0);
        let file = disk.open(&self.file())?;
        if file.size()? != start + encode_table(entries.iter().copied(), |_, _| Ok(()))? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        encode_table(entries.into_iter(), |at, bytes| file.write_at(start + at, bytes))?;
        file.sync()
    }

    /// Reads a few of the table's entries, from its byte `start` on, and says where the next begin if there are more.
    /// No checksum vouches for them.
    pub fn read_entries(self, disk: &dyn Disk, start: u64) -> io::Result<(Table, Option<u64>)> {
        let file = disk.open_to_read(&self.file())?;
        let place = find_table(&*file, MAGIC)?;
        let mut bytes = vec![0; place.size.saturating_sub(start).min(CHECKED_AT_ONCE as u64) as usize];
        file.read_at(place.offset + start, &mut bytes)?;
        let mut rest = &bytes[..];
        if start == 0 {
            take::<usize>(&mut rest);
        }
        let mut entries = Table::from_iter(std::iter::from_fn(|| take(&mut rest)));
        let next = start + (bytes.len() - rest.len()) as u64;
        let has_more = next < place.size;
        if has_more && entries.is_empty() {
            return Err(damaged("the table is malformed"));
        }
        entries.retain(|(_, extent)| extent.ends_by(place.offset));
        Ok((entries, has_more.then_some(next)))
    }
}

/// Takes one value from the front of `bytes`, if they hold all of it. A table is its number of entries, and then each.
fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

/// Where the footer says that the table is.
fn find_table(file: &dyn File, magic: &[u8; 4]) -> io::Result<Extent> {
    let table_end = file.size()?.checked_sub(FOOTER_BYTES).ok_or(damaged("the file is too short"))?;
    let mut footer = [0; FOOTER_BYTES as usize];
    file.read_at(table_end, &mut footer)?;
    let size = u64::from_le_bytes(footer[..8].try_into().expect("eight bytes"));
    let checksum = u32::from_le_bytes(footer[8..12].try_into().expect("four bytes"));
    let offset = table_end.checked_sub(size).filter(|_| footer.ends_with(magic));
    Ok(Extent { offset: offset.ok_or(damaged("the footer is not a pack's"))?, size, checksum })
}

/// A pack that is still being written. Dropping it deletes its file.
pub(crate) struct Draft {
    id: PackId,
    disk: Arc<dyn Disk>,
    file: Box<dyn File>,
    table: Table,
    size: u64,
    /// Where the blob that came in slices last begins, and the checksum of those.
    sliced: (u64, RunningChecksum),
    is_sealed: bool,
    leftovers: Leftovers,
}

/// The drafts whose files could not be deleted when they were dropped.
pub(crate) type Leftovers = Arc<Mutex<Vec<String>>>;

impl Draft {
    pub fn create(disk: &Arc<dyn Disk>, id: PackId, leftovers: Leftovers) -> io::Result<Self> {
        Ok(Self {
            id,
            disk: disk.clone(),
            file: disk.create(&id.draft_file())?,
            table: Vec::new(),
            size: 0,
            sliced: Default::default(),
            is_sealed: false,
            leftovers,
        })
    }

    pub fn append(&mut self, id: BlobId, bytes: &[u8]) -> io::Result<()> {
        // The writer may be on another node, where this one's limit does not stop it.
        if (self.table.len() + 1).is_multiple_of(SMALL_TABLE) && self.table.len() > SMALL_TABLE {
            room_for_table(2 * SMALL_TABLE)?;
        }
        let extent = Extent::write(&*self.file, self.size, bytes)?;
        self.table.push((id, extent));
        self.grow(extent.size);
        Ok(())
    }

    /// Appends a blob's next slice, or begins anew with a first one. Returns false if it is the last, and they do not make up the
    /// blob. The slices of a blob that is not completed stay in the file, where the table does not name them.
    pub fn append_slice(&mut self, id: BlobId, slice: &Slice) -> io::Result<bool> {
        if slice.offset == 0 {
            self.sliced = (self.size, RunningChecksum::default());
        }
        self.file.write_at(self.size, &slice.bytes)?;
        self.grow(slice.bytes.len() as u64);
        let (offset, checksum) = &mut self.sliced;
        checksum.add(&slice.bytes);
        if slice.next().is_some() {
            return Ok(true);
        }
        let extent = Extent { offset: *offset, size: self.size - *offset, checksum: checksum.value() };
        let is_sound = (extent.size, extent.checksum) == (slice.size, slice.checksum);
        self.table.extend(is_sound.then_some((id, extent)));
        Ok(is_sound)
    }

    fn grow(&mut self, bytes: u64) {
        if (self.size + bytes) / WRITE_BACK_BYTES > self.size / WRITE_BACK_BYTES {
            self.file.start_write_back();
        }
        self.size += bytes;
    }

    pub fn has_blobs(&self) -> bool {
        !self.table.is_empty()
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.table.iter().map(|&(id, _)| id)
    }

    pub fn id(&self) -> PackId {
        self.id
    }

    /// Makes the pack durable, under the number `id`. It takes the draft, because a failed fsync must never be tried again.
    pub fn seal(mut self, id: PackId) -> io::Result<Table> {
        encode_table(self.table.iter(), |at, bytes| self.file.write_at(self.size + at, bytes))?;
        self.file.sync()?;
        // Repair would otherwise put a copy back, again and again, on a disk that takes writes and fails every read.
        self.file.read_at(self.size, &mut [0])?;
        // What the next start would not find is not saved.
        self.disk.check_place()?;
        self.disk.rename(&self.id.draft_file(), &id.file())?;
        self.is_sealed = true;
        // A name that may not be durable must not be counted as a copy after the process restarts.
        self.disk.sync().inspect_err(|_| drop(self.disk.remove(&id.file())))?;
        Ok(std::mem::take(&mut self.table))
    }
}

/// Encodes a table and its footer, and hands them to `write` a little at a time, with where in them each part begins.
/// Returns their size.
fn encode_table<'a>(
    entries: impl ExactSizeIterator<Item = &'a Entry>,
    write: impl Fn(u64, &[u8]) -> io::Result<()>,
) -> io::Result<u64> {
    const ENCODABLE: &str = "a table can be encoded";
    let mut bytes = postcard::to_stdvec(&entries.len()).expect(ENCODABLE);
    let mut written = 0;
    let mut checksum = RunningChecksum::default();
    for entry in entries {
        bytes = postcard::to_extend(entry, bytes).expect(ENCODABLE);
        if bytes.len() >= COPIED_AT_ONCE {
            write(written, &bytes)?;
            checksum.add(&bytes);
            written += bytes.len() as u64;
            bytes.clear();
        }
    }
    checksum.add(&bytes);
    let size = written + bytes.len() as u64;
    bytes.extend(size.to_le_bytes());
    bytes.extend(checksum.value().to_le_bytes());
    bytes.extend(MAGIC);
    write(written, &bytes)?;
    Ok(size + FOOTER_BYTES)
}

impl Drop for Draft {
    fn drop(&mut self) {
        if self.disk.remove(&self.id.draft_file()).is_err() && !self.is_sealed {
            self.leftovers.lock().push(self.id.draft_file());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Kind, MemoryDisk, Object};

    #[test]
    fn a_table_that_is_written_and_read_in_parts_has_the_encoding_of_a_whole_one() {
        for count in [0, 1, 100_000] {
            let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
            let pack = PackId(0);
            let mut draft = Draft::create(&disk, pack, Leftovers::default()).unwrap();
            for piece in 0..count {
                draft
                    .append(Object { kind: Kind::Snapshot, run: 1, number: 0 }.blob(0, piece), b"x")
                    .unwrap();
            }
            let table = draft.seal(pack).unwrap();
            let file = disk.open_to_read(&pack.file()).unwrap();
            let written = find_table(&*file, MAGIC).unwrap().read(&*file).unwrap();
            assert!(written == postcard::to_stdvec(&table).unwrap());
            assert!(pack.read_table(&*disk).unwrap() == table);

            let mut listed = Table::new();
            let mut next = Some(0);
            while let Some(start) = next {
                let (entries, after) = pack.read_entries(&*disk, start).unwrap();
                listed.extend(entries);
                next = after;
            }
            assert!(listed == table);
        }
    }
}
