//! Which nodes keep the catalogue's latest writes.
//!
//! etcd can forget writes that it has acknowledged, and their leader may be lost at the same time. So a node on each of
//! three machines is a *keeper*, which is sent the catalogue's [tail](Tail) with every stamp. A client is answered only once
//! two machines have it on their disks. A keeper that fails or falls silent is replaced by another node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_catalogue::{Stretch, Tail};
use phantom_protocol::RunId;

use crate::ids::SessionId;

/// One more than must answer, so that one slow machine delays nobody.
const KEEPERS: usize = 3;
/// How long a keeper may take to answer before it is excused.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// When a keeper whose disk has failed it may be tried again.
const RETRY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Keepers {
    keepers: BTreeMap<SessionId, Keeper>,
    /// The latest stamp that has been committed.
    stamp: Option<RunId>,
}

struct Keeper {
    machine: String,
    /// How many steps of the tail it has been sent.
    steps: u64,
    sent: Option<RunId>,
    kept: Option<RunId>,
    /// When it was appointed, last answered, or was given work while it had none.
    since: Duration,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Active,
    /// It is sent nothing, and not waited for, until it has caught up.
    Excused,
    Failed,
}

impl Keepers {
    pub fn note_commit(&mut self, stamp: RunId) {
        self.stamp = Some(stamp);
    }

    /// Drops the keepers that are not `up`, excuses the silent, and fills their places from the `candidates` with their
    /// machines.
    pub fn review<'a>(
        &mut self,
        now: Duration,
        is_up: impl Fn(SessionId) -> bool,
        mut candidates: impl Iterator<Item = (SessionId, &'a String)>,
    ) {
        let may_retry = |keeper: &Keeper| keeper.standing == Standing::Failed && now > keeper.since + RETRY;
        self.keepers.retain(|&session, keeper| is_up(session) && !may_retry(keeper));
        for keeper in self.keepers.values_mut().filter(|keeper| keeper.standing == Standing::Active) {
            if keeper.kept < keeper.sent && now >= keeper.since + PATIENCE {
                keeper.standing = Standing::Excused;
            }
        }
        while self.active().count() < KEEPERS
            && let Some((session, machine)) = candidates.next()
        {
            if self.needs(machine) && !self.keepers.contains_key(&session) {
                let machine = machine.clone();
                let standing = Standing::Active;
                let keeper = Keeper { machine, steps: 0, sent: None, kept: None, since: now, standing };
                self.keepers.insert(session, keeper);
            }
        }
    }

    /// What each keeper must be sent to have the latest stamp's write.
    pub fn supply(&mut self, tail: &Tail, now: Duration) -> Vec<(SessionId, RunId, Stretch)> {
        let Some(stamp) = self.stamp else { return Vec::new() };
        let mut supplies = Vec::new();
        for (&session, keeper) in &mut self.keepers {
            if keeper.standing == Standing::Active && keeper.sent < Some(stamp) {
                if keeper.kept == keeper.sent {
                    keeper.since = now;
                }
                keeper.sent = Some(stamp);
                supplies.push((session, stamp, tail.since(&mut keeper.steps)));
            }
        }
        supplies
    }

    /// Takes a keeper's word that it has all up to this stamp, or with none, that its disk has failed it.
    pub fn hear(&mut self, session: SessionId, kept: Option<RunId>, now: Duration) {
        let Some(mut keeper) = self.keepers.remove(&session) else { return };
        if keeper.standing != Standing::Failed {
            keeper.since = now;
            keeper.kept = keeper.kept.max(kept);
            if kept.is_none() {
                keeper.standing = Standing::Failed;
            } else if keeper.kept == keeper.sent {
                if !self.needs(&keeper.machine) {
                    return;
                }
                keeper.standing = Standing::Active;
            }
        }
        self.keepers.insert(session, keeper);
    }

    /// Whether so many `machines` have this stamp's write, or else all from which it can be expected.
    pub fn have(&self, stamp: RunId, machines: usize) -> bool {
        let has_it = |keeper: &&Keeper| keeper.kept >= Some(stamp);
        let holders = BTreeSet::from_iter(self.keepers.values().filter(has_it).map(|keeper| &keeper.machine));
        holders.len() >= machines || self.active().all(|keeper| has_it(&keeper))
    }

    fn active(&self) -> impl Iterator<Item = &Keeper> {
        self.keepers.values().filter(|keeper| keeper.standing == Standing::Active)
    }

    fn needs(&self, machine: &str) -> bool {
        self.active().count() < KEEPERS && self.active().all(|keeper| keeper.machine != machine)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two nodes on each of four machines. Returns the nodes that are sent something.
    fn supply(keepers: &mut Keepers, now: Duration) -> Vec<u64> {
        let machines = ["a", "a", "b", "b", "c", "c", "d", "d"].map(String::from);
        keepers.review(now, |_| true, (0..).map(SessionId).zip(&machines));
        keepers.supply(&Tail::default(), now).into_iter().map(|(session, ..)| session.0).collect()
    }

    #[test]
    fn a_write_waits_for_two_machines_and_keepers_that_fail_or_fall_silent_are_replaced() {
        let mut keepers = Keepers::default();
        let stamp = RunId(1);
        keepers.note_commit(stamp);
        assert_eq!(supply(&mut keepers, Duration::ZERO), [0, 2, 4]);
        keepers.hear(SessionId(0), Some(stamp), Duration::ZERO);
        keepers.hear(SessionId(2), None, Duration::ZERO);
        // What follows a failure has a gap before it.
        keepers.hear(SessionId(2), Some(stamp), Duration::ZERO);
        assert_eq!(supply(&mut keepers, PATIENCE / 2), [3]);
        assert_eq!(supply(&mut keepers, PATIENCE), [5]);
        assert!(!keepers.have(stamp, 2));
        keepers.hear(SessionId(5), Some(stamp), PATIENCE);
        assert!(keepers.have(stamp, 2));

        keepers.hear(SessionId(4), Some(stamp), PATIENCE);
        keepers.note_commit(RunId(2));
        assert_eq!(supply(&mut keepers, PATIENCE), [0, 3, 5]);
    }
}
