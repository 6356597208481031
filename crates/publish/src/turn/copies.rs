//! A turn in an object store. Files appear by being copied out of the turn: in S3 as [`uploads`] that its end aborts, and elsewhere
//! over [`claims`].
//!
//! No store can make a removal depend on another object. So each part of an export has a name that no later table has. Two names
//! must recur, the marker's and a download's. Such a file is first replaced with a tombstone, which is copied out of the turn
//! like anything else and holds the turn's name. It is then removed on condition that it is still that tombstone. For servers
//! that ignore the condition, requests are also sent only within a [`LEASE`], and a successor waits for a tombstone to go.
//! A bucket that keeps versions needs no tombstone for the marker, since a removal there can name its version.
//!
//! On a server that has only plain copies, one that has read its source ends even if its turn has.
//! So whoever goes on with the same export gives the parts the same
//! names, and the late copy writes the same rows again. An empty file, the *naming*, says which names those are. It is removed
//! before any of those parts is, so no removal can be on its way to a name that is taken over.

use std::time::{Duration, Instant};
use std::{fs, io, thread};

use bytes::Bytes;
use phantom_store::objects::Upload;
use phantom_store::{Cloud, Mode, NewFile, Outage};

use super::{Fence, LEASE, MARKER, Ready, Source, TOMBSTONE, Turn, claims, object, uploads};
use crate::contents::Contents;
use crate::names::{ASIDE_SUFFIX, NAMING_PREFIX, is_download, is_table_name, version_and_turn};
use crate::{SUCCESS_FILE, traces};

/// Removing this from a turn shows whether the server honours conditions.
const PROBE: &str = "old-probe";

/// How long a removal may be on its way. Its sender has given it up after half of that.
const LONGEST_REMOVAL: Duration = Duration::from_secs(60);

/// The largest object that S3 copies.
const LARGEST_COPY: u64 = if cfg!(test) { 11 << 20 } else { 5_000_000_000 };

pub struct Copies;

impl Fence for Copies {
    fn part_suffix(&self, turn: &Turn, version: Option<&str>, contents: &Contents) -> String {
        let mut namings = contents.namings.iter().filter_map(|name| version_and_turn(name));
        let inherited = namings.find(|&(named, _)| Some(named) == version);
        format!("-{}", inherited.map_or(turn.id.as_str(), |(_, id)| id))
    }

    fn announce_names(
        &self,
        turn: &Turn,
        version: Option<&str>,
        contents: &Contents,
    ) -> io::Result<Option<String>> {
        let own = version.map(|version| format!("{NAMING_PREFIX}{version}{}", turn.part_suffix));
        for other in contents.namings.iter().filter(|&name| Some(name) != own.as_ref()) {
            self.remove(turn, other)?;
        }
        if let Some(own) = own.as_ref().filter(|own| !contents.namings.contains(own)) {
            turn.place.create_empty(own, Mode::Inherited)?;
            // Whoever ends the turn from now on finds the naming.
            turn.check()?;
        }
        Ok(own)
    }

    fn await_removals(&self, turn: &Turn, contents: &Contents) -> io::Result<bool> {
        let buried = contents.visible.iter().filter(|file| is_download(&file.name) && file.origin.is_none());
        let marker = contents.is_marker_buried.then_some(SUCCESS_FILE);
        let buried = Vec::from_iter(buried.map(|file| file.name.as_str()).chain(marker));
        if buried.is_empty() || traces::needs_claims(&turn.place) || honours_conditions(turn)? {
            return Ok(false);
        }
        let began_at = Instant::now();
        for name in buried {
            while began_at.elapsed() < LONGEST_REMOVAL && turn.place.has(name)? {
                thread::sleep(LEASE);
                turn.check()?;
            }
        }
        Ok(true)
    }

    fn lets_requests_land_late(&self) -> bool {
        true
    }

    fn prepare(&self, turn: &Turn, source: &Source, name: String, final_name: &str) -> io::Result<Ready> {
        let own = object(&turn.own, &name)?;
        let is_in_s3 = own.cloud() == Cloud::S3;
        match source {
            Source::Beside(source) => object(&turn.place, source)?.copy(own)?,
            Source::Elsewhere(other, source) => object(other, source)?.copy(own)?,
            Source::Local(path) if is_in_s3 && fs::metadata(path)?.len() > LARGEST_COPY => {
                let upload = object(&turn.place, final_name)?.upload(path)?;
                upload.upload_id().map(|id| uploads::record(turn, final_name, id)).transpose()?;
                let upload: Box<dyn NewFile> = Box::new(upload);
                return Ok(Ready::Uploading(Some(upload).into()));
            }
            Source::Local(path) => Box::new(own.upload(path)?).commit()?,
        }
        Ok(Ready::InTurn(name))
    }

    fn prepare_removals(&self, turn: &Turn, contents: &Contents) -> io::Result<()> {
        let must_bury = contents.has_marker || contents.names().iter().any(|name| is_download(name));
        if must_bury || traces::needs_claims(&turn.place) {
            object(&turn.own, TOMBSTONE)?.create(turn.name().into())?;
        }
        Ok(())
    }

    /// A copy that had no answer may yet be made. So it is repeated in this turn, where it would write the same bytes under the same
    /// name, and not left to another turn, whose table it would join as one file too many. A late claim would
    /// spoil the file, so that is left for the turn's end to stop.
    fn reveal(&self, turn: &Turn, file: &Ready, name: &str) -> io::Result<()> {
        let mut failed_at = None;
        loop {
            let outcome = try_to_reveal(turn, file, name);
            let is_outage = outcome.as_ref().is_err_and(|error| Outage::behind(error).is_some());
            let may_repeat =
                is_outage && matches!(file, Ready::InTurn(_)) && !traces::needs_claims(&turn.place);
            if !may_repeat || failed_at.get_or_insert_with(Instant::now).elapsed() >= Outage::PATIENCE {
                return outcome;
            }
            thread::sleep(Outage::PAUSE);
        }
    }

    fn remove(&self, turn: &Turn, name: &str) -> io::Result<()> {
        // Tables are what a bucket keeps versions for. While the turn is held, no version is a later publisher's.
        let is_table = is_table_name(name) && !name.ends_with(ASIDE_SUFFIX);
        if !is_table && object(&turn.place, name)?.delete_versions(|| turn.check())? {
            return Ok(());
        }
        if name == SUCCESS_FILE || is_download(name) {
            renew(turn)?;
            write_small(turn, "bury", name, TOMBSTONE, turn.name().into())?;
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

/// Whether the server spares an object that does not have the tag that a removal names.
fn honours_conditions(turn: &Turn) -> io::Result<bool> {
    turn.own.create_empty(PROBE, Mode::Inherited)?;
    match object(&turn.own, PROBE)?.delete_tagged(format!("\"{}\"", turn.id)) {
        Err(error) if Outage::behind(&error).is_some() => Err(error),
        _ => turn.own.has(PROBE),
    }
}

fn try_to_reveal(turn: &Turn, file: &Ready, name: &str) -> io::Result<()> {
    renew(turn)?;
    match file {
        Ready::InTurn(own) if own == MARKER => write_small(turn, "reveal", name, own, Bytes::new()),
        Ready::InTurn(own) if traces::needs_claims(&turn.place) => claims::reveal(turn, own, name),
        Ready::InTurn(own) if turn.spoils_uploads => {
            turn.about_to("reveal", name);
            object(&turn.own, own)?.copy(object(&turn.place, name)?)
        }
        Ready::InTurn(own) => {
            let fill = |upload: &Upload| upload.copy(object(&turn.own, own)?);
            uploads::write_or(turn, "reveal", name, fill, |to| object(&turn.own, own)?.copy(to))
        }
        Ready::Uploading(upload) => {
            turn.about_to("reveal", name);
            upload.lock().take().expect("it is revealed once").commit()
        }
    }
}

/// Makes the object `name` of a few `bytes`, which the turn's file `own` has too.
fn write_small(turn: &Turn, call: &str, name: &str, own: &str, bytes: Bytes) -> io::Result<()> {
    if traces::needs_claims(&turn.place) {
        return claims::write_small(turn, call, name, own, bytes);
    }
    let fill = |upload: &Upload| upload.put(bytes);
    uploads::write_or(turn, call, name, fill, |to| object(&turn.own, own)?.copy_small(to))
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
