//! Looks for rot in the last base that this process has written, and in the files of notes since.
//!
//! Nothing else need be sound, because every leader sends its keepers a base.

use std::io;

use super::{FILE, Tail, base_name, end_of, notes_between, old_name};
use crate::disk::Disk;
use crate::extent::{is_damage, is_out_of_reach};

/// What a look at one piece of a tail has shown.
#[derive(Debug, PartialEq)]
pub(crate) enum Scrubbed {
    /// So many bytes are as they were written.
    Sound(u64),
    /// The tail is of no use until it has another base. This is said once for each.
    Spoilt,
    /// There is no such piece.
    End,
}

impl Tail {
    /// Reads one piece, of a few megabytes. They are numbered from zero.
    pub fn scrub(&mut self, disk: &dyn Disk, piece: usize) -> io::Result<Scrubbed> {
        let Some((base, ends)) = &self.base else { return Ok(Scrubbed::End) };
        let starts = std::iter::once(&0).chain(ends);
        let of_base = starts.zip(ends).map(|(&start, &end)| (base_name(*base), start..end));
        let older = self.closed.range(base..).map(|(&number, &end)| (old_name(number), 0..end));
        let newest = self.open.iter().map(|(_, end)| (FILE.to_owned(), 0..*end));
        let Some((name, range)) = of_base.chain(older).chain(newest).nth(piece) else {
            return Ok(Scrubbed::End);
        };
        let bytes = range.end - range.start;
        let notes = disk.open_to_read(&name).and_then(|file| {
            file.drop_cached();
            notes_between(&*file, range)
        });
        match notes {
            Ok(notes) if end_of(&notes) == bytes => return Ok(Scrubbed::Sound(bytes)),
            Err(error) if !is_damage(&error) && !is_out_of_reach(&error) => return Err(error),
            _ => {}
        }
        self.base = None;
        // No note can be read behind damage. If the newest file is not set aside now, the next append looks at it again.
        self.open = None;
        if name == FILE {
            let _ = self.close(disk);
        }
        self.closed.clear();
        Ok(Scrubbed::Spoilt)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{all_notes, base, note};
    use super::*;
    use crate::MemoryDisk;

    fn is_spoilt(tail: &mut Tail, disk: &MemoryDisk) -> bool {
        let mut pieces = (0..).map(|piece| tail.scrub(disk, piece).unwrap());
        pieces.find(|piece| !matches!(piece, Scrubbed::Sound(_))) == Some(Scrubbed::Spoilt)
    }

    #[test]
    fn a_file_that_is_needed_and_rots_or_vanishes_is_reported_once_and_hides_no_later_note() {
        for name in [FILE, "tail.0", "tail.base.0"] {
            for vanishes in [false, true] {
                let disk = MemoryDisk::default();
                let mut tail = Tail::default();
                tail.keep(&disk, base("a")).unwrap();
                (0..3).for_each(|number| tail.append(&disk, &[note(number)]).unwrap());
                assert!(!is_spoilt(&mut tail, &disk));
                match vanishes {
                    true => disk.remove(name).unwrap(),
                    false => disk.open(name).unwrap().write_at(19, b"?").unwrap(),
                }
                assert!(is_spoilt(&mut tail, &disk) && !is_spoilt(&mut tail, &disk), "{name}");

                tail.keep(&disk, base("b")).unwrap();
                tail.append(&disk, &["last".into()]).unwrap();
                let notes = all_notes(&Tail::default(), &disk);
                assert!(notes[..3] == ["b2", "b1", "b0"] && notes.last().unwrap() == "last", "{name}");
                assert!(!is_spoilt(&mut tail, &disk), "{name}");
            }
        }
    }
}
