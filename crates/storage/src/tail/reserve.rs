//! Room that a tail puts by, so that the writes which free a full disk can be kept too.
//!
//! It is a file of zeros, which takes the place of the newest file when that cannot grow. Zeros end a file's notes.

use std::io;

use super::{BASE_SHARE, FILE, Tail, share_of};
use crate::disk::{Disk, File};

const RESERVE: &str = "tail.reserve";
const RESERVE_BYTES: usize = 256 << 10;

/// What a tail can still take.
#[derive(Clone, Copy, Debug, Default)]
pub struct TailRoom {
    /// What the disk has free, if it says.
    pub free: Option<u64>,
    /// What the newest file has beyond its notes.
    unused: u64,
    has_reserve: bool,
}

impl TailRoom {
    /// How many bytes may be added for new work, if that is known. Half of the reserve is left for removals.
    pub fn for_new_work(self) -> Option<u64> {
        let half = RESERVE_BYTES as u64 / 2;
        let room = self.free?.saturating_add(self.unused);
        Some(if self.has_reserve { room.max(half) } else { room.saturating_sub(half) })
    }
}

impl Tail {
    pub fn room(&self, disk: &dyn Disk) -> TailRoom {
        let unused = self.open.as_ref().and_then(|(file, end)| file.size().ok()?.checked_sub(*end));
        TailRoom {
            free: disk.free_space().map(|free| free.bytes),
            unused: unused.unwrap_or(0),
            has_reserve: self.has_reserve,
        }
    }

    /// Puts room by, unless there is some or the disk has little. Its last bytes are for the removals that free it.
    pub(super) fn fill_reserve(&mut self, disk: &dyn Disk) {
        let is_whole = |file: Box<dyn File>| file.size().is_ok_and(|size| size == RESERVE_BYTES as u64);
        let fill = |file: Box<dyn File>| file.write_at(0, &vec![0; RESERVE_BYTES]).and_then(|()| file.sync());
        self.has_reserve = self.has_reserve
            || disk.open(RESERVE).is_ok_and(is_whole)
            || (share_of(disk, BASE_SHARE) >= RESERVE_BYTES as u64
                && disk.create(RESERVE).and_then(fill).and_then(|()| disk.sync()).is_ok());
    }

    /// Makes the reserve the newest file, unless it is too small for so many `bytes`.
    pub(super) fn draw_on_reserve(&mut self, disk: &dyn Disk, bytes: u64) -> io::Result<()> {
        if bytes > RESERVE_BYTES as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let reserve = disk.open(RESERVE)?;
        self.close(disk)?;
        self.has_reserve = false;
        disk.rename(RESERVE, FILE)?;
        disk.sync()?;
        self.open = Some((reserve, 0));
        Ok(())
    }
}

/// Whether this file was a reserve, and is unused from `end` on.
pub(super) fn has_room_from(file: &dyn File, end: u64) -> io::Result<bool> {
    if file.size()? != RESERVE_BYTES as u64 {
        return Ok(false);
    }
    let mut rest = vec![0; RESERVE_BYTES - end as usize];
    file.read_at(end, &mut rest)?;
    Ok(rest.iter().all(|&byte| byte == 0))
}

#[cfg(test)]
mod tests {
    use super::super::Note;
    use super::super::tests::all_notes;
    use super::*;
    use crate::MemoryDisk;
    use crate::disk::Fault;

    #[test]
    fn the_last_free_bytes_of_a_disk_are_not_put_by() {
        let disk = MemoryDisk::default();
        disk.set_fault(Some(Fault::NearlyFull(2 * RESERVE_BYTES as u64)));
        Tail::default().keep(&disk, vec![Note::Latest("write".into())]).unwrap();
        assert_eq!(disk.list().unwrap(), [FILE]);
    }

    #[test]
    fn a_full_disk_takes_notes_across_restarts_and_again_after_it_has_had_room() {
        let disk = MemoryDisk::default();
        let mut kept = Vec::new();
        for fault in [None, Some(Fault::Full), Some(Fault::Full), None, Some(Fault::Full), Some(Fault::Full)]
        {
            disk.set_fault(fault);
            let note = bytes::Bytes::from(vec![kept.len() as u8; RESERVE_BYTES / 3]);
            Tail::default().keep(&disk, vec![Note::Latest(note.clone())]).unwrap();
            kept.push(note);
            assert!(all_notes(&Tail::default(), &disk.after_power_loss(0)) == kept);
        }
    }
}
