//! A bounded series of notes, of which the oldest are dropped. A node keeps the catalogue's latest writes in it.
//!
//! Notes are appended to one file, each after its length and its checksum. Once that file is long it takes the place of the
//! one before, so at least [`FILE_BYTES`] are kept.

use std::io;

use bytes::{Buf, Bytes};

use crate::disk::{Disk, File};

const FILE: &str = "tail";
const OLD_FILE: &str = "tail.old";
const FILE_BYTES: u64 = 4 << 20;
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
            disk.rename(FILE, OLD_FILE)?;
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

    /// The notes that can be read, the oldest first.
    pub fn read(&self, disk: &dyn Disk) -> io::Result<Vec<Bytes>> {
        let notes_of = |name| match disk.open_to_read(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            file => notes_in(&*file?),
        };
        Ok([notes_of(OLD_FILE).unwrap_or_default(), notes_of(FILE)?].concat())
    }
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

    #[test]
    fn the_latest_notes_survive_a_power_loss_at_any_step_and_the_files_stay_bounded() {
        for steps in 0..30 {
            let disk = MemoryDisk::default();
            disk.set_fault(Some(Fault::StopAfter(steps)));
            let mut tail = Tail::default();
            let kept = (0..7).take_while(|&number| tail.append(&disk, &[note(number)]).is_ok()).count() as u8;
            let disk = disk.after_power_loss(steps);
            let mut tail = Tail::default();
            tail.append(&disk, &["last".into()]).unwrap();
            let notes = tail.read(&disk).unwrap();
            assert!((kept.saturating_sub(2)..kept).all(|number| notes.contains(&note(number))), "{steps}");
            assert!(notes.last().unwrap() == "last" && notes.len() <= 4, "{steps}");
        }
    }
}
