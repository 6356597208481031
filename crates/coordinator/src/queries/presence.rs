//! Whether stored data is here, away or gone. Every decision to wait, to fail or to delete for want of a copy asks this.

use std::cell::LazyCell;

use phantom_api::ErrorKind;
use phantom_protocol::RunId;
use phantom_storage::Object;

use crate::replication::{Evidence, Survey};
use crate::view::View;

/// How far off the furthest shard of some objects is, from the nearest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// A node that is up has a whole copy.
    Here,
    /// Repair or a node that is reconnecting may be about to bring one, so clients are told to try again.
    Imminent,
    /// It may be on a node that is down. Clients are told that it is lost for now, and jobs wait.
    Away,
    /// It may be on a node that is no longer waited for, or on a disk that fails to read it. Jobs fail, and nothing is deleted.
    Overdue,
    /// Each node that may have had it has been given up, or is back without it.
    Gone,
}

impl Presence {
    /// How to tell a client that something cannot be read, if it cannot.
    pub fn refusal(self) -> Option<ErrorKind> {
        match self {
            Self::Here => None,
            Self::Imminent => Some(ErrorKind::Unavailable),
            _ => Some(ErrorKind::Lost),
        }
    }
}

impl View<'_> {
    pub fn presence_of(self, snapshot: RunId) -> Presence {
        self.presence(&mut Survey::default(), self.replication.missing_of(snapshot))
    }

    pub fn presence(self, survey: &mut Survey, objects: impl IntoIterator<Item = Object>) -> Presence {
        let Self { replication, members, .. } = self;
        let awaited = LazyCell::new(|| members.awaited_nodes());
        let down = LazyCell::new(|| Vec::from_iter(members.roster().down()));
        let of_missing = |object| {
            let mut may_be_on = |nodes: &[_]| survey.is_on(replication, [object], nodes, Evidence::Possible);
            if !replication.is_lost(object, members) {
                Presence::Imminent
            } else if may_be_on(&awaited) {
                Presence::Away
            } else if may_be_on(&down) || members.withholder_of(object).is_some() {
                Presence::Overdue
            } else {
                Presence::Gone
            }
        };
        let missing = objects.into_iter().filter(|&object| replication.is_missing(object));
        missing.map(of_missing).max().unwrap_or(Presence::Here)
    }

    /// Whether an object is out of reach only because nodes went down within the failure timeout, or have so lately come to sit out
    /// for a cut that the other side may yet do so instead. What can be computed again is waited for no longer.
    pub fn may_soon_be_reachable(self, object: Object) -> bool {
        if !self.replication.is_missing(object) {
            return self.members.may_change_sides()
                && !self.replication.is_reachable(object, self.members.roster());
        }
        Survey::default().is_on(
            self.replication,
            [object],
            &self.members.restarting_nodes(),
            Evidence::Possible,
        )
    }
}
