//! A table that many nodes write into one folder, on a shared disk or in an object store, with a file for each shard.
//!
//! Nodes only [stage](Folder::stage) files, under hidden names that readers skip. Once all are there, the leader
//! [publishes](Folder::begin_publishing) them. So an earlier table stays whole until its successor is, and a node that wakes
//! from a long pause can add nothing that a reader would see.
//!
//! Every name carries the table's *version*, a hash of its jobs and of all that decides its rows. A file of that version is therefore
//! right whoever wrote it and whenever, and the folder itself records how far an interrupted export has come.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};

use crate::awaited::{Notes, State};
use crate::publisher::UNASKED;
pub use crate::{ATTEMPTS, Outcome, TurnId, contested, pause_before};
use crate::{
    Change, Contents, Origin, OwnFile, Publisher, STAGED_PREFIX, Shape, Source, Turn, cannot_write,
    version_and_shard,
};
use phantom_store::{Error, Mode, NewFile, Place, if_there};

/// Where a table goes, and which table it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Folder {
    /// An absolute path or a prefix in an object store, with no slash at its end.
    pub path: String,
    /// How many of the path's last names lie in an export root. No link is followed at these, nor ever at the last.
    pub depth_in_root: usize,
    /// Sixteen hexadecimal digits.
    pub version: String,
    /// How many files the table has. With none, publishing only takes the earlier table away.
    pub shards: u32,
    /// Which table it is, and what it may replace.
    pub publisher: Publisher,
}

impl Folder {
    /// The folder that the export was asked to write to.
    pub fn destination(&self) -> &str {
        self.path.rsplit_once('/').filter(|_| !self.is_joined()).map_or(&self.path, |(parent, _)| parent)
    }

    /// Fails if the folder holds a table that this one may not replace or take away. It makes and changes nothing.
    ///
    /// If its export `may_have_a_result`, it also fails at any later batch's table. That batch may have left that result's folder empty on purpose.
    pub fn check(&self, may_have_a_result: bool) -> Result<(), Error> {
        let failure = |error| cannot_write(&self.path, error);
        if self.shards > 0 {
            self.with_notes(Notes::refuse_overtaken)?;
        }
        let Some(place) = if_there(self.open()).map_err(failure)? else { return Ok(()) };
        let contents = Contents::of(&place, Some(&self.version)).map_err(failure)?;
        match self.shards {
            0 if may_have_a_result && let Err(later) = self.publisher.refuse_later(&place, &contents) => {
                Err(later)
            }
            0 => self.publisher.foresee(&place, &contents),
            _ => self.admit(&place, &contents).map(drop),
        }
        // No flag would help in a lake's table, so that is the better reason.
        .or_else(|refusal| crate::refuse_logged_table(&place).and(Err(refusal)))
    }

    /// Makes the destination of the export that has this table. It is private unless it exists. This fails if the table
    /// would lie inside another.
    pub fn create_destination(&self) -> Result<(), Error> {
        crate::refuse_logged_table(&Place::at(self.destination()))?;
        crate::surroundings::refuse_tables_above(&Place::at(&self.path))?;
        let parent = self.create_parent().map_err(|error| cannot_write(&self.path, error))?;
        if self.is_joined() { Ok(()) } else { crate::refuse_partitions(&parent) }
    }

    /// Leaves word that the table may come much later, so that a later batch's failure is noted.
    pub fn announce(&self) -> Result<(), Error> {
        self.leave_note(State::Waiting)
    }

    /// No note is needed where no table may be written.
    fn leave_note(&self, state: State) -> Result<(), Error> {
        if self.is_joined() {
            return Ok(());
        }
        match self.create_destination() {
            Ok(()) => self.with_notes(|notes, table| notes.leave(table, state, Mode::Inherited)),
            Err(error) if error.outage().is_some() => Err(error),
            Err(_) => Ok(()),
        }
    }

    /// A joined table has no notes, since no failure empties its folder.
    fn with_notes(&self, work: impl FnOnce(&Notes, Origin) -> Result<(), Error>) -> Result<(), Error> {
        match self.open_parent() {
            Ok(parent) if !self.is_joined() => work(&Notes::new(parent, self.name()), self.publisher.table),
            _ => Ok(()),
        }
    }

    /// Fails unless this table may take the place of the `contents`, and returns the version that is to be there.
    ///
    /// A job that is run again gives the same table in another version, whose files have other names. A lake's table may have adopted
    /// the first ones, so they stay unless the user has said otherwise.
    fn admit(&self, place: &Place, contents: &Contents) -> Result<Self, Error> {
        self.publisher.admit(place, contents)?;
        let first = contents.visible.first().filter(|_| !self.publisher.replace);
        let Some((file, (version, _))) = first.and_then(|file| Some((file, file.part()?))) else {
            return Ok(self.clone());
        };
        let found = Self { version: version.to_owned(), ..self.clone() };
        match version == self.version || found.has_all_parts(contents) {
            true => Ok(found),
            false if contents.has_marker => Err(Error::at(place.show(&file.name), UNASKED)),
            false => Ok(self.clone()),
        }
    }

    /// Makes the folder, and returns the shards that have yet to be staged. It fails if the folder holds a table that
    /// this one may not replace, and changes no file.
    pub fn prepare(&self) -> Result<Vec<u32>, Error> {
        if self.shards == 0 {
            return Ok(Vec::new());
        }
        let survey = || {
            let mode = if self.is_joined() { Mode::Private } else { Mode::Inherited };
            let place = self.open_parent()?.create_child(self.name(), mode)?;
            crate::turn::prove(&place)?;
            Ok((Contents::of(&place, Some(&self.version))?, place))
        };
        let (contents, place) = survey().map_err(|error| cannot_write(&self.path, error))?;
        let sources = self.admit(&place, &contents)?.sources(&contents);
        Ok((0..self.shards).filter(|shard| !sources.contains_key(shard)).collect())
    }

    /// Begins one shard's file. No two writers may give the same `writer` number for a shard.
    pub fn stage(&self, shard: u32, writer: u64) -> io::Result<Box<dyn NewFile>> {
        let name = format!("{STAGED_PREFIX}{}-{shard:05}", self.version);
        let place = self.open().map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => io::Error::other("the folder is not there; every node must share it"),
            _ => error,
        })?;
        place.create_file(&name, &format!(".{writer}"))
    }

    /// Takes a turn at the folder, unless it is already as it should be. This changes nothing that readers see.
    ///
    /// The caller must prove that it still leads after this, and before it [finishes](Self::finish_publishing). Any later leader
    /// then finds the turn, and ends it.
    pub fn begin_publishing(&self) -> Result<Option<TurnId>, Error> {
        if self.shards == 0 && self.will_be_empty().map_err(|error| cannot_write(&self.path, error))? {
            self.leave_note(State::Lacking)?;
        }
        let begin = || {
            let place = match self.open() {
                Err(error) if error.kind() == io::ErrorKind::NotFound && self.shards == 0 => return Ok(None),
                place => place?,
            };
            let contents = Contents::of(&place, Some(&self.version))?;
            let hidden = [&contents.staged, &contents.drafts, &contents.namings];
            let is_settled = hidden.iter().all(|names| names.is_empty()) && !contents.has_turns;
            if is_settled && self.is_in_place(&contents) {
                return Ok(None);
            }
            Ok(Some(Turn::open(&place, Mode::Inherited)?.leave_open()))
        };
        let turn = begin().map_err(|error| cannot_write(&self.path, error))?;
        if turn.is_none() {
            self.end_notes()?;
        }
        Ok(turn)
    }

    fn will_be_empty(&self) -> io::Result<bool> {
        let Some(place) = if_there(self.open())? else { return Ok(true) };
        Ok(matches!(self.publisher.withdraws(&place, &Contents::of(&place, None)?), Ok(true)))
    }

    fn end_notes(&self) -> Result<(), Error> {
        self.with_notes(|notes, table| notes.end(table, self.shards > 0))
    }

    /// Puts the staged files in the place of the earlier table. After an interruption it may simply be begun again.
    ///
    /// A file that is missing is an error only once the export `has_staged_twice`. Before that, a download may have removed
    /// one that was in place when the folder was [prepared](Folder::prepare).
    pub fn finish_publishing(&self, turn: TurnId, has_staged_twice: bool) -> Result<Outcome, Error> {
        let Some(turn) = self.resume(turn)? else { return Ok(Outcome::Overtaken) };
        let mut lacks_a_file = false;
        let outcome = turn.take(Some(&self.version), |turn, contents| {
            let litter = contents.staged.iter().chain(&contents.drafts).cloned().collect();
            let mut change = Change { litter, ..Change::default() };
            if self.shards == 0 {
                return Ok(self.publisher.withdraws(&turn.place, contents)?.then_some(change));
            }
            let table = self.admit(&turn.place, contents)?;
            self.with_notes(Notes::refuse_overtaken)?;
            // Whoever was overtaken removes the marker before any file, so a marked table needs no new names unasked.
            let may_lose_files = turn.may_lose_files() && (self.publisher.replace || !contents.has_marker);
            if table.has_all_parts(contents) && !may_lose_files {
                // A lake's table may have adopted the files under these names.
                return Ok(Some(Change { kept: contents.names().into_iter().collect(), ..change }));
            }
            change.version = Some(table.version.clone());
            let sources = table.sources(contents);
            for shard in 0..self.shards {
                let missing = || {
                    lacks_a_file = true;
                    let reason = format!(
                        "the file that a node wrote for shard {shard} is not there; every node must share the folder"
                    );
                    Error::at(&self.path, reason)
                };
                let source = *sources.get(&shard).ok_or_else(missing)?;
                let name = turn.name_part(&table.version, shard);
                match source == name {
                    true => _ = change.kept.insert(name),
                    false => change.new.push((Source::Beside(source.to_owned()), name)),
                }
            }
            Ok(Some(change))
        });
        if matches!(outcome, Ok(Outcome::Done)) {
            self.end_notes()?;
        }
        if lacks_a_file && !has_staged_twice { Ok(Outcome::Overtaken) } else { outcome }
    }

    /// Gives up a turn that will not be finished.
    pub fn abandon_publishing(&self, turn: TurnId) -> Result<(), Error> {
        self.resume(turn).map(drop)
    }

    fn resume(&self, turn: TurnId) -> Result<Option<Turn>, Error> {
        self.open()
            .and_then(|place| Turn::resume(&place, turn))
            .map_err(|error| cannot_write(&self.path, error))
    }

    /// Removes what an export that failed has staged, as far as it can.
    pub fn discard(&self) -> Result<(), Error> {
        let Ok(place) = self.open() else { return Ok(()) };
        let mut staged = place.entries().map_err(|error| cannot_write(&self.path, error))?;
        staged.retain(|entry| entry.name.starts_with(&format!("{STAGED_PREFIX}{}-", self.version)));
        let _ = place.for_each(&staged, |entry| place.erase(&entry.name));
        self.with_notes(|notes, table| notes.end(table, false))
    }

    fn is_in_place(&self, contents: &Contents) -> bool {
        self.has_all_parts(contents) && contents.has_marker == (self.shards > 0)
    }

    fn has_all_parts(&self, contents: &Contents) -> bool {
        let mut shards = Vec::from_iter(contents.visible.iter().map(|file| self.shard_in(file)));
        shards.sort();
        shards.into_iter().eq((0..self.shards).map(Some)) && (self.shards == 0 || contents.obstacle.is_none())
    }

    /// The name of a whole file for each shard that has one. A visible file is preferred to a staged one.
    fn sources<'a>(&self, contents: &'a Contents) -> BTreeMap<u32, &'a str> {
        let staged = contents.staged.iter().filter_map(|name| {
            Some((self.own_shard(version_and_shard(name.strip_prefix(STAGED_PREFIX)?))?, name.as_str()))
        });
        let visible =
            contents.visible.iter().filter_map(|file| Some((self.shard_in(file)?, file.name.as_str())));
        let mut sources = BTreeMap::from_iter(staged);
        sources.extend(visible);
        sources
    }

    /// Which shard of this table a file holds, if it holds one and is whole.
    fn shard_in(&self, file: &OwnFile) -> Option<u32> {
        self.own_shard(file.part()).filter(|_| file.origin.is_some())
    }

    fn own_shard(&self, named: Option<(&str, u32)>) -> Option<u32> {
        named
            .filter(|&(version, shard)| version == self.version && shard < self.shards)
            .map(|(_, shard)| shard)
    }

    /// Whether the table joins results, and lies in the export's destination itself and not in a folder of its job's name.
    fn is_joined(&self) -> bool {
        self.publisher.table.shape == Shape::Joined
    }

    fn name(&self) -> &str {
        self.path.rsplit('/').next().unwrap_or_default()
    }

    fn open(&self) -> io::Result<Place> {
        self.open_parent()?.child(self.name())
    }

    fn open_parent(&self) -> io::Result<Place> {
        let (root, names) = self.way_to_parent();
        names.into_iter().try_fold(root, |place, name| place.child(name))
    }

    fn create_parent(&self) -> io::Result<Place> {
        let (root, names) = self.way_to_parent();
        root.create()?;
        names.into_iter().try_fold(root, |place, name| place.create_child(name, Mode::Private))
    }

    /// The last folder on the path that may be reached through links, and the names that lead from it to this one's parent.
    fn way_to_parent(&self) -> (Place, Vec<&str>) {
        let mut names = Vec::from_iter(self.path.rsplitn(self.depth_in_root.max(1) + 1, '/').skip(1));
        let root = names.pop().unwrap_or_default();
        names.reverse();
        (Place::at(root), names)
    }
}
