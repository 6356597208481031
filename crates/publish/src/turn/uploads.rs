//! Writes to a bucket that cannot take effect once their turn has been ended, however late the server gets to them.
//!
//! Each is an [`Upload`], whose id is recorded in the turn before it is completed. Whoever ends the turn aborts it.

use std::io;

use phantom_store::objects::{Object, Part, Upload};
use phantom_store::{Entry, Moves, Outage, Place, if_there};

use super::{OLD_PREFIX, Turn, random};

/// A record has the name of its object, a line feed, and the upload's id.
const RECORD_INFIX: &str = "upload-";
const LONGEST_RECORD: u64 = 4096;

/// Makes the object `name` in the turn's folder, of the part that `fill` gives. Tests know this step as `call`.
pub fn write(
    turn: &Turn,
    call: &str,
    name: &str,
    fill: impl FnOnce(&Upload) -> io::Result<Part>,
) -> io::Result<()> {
    let object = Object::at(&turn.place.show(name))?;
    let complete = |upload: Upload| {
        let record = record(turn, name, &upload.id)?;
        let part = fill(&upload)?;
        // Whoever ends the turn from now on finds the record.
        turn.check()?;
        turn.about_to(call, name);
        upload.complete(part)?;
        // This only saves the end of the turn some requests.
        let _ = turn.own.erase(&record);
        Ok(())
    };
    let by_upload = |upload: Upload| complete(upload.clone()).inspect_err(|_: &io::Error| upload.abandon());
    Upload::begin(object).and_then(by_upload)
}

/// As [`write`]. If the server refuses any of that, as one does that has no such uploads, the object is written `plainly`. That must
/// fail if the turn has gone.
pub fn write_or(
    turn: &Turn,
    call: &str,
    name: &str,
    fill: impl FnOnce(&Upload) -> io::Result<Part>,
    plainly: impl FnOnce(Object) -> io::Result<()>,
) -> io::Result<()> {
    match write(turn, call, name, fill) {
        Err(refusal) if Outage::behind(&refusal).is_none() => {
            turn.check().and_then(|()| plainly(Object::at(&turn.place.show(name))?))
        }
        outcome => outcome,
    }
}

/// Records in a `turn` the `id` of an upload to the object `name`, and returns the record's name.
pub fn record(turn: &Turn, name: &str, id: &str) -> io::Result<String> {
    let record = format!("{OLD_PREFIX}{RECORD_INFIX}{:016x}", random());
    Object::at(&turn.own.show(&record))?.create(format!("{name}\n{id}").into())?;
    Ok(record)
}

/// Aborts the upload to `place` that an `entry` of a `turn` records, if it is such a record.
pub fn abort(place: &Place, turn: &Place, entry: &Entry) -> io::Result<()> {
    let is_record = entry.name.strip_prefix(OLD_PREFIX).is_some_and(|rest| rest.starts_with(RECORD_INFIX));
    if !is_record || place.store().moves() != Moves::ByCopy || !(1..=LONGEST_RECORD).contains(&entry.len) {
        return Ok(());
    }
    let Some(record) = if_there(turn.read(entry, 0..entry.len))? else { return Ok(()) };
    let record = String::from_utf8_lossy(&record);
    let Some((name, id)) = record.split_once('\n') else { return Ok(()) };
    let upload = Upload { object: Object::at(&place.show(name))?, id: id.to_owned() };
    // A refusal means that it has ended already, or that these credentials may abort nothing.
    upload.abort().or_else(|error| if Outage::behind(&error).is_some() { Err(error) } else { Ok(()) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_may_go_between_its_listing_and_its_abort() {
        let place = Place::at("s3://memory/ended-upload");
        let turn = Turn::open(&place, phantom_store::Mode::Private).unwrap();
        let name = record(&turn, "part", "1").unwrap();
        let listed = turn.own.entries().unwrap().into_iter().find(|entry| entry.name == name).unwrap();
        turn.own.remove(&name).unwrap();
        abort(&place, &turn.own, &listed).unwrap();
    }
}
