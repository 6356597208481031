//! What the nodes' tails can still take, and what they could give back.
//!
//! Removals must work on full disks, so their stamps go out even if no keeper has their writes, though they are confirmed only once one has.
//! New work is taken only while some node has room for it, and confirmed only once a keeper has it together with a base. With the embedded store, that
//! node must be apart from the store's machine, and from its rack while a disk works in another.
//!
//! A new keeper is sent only the writes that it lacks, and a base.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_catalogue::{Change, Tail};
use phantom_protocol::RunId;

use super::{Candidate, Keeper, Keepers, Standing};
use crate::history::sequel::written;
use crate::ids::SessionId;
use crate::tables::records::{RootRecord, Voter};

/// A node is cramped unless it has this much room beside the leader's whole tail.
const ELBOW_ROOM: u64 = 1 << 20;
/// No write is larger.
const AMPLE_ROOM: u64 = 64 << 20;
/// While new work waits for a keeper with a base, one of them is sent a base this often.
const URGENT_BASE_RETRY: Duration = Duration::from_secs(10);

/// A machine, and its rack.
pub(super) type Place = (String, Option<String>);

/// Whether the keepers could give the whole catalogue back, if the next machine to be discarded were the store's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Custody {
    Whole,
    /// A base is on its way, or there is no node to send it to yet.
    Awaited,
    /// The disks that would outlast the store have no room for one, or have failed.
    Lacking,
}

/// What may be lost together with the store, so that no tail there counts.
#[derive(Default)]
pub(super) struct Exposure {
    machine: Option<String>,
    rack: Option<String>,
}

impl Exposure {
    pub(super) fn spares(&self, machine: &str, rack: &Option<String>) -> bool {
        self.machine.as_deref() != Some(machine) && (self.rack.is_none() || self.rack != *rack)
    }
}

#[derive(Default)]
pub(super) struct Holding {
    /// How many bytes of new work its tail could take, if it knows.
    room: Option<u64>,
    /// The latest stamp whose write it had when it joined.
    stamp: Option<RunId>,
    /// How many of this leader's steps it has kept since.
    steps: u64,
    /// Whether its disk has failed the last write though it had room. Freeing room would not end a wait for it.
    is_faulty: bool,
}

impl Holding {
    fn is_cramped(&self, tail: &Tail) -> bool {
        self.room.is_some_and(|room| room < tail.bytes() as u64 + ELBOW_ROOM)
    }

    fn steps_of(&self, tail: &Tail) -> u64 {
        let Some(stamp) = self.stamp.filter(|_| self.steps == 0) else { return self.steps };
        tail.steps_before(|change: &Change| {
            let root = written::<RootRecord>(std::slice::from_ref(change)).next()?;
            Some(root.history.latest() < Some(stamp))
        })
    }
}

impl Keeper {
    /// Spares a new keeper the steps that it should have. Those may have rotted, so it is not relied on until it has a base.
    /// Writes wait for that, unless it may have no room for one.
    pub(super) fn resume(&mut self, holding: &Holding, tail: &Tail) {
        if self.sent.steps == 0
            && let steps @ 1.. = holding.steps_of(tail)
        {
            self.sent.steps = steps;
            if holding.is_cramped(tail) { self.lacks_base = true } else { self.note_gap() }
        }
    }
}

impl Keepers {
    /// Takes a joining node's word on the latest write that it has kept.
    pub fn note_tail(&mut self, session: SessionId, stamp: Option<RunId>) {
        self.holdings.entry(session).or_default().stamp = stamp;
    }

    pub fn note_room(&mut self, session: SessionId, room: Option<u64>) {
        self.holdings.entry(session).or_default().room = room;
    }

    pub(super) fn note_kept(&mut self, session: SessionId, keeper: &Keeper) {
        let holding = self.holdings.entry(session).or_default();
        holding.steps = holding.steps.max(keeper.kept.steps);
        holding.is_faulty = false;
        let place = (keeper.machine.clone(), keeper.rack.clone());
        let taken = self.taken.entry(place.clone()).or_default();
        *taken = keeper.kept.stamp.max(*taken);
        if !keeper.lacks_base {
            let latest = self.recoverable.entry(place).or_default();
            *latest = keeper.kept.stamp.max(*latest);
        }
    }

    /// Notes that a keeper's disk has failed to take so many `bytes`.
    pub(super) fn note_failure(&mut self, session: SessionId, bytes: usize) {
        let holding = self.holdings.entry(session).or_default();
        holding.is_faulty = holding.room.is_none_or(|room| room >= bytes as u64 + ELBOW_ROOM);
    }

    /// Has only those tails count that would outlast this `host` of the store, and its rack unless no candidate elsewhere has a disk that works.
    pub fn outlast<'a>(&mut self, host: Option<&Voter>, mut candidates: impl Iterator<Item = Candidate<'a>>) {
        let machine = host.map(|host| host.machine.clone());
        let mut exposure = Exposure { machine, rack: host.and_then(|host| host.rack.clone()) };
        let works = |session| self.holdings.get(&session).is_none_or(|holding| !holding.is_faulty);
        if !candidates.any(|(session, it)| exposure.spares(&it.machine, &it.rack) && works(session)) {
            exposure.rack = None;
        }
        self.exposure = exposure;
    }

    /// Whether a machine that would outlast the store has had all that it takes to give this stamp's write back.
    pub fn is_recoverable(&self, stamp: Option<RunId>) -> bool {
        self.has_reached(&self.recoverable, stamp)
    }

    /// What the present keepers have, of the catalogue up to this stamp. A shared store may be on any machine, so the keepers of
    /// so many `machines` are waited for.
    pub fn custody(&self, stamp: Option<RunId>, machines: usize) -> Custody {
        let wanted = if self.exposure.machine.is_some() { 1 } else { machines };
        let apart = self.apart().map(|(_, keeper)| keeper);
        let able = apart.filter(|keeper| keeper.standing != Standing::Failed && !keeper.lacks_base);
        let (holders, behind): (Vec<_>, Vec<_>) =
            able.partition(|keeper| keeper.kept.stamp.is_some() && keeper.kept.stamp >= stamp);
        let holders = BTreeSet::from_iter(holders.iter().map(|keeper| &keeper.machine)).len();
        if holders >= wanted || (holders > 0 && behind.is_empty()) {
            Custody::Whole
        } else if behind.is_empty() && self.apart().next().is_some() {
            Custody::Lacking
        } else {
            Custody::Awaited
        }
    }

    /// Whether a machine that would outlast the store has had this stamp's write, and all that this leader wrote before. On full disks a new leader cannot
    /// tell whether it has a base.
    pub fn is_kept(&self, stamp: Option<RunId>) -> bool {
        self.has_reached(&self.taken, stamp)
    }

    fn has_reached(&self, places: &BTreeMap<Place, Option<RunId>>, stamp: Option<RunId>) -> bool {
        stamp.is_none()
            || places
                .iter()
                .any(|((machine, rack), &kept)| kept >= stamp && self.exposure.spares(machine, rack))
    }

    /// The most bytes of new work that any of the `candidates` which would outlast the store may be able to keep, unless there is none.
    pub fn room<'a>(&self, tail: &Tail, candidates: impl Iterator<Item = Candidate<'a>>) -> Option<u64> {
        let room_of = |(session, _): Candidate| {
            let holding = self.holdings.get(&session);
            let is_unable = self.keepers.get(&session).is_some_and(|keeper| match keeper.standing {
                // It is tried again for the next write, but must first make up for those that it has missed.
                Standing::Failed => holding.is_some_and(|holding| holding.is_cramped(tail)),
                _ => keeper.lacks_base,
            });
            if is_unable { 0 } else { holding.and_then(|holding| holding.room).unwrap_or(u64::MAX) }
        };
        candidates.filter(|(_, it)| self.exposure.spares(&it.machine, &it.rack)).map(room_of).max()
    }

    /// Whether a keeper that would outlast the store has taken this stamp's write, and has room for so many `bytes` more.
    pub fn has_room_after(&self, stamp: Option<RunId>, bytes: u64) -> bool {
        self.apart().any(|(session, keeper)| keeper.kept.stamp >= stamp && self.can_take(session, bytes))
    }

    /// Whether writes wait for a keeper outside the store's rack, and none there has a base and room for any write.
    pub(super) fn lacks_room_apart(&self) -> bool {
        let is_roomy = |(session, keeper): (SessionId, &Keeper)| {
            keeper.standing == Standing::Active && self.can_take(session, AMPLE_ROOM)
        };
        self.exposure.rack.is_some() && !self.apart().any(is_roomy)
    }

    /// Whether a keeper outside that rack has what none there with ample room has yet. It could not get a base again on a full disk.
    pub(super) fn is_irreplaceable(&self, keeper: &Keeper) -> bool {
        self.exposure.rack.is_some()
            && self.exposure.spares(&keeper.machine, &keeper.rack)
            && !keeper.lacks_base
            && !self.has_room_after(keeper.kept.stamp, AMPLE_ROOM)
    }

    fn apart(&self) -> impl Iterator<Item = (SessionId, &Keeper)> {
        let keepers = self.keepers.iter().map(|(&session, keeper)| (session, keeper));
        keepers.filter(|(_, keeper)| self.exposure.spares(&keeper.machine, &keeper.rack))
    }

    fn can_take(&self, keeper: SessionId, bytes: u64) -> bool {
        let room = self.holdings.get(&keeper).and_then(|holding| holding.room);
        !self.keepers[&keeper].lacks_base && room.is_none_or(|room| room >= bytes)
    }

    /// How many active keepers have a base, and room for any write.
    pub(super) fn count_roomy(&self) -> usize {
        let active = self.keepers.iter().filter(|(_, keeper)| keeper.standing == Standing::Active);
        active.filter(|&(&session, _)| self.can_take(session, AMPLE_ROOM)).count()
    }

    /// Has the keepers that lack a base take turns at trying another.
    pub fn hurry_a_base(&mut self, now: Duration) {
        let lacks_one =
            |it: &&mut Keeper| it.standing == Standing::Active && it.lacks_base && it.base.is_none();
        if now >= self.hurried_at + URGENT_BASE_RETRY
            && let Some(keeper) = self.keepers.values_mut().filter(lacks_one).min_by_key(|it| it.based_at)
        {
            keeper.allowance = 0;
            self.hurried_at = now;
        }
    }
}
