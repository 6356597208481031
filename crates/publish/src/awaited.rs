//! Keeps an earlier batch's table out of a folder that a later batch's failure has left empty.
//!
//! An empty folder cannot say who emptied it, so the hidden folder `.awaited-NAME` beside it does. A command that awaits its job leaves
//! a note there, and a later one whose job has failed answers. Each note is an empty file that is named after its job.
//!
//! An export notes a failure even if nobody waits, and that note stays until a table comes. A download does not, since programs
//! take all that its parent folder holds for results.

use std::io;

use phantom_store::{Error, Kind, Mode, Outage, Place};

use crate::Origin;
use crate::surroundings::as_far_as_known;

const PREFIX: &str = ".awaited-";

/// What a note says of its job.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum State {
    Waiting,
    /// It has failed. The note stays while an earlier job is awaited.
    Failed,
    /// It has failed. The note stays until its table or a later one comes.
    Lacking,
}

impl State {
    fn word(self) -> &'static str {
        match self {
            Self::Waiting => "waiting",
            Self::Failed => "failed",
            Self::Lacking => "lacking",
        }
    }
}

struct Note {
    name: String,
    table: Origin,
    state: State,
}

/// Leaves word that this `table` may come to a `folder` much later.
pub fn begin(folder: &str, table: Origin) -> Result<(), Error> {
    at(folder, |notes| notes.leave(table, State::Waiting, Mode::Private))
}

/// Takes that word back. If the table `has_come`, it turns earlier ones away itself.
pub fn end(folder: &str, table: Origin, has_come: bool) -> Result<(), Error> {
    at(folder, |notes| notes.end(table, has_come))
}

/// Works on the notes of a download's `folder`, and waits out any outage.
pub(crate) fn at(folder: &str, work: impl Fn(&Notes) -> Result<(), Error>) -> Result<(), Error> {
    let folder = folder.trim_end_matches('/');
    let (parent, name) = folder.rsplit_once('/').unwrap_or((".", folder));
    let notes = Notes::new(Place::at(parent), name);
    Outage::wait_out(|| work(&notes))
}

/// The notes about one folder.
pub(crate) struct Notes {
    parent: Place,
    /// That of the hidden folder.
    name: String,
}

impl Notes {
    pub fn new(parent: Place, folder: &str) -> Self {
        Self { parent, name: format!("{PREFIX}{folder}") }
    }

    /// Adds a note. A lasting one takes the place of the earlier ones of its kind, and of its own job's.
    pub fn leave(&self, table: Origin, state: State, mode: Mode) -> Result<(), Error> {
        let Some((id, at)) = table.job else { return Ok(()) };
        let name = format!("{id}-{at}-{}", state.word());
        let write = || {
            self.parent.create()?;
            let place = self.parent.create_child(&self.name, mode)?;
            if !place.has(&name)? {
                place.create_empty(&name, mode)?;
            }
            if state != State::Lacking {
                return Ok(());
            }
            place.sync()?;
            let is_outdone = |note: &&Note| match note.state {
                State::Lacking => table.is_later_than(&note.table),
                _ => note.table.job == table.job,
            };
            read(&place)?.iter().filter(is_outdone).try_for_each(|note| place.erase(&note.name))
        };
        // Whoever takes the last note away removes the folder, and may do so meanwhile.
        self.as_far_as_allowed(write().or_else(|error| match error.kind() {
            io::ErrorKind::NotFound => write(),
            _ => Err(error),
        }))
    }

    /// As [`end`].
    pub fn end(&self, table: Origin, has_come: bool) -> Result<(), Error> {
        let notes = self.read()?;
        if notes.is_empty() {
            return Ok(());
        }
        let has_ended =
            |note: &Note| note.table.job == table.job || (has_come && table.is_later_than(&note.table));
        let waiting = || notes.iter().filter(|note| note.state == State::Waiting && !has_ended(note));
        let is_needed = |note: &Note| match note.state {
            State::Waiting => !has_ended(note),
            State::Failed => waiting().any(|other| note.table.is_later_than(&other.table)),
            State::Lacking => !(has_come && has_ended(note)),
        };
        self.as_far_as_allowed(self.parent.child(&self.name).and_then(|place| {
            notes.iter().filter(|note| !is_needed(note)).try_for_each(|note| place.erase(&note.name))?;
            self.parent.store().remove_folder(&self.parent.reach(&self.name))
        }))
    }

    /// Tells whoever awaits an earlier table that there is to be none.
    pub fn report_failure(&self, table: Origin) -> Result<(), Error> {
        let is_awaited = |note: &Note| note.state == State::Waiting && table.is_later_than(&note.table);
        match self.read()?.iter().any(is_awaited) {
            true => self.leave(table, State::Failed, Mode::Private),
            false => Ok(()),
        }
    }

    /// Fails if a later batch than this `table`'s has noted a failure.
    pub fn refuse_overtaken(&self, table: Origin) -> Result<(), Error> {
        if self.read()?.iter().any(|note| note.state != State::Waiting && note.table.is_later_than(&table)) {
            let reason = "a later batch's job of this name has failed, and an earlier table would pass for its result; \
                          remove this record of that, or choose another folder";
            return Err(Error::at(self.parent.show(&self.name), reason));
        }
        Ok(())
    }

    fn read(&self) -> Result<Vec<Note>, Error> {
        self.as_far_as_allowed(self.parent.child(&self.name).and_then(|place| read(&place)))
    }

    /// There usually are no notes, and a user may have no rights beside the folder.
    fn as_far_as_allowed<T: Default>(&self, outcome: io::Result<T>) -> Result<T, Error> {
        as_far_as_known(&self.parent, outcome)
    }
}

fn read(place: &Place) -> io::Result<Vec<Note>> {
    let parse = |name: String| {
        let [id, at, word] = Vec::from_iter(name.split('-'))[..] else { return None };
        let state =
            [State::Waiting, State::Failed, State::Lacking].into_iter().find(|it| it.word() == word)?;
        let mut table = Origin::of_next_job();
        table.job = Some((id.parse().ok()?, at.parse().ok()?));
        Some(Note { state, table, name })
    };
    let files = place.entries()?.into_iter().filter(|entry| entry.kind == Kind::File);
    Ok(files.filter_map(|entry| parse(entry.name)).collect())
}
