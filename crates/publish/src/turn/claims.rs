//! How a file leaves a turn in Google's and Azure's stores. Neither can copy into an upload, but both can make a copy depend on what
//! it replaces.
//!
//! So a name is first *claimed* with a few bytes, and the file is then copied over that claim, on condition that it is still there.
//! Whoever ends the turn replaces or removes the claim, after which the copy fails, however late it is served.
//!
//! No condition can stop a write to a name that is free, since the name may be free again by then. Such writes are the claims and the
//! marker. At Google each is an [upload](super::uploads) that the turn's end aborts. In Azure each is a copy out of the turn, which
//! cannot begin once the turn has gone, and which the server is told to give up after some seconds. Whoever ends a turn that
//! has such a copy under way waits for that long.

use std::collections::BTreeSet;
use std::{io, thread};

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_store::objects::{LONGEST_AZURE_REQUEST, Object, Upload, of_completion};
use phantom_store::{Cloud, Entry, Mode, Outage, Place};

use super::{LEASE, OLD_PREFIX, TOMBSTONE, Turn, object, random, uploads};
use crate::traces::needs_claims;

/// While a copy to a name that may be free is under way, its turn has an empty file whose name has this in it.
const RECORD_INFIX: &str = "copy-";
/// How the hidden objects of a [trial](prove) are named.
const TRIAL_PREFIX: &str = ".phantom-trial-";

/// Gives the turn's file `own` its `name` in the folder.
pub fn reveal(turn: &Turn, own: &str, name: &str) -> io::Result<()> {
    write_small(turn, "claim", name, TOMBSTONE, turn.name().into())?;
    let tag = object(&turn.place, name)?.tag()?;
    // The turn is still held, so the tag is not that of a later file.
    turn.check()?;
    turn.about_to("reveal", name);
    match tag {
        Some(tag) if object(&turn.own, own)?.copy_over(object(&turn.place, name)?, tag.clone())? => Ok(()),
        _ => turn.start_afresh("its files changed meanwhile"),
    }
}

/// Makes the object `name` of a few `bytes`, which the turn's file `own` has too. Tests know this step as `call`.
pub fn write_small(turn: &Turn, call: &str, name: &str, own: &str, bytes: Bytes) -> io::Result<()> {
    if turn.place.cloud() == Some(Cloud::Google) {
        return uploads::write(turn, call, name, |upload| upload.put(bytes)).map_err(of_completion);
    }
    let record = format!("{OLD_PREFIX}{RECORD_INFIX}{:016x}", random());
    turn.own.create_empty(&record, Mode::Inherited)?;
    // Whoever ends the turn from now on finds the record.
    let outcome = turn.check().and_then(|()| {
        turn.about_to(call, name);
        object(&turn.own, own)?.copy_small(object(&turn.place, name)?)
    });
    if !outcome.as_ref().is_err_and(|error| Outage::behind(error).is_some()) {
        // This only spares the end of the turn its wait.
        let _ = turn.own.erase(&record);
    }
    outcome
}

/// Whether a file of a turn says that a copy out of it is under way.
pub fn is_record(entry: &Entry) -> bool {
    entry.name.strip_prefix(OLD_PREFIX).is_some_and(|rest| rest.starts_with(RECORD_INFIX))
}

/// Waits for the copies that these `records` tell of. All other files of their `turn` must have gone.
pub fn outwait(turn: &Place, records: &[Entry]) -> io::Result<()> {
    if !records.is_empty() {
        thread::sleep(if cfg!(test) { LEASE } else { LONGEST_AZURE_REQUEST });
    }
    turn.for_each(records, |record| turn.erase(&record.name)).map(drop)
}

/// Fails if `place` needs claims, and its server does not do all that they rely on. Each process tries a bucket once.
pub fn prove(place: &Place) -> io::Result<()> {
    static PROVEN: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    let bucket = String::from_iter(place.show("").split_inclusive('/').take(3));
    // No one bucket lies above all of them.
    if !needs_claims(place) || Cloud::just_below(&place.path).is_some() || PROVEN.lock().contains(&bucket) {
        return Ok(());
    }
    let names = ["source", "target"].map(|role| format!("{TRIAL_PREFIX}{:016x}-{role}", random()));
    let outcome = find_flaw(place, &names);
    names.iter().for_each(|name| _ = place.remove(name));
    let flaw = match outcome {
        Ok(None) => {
            PROVEN.lock().insert(bucket);
            return Ok(());
        }
        Ok(Some(flaw)) => flaw.to_owned(),
        Err(error) if Outage::behind(&error).is_some() => return Err(error),
        Err(error) => error.to_string(),
    };
    Err(phantom_store::refusal(format!(
        "`_SUCCESS` could not be kept true, since a trial of the server's conditional writes failed: {flaw}"
    )))
}

/// What the server does wrong with two objects that have these names.
fn find_flaw(place: &Place, [source, target]: &[String; 2]) -> io::Result<Option<&'static str>> {
    let at = |name| object(place, name);
    let write = |name, text: &'static str| {
        at(name)?.create(text.into())?;
        at(name)?.tag()?.ok_or_else(|| io::Error::other("it gives an object no tag"))
    };
    let holds = |text: &str| {
        let len = text.len() as u64;
        Ok::<_, io::Error>(place.store().peek(&place.show(target), len, 0..len)? == text)
    };
    // Only what becomes of the object counts, and not how the server words its refusal.
    let attempt = |outcome: io::Result<()>| match outcome {
        Err(error) if Outage::behind(&error).is_some() => Err(error),
        _ => Ok(()),
    };

    write(source, "new")?;
    let stale = write(target, "old")?;
    let present = write(target, "old")?;
    if at(source)?.copy_over(at(target)?, stale.clone())? || !holds("old")? {
        return Ok(Some("it ignores the condition of a copy"));
    }
    attempt(at(target)?.delete_tagged(stale))?;
    if !place.has(target)? {
        return Ok(Some("it ignores the condition of a removal"));
    }
    if !at(source)?.copy_over(at(target)?, present.clone())? || !holds("new")? {
        return Ok(Some("it does not copy objects"));
    }
    place.remove(target)?;
    attempt(at(source)?.copy_over(at(target)?, present).map(drop))?;
    if place.has(target)? {
        return Ok(Some("it ignores the condition of a copy to a name that is free"));
    }
    if place.cloud() == Some(Cloud::Google) {
        attempt(complete_aborted(at(target)?)?)?;
    }
    Ok(place.has(target)?.then_some("it completes an upload that has been aborted"))
}

/// How the completion of an aborted upload to `target` ends.
fn complete_aborted(target: Object) -> io::Result<io::Result<()>> {
    let upload = Upload::begin(target)?;
    let part = upload.put("late".into()).inspect_err(|_| upload.clone().abandon())?;
    upload.clone().abort()?;
    Ok(upload.complete(part))
}
