//! A bounded series of notes, of which the oldest are dropped. A node keeps the catalogue's latest writes in it.
//!
//! Notes are appended to one file, each after its length and its checksum. Once that file is long it is given a number, and
//! the oldest of those with numbers are removed. The notes are read a file at a time, so that they take little memory.

use std::cmp::Reverse;
use std::io;

use bytes::{Buf, Bytes};

use crate::disk::{Disk, File};

const FILE: &str = "tail";
const OLD_PREFIX: &str = "tail.";
const FILE_BYTES: u64 = 4 << 20;
/// How much is kept, unless that is over one part in [`SHARE`] of what the disk has free.
const KEPT_BYTES: u64 = 128 << 20;
const SHARE: u64 = 16;
const HEADER_BYTES: usize = 8;

#[derive(Default)]
pub(crate) struct Tail {
    /// The newer file, and where its last durable note ends.
    open: Option<(Box<dyn File>, u64)>,
}

impl Tail {
    /// Appends the notes durably. If that fails, the next ones take their place.
    pub fn append(&mut self, disk: &dyn Disk, notes: &[Bytes]) -> io::Result<()> {
        if self.open.is_none() {
            self.open = Some(open(disk)?);
        }
        if self.open.take_if(|(_, end)| *end >= FILE_BYTES).is_some() {
            let number = old_numbers(disk)?.first().map_or(0, |latest| latest + 1);
            disk.rename(FILE, &old_name(number))?;
            drop_oldest(disk)?;
            self.open = Some(open(disk)?);
        }
        let (file, end) = self.open.as_mut().expect("it was just opened");
        let mut offset = *end;
        for note in notes {
            let header = [note.len() as u32, phantom_runtime::checksum(note)].map(u32::to_le_bytes);
            file.write_at(offset, header.as_flattened())?;
            file.write_at(offset + HEADER_BYTES as u64, note)?;
            offset += (HEADER_BYTES + note.len()) as u64;
        }
        file.sync()?;
        *end = offset;
        disk.check_place()
    }

    /// The notes that can be read in the file that has so many newer ones, if there is such a file.
    pub fn read(&self, disk: &dyn Disk, age: usize) -> io::Result<Option<Vec<Bytes>>> {
        let mut names = std::iter::once(FILE.to_owned()).chain(old_numbers(disk)?.into_iter().map(old_name));
        let notes_of = |name: String| match disk.open_to_read(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            file => notes_in(&*file?),
        };
        names.nth(age).map(notes_of).transpose()
    }
}

fn old_name(number: u64) -> String {
    format!("{OLD_PREFIX}{number}")
}

/// The latest first.
fn old_numbers(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let names = disk.list()?;
    let mut numbers =
        Vec::from_iter(names.iter().filter_map(|name| name.strip_prefix(OLD_PREFIX)?.parse().ok()));
    numbers.sort_by_key(|&number| Reverse(number));
    Ok(numbers)
}

/// The latest file with a number always stays.
fn drop_oldest(disk: &dyn Disk) -> io::Result<()> {
    let wanted = disk.free_space().map_or(KEPT_BYTES, |free| (free.bytes / SHARE).clamp(1, KEPT_BYTES));
    let mut kept = 0;
    for name in old_numbers(disk)?.into_iter().map(old_name) {
        if kept < wanted {
            kept += disk.open_to_read(&name).and_then(|file| file.size()).unwrap_or(FILE_BYTES);
        } else {
            disk.remove(&name)?;
        }
    }
    Ok(())
}

fn open(disk: &dyn Disk) -> io::Result<(Box<dyn File>, u64)> {
    let file = match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(FILE)?,
        file => file?,
    };
    disk.sync()?;
    let end = notes_in(&*file)?.iter().map(|note| (HEADER_BYTES + note.len()) as u64).sum();
    Ok((file, end))
}

/// The notes before the first that is torn or damaged.
fn notes_in(file: &dyn File) -> io::Result<Vec<Bytes>> {
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    let mut rest = Bytes::from(bytes);
    let next = || {
        let length = rest.try_get_u32_le().ok()? as usize;
        let checksum = rest.try_get_u32_le().ok()?;
        let note = (1..=rest.len()).contains(&length).then(|| rest.split_to(length))?;
        (phantom_runtime::checksum(&note) == checksum).then_some(note)
    };
    Ok(std::iter::from_fn(next).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use crate::disk::Fault;

    fn note(number: u8) -> Bytes {
        vec![number; FILE_BYTES as usize / 2].into()
    }

    fn all_notes(tail: &Tail, disk: &MemoryDisk) -> Vec<Bytes> {
        let files = Vec::from_iter((0..).map_while(|age| tail.read(disk, age).unwrap()));
        files.into_iter().rev().flatten().collect()
    }

    #[test]
    fn the_notes_survive_a_power_loss_at_any_step() {
        for steps in 0..30 {
            let disk = MemoryDisk::default();
            disk.set_fault(Some(Fault::StopAfter(steps)));
            let mut tail = Tail::default();
            let kept = (0..7).take_while(|&number| tail.append(&disk, &[note(number)]).is_ok()).count() as u8;
            let disk = disk.after_power_loss(steps);
            let mut tail = Tail::default();
            tail.append(&disk, &["last".into()]).unwrap();
            let notes = all_notes(&tail, &disk);
            assert!(notes.starts_with(&Vec::from_iter((0..kept).map(note))), "{steps}");
            assert!(notes.last().unwrap() == "last" && notes.len() <= usize::from(kept) + 2, "{steps}");
        }
    }

    #[test]
    fn the_latest_notes_are_kept_and_the_files_stay_bounded() {
        let disk = MemoryDisk::default();
        let mut tail = Tail::default();
        (0..80).for_each(|number| tail.append(&disk, &[note(number)]).unwrap());
        assert!(all_notes(&tail, &disk).into_iter().eq((14..80).map(note)));
        assert!(disk.used() < KEPT_BYTES + 2 * FILE_BYTES);
    }
}
