//! A bounded series of notes, of which the oldest are dropped. A node keeps the catalogue's latest writes in it.
//!
//! Notes are appended to one file, each after its length and its checksum. Once that file is long or ends in damage it is given a number, and
//! the oldest of those with numbers are removed. The notes are read a file at a time, so that they take little memory.
//!
//! A *base* is a file of notes that stand for all before them. Its name has the number of the first file that it does not stand
//! for. That file and the later ones are not removed until there is another base, unless the disk is short of room.

mod reserve;
mod scrub;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tracing::warn;

pub use self::reserve::TailRoom;
pub(crate) use self::scrub::Scrubbed;
use crate::disk::{Disk, File};
use crate::extent::read_steadily;

const FILE: &str = "tail";
const OLD_PREFIX: &str = "tail.";
const BASE_PREFIX: &str = "tail.base.";
const UNFINISHED_BASE: &str = "tail.base";
const FILE_BYTES: u64 = 4 << 20;
/// How much is kept even if a base stands for it, unless that is over one part in [`SHARE`] of what the disk has free.
const KEPT_BYTES: u64 = 128 << 20;
const SHARE: u64 = 16;
/// Neither a base nor the notes since may take over one part in this many of what the disk has free.
const BASE_SHARE: u64 = 4;
const HEADER_BYTES: usize = 8;

/// What is added to a store's tail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// The next of the series.
    Latest(Bytes),
    /// Part of a base, which stands for all that came before its first part.
    Base {
        /// The part.
        bytes: Bytes,
        /// Whether it begins a base, in place of any that is unfinished.
        is_first: bool,
        /// Whether it completes the base.
        is_last: bool,
    },
    /// So many bytes of notes may be needed to free the disk once it is full, and room should be put by for them.
    Reserve(u64),
}

#[derive(Default)]
pub(crate) struct Tail {
    /// The newer file, and where its last durable note ends.
    open: Option<(Box<dyn File>, u64)>,
    /// The length of each older file that this process has written to, by its number.
    closed: BTreeMap<u64, u64>,
    /// The number of the last base that this process has written, and where each of its notes ends.
    base: Option<(u64, Vec<u64>)>,
    unfinished: Option<UnfinishedBase>,
    /// Whether a base, or a note since, has been given up after the last base was begun.
    lacks_base: bool,
    /// How long the reserve is known to be, and how many bytes it was last asked to take.
    reserve: u64,
    wanted_reserve: u64,
}

struct UnfinishedBase {
    file: Box<dyn File>,
    /// Where each of its notes ends.
    ends: Vec<u64>,
    /// The number that it will have.
    number: u64,
}

impl Tail {
    /// Whether the notes cannot be made up from the last base that was begun, since the disk did not take all that this needs.
    pub fn lacks_base(&self) -> bool {
        self.lacks_base
    }

    /// Adds the notes durably. A base that cannot be written is given up, so that the latest notes still have their room.
    pub fn keep(&mut self, disk: &dyn Disk, notes: Vec<Note>) -> io::Result<()> {
        let mut latest = Vec::new();
        for note in notes {
            match note {
                Note::Latest(bytes) => latest.push(bytes),
                Note::Reserve(bytes) => self.wanted_reserve = bytes,
                Note::Base { bytes, is_first, is_last } => {
                    if let Err(error) = self.extend_base(disk, &bytes, is_first, is_last) {
                        warn!(%error, "cannot keep a copy of the catalogue");
                        disk.remove(UNFINISHED_BASE).ok();
                        self.lacks_base = true;
                    }
                }
            }
        }
        if latest.is_empty() {
            return Ok(());
        }
        match self.append(disk, &latest) {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                self.draw_on_reserve(disk, end_of(&latest)).or(Err(error))?;
                self.append(disk, &latest)
            }
            outcome => outcome.inspect(|()| _ = self.fill_reserve(disk)),
        }
    }

    fn extend_base(&mut self, disk: &dyn Disk, note: &[u8], is_first: bool, is_last: bool) -> io::Result<()> {
        let mut base = match self.unfinished.take() {
            _ if is_first => {
                self.lacks_base = false;
                UnfinishedBase {
                    number: next_number(disk)?,
                    file: disk.create(UNFINISHED_BASE)?,
                    ends: Vec::new(),
                }
            }
            Some(base) => base,
            None => return Ok(()),
        };
        let end = base.ends.last().copied().unwrap_or(0);
        if end + note.len() as u64 > share_of(disk, BASE_SHARE) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        base.ends.push(write_note(&*base.file, end, note)?);
        // One sync of the whole would make the keeper seem silent.
        base.file.sync()?;
        if !is_last {
            self.unfinished = Some(base);
            return Ok(());
        }
        disk.rename(UNFINISHED_BASE, &base_name(base.number))?;
        self.closed = self.closed.split_off(&base.number);
        self.base = Some((base.number, base.ends));
        disk.sync()?;
        let mut others = numbers(disk, BASE_PREFIX)?.into_iter().filter(|&number| number != base.number);
        others.try_for_each(|number| disk.remove(&base_name(number)))
    }

    /// Appends the notes durably. If that fails, the next ones take their place.
    fn append(&mut self, disk: &dyn Disk, notes: &[Bytes]) -> io::Result<()> {
        let mut has_damaged_end = false;
        if self.open.is_none() {
            let (file, end) = open(disk)?;
            // What follows the last sound note may only have been misread, so it is not written over.
            has_damaged_end = end < file.size()? && !reserve::has_room_from(&*file, end)?;
            self.open = Some((file, end));
        }
        if self.open.as_ref().is_some_and(|(_, end)| has_damaged_end || *end >= FILE_BYTES) {
            self.close(disk)?;
            let unfinished = self.unfinished.as_ref().map(|base| base.number);
            let finished = numbers(disk, BASE_PREFIX)?.first().copied();
            let dropped = drop_oldest(disk, finished.or(unfinished))?;
            self.closed.retain(|&number, _| Some(number) > dropped);
            self.lacks_base |= unfinished.or(finished).is_some_and(|base| dropped >= Some(base));
            self.open = Some(open(disk)?);
        }
        let (file, end) = self.open.as_mut().expect("it was just opened");
        let offset = notes.iter().try_fold(*end, |offset, note| write_note(&**file, offset, note))?;
        file.sync()?;
        *end = offset;
        disk.check_place()
    }

    /// Gives the newest file a number. If it has vanished, that is left for the scrub to find.
    fn close(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let end = self.open.take().map(|(_, end)| end);
        let number = next_number(disk)?;
        match disk.rename(FILE, &old_name(number)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => self.closed.extend(end.map(|end| (number, end))),
        }
        Ok(())
    }

    /// The notes that can be read in the file that has so many newer ones. After the oldest file come the base's notes, one by one.
    pub fn read(&self, disk: &dyn Disk, age: usize) -> io::Result<Option<Vec<Bytes>>> {
        let old = numbers(disk, OLD_PREFIX)?;
        let names = Vec::from_iter(std::iter::once(FILE.to_owned()).chain(old.iter().copied().map(old_name)));
        let base = numbers(disk, BASE_PREFIX)?.first().copied();
        if let Some(name) = names.get(age) {
            // A bad sector in a file that the base stands for must not keep a reader from the base.
            let is_spare = age > 0 && Some(old[age - 1]) < base;
            return match disk.open_to_read(name).and_then(|file| notes_in(&*file)) {
                Err(error) if is_spare || error.kind() == io::ErrorKind::NotFound => Ok(Some(Vec::new())),
                notes => notes.map(Some),
            };
        }
        let Some(number) = base else { return Ok(None) };
        nth_note(&*disk.open_to_read(&base_name(number))?, age - names.len())
    }
}

fn old_name(number: u64) -> String {
    format!("{OLD_PREFIX}{number}")
}

fn base_name(number: u64) -> String {
    format!("{BASE_PREFIX}{number}")
}

/// The latest first.
fn numbers(disk: &dyn Disk, prefix: &str) -> io::Result<Vec<u64>> {
    let names = disk.list()?;
    let mut numbers = Vec::from_iter(names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()));
    numbers.sort_by_key(|&number| Reverse(number));
    Ok(numbers)
}

/// The number that the newest file will be given.
fn next_number(disk: &dyn Disk) -> io::Result<u64> {
    Ok(numbers(disk, OLD_PREFIX)?.first().map_or(0, |latest| latest + 1))
}

fn share_of(disk: &dyn Disk, share: u64) -> u64 {
    disk.free_space().map_or(u64::MAX, |free| (free.bytes / share).max(1))
}

/// Returns the highest number that it has removed. The latest files with numbers always stay, until they have as much as a long one.
fn drop_oldest(disk: &dyn Disk, base: Option<u64>) -> io::Result<Option<u64>> {
    let since_base = share_of(disk, BASE_SHARE);
    let otherwise = share_of(disk, SHARE).min(KEPT_BYTES);
    let mut kept = 0;
    let mut dropped = None;
    for number in numbers(disk, OLD_PREFIX)? {
        let name = old_name(number);
        let room = if base.is_some_and(|base| number >= base) { since_base } else { otherwise };
        if kept < room.max(FILE_BYTES) {
            kept += disk.open_to_read(&name).and_then(|file| file.size()).unwrap_or(FILE_BYTES);
        } else {
            disk.remove(&name)?;
            dropped = dropped.max(Some(number));
        }
    }
    Ok(dropped)
}

/// Returns where it ends.
fn write_note(file: &dyn File, offset: u64, note: &[u8]) -> io::Result<u64> {
    let header = [note.len() as u32, phantom_runtime::checksum(note)].map(u32::to_le_bytes);
    file.write_at(offset, header.as_flattened())?;
    file.write_at(offset + HEADER_BYTES as u64, note)?;
    Ok(offset + (HEADER_BYTES + note.len()) as u64)
}

/// The note that has so many before it, unless the file has fewer or is damaged there.
fn nth_note(file: &dyn File, index: usize) -> io::Result<Option<Vec<Bytes>>> {
    let size = file.size()?;
    let mut note = 0..0;
    for _ in 0..=index {
        let mut length = [0; 4];
        if note.end + HEADER_BYTES as u64 > size {
            return Ok(None);
        }
        file.read_at(note.end, &mut length)?;
        note = note.end..size.min(note.end + HEADER_BYTES as u64 + u64::from(u32::from_le_bytes(length)));
    }
    let notes = notes_between(file, note)?;
    Ok((!notes.is_empty()).then_some(notes))
}

fn open(disk: &dyn Disk) -> io::Result<(Box<dyn File>, u64)> {
    let file = match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(FILE)?,
        file => file?,
    };
    disk.sync()?;
    let end = end_of(&notes_in(&*file)?);
    Ok((file, end))
}

/// How many bytes of a file these notes take.
fn end_of(notes: &[Bytes]) -> u64 {
    notes.iter().map(|note| (HEADER_BYTES + note.len()) as u64).sum()
}

/// The notes before the first that is torn or damaged.
fn notes_in(file: &dyn File) -> io::Result<Vec<Bytes>> {
    notes_between(file, 0..file.size()?)
}

fn notes_between(file: &dyn File, range: Range<u64>) -> io::Result<Vec<Bytes>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let is_sound =
        |bytes: &[u8]| split_notes(bytes).map(|note| HEADER_BYTES + note.len()).sum::<usize>() == bytes.len();
    read_steadily(file, range.start, &mut bytes, is_sound)?;
    let bytes = Bytes::from(bytes);
    Ok(split_notes(&bytes).map(|note| bytes.slice_ref(note)).collect())
}

fn split_notes(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = rest.try_get_u32_le().ok()? as usize;
        let checksum = rest.try_get_u32_le().ok()?;
        let note = rest.split_off(..length).filter(|note| !note.is_empty())?;
        (phantom_runtime::checksum(note) == checksum).then_some(note)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use crate::disk::Fault;

    pub fn note(number: u8) -> Bytes {
        vec![number; FILE_BYTES as usize / 2].into()
    }

    pub fn all_notes(tail: &Tail, disk: &MemoryDisk) -> Vec<Bytes> {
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
    fn the_latest_notes_survive_a_power_loss_while_the_oldest_are_dropped() {
        let full = MemoryDisk::default();
        let mut tail = Tail::default();
        (0..66).for_each(|number| tail.append(&full, &[note(number)]).unwrap());
        for steps in 0..8 {
            let disk = full.after_power_loss(0);
            disk.set_fault(Some(Fault::StopAfter(steps)));
            Tail::default().append(&disk, &["unanswered".into()]).ok();
            let disk = disk.after_power_loss(steps);
            let mut tail = Tail::default();
            tail.append(&disk, &["last".into()]).unwrap();
            let notes = all_notes(&tail, &disk);
            let latest = notes.iter().skip_while(|&kept| *kept != note(2)).take(64).cloned();
            assert!(latest.eq((2..66).map(note)) && notes.last().unwrap() == "last", "{steps}");
            assert!(disk.used() < KEPT_BYTES + 2 * FILE_BYTES, "{steps}");
        }
    }

    #[test]
    fn no_note_is_written_over_or_passed_over_because_it_was_read_wrong() {
        let disk = MemoryDisk::default();
        Tail::default().append(&disk, &["first".into(), "second".into()]).unwrap();
        let mut tail = Tail::default();
        disk.set_fault(Some(Fault::WrongReads(0)));
        assert!(tail.read(&disk, 0).is_err() && tail.append(&disk, &["refused".into()]).is_err());
        disk.set_fault(Some(Fault::WrongCache));
        tail.append(&disk, &["last".into()]).unwrap();
        assert_eq!(all_notes(&tail, &disk), ["first", "second", "last"]);
    }

    #[test]
    fn a_torn_note_on_a_nearly_full_disk_does_not_cost_the_notes_before_it() {
        let disk = MemoryDisk::default();
        let notes = [note(0), note(1), "short".into()];
        notes.iter().for_each(|note| Tail::default().append(&disk, std::slice::from_ref(note)).unwrap());
        assert_eq!(disk.list().unwrap(), [FILE, "tail.0"], "a sound file is not set aside");
        let file = disk.open(FILE).unwrap();
        file.write_at(file.size().unwrap(), b"torn").unwrap();
        disk.set_fault(Some(Fault::NearlyFull(0)));
        let mut tail = Tail::default();
        tail.append(&disk, &["last".into()]).unwrap();
        assert!(all_notes(&tail, &disk).into_iter().eq(notes.into_iter().chain(["last".into()])));
    }

    #[test]
    fn the_latest_notes_are_kept_and_the_files_stay_bounded() {
        let disk = MemoryDisk::default();
        let mut tail = Tail::default();
        (0..80).for_each(|number| tail.append(&disk, &[note(number)]).unwrap());
        assert!(all_notes(&tail, &disk).into_iter().eq((14..80).map(note)));
        assert!(disk.used() < KEPT_BYTES + 2 * FILE_BYTES);
    }

    pub fn base(name: &str) -> Vec<Note> {
        let part = |part| Note::Base {
            bytes: format!("{name}{part}").into(),
            is_first: part == 0,
            is_last: part == 2,
        };
        (0..3).map(part).collect()
    }

    #[test]
    fn no_note_is_dropped_until_a_whole_base_stands_for_it() {
        let disk = MemoryDisk::default();
        Tail::default().keep(&disk, base("a")).unwrap();
        let mut tail = Tail::default();
        (0..80).for_each(|number| tail.append(&disk, &[note(number)]).unwrap());
        tail.keep(&disk, base("b")[..2].to_vec()).unwrap();
        (80..84).for_each(|number| tail.append(&disk, &[note(number)]).unwrap());
        let notes = all_notes(&tail, &disk);
        assert!(notes[..3] == ["a2", "a1", "a0"] && notes[3..].iter().cloned().eq((0..84).map(note)));

        tail.keep(&disk, base("c")).unwrap();
        tail.append(&disk, &[note(84)]).unwrap();
        assert_eq!(all_notes(&tail, &disk)[..3], ["c2", "c1", "c0"]);
        assert!(disk.used() < KEPT_BYTES + 2 * FILE_BYTES);
    }

    #[test]
    fn a_base_that_is_given_up_is_known_to_be_lacking_until_the_next() {
        let disk = MemoryDisk::default();
        let mut tail = Tail::default();
        disk.set_fault(Some(Fault::Full));
        tail.keep(&disk, base("a")).unwrap();
        assert!(tail.lacks_base());
        disk.set_fault(None);
        tail.keep(&disk, base("b")).unwrap();
        assert!(!tail.lacks_base());
    }

    #[test]
    fn a_base_is_known_to_be_lacking_once_a_note_since_is_dropped_for_lack_of_room() {
        let disk = MemoryDisk::default();
        let mut tail = Tail::default();
        (0..4).for_each(|number| tail.append(&disk, &[note(number)]).unwrap());
        tail.keep(&disk, base("a")).unwrap();
        disk.set_fault(Some(Fault::NearlyFull(BASE_SHARE * 3 * FILE_BYTES)));
        for number in 4..14 {
            tail.append(&disk, &[note(number)]).unwrap();
            let notes = all_notes(&tail, &disk);
            // The base stands for no part of the file that was open as it began.
            assert_eq!(tail.lacks_base(), !notes.contains(&note(2)), "{number}");
            assert!(notes.ends_with(&[note(number - 1), note(number)]), "{number}");
        }
        assert!(tail.lacks_base() && disk.used() < 5 * FILE_BYTES);
    }

    #[test]
    fn a_base_that_would_take_over_its_share_of_the_room_leaves_the_last_one_in_place() {
        let disk = MemoryDisk::default();
        let mut tail = Tail::default();
        tail.keep(&disk, base("a")).unwrap();
        disk.set_fault(Some(Fault::NearlyFull(BASE_SHARE * 2 * HEADER_BYTES as u64)));
        tail.keep(&disk, base("b")).unwrap();
        assert!(tail.lacks_base() && all_notes(&tail, &disk) == ["a2", "a1", "a0"]);
        assert_eq!(disk.list().unwrap(), [base_name(0)]);
    }

    #[test]
    fn a_power_loss_at_any_step_leaves_one_base_or_the_other() {
        for (steps, seed) in (0..20).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
            let disk = MemoryDisk::default();
            let mut tail = Tail::default();
            tail.keep(&disk, base("a")).unwrap();
            (0..3 * (seed % 2)).for_each(|number| tail.append(&disk, &[note(number as u8)]).unwrap());
            disk.set_fault(Some(Fault::StopAfter(steps)));
            tail.keep(&disk, base("b")).unwrap();
            let found = &all_notes(&Tail::default(), &disk.after_power_loss(seed))[..3];
            assert!(
                found == ["b2", "b1", "b0"] || (found == ["a2", "a1", "a0"] && disk.has_stopped()),
                "{steps}"
            );
        }
    }
}
