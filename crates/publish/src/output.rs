//! The folder, on a disk or in an object store, that holds one downloaded result.
//!
//! A download is written as a draft, and then [published](publish) as [`RESULT_FILE`] in the place of whatever earlier
//! download or export is there by then. [`withdraw`] removes an earlier table that has no replacement, so that a job that
//! fails tonight does not seem to have last night's answer. Until it is known whether there will be one, the table is
//! only [set aside](set_aside). The [`Publisher`] decides which tables each of these may touch.

use std::path::Path;
use std::{io, thread};

use rustix::io::Errno;

use crate::{
    ASIDE_SUFFIX, ATTEMPTS, Change, Contents, Outcome, OwnFile, Source, Turn, awaited, cannot_write,
    contested,
};
pub use crate::{
    DRAFT_PREFIX, DRAFT_SUFFIX_LENGTH, LABEL_KEY, Origin, Publisher, RESULT_FILE, SUCCESS_FILE, Shape,
};
use phantom_store::file::File;
use phantom_store::{Cloud, Error, Mode, Moves, Outage, Place};

/// How the name of the hidden folder begins in which a job's earlier table waits, beside the job's own folder.
const ASIDE_PREFIX: &str = ".earlier-";

/// Fails if `path` is meant as a URL, but is not one of an object store, and so would be taken for a local folder. It fails too if
/// making the folder would change what one above it is taken for.
pub fn check_destination(path: &str) -> Result<(), Error> {
    let is_scheme = |text: &str| {
        text.starts_with(|c: char| c.is_ascii_alphabetic())
            && text.chars().all(|c| c.is_ascii_alphanumeric() || "+-._".contains(c))
    };
    match path.split_once(":/") {
        Some(("iceberg", _)) => Err(Error::at(
            path,
            "Phantom commits to no table; write Parquet to a folder, and append that with Iceberg's own writer",
        )),
        Some((scheme, _)) if is_scheme(scheme) && Cloud::of(path).is_none() => Err(Error::at(
            path,
            format!("Phantom cannot write to such a URL; give a folder, or {}", Cloud::URLS),
        )),
        _ => crate::surroundings::refuse_reserved_names(path),
    }
}

/// Durably makes a private folder, and any that are missing above it.
pub fn create_folder(path: &str) -> io::Result<()> {
    Place::at(path).create()
}

/// The `folder` itself, if a draft that is written there can be given its final name. Otherwise any local folder will do.
pub fn drafts_folder(folder: &str) -> Option<&Path> {
    (phantom_store::of(folder).moves() == Moves::ByRename).then_some(Path::new(folder))
}

/// Makes the folder that is to hold a folder for each job. It fails if that is itself a table.
pub fn create_parent(path: &str) -> Result<(), Error> {
    let place = Place::at(path);
    Outage::wait_out(|| crate::refuse_logged_table(&place))?;
    Outage::wait_out(|| crate::refuse_enclosing_table(&place))?;
    place.create().map_err(|error| Error::at(format!("cannot create {path}"), error))?;
    Outage::wait_out(|| crate::refuse_partitions(&place))?;
    Outage::wait_out(|| crate::turn::prove(&place).map_err(|error| cannot_write(path, error)))
}

/// Fails if the `publisher` could not put its table into `folder`, and changes nothing.
pub fn check(folder: &str, publisher: Publisher) -> Result<(), Error> {
    let place = Place::at(folder);
    check_destination(folder)?;
    Outage::wait_out(|| crate::refuse_logged_table(&place))?;
    Outage::wait_out(|| crate::surroundings::refuse_tables_above(&place))?;
    publisher.admit(&place, &survey(&place)?)
}

/// Fails if the table in one job's `folder` refuses its whole batch: it would have to be deleted unasked, or the batch
/// `may_have_a_result` and a later one has been there. That may have left another job's folder empty on purpose.
pub fn check_for_batch(folder: &str, publisher: Publisher, may_have_a_result: bool) -> Result<(), Error> {
    let place = Place::at(folder);
    let contents = survey(&place)?;
    if may_have_a_result {
        publisher.refuse_later(&place, &contents)?;
    }
    publisher.foresee(&place, &contents)
}

/// Makes `draft`, which is the `publisher`'s whole table, the only one in `folder`. The draft is in its [`drafts_folder`].
///
/// If that table is there already, it stays as it is unless the publisher is to replace it.
pub fn publish(folder: &str, draft: &Path, publisher: Publisher) -> Result<(), Error> {
    let place = Place::at(folder);
    change(&place, |_, contents| {
        publisher.admit(&place, contents)?;
        awaited::at(folder, |notes| notes.refuse_overtaken(publisher.table))?;
        let name = draft
            .file_name()
            .filter(|_| drafts_folder(folder).is_some())
            .map(|name| name.to_string_lossy().into_owned());
        let source = name.clone().map_or_else(|| Source::Local(draft.into()), Source::Beside);
        // On a file system without locks its own draft seems to be left over.
        let litter = contents.drafts.iter().filter(|&other| Some(other) != name.as_ref()).cloned().collect();
        let change = Change { litter, draft: name, ..Change::default() };
        // It is the very same table, but may have its rows in another order, and a lake's table may have adopted it.
        let is_in_place = contents.origins().map(|(name, _)| name).eq([RESULT_FILE]);
        if !is_in_place || publisher.replace {
            return Ok(Some(Change { new: vec![(source, RESULT_FILE.to_owned())], ..change }));
        }
        refuse_damaged(&place, draft)?;
        Ok(Some(Change { kept: [RESULT_FILE.to_owned()].into(), ..change }))
    })
}

fn refuse_damaged(place: &Place, draft: &Path) -> Result<(), Error> {
    let entries = place.entries().map_err(|error| cannot_write(&place.path, error))?;
    let Some(entry) = entries.iter().find(|entry| entry.name == RESULT_FILE) else { return Ok(()) };
    let file = File::unpinned(place.show(RESULT_FILE), entry.len);
    let draft_len = draft.metadata().map_err(|error| Error::at(draft.display(), error))?.len();
    match phantom_tables::is_damaged(&file, &File::unpinned(draft.display().to_string(), draft_len))? {
        true => Err(Error::at(
            file,
            "this download has been damaged since, or an early build left no checksum in it; give --replace to write it again",
        )),
        false => Ok(()),
    }
}

/// Removes the table in `folder` that would pass for the one that the `publisher` does not have. The folder need not exist.
///
/// It then fails if the folder holds another program's table.
pub fn withdraw(folder: &str, publisher: Publisher) -> Result<(), Error> {
    let place = Place::at(folder);
    let is_being_exported = !survey(&place)?.staged.is_empty();
    awaited::at(folder, |notes| match is_being_exported {
        true => notes.leave(publisher.table, awaited::State::Lacking, Mode::Inherited),
        false => notes.report_failure(publisher.table),
    })?;
    empty(&place, |contents| publisher.withdraws(&place, contents))
}

/// Removes Phantom's files from a folder, if they `must_go`.
fn empty(place: &Place, must_go: impl Fn(&Contents) -> Result<bool, Error>) -> Result<(), Error> {
    let decide = |contents: &Contents| {
        let holds_any = contents.has_marker || !contents.visible.is_empty() || !contents.drafts.is_empty();
        let change = Change { litter: contents.drafts.clone(), ..Change::default() };
        Ok((must_go(contents)? && (holds_any || contents.has_turns)).then_some(change))
    };
    let contents = survey(place)?;
    if decide(&contents)?.is_some()
        && let Err(error) = change(place, |_, contents| decide(contents))
    {
        if !is_full(place) {
            return Err(error);
        }
        crate::refuse_logged_table(place)?;
        // What has filled the disk may be a later table in this very folder.
        let contents = survey(place)?;
        if decide(&contents)?.is_some() {
            withdraw_without_a_turn(place, &contents).map_err(|error| cannot_write(&place.path, error))?;
        }
    }
    contents.refuse_obstacle()
}

/// Where the earlier table of `folder` is once it has been [set aside](set_aside).
pub fn aside(folder: &str) -> String {
    let (parent, name) = folder.rsplit_once('/').unwrap_or((".", folder));
    format!("{parent}/{ASIDE_PREFIX}{name}")
}

/// That place, unless it is a link, a file, or a folder with a table that was not set aside there.
fn own_aside(folder: &str) -> Result<Option<Place>, Error> {
    let place = Place::at(&aside(folder));
    let is_no_folder =
        |error: io::Error| matches!(Errno::from_io_error(&error), Some(Errno::LOOP | Errno::NOTDIR));
    if place.store().hold_folder(&place.path).is_err_and(is_no_folder) {
        return Ok(None);
    }
    let contents = survey(&place)?;
    let is_own =
        contents.obstacle.is_none() && contents.visible.iter().all(|file| file.name.ends_with(ASIDE_SUFFIX));
    Ok(is_own.then_some(place))
}

/// Moves the whole table that the `publisher` would [`withdraw`] out of its readers' sight, and says whether there was one. It is
/// whole in at least one of the two places throughout.
pub fn set_aside(folder: &str, publisher: Publisher) -> Result<bool, Error> {
    let place = Place::at(folder);
    let contents = survey(&place)?;
    let origins = Vec::from_iter(contents.origins().map(|(_, origin)| origin));
    if !contents.has_marker || origins.is_empty() || !publisher.withdraws(&place, &contents)? {
        return Ok(false);
    }
    Outage::wait_out(|| crate::refuse_logged_table(&place))?;
    let taken = || Error::at(aside(folder), "this is not a folder that Phantom made");
    let aside = own_aside(folder)?.ok_or_else(taken)?;
    aside.create().map_err(|error| cannot_write(&aside.path, error))?;
    change(&aside, |turn, earlier| {
        publisher.admit(&aside, earlier)?;
        Ok(Some(copy_aside(&place, &contents, turn)))
    })?;
    empty(&place, |now| Ok(now.origins().all(|(_, origin)| origins.contains(&origin)))).map(|()| true)
}

/// Removes the table that was set aside from `folder`, if it is earlier than the `publisher`'s.
pub fn forget_aside(folder: &str, publisher: Publisher) -> Result<(), Error> {
    // Whoever set it aside had been asked to replace it.
    let publisher = Publisher { replace: true, ..publisher };
    own_aside(folder)?.map_or(Ok(()), |aside| withdraw_with_folder(&aside.path, publisher))
}

/// As [`withdraw`], and removes the folder too if that leaves it empty.
pub fn withdraw_with_folder(folder: &str, publisher: Publisher) -> Result<(), Error> {
    // Another command may remove the folder meanwhile, and a second look then finds nothing to do.
    withdraw(folder, publisher).or_else(|_| withdraw(folder, publisher))?;
    // This fails, as it should, if the folder holds anything.
    let _ = phantom_store::of(folder).remove_folder(folder);
    Ok(())
}

/// The change by which a `turn` publishes the table that `place` holds, under names that no reader takes.
fn copy_aside(place: &Place, contents: &Contents, turn: &Turn) -> Change {
    let copy = |file: &OwnFile| {
        let name =
            file.part().map_or(RESULT_FILE.to_owned(), |(version, shard)| turn.name_part(version, shard));
        (Source::Elsewhere(place.clone(), file.name.clone()), name + ASIDE_SUFFIX)
    };
    Change { new: contents.visible.iter().map(copy).collect(), ..Change::default() }
}

/// Whether a disk has no room even for a turn. Nobody else can then publish there either.
fn is_full(place: &Place) -> bool {
    let lacks_room = [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded];
    place.store().moves() == Moves::ByRename
        && Turn::open(place, Mode::Private).is_err_and(|error| lacks_room.contains(&error.kind()))
}

fn withdraw_without_a_turn(place: &Place, contents: &Contents) -> io::Result<()> {
    if contents.has_marker {
        place.remove(SUCCESS_FILE)?;
        place.sync()?;
    }
    contents.names().iter().chain(&contents.drafts).try_for_each(|name| place.remove(name))?;
    place.sync()
}

fn survey(place: &Place) -> Result<Contents, Error> {
    Outage::wait_out(|| Contents::of(place, None).map_err(|error| cannot_write(&place.path, error)))
}

/// A command that still runs is entitled to its turn, however long it has been frozen. After an outage it takes a new one.
fn change(
    place: &Place,
    decide: impl Fn(&Turn, &Contents) -> Result<Option<Change>, Error>,
) -> Result<(), Error> {
    let take_turn = || {
        let turn = Turn::open(place, Mode::Private).map_err(|error| cannot_write(&place.path, error))?;
        turn.take(None, &decide)
    };
    for attempt in 0..ATTEMPTS {
        thread::sleep(crate::pause_before(attempt));
        if Outage::wait_out(take_turn)? == Outcome::Done {
            return Ok(());
        }
    }
    Err(contested(&place.path))
}
