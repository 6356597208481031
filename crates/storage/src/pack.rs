//! A pack: one immutable file of blobs.
//!
//! ```text
//! blob | blob | ... | table | size of the table: u64 | checksum of the table: u32 | "PHP1"
//! ```
//!
//! It is written as `N.draft` and becomes `N.pack` only after its fsync, so a pack is never torn, and a
//! mismatched checksum always means damage.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_runtime::RunningChecksum;

use crate::disk::{Disk, File};
use crate::extent::damaged;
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
pub(crate) type Table = Vec<(BlobId, Extent)>;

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

    /// Whether a file has its name.
    pub fn exists(self, disk: &dyn Disk) -> io::Result<bool> {
        match disk.open_to_read(&self.file()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            opened => opened.map(|_| true),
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
        file.read_at(file.size().ok()?.checked_sub(MAGIC.len() as u64)?, &mut magic).ok()?;
        Some(magic)
    }

    /// Reads and checks the table at the end of the pack's file.
    pub fn read_table(self, disk: &dyn Disk) -> io::Result<Table> {
        self.read_table_ending_in(MAGIC, disk)
    }

    fn read_table_ending_in(self, magic: &[u8; 4], disk: &dyn Disk) -> io::Result<Table> {
        let file = disk.open_to_read(&self.file())?;
        let table_end = file.size()?.checked_sub(FOOTER_BYTES).ok_or(damaged("the file is too short"))?;
        let mut footer = [0; FOOTER_BYTES as usize];
        file.read_at(table_end, &mut footer)?;
        let size = u64::from_le_bytes(footer[..8].try_into().expect("eight bytes"));
        let checksum = u32::from_le_bytes(footer[8..12].try_into().expect("four bytes"));
        let offset = table_end.checked_sub(size).filter(|_| footer.ends_with(magic));
        let offset = offset.ok_or(damaged("the footer is not a pack's"))?;

        let table = postcard::from_bytes::<Table>(&Extent { offset, size, checksum }.read(&*file)?).ok();
        let table = table.filter(|table| table.iter().all(|(_, extent)| extent.ends_by(offset)));
        table.ok_or(damaged("the table is malformed"))
    }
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
        let mut tail = postcard::to_stdvec(&self.table).expect("a table can be encoded");
        let size = tail.len() as u64;
        let checksum = phantom_runtime::checksum(&tail);
        tail.extend(size.to_le_bytes());
        tail.extend(checksum.to_le_bytes());
        tail.extend(MAGIC);
        self.file.write_at(self.size, &tail)?;
        self.file.sync()?;
        // Repair would otherwise put a copy back, again and again, on a disk that takes writes and fails every read.
        self.file.read_at(self.size, &mut tail[..1])?;
        // What the next start would not find is not saved.
        self.disk.check_place()?;
        self.disk.rename(&self.id.draft_file(), &id.file())?;
        self.is_sealed = true;
        // A name that may not be durable must not be counted as a copy after the process restarts.
        self.disk.sync().inspect_err(|_| drop(self.disk.remove(&id.file())))?;
        Ok(std::mem::take(&mut self.table))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if self.disk.remove(&self.id.draft_file()).is_err() && !self.is_sealed {
            self.leftovers.lock().push(self.id.draft_file());
        }
    }
}
