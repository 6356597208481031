//! Finds out whether a server's copies can be trusted, before a turn in an object store touches the earlier table.
//!
//! Only each copy's footer is read back, since an export's bytes must not all pass through one machine. But some servers spoil only
//! large objects, so the largest file is a [`Sample`], whose copies are read back whole.

use std::{fs, io};

use phantom_store::objects::Upload;
use phantom_store::{Entry, Outage, Place, if_there};

use super::{Change, MARKER, NEW_PREFIX, OLD_PREFIX, Source, Turn, object, uploads};
use crate::Origin;
use crate::traces::needs_claims;

/// A smaller file is mostly its footer, or is copied as that is.
const SMALLEST_SAMPLE: u64 = 64 << 10;
const READ_AT_ONCE: u64 = 4 << 20;

/// The largest of a table's new files.
pub struct Sample {
    /// What the turn calls its copy. It has none of a file that is too large to be copied.
    in_turn: Option<String>,
    pub final_name: String,
    hash: blake3::Hash,
}

impl Sample {
    /// That of a `change` that a `turn` has prepared, unless all its files are small.
    pub fn of(turn: &Turn, change: &Change) -> io::Result<Option<Self>> {
        let number = |entry: &Entry| entry.name.strip_prefix(NEW_PREFIX)?.parse::<usize>().ok();
        let copies = turn.own.entries()?.into_iter().filter(|entry| number(entry).is_some());
        let largest = copies.max_by_key(|entry| entry.len);
        if largest.as_ref().is_some_and(|entry| entry.len < SMALLEST_SAMPLE) {
            return Ok(None);
        }
        let (source, final_name) = &change.new[largest.as_ref().and_then(number).unwrap_or(0)];
        let hash = match source {
            Source::Beside(name) => hash_of(&turn.place, name)?,
            Source::Elsewhere(place, name) => hash_of(place, name)?,
            Source::Local(path) => blake3::Hasher::new().update_reader(fs::File::open(path)?)?.finalize(),
        };
        Ok(Some(Self { in_turn: largest.map(|entry| entry.name), final_name: final_name.clone(), hash }))
    }

    /// Whether the object `name` has other bytes than this file.
    pub fn differs_from(&self, place: &Place, name: &str) -> io::Result<bool> {
        Ok(hash_of(place, name)? != self.hash)
    }

    /// Copies the file within its `turn` as it would be copied out of that, and says whether this has changed it.
    pub fn is_spoilt_by_copying(&self, turn: &Turn) -> io::Result<bool> {
        let Some(original) = &self.in_turn else { return Ok(false) };
        let copy = format!("{OLD_PREFIX}trial-sample");
        if needs_claims(&turn.place) || turn.spoils_uploads || !copy_as_upload(turn, original, &copy)? {
            object(&turn.own, original)?.copy(object(&turn.own, &copy)?)?;
        }
        self.differs_from(&turn.own, &copy)
    }
}

fn hash_of(place: &Place, name: &str) -> io::Result<blake3::Hash> {
    let entry =
        place.entries()?.into_iter().find(|entry| entry.name == name).ok_or(io::ErrorKind::NotFound)?;
    let mut hasher = blake3::Hasher::new();
    for start in (0..entry.len).step_by(READ_AT_ONCE as usize) {
        hasher.update(&place.read(&entry, start..entry.len.min(start + READ_AT_ONCE))?);
    }
    Ok(hasher.finalize())
}

/// Whether any of the new table's files in a `turn` has lost its footer on the way there.
pub fn has_spoilt_prepared(turn: &Turn) -> io::Result<bool> {
    let mut files = turn.own.entries()?;
    files.retain(|entry| entry.name.starts_with(NEW_PREFIX) && entry.name != MARKER);
    Ok(turn.own.for_each(&files, |entry| Origin::of(&turn.own, entry))?.contains(&None))
}

/// Whether an object that is copied as part of an upload comes out with other bytes, as in some servers' encrypted buckets.
pub fn spoils_uploads(turn: &Turn) -> io::Result<bool> {
    let [original, copy] = ["original", "copy"].map(|name| format!("{OLD_PREFIX}trial-{name}"));
    let bytes = turn.name();
    object(&turn.own, &original)?.create(bytes.clone().into())?;
    if !copy_as_upload(turn, &original, &copy)? {
        return Ok(false);
    }
    let Some(entry) = turn.own.entries()?.into_iter().find(|entry| entry.name == copy) else {
        return Ok(false);
    };
    Ok(if_there(turn.own.read(&entry, 0..entry.len))?.is_some_and(|copied| copied != bytes))
}

/// Copies one of a turn's files as the only part of an upload, unless the server refuses that. Each file then falls back to a plain
/// copy by itself.
fn copy_as_upload(turn: &Turn, original: &str, copy: &str) -> io::Result<bool> {
    let make_copy = |upload: Upload| {
        uploads::record(turn, &format!("{}/{copy}", turn.name()), &upload.id)?;
        let part = upload.copy(object(&turn.own, original)?)?;
        upload.complete(part)
    };
    let made = Upload::begin(object(&turn.own, copy)?)
        .and_then(|upload| make_copy(upload.clone()).inspect_err(|_: &io::Error| upload.abandon()));
    match made {
        Err(error) if Outage::behind(&error).is_some() => Err(error),
        made => Ok(made.is_ok()),
    }
}
