//! A publisher's turn at a folder, which the storage itself ends when another publisher takes over.
//!
//! A publisher may be killed or frozen at any step, so nobody waits for one, and no check of its own can be trusted
//! to be recent. Instead a turn is a hidden folder, and all that becomes visible is moved out of it: the table's files,
//! and last the marker. A publisher first makes its own turn, and then removes all others. One that wakes after that has
//! nothing left to move.
//!
//! A table must not appear inside another either. Each publisher has made its turn before it looks around, so of two such at least
//! one sees the other. The inner one ends the turns above it, and the outer one is refused by a turn below it.
//!
//! The steps are the same everywhere. `renames` takes them on a disk, and `copies` in an object store.

mod claims;
mod copies;
mod renames;
mod trial;
mod uploads;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use phantom_store::objects::Object;
use phantom_store::{Error, Kind, Mode, Moves, NewFile, Place, at_once, if_there};
use serde::{Deserialize, Serialize};

pub use self::claims::prove;
use self::trial::Sample;
use crate::contents::Contents;
use crate::names::{ID_DIGITS, TURN_PREFIX, is_table_name, is_turn};
use crate::surroundings::{folders_above, names_starting, refuse_table_at};
use crate::traces::{self, has_ended};
use crate::{Origin, SUCCESS_FILE, cannot_write};

/// A turn holds the new table's files, of which the marker is the last, and on a disk those of the earlier table.
const NEW_PREFIX: &str = "part-";
const MARKER: &str = "part-last";
const OLD_PREFIX: &str = "old-";

/// In an object store a request is sent only so long after the turn was last seen, and whoever ends a turn waits so long.
const LEASE: Duration = Duration::from_secs(1);

/// How often a publisher tries, if others keep taking over.
pub const ATTEMPTS: u32 = 10;

const TOMBSTONE: &str = "old-tombstone";

const SPOILT: &str = "the server has damaged a copy";

/// How an attempt to publish has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// Names a turn that has been left open, so that it can be taken up again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TurnId(String);

pub struct Turn {
    pub place: Place,
    /// Sixteen random hexadecimal digits.
    id: String,
    own: Place,
    /// What ends the name of each part that it publishes.
    part_suffix: String,
    fence: &'static dyn Fence,
    /// When the turn was last seen to be there.
    seen_at: Mutex<Option<Instant>>,
    /// Whether files are still there that an overtaken publisher in an object store may have meant to remove. The turn is then left
    /// behind, so that the next publisher does not rely on them.
    must_stay: bool,
    /// Whether its server has been seen to spoil a copy that is part of an upload, so that files are copied plainly.
    spoils_uploads: bool,
    /// Whether dropping it has nothing left to do.
    is_closed: bool,
}

/// What a turn does to its folder. The files of an earlier table go, unless they are `kept`.
#[derive(Default)]
pub struct Change {
    /// Each new file, and the name that it gets.
    pub new: Vec<(Source, String)>,
    pub kept: BTreeSet<String>,
    /// Hidden files that are of no use afterwards.
    pub litter: Vec<String>,
    /// The version of the export whose parts are new.
    pub version: Option<String>,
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
    Uploading(Mutex<Option<Box<dyn NewFile>>>),
}

/// The steps that change what readers see, taken so that they fail once the turn has been ended.
trait Fence: Sync {
    /// What the turn adds to the name of each part, if it is to publish this `version` among these `contents`.
    fn part_suffix(&self, turn: &Turn, version: Option<&str>, contents: &Contents) -> String;

    /// Leaves word of the names that the parts of this `version` get, and takes back that of any others. Returns the file that says so.
    fn announce_names(
        &self,
        turn: &Turn,
        version: Option<&str>,
        contents: &Contents,
    ) -> io::Result<Option<String>>;

    /// Waits for any removal among these `contents` that an overtaken publisher may have sent, and that could hit a later file.
    /// Returns whether there was one.
    fn await_removals(&self, turn: &Turn, contents: &Contents) -> io::Result<bool>;

    /// Whether a step that was begun before the turn was ended may take effect afterwards.
    fn lets_requests_land_late(&self) -> bool;

    /// Gives the turn a file of its own with this `name`, and leaves the source for a successor.
    fn prepare(&self, turn: &Turn, source: &Source, name: String, final_name: &str) -> io::Result<Ready>;

    /// Puts into the turn whatever it needs to remove these `contents`.
    fn prepare_removals(&self, turn: &Turn, contents: &Contents) -> io::Result<()>;

    fn reveal(&self, turn: &Turn, file: &Ready, name: &str) -> io::Result<()>;

    fn remove(&self, turn: &Turn, name: &str) -> io::Result<()>;
}

impl Turn {
    /// Makes a turn at a folder that exists. This disturbs nobody, but any publisher that starts later will end it.
    pub fn open(place: &Place, mode: Mode) -> io::Result<Self> {
        prove(place)?;
        let mut attempt = 0;
        loop {
            let id = format!("{:0ID_DIGITS$x}", random());
            let asked_at = Instant::now();
            // Whoever may publish in the folder must be able to end the turn.
            place.store().create_folder(&place.reach(&format!("{TURN_PREFIX}{id}")), Mode::Shared)?;
            let opened = Self::at(place, id, Some(asked_at))
                .and_then(|turn| turn.own.create_empty(MARKER, mode).map(|()| turn));
            attempt += 1;
            match opened {
                Err(error) if error.kind() == ErrorKind::NotFound && attempt < ATTEMPTS => {}
                opened => return opened,
            }
        }
    }

    /// Leaves the turn in its folder.
    pub fn leave_open(mut self) -> TurnId {
        self.is_closed = true;
        TurnId(self.id.clone())
    }

    /// Takes up a turn that was left open, unless another publisher has ended it.
    pub fn resume(place: &Place, TurnId(id): TurnId) -> io::Result<Option<Self>> {
        let Some(turn) = if_there(Self::at(place, id, None))? else { return Ok(None) };
        Ok(turn.own.has(MARKER)?.then_some(turn))
    }

    fn at(place: &Place, id: String, seen_at: Option<Instant>) -> io::Result<Self> {
        let own = place.child(&format!("{TURN_PREFIX}{id}"))?;
        let fence: &dyn Fence = match place.store().moves() {
            Moves::ByRename => &renames::Renames,
            Moves::ByCopy => &copies::Copies,
        };
        Ok(Self {
            place: place.clone(),
            id,
            own,
            part_suffix: String::new(),
            fence,
            seen_at: seen_at.into(),
            must_stay: false,
            spoils_uploads: false,
            is_closed: false,
        })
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
            let mut contents = Contents::of(&self.place, version).map_err(failure)?;
            if self.fence.await_removals(&self, &contents).map_err(failure)? {
                contents = Contents::of(&self.place, version).map_err(failure)?;
            }
            self.part_suffix = self.fence.part_suffix(&self, version, &contents);
            match decide(&self, &contents)? {
                Some(change) => {
                    if !change.new.is_empty() {
                        self.end_turns_above()?;
                    }
                    self.apply(&contents, change).map_err(failure)
                }
                None if contents.is_marker_buried => self.reveal_marker().map_err(failure),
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
        format!("part-{version}-{shard:05}{}.parquet", self.part_suffix)
    }

    /// Whether a removal that an overtaken publisher has sent may yet take a file that is there.
    pub fn may_lose_files(&self) -> bool {
        self.must_stay
    }

    /// Fails if the folder lies in a table, and sees to it that none appears around it unawares.
    fn end_turns_above(&self) -> Result<(), Error> {
        let clear = |above: &Place| {
            let mut turns = names_starting(above, TURN_PREFIX)?;
            turns.retain(|name| is_turn(name));
            refuse_table_at(above, !turns.is_empty())?;
            if turns.is_empty() {
                return Ok(());
            }
            let ended = self.check().and_then(|()| turns.iter().try_for_each(|name| end(above, name)));
            ended.map_err(|error| cannot_write(&above.path, error))?;
            self.outwait_leases();
            refuse_table_at(above, true)
        };
        at_once(self.place.store().calls_at_once(), &folders_above(&self.place), clear).map(drop)
    }

    fn end_others(&mut self) -> io::Result<()> {
        let mut others = self.place.entries()?;
        others.retain(|entry| {
            entry.kind == Kind::Folder && is_turn(&entry.name) && !entry.name.ends_with(&self.id)
        });
        if self.place.for_each(&others, |other| has_ended(&self.place, &other.name))?.iter().all(|&it| it) {
            return Ok(());
        }
        self.check()?;
        self.must_stay = self.fence.lets_requests_land_late();
        others.iter().try_for_each(|other| end(&self.place, &other.name))?;
        self.outwait_leases();
        Ok(())
    }

    fn outwait_leases(&self) {
        if self.fence.lets_requests_land_late() {
            thread::sleep(LEASE);
        }
    }

    fn apply(&mut self, contents: &Contents, change: Change) -> io::Result<()> {
        let numbered = Vec::from_iter(change.new.iter().enumerate());
        let ready = self.place.for_each(&numbered, |&(number, (source, name))| {
            self.about_to("prepare", name);
            Ok((self.fence.prepare(self, source, format!("{NEW_PREFIX}{number}"), name)?, name))
        })?;
        let makes_copies = self.place.store().moves() == Moves::ByCopy && !ready.is_empty();
        let sample = if makes_copies { self.try_out_copies(&change)? } else { None };
        self.fence.prepare_removals(self, contents)?;
        // Whoever ends the turn from now on finds all that is in it.
        self.check()?;
        let naming = self.fence.announce_names(self, change.version.as_deref(), contents)?;

        let table = BTreeSet::from_iter(change.kept.iter().chain(change.new.iter().map(|(_, name)| name)));
        let mut earlier = contents.names();
        earlier.retain(|name| !table.contains(name));
        // One file takes the place of another at a stroke, so the marker is true throughout, unless a claim comes between them.
        let is_atomic = table.len() == 1
            && earlier.is_empty()
            && contents.visible.len() == 1
            && (ready.is_empty() || !traces::needs_claims(&self.place));
        if contents.has_marker && !is_atomic {
            self.fence.remove(self, SUCCESS_FILE)?;
            // The syncs keep these steps in order through a power cut.
            self.sync()?;
        }
        self.place.for_each(&ready, |(file, name)| self.fence.reveal(self, file, name))?;
        if makes_copies {
            self.refuse_spoilt(&change, sample.as_ref())?;
        }
        // A removal that has had no answer may yet be made, so the next publisher must not keep these names.
        let had_to_stay = self.must_stay;
        self.must_stay |= self.fence.lets_requests_land_late();
        self.place.for_each(&earlier, |name| self.fence.remove(self, name))?;
        self.must_stay = had_to_stay;
        self.sync()?;
        self.place.for_each(&change.litter, |name| self.fence.remove(self, name))?;

        // A request that an overtaken publisher had already sent may have been served late.
        let mut found = self.place.entries()?;
        found.retain(|entry| is_table_name(&entry.name));
        if !table.is_empty() && !found.iter().map(|entry| &entry.name).eq(table.iter().copied()) {
            return self.start_afresh("its files changed meanwhile");
        }
        match table.is_empty() {
            true => self.check()?,
            false => self.reveal_marker()?,
        }
        self.must_stay = false;
        // The last sync covers these too, or a power cut could bring them back.
        change.draft.iter().try_for_each(|draft| self.place.remove(draft))?;
        self.close();
        naming.iter().try_for_each(|naming| self.place.erase(naming))?;
        self.sync()
    }

    /// Chooses a way of copying that leaves the prepared files of a `change` whole, or ends the turn.
    fn try_out_copies(&mut self, change: &Change) -> io::Result<Option<Sample>> {
        if trial::has_spoilt_prepared(self)? {
            self.start_afresh(SPOILT)?;
        }
        let copies_by_upload = !traces::needs_claims(&self.place);
        self.spoils_uploads = copies_by_upload && trial::spoils_uploads(self)?;
        let Some(sample) = Sample::of(self, change)? else { return Ok(None) };
        while sample.is_spoilt_by_copying(self)? {
            if !copies_by_upload || self.spoils_uploads {
                self.start_afresh(SPOILT)?;
            }
            self.spoils_uploads = true;
        }
        Ok(Some(sample))
    }

    /// Ends the turn if a file that a `change` has had a server copy is seen to have changed on the way, and removes that file.
    fn refuse_spoilt(&self, change: &Change, sample: Option<&Sample>) -> io::Result<()> {
        let names = BTreeSet::from_iter(change.new.iter().map(|(_, name)| name));
        let mut copies = self.place.entries()?;
        copies.retain(|entry| names.contains(&entry.name));
        let spoilt = self.place.for_each(&copies, |entry| {
            let is_spoilt = match sample.filter(|sample| sample.final_name == entry.name) {
                Some(sample) => sample.differs_from(&self.place, &entry.name)?,
                None => if_there(Origin::of(&self.place, entry))?.flatten().is_none(),
            };
            if is_spoilt { self.fence.remove(self, &entry.name).map(|()| true) } else { Ok(false) }
        })?;
        if spoilt.contains(&true) {
            return self.start_afresh(SPOILT);
        }
        Ok(())
    }

    /// Fails as an overtaken turn does, so that its publisher takes another.
    fn start_afresh(&self, reason: &str) -> io::Result<()> {
        self.own.remove(MARKER)?;
        Err(io::Error::other(reason))
    }

    fn reveal_marker(&self) -> io::Result<()> {
        self.fence.reveal(self, &Ready::InTurn(MARKER.to_owned()), SUCCESS_FILE)
    }

    fn sync(&self) -> io::Result<()> {
        self.about_to("sync", "");
        self.place.sync()
    }

    /// Marks a point at which tests freeze a publisher.
    fn about_to(&self, _call: &str, _name: &str) {
        #[cfg(test)]
        crate::tests::before(&self.place, format!("{_call} {_name}").trim_end());
    }

    fn name(&self) -> String {
        format!("{TURN_PREFIX}{}", self.id)
    }

    /// Removes the turn. Whatever is left behind is hidden, and the next publisher removes it.
    fn close(&mut self) {
        if !std::mem::replace(&mut self.is_closed, true) {
            let _ = end(&self.place, &self.name());
        }
    }

    /// Fails if another publisher has taken over.
    fn check(&self) -> io::Result<()> {
        let asked_at = Instant::now();
        if !self.own.has(MARKER)? {
            return Err(io::Error::other("another download or export has taken over"));
        }
        *self.seen_at.lock() = Some(asked_at);
        Ok(())
    }

    /// On a server that ignores conditions, a removal that came late may have hit a later download, whose marker must then go.
    fn withdraw_lone_marker(&self) {
        let names = self.place.entries().unwrap_or_default().into_iter().map(|entry| entry.name);
        let names = Vec::from_iter(names.filter(|name| name == SUCCESS_FILE || is_table_name(name)));
        let is_ours =
            || Contents::of(&self.place, None).is_ok_and(|it| it.has_marker && it.visible.is_empty());
        if self.fence.lets_requests_land_late() && names == [SUCCESS_FILE] && is_ours() {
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

/// Removes the turn called `name`, beginning with its marker. Its publisher may still be moving files in.
fn end(place: &Place, name: &str) -> io::Result<()> {
    let Some(turn) = if_there(place.child(name))? else { return Ok(()) };
    let is_of_a_turn = |name: &str| {
        name.starts_with(OLD_PREFIX)
            || name.strip_prefix(NEW_PREFIX).is_some_and(|it| it.parse::<u64>().is_ok())
    };
    let mut attempt = 0;
    loop {
        turn.erase(MARKER)?;
        let mut files = turn.entries()?;
        files.retain(|entry| is_of_a_turn(&entry.name));
        let copies = Vec::from_iter(files.extract_if(.., |entry| claims::is_record(entry)));
        turn.for_each(&files, |entry| {
            uploads::abort(place, &turn, entry).and_then(|()| turn.erase(&entry.name))
        })?;
        claims::outwait(&turn, &copies)?;
        attempt += 1;
        match if_there(place.store().remove_folder(&place.reach(name))) {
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

fn object(place: &Place, name: &str) -> io::Result<Object> {
    Object::at(&place.show(name))
}
