//! Keeps a command that still awaits its job from filling a folder that a later batch has left empty.
//!
//! An empty folder cannot say who emptied it. So such a command leaves word beside it, in the hidden folder `.awaited-NAME`, and a
//! later one whose job has failed answers there. Each note is an empty file that is named after its job.

use std::io;

use phantom_store::{Error, Mode, Outage, Place};

use crate::output::beside;
use crate::{Origin, cannot_write};

const PREFIX: &str = ".awaited-";
const WAITING: &str = "waiting";
const FAILED: &str = "failed";

struct Note {
    name: String,
    table: Origin,
    has_failed: bool,
}

/// Leaves word that this `table` may come to a `folder` much later.
pub fn begin(folder: &str, table: Origin) -> Result<(), Error> {
    at(folder, |place| place.create().and_then(|()| write(&held(place)?, table, WAITING)))
}

/// Takes that word back. If the table `has_come`, it turns earlier ones away itself.
pub fn end(folder: &str, table: Origin, has_come: bool) -> Result<(), Error> {
    at(folder, |path| {
        let place = held(path)?;
        let notes = read(&place)?;
        let has_ended =
            |note: &Note| note.table.job == table.job || (has_come && table.is_later_than(&note.table));
        let waiting = || notes.iter().filter(|note| !note.has_failed && !has_ended(note));
        for note in &notes {
            let is_needed = match note.has_failed {
                true => waiting().any(|other| note.table.is_later_than(&other.table)),
                false => !has_ended(note),
            };
            if !is_needed {
                place.remove(&note.name)?;
            }
        }
        path.store().remove_folder(&path.path)
    })
}

/// Tells whoever awaits an earlier table for a `folder` that there is to be none.
pub(crate) fn report_failure(folder: &str, table: Origin) -> Result<(), Error> {
    at(folder, |place| {
        let place = held(place)?;
        let is_awaited =
            read(&place)?.iter().any(|note| !note.has_failed && table.is_later_than(&note.table));
        if is_awaited { write(&place, table, FAILED) } else { Ok(()) }
    })
}

/// Fails if a later batch than this `table`'s has said so.
pub(crate) fn refuse_overtaken(folder: &str, table: Origin) -> Result<(), Error> {
    let notes = at(folder, |place| read(&held(place)?))?;
    if notes.iter().any(|note| note.has_failed && note.table.is_later_than(&table)) {
        let reason = "a later batch's job of this name has failed, and an earlier table would pass for its result; \
                      choose another folder";
        return Err(Error::at(folder, reason));
    }
    Ok(())
}

/// Works on the notes of a `folder`. There usually are none, and a user may have no rights beside it.
fn at<T: Default>(folder: &str, work: impl Fn(&Place) -> io::Result<T>) -> Result<T, Error> {
    let place = Place::at(&beside(folder.trim_end_matches('/'), PREFIX));
    Outage::wait_out(|| match work(&place) {
        Err(error) if Outage::behind(&error).is_some() => Err(cannot_write(&place.path, error)),
        outcome => Ok(outcome.unwrap_or_default()),
    })
}

/// The same `place`, unless it is a link.
fn held(place: &Place) -> io::Result<Place> {
    let (parent, name) = place.path.rsplit_once('/').expect("it lies beside a folder");
    Place::at(parent).child(name)
}

fn write(place: &Place, table: Origin, state: &str) -> io::Result<()> {
    table.job.map_or(Ok(()), |(id, at)| place.create_empty(&format!("{id}-{at}-{state}"), Mode::Private))
}

fn read(place: &Place) -> io::Result<Vec<Note>> {
    let parse = |name: String| {
        let [id, at, state @ (WAITING | FAILED)] = Vec::from_iter(name.split('-'))[..] else { return None };
        let mut table = Origin::of_next_job();
        table.job = Some((id.parse().ok()?, at.parse().ok()?));
        Some(Note { has_failed: state == FAILED, table, name })
    };
    Ok(place.entries()?.into_iter().filter_map(|entry| parse(entry.name)).collect())
}
