//! Which nodes keep the catalogue's latest writes.
//!
//! The store can forget writes that it has acknowledged, and their leader may be lost at the same time. So a node on each of
//! three machines is a *keeper*, which is sent the catalogue's [tail](Tail) with every stamp. The stamp is put to the vote only once
//! two machines have the write on their disks, in two racks if there are two. A keeper that fails or falls silent is replaced by another node. However slow
//! they all are, one must have the write, and the leader holds on to what they lack.
//!
//! Between those writes a keeper is sent a [`Base`]: when it is new, after a gap or rot, and again whenever the writes since outweigh it.
//! It drops only writes that are older than its base, so it does not matter how far etcd goes back. After a gap it counts for
//! no write until it has its base. One whose disk has no room for a base is still sent the writes, but another is appointed
//! beside it, and it counts only if no keeper has room. A write goes without a keeper only if every node has failed since it was
//! committed. [`room`] sees to it that no client has such a write confirmed.

mod room;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use phantom_api::Process;
use phantom_catalogue::{Base, BasePart, Stretch, Tail};
use phantom_protocol::RunId;

pub use self::room::Custody;
use self::room::{Exposure, Holding, Place};
use crate::ids::SessionId;
use crate::tables::records::Voter;

/// One more than must answer, so that one slow machine delays nobody.
const KEEPERS: usize = 3;
/// How long a keeper may take to answer before it is excused.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// When a keeper whose disk has failed it may be tried again, while enough others are sound.
const RETRY: Duration = Duration::from_secs(60);
/// When a keeper that has given up a base is sent the next unasked. Each takes the whole catalogue over its link.
const BASE_RETRY: Duration = Duration::from_secs(600);
/// About how much may be on its way to a keeper. It answers for each part, so a large write does not make it seem silent.
const PART_BYTES: usize = 4 << 20;
/// A keeper is sent at least this much before its base is renewed.
const BETWEEN_BASES: usize = 64 << 20;

/// A node that could be a keeper.
pub type Candidate<'a> = (SessionId, &'a Process);

/// What a keeper is sent.
pub struct Part {
    pub content: Content,
    /// The latest stamp whose write it then has.
    pub stamp: Option<RunId>,
}

pub enum Content {
    Writes(Stretch),
    Base(BasePart),
}

#[derive(Default)]
pub struct Keepers {
    keepers: BTreeMap<SessionId, Keeper>,
    /// The latest stamp that has been committed.
    stamp: Option<RunId>,
    /// The furthest that any keeper has come.
    kept: Progress,
    /// The latest stamp when the failures of keepers were last forgiven.
    forgiven_at: Option<RunId>,
    /// The latest stamp when they were forgiven before that. Every node has failed since, so its write waits for no further try.
    given_up: Option<RunId>,
    /// When a keeper was last sent a base early, because new work waited for one.
    hurried_at: Duration,
    /// What each node has said of its tail, keeper or not.
    holdings: BTreeMap<SessionId, Holding>,
    /// For each machine, the latest stamp whose write a keeper there has had together with a base.
    recoverable: BTreeMap<Place, Option<RunId>>,
    /// The same, with or without a base.
    taken: BTreeMap<Place, Option<RunId>>,
    exposure: Exposure,
}

/// How many steps of the tail, and the latest stamp whose write is among them.
#[derive(Clone, Copy, Default)]
struct Progress {
    steps: u64,
    stamp: Option<RunId>,
}

impl Progress {
    /// A keeper that is midway may have more steps than another, but an earlier stamp.
    fn max(self, other: Self) -> Self {
        Self { steps: self.steps.max(other.steps), stamp: self.stamp.max(other.stamp) }
    }
}

struct Keeper {
    machine: String,
    rack: Option<String>,
    sent: Progress,
    /// Whether it has been sent only a part of what it lacks.
    is_midway: bool,
    /// The write that it is being sent. It counts for that once it has it, however many have followed.
    goal: Option<Progress>,
    /// The parts for which it has yet to answer, with their sizes.
    unanswered: VecDeque<(Progress, usize)>,
    kept: Progress,
    /// Whether its disk has given up its last base, or writes since.
    lacks_base: bool,
    /// Whether it has said so of the part for which it is about to answer.
    has_said_so: bool,
    /// When its last base was begun.
    based_at: Duration,
    /// Whether all that it has been sent is too little to make the catalogue from nothing.
    has_gap: bool,
    /// The base that it is being sent, and how many answers are to come before it has the last part that was.
    base: Option<Base>,
    answers_until_base_part: usize,
    /// How many bytes of writes it may be sent before it is due another base.
    allowance: usize,
    /// When it was appointed, last answered, or was given work while it had none.
    since: Duration,
    standing: Standing,
    /// The latest stamp when it failed.
    failed_at: Option<RunId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Active,
    /// It is sent only the rest of what it has begun, and is waited for only if no other has the write.
    Excused,
    Failed,
}

impl Keeper {
    fn new(process: &Process, now: Duration) -> Self {
        Self {
            machine: process.machine.clone(),
            rack: process.rack.clone(),
            sent: Progress::default(),
            is_midway: false,
            goal: None,
            unanswered: VecDeque::new(),
            kept: Progress::default(),
            lacks_base: false,
            has_said_so: false,
            based_at: now,
            has_gap: false,
            base: None,
            answers_until_base_part: 0,
            allowance: 0,
            since: now,
            standing: Standing::Active,
            failed_at: None,
        }
    }

    /// The next part of what it lacks of this stamp's write.
    fn next_writes(&mut self, tail: &Tail, stamp: RunId, now: Duration) -> Option<Part> {
        if !self.wants_writes(stamp) {
            return None;
        }
        let committed = tail.steps();
        let first = self.sent.steps;
        let stretch = tail.since(&mut self.sent.steps, PART_BYTES);
        self.allowance = self.allowance.saturating_sub(stretch.bytes());
        if self.sent.steps - first > stretch.steps() {
            self.note_gap();
        }
        self.is_midway = self.sent.steps < committed;
        let latest = Progress { steps: committed, stamp: Some(stamp) };
        for goal in [latest].into_iter().chain(self.goal.take()) {
            if self.sent.steps >= goal.steps {
                self.sent = self.sent.max(goal);
            } else {
                self.goal = Some(goal);
            }
        }
        let stamp = self.note_sent(&stretch, now).stamp;
        Some(Part { content: Content::Writes(stretch), stamp })
    }

    /// No base from before a gap is of use.
    fn note_gap(&mut self) {
        self.base = None;
        self.allowance = 0;
        self.has_gap = true;
    }

    /// One part is on its way at a time, so that a write waits behind no more than that.
    fn next_of_base(&mut self, tail: &Tail, now: Duration) -> Option<Part> {
        if self.standing == Standing::Failed || self.answers_until_base_part > 0 {
            return None;
        }
        let is_due = self.allowance == 0 || (self.lacks_base && now >= self.based_at + BASE_RETRY);
        if self.base.is_none() && is_due && self.standing == Standing::Active {
            self.base = Some(tail.base());
            self.based_at = now;
            self.allowance = BETWEEN_BASES;
        }
        let part = self.base.as_mut()?.next_part();
        if part.is_last {
            self.base = None;
            self.has_gap = false;
        }
        self.allowance += part.stretch.bytes();
        let stamp = self.note_sent(&part.stretch, now).stamp;
        self.answers_until_base_part = self.unanswered.len();
        Some(Part { content: Content::Base(part), stamp })
    }

    /// Returns how far it will have come with this.
    fn note_sent(&mut self, stretch: &Stretch, now: Duration) -> Progress {
        if self.unanswered.is_empty() {
            self.since = now;
        }
        let progress = if self.has_gap { Progress::default() } else { self.sent };
        self.unanswered.push_back((progress, stretch.bytes()));
        progress
    }

    /// Whether it has failed and may be appointed anew. A late answer would be taken for that to a new part.
    fn may_be_forgiven(&self) -> bool {
        self.standing == Standing::Failed && self.unanswered.is_empty()
    }

    fn wants_writes(&self, stamp: RunId) -> bool {
        let is_behind = match self.standing {
            Standing::Active => self.sent.stamp < Some(stamp),
            Standing::Excused => self.is_midway,
            Standing::Failed => false,
        };
        is_behind && self.unanswered_bytes() < PART_BYTES
    }

    fn unanswered_bytes(&self) -> usize {
        self.unanswered.iter().map(|(_, bytes)| bytes).sum()
    }
}

impl Keepers {
    pub fn note_commit(&mut self, stamp: RunId) {
        self.stamp = Some(stamp);
    }

    /// Drops the keepers that are not `up`, excuses the silent, and fills their places from the `candidates`.
    pub fn review<'a>(
        &mut self,
        now: Duration,
        is_up: impl Fn(SessionId) -> bool,
        candidates: impl Iterator<Item = Candidate<'a>> + Clone,
    ) {
        self.holdings.retain(|&session, _| is_up(session));
        self.keepers.retain(|&session, keeper| {
            is_up(session) && !(keeper.may_be_forgiven() && now > keeper.since + RETRY)
        });
        for keeper in self.keepers.values_mut().filter(|keeper| keeper.standing == Standing::Active) {
            if !keeper.unanswered.is_empty() && now >= keeper.since + PATIENCE {
                keeper.standing = Standing::Excused;
            }
        }
        self.appoint(candidates.clone(), now);
        if self.forgive_the_indispensable() {
            self.appoint(candidates.clone(), now);
        }
        if self.sound().next().is_none() && self.forgiven_at < self.stamp {
            self.given_up = std::mem::replace(&mut self.forgiven_at, self.stamp);
            self.keepers.retain(|_, keeper| !keeper.may_be_forgiven());
            self.appoint(candidates, now);
        }
    }

    /// Lets a keeper that has failed be tried again for each write that would otherwise be on one machine or in one rack. Says
    /// whether there is one.
    fn forgive_the_indispensable(&mut self) -> bool {
        // If none has kept anything, they must all be allowed to fail, or no write would ever go without one.
        let Some(first) = self.sound().find(|keeper| keeper.kept.stamp.is_some()) else { return false };
        let is_on_one_machine = self.sound().all(|keeper| keeper.machine == first.machine);
        let is_in_one_rack = self.sound().all(|keeper| keeper.rack == first.rack);
        let rack = first.rack.clone();
        let before = self.keepers.len();
        self.keepers.retain(|_, keeper| {
            let is_indispensable = is_on_one_machine || (is_in_one_rack && keeper.rack != rack);
            !(is_indispensable && keeper.may_be_forgiven() && keeper.failed_at < self.stamp)
        });
        self.keepers.len() < before
    }

    /// Racks that have no keeper come first.
    fn appoint<'a>(&mut self, candidates: impl Iterator<Item = Candidate<'a>> + Clone, now: Duration) {
        for needs_new_rack in [true, false] {
            for (session, process) in candidates.clone() {
                let may_need_more =
                    self.has_place() || self.lacks_room_apart() || (needs_new_rack && self.is_in_one_rack());
                if !may_need_more {
                    break;
                }
                let is_suited = !needs_new_rack || self.active().all(|keeper| keeper.rack != process.rack);
                if is_suited
                    && self.needs(&process.machine, &process.rack)
                    && !self.keepers.contains_key(&session)
                {
                    self.keepers.insert(session, Keeper::new(process, now));
                }
            }
        }
    }

    /// The next part of what each keeper lacks of the latest stamp's write, and of its base. The `tail` is told to hold on to the
    /// rest. No base is sent until the nodes `are_back`, since one of them may show that this catalogue is old.
    pub fn supply(&mut self, tail: &Tail, are_back: bool, now: Duration) -> Vec<(SessionId, Part)> {
        let Some(stamp) = self.stamp else { return Vec::new() };
        let mut supplies = Vec::new();
        for (&session, keeper) in &mut self.keepers {
            if let Some(holding) = self.holdings.get(&session) {
                keeper.resume(holding, tail);
            }
            supplies.extend(keeper.next_writes(tail, stamp, now).map(|part| (session, part)));
            if are_back {
                supplies.extend(keeper.next_of_base(tail, now).map(|part| (session, part)));
            }
        }
        if self.sound().all(|keeper| keeper.lacks_base) {
            self.kept = self.sound().map(|keeper| keeper.kept).fold(self.kept, Progress::max);
        }
        tail.hold_from(self.sound().map(|keeper| keeper.sent.steps).fold(self.kept.steps, u64::min));
        supplies
    }

    /// Takes a keeper's word that its disk has given up its base, or writes since.
    pub fn note_lack_of_base(&mut self, session: SessionId) {
        if let Some(keeper) = self.keepers.get_mut(&session) {
            keeper.lacks_base = true;
            keeper.has_said_so = true;
        }
    }

    /// Takes a keeper's word that it needs another base, and could take one. It counts for no write until it has that.
    pub fn renew_base(&mut self, session: SessionId) {
        self.keepers.retain(|&other, keeper| other != session || !keeper.may_be_forgiven());
        if let Some(keeper) = self.keepers.get_mut(&session) {
            keeper.note_gap();
            keeper.kept = Progress::default();
            keeper.unanswered.iter_mut().for_each(|(progress, _)| *progress = Progress::default());
        }
    }

    /// Takes a keeper's word that one more part `is_kept`, or else that its disk has failed it.
    pub fn hear(&mut self, session: SessionId, is_kept: bool, now: Duration) {
        let Some(mut keeper) = self.keepers.remove(&session) else { return };
        if let Some((progress, bytes)) = keeper.unanswered.pop_front()
            && keeper.standing != Standing::Failed
        {
            keeper.since = now;
            let ends_base = keeper.answers_until_base_part == 1 && keeper.base.is_none();
            let has_said_so = std::mem::take(&mut keeper.has_said_so);
            keeper.answers_until_base_part = keeper.answers_until_base_part.saturating_sub(1);
            if is_kept {
                keeper.lacks_base &= has_said_so || !ends_base;
                keeper.kept = progress;
                if !keeper.lacks_base {
                    self.kept = self.kept.max(progress);
                }
                self.note_kept(session, &keeper);
            } else {
                self.note_failure(session, bytes + keeper.unanswered_bytes());
                keeper.standing = Standing::Failed;
                keeper.failed_at = self.stamp;
                keeper.base = None;
            }
            if is_kept && keeper.unanswered.is_empty() && !keeper.is_midway {
                if self.needs(&keeper.machine, &keeper.rack) || self.is_irreplaceable(&keeper) {
                    keeper.standing = Standing::Active;
                } else if keeper.base.is_none() {
                    return;
                }
            }
        }
        self.keepers.insert(session, keeper);
    }

    /// Whether so many `machines` have this stamp's write, or else all from which it can be expected.
    pub fn have(&self, stamp: RunId, machines: usize) -> bool {
        let has_it = |keeper: &&Keeper| keeper.kept.stamp >= Some(stamp);
        let holders = self.keepers.values().filter(has_it).filter(|keeper| !keeper.lacks_base);
        let holders = BTreeMap::from_iter(holders.map(|keeper| (&keeper.machine, &keeper.rack)));
        let racks = BTreeSet::from_iter(holders.values().copied());
        let spans_racks = racks.len() >= machines || self.active().all(|keeper| racks.contains(&keeper.rack));
        (holders.len() >= machines && spans_racks)
            || self.given_up >= Some(stamp)
            || (self.have_a_copy(stamp) && self.active().all(|keeper| has_it(&keeper)))
    }

    /// Whether any has had this stamp's write, or else no node that is up can take it.
    pub fn have_a_copy(&self, stamp: RunId) -> bool {
        let is_hopeless = self.sound().next().is_none() && self.forgiven_at >= Some(stamp);
        self.kept.stamp.max(self.given_up) >= Some(stamp) || is_hopeless
    }

    /// Whether this stamp's write would outlast the `host`'s machine and its rack, as far as there are keepers to see to that.
    pub fn have_apart_from(&self, host: &Voter, stamp: RunId) -> bool {
        let have_among = |is_apart: &dyn Fn(&Keeper) -> bool| {
            let apart = self.sound().filter(|keeper| is_apart(keeper) && !keeper.lacks_base);
            apart.map(|keeper| keeper.kept.stamp).max().is_none_or(|kept| kept >= Some(stamp))
        };
        self.given_up >= Some(stamp)
            || (have_among(&|keeper| keeper.machine != host.machine)
                && have_among(&|keeper| keeper.rack != host.rack))
    }

    fn sound(&self) -> impl Iterator<Item = &Keeper> {
        self.keepers.values().filter(|keeper| keeper.standing != Standing::Failed)
    }

    fn active(&self) -> impl Iterator<Item = &Keeper> {
        self.keepers.values().filter(|keeper| keeper.standing == Standing::Active)
    }

    /// Keepers without a base take no place, but there is a limit to them. There is none until two could take any write.
    fn has_place(&self) -> bool {
        let with_base = self.active().filter(|keeper| !keeper.lacks_base).count();
        self.count_roomy() < 2 || (with_base < KEEPERS && self.active().count() < 2 * KEEPERS)
    }

    fn is_in_one_rack(&self) -> bool {
        self.active().zip(self.active().skip(1)).all(|(one, next)| one.rack == next.rack)
    }

    /// A second rack gets a keeper even if there is no place, and more while writes wait for room there.
    fn needs(&self, machine: &str, rack: &Option<String>) -> bool {
        let adds_a_rack = self.is_in_one_rack() && self.active().all(|keeper| keeper.rack != *rack);
        let may_add_room = self.lacks_room_apart() && self.exposure.spares(machine, rack);
        (self.has_place() || adds_a_rack || may_add_room)
            && self.active().all(|keeper| keeper.machine != machine)
    }
}

#[cfg(test)]
mod tests;
