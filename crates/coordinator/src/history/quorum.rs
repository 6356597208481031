//! Which stamp is acknowledged, and the steps by which the voters change.
//!
//! The catalogue lists the voters. During a *step* it lists the new set after the old, and a stamp needs a majority of each.
//! So whichever state the store goes back to, the voters that are listed there have the first write that it lacks.
//!
//! Exactly half of an old set may also end a step, or the loss of one machine of two would stop all writes. It must first wait until
//! the leases of the other half have run out, since until then that half may vouch for the catalogue to a new leader. An
//! *indivisible* set, such as four machines, gives that up so that it can spare a machine after a power cut.

use std::cmp::Ordering::{Equal, Greater, Less};
use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::RunId;

use super::voters::Voters;
use crate::tables::records::VotersRecord;

pub struct Quorum {
    /// The oldest first. There are several during a step, and none before the first node has joined.
    sets: Vec<Voters>,
    /// Whether this leader made the last set. One that it has inherited may have stood alone in a state that the store forgot.
    is_last_own: bool,
    /// The stamp of the write that listed these sets. An earlier one says nothing of them.
    floor: Option<RunId>,
    /// When a node first had that stamp, which had by then been sent to all.
    floor_spread_at: Option<Duration>,
    acknowledged: Option<RunId>,
}

impl Quorum {
    pub fn new(record: VotersRecord, latest_stamp: Option<RunId>) -> Self {
        let mut sets = Vec::from_iter(record.sets.into_iter().filter(|set| !set.is_empty()).map(Voters::new));
        for (place, set) in sets.iter_mut().enumerate() {
            set.is_indivisible = record.indivisible.contains(&place);
        }
        Self { sets, is_last_own: false, floor: latest_stamp, floor_spread_at: None, acknowledged: None }
    }

    pub fn record(&self) -> VotersRecord {
        VotersRecord {
            sets: self.sets.iter().map(|set| set.iter().cloned().collect()).collect(),
            indivisible: (0..self.sets.len()).filter(|&place| self.sets[place].is_indivisible).collect(),
        }
    }

    pub fn sets(&self) -> &[Voters] {
        &self.sets
    }

    pub fn acknowledged(&self) -> Option<RunId> {
        self.acknowledged
    }

    pub fn is_list_acknowledged(&self) -> bool {
        self.acknowledged >= self.floor
    }

    pub fn is_stepping(&self) -> bool {
        self.sets.len() > 1
    }

    /// Whether a step is taking this node's vote away.
    pub fn is_dropping(&self, node: &str) -> bool {
        let [old @ .., new] = &self.sets[..] else { return false };
        new.get(node).is_none() && old.iter().any(|set| set.get(node).is_some())
    }

    /// The nodes of any set.
    pub fn names(&self) -> BTreeSet<&str> {
        self.sets.iter().flat_map(Voters::iter).map(|voter| voter.node.as_str()).collect()
    }

    /// Whether these nodes can acknowledge a write by themselves.
    pub fn is_majority(&self, counts: impl Fn(&str) -> bool) -> bool {
        self.sets.iter().all(|set| set.share_of(&counts) == Greater)
    }

    /// Whether these nodes can do so in the end, if need be after a step.
    pub fn can_go_on_with(&self, counts: impl Fn(&str) -> bool) -> bool {
        let replaceable = usize::from(self.is_stepping() && self.is_last_own);
        self.sets
            .iter()
            .rev()
            .skip(replaceable)
            .all(|set| set.share_of(&counts) >= if set.is_indivisible { Greater } else { Equal })
    }

    /// Takes a node's word that a stamp is on its disk.
    pub fn hear(&mut self, node: &str, stamp: RunId, now: Duration) {
        if Some(stamp) < self.floor {
            return;
        }
        self.floor_spread_at.get_or_insert(now);
        self.sets.iter_mut().for_each(|set| set.hear(node, stamp));
        if Some(stamp) > self.acknowledged {
            let reached = self.sets.iter().map(Voters::stamp_of_majority).min().flatten();
            self.acknowledged = self.acknowledged.max(reached);
        }
    }

    /// Ends the step if it has its votes, and says whether it has.
    pub fn try_to_end_step(&mut self, now: Duration, lease: Duration) -> bool {
        let [old @ .., new] = &self.sets[..] else { return false };
        let Some(spread_at) = self.floor_spread_at.filter(|_| !old.is_empty()) else { return false };
        let consents = |set: &Voters| match set.share_with(self.floor) {
            Greater => true,
            Equal => !set.is_indivisible && now >= spread_at + lease,
            Less => false,
        };
        let has_ended = new.share_with(self.floor) == Greater && old.iter().all(consents);
        if has_ended {
            self.sets.drain(..self.sets.len() - 1);
        }
        has_ended
    }

    /// Begins a step, in place of any that this leader has begun and not ended.
    pub fn begin_step(&mut self, voters: Voters) {
        if self.is_stepping() && self.is_last_own {
            self.sets.pop();
        }
        self.sets.push(voters);
        self.is_last_own = true;
    }

    /// Changes the voters without the consent of the present ones.
    pub fn replace(&mut self, voters: Voters) {
        self.sets = vec![voters];
    }

    /// Takes the stamp of the write that lists the sets as they now are.
    pub fn note_listed(&mut self, stamp: RunId) {
        self.floor = Some(stamp);
        self.floor_spread_at = None;
    }
}
