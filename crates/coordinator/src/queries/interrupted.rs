//! The loads that an earlier leader accepted, and for which no client has asked this one yet.

use crate::ids::Name;
use crate::source::Request;
use crate::tables::records::LoadRecord;
use crate::view::View;

pub fn loads(view: View<'_>) -> impl Iterator<Item = &LoadRecord> {
    let is_open = move |record: &LoadRecord| {
        record.requests.iter().any(|it| view.loads.get(&it.key).is_some_and(|load| load.id == record.id))
    };
    view.tables.loads.iter().filter(move |record| !is_open(record))
}

/// Those that cannot have ended. Any other goes on only if a client asks.
pub fn resumable(view: View<'_>) -> impl Iterator<Item = &LoadRecord> {
    loads(view).filter(move |record| !view.tables.root.may_have_ended(record.id))
}

/// The one that this request began or followed.
pub fn asked_for_by<'a>(view: View<'a>, request: &Request) -> Option<&'a LoadRecord> {
    loads(view).find(|record| {
        record.requests.iter().any(|it| *it.key.0 == *request.load.key && it.request == request.fingerprint)
    })
}

/// Whether this request goes on with one, whose name no other load has taken meanwhile.
pub fn keeps_its_name(view: View, request: &Request) -> bool {
    asked_for_by(view, request).is_some_and(|record| view.loads.named(record.full_name()).is_none())
}

/// Whether that one was also accepted with other input than the snapshot of its name has, which was then gone for good.
pub fn displaces_namesake(view: View, request: &Request) -> bool {
    let load = asked_for_by(view, request).filter(|_| keeps_its_name(view, request));
    load.is_some_and(|load| {
        let namesake = view.tables.snapshots.named(load.full_name());
        namesake.is_ok_and(|snapshot| snapshot.input.as_ref() != Some(&load.input))
    })
}

pub fn named<'a>(view: View<'a>, name: Name) -> impl Iterator<Item = &'a LoadRecord> {
    loads(view).filter(move |record| record.full_name() == name)
}
