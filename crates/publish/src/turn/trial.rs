//! Finds out whether a server's copies can be trusted, before a turn in S3 touches the earlier table.

use std::io;

use phantom_store::objects::{Object, Upload};
use phantom_store::{Outage, if_there};

use super::{MARKER, NEW_PREFIX, OLD_PREFIX, Turn, uploads};
use crate::Origin;

/// Whether any of the new table's files in a `turn` has lost its footer on the way there.
pub fn has_spoilt_prepared(turn: &Turn) -> io::Result<bool> {
    let mut files = turn.own.entries()?;
    files.retain(|entry| entry.name.starts_with(NEW_PREFIX) && entry.name != MARKER);
    Ok(turn.own.for_each(&files, |entry| Origin::of(&turn.own, entry))?.contains(&None))
}

/// Whether an object that is copied as part of an upload comes out with other bytes, as in some servers' encrypted buckets.
pub fn spoils_uploads(turn: &Turn) -> io::Result<bool> {
    let [original, copy] = ["original", "copy"].map(|name| format!("{OLD_PREFIX}trial-{name}"));
    let object = |name: &str| Object::at(&turn.own.show(name));
    let bytes = turn.name();
    object(&original)?.create(bytes.clone().into())?;
    let make_copy = |upload: Upload| {
        uploads::record(turn, &format!("{}/{copy}", turn.name()), &upload.id)?;
        let part = upload.copy(object(&original)?)?;
        upload.complete(part)
    };
    let made = Upload::begin(object(&copy)?)
        .and_then(|upload| make_copy(upload.clone()).inspect_err(|_: &io::Error| upload.abandon()));
    match made {
        Err(error) if Outage::behind(&error).is_some() => return Err(error),
        // Each file then falls back to a plain copy by itself.
        Err(_) => return Ok(false),
        Ok(()) => {}
    }
    let Some(entry) = turn.own.entries()?.into_iter().find(|entry| entry.name == copy) else {
        return Ok(false);
    };
    Ok(if_there(turn.own.read(&entry, 0..entry.len))?.is_some_and(|copied| copied != bytes))
}
