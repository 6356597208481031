//! Recognises what a turn has left in a folder of an object store.

use std::io;

use phantom_store::{Cloud, Entry, Kind, Moves, Place};

use crate::names::{ID_DIGITS, TURN_PREFIX, is_turn};

/// Whether the turn called `name` is gone, though it is listed. Some servers of S3 go on listing a prefix that holds nothing.
pub(super) fn has_ended(place: &Place, name: &str) -> io::Result<bool> {
    Ok(place.store().moves() == Moves::ByCopy && place.child(name)?.entries()?.is_empty())
}

/// Whether a file is what a publisher left that stopped halfway through removing it.
pub fn is_tombstone(place: &Place, entry: &Entry) -> io::Result<bool> {
    let could_be = place.store().moves() == Moves::ByCopy
        && entry.kind == Kind::File
        && entry.len == (TURN_PREFIX.len() + ID_DIGITS) as u64;
    Ok(could_be && str::from_utf8(&place.read(entry, 0..entry.len)?).is_ok_and(is_turn))
}

/// Whether files in `place` appear by way of claims.
pub fn needs_claims(place: &Place) -> bool {
    matches!(place.cloud(), Some(Cloud::Google | Cloud::Azure))
}

/// Whether a file with a table's name is a claim, or what Azure leaves of a copy that it has not finished.
pub fn is_claim(place: &Place, entry: &Entry) -> io::Result<bool> {
    let is_unfilled = place.cloud() == Some(Cloud::Azure) && entry.len == 0;
    Ok(needs_claims(place) && (is_unfilled || is_tombstone(place, entry)?))
}
