//! Says which files should not be on a node's disk once all data has been removed.

use std::io;

use phantom_storage::{Disk, MemoryDisk};

const SLOT_BYTES: usize = 4096;
const RESERVE: &str = "tail.reserve";
const RESERVE_BYTES: u64 = 256 << 10;

/// The files for which nothing accounts, on the disk of a node that has been started so often.
///
/// No tail grows long here, so one is given a number only by a restart that finds damage at its end, by a scrub that finds rot, or when a reserve takes its place. A base is named after
/// the next such number. Values are set aside only if neither of their slots is sound.
pub fn garbage(disk: &MemoryDisk, starts: usize, may_have_rotted: bool) -> io::Result<Vec<String>> {
    let names = disk.list()?;
    let is_there = |number: &usize| names.contains(&format!("tail.{number}"));
    let was_reserve = |name: &&String| {
        name.starts_with("tail")
            && *name != RESERVE
            && disk.open_to_read(name).and_then(|file| file.size()).is_ok_and(|size| size >= RESERVE_BYTES)
    };
    let is_rotten = |name: &&String| {
        name.strip_prefix("tail.").is_some_and(|number| number.parse::<u64>().is_ok())
            && contents(disk, name).is_ok_and(|bytes| !are_sound_notes(&bytes))
    };
    let set_aside =
        names.iter().filter(|name| was_reserve(name) || (may_have_rotted && is_rotten(name))).count();
    let tails = (0..starts.saturating_sub(1) + set_aside).take_while(is_there).count();
    let mut own = Vec::from(["values", "tail", "tail.base", RESERVE].map(String::from));
    own.extend((0..tails).map(|number| format!("tail.{number}")));
    own.extend((0..=tails).map(|number| format!("tail.base.{number}")));
    for name in names.iter().filter(|name| name.starts_with("values.damaged.")) {
        own.extend((!has_sound_slot(disk, name)?).then(|| name.clone()));
    }
    Ok(names.into_iter().filter(|name| !own.contains(name)).collect())
}

fn contents(disk: &MemoryDisk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_to_read(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    Ok(bytes)
}

/// Each note follows its length and its checksum.
fn are_sound_notes(mut bytes: &[u8]) -> bool {
    while let ([length, checksum, ..], _) = bytes.as_chunks() {
        match bytes[8..].split_at_checked(u32::from_le_bytes(*length) as usize) {
            Some((note, rest)) if phantom_runtime::checksum(note).to_le_bytes() == *checksum => bytes = rest,
            _ => return false,
        }
    }
    bytes.is_empty()
}

fn has_sound_slot(disk: &MemoryDisk, name: &str) -> io::Result<bool> {
    let bytes = contents(disk, name)?;
    let (slots, _) = bytes.as_chunks::<SLOT_BYTES>();
    Ok(slots.iter().any(|slot| slot[..4] == phantom_runtime::checksum(&slot[4..]).to_le_bytes()))
}
