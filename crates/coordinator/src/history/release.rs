//! The orders that wait for more than their commit, since the store may forget that.
//!
//! A stamp goes out once the keepers have its write. A successor that met the stamp first could only stop. An order that destroys
//! data goes out once the write is acknowledged, since a successor might otherwise list what it has taken.

use std::collections::VecDeque;
use std::time::Duration;

use phantom_catalogue::Tail;
use phantom_protocol::{NodeHello, Order, Report, RunId};

use super::keepers::{Candidate, Keepers, PATIENCE, Part};
use super::{History, is_news};
use crate::ids::SessionId;
use crate::tables::records::Voter;

type Orders = Vec<(SessionId, Order)>;

/// What follows from a write once it has been committed.
pub struct Commit {
    /// The latest stamp as of that write.
    pub stamp: Option<RunId>,
    /// The same of the writes that clients can see.
    pub visible: Option<RunId>,
    pub orders: Orders,
}

#[derive(Default)]
pub struct Release {
    keepers: Keepers,
    /// It is absent while no node is up that could be a keeper. The voters then decide whether writes go on.
    room: Option<u64>,
    /// Stamps and leases, with the stamp whose write the keepers must have and the time of its commit. The oldest is first.
    unkept: VecDeque<(Option<RunId>, Duration, Orders)>,
    /// All other orders, with the stamp that must be acknowledged.
    unacknowledged: VecDeque<(Option<RunId>, Orders)>,
}

impl Release {
    pub fn note_commit(&mut self, Commit { stamp, visible, orders }: Commit, now: Duration) {
        stamp.into_iter().for_each(|stamp| self.keepers.note_commit(stamp));
        let (news, others): (Orders, Orders) = orders.into_iter().partition(|(_, order)| is_news(order));
        if !news.is_empty() {
            self.unkept.push_back((stamp, now, news));
        }
        if !others.is_empty() {
            self.unacknowledged.push_back((visible, others));
        }
    }

    /// Takes in what a calling node says of its tail.
    pub fn note_hello(&mut self, session: SessionId, hello: &NodeHello) {
        self.keepers.note_tail(session, hello.kept);
        self.keepers.note_room(session, hello.tail_room);
    }

    /// Whether a report is one of the few that writes wait for.
    pub fn is_from_a_keeper(report: &Report) -> bool {
        matches!(report, Report::TailRoom(_) | Report::LacksBase | Report::WantsBase | Report::Kept(_))
    }

    /// Takes in what a node says, and says whether the keepers must be supplied anew for it.
    pub fn hear(&mut self, session: SessionId, report: &Report, now: Duration) -> bool {
        match *report {
            Report::Heartbeat(vitals) => self.keepers.note_room(session, vitals.tail_room),
            Report::TailRoom(room) => self.keepers.note_room(session, Some(room)),
            Report::LacksBase => self.keepers.note_lack_of_base(session),
            Report::WantsBase => self.keepers.renew_base(session),
            Report::Kept(is_kept) => self.keepers.hear(session, is_kept, now),
            _ => {}
        }
        matches!(report, Report::LacksBase | Report::WantsBase | Report::Kept(_))
    }

    /// How many bytes of new work could be given back if the store were lost, as of the last supply.
    pub fn room(&self) -> u64 {
        self.room.unwrap_or(u64::MAX)
    }

    /// For what they have kept, and can still take.
    pub fn keepers(&self) -> &Keepers {
        &self.keepers
    }

    /// Replaces the keepers that are gone or silent from the `candidates`, and returns the next of what each lacks.
    pub fn supply<'a>(
        &mut self,
        tail: &Tail,
        history: &History,
        is_up: impl Fn(SessionId) -> bool,
        candidates: impl Iterator<Item = Candidate<'a>> + Clone,
        now: Duration,
    ) -> Vec<(SessionId, Part)> {
        self.keepers.outlast(history.host_to_outlast(), candidates.clone());
        self.keepers.review(now, is_up, candidates.clone());
        if self.room() == 0 || !self.keepers.is_recoverable(history.acknowledged()) {
            self.keepers.hurry_a_base(now);
        }
        let supplies = self.keepers.supply(tail, history.is_sound(), now);
        self.room = self.keepers.room(tail, candidates);
        supplies
    }

    /// The stamps and leases whose writes so many `machines` keep. If keepers are silent, so may their replacements be, and those are
    /// waited for too. The first to have a write is waited for without limit: a node that is paused is evicted in the end, and one
    /// whose disk hangs says that it has failed. So is the first that is apart from the store's `host`.
    pub fn take_kept(&mut self, host: Option<&Voter>, machines: usize, now: Duration) -> Orders {
        let Self { keepers, unkept, .. } = self;
        let is_kept = |stamp, since| {
            let is_enough =
                keepers.have(stamp, machines) || (now >= since + 2 * PATIENCE && keepers.have_a_copy(stamp));
            is_enough && host.is_none_or(|host| keepers.have_apart_from(host, stamp))
        };
        let due =
            std::iter::from_fn(|| unkept.pop_front_if(|it| it.0.is_none_or(|stamp| is_kept(stamp, it.1))));
        due.flat_map(|(.., orders)| orders).collect()
    }

    /// The other orders whose time has come.
    pub fn take_acknowledged(&mut self, history: &History) -> Orders {
        let is_due = |stamp| history.is_sound() && stamp <= history.acknowledged();
        let due = std::iter::from_fn(|| self.unacknowledged.pop_front_if(|(stamp, _)| is_due(*stamp)));
        due.flat_map(|(_, orders)| orders).collect()
    }
}
