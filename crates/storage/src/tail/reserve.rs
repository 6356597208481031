//! Room that a tail puts by, so that the writes which free a full disk can be kept too.
//!
//! It is a file of zeros, which takes the place of the newest file when that cannot grow. Zeros end a file's notes. It grows
//! with what there is to remove.

use std::io;

use super::{BASE_SHARE, FILE, FILE_BYTES, Tail, share_of};
use crate::disk::{Disk, File};

const RESERVE: &str = "tail.reserve";
/// The least reserve, and the steps in which it grows.
const RESERVE_BYTES: u64 = 256 << 10;
/// How much of it new work may take. The rest is for removals.
const NEW_WORK_BYTES: u64 = RESERVE_BYTES / 2;

/// What a tail can still take.
#[derive(Clone, Copy, Debug, Default)]
pub struct TailRoom {
    /// What the disk has free, if it says.
    pub free: Option<u64>,
    /// What the newest file has beyond its notes, and how long it is if it has any.
    unused: u64,
    drawn: u64,
    has_reserve: bool,
}

impl TailRoom {
    /// How many bytes may be added for new work, if that is known.
    pub fn for_new_work(self) -> Option<u64> {
        let room = self.free?.saturating_add(self.unused);
        let for_removals = self.drawn.max(RESERVE_BYTES) - NEW_WORK_BYTES;
        Some(if self.has_reserve { room.max(NEW_WORK_BYTES) } else { room.saturating_sub(for_removals) })
    }
}

impl Tail {
    pub fn room(&self, disk: &dyn Disk) -> TailRoom {
        let sizes = self.open.as_ref().and_then(|(file, end)| Some((file.size().ok()?, *end)));
        let (drawn, end) = sizes.filter(|(size, end)| size > end).unwrap_or_default();
        TailRoom {
            free: disk.free_space().map(|free| free.bytes),
            unused: drawn - end,
            drawn,
            has_reserve: self.reserve >= RESERVE_BYTES,
        }
    }

    /// Puts room by, unless there is enough or the disk has little. Its last bytes are for the removals that free it.
    pub(super) fn fill_reserve(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let in_steps = |bytes: u64| bytes - bytes % RESERVE_BYTES;
        let wanted = in_steps(self.wanted_reserve.saturating_add(RESERVE_BYTES).min(FILE_BYTES));
        if self.reserve < wanted {
            self.reserve = in_steps(disk.open(RESERVE).and_then(|file| file.size()).unwrap_or(0));
        }
        if self.reserve < wanted
            && let size = wanted.min(in_steps(share_of(disk, BASE_SHARE)))
            && size > self.reserve
        {
            let file = if self.reserve == 0 { disk.create(RESERVE)? } else { disk.open(RESERVE)? };
            file.write_at(self.reserve, &vec![0; (size - self.reserve) as usize])?;
            file.sync()?;
            disk.sync()?;
            self.reserve = size;
        }
        Ok(())
    }

    /// Makes the reserve the newest file, unless it is too small for so many `bytes`.
    pub(super) fn draw_on_reserve(&mut self, disk: &dyn Disk, bytes: u64) -> io::Result<()> {
        let reserve = disk.open(RESERVE)?;
        if bytes > reserve.size()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.close(disk)?;
        self.reserve = 0;
        disk.rename(RESERVE, FILE)?;
        disk.sync()?;
        self.open = Some((reserve, 0));
        Ok(())
    }
}

/// Whether this file was a reserve, and is unused from `end` on.
pub(super) fn has_room_from(file: &dyn File, end: u64) -> io::Result<bool> {
    let size = file.size()?;
    if size < RESERVE_BYTES {
        return Ok(false);
    }
    let mut rest = vec![0; (size - end) as usize];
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
        disk.set_fault(Some(Fault::NearlyFull(2 * RESERVE_BYTES)));
        Tail::default().keep(&disk, vec![Note::Latest("write".into())]).unwrap();
        assert_eq!(disk.list().unwrap(), [FILE]);
    }

    #[test]
    fn the_reserve_grows_with_what_there_is_to_remove_and_new_work_gets_no_more_of_it() {
        let disk = MemoryDisk::default();
        let note = || Note::Latest(vec![1; NEW_WORK_BYTES as usize].into());
        for wanted in [0, 3 * RESERVE_BYTES] {
            Tail::default().keep(&disk, vec![note(), Note::Reserve(wanted)]).unwrap();
        }
        disk.set_fault(Some(Fault::VisiblyFull));
        for _ in 0..7 {
            let mut tail = Tail::default();
            tail.keep(&disk, vec![note()]).unwrap();
            assert_eq!(tail.room(&disk).for_new_work(), Some(0));
        }
        assert_eq!(all_notes(&Tail::default(), &disk).len(), 9);
    }

    #[test]
    fn a_full_disk_takes_notes_across_restarts_and_again_after_it_has_had_room() {
        let disk = MemoryDisk::default();
        let mut kept = Vec::new();
        for fault in [None, Some(Fault::Full), Some(Fault::Full), None, Some(Fault::Full), Some(Fault::Full)]
        {
            disk.set_fault(fault);
            let note = bytes::Bytes::from(vec![kept.len() as u8; RESERVE_BYTES as usize / 3]);
            Tail::default().keep(&disk, vec![Note::Latest(note.clone())]).unwrap();
            kept.push(note);
            assert!(all_notes(&Tail::default(), &disk.after_power_loss(0)) == kept);
        }
    }
}
