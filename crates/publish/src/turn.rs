//! A publisher's turn at a folder, which the storage itself ends when another publisher takes over.
//!
//! A publisher may be killed or frozen at any step, so nobody waits for one, and no check of its own can be trusted
//! to be recent. Instead a turn is a hidden folder, and all that becomes visible is moved out of it: the table's files,
//! and last the marker. A publisher first makes its own turn, and then removes all others. One that wakes after that has
//! nothing left to move.
//!
//! On a disk a file is removed by moving it into the turn, which then fails too. S3 cannot make a removal depend on another
//! object. So there each part of an export has a name that no later table has. Two names must recur, the marker's and a
//! download's. Such a file is first replaced with a tombstone, which is copied out of the turn like anything else and holds the
//! turn's name. It is then removed on condition that it is still that tombstone. For servers that ignore the condition, requests
//! are also sent only within a [`LEASE`].

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use parking_lot::Mutex;

use super::contents::{Contents, is_download, is_hash, is_table_name};
use super::place::{Entry, Kind, Place, for_each, if_there};
use super::{SUCCESS_FILE, cannot_write};
use phantom_store::{Error, Outage, s3};

const TURN_PREFIX: &str = ".publishing-";
const ID_DIGITS: usize = 16;
/// A turn holds the new table's files, of which the marker is the last, and on a disk those of the earlier table.
const NEW_PREFIX: &str = "part-";
const MARKER: &str = "part-last";
const OLD_PREFIX: &str = "old-";
const TOMBSTONE: &str = "old-tombstone";

/// In S3 a request is sent only so long after the turn was last seen, and whoever ends a turn waits so long.
const LEASE: Duration = Duration::from_secs(1);

/// The largest object that S3 copies.
const LARGEST_COPY: u64 = 5_000_000_000;

/// How often a publisher tries, if others keep taking over.
pub const ATTEMPTS: u32 = 10;

/// How an attempt to publish has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Outcome {
    /// The folder is as it was meant to be.
    Done,
    /// Another publisher took over, or had removed a file that this one relied on. It may try again, if it is still
    /// entitled to.
    Overtaken,
}

/// How long to wait before an attempt, counted from 0, so that the publisher that took over can finish.
pub fn pause_before(attempt: u32) -> Duration {
    let longest = Duration::from_millis(50) * ((1 << attempt.min(7)) - 1);
    longest.mul_f64(0.5 + (random() % 1000) as f64 / 2000.0)
}

pub struct Turn {
    pub place: Place,
    /// Sixteen random hexadecimal digits.
    id: String,
    own: Place,
    /// When the turn was last seen in S3.
    seen_at: Mutex<Instant>,
    /// Whether files are still there that an overtaken publisher in S3 may have meant to remove. The turn is then left
    /// behind, so that the next publisher does not rely on them.
    must_stay: bool,
}

/// What a turn does to its folder. The files of an earlier table go, unless they are `kept`.
#[derive(Default)]
pub struct Change {
    /// Each new file, and the name that it gets.
    pub new: Vec<(Source, String)>,
    pub kept: BTreeSet<String>,
    /// Hidden files that are of no use afterwards.
    pub litter: Vec<String>,
    /// A download's own draft. It goes only after the marker has come, since another attempt would need it.
    pub draft: Option<String>,
}

/// Where a new file is, whole and durable.
pub enum Source {
    /// In the folder, under this name.
    Beside(String),
    /// In another folder on the same storage, under this name. It stays there.
    Elsewhere(Place, String),
    /// On this machine, to be uploaded.
    Local(PathBuf),
}

/// A new file that one quick call makes visible.
enum Ready {
    InTurn(String),
    /// It is too large to be copied, so all but the end of its upload has gone to its final name.
    Uploading(Box<Mutex<Option<s3::Writer>>>),
}

impl Turn {
    /// Makes a turn at a folder that exists. This disturbs nobody, but any publisher that starts later will end it.
    pub fn open(place: &Place, is_private: bool) -> io::Result<Self> {
        let mut attempt = 0;
        loop {
            let id = format!("{:0ID_DIGITS$x}", random());
            let name = format!("{TURN_PREFIX}{id}");
            let seen_at = Instant::now().into();
            if !place.is_s3() {
                fs::create_dir(place.reach(&name))?;
            }
            let opened = place.child(&name).and_then(|own| {
                let turn = Self { place: place.clone(), id, own, seen_at, must_stay: false };
                if !place.is_s3() {
                    // Whoever may publish in the folder must be able to end the turn.
                    turn.own.take_mode_of(place);
                }
                turn.own.create_empty(MARKER, is_private).map(|()| turn)
            });
            attempt += 1;
            match opened {
                Err(error) if error.kind() == ErrorKind::NotFound && attempt < ATTEMPTS => {}
                opened => return opened,
            }
        }
    }

    /// Ends all other turns, surveys the folder, and makes the change that `decide` returns, if any. `version` is that
    /// of an export.
    pub fn take(
        mut self,
        version: Option<&str>,
        decide: impl FnOnce(&Self, &Contents) -> Result<Option<Change>, Error>,
    ) -> Result<Outcome, Error> {
        let path = self.place.path.clone();
        let failure = |error| cannot_write(&path, error);
        let outcome = (|| {
            crate::refuse_logged_table(&self.place)?;
            self.end_others().map_err(failure)?;
            let contents = Contents::of(&self.place, version).map_err(failure)?;
            match decide(&self, &contents)? {
                Some(change) => self.apply(&contents, change).map_err(failure),
                None if contents.is_marker_buried => {
                    self.reveal(&Ready::InTurn(MARKER.to_owned()), SUCCESS_FILE).map_err(failure)
                }
                None => Ok(()),
            }
        })();
        match outcome {
            Err(_) if self.own.has(MARKER).is_ok_and(|is_held| !is_held) => {
                self.withdraw_lone_marker();
                Ok(Outcome::Overtaken)
            }
            outcome => outcome.map(|()| Outcome::Done),
        }
    }

    /// The name that this turn gives to one shard of an export.
    pub fn name_part(&self, version: &str, shard: u32) -> String {
        let suffix = if self.place.is_s3() { format!("-{}", self.id) } else { String::new() };
        format!("part-{version}-{shard:05}{suffix}.parquet")
    }

    fn end_others(&mut self) -> io::Result<()> {
        let mut others = self.place.entries()?;
        others.retain(|entry| {
            entry.kind == Kind::Folder && is_turn(&entry.name) && !entry.name.ends_with(&self.id)
        });
        if others.is_empty() {
            return Ok(());
        }
        self.check()?;
        self.must_stay = self.place.is_s3();
        others.iter().try_for_each(|other| end(&self.place, &other.name))?;
        if self.place.is_s3() {
            thread::sleep(LEASE);
        }
        Ok(())
    }

    fn apply(&mut self, contents: &Contents, change: Change) -> io::Result<()> {
        let numbered = Vec::from_iter(change.new.iter().enumerate());
        let ready = for_each(&self.place, &numbered, |&(number, (source, name))| {
            Ok((self.prepare(number, source, name)?, name))
        })?;
        if self.place.is_s3()
            && (contents.has_marker || contents.names().iter().any(|name| is_download(name)))
        {
            self.own.object(TOMBSTONE)?.create(format!("{TURN_PREFIX}{}", self.id).into())?;
        }
        // Whoever ends the turn from now on finds all that is in it.
        self.check()?;

        let table = BTreeSet::from_iter(change.kept.iter().chain(change.new.iter().map(|(_, name)| name)));
        let mut earlier = contents.names();
        earlier.retain(|name| !table.contains(name));
        // One file takes the place of another at a stroke, so the marker is true throughout.
        let is_atomic = table.len() == 1 && earlier.is_empty() && contents.visible.len() == 1;
        if contents.has_marker && !is_atomic {
            self.remove(SUCCESS_FILE)?;
            // The syncs keep these steps in order through a power cut.
            self.place.sync()?;
        }
        for_each(&self.place, &ready, |(file, name)| self.reveal(file, name))?;
        for_each(&self.place, &earlier, |name| self.remove(name))?;
        self.place.sync()?;
        for_each(&self.place, &change.litter, |name| self.remove(name))?;

        // A request that an overtaken publisher had already sent may have been served late.
        let mut found = self.place.entries()?;
        found.retain(|entry| is_table_name(&entry.name));
        if !table.is_empty() && !found.iter().map(|entry| &entry.name).eq(table.iter().copied()) {
            self.own.remove(MARKER)?;
            return Err(io::Error::other("its files changed meanwhile"));
        }
        match table.is_empty() {
            true => self.check()?,
            false => self.reveal(&Ready::InTurn(MARKER.to_owned()), SUCCESS_FILE)?,
        }
        self.must_stay = false;
        if !self.place.is_s3() {
            // The last sync covers these too, or a power cut could bring them back.
            change.draft.iter().try_for_each(|draft| self.place.remove(draft))?;
            self.close();
        }
        self.place.sync()
    }

    /// Gives the turn a file of its own, and leaves the source for a successor.
    fn prepare(&self, number: usize, source: &Source, final_name: &str) -> io::Result<Ready> {
        let name = format!("{NEW_PREFIX}{number}");
        self.place.about_to("prepare", final_name);
        match source {
            Source::Beside(source) if self.place.is_s3() => {
                self.place.object(source)?.copy(self.own.object(&name)?)?;
            }
            Source::Beside(source) => {
                let from = self.place.reach(source);
                let to = self.own.reach(&name);
                // Not every file system has hard links.
                fs::hard_link(&from, &to).or_else(|_| fs::rename(&from, &to))?;
            }
            Source::Elsewhere(other, source) if other.is_s3() => {
                other.object(source)?.copy(self.own.object(&name)?)?;
            }
            Source::Elsewhere(other, source) => {
                if fs::hard_link(other.reach(source), self.own.reach(&name)).is_err() {
                    let mut original = other.open_file(source)?;
                    let mut copy = self.own.create_file(&name, true)?;
                    io::copy(&mut original, &mut copy)?;
                    // Not every file system has modes either.
                    let _ = copy.set_permissions(original.metadata()?.permissions());
                    copy.sync_all()?;
                }
            }
            Source::Local(path) if fs::metadata(path)?.len() > LARGEST_COPY => {
                return Ok(Ready::Uploading(Box::new(
                    Some(self.place.object(final_name)?.upload(path)?).into(),
                )));
            }
            Source::Local(path) => self.own.object(&name)?.upload(path)?.finish()?,
        }
        Ok(Ready::InTurn(name))
    }

    /// A copy that had no answer may yet be made. So it is repeated in this turn, where it would write the same bytes under the same
    /// name, and not left to another turn, whose table it would join as one file too many.
    fn reveal(&self, file: &Ready, name: &str) -> io::Result<()> {
        let mut failed_at = None;
        loop {
            let outcome = self.try_to_reveal(file, name);
            let is_outage = outcome.as_ref().is_err_and(|error| Outage::behind(error).is_some());
            let may_repeat = is_outage && matches!(file, Ready::InTurn(_));
            if !may_repeat || failed_at.get_or_insert_with(Instant::now).elapsed() >= Outage::PATIENCE {
                return outcome;
            }
            thread::sleep(Outage::PAUSE);
        }
    }

    fn try_to_reveal(&self, file: &Ready, name: &str) -> io::Result<()> {
        self.renew()?;
        self.place.about_to("reveal", name);
        match file {
            Ready::InTurn(own) if self.place.is_s3() => self.own.object(own)?.copy(self.place.object(name)?),
            Ready::InTurn(own) => fs::rename(self.own.reach(own), self.place.reach(name)),
            Ready::Uploading(writer) => writer.lock().take().expect("it is revealed once").finish(),
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if self.place.is_s3() && (name == SUCCESS_FILE || is_download(name)) {
            self.renew()?;
            self.place.about_to("bury", name);
            self.own.object(TOMBSTONE)?.copy(self.place.object(name)?)?;
            if let Some(tag) = self.place.object(name)?.tag()? {
                // The turn is still held, so the tag is not that of a later file.
                self.check()?;
                self.place.about_to("remove", name);
                return self.place.object(name)?.delete_tagged(&tag);
            }
        }
        self.renew()?;
        self.place.about_to("remove", name);
        if self.place.is_s3() {
            return self.place.remove(name);
        }
        match fs::rename(self.place.reach(name), self.own.reach(&format!("{OLD_PREFIX}{name}"))) {
            // Either the file has gone, or the turn has.
            Err(error) if error.kind() == ErrorKind::NotFound => self.check(),
            outcome => outcome,
        }
    }

    /// Removes the turn. Whatever is left behind is hidden, and the next publisher removes it.
    fn close(&self) {
        let _ = end(&self.place, &format!("{TURN_PREFIX}{}", self.id));
    }

    /// Fails if another publisher has taken over.
    fn check(&self) -> io::Result<()> {
        let asked_at = Instant::now();
        if !self.own.has(MARKER)? {
            return Err(io::Error::other("another download or export has taken over"));
        }
        *self.seen_at.lock() = asked_at;
        Ok(())
    }

    /// In S3, checks again unless the last check is within the lease. An answer that comes later than that may have waited for a
    /// frozen process. If several do, it is the storage that is slow.
    fn renew(&self) -> io::Result<()> {
        for _ in 0..3 {
            if !self.place.is_s3() || self.seen_at.lock().elapsed() < LEASE / 2 {
                break;
            }
            self.check()?;
        }
        Ok(())
    }

    /// On a server that ignores conditions, a removal that came late may have hit a later download, whose marker must then go.
    fn withdraw_lone_marker(&self) {
        let names = self.place.entries().unwrap_or_default().into_iter().map(|entry| entry.name);
        let names = Vec::from_iter(names.filter(|name| name == SUCCESS_FILE || is_table_name(name)));
        let is_ours =
            || Contents::of(&self.place, None).is_ok_and(|it| it.has_marker && it.visible.is_empty());
        if self.place.is_s3() && names == [SUCCESS_FILE] && is_ours() {
            let _ = self.place.remove(SUCCESS_FILE);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if !self.must_stay || self.own.has(MARKER).is_ok_and(|is_held| !is_held) {
            self.close();
        }
    }
}

pub(super) fn is_turn(name: &str) -> bool {
    name.strip_prefix(TURN_PREFIX).is_some_and(is_hash)
}

/// Whether a file is what a publisher left that stopped halfway through removing it.
pub(super) fn is_tombstone(place: &Place, entry: &Entry) -> io::Result<bool> {
    let could_be =
        place.is_s3() && entry.kind == Kind::File && entry.len == (TURN_PREFIX.len() + ID_DIGITS) as u64;
    Ok(could_be && str::from_utf8(&place.read(entry, 0..entry.len)?).is_ok_and(is_turn))
}

/// Removes the turn called `name`, beginning with its marker. Its publisher may still be moving files in.
fn end(place: &Place, name: &str) -> io::Result<()> {
    let Some(turn) = if_there(place.child(name))? else { return Ok(()) };
    let is_of_a_turn = |name: &str| {
        name.starts_with(OLD_PREFIX)
            || name.strip_prefix(NEW_PREFIX).is_some_and(|it| it.parse::<u64>().is_ok())
    };
    let mut attempt = 0;
    loop {
        turn.remove(MARKER)?;
        let mut files = turn.entries()?;
        files.retain(|entry| is_of_a_turn(&entry.name));
        for_each(&turn, &files, |entry| turn.remove(&entry.name))?;
        if place.is_s3() {
            return Ok(());
        }
        attempt += 1;
        match if_there(fs::remove_dir(place.reach(name))) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && attempt < ATTEMPTS => {
                thread::sleep(pause_before(attempt - 1) / 10);
            }
            outcome => return outcome.map(drop),
        }
    }
}

fn random() -> u64 {
    RandomState::new().hash_one((SystemTime::now(), std::process::id()))
}
