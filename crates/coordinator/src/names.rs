//! Which snapshot a name means. Each user has names of their own, and so has the operator.
//!
//! A request's name is resolved once, by [`meant`], and all that follows uses the [`Name`]. Only what the caller may use is
//! looked at, so no answer shows that someone else has a snapshot of that name.

use std::collections::BTreeSet;

use phantom_api::{ErrorKind, Mention, OPERATOR, Result};

use crate::ids::Name;
use crate::rights::{self, Rights};
use crate::tables::records::SnapshotRecord;
use crate::view::View;

/// Of the snapshots and loads that have a name, the one that comes first here is meant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Own,
    Operators,
    /// To the operator, a user's that was lost and that the operator's load has made again.
    Remade,
    /// Another user's. No batch runs on it unless that user is named.
    Granted,
}

/// The snapshot or load that `user` means.
pub fn meant<'a>(view: View<'a>, user: Option<&'a str>, mention: Mention<'a>) -> Result<Name<'a>> {
    let text = mention.name;
    let expected = mention.loader().map(|loader| Some(loader).filter(|&loader| loader != OPERATOR));
    let mut loaders = usable(view, user, text);
    loaders.retain(|&loader| expected.is_none_or(|expected| loader == expected));
    let claim = |&loader: &Option<&str>| claim_of(view, user, Name { loader, text });
    let first = loaders.iter().map(claim).min();
    loaders.retain(|loader| Some(claim(loader)) == first);
    match Vec::from_iter(loaders)[..] {
        [] => Err(rights::no_snapshot(text)),
        [loader] => check_is_the_same(view, Name { loader, text }, mention),
        ref several => {
            let users = Vec::from_iter(several.iter().flatten().take(10).copied()).join(", ");
            Err(ErrorKind::NotFound.because(format!(
                "several users have a snapshot {text}, {}; choose among {users} with `--loaded-by`",
                phantom_api::NOT_YOURS
            )))
        }
    }
}

/// Refuses a snapshot or a load that has taken the place of the one that is meant.
fn check_is_the_same<'a>(view: View, name: Name<'a>, mention: Mention) -> Result<Name<'a>> {
    let Some(expected) = mention.loaded_at() else { return Ok(name) };
    match view.tables.snapshots.named(name) {
        Ok(snapshot) if expected.parse() == Ok(snapshot.graph.loaded_at.unwrap_or(0)) => Ok(name),
        _ => Err(ErrorKind::NotFound
            .because(format!("that snapshot {} was removed, and another has taken its name", name.text))),
    }
}

/// The snapshot that `user` means, with their rights to it.
pub fn snapshot<'a>(
    view: View<'a>,
    user: Option<&str>,
    mention: Mention,
) -> Result<(&'a SnapshotRecord, Rights)> {
    rights::named(view, user, meant(view, user, mention)?)
}

/// What a load by `user` may be a repeat of. That is never another user's, who could remove it or revoke it.
pub fn repeatable<'a>(view: View<'a>, user: Option<&'a str>, text: &'a str) -> Option<Name<'a>> {
    meant(view, user, text.into()).ok().filter(|&name| claim_of(view, user, name) != Claim::Granted)
}

/// What stands in the way of a load by `user`: their own, or the operator's that they would otherwise hide from themselves.
pub fn taken_for<'a>(view: View<'a>, user: Option<&'a str>, text: &'a str) -> Name<'a> {
    let operators = meant(view, user, text.into()).ok().filter(|name| name.loader.is_none());
    operators.unwrap_or(Name { loader: user, text })
}

/// Refuses to answer `user` from another user's snapshot that they have not asked for. Anyone could otherwise have the night
/// answered from a graph of their choosing, by loading it under tomorrow's name.
pub fn check_is_expected(view: View, user: Option<&str>, mention: Mention, name: Name) -> Result<()> {
    let is_unexpected = mention.loader().is_none() && claim_of(view, user, name) == Claim::Granted;
    let Some(loader) = name.loader.filter(|_| is_unexpected) else { return Ok(()) };
    Err(ErrorKind::Conflict.because(format!(
        "snapshot {} was loaded by the user {loader}, {}; if you mean theirs, say `--loaded-by {loader}`",
        name.text,
        phantom_api::NOT_YOURS
    )))
}

/// The names that several snapshots or loads have. Any other can mean only one thing.
pub fn contested(view: View<'_>) -> BTreeSet<&str> {
    let names = view.tables.snapshots.listed().map(SnapshotRecord::full_name).chain(of_loads(view));
    let mut seen = BTreeSet::new();
    names.map(|name| name.text).filter(|&text| !seen.insert(text)).collect()
}

/// Those of the loads that are open or interrupted.
fn of_loads(view: View<'_>) -> impl Iterator<Item = Name<'_>> {
    let open = view.loads.iter().map(|load| load.full_name());
    open.chain(view.tables.loads.iter().map(|record| record.full_name()))
}

/// Who has a snapshot or a load of this name that `user` may use.
fn usable<'a>(view: View<'a>, user: Option<&'a str>, text: &str) -> BTreeSet<Option<&'a str>> {
    let snapshots = &view.tables.snapshots;
    let loaded = snapshots.namesakes(text).filter(|it| rights::may_use(view, user, it));
    let loading =
        of_loads(view).filter(|&name| name.text == text && rights::to_load(view, user, name).is_some());
    // An earlier release renamed a user's snapshot when the operator took its name. Their batches must not go to the operator's.
    let renamed = user.and(snapshots.once_named(Name { loader: user, text })).map(|_| user);
    loaded.map(SnapshotRecord::full_name).chain(loading).map(|name| name.loader).chain(renamed).collect()
}

fn claim_of(view: View, user: Option<&str>, name: Name) -> Claim {
    let has_remade = || match view.loads.named(name) {
        Some(load) => load.loaders().any(|loader| loader == user),
        None => view.tables.snapshots.named(name).is_ok_and(|snapshot| snapshot.origin.was_loaded_by(user)),
    };
    match name.loader {
        loader if loader == user => Claim::Own,
        None => Claim::Operators,
        Some(_) if user.is_none() && has_remade() => Claim::Remade,
        Some(_) => Claim::Granted,
    }
}
