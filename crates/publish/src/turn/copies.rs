//! A turn in S3. Files appear by being copied out of the turn, which fails once it has gone.
//!
//! S3 cannot make a removal depend on another object. So each part of an export has a name that no later table has. Two names
//! must recur, the marker's and a download's. Such a file is first replaced with a tombstone, which is copied out of the turn
//! like anything else and holds the turn's name. It is then removed on condition that it is still that tombstone. For servers
//! that ignore the condition, requests are also sent only within a [`LEASE`].

use std::time::Instant;
use std::{fs, io, thread};

use phantom_store::s3::Object;
use phantom_store::{EntryKind, FolderEntry, Moves, NewFile, Outage, Place};

use super::{Fence, ID_DIGITS, LEASE, MARKER, Ready, Source, TURN_PREFIX, Turn, is_turn};
use crate::SUCCESS_FILE;
use crate::contents::{Contents, is_download};

const TOMBSTONE: &str = "old-tombstone";

/// The largest object that S3 copies.
const LARGEST_COPY: u64 = 5_000_000_000;

pub struct Copies;

impl Fence for Copies {
    fn part_suffix(&self, turn: &Turn) -> String {
        format!("-{}", turn.id)
    }

    fn lets_requests_land_late(&self) -> bool {
        true
    }

    fn prepare(&self, turn: &Turn, source: &Source, name: String, final_name: &str) -> io::Result<Ready> {
        let own = object(&turn.own, &name)?;
        match source {
            Source::Beside(source) => object(&turn.place, source)?.copy(own)?,
            Source::Elsewhere(other, source) => object(other, source)?.copy(own)?,
            Source::Local(path) if fs::metadata(path)?.len() > LARGEST_COPY => {
                let upload: Box<dyn NewFile> = Box::new(object(&turn.place, final_name)?.upload(path)?);
                return Ok(Ready::Uploading(Some(upload).into()));
            }
            Source::Local(path) => Box::new(own.upload(path)?).commit()?,
        }
        Ok(Ready::InTurn(name))
    }

    fn prepare_removals(&self, turn: &Turn, contents: &Contents) -> io::Result<()> {
        if contents.has_marker || contents.names().iter().any(|name| is_download(name)) {
            object(&turn.own, TOMBSTONE)?.create(turn.name().into())?;
        }
        Ok(())
    }

    /// A copy that had no answer may yet be made. So it is repeated in this turn, where it would write the same bytes under the same
    /// name, and not left to another turn, whose table it would join as one file too many.
    fn reveal(&self, turn: &Turn, file: &Ready, name: &str) -> io::Result<()> {
        let mut failed_at = None;
        loop {
            let outcome = try_to_reveal(turn, file, name);
            let is_outage = outcome.as_ref().is_err_and(|error| Outage::behind(error).is_some());
            let may_repeat = is_outage && matches!(file, Ready::InTurn(_));
            if !may_repeat || failed_at.get_or_insert_with(Instant::now).elapsed() >= Outage::PATIENCE {
                return outcome;
            }
            thread::sleep(Outage::PAUSE);
        }
    }

    fn remove(&self, turn: &Turn, name: &str) -> io::Result<()> {
        if name == SUCCESS_FILE || is_download(name) {
            renew(turn)?;
            turn.about_to("bury", name);
            object(&turn.own, TOMBSTONE)?.copy_small(object(&turn.place, name)?)?;
            if let Some(tag) = object(&turn.place, name)?.tag()? {
                // The turn is still held, so the tag is not that of a later file.
                turn.check()?;
                turn.about_to("remove", name);
                return object(&turn.place, name)?.delete_tagged(tag);
            }
        }
        renew(turn)?;
        turn.about_to("remove", name);
        turn.place.remove(name)
    }
}

fn try_to_reveal(turn: &Turn, file: &Ready, name: &str) -> io::Result<()> {
    renew(turn)?;
    turn.about_to("reveal", name);
    match file {
        Ready::InTurn(own) if own == MARKER => object(&turn.own, own)?.copy_small(object(&turn.place, name)?),
        Ready::InTurn(own) => object(&turn.own, own)?.copy(object(&turn.place, name)?),
        Ready::Uploading(upload) => upload.lock().take().expect("it is revealed once").commit(),
    }
}

/// Checks the turn again unless the last check is within the lease. An answer that comes later than that may have waited for a
/// frozen process. If several do, it is the storage that is slow.
fn renew(turn: &Turn) -> io::Result<()> {
    for _ in 0..3 {
        if turn.seen_at.lock().is_some_and(|at| at.elapsed() < LEASE / 2) {
            break;
        }
        turn.check()?;
    }
    Ok(())
}

/// Whether a file is what a publisher left that stopped halfway through removing it.
pub fn is_tombstone(place: &Place, entry: &FolderEntry) -> io::Result<bool> {
    let could_be = place.store().moves() == Moves::ByCopy
        && entry.kind == EntryKind::File
        && entry.len == (TURN_PREFIX.len() + ID_DIGITS) as u64;
    Ok(could_be && str::from_utf8(&place.read(entry, 0..entry.len)?).is_ok_and(is_turn))
}

fn object(place: &Place, name: &str) -> io::Result<Object> {
    Object::at(&place.show(name))
}
